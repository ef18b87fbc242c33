package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
)

func isReplicationShared(from, to *testNode) bool {
	l := from.findPeer(to.id).links[LaneReplication]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connection != nil && l.connection.isShared
}

func TestSharedConnectionReturnsAfterAReset(t *testing.T) {
	a := newTestNode(t, 1)
	b := newTestNode(t, 2)
	connectNodes(t, a, b)
	for index, pair := range [][2]*testNode{{a, b}, {b, a}} {
		waitUntil(t, "both ends share", func() bool { return isReplicationShared(a, b) && isReplicationShared(b, a) })
		resetsOfA := a.resetCount.Load()
		resetsOfB := b.resetCount.Load()
		pair[0].ResetLane(pair[1].id, LaneReplication, 0)
		waitUntil(t, "both ends report a reset of both directions", func() bool {
			return a.resetCount.Load() >= resetsOfA+2 && b.resetCount.Load() >= resetsOfB+2
		})
		a.deliverMessage(t, b, raft.MessageAppend, uint64(index))
		b.deliverMessage(t, a, raft.MessageAppend, uint64(index))
	}
}

func TestOneWayPartitionKeepsTheOtherDirectionOfReplication(t *testing.T) {
	for name, inject := range map[string]func(a, b *testNode) (from, to *testNode){
		"dialer drops to":     func(a, b *testNode) (from, to *testNode) { a.DropTo(2); return b, a },
		"dialer drops from":   func(a, b *testNode) (from, to *testNode) { a.DropFrom(2); return a, b },
		"acceptor drops to":   func(a, b *testNode) (from, to *testNode) { b.DropTo(1); return a, b },
		"acceptor drops from": func(a, b *testNode) (from, to *testNode) { b.DropFrom(1); return b, a },
	} {
		t.Run(name, func(t *testing.T) {
			a := newTestNode(t, 1)
			b := newTestNode(t, 2)
			connectNodes(t, a, b)
			from, to := inject(a, b)
			from.deliverMessage(t, to, raft.MessageAppend, 1)
			to.sendMessage(from, raft.MessageAppend, 2, nil)
			a.ClearFaults()
			b.ClearFaults()
			to.deliverMessage(t, from, raft.MessageAppend, 3)
			require.False(t, from.hasReceived(2))
		})
	}
}

// checkPartialWrites fills the socket with frames that are small enough for a direct write, one of which it cuts.
func checkPartialWrites(t *testing.T, from, to *testNode) {
	waitUntil(t, "the lane is shared", func() bool { return isReplicationShared(from, to) })
	receivedCount := len(to.listMessages())
	to.replicationGate.Lock()
	var expected []raft.Message
	for index := uint64(0); from.QueuedBytes(to.id) < 1<<20; index++ {
		payload := bytes.Repeat([]byte{byte(index)}, maxDirectWriteBytes/2+1)
		from.sendMessage(to, raft.MessageAppend, index, payload)
		expected = append(expected, newMessage(from.id, to.id, raft.MessageAppend, index, payload))
	}
	to.replicationGate.Unlock()
	waitUntil(t, "all messages arrive", func() bool { return len(to.listMessages()) == receivedCount+len(expected) })
	require.Equal(t, expected, to.listMessages()[receivedCount:])
}

func TestPartialDirectWritesKeepTheOrder(t *testing.T) {
	for name, options := range map[string][]func(*testNode, *Config){"TCP": nil, "TLS": {withNewAuthority(t)}} {
		t.Run(name, func(t *testing.T) {
			a := newTestNode(t, 1, options...)
			b := newTestNode(t, 2, options...)
			connectNodes(t, a, b)
			checkPartialWrites(t, a, b)
			checkPartialWrites(t, b, a)
		})
	}
}

func TestLargeAndSmallFramesKeepTheirOrderInTheQueue(t *testing.T) {
	a := newTestNode(t, 1)
	b := newTestNode(t, 2)
	connectNodes(t, a, b)
	var expected []raft.Message
	outbox := a.NewOutbox()
	b.replicationGate.Lock()
	for index := range 90 {
		payloadBytes := [...]int{100, 200, targetFrameBytes + index}[index%3]
		message := newMessage(1, 2, raft.MessageAppend, uint64(index), bytes.Repeat([]byte{byte(index)}, payloadBytes))
		expected = append(expected, message)
		outbox.Send(&message)
		if index%3 == 0 {
			outbox.Flush() // The second small message shares the frame of the large one.
		}
	}
	b.replicationGate.Unlock()
	waitUntil(t, "all messages arrive", func() bool { return len(b.listMessages()) == len(expected) })
	for index, actual := range b.listMessages() {
		require.Equal(t, expected[index].Index, actual.Index)
		require.True(t, bytes.Equal(expected[index].Entries[0].Data, actual.Entries[0].Data), "index=%d", index)
	}
	waitUntil(t, "the queue is empty", func() bool { return a.QueuedBytes(2) == 0 })
}
