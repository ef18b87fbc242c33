package sequencer

import (
	"cmp"
	"slices"
)

// resultRun holds the results of consecutive sequences whose offsets are evenly spaced. The zero value is empty.
type resultRun struct {
	firstOffset uint64
	count       uint32
	stride      uint32
	outcome     Outcome
}

// tryExtend adds the result of the next sequence if it continues the run.
func (r *resultRun) tryExtend(outcome Outcome, offset uint64) bool {
	if r.count == 0 || outcome != r.outcome || offset < r.firstOffset || r.count == 1<<32-1 {
		return false
	}
	if distance := offset - r.firstOffset; r.count == 1 && distance < 1<<32 {
		r.stride = uint32(distance)
	} else if distance != uint64(r.count)*uint64(r.stride) {
		return false
	}
	r.count++
	return true
}

// closedRun is a run that a later run of its producer follows.
type closedRun struct {
	resultRun
	firstSequence uint64
	// expirySeconds is the log time from which a table above its quota drops the run. It is 0 without a quota.
	expirySeconds uint32
}

func (r *closedRun) getEndSequence() uint64 { return r.firstSequence + uint64(r.count) }

// findResult returns the result of sequence, which is below the end of runs.
func findResult(runs []closedRun, sequence uint64) Result {
	position, found := slices.BinarySearchFunc(runs, sequence, func(run closedRun, sequence uint64) int {
		return cmp.Compare(run.firstSequence, sequence)
	})
	if !found {
		position--
	}
	if position < 0 {
		return Result{Outcome: OutcomeProducerExpired}
	}
	run := &runs[position]
	return Result{Outcome: run.outcome, Offset: run.firstOffset + (sequence-run.firstSequence)*uint64(run.stride)}
}
