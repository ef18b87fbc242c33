package sequencer

import (
	"maps"
	"slices"
	"time"
)

const (
	// maxFormerTerms is the number of earlier terms of which a log remembers a producer's last appends.
	maxFormerTerms = 4
	// formerTermRetention is the log time after which a producer's next append drops them.
	formerTermRetention = 10 * time.Minute
	// formerTermMemoryBytes is the memory of a formerTerm in State and AppliedState together, with its map element.
	formerTermMemoryBytes = 520
)

// formerTerm holds the last appends of a producer that an earlier leader stored. Java limits the batches in flight per
// connection, so any number of appends at the next leader can precede the retries of these.
type formerTerm struct {
	batches       batchWindow
	expirySeconds uint32
}

// formerTermTable holds the formerTerms of each producer, oldest first. The zero value is empty.
type formerTermTable struct {
	// byProducer has no empty list. termCount is the sum over it.
	byProducer map[uint64][]formerTerm
	termCount  int
	// removedCount is the number of deletions from byProducer since it was allocated.
	removedCount int
}

func (t *formerTermTable) addTerm(id uint64, term formerTerm) {
	if t.byProducer == nil {
		t.byProducer = make(map[uint64][]formerTerm)
	}
	t.byProducer[id] = append(t.byProducer[id], term)
	t.termCount++
}

// dropOldestTerms drops up to count terms of producer id.
func (t *formerTermTable) dropOldestTerms(id uint64, count int) {
	terms := t.byProducer[id]
	if len(terms) == 0 {
		return
	}
	t.termCount -= min(count, len(terms))
	if count < len(terms) {
		t.byProducer[id] = slices.Clone(terms[count:])
		return
	}
	t.byProducer = deleteAndShrink(t.byProducer, id, &t.removedCount)
}

// deleteAndShrink deletes id from lists. It returns a copy once more lists were removed than remain, because a map
// never shrinks.
func deleteAndShrink[List any](lists map[uint64]List, id uint64, removedCount *int) map[uint64]List {
	const minRemovedCount = 8
	delete(lists, id)
	*removedCount++
	if *removedCount <= max(len(lists), minRemovedCount) {
		return lists
	}
	*removedCount = 0
	return maps.Collect(maps.All(lists))
}

// advanceTerm prepares state for an append that is stored in term.
func (t *formerTermTable) advanceTerm(state *recordProducerState, term uint64, logTime time.Duration) {
	for len(t.byProducer[state.id]) > 0 && hasExpired(t.byProducer[state.id][0].expirySeconds, logTime) {
		t.dropOldestTerms(state.id, 1)
	}
	history := &state.history
	if history.term != term && history.batches != (batchWindow{}) {
		if len(t.byProducer[state.id]) == maxFormerTerms {
			t.dropOldestTerms(state.id, 1)
			history.markIncomplete()
		}
		expirySeconds := roundUpToSeconds(logTime + formerTermRetention)
		t.addTerm(state.id, formerTerm{batches: history.batches, expirySeconds: expirySeconds})
	}
	history.term = term
}
