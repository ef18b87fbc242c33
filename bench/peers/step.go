package main

import (
	"slices"
	"sync/atomic"
	"time"
)

// outcome is what is known about one append.
type outcome struct {
	// endOffset is the acknowledged offset plus one, or 0 without an acknowledgement.
	endOffset atomic.Uint64
	// latencyMicroseconds counts from when the append was due until its acknowledgement.
	latencyMicroseconds atomic.Uint32
	// copyCount is the number of times that verification has read the append.
	copyCount atomic.Uint32
}

// getLatency returns false for an append without an acknowledgement.
func (o *outcome) getLatency() (time.Duration, bool) {
	isAcknowledged := o.endOffset.Load() > 0
	return time.Duration(o.latencyMicroseconds.Load()) * time.Microsecond, isAcknowledged
}

// step is the appends of one rate.
type step struct {
	index, rate int
	startTime   time.Time
	outcomes    []outcome
	// withdrawnCount is the number of last outcomes whose appends are not offered, because the step ended early.
	withdrawnCount    atomic.Int64
	acknowledgedCount atomic.Int64
	// acknowledgements, if not nil, receives a signal for each acknowledgement while it has room.
	acknowledgements chan struct{}
}

func (s *step) countOffered() int { return len(s.outcomes) - int(s.withdrawnCount.Load()) }

func (s *step) getDueTime(number int) time.Duration {
	return time.Duration(float64(number) / float64(s.rate) * float64(time.Second))
}

// countDueBefore returns the number of appends that were due at least age ago.
func (s *step) countDueBefore(age time.Duration) int {
	return min(max(0, int((time.Since(s.startTime)-age).Seconds()*float64(s.rate))), s.countOffered())
}

func (s *step) summarize() *stepResult {
	offeredCount := s.countOffered()
	duration := s.getDueTime(offeredCount)
	goodputCount := 0
	rampDuration := duration / 5
	latencies := make([]time.Duration, 0, offeredCount)
	for number := range offeredCount {
		if latency, isAcknowledged := s.outcomes[number].getLatency(); isAcknowledged && latency <= appendTimeout {
			latencies = append(latencies, latency)
			if arrivalTime := s.getDueTime(number) + latency; arrivalTime > rampDuration && arrivalTime <= duration {
				goodputCount++
			}
		}
	}
	result := summarizeLatencies(latencies, offeredCount)
	result.Rate, result.Duration, result.Goodput = s.rate, duration, float64(goodputCount)/(duration-rampDuration).Seconds()
	return result
}

// summarizeLatencies sorts latencies, which are those of the appends that met their deadline.
func summarizeLatencies(latencies []time.Duration, offeredCount int) *stepResult {
	result := &stepResult{OfferedCount: offeredCount, MissedCount: offeredCount - len(latencies)}
	if count := len(latencies); count > 0 {
		slices.Sort(latencies)
		result.P50 = latencies[count/2]
		result.P99 = latencies[count*99/100]
		result.P999 = latencies[count*999/1000]
		result.Max = latencies[count-1]
	}
	return result
}
