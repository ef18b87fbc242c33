package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestCutOffLeaderDoesNotServeAfterItsRemoval(t *testing.T) {
	t.Parallel()
	for name, removeLeader := range map[string]func(f fixture, replicas []*virtual.Node) error{
		"move": func(f fixture, replicas []*virtual.Node) error {
			destination := f.ListOthers(replicas...)[0]
			request := &weirv1.MoveReplicaRequest{Log: testLog, FromNode: replicas[0].Name, ToNode: destination.Name}
			_, err := replicas[1].Admin.MoveReplica(f.newContext(time.Minute), request)
			return err
		},
		"decommission": func(f fixture, replicas []*virtual.Node) error {
			request := &weirv1.DecommissionNodeRequest{Node: replicas[0].Name}
			_, err := replicas[1].Admin.DecommissionNode(f.newContext(time.Minute), request)
			return err
		},
		"one replica": func(f fixture, replicas []*virtual.Node) error {
			request := &weirv1.UpdateLogRequest{Name: testLog, ReplicaCount: new(uint32(1)), Confirm: true}
			_, err := replicas[1].Admin.UpdateLog(f.newContext(time.Minute), request)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
				replicas := f.FindReplicas(testLog)
				f.Isolate(replicas[0])
				time.Sleep(5 * time.Second)
				require.NoError(t, removeLeader(f, replicas))
				time.Sleep(time.Minute)
				description, err := replicas[1].Admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: testLog})
				require.NoError(t, err)
				require.NotContains(t, virtual.ListNames(f.ListReplicas(description)...), replicas[0].Name)
				f.appendValues(replicas[1], testLog, "a")
				f.requireNoService(replicas[0])
				f.healPartition()
				f.requireValues(testLog, "shared", "a")
				require.Empty(t, f.listArchives())
			})
		})
	}
}

func TestSettingsChangeFailsWhileAMajorityOfTheLogCannotLearnOfIt(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		setRetention := func(age time.Duration) error {
			request := &weirv1.UpdateLogRequest{
				Name: testLog, RetentionMs: new(uint64(age.Milliseconds())), Confirm: true,
			}
			_, err := replicas[2].Admin.UpdateLog(f.newContext(time.Minute), request)
			return err
		}
		f.Isolate(replicas[0])
		time.Sleep(5 * time.Second)
		require.NoError(t, setRetention(time.Hour))
		f.Network.Heal()
		f.Isolate(replicas[:2]...)
		time.Sleep(5 * time.Second)
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, setRetention(0))
		f.healPartition()
		require.NoError(t, setRetention(0))
	})
}
