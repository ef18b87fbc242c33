package store

// This file replaces an unmasked file with a masked one. Positions, hashes and indexes stay as they are. If a crash leaves
// both files, Open takes the masked one, which was durable before it got its name.

import (
	"context"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// ListUnconverted returns the extents of the unmasked files that have frames and end at or before limit.
func (s *Store) ListUnconverted(limit Position) (extents []Extent) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, current := range s.segments {
		if current.salt == noSalt && current.end != current.start && current.end.Byte <= limit.Byte {
			extents = append(extents, Extent{Start: current.start, End: current.end})
		}
	}
	return extents
}

// ConvertSegment durably masks the file at start, the Start of a result of ListUnconverted, with requests of class. Programs
// before cluster version 4 cannot read the result. After an error, such as ErrCorrupt for a file that needs a repair, the
// store is unchanged.
func (s *Store) ConvertSegment(ctx context.Context, class iosched.Class, start Position) error {
	v, err := s.closeSegment(start, func(v view) bool { return v.salt == noSalt })
	if err != nil || v.salt != noSalt || v.end == v.start {
		return err
	}
	// Two histories can share the start of a file.
	name := segmentName{v.start, deriveSalt(originConversion, s.name.Log, v.end.Hash, v.start.Byte)}
	return s.rewriteSegment(ctx, class, v, name)
}
