package sequencer

import (
	"cmp"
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
	// creationTimeBit is Key.HasCreationTime in the encoded offset.
	creationTimeBit = 1 << 63
)

// Key is one idempotency key and the append that it stored.
type Key struct {
	Hash        KeyHash
	PayloadHash uint64
	Offset      uint64
	// TimeSeconds is the log time of the append, rounded up, if HasCreationTime is true. A key from before the log's
	// upgrade entry has its expiry in key time instead; see keyExtension.
	TimeSeconds     uint32
	HasCreationTime bool
}

// encodedKey is also the form in memory, because Key itself is padded to 40 bytes.
type encodedKey [EncodedKeyBytes]byte

// AppendKey appends the EncodedKeyBytes of key to destination.
func AppendKey(destination []byte, key *Key) []byte {
	destination = append(destination, key.Hash[:]...)
	destination = binary.LittleEndian.AppendUint64(destination, key.PayloadHash)
	offset := key.Offset
	if key.HasCreationTime {
		offset |= creationTimeBit
	}
	destination = binary.LittleEndian.AppendUint64(destination, offset)
	return binary.LittleEndian.AppendUint32(destination, key.TimeSeconds)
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
	offset := order.Uint64(k[24:])
	return Key{
		Hash: KeyHash(k[:16]), PayloadHash: order.Uint64(k[16:]), Offset: offset &^ creationTimeBit,
		TimeSeconds: order.Uint32(k[32:]), HasCreationTime: offset&creationTimeBit != 0,
	}
}

// KeyFloor returns the lowest offset that a live idempotency key can have.
func (s *logState) KeyFloor() uint64 { return s.keyCutoff.firstOffset }

// IsKeyLive reports whether key belongs to this state: its append is included and it has not expired.
func (s *logState) IsKeyLive(key *Key) bool {
	return key.Offset < s.end.offset && s.isKeyUnexpired(key)
}

// isKeyUnexpired holds for all keys after one for which it holds. It never holds again once it has failed.
func (s *logState) isKeyUnexpired(key *Key) bool {
	switch {
	case key.Offset < s.KeyFloor():
		return false
	case !s.isUpgraded:
		return !hasExpired(key.TimeSeconds, s.getKeyTime())
	case !key.HasCreationTime && key.TimeSeconds <= s.legacyKeys.expiredSeconds:
		return false
	default:
		return s.getCreationSeconds(key) >= s.computeMinKeySeconds()
	}
}

// getCreationSeconds returns the log time from which the window of key counts in an upgraded log.
func (s *logState) getCreationSeconds(key *Key) int64 {
	if key.HasCreationTime {
		return int64(key.TimeSeconds)
	}
	return s.legacyKeys.estimateCreationSeconds(key.TimeSeconds)
}

// computeMinKeySeconds returns the earliest creation time that a live key of an upgraded log can have.
func (s *logState) computeMinKeySeconds() int64 {
	return max(s.minKeySeconds, int64(s.logTime/time.Second)-int64(roundUpToSeconds(s.settings.KeyWindow))+1)
}

// HasKeysOfPeriod reports whether no key has expired that was created within period before the last entry. After a raise
// of the window, that period is at first the former window.
func (s *logState) HasKeysOfPeriod(period time.Duration) bool {
	return !s.isUpgraded || s.logTime-time.Duration(s.computeMinKeySeconds()-1)*time.Second >= period
}

// computeKeyExpiry returns the log time at which the live key expires, unless the settings change.
func (s *logState) computeKeyExpiry(key Key) time.Duration {
	if !s.isUpgraded {
		return time.Duration(s.computeLegacyExpirySeconds(&key)) * time.Second
	}
	return time.Duration(s.getCreationSeconds(&key)+int64(roundUpToSeconds(s.settings.KeyWindow))) * time.Second
}

func (s *logState) createKey(payload *Payload, offset uint64) Key {
	key := Key{Hash: payload.Key, PayloadHash: payload.payloadHash, Offset: offset, HasCreationTime: s.isUpgraded}
	if s.isUpgraded {
		key.TimeSeconds = roundUpToSeconds(s.logTime)
		s.keyFiles.firstKeyBytes = cmp.Or(s.keyFiles.firstKeyBytes, s.end.bytes)
	} else {
		key.TimeSeconds = s.assignLegacyExpiry(payload)
	}
	return key
}

func hasExpired(expirySeconds uint32, logTime time.Duration) bool {
	return logTime >= time.Duration(expirySeconds)*time.Second
}
