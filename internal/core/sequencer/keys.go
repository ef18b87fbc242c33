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
