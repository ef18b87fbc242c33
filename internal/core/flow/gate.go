package flow

import "time"

const (
	// burstDelay is the commit delay up to which a node queues appends, so that it rides out a stall without
	// refusing any. It leaves most of a 2 s deadline for the way to the node and back.
	burstDelay = 750 * time.Millisecond
	// queueingDelayTarget is what an overloaded node adds to the commit delay that it would have without a queue.
	// It keeps the disk busy while the fsync time varies.
	queueingDelayTarget = 80 * time.Millisecond
	// fastDiskDelayTarget replaces it while no recent fsync took longer than this. The CPU is then the bottleneck, and
	// a longer queue only costs it cache misses and garbage collection.
	fastDiskDelayTarget = 35 * time.Millisecond
	// overloadTimeout is the time without a refusal after which an overload is over.
	overloadTimeout = time.Second

	gateUpdateInterval = 20 * time.Millisecond
	// capacityDecayTime is the time constant with which a saturated node forgets its highest commit rate.
	capacityDecayTime = time.Second
	// probeInterval is how often an overloaded node drains its queue to measure the base delay. Nodes that share a
	// bottleneck must do so together, so it follows the wall clock. Clocks that disagree only lengthen the queue.
	probeInterval = 4 * time.Second

	// initialLimitBytes is the limit of a node that has not yet measured its capacity.
	initialLimitBytes = 8 << 20
	// minLimitBytes is added to every limit, which makes nodes that share a bottleneck converge to equal shares.
	minLimitBytes = 64 << 10
	// appendOverheadBytes is charged for each append, so that small ones are bounded too.
	appendOverheadBytes = 256
	// logShareFactor is the multiple of the unused limit that one log may hold, as in Pool.
	logShareFactor = 4
	logBucketCount = 1 << 14
	// maxApplyLagPercent leaves a part of the limit, so that commits and their measurements go on.
	maxApplyLagPercent = 97
)

// Charge is what one admitted append holds of a Gate. The zero value holds nothing.
type Charge struct {
	sizeBytes int32
	bucket    uint16
	// HasWaited means that the append waited for its log's credit, so its delay says nothing about the node.
	HasWaited bool
}

// NewCharge returns the charge for an append of sizeBytes to log.
func NewCharge(log uint64, sizeBytes int) Charge {
	return Charge{bucket: uint16(log % logBucketCount), sizeBytes: int32(min(sizeBytes, initialLimitBytes) + appendOverheadBytes)}
}

// probe is a short period with a quarter of the limit.
type probe struct {
	number int64
	// The sum covers the appends that were admitted from sampleTime to endTime, when the queue had drained.
	sampleTime, endTime time.Duration
	delaySum            time.Duration
	commitCount         int64
	// needsSample extends the probe until an append is admitted after sampleTime. Groups of commits free the limit
	// in bursts, which can all miss that period.
	needsSample bool
}

// Gate limits the appends that a node has admitted and not yet answered, before any work is spent on them. By
// Little's law, a limit of capacity times allowedDelay makes them wait for allowedDelay, whichever of the CPU, the
// disks and the network is the bottleneck. A Gate is pure, and not safe for concurrent use. See journal/overload.md.
type Gate struct {
	maxLimitBytes, limitBytes int64
	// ceilingBytes overrides limitBytes while memory is short.
	ceilingBytes  int64
	inFlightBytes int64
	logBytes      [logBucketCount]int32

	// The sums cover the commits since updateTime.
	updateTime                  time.Duration
	committedBytes, commitCount int64
	commitDelaySum              time.Duration

	// commitRate and capacity, its recent maximum, are in bytes per second.
	commitRate, capacity float64
	// averageDelay smooths the commit delay. baseDelay estimates it without a queue: slow fsyncs, a distant quorum
	// or the scheduling of shared CPUs, none of which a lower limit would shorten.
	averageDelay, baseDelay, allowedDelay time.Duration
	probe                                 probe
	// overloadEndTime follows the last refusal, and queueEndTime the last one with a long commit delay.
	overloadEndTime, queueEndTime time.Duration
	// applyLagPercent is the argument of SetApplyLagPercent.
	applyLagPercent int64
	// slowDiskEndTime follows the last fsync above fastDiskDelayTarget.
	slowDiskEndTime time.Duration
}

// NewGate returns the gate of a node with the given limits.
func NewGate(limits Limits) *Gate {
	// With its headroom, the gate still refuses before the budget of uncommitted bytes does.
	maxLimitBytes := limits.UncommittedBytes * 3 / 4
	return &Gate{
		maxLimitBytes: maxLimitBytes, limitBytes: min(initialLimitBytes, maxLimitBytes), capacity: initialLimitBytes / burstDelay.Seconds(),
		allowedDelay: burstDelay, ceilingBytes: minLimitBytes + maxLimitBytes,
	}
}

// LimitBytes returns the current limit.
func (g *Gate) LimitBytes() int64 { return min(g.limitBytes, g.ceilingBytes) }

// SetBudgetPercent restricts the limit to percent of its maximum. At 0, a few appends are still admitted.
func (g *Gate) SetBudgetPercent(percent int64) {
	g.ceilingBytes = minLimitBytes + g.maxLimitBytes*percent/100
}

// SetApplyLagPercent says how near apply is to reading its entries back from the WAL for lack of disk bandwidth. An
// overloaded gate lowers its limit by that share, because those reads would take the disk from further commits.
func (g *Gate) SetApplyLagPercent(percent int64) {
	g.applyLagPercent = min(max(percent, 0), maxApplyLagPercent)
}

// IsOverloaded reports whether the gate has recently refused appends because commits were queueing.
func (g *Gate) IsOverloaded(now time.Duration) bool { return now < g.queueEndTime }

// Admit takes charge and returns true, or refuses it. The logs that hold the most are refused first.
func (g *Gate) Admit(now time.Duration, charge Charge) bool {
	if g.probe.needsSample {
		g.probe.endTime = max(g.probe.endTime, now+1)
	}
	heldBytes, limitBytes := int64(g.logBytes[charge.bucket]), g.LimitBytes()
	if heldBytes == 0 {
		limitBytes += limitBytes / 4 // This headroom keeps quiet logs working.
	} else if now < g.probe.endTime {
		limitBytes /= 4
	}
	if heldBytes >= logShareFactor*(limitBytes-g.inFlightBytes) {
		g.overloadEndTime = now + overloadTimeout
		return false
	}
	g.probe.needsSample = g.probe.needsSample && now < g.probe.sampleTime
	g.inFlightBytes += int64(charge.sizeBytes)
	g.logBytes[charge.bucket] += charge.sizeBytes
	return true
}

// Release returns the charge of an append that has its answer.
func (g *Gate) Release(charge Charge) {
	g.inFlightBytes -= int64(charge.sizeBytes)
	g.logBytes[charge.bucket] -= charge.sizeBytes
}

// RecordCommit notes that the append with charge, which was admitted at startTime, has committed.
func (g *Gate) RecordCommit(now, startTime time.Duration, charge Charge) {
	g.committedBytes += int64(charge.sizeBytes)
	if charge.HasWaited {
		return
	}
	g.commitCount++
	g.commitDelaySum += now - startTime
	if startTime >= g.probe.sampleTime && startTime < g.probe.endTime {
		g.probe.commitCount++
		g.probe.delaySum += now - startTime
	}
}

// Update adapts the limit to the recorded commits. wallClock is in Unix nanoseconds, and fsyncDelay is that of the
// node's WAL. A stall changes nothing until it ends, because it says nothing about the capacity.
func (g *Gate) Update(now time.Duration, wallClock int64, fsyncDelay time.Duration) {
	if fsyncDelay > fastDiskDelayTarget {
		g.slowDiskEndTime = now + 2*probeInterval
	}
	elapsed := now - g.updateTime
	if elapsed < gateUpdateInterval || g.commitCount == 0 {
		return
	}
	delay := g.commitDelaySum / time.Duration(g.commitCount)
	// Commits come in groups, about one for each delay, so the average spans a few.
	weight := float64(elapsed) / float64(elapsed+queueingDelayTarget/2+delay)
	g.commitRate += weight * (float64(g.committedBytes)/elapsed.Seconds() - g.commitRate)
	g.averageDelay += time.Duration(weight * float64(delay-g.averageDelay))
	g.updateTime, g.committedBytes, g.commitCount, g.commitDelaySum = now, 0, 0, 0

	step := min(elapsed, capacityDecayTime/4)
	g.updateBaseDelay(now, wallClock, delay, step)
	queueingDelay := fastDiskDelayTarget
	if now < g.slowDiskEndTime {
		queueingDelay = queueingDelayTarget
	}
	targetDelay := min(g.baseDelay+g.baseDelay/8+queueingDelay, burstDelay)
	// With a short delay the rate only follows the load, and any refusals come from a few stuck logs. The
	// appends of a probe do not use the capacity either.
	isBoundByApply := g.applyLagPercent > 0 && g.IsOverloaded(now)
	isSaturated := isBoundByApply || delay > burstDelay/2 || now < g.overloadEndTime && delay > queueingDelayTarget/2
	if isSaturated && now-delay >= g.probe.endTime {
		g.capacity *= 1 - float64(step)/float64(capacityDecayTime)
		// While the queue shrinks, half of the capacity remains for new appends.
		g.allowedDelay = max(g.allowedDelay-step/2, targetDelay)
	}
	if isSaturated {
		g.queueEndTime = g.overloadEndTime
	}
	if delay > burstDelay {
		g.capacity = g.commitRate
	}
	if now >= g.overloadEndTime {
		g.allowedDelay = burstDelay
	}
	g.capacity = max(g.capacity, g.commitRate)
	if g.capacity*g.allowedDelay.Seconds() > float64(g.maxLimitBytes) {
		g.allowedDelay = time.Duration(float64(g.maxLimitBytes) / g.capacity * float64(time.Second))
	}
	queueBytes := int64(g.capacity * g.allowedDelay.Seconds())
	if isBoundByApply {
		queueBytes -= queueBytes * g.applyLagPercent / 100
	}
	g.limitBytes = minLimitBytes + queueBytes
}

// updateBaseDelay takes the base delay from the probes during an overload. Otherwise it follows the commit delay,
// but rises more slowly than the queue at the onset of an overload.
func (g *Gate) updateBaseDelay(now time.Duration, wallClock int64, delay, step time.Duration) {
	p := &g.probe
	if p.commitCount > 0 && now-delay >= p.endTime {
		g.baseDelay, p.delaySum, p.commitCount = p.delaySum/time.Duration(p.commitCount), 0, 0
	}
	if now >= g.overloadEndTime {
		g.baseDelay += step / 8
	}
	g.baseDelay = min(g.baseDelay, g.averageDelay)
	if number := wallClock / int64(probeInterval); number != p.number {
		if p.number = number; g.IsOverloaded(now) {
			duration := min(g.averageDelay, burstDelay)
			*p = probe{number: number, sampleTime: now + duration*3/4, endTime: now + duration, needsSample: true}
		}
	}
}
