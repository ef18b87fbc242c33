package transport

import (
	"bytes"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
)

func TestMessagesArriveInOrderAndIntact(t *testing.T) {
	a := newTestNode(t, 1)
	b := newTestNode(t, 2)
	connectNodes(t, a, b)
	var expected []raft.Message
	outbox := a.NewOutbox()
	for index := range uint64(3000) {
		payloadBytes := 1 + int(index)%2000
		if index == 1500 {
			payloadBytes = 5 << 20 // exceeds the read buffer and maxRetainedBufferBytes
		}
		message := newMessage(1, 2, raft.MessageAppend, index, bytes.Repeat([]byte{byte(index)}, payloadBytes))
		expected = append(expected, message)
		outbox.Send(&message)
		if index%700 == 0 {
			outbox.Flush()
		}
	}
	outbox.Flush()
	waitUntil(t, "all messages arrive", func() bool { return len(b.listMessages()) == len(expected) })
	require.Equal(t, expected, b.listMessages())
	require.Zero(t, a.Stats().DroppedFrames)
}

func TestBlockedReplicationLaneIsBoundedAndReportsLoss(t *testing.T) {
	const limitBytes = 1 << 20
	a := newTestNode(t, 1, func(_ *testNode, c *Config) { c.QueueLimitBytes = limitBytes })
	b := newTestNode(t, 2)
	connectNodes(t, a, b)
	resetsOfA := a.resetCount.Load()
	resetsOfB := b.resetCount.Load()

	require.False(t, a.IsCongested(2, true))
	b.replicationGate.Lock()
	payload := make([]byte, 64<<10)
	for index := range uint64(1000) {
		a.sendMessage(b, raft.MessageAppend, index, payload)
		require.LessOrEqual(t, a.QueuedBytes(2), limitBytes+frameHeaderBytes)
	}
	require.NotZero(t, a.Stats().DroppedFrames)
	waitUntil(t, "the blocked lane is congested", func() bool {
		a.sendMessage(b, raft.MessageAppend, 1000, payload)
		return a.IsCongested(2, false)
	})
	a.sendMessage(b, raft.MessageVote, 5000, nil)
	waitUntil(t, "the vote passes the blocked lane", func() bool { return b.hasReceived(5000) })
	waitUntil(t, "backpressure counts as activity", func() bool {
		first := b.SamplePeers(nil)[0]
		second := b.SamplePeers(nil)[0]
		return first.Activity[LaneReplication] != second.Activity[LaneReplication]
	})
	b.replicationGate.Unlock()

	waitUntil(t, "both ends report a link reset", func() bool {
		return a.resetCount.Load() > resetsOfA && b.resetCount.Load() > resetsOfB
	})
	a.deliverMessage(t, b, raft.MessageAppend, 6000)
}

func TestInjectedPartitionDropsOneDirection(t *testing.T) {
	for _, side := range []string{"DropTo", "DropFrom"} {
		t.Run(side, func(t *testing.T) {
			a := newTestNode(t, 1)
			b := newTestNode(t, 2)
			connectNodes(t, a, b)
			resetsOfA := a.resetCount.Load()
			resetsOfB := b.resetCount.Load()
			if side == "DropTo" {
				a.DropTo(2)
			} else {
				b.DropFrom(1)
			}
			for range 20 {
				a.sendMessage(b, raft.MessageVote, 1, nil)
				time.Sleep(5 * time.Millisecond)
			}
			b.deliverMessage(t, a, raft.MessageVote, 2)
			require.False(t, a.SamplePeers(nil)[0].Refused, "a partition must look like silence")
			_, err := b.DialStream(t.Context(), 1)
			require.Error(t, err)

			a.ClearFaults()
			b.ClearFaults()
			waitUntil(t, "both ends report a link reset", func() bool {
				return a.resetCount.Load() > resetsOfA && b.resetCount.Load() > resetsOfB
			})
			a.deliverMessage(t, b, raft.MessageVote, 3)
			require.False(t, b.hasReceived(1))
		})
	}
}

func TestRestartAtNewAddressIsFollowedWithoutSetPeers(t *testing.T) {
	a := newTestNode(t, 1)
	b := newTestNode(t, 2)
	connectNodes(t, a, b)
	previousEpoch := a.SamplePeers(nil)[0].BootEpoch
	restarted := newTestNode(t, 2)
	b.Close()
	select {
	case <-a.Refusals():
	case <-time.After(testTimeout):
		t.Fatal("the closed port was not reported")
	}
	restarted.setPeerNodes(a)
	a.deliverMessage(t, restarted, raft.MessageAppend, 1)
	a.deliverMessage(t, restarted, raft.MessageVote, 2)
	sample := a.SamplePeers(nil)[0]
	require.False(t, sample.Refused)
	require.NotEqual(t, previousEpoch, sample.BootEpoch)
}

func TestPeerListedByOneEndIsConnectedUntilRemoved(t *testing.T) {
	a := newTestNode(t, 1)
	b := newTestNode(t, 2)
	a.setPeerNodes(b)
	b.setPeerNodes()
	b.deliverMessage(t, a, raft.MessageVote, 1)
	a.setPeerNodes()
	waitUntil(t, "neither end has a peer", func() bool { return len(a.SamplePeers(nil))+len(b.SamplePeers(nil)) == 0 })
}

func TestResolveWildcard(t *testing.T) {
	remote := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: 50000}
	for advertised, expected := range map[string]string{
		"0.0.0.0:7401": "127.0.0.2:7401", "[::]:7401": "127.0.0.2:7401",
		"127.0.0.3:7401": "127.0.0.3:7401", "localhost:7401": "localhost:7401",
	} {
		require.Equal(t, expected, resolveWildcard(advertised, remote))
	}
}

func TestStreamCarriesFramesAndTimesOutWithoutProgress(t *testing.T) {
	a := newTestNode(t, 1)
	b := newTestNode(t, 2)
	connectNodes(t, a, b)
	dialed, err := a.DialStream(t.Context(), 2)
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := b.AcceptStream(t.Context())
	require.NoError(t, err)
	defer accepted.Close()
	require.Equal(t, a.id, accepted.Peer())

	payload := bytes.Repeat([]byte("payload"), 200_000)
	expectedBody := bytes.Repeat([]byte("body"), 100_000)
	written := make(chan error, 1)
	go func() { written <- dialed.WriteFrame(expectedBody, payload) }()
	body, err := accepted.ReadFrame()
	require.NoError(t, err)
	require.Equal(t, expectedBody, body)
	actualPayload := make([]byte, len(payload))
	require.NoError(t, accepted.ReadPayload(actualPayload))
	require.Equal(t, payload, actualPayload)
	require.NoError(t, <-written)

	dialed.SetProgressTimeout(20 * time.Millisecond)
	_, err = dialed.ReadFrame()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
