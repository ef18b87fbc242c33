package sequencer

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
)

const (
	// RecordProducerIdleTimeout replaces ProducerIdleTimeout for a producer with CountsRecords. Some of Kafka's clients
	// retry without a time limit, and others cannot continue after their eviction.
	RecordProducerIdleTimeout = 7 * 24 * time.Hour
	// MaxStoredBatches is the number of appends that Kafka's producers may have in flight per partition and leader.
	MaxStoredBatches    = 5
	recordSequenceCount = 1 << 31
	// recordProducerMemoryBytes is the counterpart of producerMemoryBytes.
	recordProducerMemoryBytes = 620
	// version2RecordProducerMemoryBytes replaces it in a state of version 2, whose evictions must not change.
	version2RecordProducerMemoryBytes = 360
	// MaxTimestampLead is how far BatchIdentity.MaxTimestamp may be ahead of the leader's clock below ids.ClusterVersion4.
	// From then on, a later one makes its producer one of futureProducers.
	MaxTimestampLead = time.Hour
	// producerIDNodeBits is the number of bits that follow the time in the result of CreateRecordProducerID.
	producerIDNodeBits = 11
)

// BatchIdentity is what stays the same when a producer with CountsRecords retries records under new sequences.
// Kafka's clients do that in a new epoch, whether or not an earlier attempt was stored.
type BatchIdentity struct {
	// MinTimestamp and MaxTimestamp bound the timestamps that the producer gave the records. They are compared only with
	// those of stored appends, so a wrong clock can cause a refusal but no duplicate.
	MinTimestamp, MaxTimestamp uint64
	// LastRecordHash is the HashRecord of the last record.
	LastRecordHash uint32
	// HasBatchHash selects payload version 3, whose header has a hash of all records.
	HasBatchHash bool
}

// HashRecord returns a hash of the contents of source that is not zero.
func HashRecord(source *record.Record) uint32 { return max(uint32(source.Hash()), 1) }

// CreateRecordProducerID returns a 63-bit ID that increases with unixMicroseconds. A log knows that it has not evicted
// a producer whose ID is above all that it has evicted.
func CreateRecordProducerID(unixMicroseconds int64, node ids.NodeID) uint64 {
	return uint64(unixMicroseconds)<<producerIDNodeBits | uint64(node)%(1<<producerIDNodeBits)
}

// storedBatch is the result of one append. The zero value matches no append.
type storedBatch struct {
	offset         uint64
	firstSequence  uint32
	lastRecordHash uint32
	// batchHash and timestamp are zero for an append of payload version 2.
	batchHash uint64
	timestamp int64
}

// isRetriedBy reports whether payload has the sequence and the records of b.
func (b *storedBatch) isRetriedBy(payload *Payload) bool {
	return uint64(b.firstSequence) == payload.Producer.Sequence && b.lastRecordHash == payload.Identity.LastRecordHash &&
		(b.batchHash == 0 || b.batchHash == payload.hashBatch())
}

// batchWindow has consecutive appends of one producer, newest first.
type batchWindow [MaxStoredBatches]storedBatch

type recordHistory struct {
	// maxTimestamp is the highest BatchIdentity.MaxTimestamp of the producer's stored appends.
	maxTimestamp uint64
	// batches has the latest appends of the current epoch, newest first.
	batches batchWindow
	// term is that of the newest append.
	term uint64
	// minNewTimestamp is the lowest timestamp with which a new epoch can start.
	minNewTimestamp uint64
}

// markIncomplete records that the producer may still retry appends that the log has forgotten.
func (h *recordHistory) markIncomplete() { h.minNewTimestamp = h.maxTimestamp + 1 }

type recordProducerState = producerSlot[recordHistory]

// recordProducerTable holds the producers with CountsRecords of which a log has stored an append.
type recordProducerTable struct {
	producerList[recordHistory]
	// evictedID and evictedTimestamp are the highest ID and the highest maxTimestamp of the evicted producers.
	evictedID, evictedTimestamp uint64
	// future is zero until the log's upgrade entry. evictedTimestamp leaves out the producers that it covers.
	future futureProducers
	// isVersion3 is set by the first entry of payload version 3. Until then, formerTerms is empty, and term and
	// minNewTimestamp of each history are zero.
	isVersion3  bool
	formerTerms formerTermTable
}

func (t *recordProducerTable) getMemoryBytes() int {
	if !t.isVersion3 {
		return t.count * version2RecordProducerMemoryBytes
	}
	return t.count*recordProducerMemoryBytes + t.formerTerms.termCount*formerTermMemoryBytes
}

// listBatches returns the appends that the log remembers of state. It may repeat some.
func (t *recordProducerTable) listBatches(state *recordProducerState) []storedBatch {
	batches := slices.Clone(state.history.batches[:])
	for _, term := range t.formerTerms.byProducer[state.id] {
		batches = append(batches, term.batches[:]...)
	}
	return batches
}

// check returns a result with OutcomeNone if the append is the producer's next one. The caller then decides it and
// calls recordResult.
func (t *recordProducerTable) check(payload *Payload) Result {
	t.isVersion3 = t.isVersion3 || payload.Identity.HasBatchHash
	producer := &payload.Producer
	isFirst := producer.Sequence == ids.FirstSequence
	state := t.get(t.findSlot(producer.ID))
	switch {
	case state == nil:
		return Result{Outcome: t.checkUnknown(producer, payload.Identity.MinTimestamp)}
	case producer.Epoch < state.epoch:
		return Result{Outcome: OutcomeProducerFenced}
	case producer.Epoch == state.epoch:
		return t.checkRecordSequence(state, payload)
	case !isFirst:
		return Result{Outcome: OutcomeSequenceGap}
	case t.mayBeRepeatedBy(state, payload):
		return Result{Outcome: OutcomePossibleDuplicate}
	default:
		return Result{}
	}
}

// checkUnknown returns OutcomeProducerExpired, which makes a client renumber, only if the timestamps show that no
// record was stored. KafkaJS gives each attempt new timestamps, but never leaves epoch 0.
func (t *recordProducerTable) checkUnknown(producer *Producer, minTimestamp uint64) Outcome {
	mayBeEvicted := producer.ID <= t.evictedID
	isFirst := producer.Sequence == ids.FirstSequence
	switch {
	case mayBeEvicted && minTimestamp <= t.evictedTimestamp, t.future.mayHaveStored(producer.ID, minTimestamp):
		return OutcomePossibleDuplicate
	case mayBeEvicted && (!isFirst || producer.Epoch == 0):
		return OutcomeProducerExpired
	case !isFirst && !producer.StartsSequence:
		return OutcomeSequenceGap
	default:
		return OutcomeNone
	}
}

// checkRecordSequence decides an append in the epoch of state.
func (t *recordProducerTable) checkRecordSequence(state *recordProducerState, payload *Payload) Result {
	header := &payload.Header
	distance := (state.nextSequence - header.Producer.Sequence) % recordSequenceCount
	if distance == 0 {
		return Result{}
	}
	if distance < uint64(header.RecordCount) || distance > recordSequenceCount/2 {
		return Result{Outcome: OutcomeSequenceGap}
	}
	for _, batch := range t.listBatches(state) {
		if batch.isRetriedBy(payload) {
			return Result{Outcome: OutcomeDuplicate, Offset: batch.offset, Timestamp: batch.timestamp}
		}
	}
	if t.isVersion3 {
		state.history.markIncomplete()
	}
	return Result{Outcome: OutcomePossibleDuplicate}
}

// mayBeRepeatedBy reports whether the first append of a new epoch may contain stored records. A client retries in
// order and abandons its oldest records first, so such an append contains the last record of a stored one.
func (t *recordProducerTable) mayBeRepeatedBy(state *recordProducerState, payload *Payload) bool {
	if payload.Identity.MinTimestamp > state.history.maxTimestamp {
		return false
	}
	if payload.Identity.MinTimestamp < state.history.minNewTimestamp {
		return true
	}
	batches := t.listBatches(state)
	isRepeated := false
	records := payload.GetBatch(Result{})
	// The node that received the append has validated its records.
	_ = records.VisitRecords(func(current *record.Stored) bool {
		hash := HashRecord(&current.Record)
		isRepeated = slices.ContainsFunc(batches, func(batch storedBatch) bool { return batch.lastRecordHash == hash })
		return !isRepeated
	})
	return isRepeated
}

// recordResult remembers that payload was stored in term. The table then has at most maxCount producers.
func (t *recordProducerTable) recordResult(
	payload *Payload, result Result, term uint64, logTime time.Duration, maxCount int,
) {
	header := &payload.Header
	producer := &header.Producer
	slot := t.findSlot(producer.ID)
	if slot == 0 {
		if t.count >= maxCount {
			t.evictOldest()
		}
		slot = t.add(recordProducerState{id: producer.ID})
	}
	t.markUsed(slot)
	state := t.get(slot)
	history := &state.history
	if state.epoch != producer.Epoch {
		*history = recordHistory{maxTimestamp: history.maxTimestamp}
		t.formerTerms.dropOldestTerms(state.id, maxFormerTerms)
	}
	if t.isVersion3 {
		t.formerTerms.advanceTerm(state, term, logTime)
	}
	state.epoch = producer.Epoch
	state.nextSequence = (producer.Sequence + uint64(header.RecordCount)) % recordSequenceCount
	state.lastTime = logTime
	history.maxTimestamp = max(history.maxTimestamp, header.Identity.MaxTimestamp)
	copy(history.batches[1:], history.batches[:])
	history.batches[0] = storedBatch{
		offset: result.Offset, firstSequence: uint32(producer.Sequence), lastRecordHash: header.Identity.LastRecordHash,
	}
	if header.Identity.HasBatchHash {
		history.batches[0].batchHash = payload.batchHash
		history.batches[0].timestamp = result.Timestamp
	}
}

func (t *recordProducerTable) evictOldest() {
	state := t.get(t.oldest)
	t.evictedID = max(t.evictedID, state.id)
	if !t.future.addIfAhead(state) {
		t.evictedTimestamp = max(t.evictedTimestamp, state.history.maxTimestamp)
	}
	t.formerTerms.dropOldestTerms(state.id, maxFormerTerms)
	t.removeOldest()
}

func (t *recordProducerTable) isEmpty() bool { return t.count == 0 && t.evictedID == 0 }
