package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	warmUpStepIndex   = 0
	maxWarmUpAttempts = 30
	// ratePerGenerator is well below what one goroutine can submit.
	ratePerGenerator = 100_000
	// monitorInterval is the time between two calls of a step's shouldEnd.
	monitorInterval = 100 * time.Millisecond
	// maxSerialRate sizes the history of the serial phase.
	maxSerialRate = 100_000
)

// load is the generator and the history of one trial.
type load struct {
	cluster     cluster
	workload    *workload
	logCount    int
	recordBytes int
	sampler     usageSampler
	// steps is replaced, never modified, because late acknowledgements read it concurrently.
	steps atomic.Pointer[[]*step]
}

func (l *load) listSteps() []*step {
	if steps := l.steps.Load(); steps != nil {
		return *steps
	}
	return nil
}

// beginStep sets the index and the start time of s, and adds it to the history.
func (l *load) beginStep(s *step) *step {
	s.index = len(l.listSteps())
	s.startTime = time.Now()
	l.steps.Store(new(append(slices.Clone(l.listSteps()), s)))
	return s
}

// findOutcome returns nil for an ID that the generator has not assigned.
func (l *load) findOutcome(id appendID) (*step, *outcome) {
	steps := l.listSteps()
	if stepIndex, number := id.split(); stepIndex < len(steps) && number < len(steps[stepIndex].outcomes) {
		return steps[stepIndex], &steps[stepIndex].outcomes[number]
	}
	return nil, nil
}

func (l *load) recordAcknowledgement(id appendID, offset uint64) {
	s, result := l.findOutcome(id)
	if result == nil {
		return
	}
	_, number := id.split()
	result.latencyMicroseconds.Store(uint32(max(0, time.Since(s.startTime)-s.getDueTime(number)) / time.Microsecond))
	result.endOffset.Store(offset + 1)
	s.acknowledgedCount.Add(1)
	select {
	case s.acknowledgements <- struct{}{}:
	default:
	}
}

// submitAppend overwrites value.
func (l *load) submitAppend(s *step, number int, value []byte, deadline time.Time) {
	id := newAppendID(s.index, number)
	l.workload.fillValue(value, id)
	l.cluster.submitAppend(id, l.workload.selectLog(id), value, deadline)
}

// warmUp is the first step. It appends to each log until every log has acknowledged an append.
func (l *load) warmUp(ctx context.Context) error {
	s := l.beginStep(&step{rate: 1, outcomes: make([]outcome, maxWarmUpAttempts*l.logCount)})
	return forEachIndex(ctx, l.logCount, 256, func(ctx context.Context, logIndex int) error {
		value := make([]byte, l.recordBytes)
		for number := logIndex; number < len(s.outcomes) && ctx.Err() == nil; number += l.logCount {
			deadline := time.Now().Add(appendTimeout)
			l.submitAppend(s, number, value, deadline)
			if waitUntil(deadline, 5*time.Millisecond, func() bool { return s.outcomes[number].endOffset.Load() > 0 }) {
				return nil
			}
		}
		return fmt.Errorf("log %d acknowledged no warm-up append", logIndex)
	})
}

// runSerialStep submits each append when the one before is acknowledged or past its deadline.
func (l *load) runSerialStep(ctx context.Context, duration time.Duration) *stepResult {
	s := l.beginStep(&step{
		rate: 1, outcomes: make([]outcome,
			1+int(maxSerialRate*duration.Seconds())), acknowledgements: make(chan struct{}, 1),
	})
	value := make([]byte, l.recordBytes)
	timer := time.NewTimer(appendTimeout)
	number := 0
	var latencies []time.Duration
	for ; number < len(s.outcomes) && time.Since(s.startTime) < duration && ctx.Err() == nil; number++ {
		timer.Reset(appendTimeout)
		sendTime := time.Now()
		l.submitAppend(s, number, value, sendTime.Add(appendTimeout))
		for isWaiting := true; isWaiting; {
			select {
			case <-s.acknowledgements:
				isWaiting = s.outcomes[number].endOffset.Load() == 0
				if !isWaiting {
					latencies = append(latencies, time.Since(sendTime))
				}
			case <-timer.C:
				isWaiting = false
			}
		}
	}
	result := summarizeLatencies(latencies, number)
	result.Duration, result.Goodput = duration, float64(len(latencies))/duration.Seconds()
	return result
}

// runStep offers rate appends per second for duration, or until shouldEnd returns true, and waits for their
// outcomes. shouldEnd may be nil.
func (l *load) runStep(
	ctx context.Context, rate int, duration time.Duration, shouldEnd func(*step) bool,
) (*stepResult, error) {
	outcomes := make([]outcome, max(1, int(float64(rate)*duration.Seconds())))
	finishSampling := l.sampler.startSampling(ctx)
	s := l.beginStep(&step{rate: rate, outcomes: outcomes})
	generatorCount := (rate + ratePerGenerator - 1) / ratePerGenerator
	var generators sync.WaitGroup
	for firstNumber := range generatorCount {
		generators.Go(func() { l.generateAppends(ctx, s, firstNumber, generatorCount) })
	}
	waitUntil(s.startTime.Add(duration-monitorInterval), monitorInterval, func() bool {
		if shouldEnd == nil || !shouldEnd(s) {
			return shouldEnd == nil || ctx.Err() != nil
		}
		// The margin keeps every append that a generator has submitted among the offered ones.
		s.withdrawnCount.Store(int64(len(outcomes) - max(1, s.countDueBefore(-monitorInterval))))
		return true
	})
	generators.Wait()
	waitUntil(s.startTime.Add(s.getDueTime(s.countOffered())+appendTimeout), 5*time.Millisecond, func() bool {
		return s.acknowledgedCount.Load() >= int64(s.countOffered()) || ctx.Err() != nil
	})
	usage, err := finishSampling()
	result := s.summarize()
	result.Usage = usage
	return result, cmp.Or(ctx.Err(), err)
}

func (l *load) generateAppends(ctx context.Context, s *step, firstNumber, stride int) {
	value := make([]byte, l.recordBytes)
	for number := firstNumber; number < s.countOffered() && ctx.Err() == nil; number += stride {
		dueTime := s.getDueTime(number)
		now := time.Since(s.startTime)
		if now >= dueTime+appendTimeout {
			continue
		}
		if now < dueTime && !timer.WaitForTick(ctx, s.startTime, dueTime) {
			return
		}
		l.submitAppend(s, number, value, s.startTime.Add(dueTime+appendTimeout))
	}
}

// waitUntilDrained returns when acknowledgements of earlier steps have stopped arriving and the cluster is
// healthy, or after timeout.
func (l *load) waitUntilDrained(ctx context.Context, timeout time.Duration) {
	deadline := time.Now().Add(timeout)
	previousCount := int64(-1)
	waitUntil(deadline, 2*monitorInterval, func() bool {
		var count int64
		for _, s := range l.listSteps() {
			count += s.acknowledgedCount.Load()
		}
		isDrained := count == previousCount
		previousCount = count
		observable, isObservable := l.cluster.(observableCluster)
		return ctx.Err() != nil || (isDrained && (!isObservable || observable.isHealthy(ctx)))
	})
}
