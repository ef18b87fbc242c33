package fencing

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// refuseCalls leaves only the peer port open between nodes and peers.
func (f fixture) refuseCalls(nodes, peers []*virtual.Node) {
	conditions := network.Conditions{RefusedPort: strconv.Itoa(config.DefaultBasePort)}
	f.Network.SetLinks(virtual.ListNames(nodes...), virtual.ListNames(peers...), conditions)
	for _, node := range nodes {
		for _, peer := range peers {
			f.Network.ResetConnections(node.Name, peer.Name)
		}
	}
}

func TestLeaderThatMissedAMoveAndARaisedRetentionKeepsTheRecords(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 8}, func(t *testing.T, f fixture) {
		catalogNodes, nodes := f.separateLogFromCatalog()
		outdated, removed, current, added := nodes[0], nodes[1], nodes[2], catalogNodes[0]
		f.setRetention(current, 40*time.Second)
		f.appendWithoutKey("a")
		transfer := &weirv1.TransferLeaderRequest{Log: testLog, ToNode: current.Name}
		_, err := current.Admin.TransferLeader(f.newContext(time.Minute), transfer)
		require.NoError(t, err)
		time.Sleep(36500 * time.Millisecond)

		// outdated gets the move's Raft configuration, but no catalog. Each call waits 2 s for the isolated nodes.
		f.Isolate(outdated, removed)
		f.refuseCalls(nodes[:1], []*virtual.Node{current, added})
		move := &weirv1.MoveReplicaRequest{Log: testLog, FromNode: removed.Name, ToNode: added.Name}
		_, err = current.Admin.MoveReplica(f.newContext(time.Minute), move)
		require.NoError(t, err)
		f.setRetention(current, time.Hour)

		// Only outdated then has a log that can win the election.
		added.Kill()
		f.appendValues(current, testLog, "b")
		current.Kill()
		added.Start()
		time.Sleep(time.Minute)
		f.healPartition()
		values, err := f.readValues(added, testLog)
		require.NoError(t, err)
		require.Subset(t, values, []string{"a", "b"})
	})
}
