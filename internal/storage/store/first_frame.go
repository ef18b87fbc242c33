package store

// This file identifies the first frame of a stream. All streams begin at the zero Position, so the hash chain alone
// accepts another log's frames there, which a lost or misdirected write can leave.

import (
	"cmp"
	"fmt"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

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
	return err == nil && v.start.Byte == 0 && position.Byte > 0 && s.FirstFrameHash() == 0
}

// visitStoredFrames is visitFrames for data that was read from s and holds at least one whole frame.
func (s *segment) visitStoredFrames(data []byte, from Position, visit frameVisitor) (end Position, stopped bool, err error) {
	if first := frame(data[:getFrameSize(data)]); s.store.isForeignFirstFrame(from, first) {
		end = from
		err = cmp.Or(first.verify(from),
			fmt.Errorf("%w: first frame has hash=%x, expected %x", ErrCorrupt, first.hash(), s.store.FirstFrameHash()))
	} else {
		end, stopped, err = visitFrames(data, from, visit)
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
