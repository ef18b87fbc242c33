package store

import (
	"slices"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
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
func (s *segment) readFramesInBulk(
	from Position, limit uint64, buffer []byte, visit frameVisitor,
) (frames []byte, end Position, stopped bool, err error) {
	return s.readFramesDirectly(s.direct.readAt, from, limit, buffer, visit)
}

// queryFramesInBulk is readFramesInBulk for clients, whose number and pace nothing else limits.
func (s *segment) queryFramesInBulk(
	from Position, limit uint64, buffer []byte, visit frameVisitor,
) (frames []byte, end Position, stopped bool, err error) {
	return s.readFramesDirectly(s.readForClient, from, limit, buffer, visit)
}

// readForClient is direct.readAt in requests that each wait for the disk scheduler.
func (s *segment) readForClient(buffer []byte, offset uint64) ([]byte, error) {
	directory := s.store.directory
	count := 0
	for request := range slices.Chunk(buffer, directory.options.Scheduler.RequestBytes()) {
		var data []byte
		err := directory.runScheduled(iosched.ClientRead, len(request), func() (err error) {
			data, err = s.direct.readAt(request, offset+uint64(count))
			return err
		})
		count += len(data)
		if err != nil || len(data) < len(request) {
			return buffer[:count], err
		}
	}
	return buffer, nil
}

func (s *segment) readFramesDirectly(
	readAt func([]byte, uint64) ([]byte, error), from Position, limit uint64, buffer []byte, visit frameVisitor,
) (frames []byte, end Position, stopped bool, err error) {
	fileOffset := from.Byte - s.start.Byte
	s.store.mutex.RLock()
	high := min(s.buffer.start, limit-s.start.Byte)
	s.store.mutex.RUnlock()
	if high <= fileOffset || len(buffer) <= alignmentBytes {
		return s.readFrames(from, limit, buffer, visit)
	}
	low := vfs.AlignDown(fileOffset)
	blocks := vfs.AlignBuffer(buffer)
	data, err := readAt(blocks[:min(uint64(len(blocks)), vfs.AlignUp(high)-low)], low)
	data = data[min(fileOffset-low, uint64(len(data))):min(high-low, uint64(len(data)))]
	if err != nil || getFrameSize(data) > uint64(len(data)) {
		// The first frame is large, partly buffered or damaged.
		return s.readFrames(from, limit, buffer, visit)
	}
	end, stopped, err = s.visitStoredFrames(data, from, visit)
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
