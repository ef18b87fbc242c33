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
	// The last lowHintCount hints are rates below the base.
	rateHintCount = math.MaxUint8 + 1 - hintFirstRate
	lowHintCount  = 10 * hintStepsPerDoubling

	// hintStandby replaces the highest rate, of 200 GB/s. It means Replica.isSpareStandby, which needs cluster version 4.
	hintStandby = hintFirstRate + rateHintCount - lowHintCount - 1

	// minThrottledBytesPerSecond is the rate below which a node's transfers count as stopped.
	minThrottledBytesPerSecond = 64 << 10
	// maxWriteSampleInterval is the gap between two reports of progress beyond which they belong to different recoveries.
	maxWriteSampleInterval = 5 * time.Second
	// defaultEntryBytes stands for the mean size of an entry on a replica without records.
	defaultEntryBytes = 1 << 10

	// throttleShare is the part of the transfer rate R that writers get. Catch-up of S bytes then takes
	// at most 4S/R. A log whose writers are slower than that is not affected.
	throttleShare = 0.75
	// throttleBurst exceeds a client's backoff after busy, so that the tokens of that time are not lost.
	throttleBurst = time.Second
)

func (r *Replica) getHealthHint() uint8 {
	switch {
	case r.isSpareStandby():
		return hintStandby
	case r.isOnStandby():
		return hintSlow
	// No entry ends the pause of a log that has become idle.
	case r.recovery.rateHint != 0 && r.host.Now()-r.recovery.writes.time <= maxWriteSampleInterval:
		return r.recovery.rateHint
	case r.recovery.request.TargetIndex > 0 || r.getLocalHealth().State != health.Healthy || r.isBacklogged():
		return hintSlow
	}
	return hintHealthy
}

func encodeRateHint(bytesPerSecond float64) uint8 {
	steps := math.Round(math.Log2(bytesPerSecond/baseHintBytesPerSecond) * hintStepsPerDoubling)
	steps = min(max(steps, -lowHintCount), hintStandby-hintFirstRate-1)
	return uint8(hintFirstRate + (int(steps)+rateHintCount)%rateHintCount)
}

func decodeRateHint(hint uint8) (bytesPerSecond float64) {
	steps := (int(hint-hintFirstRate)+lowHintCount)%rateHintCount - lowHintCount
	return baseHintBytesPerSecond * math.Exp2(float64(steps)/hintStepsPerDoubling)
}

// RecoveryProgress describes a replica's snapshot transfer, and all those of its node. They share a disk and a link.
type RecoveryProgress struct {
	// PositionByte is the transfer's position in the stream.
	PositionByte       uint64
	NodeRecoveryCount  int
	NodeRemainingBytes uint64
	NodeBytesPerSecond float64
	// NodeWriteRate is the sum of the last results of OnRecoveryProgress.
	NodeWriteRate float64
}

// writeRateMeter estimates a log's write rate from its leader's commit index, which a recovery also knows while it waits
// for its turn.
type writeRateMeter struct {
	time           time.Duration
	commitIndex    uint64
	bytesPerSecond float64
	isMeasured     bool
}

func (m *writeRateMeter) recordSample(now time.Duration, commitIndex uint64, entryBytes float64) {
	elapsed := now - m.time
	if m.commitIndex == 0 || commitIndex < m.commitIndex || elapsed <= 0 || elapsed > maxWriteSampleInterval {
		*m = writeRateMeter{time: now, commitIndex: commitIndex}
		return
	}
	rate := float64(commitIndex-m.commitIndex) * entryBytes / elapsed.Seconds()
	if m.isMeasured {
		rate = (rate + m.bytesPerSecond) / 2
	}
	*m = writeRateMeter{time: now, commitIndex: commitIndex, bytesPerSecond: rate, isMeasured: true}
}

// computeRateShare divides the node's transfer rate among its recovering logs in proportion to their write rates, so
// that no limit binds while the writers together are slower. An equal part is the minimum, from which a log can grow.
func (p *RecoveryProgress) computeRateShare(writeRate float64) float64 {
	share := 1.0
	if writeRate < p.NodeWriteRate {
		share = max(writeRate/p.NodeWriteRate, 1/float64(p.NodeRecoveryCount))
	}
	return share * p.NodeBytesPerSecond
}

// OnRecoveryProgress is called about once a second during a transfer. It returns the log's estimated write rate in
// bytes per second.
func (r *Replica) OnRecoveryProgress(progress RecoveryProgress) (writeRate float64) {
	if r.recovery.request.TargetIndex == 0 {
		return 0
	}
	entryBytes := float64(defaultEntryBytes)
	if totalBytes := r.state.TotalBytes(); totalBytes > 0 {
		entryBytes = float64(totalBytes) / float64(r.sequencedIndex)
	}
	writes := &r.recovery.writes
	writes.recordSample(r.host.Now(), r.core.LeaderCommitIndex(), entryBytes)
	var hint uint8
	switch {
	case progress.NodeBytesPerSecond < minThrottledBytesPerSecond:
		// A stopped transfer gains nothing from slower writers.
	case progress.NodeRemainingBytes <= uint64(r.limits.ReplicaBacklog.Bytes) || !writes.isMeasured:
		// Near the end the rate follows the writers. Lifting the limit here would let them pull away again.
		hint = r.recovery.rateHint
	default:
		hint = encodeRateHint(progress.computeRateShare(writes.bytesPerSecond))
	}
	if hint != r.recovery.rateHint || progress.PositionByte != r.recovery.importedByte {
		r.recovery.rateHint = hint
		r.recovery.importedByte = progress.PositionByte
		r.core.ReportStatus()
	}
	return writes.bytesPerSecond
}

// updateThrottle limits a leader's writers to a share of the slowest long transfer.
func (r *Replica) updateThrottle(now time.Duration) {
	if !r.limits.ThrottleWriters {
		return
	}
	rate := 0.0
	for _, follower := range r.getFollowers() {
		if follower.Reachable && follower.State != raft.FollowerReplicating && follower.Health >= hintFirstRate &&
			follower.Health != hintStandby {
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
