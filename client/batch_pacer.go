package client

import "time"

const (
	// Appends that take less than unbatchedLatency show a node with time to spare, and get no longer batches.
	unbatchedLatency = 3 * time.Millisecond
	// maxAdaptedInterval bounds the wait that a slow node adds to an append.
	maxAdaptedInterval = 16 * time.Millisecond
	// latencySmoothing is the number of samples in the moving average.
	latencySmoothing = 8
)

// batchPacer sets the time between two writes to one node from the latency of that node's appends. Packets cost a busy
// node more than their appends do, so longer batches lower the latency by more than they add. See
// journal/load-batching.md.
type batchPacer struct {
	latency time.Duration
	// While isSampling, the request sampledID, which was sent at sampleTime, is being timed.
	isSampling bool
	sampledID  uint64
	sampleTime time.Duration
}

// recordSend times the request with requestID, unless an earlier one is being timed.
func (p *batchPacer) recordSend(requestID uint64, now time.Duration) {
	if !p.isSampling {
		p.isSampling = true
		p.sampledID = requestID
		p.sampleTime = now
	}
}

// recordResponse ends the sample if its request is no longer in unanswered.
func (p *batchPacer) recordResponse(unanswered *attemptTable, now time.Duration) {
	if !p.isSampling || unanswered.contains(p.sampledID) {
		return
	}
	p.isSampling = false
	// One stall must not lengthen the batches for long.
	sample := min(now-p.sampleTime, 4*maxAdaptedInterval)
	p.latency += (sample - p.latency) / latencySmoothing
}

// computeInterval returns half of the latency beyond unbatchedLatency, and at least configured. 0 disables batching.
func (p *batchPacer) computeInterval(configured time.Duration) time.Duration {
	if configured == 0 {
		return 0
	}
	return max(configured, min((p.latency-unbatchedLatency)/2, maxAdaptedInterval))
}
