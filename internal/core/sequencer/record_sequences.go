package sequencer

import (
	"math"

	"github.com/saltmarsh/weir/internal/ids"
)

// maxRecordRuns is the number of runs that a log remembers of a producer with CountsRecords. A run has at least one
// append, and Kafka's producers have at most five in flight per partition.
const maxRecordRuns = 5

// mayHaveEvicted reports whether an unknown producer cannot start, because the log may have forgotten its appends. A
// producer with CountsRecords has no begin index, so its first append is always accepted.
func (t *producerTable) mayHaveEvicted(producer *Producer) bool {
	isFirstRecord := producer.CountsRecords && producer.Sequence == ids.FirstSequence
	return producer.BeginIndex < t.evictedIndex && !isFirstRecord
}

// expandRecordSequence returns the sequence nearest to nextSequence that has the 31 bits of the append's. If the append
// is neither the next one nor wholly a repetition, the result is above nextSequence.
func (p *producerState) expandRecordSequence(header *Header) uint64 {
	const sequenceCount = 1 << 31
	distance := (p.nextSequence - header.Producer.Sequence) % sequenceCount
	isRepetition := distance >= uint64(header.RecordCount) && distance <= min(p.nextSequence, sequenceCount/2)
	if distance != 0 && !isRepetition {
		return math.MaxUint64
	}
	return p.nextSequence - distance
}

// addRecordRun consumes one sequence for each record of added, whose stride is 1.
func (t *producerTable) addRecordRun(state *producerState, added resultRun) {
	last := &state.lastRun
	isAdjacent := last.stride == 1 && last.outcome == added.outcome &&
		last.firstOffset+uint64(last.count) == added.firstOffset
	switch {
	case added.count == 0:
	case isAdjacent && last.count <= math.MaxUint32-added.count:
		last.count += added.count
	default:
		var firstKeptSequence uint64
		if runs := t.closedRuns[state.id]; len(runs)+1 >= maxRecordRuns {
			firstKeptSequence = runs[0].getEndSequence()
		}
		t.closeLastRun(state, firstKeptSequence)
		state.lastRun = added
		t.lastRunCount++
	}
	state.nextSequence += uint64(added.count)
}
