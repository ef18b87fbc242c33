package client

import "time"

// attempt is one transmission of an append.
type attempt struct {
	pending *pendingAppend
	// number is pending.attemptCount at the time of the transmission.
	number uint32
	// producerID tells a late result from that of a deleted log with the same name.
	producerID uint64
	// expiry is the time at which the session forgets the attempt.
	expiry time.Duration
}

// attemptTable holds the unanswered attempts of a session by request ID. The IDs are consecutive and are answered
// roughly in order, so a ring buffer needs none of the cache misses of a map.
type attemptTable struct {
	// ring has a length that is a power of two, and holds the IDs in [firstID, nextID). firstID is unanswered.
	ring            []attempt
	firstID, nextID uint64
}

func (t *attemptTable) isEmpty() bool { return t.firstID == t.nextID }

func (t *attemptTable) getSlot(requestID uint64) *attempt {
	return &t.ring[requestID&uint64(len(t.ring)-1)]
}

func (t *attemptTable) add(sent attempt) (requestID uint64) {
	if t.nextID-t.firstID == uint64(len(t.ring)) {
		old := *t
		t.ring = make([]attempt, max(2*len(old.ring), 4))
		for id := t.firstID; id < t.nextID; id++ {
			*t.getSlot(id) = *old.getSlot(id)
		}
	}
	*t.getSlot(t.nextID) = sent
	t.nextID++
	return t.nextID - 1
}

// remove returns the zero attempt for an ID that the table does not hold.
func (t *attemptTable) remove(requestID uint64) (sent attempt) {
	if requestID < t.firstID || requestID >= t.nextID {
		return attempt{}
	}
	slot := t.getSlot(requestID)
	sent = *slot
	*slot = attempt{}
	for !t.isEmpty() && t.getSlot(t.firstID).pending == nil {
		t.firstID++
	}
	return sent
}

// removeExpired removes the oldest attempts, up to the first that has not expired.
func (t *attemptTable) removeExpired(now time.Duration) {
	for !t.isEmpty() && t.getSlot(t.firstID).expiry < now {
		t.remove(t.firstID)
	}
}
