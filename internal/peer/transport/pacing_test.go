package transport

import (
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
)

func TestDeferrableFramesWaitInProportionToTheRoundTrip(t *testing.T) {
	const noDeadline, roundTrip = time.Duration(math.MaxInt64), 2 * time.Millisecond
	sender := newTestNode(t, 1)
	receiver := newTestNode(t, 2)
	connectNodes(t, sender, receiver)
	outbox := sender.NewOutbox()
	now := time.Second
	sentCount := 0
	send := func(kind raft.MessageType, flags raft.Flags, payload []byte) time.Duration {
		message := newMessage(1, 2, kind, uint64(sentCount), payload)
		message.Flags = flags
		sentCount++
		outbox.Send(&message)
		return outbox.FlushDue(now, 0)
	}
	require.Equal(t, noDeadline, send(raft.MessageAppend, raft.FlagDeferrable, nil), "no round trip is known")

	sender.MeasureRoundTrips()
	require.Equal(t, runtime.GOOS == "linux", sender.MedianRoundTrip() > 0)
	sender.findPeer(2).roundTrip.Store(int64(roundTrip))
	now += time.Second
	require.Equal(t, noDeadline, send(raft.MessageAppend, 0, nil))
	require.Equal(t, noDeadline, send(raft.MessageAppend, raft.FlagDeferrable, make([]byte, maxWaitingFrameBytes)))
	require.Equal(t, noDeadline, send(raft.MessageVote, 0, nil))

	now += time.Second
	deadline := send(raft.MessageAppend, raft.FlagDeferrable, nil)
	require.Equal(t, now+deferralRoundTrips*roundTrip, deadline)
	now += roundTrip
	require.Equal(t, deadline, send(raft.MessageCommit, raft.FlagDeferrable, nil),
		"a later message does not extend the wait")
	require.Equal(t, noDeadline, send(raft.MessageAppend, 0, nil), "an awaited message takes the others along")

	sender.findPeer(2).roundTrip.Store(int64(time.Second))
	require.Equal(t, now+maxDeferral, send(raft.MessageAppend, raft.FlagDeferrable, nil))
	require.Equal(t, noDeadline, outbox.FlushDue(now+maxDeferral, 0))
	waitUntil(t, "every message arrives", func() bool { return len(receiver.listMessages()) == sentCount })
}

func TestFlushControlLeavesReplicationMessages(t *testing.T) {
	sender := newTestNode(t, 1)
	receiver := newTestNode(t, 2)
	connectNodes(t, sender, receiver)
	outbox := sender.NewOutbox()
	outbox.Send(new(newMessage(1, 2, raft.MessageAppend, 0, nil)))
	outbox.Send(new(newMessage(1, 2, raft.MessageVote, 1, nil)))
	outbox.FlushControl()
	waitUntil(t, "the vote arrives", func() bool { return len(receiver.listMessages()) == 1 })
	require.NotEmpty(t, outbox.frames[destination{2, LaneReplication}].buffer)
	outbox.Flush()
	waitUntil(t, "the append arrives", func() bool { return len(receiver.listMessages()) == 2 })
}
