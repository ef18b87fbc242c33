package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// startWitness returns node 2, restarted from its persisted table after it saw node 1 at position 100.
func startWitness(t *testing.T) *testNode {
	a := newTestNode(t, 1, withPosition(10))
	b := newTestNode(t, 2)
	connectNodes(t, a, b)
	a.position.Store(100)
	a.deliverMessage(t, b, raft.MessageAppendResponse, 1)
	restarted := newTestNode(t, 2, func(_ *testNode, c *Config) { c.Witnesses = b.EncodeWitnesses() })
	a.Close()
	b.Close()
	return restarted
}

func TestOldDiskIsDetectedBeforeAnyMessagePasses(t *testing.T) {
	witnessNode := startWitness(t)
	old := newTestNode(t, 1, withPosition(99), func(_ *testNode, c *Config) { c.WitnessTimeout = time.Hour })
	old.position.Store(500) // Writes after the start must not hide the rollback.
	uninformed := newTestNode(t, 3)
	uninformed.setPeerNodes(old)
	old.setPeerNodes(uninformed, witnessNode)

	// The witness is not answering yet, and the peer that saw nothing proves nothing.
	waitUntil(t, "the uninformed peer is ready", func() bool { return uninformed.resetCount.Load() > 0 })
	for range 20 {
		old.sendMessage(uninformed, raft.MessageVoteResponse, 1, nil)
		uninformed.sendMessage(old, raft.MessageVote, 2, nil)
		time.Sleep(2 * time.Millisecond)
	}
	witnessNode.setPeerNodes(old)
	require.ErrorIs(t, old.WaitReady(t.Context()), ErrDataLoss)
	require.ErrorIs(t, <-old.dataLoss, ErrDataLoss)
	require.Empty(t, old.listMessages())
	require.Empty(t, uninformed.listMessages())
	require.Empty(t, witnessNode.listMessages())
}

func TestOldDiskIsDetectedByWitnessThatReturnsLate(t *testing.T) {
	witnessNode := startWitness(t)
	old := newTestNode(t, 1, withPosition(99), func(_ *testNode, c *Config) { c.WitnessTimeout = time.Millisecond })
	old.setPeerNodes()
	require.NoError(t, old.WaitReady(t.Context()))
	witnessNode.setPeerNodes(old)
	select {
	case err := <-old.dataLoss:
		require.ErrorIs(t, err, ErrDataLoss)
	case <-time.After(testTimeout):
		t.Fatal("the data loss was not reported")
	}
}

func TestHeartbeatAnnouncesThePositionOfMessagesToAnotherPeer(t *testing.T) {
	sender := newTestNode(t, 1, withPosition(10))
	leader := newTestNode(t, 2)
	follower := newTestNode(t, 3)
	sender.setPeerNodes(leader, follower)
	leader.setPeerNodes(sender)
	follower.setPeerNodes(sender)
	sender.position.Store(100)
	sender.deliverMessage(t, leader, raft.MessageAppendResponse, 1)
	waitUntil(t, "the follower has witnessed the position", func() bool {
		sender.SendHeartbeat(3, nil)
		return follower.witnesses.find(1).Position == 100
	})
	require.Empty(t, follower.listMessages())

	// No message vouches for this write, so it must not make the peers write.
	sender.position.Store(200)
	waitUntil(t, "a later heartbeat has arrived", func() bool {
		sender.SendHeartbeat(3, []byte("later"))
		heartbeat := follower.findPeer(1).heartbeat.Load()
		return heartbeat != nil && string(*heartbeat) == "later"
	})
	require.EqualValues(t, 100, follower.witnesses.find(1).Position)
}

func TestIntactDiskPassesAfterRestartAndReconnection(t *testing.T) {
	witnessNode := startWitness(t)
	intact := newTestNode(t, 1, withPosition(100))
	connectNodes(t, intact, witnessNode)
	intact.position.Store(200)
	intact.deliverMessage(t, witnessNode, raft.MessageVote, 1)

	// The witnessed position now exceeds the start position, but it comes from the same process.
	intact.DropTo(2)
	intact.ClearFaults()
	intact.deliverMessage(t, witnessNode, raft.MessageVote, 2)
	require.NoError(t, intact.WaitReady(t.Context()))
}

func TestWitnessCheckEndsAfterTimeoutWithUnreachablePeer(t *testing.T) {
	a := newTestNode(t, 1, func(_ *testNode, c *Config) { c.WitnessTimeout = 20 * time.Millisecond })
	a.setPeerNodes(newTestNode(t, 2)) // Node 2 never starts to accept.
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, a.WaitReady(ctx))
}

func TestHeartbeatsDoNotChangeWitnesses(t *testing.T) {
	a := newTestNode(t, 1, withPosition(5))
	b := newTestNode(t, 2)
	connectNodes(t, a, b)
	expected := b.EncodeWitnesses()
	a.SendHeartbeat(2, []byte("health"))
	waitUntil(t, "the heartbeat arrives", func() bool { return string(b.SamplePeers(nil)[0].Heartbeat) == "health" })
	require.Equal(t, expected, b.EncodeWitnesses())
}

func TestUnknownWitnessVersionIsRefused(t *testing.T) {
	_, err := decodeWitnesses([]byte{99})
	require.ErrorContains(t, err, "version=99")
}

func FuzzDecodeWitnesses(f *testing.F) {
	table := witnessTable{entries: map[ids.NodeID]witness{1: {2, 3}, 4: {5, 6}}}
	f.Add(table.encode())
	f.Add([]byte{witnessFormatVersion, 1})
	f.Add([]byte{99})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		entries, err := decodeWitnesses(encoded)
		if err != nil {
			return
		}
		decoded, err := decodeWitnesses((&witnessTable{entries: entries}).encode())
		require.NoError(t, err)
		require.Equal(t, entries, decoded)
	})
}
