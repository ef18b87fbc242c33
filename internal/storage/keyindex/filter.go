package keyindex

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"

	"github.com/FastFilter/xorfilter"

	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// filterHeaderBytes is the size of the fields that BinaryFuse.Save writes before the fingerprints. The last is their count.
const filterHeaderBytes = 28

// filter is a binary fuse filter of a partition's hash prefixes. It admits one absent key in 65,536, or all if fuse is nil.
type filter struct{ fuse *xorfilter.BinaryFuse[uint16] }

func (f filter) admitsHash(hash *sequencer.KeyHash) bool {
	return f.fuse == nil || f.fuse.Contains(getHashPrefix(hash))
}

// encodeFilter returns nothing if the construction fails, which keys that were chosen for it can cause.
func encodeFilter(builder *xorfilter.BinaryFuseBuilder, sortedPrefixes []uint64) []byte {
	prefixes := slices.Compact(sortedPrefixes)
	fuse, err := xorfilter.BuildBinaryFuse[uint16](builder, prefixes)
	if err != nil || slices.ContainsFunc(prefixes, func(prefix uint64) bool { return !fuse.Contains(prefix) }) {
		return nil
	}
	var encoded bytes.Buffer
	if fuse.Save(&encoded) != nil {
		return nil
	}
	return encoded.Bytes()
}

// decodeFilter checks the sizes, which the library trusts. The result does not refer to encoded.
func decodeFilter(encoded []byte) (filter, error) {
	if len(encoded) == 0 {
		return filter{}, nil
	}
	if len(encoded) < filterHeaderBytes || len(encoded) != filterHeaderBytes+2*int(byteOrder.Uint32(encoded[filterHeaderBytes-4:])) {
		return filter{}, fmt.Errorf("%w: sizeBytes=%d of a filter differs from its header", ErrCorrupt, len(encoded))
	}
	fuse, err := xorfilter.LoadBinaryFuse[uint16](bytes.NewReader(encoded))
	if err != nil {
		return filter{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	length, count := uint64(fuse.SegmentLength), uint64(fuse.SegmentCount)
	if bits.OnesCount64(length) != 1 || uint64(fuse.SegmentLengthMask) != length-1 || count == 0 ||
		uint64(fuse.SegmentCountLength) != count*length || uint64(len(fuse.Fingerprints)) != (count+2)*length {
		return filter{}, fmt.Errorf("%w: invalid filter: segmentLength=%d segmentCount=%d", ErrCorrupt, length, count)
	}
	return filter{fuse}, nil
}
