package store

// This file lists the frames of a file without regard to the store's end, for stores without a checkpoint and for archives.

import (
	"fmt"
	"slices"
)

// FirstRunGeneration and all higher generations name the copies of unlinked runs in an archive.
const FirstRunGeneration = 1 << 32

// ReplayedGeneration names the store of an archive that has the records of the WAL's entries. No replica's store reaches it.
const ReplayedGeneration = FirstRunGeneration - 1

// FirstVerifiedRunGeneration and the following generations name the copies of verified runs in an archive.
const FirstVerifiedRunGeneration = 1 << 31

// Run is a sequence of frames in one file that the hash chain links to each other. After a hole, the Offset and Timestamp
// of Start are those of the first frame.
type Run struct {
	Extent
	// IsVerified means that the file is masked or that the chain contains a trusted hash. Otherwise the frames could be the
	// content of a record, or part of another log.
	IsVerified bool

	source  *Store
	segment segmentName
}

// openSegmentFile returns a segment, which the caller must close, whose reads see the whole file of name.
func (s *Store) openSegmentFile(name segmentName) (opened *segment, fileEnd uint64, err error) {
	opened = s.newSegment(name)
	opened.isEndUnknown = true
	fileSize, err := opened.data.getSize()
	opened.buffer = writeBuffer{start: fileSize, end: fileSize}
	return opened, name.start.Byte + fileSize, err
}

// listRuns returns the runs in the file of name, from position from up to a seal. Both from and known are trusted unless
// they are zero.
func (s *Store) listRuns(name segmentName, from, known Position) (runs []Run, err error) {
	current, fileEnd, err := s.openSegmentFile(name)
	defer current.close()
	var trusted []Position
	if name.salt == noSalt {
		trusted = current.listTrustedPositions([]Position{known})
	}
	for start, found := from, true; found && err == nil; {
		run := Run{Extent: Extent{Start: start}, source: s, segment: name}
		run.IsVerified = name.salt != noSalt || (start == from && (from.Byte > 0 || s.FirstFrameHash() != 0))
		var hasSeal bool
		run.End, err = current.scan(start, fileEnd, func(start Position, f frame) bool {
			run.IsVerified = run.IsVerified || slices.Contains(trusted, f.end(start))
			hasSeal = f.kind() == kindSeal
			return true
		})
		err = ignoreCorrupt(err)
		if run.End != start {
			runs = append(runs, run)
		}
		if err != nil || hasSeal {
			break
		}
		start, found, err = current.findNextFrame(run.End.Byte, fileEnd)
	}
	if err == nil && len(runs) == 1 && runs[0].Start.Byte == 0 && !runs[0].IsVerified {
		runs[0].IsVerified, err = s.isFirstRunLinked(known)
	}
	return runs, err
}

// ListUnlinkedRuns returns the runs that the store does not serve, in the last segment that has frames and in all later
// files: those beyond its end, and those that are not verified. It reads those files whole.
func (s *Store) ListUnlinkedRuns() (unlinked []Run, err error) {
	names, end := s.listLastSegments()
	for _, name := range names {
		runs, err := s.listRuns(name, name.start, end)
		if ignoreCorrupt(err) != nil {
			return nil, err
		}
		unlinked = append(unlinked, runs...)
	}
	return slices.DeleteFunc(unlinked, func(run Run) bool { return run.IsVerified && run.End.Byte <= end.Byte }), nil
}

// ListUnverifiedExtents returns the extents of the results of ListUnlinkedRuns that are not verified. It reads nothing
// if the files are masked.
func (s *Store) ListUnverifiedExtents() (extents []Extent, err error) {
	names, _ := s.listLastSegments()
	if !slices.ContainsFunc(names, func(name segmentName) bool { return name.salt == noSalt }) {
		return nil, nil
	}
	runs, err := s.ListUnlinkedRuns()
	for _, run := range runs {
		if !run.IsVerified {
			extents = append(extents, run.Extent)
		}
	}
	return extents, err
}

// CopyTo durably writes a result of ListUnlinkedRuns to a new store of its log in destination.
func (run Run) CopyTo(destination *Directory, generation uint64) error {
	name := Name{Log: run.source.name.Log, Generation: generation}
	source, _, err := run.source.openSegmentFile(run.segment)
	defer source.close()
	if err != nil {
		return err
	}
	copied, err := destination.Open(name, Extent{Start: run.Start, End: run.Start})
	if err != nil {
		return err
	}
	defer copied.Close()
	buffer := make([]byte, bulkReadBytes)
	for from := run.Start; from.Byte < run.End.Byte; {
		frames, _, _, err := source.readFrames(from, run.End.Byte, buffer, nil)
		if err == nil {
			from, err = copied.Write(Chunk{Start: from, Frames: frames})
		}
		if err != nil {
			return fmt.Errorf("copy offsets %d to %d: %w", run.Start.Offset, run.End.Offset-1, err)
		}
	}
	return copied.Sync()
}
