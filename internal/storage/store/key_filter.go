package store

import (
	"bytes"

	"github.com/greatroar/blobloom"
)

const (
	// These values accept about one absent key in 200.
	filterBitsPerKey = 12
	filterHashCount  = 8
)

// widenKeyHash returns the 64 evenly distributed bits that the filter needs.
func widenKeyHash(keyHash uint32) uint64 { return mixBits(uint64(keyHash)) }

func buildKeyFilter(keyHashes []uint32, bitCount int) *blobloom.Filter {
	filter := blobloom.New(uint64(bitCount), filterHashCount)
	for _, keyHash := range keyHashes {
		filter.Add(widenKeyHash(keyHash))
	}
	return filter
}

func encodeKeyFilter(keys []keyEntry) ([]byte, error) {
	keyHashes := make([]uint32, len(keys))
	for index, key := range keys {
		keyHashes[index] = key.keyHash()
	}
	return EncodeKeyFilter(keyHashes, filterBitsPerKey)
}

// EncodeKeyFilter returns a blocked Bloom filter of results of record.HashKey. It is empty without keys.
func EncodeKeyFilter(keyHashes []uint32, bitsPerKey int) ([]byte, error) {
	if len(keyHashes) == 0 {
		return nil, nil
	}
	filter := buildKeyFilter(keyHashes, bitsPerKey*len(keyHashes))
	// An estimate of the distinct keys costs less than sorting them.
	if estimate := filter.Cardinality(); estimate < float64(len(keyHashes))/2 {
		filter = buildKeyFilter(keyHashes, bitsPerKey*(int(estimate)+1))
	}
	var encoded bytes.Buffer
	_, err := blobloom.Dump(&encoded, filter, "")
	return encoded.Bytes(), err
}

// MayContainKey queries a verified result of EncodeKeyFilter.
func MayContainKey(encoded, key []byte) bool { return mayContainKey(encoded, hashKey(key)) }

// mayContainKey queries a verified result of encodeKeyFilter.
func mayContainKey(encoded []byte, keyHash uint32) bool {
	if len(encoded) == 0 {
		return false
	}
	loader, err := blobloom.NewLoader(bytes.NewReader(encoded))
	if err != nil {
		return true
	}
	filter, err := loader.Load(nil)
	return err != nil || filter.Has(widenKeyHash(keyHash))
}
