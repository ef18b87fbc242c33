package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// hashSearchBytes is how far before a checkpoint's end Open looks for the header of its last frame.
const hashSearchBytes = 16 << 10

// recoverSegments finds the end of each segment, given that the stream is durable up to durable.
func (s *Store) recoverSegments(durable Position, lastBlock []byte) error {
	all := s.segments
	for i, current := range all {
		hasSuccessor := i+1 < len(all)
		if hasSuccessor {
			// A missing index under the checkpoint is noticed, and rebuilt, when it is first read.
			if next := all[i+1].start; next.Byte <= durable.Byte || current.isSealedAt(next) {
				current.setEnd(next)
				current.isSealed = true
				continue
			}
		}
		// recoverActive may append a segment. It takes the successor's element, because a copy for each would take quadratic time.
		s.segments = all[: i+1 : min(i+2, len(all))]
		if !hasSuccessor {
			return s.recoverActive(durable, Position{}, lastBlock)
		}
		successor := all[i+1]
		err := s.recoverActive(durable, successor.start, lastBlock)
		isConnected := err == nil && current.end == successor.start
		if !isConnected {
			s.segments = slices.Clone(s.segments)
		}
		all[i+1] = successor
		if err != nil {
			s.segments = all
			return err
		} else if isConnected {
			continue
		}
		for _, unconnected := range all[i+1:] {
			s.unconnected = append(s.unconnected, unconnected.segmentName)
		}
		break
	}
	return nil
}

func (s *segment) isSealedAt(end Position) bool {
	_, err := s.readSection(end, summarySection)
	return err == nil
}

// endsSealedAt reports whether s is sealed at end, and its file reaches end and has no frame there.
func (s *segment) endsSealedAt(end Position, fileEnd uint64) bool {
	if end.Byte <= s.start.Byte || end.Byte > fileEnd || !s.isSealedAt(end) {
		return false
	}
	hasFrame, err := s.hasFrameAt(end, fileEnd)
	return err == nil && !hasFrame
}

// recoverActive finds the end of the last segment, at or before next unless that is zero. It reads only the frames beyond
// durable and the import mark, so its cost does not depend on the segment's length. If the file does not reach
// durable, or ends there and is sealed, it closes the segment there and begins another.
func (s *Store) recoverActive(durable, next Position, lastBlock []byte) error {
	limit := cmp.Or(next.Byte, math.MaxUint64)
	active := s.getActive()
	if active.salt == missingSalt && durable.Byte > active.start.Byte {
		active.setEnd(durable)
		s.beginSegment()
		return nil
	}
	active.isEndUnknown = true
	defer func() { active.isEndUnknown = false }()
	fileSize, err := active.data.getSize()
	if err != nil {
		return err
	}
	s.indexer = indexer{}
	s.marks = nil
	fileEnd := active.start.Byte + fileSize
	// While the buffer is empty and at the end of the file, all reads go to the file.
	active.buffer = writeBuffer{start: fileSize, end: fileSize}
	marked, hasMark := active.readImportMark(min(fileEnd, limit))
	// The empty successor of a sealed segment has no file. The index must stay, because no rebuild passes damage.
	isSealed := !hasMark && !s.isInspection && active.endsSealedAt(durable, fileEnd)
	if !hasMark && !s.isInspection && !isSealed {
		if err := active.sealed.shrink(0); err != nil {
			return err
		}
	}
	if fileEnd < durable.Byte {
		active.setEnd(durable)
		s.beginSegment()
		return nil
	}
	if durable.Byte > active.start.Byte {
		if err := active.restoreLastBlock(durable, fileEnd, lastBlock); err != nil {
			return err
		}
		if err := active.checkHistory(durable, fileEnd); err != nil {
			return err
		}
		active.end = durable
		active.recentStart = durable
	}
	if isSealed {
		active.setEnd(durable)
		active.isSealed = true
		s.beginSegment()
		return nil
	}
	if hasMark && marked.Byte > active.end.Byte {
		active.end = marked
		active.recentStart = marked
	}
	hasSeal, err := s.scanUnindexedFrames(next, fileEnd)
	if err != nil {
		return err
	}
	active.buffer = writeBuffer{start: active.end.Byte - active.start.Byte, end: active.end.Byte - active.start.Byte}
	if hasSeal {
		s.beginSegment()
	}
	return nil
}

// scanUnindexedFrames extends the active segment over the valid frames after its end, and keeps any bytes after those.
func (s *Store) scanUnindexedFrames(next Position, fileEnd uint64) (hasSeal bool, err error) {
	active := s.getActive()
	hasBytes, err := active.hasBytesAfter(active.end.Byte, fileEnd)
	if !hasBytes || err != nil {
		return false, err
	}
	isLinked := active.end.Byte > 0 || active.salt != noSalt || s.FirstFrameHash() != 0
	if !isLinked {
		isLinked, err = s.isFirstRunLinked(next)
	}
	if isLinked && err == nil {
		_, err = active.scan(active.end, min(fileEnd, cmp.Or(next.Byte, fileEnd)), func(_ Position, f frame) bool {
			tail := s.extendIndex(f, noSalt)
			s.publishIndex(&tail)
			if !s.isInspection {
				s.maybeWriteBlock()
			}
			// The previous process may not have synced the frame.
			active.writeCount++
			hasSeal = f.kind() == kindSeal
			return true
		})
	}
	err = ignoreCorrupt(err)
	if err != nil {
		return false, err
	}
	hasBytes, err = active.hasBytesAfter(active.end.Byte, fileEnd)
	if hasBytes {
		active.keptBytes.Store(fileEnd - active.start.Byte)
	}
	return hasSeal, err
}

// checkHistory returns ErrDiverged if the file has valid frames that pass durable without containing it.
func (s *segment) checkHistory(durable Position, fileEnd uint64) error {
	buffer := acquireScratchBuffer()
	sizeBytes := min(durable.Byte-s.start.Byte, hashSearchBytes)
	defer buffer.release()
	data, err := s.data.readAt(buffer.resize(sizeBytes), durable.Byte-s.start.Byte-sizeBytes)
	if err != nil || s.hasLastFrameHeader(data, durable.Byte-sizeBytes, durable) {
		return err
	}
	// The last frame is large, damaged or of another history.
	end, err := s.scanUpTo(durable, fileEnd)
	if end.Byte >= durable.Byte && end != durable {
		return fmt.Errorf("%s: %w: the frames do not contain position %+v", s.data.path, ErrDiverged, durable)
	} else if errors.Is(err, ErrCorrupt) {
		return nil
	}
	return err
}

// hasLastFrameHeader reports whether data, the file's bytes from streamByte on, has the hash and size of the frame that ends at end.
func (s *segment) hasLastFrameHeader(data []byte, streamByte uint64, end Position) bool {
	for index := len(data) - frameHeaderSize; index >= 0; index-- {
		header, startByte := frame(data[index:]), streamByte+uint64(index)
		if startByte+getFrameSize(header) == end.Byte && header.hash()^s.salt.computeMask(startByte) == end.Hash {
			return true
		}
	}
	return false
}

// scanUpTo verifies the frames from an indexed position before the file block of durable up to durable, and
// returns their end.
func (s *segment) scanUpTo(durable Position, fileEnd uint64) (Position, error) {
	lastBlockByte := s.start.Byte + vfs.AlignDown(durable.Byte-1-s.start.Byte)
	return s.scan(s.readBlocks(lastBlockByte, func(int) bool { return false }).end, fileEnd,
		func(start Position, _ frame) bool { return start.Byte < durable.Byte })
}
