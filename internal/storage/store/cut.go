package store

// This file separates the retained frames of a segment from expired ones that are damaged. No replica has to keep
// expired frames, so only their removal ends that damage.

import (
	"context"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// CutSegment makes start the start of a segment, so that a trim can remove the frames before it. start must be on the
// stream, and the frames from there to the end of its segment must be intact. It copies them in requests of class.
func (s *Store) CutSegment(ctx context.Context, class iosched.Class, start Position) error {
	v, err := s.closeSegment(start, func(v view) bool { return v.start != start })
	if err != nil || v.start == start || v.end == start {
		return err
	}
	// The file of v keeps the later frames, for its current readers and for a crash before the next Directory.Sync.
	return v.copyToSegment(ctx, class, segmentName{start, v.salt}, func(inserted *segment, path string) error {
		if err := s.directory.options.FS.Rename(path, inserted.data.path); err != nil {
			return err
		}
		s.directory.isDirty.Store(true)
		s.writeMutex.Lock()
		defer s.writeMutex.Unlock()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		expired := v.segment
		expired.end, expired.recent, expired.recentStart = start, index{}, start
		expired.isSealed, expired.isDamaged = false, true
		s.segments = slices.Insert(slices.Clone(s.segments), slices.Index(s.segments, expired)+1, inserted)
		return nil
	})
}
