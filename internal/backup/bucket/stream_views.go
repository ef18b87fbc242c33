package bucket

// This file derives one stream from another, and compares a stream with a position of another history.

import (
	"context"
	"errors"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/store"
)

// IsSegment reports whether r is in a segment object.
func (r *Range) IsSegment() bool { return r.isSegment }

func (s *Stream) copyWithRanges(ranges []Range) *Stream {
	copied := *s
	copied.maxEndBytes = nil
	copied.setRanges(ranges)
	return &copied
}

// WithParent returns a copy of s that has another Parent, which may be nil.
func (s *Stream) WithParent(parent *Stream, endByte uint64) *Stream {
	copied := s.copyWithRanges(slices.Clone(s.Ranges))
	copied.Parent, copied.ParentEndByte = parent, endByte
	return copied
}

// WithoutTails returns what a reader has of s that reads no tail object of its history.
func (s *Stream) WithoutTails() *Stream {
	return s.copyWithRanges(slices.DeleteFunc(slices.Clone(s.Ranges), func(r Range) bool { return !r.isSegment }))
}

// FindRangeAfter returns the first listed range that begins after streamByte.
func (s *Stream) FindRangeAfter(streamByte uint64) (_ Range, isFound bool) {
	if index := slices.IndexFunc(s.Ranges, func(r Range) bool { return r.Start.Byte > streamByte }); index >= 0 {
		return s.Ranges[index], true
	}
	return Range{}, false
}

// HasPosition reports whether the listed ranges of s reach or leave position, whose hash covers all frames before it.
func (s *Stream) HasPosition(ctx context.Context, position store.Position) (bool, error) {
	if index := slices.IndexFunc(s.Ranges, func(r Range) bool { return r.End.Byte == position.Byte }); index >= 0 {
		r, err := s.bucket.CompleteRange(ctx, s.Ranges[index])
		return err == nil && r.End == position, err
	}
	copies := s.listCopies(position.Byte)
	if len(copies) == 0 {
		return false, nil
	}
	err := s.WithParent(nil, 0).ReadFrames(ctx, position, copies[0].End.Byte, func(store.Chunk) error { return errVisitEnded })
	if errors.Is(err, errVisitEnded) {
		return true, nil
	}
	return false, err
}
