package replica

import (
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/record"
)

// keyFilterBitCount is the number of bits that one key sets.
const keyFilterBitCount = 5

// keyFilter is a Bloom filter of the record keys in one entry. It spares a key lookup the payloads of the
// unapplied entries, which may be on disk. It stops excluding entries that have more than about 30 distinct keys.
type keyFilter uint64

func newKeyFilter(key []byte) keyFilter { return convertKeyHash(record.HashKey(key)) }

func convertKeyHash(hash uint32) (filter keyFilter) {
	for range keyFilterBitCount {
		filter |= 1 << (hash % 64)
		hash /= 64
	}
	return filter
}

// computeKeyFilter returns the filter of an entry payload that stored records.
func computeKeyFilter(data []byte) (filter keyFilter) {
	var payload sequencer.Payload
	_ = payload.Decode(data) // The sequencer has accepted it.
	if payload.IsCompressed {
		compressed, _ := record.DecodeCompressed(payload.Body)
		for hash := range compressed.KeyHashes() {
			filter |= convertKeyHash(hash)
			if filter == ^keyFilter(0) {
				break
			}
		}
		return filter
	}
	// An iterator would also read the end of the record, which costs a cache miss.
	if payload.RecordCount == 1 {
		return filter.addKey(record.FirstKey(payload.Body))
	}
	for records := record.NewIterator(payload.Body); filter != ^keyFilter(0) && records.Next(); {
		filter = filter.addKey(records.Key())
	}
	return filter
}

func (f keyFilter) addKey(key []byte) keyFilter {
	if len(key) == 0 {
		return f
	}
	return f | newKeyFilter(key)
}
