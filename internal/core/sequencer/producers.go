package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// MaxProducers is the number of producers that a log remembers. One more evicts the least recently used.
	MaxProducers = 1024
	// ProducerIdleTimeout is the log time after which an unused producer is evicted.
	ProducerIdleTimeout = 10 * time.Minute
	// MaxUnacknowledged is the number of results beyond Producer.FirstUnacknowledged that a log remembers
	// for one producer, however their offsets interleave with those of other producers.
	MaxUnacknowledged = 16384
	// maxRunsPerLog bounds the results of all producers together. Past it, the producer that adds a
	// result loses its oldest one.
	maxRunsPerLog = 8 * MaxUnacknowledged
)

// resultRun holds the results of consecutive sequences whose offsets are evenly spaced.
type resultRun struct {
	firstSequence uint64
	firstOffset   uint64
	count         uint32
	stride        uint32
	outcome       Outcome
}

func (r *resultRun) getEndSequence() uint64 { return r.firstSequence + uint64(r.count) }

// tryExtend adds the result of the next sequence if it continues the run.
func (r *resultRun) tryExtend(outcome Outcome, offset uint64) bool {
	if outcome != r.outcome || offset < r.firstOffset || r.count == 1<<32-1 {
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

type producerState struct {
	id           uint64
	epoch        uint32
	nextSequence uint64
	lastIndex    uint64
	lastTime     time.Duration
	runs         []resultRun
	older, newer *producerState
}

// producerTable holds the producers in order of use.
type producerTable struct {
	byID           map[uint64]*producerState
	oldest, newest *producerState
	runCount       int
	// evictedIndex is the highest index of any entry of an evicted producer. An unknown producer that
	// began at or after it cannot have been evicted.
	evictedIndex uint64
}

// check returns a result with OutcomeNone if the append is the producer's next one. The caller then
// decides it and calls recordResult with the returned state, which is nil for an append without producer.
func (t *producerTable) check(producer *Producer, index uint64, logTime time.Duration) (*producerState, Result) {
	if producer.ID == 0 {
		return nil, Result{}
	}
	state := t.newest
	if state == nil || state.id != producer.ID {
		state = t.byID[producer.ID]
	}
	switch {
	case state != nil && producer.Epoch < state.epoch:
		return nil, Result{Outcome: OutcomeProducerFenced}
	case state == nil && producer.BeginIndex < t.evictedIndex:
		return nil, Result{Outcome: OutcomeProducerExpired}
	case state == nil:
		if len(t.byID) >= MaxProducers {
			t.evictOldest()
		}
		state = &producerState{id: producer.ID, epoch: producer.Epoch, nextSequence: ids.FirstSequence}
		t.insert(state)
	case state != t.newest:
		t.unlink(state)
		t.link(state)
	}
	state.lastIndex, state.lastTime = index, logTime
	if producer.Epoch > state.epoch {
		state.epoch, state.nextSequence = producer.Epoch, ids.FirstSequence
		t.dropRuns(state, len(state.runs))
	}
	switch {
	case producer.Sequence > state.nextSequence:
		return nil, Result{Outcome: OutcomeSequenceGap}
	case producer.Sequence < state.nextSequence:
		return nil, state.findResult(producer.Sequence)
	}
	return state, Result{}
}

func (p *producerState) findResult(sequence uint64) Result {
	position, found := slices.BinarySearchFunc(p.runs, sequence, func(run resultRun, sequence uint64) int {
		return cmp.Compare(run.firstSequence, sequence)
	})
	if !found {
		position--
	}
	if position < 0 {
		return Result{Outcome: OutcomeProducerExpired}
	}
	run := &p.runs[position]
	return Result{Outcome: run.outcome, Offset: run.firstOffset + (sequence-run.firstSequence)*uint64(run.stride)}
}

// recordResult consumes the producer's sequence and remembers what a retry of it must return.
func (t *producerTable) recordResult(state *producerState, producer *Producer, result Result) {
	if state == nil {
		return
	}
	outcome := result.Outcome
	if outcome == OutcomeStored {
		outcome = OutcomeDuplicate
	}
	state.nextSequence++
	if count := len(state.runs); count > 0 && state.runs[count-1].tryExtend(outcome, result.Offset) {
		return
	}
	acknowledged := 0
	for acknowledged < len(state.runs) && state.runs[acknowledged].getEndSequence() <= producer.FirstUnacknowledged {
		acknowledged++
	}
	if acknowledged == 0 && len(state.runs) > 0 && (len(state.runs) >= MaxUnacknowledged || t.runCount >= maxRunsPerLog) {
		acknowledged = 1
	}
	t.dropRuns(state, acknowledged)
	state.runs = append(state.runs, resultRun{firstSequence: producer.Sequence, firstOffset: result.Offset, count: 1, outcome: outcome})
	t.runCount++
}

func (t *producerTable) dropRuns(state *producerState, count int) {
	t.runCount -= count
	// A small array is reused. A large one is resliced, so that the next append that outgrows it frees it.
	const reusedCapacity = 16
	if cap(state.runs) <= reusedCapacity {
		state.runs = slices.Delete(state.runs, 0, count)
	} else {
		state.runs = state.runs[count:]
	}
}

func (t *producerTable) evictIdle(logTime time.Duration) {
	for t.oldest != nil && logTime-t.oldest.lastTime >= ProducerIdleTimeout {
		t.evictOldest()
	}
}

func (t *producerTable) evictOldest() {
	state := t.oldest
	t.evictedIndex = max(t.evictedIndex, state.lastIndex)
	t.runCount -= len(state.runs)
	t.unlink(state)
	delete(t.byID, state.id)
}

func (t *producerTable) insert(state *producerState) {
	if t.byID == nil {
		t.byID = make(map[uint64]*producerState)
	}
	t.byID[state.id] = state
	t.runCount += len(state.runs)
	t.link(state)
}

func (t *producerTable) link(state *producerState) {
	state.older, state.newer = t.newest, nil
	if t.newest != nil {
		t.newest.newer = state
	} else {
		t.oldest = state
	}
	t.newest = state
}

func (t *producerTable) unlink(state *producerState) {
	if state.older != nil {
		state.older.newer = state.newer
	} else {
		t.oldest = state.newer
	}
	if state.newer != nil {
		state.newer.older = state.older
	} else {
		t.newest = state.older
	}
}
