package store

// This file identifies the first frame of a stream. All streams begin at the zero Position, so the hash chain alone
// accepts another log's frames there, which a lost or misdirected write can leave.

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// ErrUnlinkedFirstFrames accompanies ErrCorrupt for valid frames at the start of a stream that may be those of another log.
var ErrUnlinkedFirstFrames = errors.New("no hash links the log to the frames")

// FirstFrameHash returns the hash of the frame at the zero Position, for a checkpoint, or 0 if it is unknown.
func (s *Store) FirstFrameHash() uint64 { return s.firstFrameHash.Load() }

// isForeignFirstFrame reports whether header, at position start, contradicts FirstFrameHash.
func (s *Store) isForeignFirstFrame(start Position, header frame) bool {
	if start.Byte != 0 {
		return false
	}
	expectedHash := s.FirstFrameHash()
	return expectedHash != 0 && header.hash() != expectedHash
}

// MayFollowForeignFrames reports whether Verify can have reached position through the frames of another log.
func (s *Store) MayFollowForeignFrames(position Position) bool {
	v, err := s.getViewAt(position, position)
	return err == nil && v.start.Byte == 0 && v.salt == noSalt && position.Byte > 0 && s.FirstFrameHash() == 0
}

// visitStoredFrames is visitFrames for data that was read from s and holds at least one whole frame.
func (s *segment) visitStoredFrames(data []byte, from Position, visit frameVisitor) (end Position, stopped bool, err error) {
	if first := getFirstFrame(data); s.salt == noSalt && s.store.isForeignFirstFrame(from, first) {
		end = from
		err = cmp.Or(first.verify(from),
			fmt.Errorf("%w: first frame has hash=%x, expected %x", ErrCorrupt, first.hash(), s.store.FirstFrameHash()))
	} else {
		end, stopped, err = visitFrames(data, from, s.salt, visit)
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", s.data.path, err)
	}
	return end, stopped, err
}

// RecoverFirstFrameHash sets an unknown FirstFrameHash if the hash chain links the first frame to the end of its index
// block. It reads in class.
func (s *Store) RecoverFirstFrameHash(class iosched.Class) {
	v, err := s.getViewAt(Position{}, s.Extent().End)
	if err != nil || v.limit == 0 || s.FirstFrameHash() != 0 {
		return
	}
	x, err := s.loadIndex(class, v, summarySection)
	if err != nil {
		return
	}
	blockEnd := v.end
	if len(x.starts) > 1 {
		blockEnd = x.starts[1]
	}
	var hash uint64
	var end Position
	err = s.directory.runScheduled(class, int(blockEnd.Byte), func() (err error) {
		end, err = v.scan(v.start, blockEnd.Byte, func(_ Position, f frame) bool {
			hash = cmp.Or(hash, f.hash())
			return true
		})
		return err
	})
	if err == nil && end == blockEnd {
		s.firstFrameHash.CompareAndSwap(0, hash)
	}
}

// RefuseUnlinkedFirstFrames makes queries fail with ErrUnlinkedFirstFrames on a hash chain from the zero Position that
// breaks within its index block, while FirstFrameHash is unknown. After RecordDamage for that break they succeed again,
// because the frames may be the only copy of intact records. It must precede all queries.
func (s *Store) RefuseUnlinkedFirstFrames() { s.refusesUnlinkedFirstFrames = true }

// MayEndInForeignFrames reports whether the stream ends in its first segment, before further data of its files.
func (s *Store) MayEndInForeignFrames() (bool, error) {
	s.writeMutex.Lock()
	name, end, hasUnconnected := s.getActive().segmentName, s.getActive().end, len(s.unconnected) > 0
	s.writeMutex.Unlock()
	if name.start.Byte > 0 || name.salt != noSalt || end.Byte == 0 {
		return false, nil
	}
	hasData, err := s.hasDataAfter(name, end.Byte)
	return hasData || hasUnconnected, err
}

// HasFirstFrameOf reports whether chunk, which has verified frames from the zero Position, agrees with FirstFrameHash.
func (s *Store) HasFirstFrameOf(chunk Chunk) bool {
	return !s.isForeignFirstFrame(chunk.Start, chunk.Frames)
}

// checkFirstFrames applies RefuseUnlinkedFirstFrames to the frame at position.
func (s *Store) checkFirstFrames(position Position) error {
	blockBytes := s.directory.options.BlockBytes
	if !s.refusesUnlinkedFirstFrames || position.Byte >= blockBytes || s.FirstFrameHash() != 0 {
		return nil
	}
	v, err := s.getViewAt(position, s.Extent().End)
	if err != nil || v.start.Byte > 0 || v.salt != noSalt || v.limit == 0 {
		return err
	}
	var hash uint64
	var end Position
	for isLinked := true; isLinked; end, isLinked = v.followHeaders(end, v.end) {
		end, err = v.scan(end, v.limit, func(start Position, f frame) bool {
			if start.Byte == 0 {
				hash = f.hash()
			}
			return start.Byte < blockBytes
		})
		if end == v.end || (end.Byte >= blockBytes && end.Byte < v.limit) {
			s.firstFrameHash.CompareAndSwap(0, hash)
			return nil
		} else if ignoreCorrupt(err) != nil {
			return s.explainError(err, v)
		}
	}
	s.mutex.RLock()
	hasRepairFailed := s.findDamageIndex(end.Byte+1) > 0
	s.mutex.RUnlock()
	if position.Byte >= end.Byte || hasRepairFailed {
		return nil
	}
	s.reportDamage()
	return fmt.Errorf("%s: %w: %w before stream byte %d", v.data.path, ErrCorrupt, ErrUnlinkedFirstFrames, end.Byte)
}
