package keyindex

// A key file is a sequence of partitions in hash order, and a footer. Integers are little-endian.
//
//	partition  blocks, block index, filter, zeros up to a multiple of vfs.BlockBytes
//	block      up to blockKeyCount keys as sequencer.AppendKey encodes them; one for each vfs.BlockBytes
//	index      the first hash of each block
//	footer     partition table, trailer; it ends the file at a multiple of vfs.BlockBytes
//
// Each of these is a section, which its checksum follows. A partition that the footer follows may share its last disk block.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	formatVersion = 1
	checksumBytes = 8
	hashBytes     = len(sequencer.KeyHash{})
	keyBytes      = sequencer.EncodedKeyBytes
	blockKeyCount = (vfs.BlockBytes - checksumBytes) / keyBytes
	// maxPartitionKeyCount bounds the memory of a writer, which builds the filter of a partition at once.
	maxPartitionKeyCount = 1024 * blockKeyCount
	// maxFilterBytes is above the size of every filter of maxPartitionKeyCount keys.
	maxFilterBytes = 4 * maxPartitionKeyCount
	// transferBytes is the size of sequential requests. It is the lowest result of iosched.Scheduler.RequestBytes.
	transferBytes = 256 << 10
)

var (
	byteOrder           = binary.LittleEndian
	partitionEntryBytes = int64(binary.Size(partition{}))
	trailerBytes        = int64(binary.Size(trailer{}))
)

// Range is the record offsets [Start, End).
type Range struct{ Start, End uint64 }

func (r Range) containsOffset(offset uint64) bool { return offset >= r.Start && offset < r.End }

// identity is what a file's checksums bind it to.
type identity struct {
	Log   ids.LogID
	Nonce uint64
	Range
}

// partition is an entry of the partition table.
type partition struct {
	FirstHash   sequencer.KeyHash
	FileOffset  int64
	KeyCount    uint32
	FilterBytes uint32
}

// trailer has the version last, so that its distance from the file's end is the same in every version.
type trailer struct {
	Identity identity
	// LastKey is the key with the highest offset, or zeros.
	LastKey        [keyBytes]byte
	PartitionCount uint32
	Version        uint32
}

type footer struct {
	partitions []partition
	lastKey    sequencer.Key
	keyCount   uint64
	fileBytes  int64
}

// section is a part of a file, without the checksum that follows it.
type section struct{ fileOffset, sizeBytes int64 }

func (s section) getEnd() int64 { return s.fileOffset + s.sizeBytes + checksumBytes }

func (p partition) countBlocks() int { return (int(p.KeyCount) + blockKeyCount - 1) / blockKeyCount }

func (p partition) locateBlock(blockIndex int) section {
	keyCount := min(int(p.KeyCount)-blockIndex*blockKeyCount, blockKeyCount)
	return section{p.FileOffset + int64(blockIndex)*vfs.BlockBytes, int64(keyCount * keyBytes)}
}

func (p partition) locateIndex() section {
	return section{p.locateBlock(p.countBlocks() - 1).getEnd(), int64(p.countBlocks() * hashBytes)}
}

func (p partition) locateFilter() section {
	return section{p.locateIndex().getEnd(), int64(p.FilterBytes)}
}

func (id identity) computeChecksum(data []byte, fileOffset int64) uint64 {
	seed := make([]byte, 0, 48)
	for _, field := range [...]uint64{formatVersion, uint64(id.Log), id.Nonce, id.Start, id.End, uint64(fileOffset)} {
		seed = byteOrder.AppendUint64(seed, field)
	}
	return xxh3.HashSeed(data, xxh3.Hash(seed))
}

// verifySection returns the contents of s. data begins at s.fileOffset and includes the checksum.
func (id identity) verifySection(data []byte, s section) ([]byte, error) {
	if byteOrder.Uint64(data[s.sizeBytes:]) != id.computeChecksum(data[:s.sizeBytes], s.fileOffset) {
		return nil, fmt.Errorf("%w: checksum mismatch: fileOffset=%d sizeBytes=%d", ErrCorrupt, s.fileOffset, s.sizeBytes)
	}
	return data[:s.sizeBytes], nil
}

// decodeKey decodes the key at keyIndex of a block, which cannot fail.
func decodeKey(block []byte, keyIndex int) sequencer.Key {
	key, _ := sequencer.DecodeKey(block[keyIndex*keyBytes:][:keyBytes])
	return key
}

func getHashPrefix(hash *sequencer.KeyHash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

func compareHashes(a, b *sequencer.KeyHash) int {
	if order := cmp.Compare(getHashPrefix(a), getHashPrefix(b)); order != 0 {
		return order
	}
	return bytes.Compare(a[8:], b[8:])
}

// CompareKeys is the order in which Set.WriteFile takes keys.
func CompareKeys(a, b sequencer.Key) int { return compareHashes(&a.Hash, &b.Hash) }
