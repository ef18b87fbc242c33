package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// No checkpoint covers imported frames before their snapshot is installed. So that Open need not read them again, the
// .idx file of the active segment holds an import mark: a position and a checksum, written once the frames before
// the position are durable. As an index, such a file is invalid.

// importMark is a mark that waits for the sync of its frames.
type importMark struct {
	segment         *segment
	position        Position
	truncationCount uint64
}

func (s *segment) encodeImportMark(position Position) []byte {
	checksum := s.getSectionSeed(position, sectionCount)
	return binary.LittleEndian.AppendUint64(AppendPosition(nil, position), checksum)
}

// planImportMark returns a mark for the written frames, if enough were imported since the last. It requires mutex.
func (s *Store) planImportMark() (mark importMark, isNeeded bool) {
	if s.unmarkedImportBytes.Load() < maxRecentBlocks*s.directory.options.BlockBytes {
		return importMark{}, false
	}
	s.unmarkedImportBytes.Store(0)
	active := s.getActive()
	// The next write repeats the file's last block, and a power loss can destroy it then.
	stableEndByte := active.start.Byte + vfs.AlignDown(active.buffer.start)
	for _, position := range slices.Backward(s.marks) {
		if position.Byte <= stableEndByte {
			return importMark{active, position, s.truncationCount}, position != active.start
		}
	}
	return importMark{}, false
}

// writeImportMark ignores a failure, which only costs the next Open time.
func (s *Store) writeImportMark(mark importMark) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.mutex.RLock()
	isCurrent := !s.isClosed && mark.segment == s.getActive() && mark.truncationCount == s.truncationCount
	s.mutex.RUnlock()
	if isCurrent {
		_ = mark.segment.sealed.writeAt(mark.segment.encodeImportMark(mark.position), 0)
		mark.segment.hasUnsyncedIndex.Store(true)
	}
}

// readImportMark returns the marked position, provided that a frame verifies there and ends by stream byte fileEnd.
func (s *segment) readImportMark(fileEnd uint64) (position Position, isValid bool) {
	// A read error means that there is no mark.
	data, _ := s.sealed.readAt(make([]byte, PositionSize+checksumSize), 0)
	position, err := DecodePosition(data)
	if err != nil || !bytes.Equal(data, s.encodeImportMark(position)) || position.Byte >= fileEnd {
		return Position{}, false
	}
	_, err = s.scan(position, fileEnd, func(Position, frame) bool { return false })
	return position, err == nil
}
