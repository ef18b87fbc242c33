package store

import (
	"bytes"
	"errors"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// ReadLastBlock returns the bytes before end that share its file block. The next flush writes them again, and a power
// loss during that write may destroy them, so a checkpoint at end keeps this copy for OpenCheckpoint.
func (s *Store) ReadLastBlock(end Position) ([]byte, error) {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	v, err := s.getViewAt(end, end)
	if err != nil {
		return nil, err
	}
	s.mutex.RLock()
	writtenBytes := v.buffer.start
	s.mutex.RUnlock()
	fileEnd := end.Byte - v.start.Byte
	blockStart := vfs.AlignDown(fileEnd)
	block := make([]byte, fileEnd-blockStart)
	cachedBytes := 0
	if vfs.AlignDown(writtenBytes) == blockStart {
		cachedBytes = copy(block, v.lastBlock)
	}
	_, err = v.readAt(block[cachedBytes:], blockStart+uint64(cachedBytes))
	return block, err
}

// OpenCheckpoint is Open for a checkpoint that has the result of ReadLastBlock(extent.End), or nil in its place,
// and that of FirstFrameHash. firstOffset is the log's, which precedes extent if the store has evicted records.
func (d *Directory) OpenCheckpoint(name Name, extent Extent, firstOffset uint64, lastBlock []byte, firstFrameHash uint64) (*Store, error) {
	s, err := d.openStore(name, extent, lastBlock, firstFrameHash)
	if err != nil {
		return nil, err
	}
	s.firstOffset = min(firstOffset, extent.Start.Offset)
	// A log must open on a full disk. The next EvictBefore tries again.
	_ = s.updateStartMarker(extent.Start)
	active := s.getActive()
	if extent.End.Byte <= active.start.Byte {
		return s, nil
	}
	if !active.isLastBlock(lastBlock, extent.End) {
		// Without a copy, the block must not be written again.
		s.beginSegment()
	} else if active.end == extent.End {
		// The next flush then does not depend on a read.
		active.lastBlock = make([]byte, len(lastBlock))
		active.lastBlock, _ = active.data.readAt(active.lastBlock, vfs.AlignDown(active.buffer.start))
	}
	return s, nil
}

func (s *segment) isLastBlock(lastBlock []byte, end Position) bool {
	return uint64(len(lastBlock)) == (end.Byte-s.start.Byte)%vfs.BlockBytes
}

// restoreLastBlock undoes what a torn write did to the block that holds durable. The next sync makes that durable, and
// until then the checkpoint keeps lastBlock.
func (s *segment) restoreLastBlock(durable Position, fileEnd uint64, lastBlock []byte) error {
	// The copy may be that of the file before its conversion, and nothing is appended after it.
	if len(lastBlock) == 0 || s.salt.isConverted() || !s.isLastBlock(lastBlock, durable) {
		return nil
	}
	blockStart := vfs.AlignDown(durable.Byte - s.start.Byte)
	stored, err := s.data.readAt(make([]byte, len(lastBlock)), blockStart)
	if err != nil || len(stored) < len(lastBlock) || bytes.Equal(stored, lastBlock) {
		return err
	}
	// Valid frames stay: they are a repair of what was copied, or another history, which checkHistory reports.
	if end, err := s.scanUpTo(durable, fileEnd); end.Byte >= durable.Byte || !errors.Is(err, ErrCorrupt) {
		return ignoreCorrupt(err)
	}
	s.writeCount++
	return s.data.overwriteBlocks(lastBlock, blockStart)
}
