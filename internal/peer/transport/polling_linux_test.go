package transport

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

// runWithPolledLane calls check with and without TLS, once to has polled the shared connection between the nodes.
func runWithPolledLane(t *testing.T, check func(t *testing.T, from, to *testNode, reader *laneReader)) {
	for name, options := range map[string][]func(*testNode, *Config){"TCP": nil, "TLS": {withNewAuthority(t)}} {
		t.Run(name, func(t *testing.T) {
			from, to := newTestNode(t, 1, options...), newTestNode(t, 2, options...)
			connectNodes(t, from, to)
			waitUntil(t, "only the shared connection remains", func() bool {
				readers := to.polled.list()
				return isReplicationShared(from, to) && isReplicationShared(to, from) && len(readers) == 1 && readers[0].source.isShared
			})
			reader := to.polled.list()[0]
			from.deliverMessage(t, to, raft.MessageAppend, 0)
			waitUntil(t, "the lane is polled", func() bool { return to.pollAndRecord() && reader.isPolled })
			check(t, from, to, reader)
		})
	}
}

func (n *testNode) pollAndRecord() (hasSockets bool) {
	return n.PollMessages(func(messages []raft.Message) { n.HandleMessages(0, LaneReplication, messages) })
}

func TestSmallFramesWaitForAPollOrItsEnd(t *testing.T) {
	runWithPolledLane(t, func(t *testing.T, from, to *testNode, reader *laneReader) {
		require.NoError(t, reader.source.rawSocket.Control(func(descriptor uintptr) {
			thresholdBytes, err := syscall.GetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT)
			require.NoError(t, err)
			require.Equal(t, maxPolledBytes, thresholdBytes)
		}))
		// The goroutine may take a frame on its way to the network poller, but not each one.
		index, isPolled := uint64(0), false
		waitUntil(t, "a poll finds a message", func() bool {
			to.PollMessages(func(messages []raft.Message) { isPolled = isPolled || messages[0].Index > 0 })
			index++
			from.sendMessage(to, raft.MessageAppend, index, nil)
			return isPolled
		})
		waitUntil(t, "the last frame has arrived", func() bool {
			unreadBytes := 0
			_ = reader.source.rawSocket.Control(func(descriptor uintptr) { unreadBytes = socket.CountUnreadBytes(descriptor) })
			return unreadBytes > 0 || to.hasReceived(index)
		})
		to.StopPolling()
		waitUntil(t, "the Handler gets the last frame", func() bool { return to.hasReceived(index) })
	})
}

func TestLargeFramesNeedNoPoll(t *testing.T) {
	runWithPolledLane(t, func(t *testing.T, from, to *testNode, _ *laneReader) {
		// Only the last maxPolledBytes may wait.
		from.sendMessage(to, raft.MessageAppend, 1, make([]byte, 1<<20))
		from.sendMessage(to, raft.MessageAppend, 2, make([]byte, 2*maxPolledBytes))
		waitUntil(t, "the Handler gets the first frame", func() bool { return to.hasReceived(1) })
	})
}

func TestPollsAndTheGoroutineDeliverEachMessageOnceAndInOrder(t *testing.T) {
	const messageCount = 300
	createPayload := func(index uint64) []byte {
		random := rand.New(rand.NewPCG(index, 0))
		return bytes.Repeat([]byte{byte(index)}, 1+random.IntN(1<<random.IntN(21)))
	}
	runWithPolledLane(t, func(t *testing.T, from, to *testNode, _ *laneReader) {
		var sender sync.WaitGroup
		defer sender.Wait()
		sender.Go(func() {
			for index := uint64(1); index <= messageCount; index++ {
				waitUntil(t, "the queue has room", func() bool { return !from.IsCongested(to.id, true) })
				from.sendMessage(to, raft.MessageAppend, index, createPayload(index))
			}
		})
		waitUntil(t, "the last message arrives", func() bool {
			for range 20 {
				to.pollAndRecord()
			}
			if rand.IntN(8) == 0 {
				to.StopPolling()
			}
			return to.hasReceived(messageCount)
		})
		expectedIndex := uint64(1)
		for _, message := range to.listMessages() {
			if message.Index > 0 {
				require.Equal(t, expectedIndex, message.Index)
				require.True(t, bytes.Equal(createPayload(expectedIndex), message.Entries[0].Data), "index=%d", expectedIndex)
				expectedIndex++
			}
		}
	})
}

func TestPollThatFindsADamagedFrameResetsTheLink(t *testing.T) {
	runWithPolledLane(t, func(t *testing.T, from, to *testNode, _ *laneReader) {
		resetCount := to.resetCount.Load()
		frame := appendFrame(nil, frameHeartbeat, []byte("body"))
		frame[len(frame)-1]++
		from.findPeer(to.id).links[LaneReplication].enqueue(frame)
		from.sendMessage(to, raft.MessageAppend, 1, nil)
		waitUntil(t, "the link is reset", func() bool { to.pollAndRecord(); return to.resetCount.Load() > resetCount })
		require.False(t, to.hasReceived(1), "a message passed after the damaged frame")
	})
}
