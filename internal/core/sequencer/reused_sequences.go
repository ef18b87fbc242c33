package sequencer

// KafkaJS numbers attempts, not records. After any failure of a request it rewinds the sequences of all its partitions,
// stored or not, and whichever batch it sends next takes the number. It never starts a new epoch, so it can continue
// only if the log stores other records under a used sequence. The retry of the earlier batch may then arrive under any
// later sequence, so the log remembers its hash for as long as it remembers the producer.

import (
	"slices"

	"github.com/saltmarsh/weir/internal/record"
)

const (
	// maxUnconfirmedHashes bounds sequenceReuse.unconfirmedHashes. A producer at that bound can reuse no sequence.
	maxUnconfirmedHashes = 1024
	// These are the memory of a sequenceReuse and of each of its hashes, in State and AppliedState together.
	sequenceReuseMemoryBytes   = 280
	unconfirmedHashMemoryBytes = 32
)

// sequenceReuse is what a log needs in order to let one producer reuse sequences.
type sequenceReuse struct {
	// unconfirmedHashes has the batchHash of stored appends whose acknowledgement the producer may have missed.
	unconfirmedHashes []uint64
	// hasReused means that an append was accepted under a used sequence. unconfirmedHashes are refused from then on.
	hasReused bool
}

// sequenceReuseTable is indexed by producer ID. The zero value is empty.
type sequenceReuseTable struct {
	byProducer map[uint64]sequenceReuse
	hashCount  int
	// removedCount is the number of deletions from byProducer since it was allocated.
	removedCount int
}

func (t *sequenceReuseTable) getMemoryBytes() int {
	return len(t.byProducer)*sequenceReuseMemoryBytes + t.hashCount*unconfirmedHashMemoryBytes
}

func (t *sequenceReuseTable) setReuse(id uint64, reuse sequenceReuse) {
	if t.byProducer == nil {
		t.byProducer = make(map[uint64]sequenceReuse)
	}
	t.hashCount += len(reuse.unconfirmedHashes) - len(t.byProducer[id].unconfirmedHashes)
	t.byProducer[id] = reuse
}

func (t *sequenceReuseTable) removeProducer(id uint64) {
	if reuse, exists := t.byProducer[id]; exists {
		t.hashCount -= len(reuse.unconfirmedHashes)
		t.byProducer = deleteAndShrink(t.byProducer, id, &t.removedCount)
	}
}

// addHash does nothing at maxUnconfirmedHashes.
func (t *sequenceReuseTable) addHash(id, batchHash uint64) {
	reuse := t.byProducer[id]
	if len(reuse.unconfirmedHashes) < maxUnconfirmedHashes && !slices.Contains(reuse.unconfirmedHashes, batchHash) {
		reuse.unconfirmedHashes = append(reuse.unconfirmedHashes, batchHash)
		t.setReuse(id, reuse)
	}
}

// mayBeRenumbered reports whether payload may be the retry of a stored append whose sequence was reused.
func (t *sequenceReuseTable) mayBeRenumbered(payload *Payload) bool {
	reuse := t.byProducer[payload.Producer.ID]
	return reuse.hasReused && slices.Contains(reuse.unconfirmedHashes, hashBatch(payload.Body))
}

// checkReuse decides an append that has new records under the sequence of the newest one. For any other append it
// returns refusal.
func (t *recordProducerTable) checkReuse(state *recordProducerState, payload *Payload, refusal Outcome) Outcome {
	if !reusesNewestSequence(state, payload) {
		return refusal
	}
	// Each attempt distributes the records without a key anew, so another partition may have stored them.
	if !payload.Identity.IsOnlyPartition && hasNullKey(payload.Body) {
		return refusal
	}
	// KafkaJS has one request in flight per leader, so only the last append of a term can lack its acknowledgement.
	addedHashes := []uint64{state.history.batches[0].batchHash}
	for _, term := range t.formerTerms.byProducer[state.id] {
		addedHashes = append(addedHashes, term.batches[0].batchHash)
	}
	reuse := t.reuses.byProducer[state.id]
	allHashes := slices.Concat(reuse.unconfirmedHashes, addedHashes)
	if len(allHashes) > maxUnconfirmedHashes || slices.Contains(allHashes, 0) || slices.Contains(allHashes, payload.batchHash) {
		return refusal
	}
	reuse.hasReused = true
	t.reuses.setReuse(state.id, reuse)
	for _, hash := range addedHashes {
		t.reuses.addHash(state.id, hash)
	}
	return OutcomeNone
}

// reusesNewestSequence reports whether payload has other records than the newest append under its sequence. A client
// that numbers its records never sends that, however it regroups its retries. The timestamps exclude a delayed request.
func reusesNewestSequence(state *recordProducerState, payload *Payload) bool {
	newest := &state.history.batches[0]
	if state.epoch != 0 || !payload.Identity.HasBatchHash || uint64(newest.firstSequence) != payload.Producer.Sequence ||
		payload.Identity.MinTimestamp <= state.history.maxTimestamp {
		return false
	}
	storedCount := uint32((state.nextSequence - payload.Producer.Sequence) % recordSequenceCount)
	if payload.RecordCount < storedCount {
		return hashPrefix(payload, 1) != state.history.firstRecordHash
	}
	return hashPrefix(payload, storedCount) != newest.batchHash
}

// hashPrefix returns the hashBatch of the first recordCount records of payload, which has a batchHash.
func hashPrefix(payload *Payload, recordCount uint32) uint64 {
	if recordCount == payload.RecordCount {
		return payload.batchHash
	}
	iterator := record.NewIterator(payload.Body)
	for recordCount > 0 && iterator.Next() {
		recordCount--
	}
	return hashBatch(payload.Body[:len(payload.Body)-iterator.RemainingBytes()])
}

func hasNullKey(body []byte) bool {
	for iterator := record.NewIterator(body); iterator.Next(); {
		if len(iterator.Key()) == 0 && !iterator.Record().HasEmptyKey {
			return true
		}
	}
	return false
}
