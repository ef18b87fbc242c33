package iosched

import (
	"math"
	"time"
)

const (
	// controlInterval is the least time between two changes of the window.
	controlInterval = 20 * time.Millisecond
	// pacingInterval is the time over which the grants of one window are spread.
	pacingInterval = 4 * time.Millisecond
	// The limits of the window pace at 128 KB/s and at 16 GB/s.
	minWindowBytes, maxWindowBytes = 512, 64 << 20
	// floorShare of the WAL's rate is the lowest window on a busier disk, which would need long to grow from less.
	floorShare = 0.05
	// restWindowBytes is the most that an unused window keeps, so that a new consumer starts at 33 MB/s.
	restWindowBytes = 128 << 10
	maxGrowthFactor = 1.25
	// The latency target is targetFactor times the baseline, and at least minTargetLatency.
	targetFactor     = 2
	minTargetLatency = 3 * time.Millisecond
	// baselineTimeConstant is that of the baseline's moving average.
	baselineTimeConstant = time.Second
	// drainDuration is how long the queue that a large window has built may outlast it.
	drainDuration = 500 * time.Millisecond
	// A baseline that is too high allows a queue, which then hides the true one. So the window is divided by
	// probeDivisor once in each probeInterval.
	probeInterval = 4 * time.Second
	probeDivisor  = 16
	// maxBaselineRatio limits the baseline relative to any observed latency, so that one probe is enough.
	maxBaselineRatio = 4
	// idleTimeout is the time without a group commit after which there is no latency to measure. The window is then
	// what the disk completes in idleQueueDuration, which is what the next group commit may have to wait.
	idleTimeout       = 100 * time.Millisecond
	idleQueueDuration = 50 * time.Millisecond
)

// observation describes one control interval.
type observation struct {
	duration time.Duration
	// latency is the mean of the group commits that ended, weighted by their duration, or 0 if none did.
	latency time.Duration
	// idleDuration is the time since the last group commit ended.
	idleDuration time.Duration
	// usedBytes is the smallest window that would have allowed the same grants, had they been spread evenly. A short
	// peak of bytes in flight does not show that the disk can sustain it.
	usedBytes float64
	// walRate and windowRate are the bytes per second of group commits, and of grants in the window.
	walRate, windowRate float64
}

// windowController computes the window. It is pure.
type windowController struct {
	// windowBytes is within [minWindowBytes, maxWindowBytes].
	windowBytes float64
	// baseline estimates the latency that remains when only the minimum shares run. A smaller window cannot cure it.
	baseline time.Duration
	// walRate and windowRate are moving averages of those of the observations.
	walRate, windowRate float64
	// lowDuration rises while the window is near its floor and falls otherwise, within [0, 2*drainDuration].
	lowDuration time.Duration
	// probeAge is the time since the last probe.
	probeAge time.Duration
	// previousLatency is that of the last observation that had a group commit.
	previousLatency time.Duration
}

func (c *windowController) computeTarget() time.Duration {
	return max(targetFactor*c.baseline, minTargetLatency)
}

func (c *windowController) computeFloorBytes() float64 {
	return max(floorShare*c.walRate*pacingInterval.Seconds(), minWindowBytes)
}

func (c *windowController) adjustWindow(o observation) {
	c.walRate += computeGain(o.duration, baselineTimeConstant) * (o.walRate - c.walRate)
	c.windowRate += computeGain(o.duration, idleTimeout) * (o.windowRate - c.windowRate)
	if o.idleDuration >= idleTimeout {
		c.windowBytes = min(max(c.windowRate*idleQueueDuration.Seconds(), restWindowBytes), maxWindowBytes)
		return
	}
	factor := maxGrowthFactor
	if o.latency > 0 {
		c.adjustBaseline(o)
		// The latency of a saturated disk is proportional to the window. The root halves the gain, which damps noise.
		factor = min(factor, math.Sqrt(float64(c.computeTarget())/float64(o.latency)))
		factor *= c.computeDamping(o.latency)
		c.previousLatency = o.latency
	}
	c.probeAge += o.duration
	if c.probeAge >= probeInterval && c.computeTarget() > minTargetLatency {
		c.probeAge = 0
		factor = min(factor, 1.0/probeDivisor)
	}
	// The latency says nothing about a window far above the one in use.
	testedBytes := min(c.windowBytes, max(2*o.usedBytes, restWindowBytes))
	nextBytes := min(testedBytes*factor, max(2*o.usedBytes*maxGrowthFactor, restWindowBytes))
	c.windowBytes = min(max(nextBytes, c.computeFloorBytes()), maxWindowBytes)
}

// computeDamping returns a factor for the window that opposes the change from previousLatency to latency. On a busy
// disk each group commit lengthens the next, so the latency follows the window only after several, and an undamped
// window overshoots. At minTargetLatency those commits fit in one control interval, and the change is only noise.
func (c *windowController) computeDamping(latency time.Duration) float64 {
	if c.previousLatency == 0 || c.computeTarget() == minTargetLatency {
		return 1
	}
	return min(max(math.Sqrt(float64(c.previousLatency)/float64(latency)), 1/maxGrowthFactor), maxGrowthFactor)
}

// adjustBaseline raises the baseline only while the window cannot be the cause of the latency.
func (c *windowController) adjustBaseline(o observation) {
	if c.windowBytes <= 2*c.computeFloorBytes() {
		c.lowDuration = min(c.lowDuration+o.duration, 2*drainDuration)
	} else {
		c.lowDuration = max(c.lowDuration-o.duration, 0)
	}
	if o.latency < c.baseline || o.usedBytes == 0 || c.lowDuration > drainDuration {
		c.baseline += time.Duration(computeGain(o.duration, baselineTimeConstant) * float64(o.latency-c.baseline))
	}
	c.baseline = min(c.baseline, maxBaselineRatio*o.latency)
}

// computeGain returns the weight, in an exponential moving average, of a sample that covers duration.
func computeGain(duration, timeConstant time.Duration) float64 {
	return 1 - math.Exp(-float64(duration)/float64(timeConstant))
}
