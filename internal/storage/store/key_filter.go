package store

import (
	"bytes"
	"slices"

	"github.com/FastFilter/xorfilter"
)

// encodeKeyFilter returns a binary fuse filter of the keys' hashes, which takes about 9 bits per distinct key and accepts one
// absent key in 256. It is empty without keys.
func encodeKeyFilter(keys []keyEntry) ([]byte, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	hashes := make([]uint64, len(keys))
	for index, key := range keys {
		hashes[index] = uint64(key.keyHash())
	}
	slices.Sort(hashes)
	filter, err := xorfilter.PopulateBinaryFuse8(slices.Compact(hashes))
	if err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	err = filter.Save(&encoded)
	return encoded.Bytes(), err
}

// mayContainKey queries a verified result of encodeKeyFilter.
func mayContainKey(encoded []byte, keyHash uint32) bool {
	if len(encoded) == 0 {
		return false
	}
	filter, err := xorfilter.LoadBinaryFuse8(bytes.NewReader(encoded))
	return err != nil || filter.Contains(uint64(keyHash))
}
