package sequencer

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// MaxProducers is the number of producers that a log remembers. One more evicts the least recently used.
	MaxProducers = 32768
	// MaxProducersWithoutQuota replaces MaxProducers until the first CommandSetProducerQuota.
	MaxProducersWithoutQuota = 1024
	// ProducerIdleTimeout is the log time after which an unused producer is evicted.
	ProducerIdleTimeout = 10 * time.Minute
	// MinProducerRetention is the log time for which a log above its quota keeps an unused producer, or a result.
	MinProducerRetention = 5 * time.Second
	// MaxUnacknowledged is the number of results beyond Producer.FirstUnacknowledged that a log remembers
	// for one producer, however their offsets interleave with those of other producers.
	MaxUnacknowledged = 16384
	// maxRunsPerLog bounds the results of all producers together. Past it, the producer that adds a
	// result loses its oldest one.
	maxRunsPerLog = 8 * MaxUnacknowledged

	// These are the memory of a producerState and of a closedRun in State and AppliedState together, with the
	// spare capacity of their arrays, and the memory of an element of producerTable.closedRuns in both.
	producerMemoryBytes  = 200
	closedRunMemoryBytes = 128
	runListMemoryBytes   = 128
)

type appendHistory struct {
	lastIndex uint64
	// lastRun ends at the producer's nextSequence. If it is empty, the producer has no closed run either.
	lastRun resultRun
}

type producerState = producerSlot[appendHistory]

// producerTable holds the producers of a log, and the results that their retries must return.
type producerTable struct {
	// producerList has the producers without CountsRecords, and recordProducers the others. They share the quota.
	producerList[appendHistory]
	recordProducers recordProducerTable
	// closedRuns has no empty list. Only a producer with pipelined appends needs one.
	closedRuns map[uint64][]closedRun
	// removedListCount is the number of deletions from closedRuns since it was allocated.
	removedListCount int
	// closedRunCount is the sum over closedRuns, and lastRunCount the number of producers with a lastRun.
	closedRunCount, lastRunCount int
	// evictedIndex is the highest index of any entry of an evicted producer. An unknown producer that
	// began at or after it cannot have been evicted.
	evictedIndex uint64
	// quotaBytes is the memory above which only MinProducerRetention is kept. Zero means no quota.
	quotaBytes uint64
}

func (t *producerTable) getMemoryBytes() uint64 {
	return uint64(t.count*producerMemoryBytes + len(t.closedRuns)*runListMemoryBytes +
		t.closedRunCount*closedRunMemoryBytes + t.recordProducers.getMemoryBytes())
}

func (t *producerTable) isAboveQuota() bool {
	return t.quotaBytes != 0 && t.getMemoryBytes() > t.quotaBytes
}

// setQuota ignores a quotaBytes of zero.
func (t *producerTable) setQuota(quotaBytes uint64, logTime time.Duration) {
	if quotaBytes == 0 {
		return
	}
	if t.quotaBytes == 0 {
		for _, runs := range t.closedRuns {
			for index := range runs {
				runs[index].expirySeconds = roundUpToSeconds(logTime + MinProducerRetention)
			}
		}
	}
	t.quotaBytes = quotaBytes
	t.evictIdle(logTime)
}

// check returns a result with OutcomeNone if the append is the producer's next one. The caller then
// decides it and calls recordResult with the returned state, which is nil unless the producer is in producerList.
func (t *producerTable) check(payload *Payload, index uint64, logTime time.Duration) (*producerState, Result) {
	producer := &payload.Producer
	if producer.ID == 0 {
		return nil, Result{}
	}
	if producer.CountsRecords {
		return nil, t.recordProducers.check(payload)
	}
	slot := t.findSlot(producer.ID)
	switch {
	case slot != 0 && producer.Epoch < t.get(slot).epoch:
		return nil, Result{Outcome: OutcomeProducerFenced}
	case slot != 0:
		t.markUsed(slot)
	case t.mayHaveEvicted(producer):
		return nil, Result{Outcome: OutcomeProducerExpired}
	default:
		if t.count >= t.getMaxCount() {
			t.evictOldest()
		}
		slot = t.add(producerState{id: producer.ID, epoch: producer.Epoch, nextSequence: ids.FirstSequence})
	}
	state := t.get(slot)
	state.history.lastIndex = index
	state.lastTime = logTime
	if producer.Epoch > state.epoch {
		state.epoch = producer.Epoch
		state.nextSequence = ids.FirstSequence
		t.dropAllRuns(state)
	}
	if t.isAboveQuota() {
		t.dropClosedRuns(state, func(run *closedRun) bool { return hasExpired(run.expirySeconds, logTime) })
	}
	sequence := producer.Sequence
	switch {
	case sequence > state.nextSequence:
		return nil, Result{Outcome: OutcomeSequenceGap}
	case sequence == state.nextSequence:
		return state, Result{}
	}
	if last := copyLastRun(state); sequence >= last.firstSequence {
		return nil, findResult([]closedRun{last}, sequence)
	}
	return nil, findResult(t.closedRuns[state.id], sequence)
}

// mayHaveEvicted reports whether an unknown producer cannot start, because the log may have forgotten its appends.
func (t *producerTable) mayHaveEvicted(producer *Producer) bool {
	return producer.BeginIndex < t.evictedIndex
}

func copyLastRun(p *producerState) closedRun {
	return closedRun{resultRun: p.history.lastRun, firstSequence: p.nextSequence - uint64(p.history.lastRun.count)}
}

// recordResult consumes the producer's sequence and remembers what a retry of it must return.
func (t *producerTable) recordResult(
	state *producerState, payload *Payload, result Result, term uint64, logTime time.Duration,
) {
	header := &payload.Header
	if header.Producer.CountsRecords && result.Outcome == OutcomeStored {
		t.recordProducers.recordResult(payload, result, term, logTime, t.getMaxCount())
	}
	if state == nil {
		return
	}
	outcome := result.Outcome
	if outcome == OutcomeStored && header.Producer.KeepsOutcome {
		outcome = OutcomeRetried
	} else if outcome == OutcomeStored {
		outcome = OutcomeDuplicate
	}
	if !state.history.lastRun.tryExtend(outcome, result.Offset) {
		t.closeLastRun(state, header.Producer.FirstUnacknowledged)
		state.history.lastRun = resultRun{firstOffset: result.Offset, count: 1, outcome: outcome}
		t.lastRunCount++
	}
	state.nextSequence++
}

// closeLastRun empties state.history.lastRun. It drops the acknowledged runs or, at a limit and without any, the oldest run.
func (t *producerTable) closeLastRun(state *producerState, firstUnacknowledged uint64) {
	runs := t.closedRuns[state.id]
	isAtLimit := len(runs)+1 >= MaxUnacknowledged || t.closedRunCount+t.lastRunCount >= maxRunsPerLog
	if state.history.lastRun.count == 0 || state.nextSequence <= firstUnacknowledged || (isAtLimit && len(runs) == 0) {
		t.dropAllRuns(state)
		return
	}
	if isAtLimit {
		firstUnacknowledged = max(firstUnacknowledged, runs[0].getEndSequence())
	}
	closed := copyLastRun(state)
	if t.quotaBytes != 0 {
		closed.expirySeconds = roundUpToSeconds(state.lastTime + MinProducerRetention)
	}
	t.addClosedRun(state.id, closed)
	t.dropLastRun(state)
	t.dropClosedRuns(state, func(run *closedRun) bool { return run.getEndSequence() <= firstUnacknowledged })
}

func (t *producerTable) addClosedRun(id uint64, run closedRun) {
	if t.closedRuns == nil {
		t.closedRuns = make(map[uint64][]closedRun)
	}
	t.closedRuns[id] = append(t.closedRuns[id], run)
	t.closedRunCount++
}

func (t *producerTable) dropLastRun(state *producerState) {
	if state.history.lastRun.count > 0 {
		state.history.lastRun = resultRun{}
		t.lastRunCount--
	}
}

func (t *producerTable) dropAllRuns(state *producerState) {
	t.dropLastRun(state)
	t.dropClosedRuns(state, func(*closedRun) bool { return true })
}

// dropClosedRuns drops the oldest closed runs of state, up to the first that is not obsolete.
func (t *producerTable) dropClosedRuns(state *producerState, isObsolete func(*closedRun) bool) {
	runs := t.closedRuns[state.id]
	count := 0
	for count < len(runs) && isObsolete(&runs[count]) {
		count++
	}
	t.closedRunCount -= count
	switch keptCount := len(runs) - count; {
	case count == 0:
	case keptCount == 0:
		t.closedRuns = deleteAndShrink(t.closedRuns, state.id, &t.removedListCount)
	case keptCount < count:
		// The copy frees the array. Otherwise the append that outgrows it does.
		t.closedRuns[state.id] = slices.Clone(runs[count:])
	default:
		t.closedRuns[state.id] = runs[count:]
	}
}

// getMaxCount returns the number of producers of each numbering at which a new one evicts the least recently used.
func (t *producerTable) getMaxCount() int {
	if t.quotaBytes == 0 {
		return MaxProducersWithoutQuota
	}
	return MaxProducers
}

// limitIdleTimeout returns idleTimeout, or MinProducerRetention above the quota.
func (t *producerTable) limitIdleTimeout(idleTimeout time.Duration) time.Duration {
	if t.isAboveQuota() {
		return MinProducerRetention
	}
	return idleTimeout
}

func (t *producerTable) evictIdle(logTime time.Duration) {
	for {
		idleTime := t.getLongestIdleTime(logTime)
		recordIdleTime := t.recordProducers.getLongestIdleTime(logTime)
		switch {
		case recordIdleTime >= max(idleTime, t.limitIdleTimeout(RecordProducerIdleTimeout)):
			t.recordProducers.evictOldest()
		case idleTime >= t.limitIdleTimeout(ProducerIdleTimeout):
			t.evictOldest()
		default:
			return
		}
	}
}

func (t *producerTable) evictOldest() {
	state := t.get(t.oldest)
	t.evictedIndex = max(t.evictedIndex, state.history.lastIndex)
	t.dropAllRuns(state)
	t.removeOldest()
}
