package replica

import (
	"math"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
)

// The health hint is one byte in each of a follower's responses. From hintFirstRate up it carries the rate
// of a long snapshot transfer, on a logarithmic scale.
const (
	hintHealthy   = 0
	hintSlow      = 1
	hintFirstRate = 2

	minHintBytesPerSecond = 64 << 10
	hintStepsPerDoubling  = 8

	// throttleShare is the part of the transfer rate R that writers get. Catch-up of S bytes then takes
	// at most 4S/R. A log whose writers are slower than that is not affected.
	throttleShare = 0.75
	// throttleBurst exceeds a client's backoff after busy, so that the tokens of that time are not lost.
	throttleBurst = time.Second
)

func (r *Replica) getHealthHint() uint8 {
	switch {
	case r.recovery.rateHint != 0:
		return r.recovery.rateHint
	case r.recovery.request.TargetIndex > 0 || r.getLocalHealth().State != health.Healthy || r.isBacklogged():
		return hintSlow
	}
	return hintHealthy
}

// OnRecoveryProgress reports, about once a second, the transfer's rate, its position in the stream, and the bytes
// that it still lacks.
func (r *Replica) OnRecoveryProgress(bytesPerSecond, positionByte, remainingBytes uint64) {
	if r.recovery.request.TargetIndex == 0 {
		return
	}
	var hint uint8
	switch {
	case bytesPerSecond < minHintBytesPerSecond:
		// A stopped transfer gains nothing from slower writers.
	case remainingBytes <= uint64(r.limits.ReplicaBacklog.Bytes):
		// Near the end the rate follows the writers. Lifting the limit here would let them pull away again.
		hint = r.recovery.rateHint
	default:
		steps := math.Log2(float64(bytesPerSecond)/minHintBytesPerSecond) * hintStepsPerDoubling
		hint = uint8(min(hintFirstRate+math.Round(steps), math.MaxUint8))
	}
	if hint != r.recovery.rateHint || positionByte != r.recovery.importedByte {
		r.recovery.rateHint = hint
		r.recovery.importedByte = positionByte
		r.core.ReportStatus()
	}
}

// updateThrottle limits a leader's writers to a share of the slowest long transfer.
func (r *Replica) updateThrottle(now time.Duration) {
	if !r.limits.ThrottleWriters {
		return
	}
	rate := 0.0
	for _, follower := range r.getFollowers() {
		if follower.Reachable && follower.State != raft.FollowerReplicating && follower.Health >= hintFirstRate {
			limit := throttleShare * minHintBytesPerSecond * math.Exp2(float64(follower.Health-hintFirstRate)/hintStepsPerDoubling)
			if rate == 0 || limit < rate {
				rate = limit
			}
		}
	}
	if r.recovery.throttle.bytesPerSecond == 0 {
		r.recovery.throttle = writeThrottle{refillTime: now}
	}
	r.recovery.throttle.bytesPerSecond = rate
}

// writeThrottle is a token bucket on the host's clock. It may go into debt, so that any append passes in
// the end. The zero value sets no limit.
type writeThrottle struct {
	bytesPerSecond float64
	tokens         float64
	refillTime     time.Duration
}

func (t *writeThrottle) hasTokens(now time.Duration) bool {
	if t.bytesPerSecond == 0 {
		return true
	}
	t.tokens = min(t.tokens+t.bytesPerSecond*(now-t.refillTime).Seconds(), t.bytesPerSecond*throttleBurst.Seconds())
	t.refillTime = now
	return t.tokens >= 0
}

func (t *writeThrottle) consume(byteCount int64) {
	if t.bytesPerSecond != 0 {
		t.tokens -= float64(byteCount)
	}
}
