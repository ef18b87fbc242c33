package loadgen

import (
	"errors"
	"fmt"
	"sync"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/saltmarsh/weir/client"
)

const (
	maxLatency        = time.Minute
	significantDigits = 3
)

// Statistics summarises a set of operations. Acknowledged, Busy, TimedOut and Failed sum to Offered, and
// the latencies are those of the acknowledged.
type Statistics struct {
	Offered      int64   `json:"offered"`
	Acknowledged int64   `json:"acknowledged"`
	Busy         int64   `json:"busy"`
	TimedOut     int64   `json:"timed_out"`
	Failed       int64   `json:"failed"`
	P50Ms        float64 `json:"p50_ms"`
	P99Ms        float64 `json:"p99_ms"`
	P999Ms       float64 `json:"p999_ms"`
	MaxMs        float64 `json:"max_ms"`
	// Histogram is the latencies in microseconds, as a compressed HdrHistogram in base64.
	Histogram string `json:"histogram,omitempty"`
}

// CountMissed returns the number of operations that were not acknowledged within the deadline.
func (s Statistics) CountMissed() int64 { return s.Offered - s.Acknowledged }

// MergeStatistics returns the statistics of the union of parts, which must have histograms.
func MergeStatistics(parts ...Statistics) (Statistics, error) {
	var total accumulator
	for _, part := range parts {
		decoded := accumulator{counts: outcomeCounts{part.Acknowledged, part.Busy, part.TimedOut, part.Failed}}
		if part.Acknowledged > 0 {
			if part.Histogram == "" {
				return Statistics{}, errors.New("a result has no histogram: run the benchmark with histograms enabled")
			}
			var err error
			decoded.latencies, err = hdrhistogram.Decode([]byte(part.Histogram))
			if err != nil {
				return Statistics{}, fmt.Errorf("decode histogram: %w", err)
			}
		}
		total.merge(&decoded)
	}
	return total.summarize(true), nil
}

type outcome uint8

const (
	outcomeAcknowledged outcome = iota
	outcomeBusy
	outcomeTimedOut
	outcomeFailed
)

type outcomeCounts [outcomeFailed + 1]int64

func classifyOutcome(err error, latency, deadline time.Duration) outcome {
	switch {
	case err == nil && latency <= deadline:
		return outcomeAcknowledged
	case err == nil, errors.Is(err, client.ErrTimeout):
		return outcomeTimedOut
	case errors.Is(err, client.ErrBusy):
		return outcomeBusy
	}
	return outcomeFailed
}

// accumulator collects outcomes. Only record is safe for concurrent use.
type accumulator struct {
	mutex     sync.Mutex
	counts    outcomeCounts
	latencies *hdrhistogram.Histogram
}

func (a *accumulator) getLatencies() *hdrhistogram.Histogram {
	if a.latencies == nil {
		a.latencies = hdrhistogram.New(1, maxLatency.Microseconds(), significantDigits)
	}
	return a.latencies
}

func (a *accumulator) record(result outcome, latency time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.counts[result]++
	if result == outcomeAcknowledged {
		// The clamped value is always within the histogram's range.
		_ = a.getLatencies().RecordValue(min(max(latency, 0), maxLatency).Microseconds())
	}
}

func (a *accumulator) merge(other *accumulator) {
	for result, count := range other.counts {
		a.counts[result] += count
	}
	if other.latencies != nil {
		a.getLatencies().Merge(other.latencies)
	}
}

// isMedianAbove counts an operation that was not acknowledged as above any limit.
func (a *accumulator) isMedianAbove(limit time.Duration) bool {
	summary := a.summarize(false)
	if 2*summary.Acknowledged <= summary.Offered {
		return summary.Offered > 0
	}
	percentile := 50 * float64(summary.Offered) / float64(summary.Acknowledged)
	return a.latencies.ValueAtPercentile(percentile) > limit.Microseconds()
}

func (a *accumulator) summarize(withHistogram bool) Statistics {
	summary := Statistics{
		Acknowledged: a.counts[outcomeAcknowledged],
		Busy:         a.counts[outcomeBusy],
		TimedOut:     a.counts[outcomeTimedOut],
		Failed:       a.counts[outcomeFailed],
	}
	summary.Offered = summary.Acknowledged + summary.Busy + summary.TimedOut + summary.Failed
	if a.latencies == nil {
		return summary
	}
	toMilliseconds := func(microseconds int64) float64 { return float64(microseconds) / 1000 }
	summary.P50Ms = toMilliseconds(a.latencies.ValueAtPercentile(50))
	summary.P99Ms = toMilliseconds(a.latencies.ValueAtPercentile(99))
	summary.P999Ms = toMilliseconds(a.latencies.ValueAtPercentile(99.9))
	summary.MaxMs = toMilliseconds(a.latencies.Max())
	if withHistogram {
		// Encode fails only for an unknown format.
		encoded, _ := a.latencies.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		summary.Histogram = string(encoded)
	}
	return summary
}
