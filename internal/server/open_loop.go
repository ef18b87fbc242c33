package server

// This file tells whether the callers of unary appends are open loop, which they cannot state as the Go client does. Batching
// saves a third of their CPU time, but lowers the rate of callers that wait for each result. So the node tries the other mode
// for a moment, and compares the rates. See journal/unary-appends.md.

import (
	"sync"
	"time"
)

const (
	// A trial takes two slots: one in which the event loop adapts, and one that is compared with the slot before the trial.
	trialSlotDuration = 200 * time.Millisecond
	// Trials begin at multiples of these slot counts on the wall clock, because an append's latency depends on several nodes.
	// A trial delays a closed loop, and costs an open one only CPU time.
	undecidedSlotCount, openLoopSlotCount, closedLoopSlotCount = 5, 40, 160
	// A slot has load if minSlotAppends appends have each found minConcurrentCalls calls in progress. Fewer gain little.
	minSlotAppends, minConcurrentCalls = 150, 4
	// An open loop keeps minBatchedRatePercent of its rate while the node batches. At minSlotAppends, that allows for noise.
	minBatchedRatePercent = 80
	// minClosedCount trials must agree on a closed loop, because a pause of the callers looks the same.
	minClosedCount = 2
)

// slotCounts describes the appends of one slot.
type slotCounts struct{ appendCount, concurrentCount int }

// openLoopDetector is safe for concurrent use. The zero value assumes a closed loop.
type openLoopDetector struct {
	mutex sync.Mutex
	// slot is the number of trialSlotDurations since the Unix epoch, and counts describes it.
	slot   int64
	counts slotCounts
	// isOpenLoop is the result of the latest trial, and closedCount the number of consecutive trials that have found a closed
	// loop. A slot without load clears both.
	isOpenLoop  bool
	closedCount int
	// trialEndSlot is 0 outside a trial. baselineCount is the number of appends in the slot before that trial.
	trialEndSlot  int64
	baselineCount int
}

// recordAppend counts an append that is one of callCount calls in progress. It reports whether that may wait for a batch period.
func (d *openLoopDetector) recordAppend(now time.Time, callCount int64) (isOpenLoop bool) {
	slot := now.UnixNano() / int64(trialSlotDuration)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// Concurrent callers can be slightly out of order.
	if slot != d.slot && slot != d.slot-1 {
		d.beginSlot(slot)
	}
	d.counts.appendCount++
	if callCount >= minConcurrentCalls {
		d.counts.concurrentCount++
	}
	return d.isOpenLoop != (d.trialEndSlot != 0)
}

func (d *openLoopDetector) beginSlot(slot int64) {
	previous := d.counts
	isConsecutive := slot == d.slot+1
	d.slot = slot
	d.counts = slotCounts{}
	switch {
	case isConsecutive && slot == d.trialEndSlot:
		d.finishTrial(previous.appendCount)
	case isConsecutive && d.trialEndSlot != 0:
	case !isConsecutive || previous.concurrentCount < minSlotAppends:
		d.closedCount = 0
		d.isOpenLoop = false
		d.trialEndSlot = 0
	case slot%d.getTrialSpacing() == 0:
		d.trialEndSlot = slot + 2
		d.baselineCount = previous.appendCount
	}
}

func (d *openLoopDetector) finishTrial(trialCount int) {
	batchedCount, unbatchedCount := trialCount, d.baselineCount
	if d.isOpenLoop {
		batchedCount, unbatchedCount = unbatchedCount, batchedCount
	}
	d.isOpenLoop = 100*batchedCount >= minBatchedRatePercent*unbatchedCount
	d.closedCount++
	if d.isOpenLoop {
		d.closedCount = 0
	}
	d.trialEndSlot = 0
}

func (d *openLoopDetector) getTrialSpacing() (slotCount int64) {
	switch {
	case d.isOpenLoop:
		return openLoopSlotCount
	case d.closedCount < minClosedCount:
		return undecidedSlotCount
	default:
		return closedLoopSlotCount
	}
}
