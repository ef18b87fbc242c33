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

func buildKeyFilter(keys []keyEntry, distinctCount int) *blobloom.Filter {
	filter := blobloom.New(uint64(filterBitsPerKey*distinctCount), filterHashCount)
	for _, key := range keys {
		filter.Add(widenKeyHash(key.keyHash()))
	}
	return filter
}

// encodeKeyFilter returns a blocked Bloom filter of the keys' hashes. It is empty without keys.
func encodeKeyFilter(keys []keyEntry) ([]byte, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	filter := buildKeyFilter(keys, len(keys))
	// An estimate of the distinct keys costs less than sorting them.
	if estimate := filter.Cardinality(); estimate < float64(len(keys))/2 {
		filter = buildKeyFilter(keys, int(estimate)+1)
	}
	var encoded bytes.Buffer
	_, err := blobloom.Dump(&encoded, filter, "")
	return encoded.Bytes(), err
}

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
