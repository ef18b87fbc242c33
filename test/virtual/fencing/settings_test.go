package fencing

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func enableFaults(node *config.Node) { node.FaultInjection = true }

func (f fixture) setFaults(node *virtual.Node, faults *weirv1.Faults) {
	_, err := node.Admin.SetFaults(f.newContext(callTimeout), &weirv1.SetFaultsRequest{Node: node.Name, Faults: faults})
	require.NoError(f.t, err)
}

func TestLoweredRetentionAgeNeedsConfirmationAfterAClockStep(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{Configure: enableFaults}, func(t *testing.T, f fixture) {
		f.CreateLogs(3, "orders")
		leader := f.FindLeader("orders")
		f.setFaults(leader, &weirv1.Faults{ClockOffsetNanos: new(time.Hour.Nanoseconds())})
		f.appendValues(leader, "orders", "a")
		f.setFaults(leader, &weirv1.Faults{ClockOffsetNanos: new(int64(0))})
		f.appendValues(leader, "orders", "b")
		time.Sleep(4 * time.Second)
		request := &weirv1.UpdateLogRequest{Name: "orders", RetentionMs: new(uint64(2000))}
		_, err := f.Admin().UpdateLog(t.Context(), request)
		require.ErrorContains(t, err, "removes about 2 of its 2 records")
		request.RetentionMs = new(uint64(60_000))
		_, err = f.Admin().UpdateLog(t.Context(), request)
		require.ErrorContains(t, err, "removes no record yet")
	})
}

func TestRaisedRetentionIsNotConfirmedWhileAnEarlierTrimMayCommit(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 8}, func(t *testing.T, f fixture) {
		catalogNodes, _ := f.separateLogFromCatalog()
		replicas := f.FindReplicas(testLog)
		f.setRetention(catalogNodes[0], 20*time.Second)
		f.appendWithoutKey("a")
		// Every node can save the catalog, but no entry of the log can commit.
		for index, node := range replicas {
			f.Network.SetLinks(virtual.ListNames(node), virtual.ListNames(replicas[index+1:]...),
				network.Conditions{IsDropping: true})
		}
		request := &weirv1.UpdateLogRequest{Name: testLog, RetentionMs: new(uint64(0))}
		_, err := catalogNodes[0].Admin.UpdateLog(f.newContext(time.Minute), request)
		require.ErrorContains(t, err, "no leader")
		f.healPartition()
		_, err = catalogNodes[0].Admin.UpdateLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
	})
}

func TestLogThatIsBeingDeletedCannotBeUpdated(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 8}, func(t *testing.T, f fixture) {
		catalogNodes, replicas := f.separateLogFromCatalog()
		for _, node := range replicas {
			node.Disk.SetSpeed(disk.Speed{SyncLatency: time.Hour})
			defer node.Disk.SetSpeed(disk.DefaultSpeed)
		}
		require.ErrorContains(t, f.tryDeletion(catalogNodes[0], false), "has begun")
		request := &weirv1.UpdateLogRequest{Name: testLog, ReplicaCount: new(uint32(5))}
		_, err := catalogNodes[0].Admin.UpdateLog(f.newContext(time.Minute), request)
		require.ErrorContains(t, err, "is being deleted")
	})
}

func TestReplicaThatMissedARaiseLeadsWithTheRaisedWindow(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		leader := f.FindLeader(testLog)
		lagging := f.ListOthers(leader)[0]
		f.Isolate(lagging)
		time.Sleep(healTime)
		require.NoError(t, f.tryRaiseWindow(leader))
		f.healPartition()
		f.WaitUntil("the replica leads", func(ctx context.Context) error {
			_, err := leader.Admin.TransferLeader(ctx, &weirv1.TransferLeaderRequest{Log: testLog, ToNode: lagging.Name})
			return err
		})
		f.requireExtendedKey()
	})
}

func TestUpdateIsNotConfirmedByALaterLogOfTheSameName(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 9}, func(t *testing.T, f fixture) {
		catalogNodes, replicas := f.separateLogFromCatalog()
		service := catalogNodes[0].Admin
		// Each call waits for the silent node after its commit, so the calls overlap.
		f.Isolate(f.ListOthers(slices.Concat(catalogNodes, replicas)...)[0])
		ctx := f.newContext(time.Minute)
		var calls errgroup.Group
		calls.Go(func() error {
			time.Sleep(100 * time.Millisecond)
			_, err := service.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: testLog})
			return err
		})
		calls.Go(func() error {
			time.Sleep(300 * time.Millisecond)
			_, err := service.CreateLogs(ctx, &weirv1.CreateLogsRequest{Names: []string{testLog}, ReplicaCount: 3})
			return err
		})
		_, err := service.UpdateLog(ctx, &weirv1.UpdateLogRequest{Name: testLog, RetentionMs: new(uint64(0))})
		require.NoError(t, calls.Wait())
		require.ErrorContains(t, err, "was deleted after the change")
	})
}
