package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"
)

const (
	faultDelay       = time.Second
	minFaultDuration = 3 * time.Second
	maxFaultDuration = 20 * time.Second
	// busyLogCount is the number of logs that are appended to often enough to show when their outage ends.
	busyLogCount = 30
)

// measureFaults freezes one node and resumes it, and then kills another, at half the highest rate.
func (t *trial) measureFaults(ctx context.Context) (err error) {
	if t.logCount == 1 {
		// The one leader may be on any node, so the figures would not be comparable.
		return nil
	}
	rate := t.system.startRate
	if t.result.Highest != nil {
		rate = cmp.Or(t.result.Highest.Rate, rate)
	}
	processIDs := t.cluster.listProcessIDs()
	// The usage of a step with a fault covers the node that no fault affects.
	t.sampler.processIDs = processIDs[2:]
	frozenNode := 0
	killedNode := 1
	t.result.Freeze, err = t.runFaultStep(ctx, "freeze", max(1, rate/2), frozenNode, syscall.SIGSTOP)
	if err := cmp.Or(syscall.Kill(processIDs[frozenNode], syscall.SIGCONT), err); err != nil {
		return err
	}
	t.result.Kill, err = t.runFaultStep(ctx, "kill", max(1, rate/2), killedNode, syscall.SIGKILL)
	return err
}

// runFaultStep sends signal to a node after faultDelay, and continues until the busy logs have recovered.
func (t *trial) runFaultStep(
	ctx context.Context, name string, rate, nodeIndex int, signal syscall.Signal,
) (*stepResult, error) {
	time.Sleep(t.options.settleDuration)
	t.waitUntilDrained(ctx, drainTimeout)
	var isSignalled bool
	var signalErr error
	result, err := t.runStep(ctx, rate, faultDelay+maxFaultDuration, func(s *step) bool {
		elapsed := time.Since(s.startTime)
		if !isSignalled && elapsed >= faultDelay {
			if peer, isPeer := t.cluster.(peerCluster); isPeer {
				peer.avoidNode(nodeIndex)
			}
			isSignalled = true
			signalErr = syscall.Kill(t.cluster.listProcessIDs()[nodeIndex], signal)
		}
		return elapsed >= faultDelay+minFaultDuration &&
			t.areBusyLogsAcknowledged(s, s.countDueBefore(time.Second), s.countDueBefore(time.Second/2))
	})
	steps := t.listSteps()
	result.LongestWait = t.computeLongestWait(steps[len(steps)-1])
	fmt.Fprintf(t.progress, " %s %v\n", name, result)
	return result, cmp.Or(err, signalErr)
}

func (l *load) areBusyLogsAcknowledged(s *step, firstNumber, endNumber int) bool {
	for number := firstNumber; number < endNumber; number++ {
		if s.outcomes[number].endOffset.Load() == 0 &&
			l.workload.selectLog(newAppendID(s.index, number)) < busyLogCount {
			return false
		}
	}
	return true
}

// computeLongestWait returns the highest latency of an acknowledged append, even a late one. An append to a
// busy log without an acknowledgement waits until the log acknowledges a later one, or until the step's end.
func (l *load) computeLongestWait(s *step) (longestWait time.Duration) {
	nextAcknowledgementTimes := slices.Repeat([]time.Duration{
		s.getDueTime(s.countOffered()) + appendTimeout,
	}, busyLogCount)
	for number := s.countOffered() - 1; number >= 0; number-- {
		wait, isAcknowledged := s.outcomes[number].getLatency()
		if logIndex := l.workload.selectLog(newAppendID(s.index, number)); logIndex < busyLogCount {
			if next := &nextAcknowledgementTimes[logIndex]; isAcknowledged {
				*next = min(*next, s.getDueTime(number)+wait)
			} else {
				wait = *next - s.getDueTime(number)
			}
		}
		longestWait = max(longestWait, wait)
	}
	return longestWait
}
