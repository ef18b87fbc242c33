package transport

// This file lets small frames wait for each other, by a time that follows the link's round trip. A packet costs the
// most where round trips are long, and its wait matters the least there. On loopback nothing waits. See
// journal/scale.md.

import (
	"math"
	"time"

	"github.com/saltmarsh/weir/internal/sys/socket"
)

const (
	// maxFrameInterval bounds the least time between two frames of a link, which is otherwise one round trip.
	maxFrameInterval = 4 * time.Millisecond
	// A frame whose messages all have raft.FlagDeferrable waits for deferralRoundTrips, up to maxDeferral.
	deferralRoundTrips = 4
	maxDeferral        = 10 * time.Millisecond
	// minFrameWait is the shortest wait that is worth a timer.
	minFrameWait = 500 * time.Microsecond
	// maxWaitingFrameBytes is the size from which a frame gains nothing by waiting.
	maxWaitingFrameBytes = 32 << 10
	// maxRoundTripGrowth limits the round trip to a multiple of its minimum, so that a busy peer does not look distant.
	maxRoundTripGrowth = 8
)

// MeasureRoundTrips updates the round trips that Outbox.FlushDue uses. Until the first call, no frame waits.
func (t *Transport) MeasureRoundTrips() {
	for _, p := range *t.peers.Load() {
		// The replication lane's round trip would include its delayed acknowledgements.
		if c := p.links[LaneControl].getConnection(); c != nil {
			info, _ := socket.ReadTCPInfo(c.socket)
			p.roundTrip.Store(int64(min(info.RoundTrip, maxRoundTripGrowth*info.MinRoundTrip)))
		}
	}
}

// FlushDue is Flush, except for the frames that should wait. It returns when to call it again at the latest, or the
// highest Duration. now is the caller's monotonic time, above 0.
func (o *Outbox) FlushDue(now time.Duration) (deadline time.Duration) {
	deadline, waiting := time.Duration(math.MaxInt64), o.dirty[:0]
	for _, frame := range o.dirty {
		if frame.waitingSince == 0 {
			frame.waitingSince = now
		}
		if dueTime := o.computeDueTime(frame); dueTime > now+minFrameWait {
			deadline = min(deadline, dueTime)
			waiting = append(waiting, frame)
		} else {
			frame.flushedAt = now
			o.closeFrame(frame)
		}
	}
	o.dirty = waiting
	o.hasControl = false
	return deadline
}

func (o *Outbox) computeDueTime(frame *openFrame) time.Duration {
	p := o.transport.findPeer(frame.node)
	if p == nil || frame.lane != LaneReplication || len(frame.buffer) >= maxWaitingFrameBytes {
		return 0
	}
	roundTrip := time.Duration(p.roundTrip.Load())
	dueTime := frame.flushedAt + min(roundTrip, maxFrameInterval)
	if !frame.isAwaited {
		return max(dueTime, frame.waitingSince+min(deferralRoundTrips*roundTrip, maxDeferral))
	}
	return dueTime
}
