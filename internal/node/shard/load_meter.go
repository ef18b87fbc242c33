package shard

// This file decides from the node's load whether it batches, and for how long. See journal/batch-periods.md.

import (
	"math"
	"sync/atomic"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// The ideal period is weirv1.MaxBatchPeriod at referenceRate entries per second on referenceCoreCount cores. It follows
	// the square root of the rate, which minimises the sum of a cost per period and a wait per entry. It falls with the cores
	// to the power of coreExponent, because a large node has the same cost per period, and more CPU time to spare.
	coreExponent       = 1.6
	referenceRate      = 6400
	referenceCoreCount = 2
	// From an ideal period of minOpenLoopPeriod on, a node batches if most of its appends are of open-loop publishers.
	// Their period is the ideal one rounded up, because a wait does not lower their rate.
	minOpenLoopPeriod = 3 * time.Millisecond
	// closedLoopDivisor shortens the ideal period for other publishers, whose rate may fall by as much as their latency rises.
	closedLoopDivisor = 3
	// A busy node writes busyRatePerCore entries per second, or its appends wait for the CPU for minNoticeableDelay. The loop
	// runs before the clients, and would otherwise spend the time that they wait for on one iteration for each append.
	busyRatePerCore = 4250
	// Other publishers' appends wait for cycles only on a busy node, and only if that wait or periodRoundTrips round trips
	// take minNoticeableDelay.
	minNoticeableDelay = 3 * time.Millisecond
	// A period has periodRoundTrips round trips if it can, so that a frame arrives before the next cycle.
	periodRoundTrips = 4
	// minBatchPeriod is the shortest period. Each is a power of two times that, so different ones still begin together.
	minBatchPeriod = 2 * time.Millisecond
	// loadSampleInterval is the time between two decisions.
	loadSampleInterval = 100 * time.Millisecond
	// Batching for open loops ends early once their surplus has fallen by maxSurplusDecline appends. A client with many
	// callers can detect its closed loop only while the node batches, and until the end they all wait for each period.
	maxSurplusDecline = 8
)

// loadMeter measures the load since sampleTime. The loop's owner has the fields that are not atomic.
type loadMeter struct {
	// batchPeriod is the time.Duration that the node names to publishers, or 0. cyclePeriod is the same, or 0 if the loop
	// does not work in cycles.
	batchPeriod, cyclePeriod atomic.Int64
	isBusy, hasSpareCapacity atomic.Bool

	// queueDelay is the highest admission.Origin.QueueDelay.
	queueDelay atomic.Int64
	// openLoopSurplus is the number of appends with IsOpenLoop, less that of the others.
	openLoopSurplus atomic.Int64
	// entryCount counts the written entries.
	entryCount int
	sampleTime time.Duration
	// peakSurplus is the highest openLoopSurplus at the checks of hasLostOpenLoop. The next is due at surplusCheckTime.
	peakSurplus      int64
	surplusCheckTime time.Duration
	// isOpenLoop is the verdict of the last decision.
	isOpenLoop bool
}

// recordAppends may be called by any goroutine. Of concurrent calls, the one with the lower queue delay may win.
func (m *loadMeter) recordAppends(requests []*Append) {
	if delay := int64(requests[0].Origin.QueueDelay); delay > m.queueDelay.Load() {
		m.queueDelay.Store(delay)
	}
	surplus := -len(requests)
	for _, request := range requests {
		if request.IsOpenLoop {
			surplus += 2
		}
	}
	m.openLoopSurplus.Add(int64(surplus))
}

// hasLostOpenLoop compares whole periods, because the appends of open loops arrive together and the others do not.
func (m *loadMeter) hasLostOpenLoop(now time.Duration) bool {
	if !m.isOpenLoop || !m.isBatching() || now < m.surplusCheckTime {
		return false
	}
	m.surplusCheckTime = now + m.getCyclePeriod()
	surplus := m.openLoopSurplus.Load()
	m.peakSurplus = max(m.peakSurplus, surplus)
	return surplus <= m.peakSurplus-maxSurplusDecline
}

// update decides anew, once per loadSampleInterval.
func (m *loadMeter) update(now time.Duration, coreCount int, roundTrip time.Duration) {
	hasLostOpenLoop := m.hasLostOpenLoop(now)
	if now-m.sampleTime < loadSampleInterval && !hasLostOpenLoop {
		return
	}
	rate := float64(m.entryCount) / (now - m.sampleTime).Seconds()
	m.entryCount = 0
	m.sampleTime = now
	queueDelay := time.Duration(m.queueDelay.Swap(0))
	isOpenLoop := m.openLoopSurplus.Swap(0) > 0 && !hasLostOpenLoop
	m.isOpenLoop, m.peakSurplus, m.surplusCheckTime = isOpenLoop, 0, now+weirv1.MaxBatchPeriod
	isBusy := rate >= float64(busyRatePerCore*coreCount) || queueDelay >= minNoticeableDelay
	coreFactor := math.Pow(referenceCoreCount/float64(max(coreCount, referenceCoreCount)), coreExponent)
	idealPeriod := time.Duration(float64(weirv1.MaxBatchPeriod) * math.Sqrt(rate/referenceRate) * coreFactor)
	leastPeriod := max(queueDelay, periodRoundTrips*roundTrip)
	isWaitNegligible := isBusy && leastPeriod >= minNoticeableDelay
	var batchPeriod, cyclePeriod time.Duration
	switch {
	case isOpenLoop && idealPeriod >= minOpenLoopPeriod:
		batchPeriod = roundPeriod(max(2*idealPeriod, leastPeriod))
		cyclePeriod = batchPeriod
	case isOpenLoop && isWaitNegligible:
		batchPeriod = roundPeriod(max(idealPeriod, leastPeriod))
		cyclePeriod = batchPeriod
	case isWaitNegligible:
		batchPeriod = roundPeriod(max(idealPeriod/closedLoopDivisor, leastPeriod))
		cyclePeriod = batchPeriod
	case isBusy && idealPeriod >= weirv1.MaxBatchPeriod:
		// Those publishers that can wait still send together.
		batchPeriod = roundPeriod(idealPeriod / closedLoopDivisor)
	}
	m.isBusy.Store(isBusy)
	m.hasSpareCapacity.Store(!isBusy && idealPeriod < weirv1.MaxBatchPeriod)
	m.batchPeriod.Store(int64(batchPeriod))
	m.cyclePeriod.Store(int64(cyclePeriod))
}

// roundPeriod returns the longest period up to limit, and at least minBatchPeriod.
func roundPeriod(limit time.Duration) time.Duration {
	period := weirv1.MaxBatchPeriod
	for period > max(limit, minBatchPeriod) {
		period /= 2
	}
	return period
}

func (m *loadMeter) getCyclePeriod() time.Duration { return time.Duration(m.cyclePeriod.Load()) }

func (m *loadMeter) isBatching() bool { return m.getCyclePeriod() > 0 }

// GetBatchPeriod returns the period at whose multiples publishers should send, or 0, and
// weirv1.AppendStreamResponse.HasSpareCapacity. It does not block.
func (set *Set) GetBatchPeriod() (period time.Duration, hasSpareCapacity bool) {
	return time.Duration(set.loop.load.batchPeriod.Load()), set.loop.load.hasSpareCapacity.Load()
}

// IsBusy reports whether the load takes a large part of the node's CPU time. It does not block.
func (set *Set) IsBusy() bool { return set.loop.load.isBusy.Load() }
