package shard

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/saltmarsh/weir/internal/outcomes"
)

const (
	latencyPeriod      = time.Second
	latencyPeriodCount = 2
	maxLatency         = time.Minute
	latencyDigits      = 2
)

// latencyWindow holds a shard's recent append latencies in microseconds. It needs no timer.
type latencyWindow struct {
	histograms *hdrhistogram.WindowedHistogram
	period     int64
}

func newLatencyWindow() *latencyWindow {
	return &latencyWindow{
		histograms: hdrhistogram.NewWindowed(latencyPeriodCount, 1, maxLatency.Microseconds(), latencyDigits),
	}
}

func (w *latencyWindow) advance(now time.Duration) {
	period := int64(now / latencyPeriod)
	for range min(period-w.period, latencyPeriodCount) {
		w.histograms.Rotate()
	}
	w.period = period
}

func (w *latencyWindow) record(now, latency time.Duration) {
	w.advance(now)
	// RecordValue fails only for a value outside the histogram's range.
	_ = w.histograms.Current.RecordValue(min(max(latency, 0), maxLatency).Microseconds())
}

// AppendSummary describes the appends that a node's leaders have acknowledged.
type AppendSummary struct {
	// P99 covers the last one to two seconds, and Rates the last outcomes.WindowDuration.
	P99   time.Duration
	Rates outcomes.Rates
}

// SummarizeAppends adds up the recent appends of all shards.
func (set *Set) SummarizeAppends() (summary AppendSummary) {
	merged := hdrhistogram.New(1, maxLatency.Microseconds(), latencyDigits)
	for _, s := range set.shards {
		// A stopped shard adds nothing.
		_ = s.call(func() {
			s.latencies.advance(s.now)
			merged.Merge(s.latencies.histograms.Merge())
			s.acknowledged.AddRatesTo(&summary.Rates, s.now)
		})
	}
	summary.P99 = time.Duration(merged.ValueAtQuantile(99)) * time.Microsecond
	return summary
}
