package snapshot

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	budgetInterval = 100 * time.Millisecond
	// The lowest budget is minBytesPerSecond plus writeRateFactor times the write rate of the logs in
	// recovery, so that every recovery converges if its source's disk can spare that much.
	minBytesPerSecond = 4 << 20
	writeRateFactor   = 1.5
	// defaultMaxBytesPerSecond is above the rate of any disk.
	defaultMaxBytesPerSecond = 64 << 30
	// initialBytesPerSecond is the budget with which a node begins to transfer beside foreground writes.
	initialBytesPerSecond = 32 << 20
	budgetDecreaseFactor  = 0.7
	budgetIncreaseFactor  = 1.1
	// fastIncreaseFactor applies while fsyncs take less than a third of toleratedFsyncDelay.
	fastIncreaseFactor = 1.4
	// budgetBurstBytes lets a transfer make up for the time that it spent on disk and network.
	budgetBurstBytes = 4 * chunkBytes
	// toleratedFsyncDelay is the WAL fsync delay below which transfers never yield.
	toleratedFsyncDelay = 10 * time.Millisecond
	// Above saturatedFsyncDelay, a source's budget falls below the write rate too. The source is in the quorum that the
	// receiver has left, so the recovery must wait rather than the writers. It regains floorRecoveryShare per interval.
	saturatedFsyncDelay = 25 * time.Millisecond
	floorRecoveryShare  = 0.01
	// saturationIntervals of such delays tell a queue that the transfer builds from a stall, which ends by itself.
	saturationIntervals = 5
)

// budgetInput is what one direction of a node experienced during one budgetInterval.
type budgetInput struct {
	movedBytes uint64
	// transferring says that a transfer is running, also if it moved nothing in this interval.
	transferring bool
	fsyncDelay   time.Duration
	// hasForeground says that replicas on this node took part in writes.
	hasForeground bool
	// isContended says that fsyncs have been slow recently. A source then begins with the lowest budget.
	isContended bool
	hasUrgent   bool
	// writeRate is the sum over the logs in recovery, in bytes per second.
	writeRate float64
}

// budgetController computes a transfer rate by multiplicative increase and decrease. It is pure.
type budgetController struct {
	maxRate, rate float64
	// baselineDelay estimates the fsync delay without transfers. Yielding cannot cure a disk that is slow
	// by itself, so only a delay well above the baseline counts.
	baselineDelay time.Duration
	// averageRate smooths the measured rate, which is zero in an interval without a whole chunk.
	averageRate float64
	isSource    bool
	// waivedShare is the part of the write rate that the lowest budget does not cover at present.
	waivedShare float64
	// slowCount rises with each interval above saturatedFsyncDelay, and falls twice as fast.
	slowCount int
}

func (c *budgetController) updateRate(input budgetInput) float64 {
	c.averageRate += (float64(input.movedBytes)/budgetInterval.Seconds() - c.averageRate) / 2
	idle := !input.transferring && input.movedBytes == 0
	if idle {
		c.baselineDelay += (input.fsyncDelay - c.baselineDelay) / 8
	} else if c.rate < 1.25*minBytesPerSecond && c.waivedShare > 0 {
		// A delay that outlasts the lowest budget has another cause.
		c.baselineDelay += (input.fsyncDelay - c.baselineDelay) / 64
	}
	c.baselineDelay = min(c.baselineDelay, input.fsyncDelay)
	switch {
	case idle && input.hasForeground && input.isContended && c.isSource:
		c.rate = 0
	case idle && input.hasForeground:
		c.rate = initialBytesPerSecond
	case input.hasUrgent:
		c.rate = 0
	case !input.hasForeground:
		c.rate = c.maxRate
	case input.fsyncDelay > max(toleratedFsyncDelay, 2*c.baselineDelay):
		c.rate = min(c.rate, c.averageRate) * budgetDecreaseFactor
	default:
		factor := budgetIncreaseFactor
		if input.fsyncDelay < toleratedFsyncDelay/3 {
			factor = fastIncreaseFactor
		}
		// A budget far above the actual rate would not restrain the transfers that start next.
		c.rate = min(c.rate, max(2*c.averageRate, initialBytesPerSecond))*factor + minBytesPerSecond/4
	}
	if c.isSource && input.hasForeground && input.fsyncDelay > max(saturatedFsyncDelay, 2*c.baselineDelay) {
		c.slowCount = min(c.slowCount+1, saturationIntervals)
	} else {
		c.slowCount = max(c.slowCount-2, 0)
	}
	if c.slowCount == saturationIntervals {
		c.waivedShare = 1 - (1-c.waivedShare)*budgetDecreaseFactor
	} else {
		c.waivedShare = max(c.waivedShare-floorRecoveryShare, 0)
	}
	c.rate = min(max(c.rate, minBytesPerSecond+writeRateFactor*input.writeRate*(1-c.waivedShare)), c.maxRate)
	return c.rate
}

// budget paces one direction of a node's transfers.
type budget struct {
	limiter    *rate.Limiter
	totalBytes atomic.Uint64

	// Owned by the goroutine that calls adjustRate.
	controller    budgetController
	previousBytes uint64
}

func newBudget(maxRate float64, isSource bool) *budget {
	initialRate := maxRate
	if isSource {
		// A receiver need not wait to learn its own load, because no source exceeds its budget.
		initialRate = min(initialBytesPerSecond, maxRate)
	}
	return &budget{
		limiter:    rate.NewLimiter(rate.Limit(initialRate), budgetBurstBytes),
		controller: budgetController{maxRate: maxRate, rate: initialRate, isSource: isSource},
	}
}

// reserveBytes returns how long the transfer must wait for byteCount. The caller adds what it moves to totalBytes.
func (b *budget) reserveBytes(byteCount int, urgent bool) (delay time.Duration) {
	for now := time.Now(); byteCount > 0 && !urgent; byteCount -= budgetBurstBytes {
		delay = b.limiter.ReserveN(now, min(byteCount, budgetBurstBytes)).DelayFrom(now)
	}
	return delay
}

// adjustRate completes input with the bytes moved since the last call and applies the new rate.
func (b *budget) adjustRate(input budgetInput) {
	totalBytes := b.totalBytes.Load()
	input.movedBytes, b.previousBytes = totalBytes-b.previousBytes, totalBytes
	b.limiter.SetLimit(rate.Limit(b.controller.updateRate(input)))
}
