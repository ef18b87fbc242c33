package shard_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/node/shard"
)

type testNode struct{ *node.Node }

func (n testNode) CreateLogs(votersByLog map[ids.LogID][]ids.ReplicaID) error {
	var specs []node.ReplicaSpec
	for log, voters := range votersByLog {
		specs = append(specs, node.ReplicaSpec{Log: log, Replica: voters[len(voters)-1], InitialVoters: voters})
	}
	return n.CreateReplicas(specs)
}

func init() {
	shard.OpenTestNode = func(t *testing.T) (*shard.Set, shard.Lifecycle) {
		n, err := node.Open(node.Config{
			NodeID: 1, Directory: t.TempDir(), PeerAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, n.Close()) })
		return n.Set, testNode{n}
	}
}
