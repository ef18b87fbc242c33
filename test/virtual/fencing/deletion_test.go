package fencing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func (f fixture) tryDeletion(node *virtual.Node, isForced bool) error {
	_, err := node.Admin.DeleteLog(f.newContext(30*time.Second), &weirv1.DeleteLogRequest{
		Name: testLog, Force: isForced,
	})
	return err
}

func (f fixture) requireNoService(nodes ...*virtual.Node) {
	f.t.Helper()
	for _, node := range nodes {
		require.Error(f.t, f.tryAppend(node, testLog, "late"), "node=%s", node.Name)
		_, err := f.readValues(node, testLog)
		require.Error(f.t, err, "node=%s", node.Name)
	}
}

func TestDeletedLogIsNotServedByAMinorityAndARestartedReplica(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		f.Isolate(replicas[0])
		time.Sleep(5 * time.Second)
		require.NoError(t, f.tryDeletion(replicas[2], false))
		replicas[1].LosePower()
		f.Network.Heal()
		f.Isolate(replicas[:2]...)
		replicas[1].Start()
		f.requireNoService(replicas...)
		f.healPartition()
		require.Empty(t, f.listArchives())
		f.WaitUntilHealthy()
	})
}

func TestForcedDeletionArchivesWhatTheCutOffMajorityAcknowledges(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		f.Isolate(replicas[:2]...)
		time.Sleep(5 * time.Second)
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, f.tryDeletion(replicas[2], false))
		f.appendValues(replicas[0], testLog, "after the refusal")
		require.NoError(t, f.tryDeletion(replicas[2], true))
		f.createLog(replicas[2], testLog, 3)
		f.appendValues(replicas[2], testLog, "new")
		f.appendValues(replicas[0], testLog, "after the deletion")

		f.healPartition()
		f.requireValues(testLog, "new")
		expected := []string{"shared", "after the refusal", "after the deletion"}
		require.ElementsMatch(t, [][]string{expected, expected, {"shared"}}, f.exportArchives(testLog))
		f.deleteArchives()
	})
}

func TestForcedDeletionArchivesAMajorityThatReturnsBeforeItsProbe(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		f.Isolate(replicas[:2]...)
		f.appendValues(replicas[0], testLog, "isolated")
		f.healPartition()
		require.NoError(t, f.tryDeletion(replicas[2], true))
		expected := []string{"shared", "isolated"}
		require.Equal(t, [][]string{expected, expected, expected}, f.exportArchives(testLog))
		f.deleteArchives()
	})
}

func TestDeletionDuringAMoveNeedsEveryReplica(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		request := &weirv1.UpdateLogRequest{Name: testLog, ReplicaCount: new(uint32(1)), Confirm: true}
		_, err := f.Admin().UpdateLog(f.newContext(callTimeout), request)
		require.NoError(t, err)
		time.Sleep(healTime)
		replicas := f.FindReplicas(testLog)
		require.Len(t, replicas, 1)
		destination := f.ListOthers(replicas...)[0]
		f.Isolate(replicas...)
		time.Sleep(5 * time.Second)
		move := &weirv1.MoveReplicaRequest{Log: testLog, FromNode: replicas[0].Name, ToNode: destination.Name}
		_, err = destination.Admin.MoveReplica(f.newContext(time.Minute), move)
		require.NoError(t, err)
		// The catalog's only voter of the log is now the reachable destination.
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, f.tryDeletion(destination, false))
		f.appendValues(replicas[0], testLog, "a")
		f.healPartition()
		f.requireValues(testLog, "shared", "a")
	})
}

func TestDelayedDeletionSparesALaterLog(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		description, err := f.Admin().DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: testLog})
		require.NoError(t, err)
		request := &weirv1.DeleteLogRequest{Name: testLog, LogId: description.Id}
		_, err = f.Admin().DeleteLog(t.Context(), request)
		require.NoError(t, err)
		f.CreateLogs(3, testLog)
		_, err = f.Admin().DeleteLog(t.Context(), request)
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, err)
	})
}

func TestDeletionIsAtomicUnderAPowerLossBeforeEveryWrite(t *testing.T) {
	t.Parallel()
	sweepPowerLosses(t, 3, func(t *testing.T, f fixture, writeNumber int) bool {
		f.Nodes[0].LosePowerBeforeWrite(writeNumber)
		deletionErr := f.tryDeletion(f.Nodes[0], false)
		if !f.Nodes[0].IsRunning() {
			for _, node := range f.Nodes[1:] {
				node.LosePower()
				node.Start()
			}
		}
		hasLostPower := restartAfterPowerLoss(f.Nodes[0])
		time.Sleep(healTime)
		f.WaitUntilHealthy()
		values, err := f.readValues(f.Nodes[0], testLog)
		if deletionErr == nil || !slices.Equal(values, []string{"shared"}) {
			requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, err)
		}
		return hasLostPower
	})
}

func TestDeletionDoesNotWaitForAMinorityWithAHungDisk(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		t.Run(fmt.Sprint("index=", index), func(t *testing.T) {
			runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
				f.Nodes[index].Disk.SetSpeed(disk.Speed{SyncLatency: time.Hour})
				_, err := f.Nodes[1].Admin.DeleteLog(f.newContext(5*time.Second), &weirv1.DeleteLogRequest{Name: testLog})
				require.NoError(t, err)
				for _, node := range f.Nodes {
					require.ErrorContains(t, f.tryAppend(node, testLog, "late"), "NotFound", "node=%s", node.Name)
				}
				f.Nodes[index].Disk.SetSpeed(disk.DefaultSpeed)
				f.WaitUntilHealthy()
				require.Empty(t, f.listArchives())
			})
		})
	}
}
