package store

import (
	"fmt"

	"github.com/saltmarsh/weir/internal/vfs"
)

const (
	// bulkReadBytes is the size of a query from which it bypasses the page cache.
	bulkReadBytes = 256 << 10
	// alignmentBytes is the most of a buffer that aligning a direct read leaves unused.
	alignmentBytes = 3 * vfs.BlockBytes
	// readHintCount is the number of sequential readers of one log that need no seek.
	readHintCount = 4
)

// readFramesInBulk is readFrames for a caller that passes over much of a segment once. It reads with direct I/O,
// because filling the page cache costs more than the read and displaces the indexes. The frames need not begin
// at the start of buffer.
func (s *segment) readFramesInBulk(from Position, limit uint64, buffer []byte, visit frameVisitor) (frames []byte, end Position, stopped bool, err error) {
	fileOffset := from.Byte - s.start.Byte
	s.store.mutex.RLock()
	high := min(s.buffer.start, limit-s.start.Byte)
	s.store.mutex.RUnlock()
	if high <= fileOffset || len(buffer) <= alignmentBytes {
		return s.readFrames(from, limit, buffer, visit)
	}
	low, blocks := alignDown(fileOffset), vfs.AlignBuffer(buffer)
	data, err := s.direct.readAt(blocks[:min(uint64(len(blocks)), alignUp(high)-low)], low)
	data = data[min(fileOffset-low, uint64(len(data))):min(high-low, uint64(len(data)))]
	if err != nil || getFrameSize(data) > uint64(len(data)) {
		// The first frame is large, partly buffered or damaged.
		return s.readFrames(from, limit, buffer, visit)
	}
	if end, stopped, err = visitFrames(data, from, visit); err != nil {
		err = fmt.Errorf("%s: %w", s.data.path, err)
	}
	return data[:end.Byte-from.Byte], end, stopped, err
}

// addReadHint records the start of the frame at which a bulk read ended, where the next one will begin.
func (s *Store) addReadHint(start Position, v view) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if v.truncationCount == s.truncationCount {
		s.readHints = append(s.readHints[max(len(s.readHints)-readHintCount+1, 0):], start)
	}
}
