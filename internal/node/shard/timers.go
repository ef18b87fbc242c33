package shard

import (
	"container/heap"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
)

// timerResolution is the grid to which deadlines are rounded up. It bounds the timer wake-ups of a shard, and
// lets the commit notices of many logs share a frame.
const timerResolution = 4 * time.Millisecond

// minTicksPerIteration is how many due timers a shard handles in an iteration that has few other inputs.
const minTicksPerIteration = 8

// minTicksBetweenPeriods replaces it while the appends wait for the next batch period anyway.
const minTicksBetweenPeriods = 128

const notScheduled = -1

// timerQueue is a min-heap of the replicas that have a deadline.
type timerQueue []timerEntry

// timerEntry repeats hosted.deadline, so that a comparison causes no cache miss.
type timerEntry struct {
	deadline time.Duration
	hosted   *HostedReplica
}

func (q timerQueue) Len() int           { return len(q) }
func (q timerQueue) Less(i, j int) bool { return q[i].deadline < q[j].deadline }

func (q timerQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].hosted.timerIndex, q[j].hosted.timerIndex = i, j
}

func (q *timerQueue) Push(item any) {
	hosted := item.(*HostedReplica)
	hosted.timerIndex = len(*q)
	*q = append(*q, timerEntry{hosted.deadline, hosted})
}

func (q *timerQueue) Pop() any {
	last := len(*q) - 1
	hosted := (*q)[last].hosted
	(*q)[last], *q = timerEntry{}, (*q)[:last]
	hosted.timerIndex = notScheduled
	return hosted
}

func roundDeadline(deadline time.Duration) time.Duration {
	if deadline == replica.NoDeadline {
		return deadline
	}
	return deadline.Truncate(timerResolution) + timerResolution
}

// schedule makes hosted due no later than deadline. It never postpones a timer: an early Tick is harmless and
// costs less than moving the timer on every append.
func (q *timerQueue) schedule(hosted *HostedReplica, deadline time.Duration) {
	if deadline == replica.NoDeadline {
		return
	}
	deadline = roundDeadline(deadline)
	switch {
	case hosted.timerIndex == notScheduled:
		hosted.deadline = deadline
		heap.Push(q, hosted)
	case deadline < hosted.deadline:
		hosted.deadline, (*q)[hosted.timerIndex].deadline = deadline, deadline
		heap.Fix(q, hosted.timerIndex)
	}
}

func (q *timerQueue) cancel(hosted *HostedReplica) {
	if hosted.timerIndex != notScheduled {
		heap.Remove(q, hosted.timerIndex)
	}
}

func (q timerQueue) nextDeadline() time.Duration {
	if len(q) == 0 {
		return replica.NoDeadline
	}
	return q[0].deadline
}

// popDue removes and returns a replica whose deadline has passed, or nil.
func (q *timerQueue) popDue(now time.Duration) *HostedReplica {
	if q.nextDeadline() > now {
		return nil
	}
	return heap.Pop(q).(*HostedReplica)
}
