package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	testLog     ids.LogID = 2
	testTimeout           = 60 * time.Second
)

// testCluster is three nodes in this process, with real sockets and files, that all host testLog.
type testCluster struct {
	t       *testing.T
	configs map[ids.NodeID]Config
	nodes   map[ids.NodeID]*Node
	voters  []ids.ReplicaID
}

func startTestCluster(t *testing.T) *testCluster {
	t.Helper()
	c := &testCluster{t: t, configs: map[ids.NodeID]Config{}, nodes: map[ids.NodeID]*Node{}}
	peers := map[ids.NodeID]string{}
	for id := ids.NodeID(1); id <= 3; id++ {
		address, release, err := devcluster.ReserveAddress()
		require.NoError(t, err)
		t.Cleanup(release)
		peers[id] = address
		c.voters = append(c.voters, ids.NewReplicaID(id, uint32(id)))
		c.configs[id] = Config{
			NodeID: id, Directory: t.TempDir(), PeerAddress: peers[id], Peers: peers, FaultInjection: true,
			BacklogLimitBytes: 2 << 20, Logger: slog.New(slog.DiscardHandler),
		}
	}
	t.Cleanup(func() {
		for id := range c.nodes {
			c.stopNode(id)
		}
	})
	for id := range c.configs {
		c.startNode(id)
	}
	return c
}

func (c *testCluster) startNode(id ids.NodeID) {
	n, err := Open(c.configs[id])
	require.NoError(c.t, err)
	c.nodes[id] = n
	require.NoError(c.t, n.CreateReplicas([]ReplicaSpec{
		{Log: testLog, Replica: c.voters[id-1], InitialVoters: c.voters},
	}))
}

func (c *testCluster) stopNode(id ids.NodeID) {
	require.NoError(c.t, c.nodes[id].Close())
	delete(c.nodes, id)
}

// callLeader repeats call on every node until one does not refuse it, and returns that node and its error.
func (c *testCluster) callLeader(call func(ctx context.Context, n *Node) error) (ids.NodeID, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		for id, n := range c.nodes {
			err := call(ctx, n)
			_, isNotLeader := errors.AsType[*NotLeaderError](err)
			if code := extractCode(err); !isNotLeader && code != weirv1.ErrorCode_ERROR_CODE_BUSY &&
				code != weirv1.ErrorCode_ERROR_CODE_TIMEOUT {
				return id, err
			}
		}
	}
	return 0, ctx.Err()
}

func extractCode(err error) weirv1.ErrorCode { return weirv1.ExtractError(err).GetCode() }

func createRecord(offset uint64, valueBytes int) *weirv1.Record {
	return &weirv1.Record{
		Key: fmt.Appendf(nil, "key-%d", offset%3), Value: fmt.Appendf(nil, "%0*d", valueBytes, offset),
	}
}

// appendRecords stores createRecord(offset) at each offset in [first, end), and returns the last leader.
func (c *testCluster) appendRecords(first, end uint64, valueBytes int) (leader ids.NodeID) {
	for offset := first; offset < end; offset++ {
		request := Append{
			Log: testLog, Records: []*weirv1.Record{createRecord(offset, valueBytes)},
			IdempotencyKey: fmt.Sprint(offset),
		}
		var result AppendResult
		var err error
		leader, err = c.callLeader(func(ctx context.Context, n *Node) (err error) {
			result, err = n.Append(ctx, request)
			return err
		})
		require.NoError(c.t, err)
		require.Equal(c.t, offset, result.Offset)
	}
	return leader
}

func (c *testCluster) read(request ReadRequest) (result ReadResult) {
	request.Log = testLog
	request.Linearizable = true
	_, err := c.callLeader(func(ctx context.Context, n *Node) (err error) {
		result, err = n.Read(ctx, request)
		return err
	})
	require.NoError(c.t, err)
	return result
}

// checkRecords checks that the log holds exactly what appendRecords stored in [0, end).
func (c *testCluster) checkRecords(end uint64, valueBytes int) {
	for from := uint64(0); from < end; {
		result := c.read(ReadRequest{From: &from, Limit: 7})
		require.Equal(c.t, end, result.EndOffset)
		require.NotEmpty(c.t, result.Records)
		for _, stored := range result.Records {
			require.Equal(c.t, from, stored.Offset)
			require.Equal(c.t, createRecord(from, valueBytes).Value, stored.Value)
			from++
		}
	}
}

// checkHashes waits until every node has applied the leader's commit index, and compares their disks.
func (c *testCluster) checkHashes(leader ids.NodeID) {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	status := c.nodes[leader].ReplicaStatuses(testLog)[0]
	hashes := map[string]bool{}
	for _, n := range c.nodes {
		hash, err := n.ComputeHash(ctx, testLog, status.CommitIndex, status.NextOffset)
		require.NoError(c.t, err)
		hashes[string(hash)] = true
	}
	require.Len(c.t, hashes, 1)
}
