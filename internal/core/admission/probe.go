package admission

import "time"

const (
	// probeInterval follows the wall clock, because nodes that share a bottleneck must drain its queue together. Clocks
	// that disagree only lengthen the queue.
	probeInterval = 4 * time.Second
	// probeDivisor divides the limit in Probing.
	probeDivisor = 4
)

// probe is the latest period in the state Probing.
type probe struct {
	// The queue has drained by sampleTime. The appends that are admitted from then on are the samples.
	sampleTime, endTime time.Duration
	hasSample           bool
	// delays covers the samples that have committed.
	delays delayMean
	// maxBaseDelay limits the result, because a probe can meet a stall or a checkpoint.
	maxBaseDelay time.Duration
}

func newProbe(now, commitDelay, baseDelay time.Duration) probe {
	return probe{
		sampleTime: now + commitDelay*3/4, endTime: now + commitDelay, maxBaseDelay: baseDelay*5/4 + minQueueDelay,
	}
}

// computeBaseDelay requires a committed sample.
func (p *probe) computeBaseDelay() time.Duration { return min(p.delays.computeMean(), p.maxBaseDelay) }

// isFinished waits for a sample. Group commits free the limit in bursts, which can all miss the period for samples.
func (p *probe) isFinished(now time.Duration) bool {
	return (p.hasSample && now >= p.endTime) || now >= p.endTime+maxAllowedDelay
}
