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
	// MinKeyWindow is the shortest life of a key, because windows are rounded up to seconds.
	MinKeyWindow = time.Second
)

// Key is one idempotency key and the append that it stored.
type Key struct {
	Hash        KeyHash
	PayloadHash uint64
	Offset      uint64
	// ExpirySeconds is the key time (see keyExtension) at which the key is forgotten, unless a keyCutoff applies.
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
	return Key{
		Hash: KeyHash(k[:16]), PayloadHash: order.Uint64(k[16:]), Offset: order.Uint64(k[24:]),
		ExpirySeconds: order.Uint32(k[32:]),
	}
}

func (k *Key) isLive(logTime time.Duration, firstOffset uint64) bool {
	return k.Offset >= firstOffset && !hasExpired(k.ExpirySeconds, logTime)
}

// keyCutoff ends keys before the expiry that is stored with them, after their log's window was shortened or their
// records were removed.
type keyCutoff struct {
	// firstOffset is the lowest offset that a live key can have.
	firstOffset uint64
	// pendingOffset becomes firstOffset at the log time pendingSeconds. Both are zero if no cutoff is pending.
	pendingOffset  uint64
	pendingSeconds uint32
}

func (c *keyCutoff) advance(logTime time.Duration) {
	if c.pendingSeconds != 0 && hasExpired(c.pendingSeconds, logTime) {
		*c = keyCutoff{firstOffset: max(c.firstOffset, c.pendingOffset)}
	}
}

// hasKeyBeyond reports whether a key outlives one that is created at logTime with a window of windowSeconds.
func (s *logState) hasKeyBeyond(logTime time.Duration, windowSeconds uint64) bool {
	nowSeconds := roundUpToSeconds(logTime)
	return s.lastKeyExpiry > nowSeconds && uint64(s.lastKeyExpiry-nowSeconds) > windowSeconds
}

// shortenKeys makes all present keys expire within windowSeconds. It does nothing while an earlier cutoff is
// pending, because replacing that would take the keys out of expiry order.
func (s *logState) shortenKeys(windowSeconds uint64) {
	if windowSeconds == 0 || !s.hasKeyBeyond(s.logTime, windowSeconds) {
		return
	}
	expirySeconds := roundUpToSeconds(s.logTime) + uint32(windowSeconds)
	if s.keyCutoff.pendingSeconds == 0 || expirySeconds <= s.keyCutoff.pendingSeconds {
		s.keyCutoff.pendingOffset = s.end.offset
		s.keyCutoff.pendingSeconds = expirySeconds
		s.lastKeyExpiry = expirySeconds
		// A pause of key time ends with the keys that it has extended.
		s.keyExtension.delaySeconds -= subtractSaturating(s.getEarliestKeyExpiry(), expirySeconds)
		s.keyExtension.windowSeconds = min(s.keyExtension.windowSeconds, uint32(windowSeconds))
	}
}

func hasExpired(expirySeconds uint32, logTime time.Duration) bool {
	return logTime >= time.Duration(expirySeconds)*time.Second
}
