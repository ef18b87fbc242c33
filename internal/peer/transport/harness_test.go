package transport

import (
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

const testTimeout = 10 * time.Second

// testNode is a transport on a loopback port with a Handler that records everything.
type testNode struct {
	*Transport
	id       ids.NodeID
	address  string
	position atomic.Uint64
	// replicationGate is write-locked to apply backpressure to the replication lane.
	replicationGate sync.RWMutex
	resetCount      atomic.Int64
	dataLoss        chan error

	recordMutex sync.Mutex
	messages    []raft.Message
}

func newTestNode(t testing.TB, id ids.NodeID, options ...func(*testNode, *Config)) *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	n := &testNode{id: id, address: listener.Addr().String(), dataLoss: make(chan error, 1)}
	config := Config{
		ClusterID: "test", Node: id, Listener: listener, Handler: n, DurablePosition: n.position.Load,
		Logger: slog.New(slog.DiscardHandler),
	}
	for _, option := range options {
		option(n, &config)
	}
	n.Transport, err = New(config)
	require.NoError(t, err)
	t.Cleanup(n.Close)
	return n
}

func withPosition(position uint64) func(*testNode, *Config) {
	return func(n *testNode, _ *Config) { n.position.Store(position) }
}

func (n *testNode) HandleMessages(_ ids.NodeID, lane Lane, messages []raft.Message) {
	if lane == LaneReplication {
		n.replicationGate.RLock()
		defer n.replicationGate.RUnlock()
	}
	n.recordMutex.Lock()
	defer n.recordMutex.Unlock()
	n.messages = append(n.messages, messages...)
}

func (n *testNode) HandleLinkReset(ids.NodeID) { n.resetCount.Add(1) }
func (n *testNode) HandleDataLoss(err error)   { n.dataLoss <- err }

func (n *testNode) listMessages() []raft.Message {
	n.recordMutex.Lock()
	defer n.recordMutex.Unlock()
	return slices.Clone(n.messages)
}

func (n *testNode) hasReceived(index uint64) bool {
	return slices.ContainsFunc(n.listMessages(), func(m raft.Message) bool { return m.Index == index })
}

func (n *testNode) setPeerNodes(peers ...*testNode) {
	addresses := make(map[ids.NodeID]string)
	for _, p := range peers {
		addresses[p.id] = p.address
	}
	n.SetPeers(addresses)
}

func (n *testNode) sendMessage(to *testNode, kind raft.MessageType, index uint64, payload []byte) {
	message := newMessage(n.id, to.id, kind, index, payload)
	outbox := n.NewOutbox()
	outbox.Send(&message)
	outbox.Flush()
}

// deliverMessage repeats a message until it arrives.
func (n *testNode) deliverMessage(t testing.TB, to *testNode, kind raft.MessageType, index uint64) {
	t.Helper()
	waitUntil(t, "the message arrives", func() bool {
		n.sendMessage(to, kind, index, nil)
		return to.hasReceived(index)
	})
}

func newMessage(from, to ids.NodeID, kind raft.MessageType, index uint64, payload []byte) raft.Message {
	message := raft.Message{
		Type: kind, Log: 7, From: ids.NewReplicaID(from, 1), To: ids.NewReplicaID(to, 2), Term: 3, Index: index,
	}
	if payload != nil {
		message.Entries = []raft.Entry{{Index: index + 1, Term: 3, Size: uint32(len(payload)), Data: payload}}
	}
	return message
}

// connectNodes returns once all four lanes between a and b are established.
func connectNodes(t testing.TB, a, b *testNode) {
	a.setPeerNodes(b)
	b.setPeerNodes(a)
	waitUntil(t, "all lanes report their first link reset", func() bool {
		return a.resetCount.Load() >= 2*LaneCount && b.resetCount.Load() >= 2*LaneCount
	})
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 2*time.Millisecond, "timeout waiting until %s", description)
}
