package sequencer

import "time"

const (
	// refusalTimeout is how long a refused append causes the refusal of its producer's later ones.
	refusalTimeout      = 250 * time.Millisecond
	maxRefusedProducers = 1 << 14
)

// RefusalTable remembers the lowest refused sequence of each producer, and the cause. State would reject the
// appends that follow it as gaps, but only after they were replicated, so admission refuses them too. The zero
// value is empty.
type RefusalTable[Cause any] struct {
	producers   map[uint64]refusedAppend[Cause]
	lastAddTime time.Duration
}

type refusedAppend[Cause any] struct {
	epoch    uint32
	sequence uint64
	time     time.Duration
	cause    Cause
}

// Find returns the cause of a recent refusal of an earlier, still unacknowledged append of producer.
func (t *RefusalTable[Cause]) Find(now time.Duration, producer *Producer) (cause Cause, found bool) {
	if t.producers == nil {
		return cause, false
	}
	if now-t.lastAddTime >= refusalTimeout {
		t.producers = nil
	}
	earlier, found := t.producers[producer.ID]
	return earlier.cause, found && now-earlier.time < refusalTimeout && earlier.epoch == producer.Epoch &&
		producer.FirstUnacknowledged <= earlier.sequence && earlier.sequence < producer.Sequence
}

// Add records that the append of producer was refused, unless Find already reports an earlier one.
func (t *RefusalTable[Cause]) Add(now time.Duration, producer *Producer, cause Cause) {
	if _, found := t.Find(now, producer); found || producer.ID == 0 {
		return
	}
	// A full table starts again, which costs only gaps. Keeping it would let dead producers fill it for good.
	if t.producers == nil || len(t.producers) >= maxRefusedProducers {
		t.producers = make(map[uint64]refusedAppend[Cause])
	}
	t.producers[producer.ID] = refusedAppend[Cause]{
		epoch: producer.Epoch, sequence: producer.Sequence, time: now, cause: cause,
	}
	t.lastAddTime = now
}

// Remove records that the append of producer was admitted.
func (t *RefusalTable[Cause]) Remove(producer *Producer) {
	if earlier, found := t.producers[producer.ID]; found && producer.Sequence >= earlier.sequence {
		delete(t.producers, producer.ID)
	}
}

// ExpiryTime returns when the table no longer refuses anything. isUsed is false if it holds no memory.
func (t *RefusalTable[Cause]) ExpiryTime() (expiryTime time.Duration, isUsed bool) {
	return t.lastAddTime + refusalTimeout, t.producers != nil
}
