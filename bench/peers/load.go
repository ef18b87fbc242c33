package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	warmUpStepIndex   = 0
	maxWarmUpAttempts = 30
	// ratePerGenerator is well below what one goroutine can submit.
	ratePerGenerator = 100_000
	// generatorTick is the resolution of the schedule. The wait for the tick counts as latency.
	generatorTick = 200 * time.Microsecond
)

// outcome is what is known about one append.
type outcome struct {
	// endOffset is the acknowledged offset plus one, or 0 without an acknowledgement.
	endOffset atomic.Uint64
	// latency is the time.Duration from when the append was due until its acknowledgement.
	latency atomic.Int64
	// copyCount is the number of times that verification has read the append.
	copyCount atomic.Uint32
}

// step is the appends of one rate.
type step struct {
	rate              int
	startTime         time.Time
	outcomes          []outcome
	acknowledgedCount atomic.Int64
}

func (s *step) getDueTime(number int) time.Duration {
	return time.Duration(float64(number) / float64(s.rate) * float64(time.Second))
}

// load is the generator and the history of one trial.
type load struct {
	cluster     cluster
	workload    *workload
	logCount    int
	recordBytes int
	// steps has an element for the warm-up and for each rate. Late acknowledgements read it concurrently.
	steps []atomic.Pointer[step]
}

// findOutcome returns nil for an ID that the generator has not assigned.
func (l *load) findOutcome(id appendID) (*step, *outcome) {
	if stepIndex, number := id.split(); stepIndex < len(l.steps) {
		if s := l.steps[stepIndex].Load(); s != nil && number < len(s.outcomes) {
			return s, &s.outcomes[number]
		}
	}
	return nil, nil
}

func (l *load) recordAcknowledgement(id appendID, offset uint64) {
	if s, result := l.findOutcome(id); result != nil {
		_, number := id.split()
		result.latency.Store(int64(time.Since(s.startTime) - s.getDueTime(number)))
		result.endOffset.Store(offset + 1)
		s.acknowledgedCount.Add(1)
	}
}

// warmUp appends to each log until every log has acknowledged an append.
func (l *load) warmUp(ctx context.Context) error {
	s := &step{rate: 1, startTime: time.Now(), outcomes: make([]outcome, maxWarmUpAttempts*l.logCount)}
	l.steps[warmUpStepIndex].Store(s)
	return forEachLog(ctx, l.logCount, 256, func(ctx context.Context, logIndex int) error {
		value := make([]byte, l.recordBytes)
		for number := logIndex; number < len(s.outcomes) && ctx.Err() == nil; number += l.logCount {
			id, deadline := newAppendID(warmUpStepIndex, number), time.Now().Add(appendTimeout)
			l.workload.fillValue(value, id)
			l.cluster.submitAppend(id, logIndex, value, deadline)
			if waitUntil(deadline, func() bool { return s.outcomes[number].endOffset.Load() > 0 }) {
				return nil
			}
		}
		return fmt.Errorf("log %d acknowledged no warm-up append", logIndex)
	})
}

// waitUntil reports whether condition became true before deadline.
func waitUntil(deadline time.Time, condition func() bool) bool {
	for !condition() {
		if time.Now().After(deadline) {
			return false
		}
		time.Sleep(5 * time.Millisecond)
	}
	return true
}

// stepResult describes one step. Its percentiles cover the appends that met their deadline.
type stepResult struct {
	rate int
	// missedCount counts appends that were refused, failed, late or never sent.
	offeredCount, missedCount int
	// goodput counts only acknowledgements that arrived during the step, so that a queue does not raise it.
	goodput             float64
	p50, p99, p999, max time.Duration
	usage               resourceUsage
}

// runStep offers rate appends per second for duration, and waits for their outcomes.
func (l *load) runStep(ctx context.Context, stepIndex, rate int, duration time.Duration) (stepResult, error) {
	s := &step{rate: rate, outcomes: make([]outcome, max(1, int(float64(rate)*duration.Seconds())))}
	finishSampling := startUsageSampling(l.cluster.listProcessIDs())
	s.startTime = time.Now()
	l.steps[stepIndex].Store(s)
	generatorCount := (rate + ratePerGenerator - 1) / ratePerGenerator
	var generators sync.WaitGroup
	for firstNumber := range generatorCount {
		generators.Go(func() { l.generateAppends(ctx, stepIndex, firstNumber, generatorCount) })
	}
	generators.Wait()
	waitUntil(s.startTime.Add(duration+appendTimeout), func() bool {
		return s.acknowledgedCount.Load() >= int64(len(s.outcomes)) || ctx.Err() != nil
	})
	usage, err := finishSampling()
	result := s.summarize(duration)
	result.usage = usage
	if ctx.Err() != nil {
		err = ctx.Err()
	}
	return result, err
}

func (l *load) generateAppends(ctx context.Context, stepIndex, firstNumber, stride int) {
	s, value := l.steps[stepIndex].Load(), make([]byte, l.recordBytes)
	for number := firstNumber; number < len(s.outcomes) && ctx.Err() == nil; number += stride {
		dueTime, now := s.getDueTime(number), time.Since(s.startTime)
		if now >= dueTime+appendTimeout {
			continue
		}
		if now < dueTime {
			time.Sleep((dueTime + generatorTick - 1).Truncate(generatorTick) - now)
		}
		id := newAppendID(stepIndex, number)
		l.workload.fillValue(value, id)
		l.cluster.submitAppend(id, l.workload.selectLog(id), value, s.startTime.Add(dueTime+appendTimeout))
	}
}

func (s *step) summarize(duration time.Duration) stepResult {
	latencies := make([]time.Duration, 0, len(s.outcomes))
	goodputCount := 0
	for number := range s.outcomes {
		if s.outcomes[number].endOffset.Load() == 0 {
			continue
		}
		if latency := time.Duration(s.outcomes[number].latency.Load()); latency <= appendTimeout {
			latencies = append(latencies, latency)
			if s.getDueTime(number)+latency <= duration {
				goodputCount++
			}
		}
	}
	result := stepResult{
		rate: s.rate, offeredCount: len(s.outcomes), missedCount: len(s.outcomes) - len(latencies),
		goodput: float64(goodputCount) / duration.Seconds(),
	}
	if count := len(latencies); count > 0 {
		slices.Sort(latencies)
		result.p50, result.p99, result.p999, result.max = latencies[count/2], latencies[count*99/100], latencies[count*999/1000], latencies[count-1]
	}
	return result
}
