package fencing

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func (f fixture) setRetention(node *virtual.Node, retention time.Duration) {
	request := &weirv1.UpdateLogRequest{
		Name: testLog, RetentionMs: new(uint64(retention.Milliseconds())), Confirm: true,
	}
	_, err := node.Admin.UpdateLog(f.newContext(time.Minute), request)
	require.NoError(f.t, err)
}

func TestReplicaBehindTheFirstOffsetIsNotDiverged(t *testing.T) {
	t.Parallel()
	for _, isErased := range []bool{false, true} {
		t.Run(fmt.Sprint("isErased=", isErased), func(t *testing.T) {
			runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
				nodes := f.FindReplicas(testLog)
				f.setRetention(nodes[0], time.Second)
				nodes[2].Stop()
				f.appendValues(nodes[0], testLog, "a", "b")
				time.Sleep(3 * time.Minute)
				if isErased {
					nodes[2].Disk = disk.New()
				}
				nodes[2].Start()
				time.Sleep(30 * time.Second)
				f.appendValues(nodes[0], testLog, "c")
				f.requireValues(testLog, "c")
				f.WaitUntilHealthy()
			})
		})
	}
}

func TestDisksThatReturnAfterARecoveryAreArchived(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		nodes := f.FindReplicas(testLog)
		nodes[2].Stop()
		f.appendValues(nodes[0], testLog, "former")
		disks := map[*virtual.Node]*disk.Disk{}
		for _, node := range nodes[:2] {
			node.Kill()
			disks[node] = node.Disk
			node.Disk = disk.New()
		}
		for _, node := range nodes {
			node.Start()
		}
		time.Sleep(30 * time.Second)
		require.NoError(t, f.tryRecovery(nodes[2], testLog))
		f.appendValues(nodes[2], testLog, "new")
		f.WaitUntilHealthy()
		for _, node := range nodes[:2] {
			time.Sleep(30 * time.Second)
			node.Stop()
			node.Disk = disks[node]
			node.Start()
		}
		time.Sleep(30 * time.Second)
		f.requireValues(testLog, "shared", "new")
		exports := f.exportArchives(testLog)
		require.Len(t, exports, 2)
		for _, values := range exports {
			require.Contains(t, values, "former")
		}
	})
}

func TestLeaderThatMissedARaisedRetentionKeepsTheRecords(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 8}, func(t *testing.T, f fixture) {
		catalogNodes, nodes := f.separateLogFromCatalog()
		f.setRetention(nodes[0], 20*time.Second)
		f.appendWithoutKey("a")
		f.Isolate(nodes[2])
		f.setRetention(nodes[0], time.Hour)
		time.Sleep(30 * time.Second)
		f.appendWithoutKey("b")
		f.Network.Heal()
		for _, node := range catalogNodes {
			node.LosePower()
		}
		// Only nodes[2] then has a log that can win the election.
		nodes[0].Stop()
		f.appendValues(nodes[1], testLog, "c")
		nodes[1].Kill()
		nodes[0].Start()
		time.Sleep(time.Minute)
		values, err := f.readValues(nodes[0], testLog)
		require.NoError(t, err)
		require.Subset(t, values, []string{"a", "b"})
	})
}

func TestRetentionContinuesWithoutTheCatalogAndOneReplica(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 8}, func(t *testing.T, f fixture) {
		catalogNodes, nodes := f.separateLogFromCatalog()
		f.setRetention(nodes[0], 30*time.Second)
		f.appendWithoutKey("a")
		for _, node := range append(catalogNodes, nodes[2]) {
			node.LosePower()
		}
		time.Sleep(45 * time.Second)
		values, err := f.readValues(nodes[0], testLog)
		require.NoError(t, err)
		require.Empty(t, values)
	})
}

func (f fixture) appendWithoutKey(value string) {
	_, err := f.Client.Append(f.newContext(callTimeout), testLog, client.Record{Value: []byte(value)})
	require.NoError(f.t, err)
}

// separateLogFromCatalog lets the idempotency keys of testLog expire, and moves it off the catalog's nodes.
func (f fixture) separateLogFromCatalog() (catalogNodes, logNodes []*virtual.Node) {
	time.Sleep(130 * time.Second)
	catalogNodes = f.FindReplicas(catalogLog)
	logNodes = f.ListOthers(catalogNodes...)[:3]
	f.moveReplicas(logNodes)
	return catalogNodes, logNodes
}

// moveReplicas moves the replicas of testLog to targets.
func (f fixture) moveReplicas(targets []*virtual.Node) {
	replicas := f.FindReplicas(testLog)
	sources := f.ListOthers(append(f.ListOthers(replicas...), targets...)...)
	for index, target := range f.ListOthers(append(f.ListOthers(targets...), replicas...)...) {
		request := &weirv1.MoveReplicaRequest{Log: testLog, FromNode: sources[index].Name, ToNode: target.Name}
		_, err := f.Admin().MoveReplica(f.newContext(time.Minute), request)
		require.NoError(f.t, err)
	}
	f.waitForReplicas(targets[0], targets...)
}

func TestPollOfAnOutdatedCatalogDoesNotPermitATrim(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 8}, func(t *testing.T, f fixture) {
		catalogNodes, nodes := f.separateLogFromCatalog()
		outdated := catalogNodes[len(catalogNodes)-1]
		f.setRetention(nodes[0], 40*time.Second)
		f.appendWithoutKey("a")
		f.Isolate(nodes[2])
		f.createLog(nodes[0], "orders", 1)
		if holder := f.FindLeader("orders"); holder != outdated {
			move := &weirv1.MoveReplicaRequest{Log: "orders", FromNode: holder.Name, ToNode: outdated.Name}
			_, err := nodes[0].Admin.MoveReplica(f.newContext(time.Minute), move)
			require.NoError(t, err)
			time.Sleep(healTime)
		}
		outdated.Stop()
		f.setRetention(nodes[0], time.Hour)
		time.Sleep(40 * time.Second)
		f.appendWithoutKey("b")
		for _, node := range catalogNodes {
			node.LosePower()
		}
		f.Network.Heal()
		f.Isolate(nodes[2], outdated)
		outdated.Start()
		f.WaitUntil("the poll of the outdated node", func(context.Context) error {
			_, err := nodes[2].Logs.Read(f.newContext(time.Second), &weirv1.ReadRequest{Log: "orders"})
			return err
		})
		f.Network.Heal()
		nodes[0].Stop()
		f.appendValues(nodes[1], testLog, "c")
		nodes[1].Kill()
		nodes[0].Start()
		time.Sleep(time.Minute)
		values, err := f.readValues(nodes[0], testLog)
		require.NoError(t, err)
		require.Subset(t, values, []string{"a", "b"})
	})
}
