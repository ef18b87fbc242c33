package wal

// This file lets a frame record what its trailer replaces. A block that still has those contents proves that the write
// never completed, so a tear differs from the erasure of later frames.

import (
	"bytes"
	"crypto/rand"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// fillerMarkBytes of each pre-written block are random.
const fillerMarkBytes = 16

// newFiller returns blocks that no damage produces.
func newFiller(sizeBytes int) []byte {
	filler := vfs.NewAlignedBuffer(sizeBytes)
	for block := range slices.Chunk(filler, vfs.BlockBytes) {
		_, _ = rand.Read(block[:fillerMarkBytes]) // It never fails.
	}
	return filler
}

// computeBlockChecksum returns 0 for a block of equal bytes, apart from a few at its start, because an erasure can
// produce that too.
func computeBlockChecksum(block []byte) uint64 {
	rest := block[fillerMarkBytes/2:]
	if bytes.Equal(rest[1:], rest[:len(rest)-1]) {
		return 0
	}
	return xxh3.Hash(block)
}

// recordBlocks states that the file holds the whole blocks at offset.
func (s *segment) recordBlocks(blocks []byte, offset int64) {
	if missingCount := int(s.capacityBytes/vfs.BlockBytes) - len(s.blockChecksums); missingCount > 0 {
		s.blockChecksums = append(s.blockChecksums, make([]uint64, missingCount)...)
	}
	for index := int(offset / vfs.BlockBytes); index < len(s.blockChecksums) && len(blocks) > 0; index++ {
		s.blockChecksums[index] = computeBlockChecksum(blocks[:vfs.BlockBytes])
		blocks = blocks[vfs.BlockBytes:]
	}
}

func (s *segment) isScanned() bool { return s.scannedBytes >= s.capacityBytes }

// scanNextBlocks records as many blocks from scannedBytes on as fit into buffer.
func (s *segment) scanNextBlocks(buffer []byte) error {
	blocks := buffer[:min(int64(len(buffer)), s.capacityBytes-s.scannedBytes)]
	count, err := vfs.ReadAroundDamage(s.file, blocks, s.scannedBytes, func(int64) {})
	if err != nil {
		return err
	}
	clear(blocks[count:])
	s.recordBlocks(blocks, s.scannedBytes)
	s.scannedBytes += int64(len(blocks))
	return nil
}

// scanRemainingBlocks records the blocks of segments that the replay has not read.
func scanRemainingBlocks(segments []*segment) error {
	var buffer []byte
	for _, s := range segments {
		for !s.isScanned() {
			if buffer == nil {
				buffer = vfs.NewAlignedBuffer(scanWindowBytes)
			}
			if err := s.scanNextBlocks(buffer); err != nil {
				return err
			}
		}
	}
	return nil
}

// getBlockChecksum returns 0 if the contents at offset are unknown.
func (s *segment) getBlockChecksum(offset int64) uint64 {
	if index := int(offset / vfs.BlockBytes); index < len(s.blockChecksums) {
		return s.blockChecksums[index]
	}
	return 0
}

// writeBlocks writes whole blocks at offset.
func (s *segment) writeBlocks(blocks []byte, offset int64) error {
	s.recordBlocks(blocks, offset)
	_, err := s.file.WriteAt(blocks, offset)
	return err
}

// isUnwrittenTrailer reports whether block, which was read at offset, is the one that h's trailer should have replaced.
// h may be nil.
func (h *frameHeader) isUnwrittenTrailer(block []byte, offset int64) bool {
	return h != nil && h.replacedChecksum != 0 && offset == h.computeEnd() &&
		computeBlockChecksum(block) == h.replacedChecksum
}
