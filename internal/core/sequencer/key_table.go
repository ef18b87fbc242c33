package sequencer

import (
	"hash/maphash"
	"sort"
	"time"
)

const (
	keysPerChunk = 128
	minSlotCount = 16
	// The load of an index stays between minLoadPercent and maxLoadPercent, which costs 5 to 11.5 bytes per key.
	// After growth, the old and the new index together cost 12.
	minLoadPercent, resizedLoadPercent, maxLoadPercent = 35, 58, 80
	// migrationStepKeys is how many keys each call adds to a resized index.
	migrationStepKeys = 32
	// Each call of expire removes minRemovalKeys expired keys, and one more for each removalInterval of log time
	// since the last call, up to maxRemovalKeys.
	minRemovalKeys, maxRemovalKeys = 4, 2048
	removalInterval                = 5 * time.Microsecond

	occupiedBit = 1 << 31
)

// keyTable is a queue of keys in expiry order with an open-addressing index. Neither holds pointers per key, so
// the garbage collector does not scan them. It runs on a shard's event loop, so no call does work in proportion to
// the number of keys: both resizing and the removal of expired keys are spread over later calls.
type keyTable struct {
	chunks []*[keysPerChunk]encodedKey
	// head is the position of the oldest key in chunks[0].
	head int
	// The queue holds expiredCount keys that wait for their removal, and then count live ones.
	expiredCount, count int
	// firstSerial is the serial number of the oldest key. Serial numbers have 31 bits and wrap around.
	firstSerial uint32
	// The first unmigratedCount keys are only in oldIndex, and all others are in index.
	index, oldIndex keyIndex
	unmigratedCount int
	lastExpireTime  time.Duration
}

// keyIndex holds occupiedBit plus a serial number, or zero, in each slot.
type keyIndex []uint32

func (x keyIndex) getHomeSlot(hash []byte) int {
	return int(maphash.Comparable(hashSeed, KeyHash(hash)) >> 32 * uint64(len(x)) >> 32)
}

func (x keyIndex) getNextSlot(slot int) int {
	slot++
	if slot == len(x) {
		return 0
	}
	return slot
}

func (t *keyTable) getLength() int { return t.expiredCount + t.count }

func (t *keyTable) getByPosition(position int) *encodedKey {
	position += t.head
	return &t.chunks[position/keysPerChunk][position%keysPerChunk]
}

func (t *keyTable) getPosition(slotValue uint32) int {
	return int((slotValue - t.firstSerial) &^ occupiedBit)
}

func (t *keyTable) getOldest() Key { return t.getByPosition(t.expiredCount).decode() }

func (t *keyTable) getNewest() Key { return t.getByPosition(t.getLength() - 1).decode() }

func (t *keyTable) find(hash KeyHash) (Key, bool) {
	for _, index := range [...]keyIndex{t.index, t.oldIndex} {
		if index == nil {
			break
		}
		for slot := index.getHomeSlot(hash[:]); index[slot] != 0; slot = index.getNextSlot(slot) {
			position := t.getPosition(index[slot])
			if key := t.getByPosition(position); position >= t.expiredCount && KeyHash(key[:16]) == hash {
				return key.decode(), true
			}
		}
	}
	return Key{}, false
}

func (t *keyTable) insert(key *Key) {
	length := t.getLength()
	if t.oldIndex == nil && (length+1)*100 > len(t.index)*maxLoadPercent {
		t.resizeIndex()
	}
	if t.head+length == len(t.chunks)*keysPerChunk {
		t.chunks = append(t.chunks, new([keysPerChunk]encodedKey))
	}
	AppendKey(t.getByPosition(length)[:0], key)
	t.addToIndex(length)
	t.count++
	t.migrateKeys()
}

func (t *keyTable) addToIndex(position int) {
	slot := t.index.getHomeSlot(t.getByPosition(position)[:])
	for t.index[slot] != 0 {
		slot = t.index.getNextSlot(slot)
	}
	t.index[slot] = (t.firstSerial + uint32(position)) | occupiedBit
}

func (t *keyTable) resizeIndex() { t.reserveIndex(t.getLength()) }

// reserveIndex begins the migration to an index for keyCount keys.
func (t *keyTable) reserveIndex(keyCount int) {
	t.oldIndex, t.unmigratedCount = t.index, t.getLength()
	t.index = make(keyIndex, max(keyCount*100/resizedLoadPercent, minSlotCount))
}

// migrateKeys goes from the newest key to the oldest. A migrated key stays in oldIndex, which is dropped before
// removal reaches that key.
func (t *keyTable) migrateKeys() {
	for range min(t.unmigratedCount, migrationStepKeys) {
		t.unmigratedCount--
		t.addToIndex(t.unmigratedCount)
	}
	if t.unmigratedCount == 0 {
		t.oldIndex = nil
	}
}

// expire forgets the keys that have expired in state, or are below its RecentKeyFloor.
func (t *keyTable) expire(state *logState) {
	if t.count == 0 {
		return
	}
	isLive := func(position int) bool {
		key := t.getByPosition(t.expiredCount + position).decode()
		return key.Offset >= state.keyFiles.recentFloor && state.isKeyUnexpired(&key)
	}
	if !isLive(0) {
		newCount := sort.Search(t.count, isLive)
		t.expiredCount += newCount
		t.count -= newCount
		if t.count == 0 || (t.count <= keysPerChunk && t.expiredCount > maxRemovalKeys) {
			t.rebuild()
			return
		}
	}
	for range min(t.expiredCount, minRemovalKeys+int(min((state.logTime-t.lastExpireTime)/removalInterval, maxRemovalKeys))) {
		t.removeOldest()
	}
	t.lastExpireTime = state.logTime
	if t.oldIndex == nil && len(t.index) > minSlotCount && t.getLength()*100 < len(t.index)*minLoadPercent {
		t.resizeIndex()
	}
	t.migrateKeys()
}

// limitExpiry lowers the expiry of the newest keys to expirySeconds, that of the next one. Stored keys are out of order
// at a keyCutoff, which a salvaged state has lost.
func (t *keyTable) limitExpiry(expirySeconds uint32) {
	for position := t.getLength() - 1; position >= t.expiredCount; position-- {
		key := t.getByPosition(position).decode()
		if key.TimeSeconds <= expirySeconds {
			return
		}
		key.TimeSeconds = expirySeconds
		AppendKey(t.getByPosition(position)[:0], &key)
	}
}

// rebuild keeps only the live keys. A log with few of them has too few entries to remove many expired keys in steps.
func (t *keyTable) rebuild() {
	former := *t
	*t = keyTable{}
	for position := former.expiredCount; position < former.getLength(); position++ {
		t.insert(new(former.getByPosition(position).decode()))
	}
}

// removeOldest uses backward-shift deletion, so that the index needs no tombstones.
func (t *keyTable) removeOldest() {
	index := t.index
	if t.unmigratedCount > 0 {
		index = t.oldIndex
		t.unmigratedCount--
	}
	free := index.getHomeSlot(t.getByPosition(0)[:])
	for index[free] != t.firstSerial|occupiedBit {
		free = index.getNextSlot(free)
	}
	size := len(index)
	for slot := index.getNextSlot(free); index[slot] != 0; slot = index.getNextSlot(slot) {
		home := index.getHomeSlot(t.getByPosition(t.getPosition(index[slot]))[:])
		if (slot-home+size)%size >= (slot-free+size)%size {
			index[free] = index[slot]
			free = slot
		}
	}
	index[free] = 0
	t.firstSerial++
	t.expiredCount--
	t.head++
	if t.head == keysPerChunk {
		t.chunks[0] = nil
		t.chunks = t.chunks[1:]
		t.head = 0
	}
}
