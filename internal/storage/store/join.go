package store

// A segment of version 2 has a further file wherever the stream continued without the earlier frames: at both ends of a
// missing range, and after damage. Once all its frames are local and the next segment has begun, they are copied to one
// file, which equals that of the other replicas.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/manifest"
)

// isContinuation reports whether the file begins inside a segment of version 2.
func (s salt) isContinuation() bool { return s&originBits == originLocal }

// noteContinuation remembers a retired segment for PrepareJoin. It requires mutex.
func (s *Store) noteContinuation(name segmentName) {
	if !name.salt.isContinuation() {
		return
	}
	if s.retiredContinuations == nil {
		s.retiredContinuations = map[Position]struct{}{}
	}
	s.retiredContinuations[name.start] = struct{}{}
}

// listContinuations returns the starts of the closed continuations whose previous frame is local, in stream order.
func (s *Store) listContinuations() []Position {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	starts := slices.Collect(maps.Keys(s.retiredContinuations))
	for _, current := range s.segments[:len(s.segments)-1] {
		if current.salt.isContinuation() {
			starts = append(starts, current.start)
		}
	}
	slices.SortFunc(starts, compareBytes)
	return slices.DeleteFunc(starts, func(start Position) bool {
		return start.Byte <= s.getStart().Byte || slices.ContainsFunc(s.missing, func(missing Extent) bool { return missing.End == start })
	})
}

// MayNeedJoin is false if PrepareJoin would find nothing. It does not block.
func (s *Store) MayNeedJoin() bool { return len(s.listContinuations()) > 0 }

// JoinCount increases when a join removes files, for which a concurrent read may fail.
func (s *Store) JoinCount() uint64 { return s.joinCount.Load() }

// Join is the durable copy of a segment that has several files.
type Join struct {
	store *Store
	parts []view
	path  string
	index *index
}

// listParts returns the files of the segment that has a continuation at start, or nil unless all of them are closed, local,
// without recorded damage and within extent.
func (s *Store) listParts(start Position, extent Extent) (parts []view, err error) {
	limit := s.Extent().End
	v, err := s.findView(limit, func(p Position) bool { return p.Byte >= start.Byte })
	if err != nil || v.salt&originBits != originHeader || v.start.Byte < extent.Start.Byte {
		return nil, err
	}
	for len(parts) == 0 || v.salt.isContinuation() {
		if v.isActive || v.end.Byte > extent.End.Byte || len(s.ListDamage(Extent{Start: v.start, End: v.end}, 0)) > 0 {
			return nil, nil
		}
		parts = append(parts, v)
		end := v.end
		v, err = s.findView(limit, func(p Position) bool { return p.Byte > end.Byte })
		if err != nil {
			return nil, err
		}
	}
	if len(parts) == 1 || v.salt&originBits != originHeader {
		return nil, nil
	}
	return parts, nil
}

// PrepareJoin copies a segment of extent, which is durable, that has several files, with requests of class. It returns nil if there
// is none. The caller must Commit or Abort the result.
func (s *Store) PrepareJoin(ctx context.Context, class iosched.Class, extent Extent) (_ *Join, err error) {
	for _, start := range s.listContinuations() {
		parts, copyErr := s.listParts(start, extent)
		if len(parts) > 0 {
			j := &Join{store: s, parts: parts, path: s.directory.spares.allocatePath(), index: &index{end: parts[0].start}}
			copyErr = j.copyParts(ctx, class)
			if copyErr == nil {
				return j, nil
			}
			j.Abort()
		}
		err = errors.Join(err, copyErr)
	}
	return nil, err
}

func (j *Join) copyParts(ctx context.Context, class iosched.Class) error {
	directory, name := j.store.directory, j.parts[0].segmentName
	copied := &file{cache: &directory.files, path: j.path, writeback: &writebackResult{}}
	defer copied.close()
	addFrame := func(start Position, f frame) bool {
		j.index.addFrame(name.start.Byte, directory.options.BlockBytes, start, f)
		return true
	}
	for _, part := range j.parts {
		if err := part.copyFrames(ctx, class, part.start, name, copied, addFrame); err != nil {
			return j.store.explainError(err, part)
		}
	}
	return copied.sync()
}

// Start returns the start of the segment.
func (j *Join) Start() Position { return j.parts[0].start }

// Abort removes the copy, unless Commit has used it. After a failure, the next OpenDirectory does.
func (j *Join) Abort() { _ = j.store.directory.options.FS.Remove(j.path) }

// Commit replaces the files of the segment with the copy. No result of PlanTrim that is in use may be beyond Start.
func (j *Join) Commit() error {
	s := j.store
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	joined := s.newSegment(j.parts[0].segmentName)
	joined.setEnd(j.index.end)
	encoded, err := joined.encodeSealedIndex(j.index)
	if err != nil {
		return err
	}
	parts, err := s.listParts(j.parts[1].start, Extent{Start: joined.start, End: joined.end})
	if err != nil || !slices.EqualFunc(parts, j.parts, func(a, b view) bool {
		return a.segmentName == b.segmentName && a.end == b.end && a.truncationCount == b.truncationCount
	}) {
		return s.explainError(errors.Join(fmt.Errorf("%s changed during a copy", joined.data.path), err), j.parts[0])
	}
	// The first file now has more frames than its segment, which changes nothing until the others are gone.
	if err := s.directory.options.FS.Rename(j.path, joined.data.path); err != nil {
		return err
	} else if err := s.directory.syncRenames(); err != nil {
		return err
	}
	// An index that is lost here is rebuilt.
	joined.isSealed = errors.Join(joined.sealed.unlink(), joined.blocks.unlink(), joined.sealed.writeAt(encoded, 0), joined.sealed.sync()) == nil
	if err := s.publishJoined(joined, parts, j.index.describe(joined.segmentName)); err != nil {
		return err
	}
	s.joinCount.Add(1)
	for _, part := range parts[1:] {
		// A file whose successor is lost in a crash would seem to have its frames too.
		if err := s.removeDurably(part.segmentName); err != nil {
			return err
		}
	}
	return nil
}

// publishJoined replaces parts with joined, and makes sure that no entry of theirs outlasts its file, because Open would
// take that for damage. It requires maintenanceMutex.
func (s *Store) publishJoined(joined *segment, parts []view, entry manifest.Entry) error {
	s.writeMutex.Lock()
	s.mutex.RLock()
	isRetired := s.isRetired(func(p Position) bool { return p.Byte >= joined.end.Byte })
	s.mutex.RUnlock()
	var err error
	if isRetired {
		joined.close()
	} else {
		err = s.restoreSegments(joined.start.Byte)
	}
	if err == nil {
		err = s.useManifest(func(m *manifest.Manifest) error {
			var err error
			if isRetired {
				err = m.Merge(entry)
			}
			if err == nil {
				err = m.ShrinkFile()
			}
			if err == nil {
				s.replaceParts(joined, parts, isRetired)
			}
			return err
		})
	}
	s.writeMutex.Unlock()
	if err != nil {
		return err
	}
	return s.manifestFile.sync()
}

// replaceParts requires writeMutex and manifestMutex.
func (s *Store) replaceParts(joined *segment, parts []view, isRetired bool) {
	var replaced []*segment
	s.mutex.Lock()
	for _, part := range parts {
		delete(s.retired.pinned, part.start.Byte)
		delete(s.retiredContinuations, part.start)
	}
	if !isRetired {
		low := s.findSegment(func(p Position) bool { return p.Byte > joined.start.Byte })
		replaced = s.segments[low : low+len(parts)]
		s.segments = slices.Concat(s.segments[:low], []*segment{joined}, s.segments[low+len(parts):])
	} else if s.retired.first.Start == joined.start {
		s.retired.first.End = joined.end
	}
	s.mutex.Unlock()
	for _, current := range replaced {
		current.replacement.Store(joined)
		current.close()
	}
}
