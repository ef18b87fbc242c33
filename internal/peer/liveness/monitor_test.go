package liveness

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

// helloLaneOffset is the position of the lane in the first frame of a connection.
const helloLaneOffset = 15

// testNode is a transport and a monitor on a loopback port. As a listener it can discard the traffic of
// inbound replication connections without closing them.
type testNode struct {
	table atomic.Pointer[health.Table]
	net.Listener
	transport      *transport.Transport
	monitor        *Monitor
	suspicionCount atomic.Int64
	// acceptedCount numbers the connections. Replication connections up to lastDeadNumber deliver nothing.
	acceptedCount, lastDeadNumber atomic.Int64
	resetCount                    atomic.Int64
}

func (n *testNode) HandleMessages(ids.NodeID, transport.Lane, []raft.Message) {}
func (n *testNode) HandleLinkReset(ids.NodeID)                                { n.resetCount.Add(1) }
func (n *testNode) HandleDataLoss(error)                                      {}

func (n *testNode) Accept() (net.Conn, error) {
	socket, err := n.Listener.Accept()
	return &lossyConnection{Conn: socket, node: n, number: n.acceptedCount.Add(1)}, err
}

type lossyConnection struct {
	net.Conn
	node   *testNode
	number int64
	prefix []byte
}

func (c *lossyConnection) Read(buffer []byte) (int, error) {
	for {
		count, err := c.Conn.Read(buffer)
		if len(c.prefix) <= helloLaneOffset {
			c.prefix = append(c.prefix, buffer[:count]...)
			return count, err
		}
		if err != nil || transport.Lane(c.prefix[helloLaneOffset]) != replication ||
			c.number > c.node.lastDeadNumber.Load() {
			return count, err
		}
	}
}

// startPair returns nodes 1 and 2 once each sees the other alive.
func startPair(t *testing.T, timing Timing) (a, b *testNode) {
	t.Parallel()
	logger := slog.New(slog.DiscardHandler)
	nodes := map[ids.NodeID]*testNode{1: {}, 2: {}}
	addresses := make(map[ids.NodeID]string)
	for id, n := range nodes {
		var err error
		n.Listener, err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		addresses[id] = n.Addr().String()
		n.transport, err = transport.New(transport.Config{
			Node: id, Listener: n, Handler: n, DurablePosition: func() uint64 { return 0 }, Logger: logger,
		})
		require.NoError(t, err)
		t.Cleanup(n.transport.Close)
		n.monitor = Start(Config{
			Transport: n.transport, Timing: timing, Logger: logger,
			Node: id, OnHealth: func(table health.Table) { n.table.Store(&table) },
			LocalHealth: func() health.Report { return health.Report{DiskFreeBytes: int64(id)} },
			OnChange: func(_ ids.NodeID, status PeerStatus) {
				if status.IsSuspected() {
					n.suspicionCount.Add(1)
				}
			},
		})
		t.Cleanup(n.monitor.Close)
	}
	for _, n := range nodes {
		n.transport.SetPeers(addresses)
	}
	waitUntilAlive(t, nodes[1], nodes[2])
	return nodes[1], nodes[2]
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 10*time.Second, 2*time.Millisecond, "timeout waiting until %s", description)
}

func waitUntilAlive(t *testing.T, a, b *testNode) {
	t.Helper()
	waitUntil(t, "both nodes are alive", func() bool { return a.monitor.Peer(2).Alive && b.monitor.Peer(1).Alive })
}

func waitUntilCauses(t *testing.T, a, b *testNode, expectedByA, expectedByB Cause) {
	t.Helper()
	waitUntil(t, "both nodes suspect each other", func() bool {
		return a.monitor.Peer(2).Cause == expectedByA && b.monitor.Peer(1).Cause == expectedByB
	})
}

func TestHeartbeatCarriesHealth(t *testing.T) {
	a, _ := startPair(t, Timing{})
	require.EqualValues(t, 2, a.table.Load().Find(2).DiskFreeBytes)
	require.NotZero(t, a.monitor.Peer(2).BootEpoch)
	require.Equal(t, PeerStatus{}, a.monitor.Peer(9))
}

func TestClosedPortIsSuspectedWithoutTimeout(t *testing.T) {
	a, b := startPair(t, Timing{SuspectTimeout: time.Hour})
	b.transport.Close()
	waitUntil(t, "the refusal is reported", func() bool { return a.suspicionCount.Load() > 0 })
	require.Equal(t, CauseRefused, a.monitor.Peer(2).Cause)
}

func TestOneWayPartitionIsSuspectedByBothEnds(t *testing.T) {
	a, b := startPair(t, Timing{})
	b.transport.DropFrom(1)
	waitUntilCauses(t, a, b, CauseOneWay, CauseSilent)
	b.transport.ClearFaults()
	waitUntilAlive(t, a, b)
}

func TestDeadReplicationConnectionIsReplaced(t *testing.T) {
	a, b := startPair(t, Timing{})
	acceptedCount := b.acceptedCount.Load()
	resetsOfA := a.resetCount.Load()
	resetsOfB := b.resetCount.Load()
	b.lastDeadNumber.Store(acceptedCount)
	waitUntil(t, "a new connection reports a link reset to both ends", func() bool {
		return b.acceptedCount.Load() > acceptedCount && a.resetCount.Load() > resetsOfA &&
			b.resetCount.Load() > resetsOfB
	})
	waitUntilAlive(t, a, b)
}

func TestReplicationLaneThatStaysDeadIsSuspectedByBothEnds(t *testing.T) {
	a, b := startPair(t, Timing{})
	b.lastDeadNumber.Store(1 << 62)
	waitUntilCauses(t, a, b, CauseReplicationLane, CauseReplicationLane)
	b.lastDeadNumber.Store(0)
	waitUntilAlive(t, a, b)
}
