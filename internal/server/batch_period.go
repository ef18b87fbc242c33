package server

// This file computes AppendStreamResponse.batch_period_ms. Wake-ups, packets and fsyncs cost a busy node more than its
// appends do. If all publishers send at the same instants, their appends share those, even if each publisher has only
// one. See journal/load-batching.md.

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/node"
)

const (
	// Up to unbatchedRatePerThread appends per second, a node has CPU time to spare. Each further one allows a period
	// that is longer by periodPerRate.
	unbatchedRatePerThread = 600
	periodPerRate          = 10 * time.Microsecond
	// Each thread beyond baseThreadCount carries extraThreadRate more, because the first ones pay for most wake-ups. A
	// period would only add to the latency of such a node while its disk is slow.
	baseThreadCount = 2
	extraThreadRate = 3000
	// The period is also at most periodPerLatency times the commit latency beyond unbatchedLatency.
	periodPerLatency = 3
	unbatchedLatency = 2 * time.Millisecond
	// minBatchPeriodMs is the shortest period on which clients with a clock of milliseconds can agree.
	minBatchPeriodMs = 2
	// loadWindow is the time between two computations of the period.
	loadWindow = 250 * time.Millisecond
	// maxLatencySample bounds the weight of a stalled log.
	maxLatencySample = 2 * weirv1.MaxBatchPeriod
)

// batchPacer measures the load of all append streams.
type batchPacer struct {
	threadCount int
	// periodMs is the result of the last window, and valid until expiryMs on the node's clock.
	periodMs atomic.Uint32
	expiryMs atomic.Uint64
	// sampledStream, if not nil, has the one append that is being timed. It changes under mutex.
	sampledStream atomic.Pointer[appendStream]

	mutex      sync.Mutex
	sampledID  uint64
	sampleTime time.Duration
	window     loadSamples
}

// loadSamples describes the appends since startTime.
type loadSamples struct {
	startTime, latencySum     time.Duration
	appendCount, latencyCount int
}

// recordAppends counts appends, which stream is about to submit.
func (p *batchPacer) recordAppends(stream *appendStream, appends []node.Append, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sampledStream.Load() != nil && now-p.sampleTime >= maxLatencySample {
		p.finishSample(now)
	}
	if p.sampledStream.Load() == nil {
		p.sampledStream.Store(stream)
		p.sampledID = appends[0].RequestID
		p.sampleTime = now
	}
	if now-p.window.startTime >= loadWindow {
		p.periodMs.Store(p.computePeriodMs(now))
		p.expiryMs.Store(uint64((now + 2*loadWindow).Milliseconds()))
		p.window = loadSamples{startTime: now}
	}
	p.window.appendCount += len(appends)
}

// recordResults ends the sample if it is among results. A refusal takes no commit, and so does not count.
func (p *batchPacer) recordResults(stream *appendStream, results []node.AppendResult, now time.Duration) {
	if p.sampledStream.Load() != stream {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(results, func(result node.AppendResult) bool { return result.RequestID == p.sampledID })
	switch {
	case index < 0 || p.sampledStream.Load() != stream:
	case results[index].Err == nil:
		p.finishSample(now)
	default:
		p.sampledStream.Store(nil)
	}
}

func (p *batchPacer) finishSample(now time.Duration) {
	p.window.latencySum += min(now-p.sampleTime, maxLatencySample)
	p.window.latencyCount++
	p.sampledStream.Store(nil)
}

// computePeriodMs returns a power of two, so that a client with an outdated period still shares instants with others.
func (p *batchPacer) computePeriodMs(now time.Duration) uint32 {
	rate := float64(p.window.appendCount) / (now - p.window.startTime).Seconds()
	ratePerThread := (rate - extraThreadRate*float64(max(p.threadCount-baseThreadCount, 0))) / float64(p.threadCount)
	latency := p.window.latencySum / time.Duration(max(p.window.latencyCount, 1))
	period := min(time.Duration(ratePerThread-unbatchedRatePerThread)*periodPerRate,
		periodPerLatency*(latency-unbatchedLatency), weirv1.MaxBatchPeriod)
	if period.Milliseconds() < minBatchPeriodMs {
		return 0
	}
	return 1 << (bits.Len(uint(period.Milliseconds())) - 1)
}

func (p *batchPacer) getPeriodMs(nowMs uint64) uint32 {
	if nowMs >= p.expiryMs.Load() {
		return 0
	}
	return p.periodMs.Load()
}
