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

	baseHintBytesPerSecond = 64 << 10
	hintStepsPerDoubling   = 8
	// The last lowHintCount hints are rates below the base. v0.2.0 reads them as rates that no writer reaches.
	rateHintCount = math.MaxUint8 + 1 - hintFirstRate
	lowHintCount  = 10 * hintStepsPerDoubling

	// minThrottledBytesPerSecond is the rate below which a node's transfers count as stopped.
	minThrottledBytesPerSecond = 64 << 10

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

func encodeRateHint(bytesPerSecond float64) uint8 {
	steps := math.Round(math.Log2(bytesPerSecond/baseHintBytesPerSecond) * hintStepsPerDoubling)
	steps = min(max(steps, -lowHintCount), rateHintCount-lowHintCount-1)
	return uint8(hintFirstRate + (int(steps)+rateHintCount)%rateHintCount)
}

func decodeRateHint(hint uint8) (bytesPerSecond float64) {
	steps := (int(hint-hintFirstRate)+lowHintCount)%rateHintCount - lowHintCount
	return baseHintBytesPerSecond * math.Exp2(float64(steps)/hintStepsPerDoubling)
}

// RecoveryProgress describes a replica's snapshot transfer, and all those of its node. They share a disk and a link.
type RecoveryProgress struct {
	// PositionByte is the transfer's position in the stream.
	PositionByte uint64
	// BytesPerSecond is the log's share of NodeBytesPerSecond.
	BytesPerSecond, NodeBytesPerSecond float64
	NodeRemainingBytes                 uint64
}

// OnRecoveryProgress is called about once a second during a transfer.
func (r *Replica) OnRecoveryProgress(progress RecoveryProgress) {
	if r.recovery.request.TargetIndex == 0 {
		return
	}
	var hint uint8
	switch {
	case progress.NodeBytesPerSecond < minThrottledBytesPerSecond:
		// A stopped transfer gains nothing from slower writers.
	case progress.NodeRemainingBytes <= uint64(r.limits.ReplicaBacklog.Bytes):
		// Near the end the rate follows the writers. Lifting the limit here would let them pull away again.
		hint = r.recovery.rateHint
	default:
		hint = encodeRateHint(progress.BytesPerSecond)
	}
	if hint != r.recovery.rateHint || progress.PositionByte != r.recovery.importedByte {
		r.recovery.rateHint = hint
		r.recovery.importedByte = progress.PositionByte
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
			limit := throttleShare * decodeRateHint(follower.Health)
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
