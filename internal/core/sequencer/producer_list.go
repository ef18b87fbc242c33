package sequencer

import (
	"hash/maphash"
	"iter"
	"time"
)

// hashSeed keeps clients from choosing producer IDs or idempotency keys that collide. No result depends on it.
var hashSeed = maphash.MakeSeed()

// slotNumber is an index of producerList.slots plus one, or zero for no slot.
type slotNumber uint16

// producerSlot has no pointer, so the garbage collector does not scan an array of them.
type producerSlot[History any] struct {
	id           uint64
	nextSequence uint64
	lastTime     time.Duration
	history      History
	epoch        uint32

	older, newer, nextInBucket slotNumber
	// bucket is the first slot of the hash bucket that has this slot's index. It is not part of the producer.
	bucket slotNumber
}

// producerList holds up to MaxProducers producers in one array, in order of use and hashed by ID. Unlike a map, it
// returns its memory as it empties. add and removeOldest invalidate every pointer into it.
type producerList[History any] struct {
	// slots has at most 1.5 times count plus minSpareSlots elements.
	slots []producerSlot[History]
	count int
	// The unused slots are linked through nextInBucket, from firstFree.
	oldest, newest, firstFree slotNumber
}

const minSpareSlots = 1

// get returns nil for slot zero.
func (l *producerList[History]) get(slot slotNumber) *producerSlot[History] {
	if slot == 0 {
		return nil
	}
	return &l.slots[slot-1]
}

// findLink returns the link that holds the slot of id, or the zero link that ends its bucket.
func (l *producerList[History]) findLink(id uint64) *slotNumber {
	link := &l.slots[maphash.Comparable(hashSeed, id)%uint64(len(l.slots))].bucket
	for *link != 0 && l.get(*link).id != id {
		link = &l.get(*link).nextInBucket
	}
	return link
}

func (l *producerList[History]) findSlot(id uint64) slotNumber {
	if l.count == 0 || l.get(l.newest).id == id {
		return l.newest
	}
	return *l.findLink(id)
}

// getLongestIdleTime returns the log time since the least recently used producer was used, or 0 without any.
func (l *producerList[History]) getLongestIdleTime(logTime time.Duration) time.Duration {
	if l.count == 0 {
		return 0
	}
	return logTime - l.get(l.oldest).lastTime
}

// iterate yields the producers from the least to the most recently used.
func (l *producerList[History]) iterate() iter.Seq[*producerSlot[History]] {
	return func(yield func(*producerSlot[History]) bool) {
		for state := l.get(l.oldest); state != nil && yield(state); {
			state = l.get(state.newer)
		}
	}
}

// add inserts a producer with a new ID as the most recently used.
func (l *producerList[History]) add(added producerSlot[History]) slotNumber {
	if l.firstFree == 0 {
		l.resize()
	}
	slot := l.firstFree
	state := l.get(slot)
	l.firstFree = state.nextInBucket
	added.bucket = state.bucket
	added.nextInBucket = 0
	*state = added
	*l.findLink(added.id) = slot
	l.link(slot)
	l.count++
	return slot
}

func (l *producerList[History]) removeOldest() {
	slot := l.oldest
	state := l.get(slot)
	l.unlink(slot)
	*l.findLink(state.id) = state.nextInBucket
	state.nextInBucket = l.firstFree
	l.firstFree = slot
	l.count--
	if len(l.slots) > l.count+l.count/2+minSpareSlots {
		l.resize()
	}
}

// resize moves the producers to an array of which a fifth is unused.
func (l *producerList[History]) resize() {
	former := *l
	*l = producerList[History]{slots: make([]producerSlot[History], l.count+l.count/4+minSpareSlots), firstFree: 1}
	for slot := slotNumber(1); int(slot) < len(l.slots); slot++ {
		l.get(slot).nextInBucket = slot + 1
	}
	for state := range former.iterate() {
		l.add(*state)
	}
}

func (l *producerList[History]) markUsed(slot slotNumber) {
	if slot != l.newest {
		l.unlink(slot)
		l.link(slot)
	}
}

func (l *producerList[History]) link(slot slotNumber) {
	state := l.get(slot)
	state.older = l.newest
	state.newer = 0
	if l.newest != 0 {
		l.get(l.newest).newer = slot
	} else {
		l.oldest = slot
	}
	l.newest = slot
}

func (l *producerList[History]) unlink(slot slotNumber) {
	state := l.get(slot)
	if state.older != 0 {
		l.get(state.older).newer = state.newer
	} else {
		l.oldest = state.newer
	}
	if state.newer != 0 {
		l.get(state.newer).older = state.older
	} else {
		l.newest = state.older
	}
}
