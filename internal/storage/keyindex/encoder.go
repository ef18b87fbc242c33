package keyindex

import (
	"encoding/binary"
	"fmt"
	"io"
	"iter"

	"github.com/FastFilter/xorfilter"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// encoder produces a key file. Its memory is that of one partition, and of the partition table.
type encoder struct {
	identity          identity
	partitionKeyCount int
	output            io.Writer
	fileOffset        int64
	// err is the first error of output, after which nothing is written.
	err error

	partitions []partition
	lastKey    sequencer.Key
	// block, index and prefixes belong to the last partition. It is complete if prefixes is empty.
	block, index  []byte
	prefixes      []uint64
	filterBuilder xorfilter.BinaryFuseBuilder
}

var zeroBlock [vfs.BlockBytes]byte

// encodeFile writes the file of keys, and of those with equal hashes only the one with the highest offset.
func (e *encoder) encodeFile(keys iter.Seq2[sequencer.Key, error]) error {
	var pending sequencer.Key
	for key, err := range keys {
		if err != nil {
			return err
		}
		order := compareHashes(&key.Hash, &pending.Hash)
		if order < 0 || key.Hash == (sequencer.KeyHash{}) || !e.identity.containsOffset(key.Offset) {
			return fmt.Errorf("%w: key is unsorted, zero or out of range: hash=%x previousHash=%x offset=%d range=%v",
				ErrInvalidArgument, key.Hash, pending.Hash, key.Offset, e.identity.Range)
		}
		if order > 0 {
			e.addKey(&pending)
		}
		if order > 0 || key.Offset > pending.Offset {
			pending = key
		}
		if e.err != nil {
			return e.err
		}
	}
	e.addKey(&pending)
	e.finishPartition()
	e.writeFooter()
	return e.err
}

// addKey ignores the zero key.
func (e *encoder) addKey(key *sequencer.Key) {
	if key.Hash == (sequencer.KeyHash{}) {
		return
	}
	if len(e.block) == 0 {
		e.writePadding(0)
		e.index = append(e.index, key.Hash[:]...)
	}
	if len(e.prefixes) == 0 {
		e.partitions = append(e.partitions, partition{FirstHash: key.Hash, FileOffset: e.fileOffset})
	}
	if key.Offset >= e.lastKey.Offset {
		e.lastKey = *key
	}
	e.block = sequencer.AppendKey(e.block, key)
	e.prefixes = append(e.prefixes, getHashPrefix(&key.Hash))
	if len(e.block) == blockKeyCount*keyBytes {
		e.finishBlock()
	}
	if len(e.prefixes) == e.partitionKeyCount {
		e.finishPartition()
	}
}

func (e *encoder) finishBlock() {
	if len(e.block) > 0 {
		e.writeSection(e.block)
		e.block = e.block[:0]
	}
}

func (e *encoder) finishPartition() {
	if len(e.prefixes) == 0 {
		return
	}
	e.finishBlock()
	e.writeSection(e.index)
	encodedFilter := encodeFilter(&e.filterBuilder, e.prefixes)
	e.writeSection(encodedFilter)
	current := &e.partitions[len(e.partitions)-1]
	current.KeyCount = uint32(len(e.prefixes))
	current.FilterBytes = uint32(len(encodedFilter))
	e.index = e.index[:0]
	e.prefixes = e.prefixes[:0]
}

func (e *encoder) writeFooter() {
	// binary.Append fails only for a type of variable size.
	table, _ := binary.Append(nil, byteOrder, e.partitions)
	encodedTrailer, _ := binary.Append(nil, byteOrder, trailer{
		Identity: e.identity, LastKey: [keyBytes]byte(sequencer.AppendKey(nil, &e.lastKey)),
		PartitionCount: uint32(len(e.partitions)), Version: formatVersion,
	})
	e.writePadding(int64(len(table) + len(encodedTrailer) + 2*checksumBytes))
	e.writeSection(table)
	e.writeSection(encodedTrailer)
}

// writePadding makes the next followingBytes end at a multiple of vfs.BlockBytes.
func (e *encoder) writePadding(followingBytes int64) {
	end := e.fileOffset + followingBytes
	e.writeBytes(zeroBlock[:vfs.AlignUp(end)-end])
}

func (e *encoder) writeSection(data []byte) {
	checksum := e.identity.computeChecksum(data, e.fileOffset)
	e.writeBytes(data)
	e.writeBytes(byteOrder.AppendUint64(nil, checksum))
}

func (e *encoder) writeBytes(data []byte) {
	if e.err == nil {
		_, e.err = e.output.Write(data)
	}
	e.fileOffset += int64(len(data))
}
