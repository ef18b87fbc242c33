package sequencer

import (
	"encoding/binary"
	"fmt"
	"time"
)

const (
	// EncodedKeyBytes is the size of a Key's encoding. The file that holds keys carries the version.
	EncodedKeyBytes = 36
	// KeyMemoryBytes is the memory that a State uses per live key, apart from two partly filled chunks.
	KeyMemoryBytes = 48

	keysPerChunk = 128
	minSlotCount = 16
)

// Key is one idempotency key and the append that it stored.
type Key struct {
	Hash        KeyHash
	PayloadHash uint64
	Offset      uint64
	// ExpirySeconds is the log time at which the key is forgotten. It never decreases within a log.
	ExpirySeconds uint32
}

// encodedKey is also the form in memory, because Key itself is padded to 40 bytes.
type encodedKey [EncodedKeyBytes]byte

// AppendKey appends the EncodedKeyBytes of key to destination.
func AppendKey(destination []byte, key *Key) []byte {
	destination = append(destination, key.Hash[:]...)
	destination = binary.LittleEndian.AppendUint64(destination, key.PayloadHash)
	destination = binary.LittleEndian.AppendUint64(destination, key.Offset)
	return binary.LittleEndian.AppendUint32(destination, key.ExpirySeconds)
}

// DecodeKey decodes the key at the start of data.
func DecodeKey(data []byte) (Key, error) {
	if len(data) < EncodedKeyBytes {
		return Key{}, fmt.Errorf("%w: key has %d bytes, expected %d", ErrMalformed, len(data), EncodedKeyBytes)
	}
	return (*encodedKey)(data).decode(), nil
}

func (k *encodedKey) decode() Key {
	order := binary.LittleEndian
	return Key{Hash: KeyHash(k[:16]), PayloadHash: order.Uint64(k[16:]), Offset: order.Uint64(k[24:]), ExpirySeconds: order.Uint32(k[32:])}
}

func hasExpired(expirySeconds uint32, logTime time.Duration) bool {
	return logTime >= time.Duration(expirySeconds)*time.Second
}

// keyTable is a queue of keys in expiry order with an open-addressing index. Neither holds pointers per
// key, so the garbage collector does not scan them.
type keyTable struct {
	chunks []*[keysPerChunk]encodedKey
	// head is the position of the oldest key in chunks[0].
	head  int
	count int
	// firstSerial is the serial number of the oldest key. Serial numbers have 31 bits and wrap around.
	firstSerial uint32
	// slots holds occupiedBit plus a serial number, or zero. Its load stays between 0.35 and 0.8, which
	// costs 5 to 11.5 bytes per key.
	slots []uint32
}

const occupiedBit = 1 << 31

func (t *keyTable) getByPosition(position int) *encodedKey {
	position += t.head
	return &t.chunks[position/keysPerChunk][position%keysPerChunk]
}

func (t *keyTable) getBySlot(value uint32) *encodedKey {
	return t.getByPosition(int((value - t.firstSerial) &^ occupiedBit))
}

func (t *keyTable) getHomeSlot(hash []byte) int {
	return int(uint64(binary.LittleEndian.Uint32(hash)) * uint64(len(t.slots)) >> 32)
}

func (t *keyTable) getNextSlot(slot int) int {
	if slot++; slot == len(t.slots) {
		return 0
	}
	return slot
}

func (t *keyTable) getOldest() Key { return t.getByPosition(0).decode() }

func (t *keyTable) find(hash KeyHash) (Key, bool) {
	if t.count == 0 {
		return Key{}, false
	}
	for slot := t.getHomeSlot(hash[:]); t.slots[slot] != 0; slot = t.getNextSlot(slot) {
		if key := t.getBySlot(t.slots[slot]); KeyHash(key[:16]) == hash {
			return key.decode(), true
		}
	}
	return Key{}, false
}

func (t *keyTable) insert(key *Key) {
	if (t.count+1)*10 > len(t.slots)*8 {
		t.rebuildIndex()
	}
	if t.head+t.count == len(t.chunks)*keysPerChunk {
		t.chunks = append(t.chunks, new([keysPerChunk]encodedKey))
	}
	AppendKey(t.getByPosition(t.count)[:0], key)
	t.addToIndex(t.count)
	t.count++
}

func (t *keyTable) addToIndex(position int) {
	slot := t.getHomeSlot(t.getByPosition(position)[:])
	for t.slots[slot] != 0 {
		slot = t.getNextSlot(slot)
	}
	t.slots[slot] = (t.firstSerial + uint32(position)) | occupiedBit
}

// rebuildIndex resizes the index to a load of 0.5.
func (t *keyTable) rebuildIndex() {
	t.slots = make([]uint32, max(2*t.count, minSlotCount))
	for position := range t.count {
		t.addToIndex(position)
	}
}

// expire forgets the keys whose expiry is not after logTime.
func (t *keyTable) expire(logTime time.Duration) {
	if t.count == 0 || !hasExpired(t.getOldest().ExpirySeconds, logTime) {
		return
	}
	if hasExpired(t.getByPosition(t.count-1).decode().ExpirySeconds, logTime) {
		*t = keyTable{}
		return
	}
	for hasExpired(t.getOldest().ExpirySeconds, logTime) {
		t.removeOldest()
	}
	if len(t.slots) > minSlotCount && t.count*100 < len(t.slots)*35 {
		t.rebuildIndex()
	}
}

// removeOldest uses backward-shift deletion, so that the index needs no tombstones.
func (t *keyTable) removeOldest() {
	free := t.getHomeSlot(t.getByPosition(0)[:])
	for t.slots[free] != t.firstSerial|occupiedBit {
		free = t.getNextSlot(free)
	}
	size := len(t.slots)
	for slot := t.getNextSlot(free); t.slots[slot] != 0; slot = t.getNextSlot(slot) {
		home := t.getHomeSlot(t.getBySlot(t.slots[slot])[:])
		if (slot-home+size)%size >= (slot-free+size)%size {
			t.slots[free], free = t.slots[slot], slot
		}
	}
	t.slots[free] = 0
	t.firstSerial++
	t.count--
	if t.head++; t.head == keysPerChunk {
		t.chunks[0] = nil
		t.chunks, t.head = t.chunks[1:], 0
	}
}
