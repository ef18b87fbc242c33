package store

// This file finds the valid frames that follow an invalid one. A run is a sequence of frames that the hash chain links.
// Nothing links a run to the frames before destroyed ones, so it could also be the content of a record, or of another log
// in a file that v0.2.0 reused. A run is therefore served only if its hash chain reaches a known position of the stream,
// possibly through the intact headers of damaged frames. Any other run joins the stream only through Repair, and is otherwise only copied.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// FirstRunGeneration and all higher generations name the copies of unlinked runs in an archive.
const FirstRunGeneration = 1 << 32

// ReplayedGeneration names the store of an archive that has the records of the WAL's entries. No replica's store reaches it.
const ReplayedGeneration = FirstRunGeneration - 1

// Run is a run of valid frames in the file of one segment. After an invalid frame, Start.Timestamp is a lower bound.
type Run struct {
	Extent
	source       *Store
	segmentStart segmentName
}

// openSegmentFile returns a segment, which the caller must close, whose reads see the whole file of the one at start.
func (s *Store) openSegmentFile(start segmentName) (opened *segment, fileEnd uint64, err error) {
	opened = s.newSegment(start)
	opened.data.path = cmp.Or(s.runCopyPath, opened.data.path)
	fileSize, err := opened.data.getSize()
	opened.buffer = writeBuffer{start: fileSize, end: fileSize}
	return opened, opened.start.Byte + fileSize, err
}

// listRuns returns the runs in the file of the segment at segmentStart, from position from on the stream.
func (s *Store) listRuns(segmentStart segmentName, from Position) (runs []Run, err error) {
	current, fileEnd, err := s.openSegmentFile(segmentStart)
	defer current.close()
	linkedEnd := from
	var firstEnd Position
	for start, found := from, true; found && err == nil; {
		var end Position
		end, err = current.findRunEnd(start, fileEnd)
		if err != nil {
			break
		}
		// Of two runs whose offsets contradict each other, a misdirected write is taken to have put the shorter one here.
		isExcluded := start.Offset <= firstEnd.Offset && firstEnd.Byte > max(vfs.BlockBytes, end.Byte-start.Byte)
		if end != start && !isExcluded {
			runs = append(runs, Run{Extent{Start: start, End: end}, s, segmentStart})
		}
		if start.Byte == 0 {
			// These frames may be of another log. A first segment has no trimmed frames.
			firstEnd, linkedEnd.Timestamp = end, end.Timestamp
		} else if start == from {
			linkedEnd = end
		}
		start, found, err = current.findNextRun(linkedEnd, end, fileEnd)
	}
	return runs, err
}

func (s *segment) findRunEnd(start Position, fileEnd uint64) (Position, error) {
	end, err := s.scan(start, fileEnd, nil)
	return end, ignoreCorrupt(err)
}

func ignoreCorrupt(err error) error {
	if errors.Is(err, ErrCorrupt) {
		return nil
	}
	return err
}

// findNextRun returns the start of the first run after the invalid frame at position invalid whose offset and timestamp
// can follow linkedEnd. That excludes the log's trimmed frames in a reused file.
func (s *segment) findNextRun(linkedEnd, invalid Position, fileEnd uint64) (start Position, found bool, err error) {
	buffer := acquireScratchBuffer()
	defer buffer.release()
	for windowByte := invalid.Byte; windowByte < fileEnd; windowByte += scanBufferSize {
		data, err := s.readAt(buffer.resize(scanBufferSize+version2HeaderSize+MaxAnnotationSize), windowByte-s.start.Byte)
		if err != nil {
			return start, false, err
		}
		for index := range min(len(data)-frameHeaderSize+1, scanBufferSize) {
			header := frame(data[index:])
			isInvalidFrame := windowByte+uint64(index) == invalid.Byte
			if (header.isVersion1() == s.salt.hasVersion2() || header.version() == 0 || header.version() > formatVersion) && !isInvalidFrame {
				continue
			}
			start = Position{
				Byte: windowByte + uint64(index), Offset: header.offset(), Timestamp: linkedEnd.Timestamp, Hash: header.previousHash(),
			}
			if isInvalidFrame && s.salt == noSalt {
				// If only the content is damaged, the header leads past any frame inside its records.
				start = header.computeUnverifiedEnd(invalid)
				start.Timestamp = linkedEnd.Timestamp
			}
			// Each record takes at least one byte.
			if !s.salt.hasVersion2() && (start.Offset <= linkedEnd.Offset || start.Offset-linkedEnd.Offset > start.Byte-linkedEnd.Byte) {
				continue
			} else if hash, _ := header.computeHashAfterVersion1(); s.salt.hasVersion2() && hash^s.salt.computeMask(start.Byte) != header.hash() {
				continue
			}
			if found, err := s.hasFrameAt(start, fileEnd); found || err != nil {
				return start, found, err
			}
		}
	}
	return start, false, nil
}

// findLinkedRun returns the start of the first run after the invalid frame at position invalid whose hash chain reaches
// invalid or the next known position of v, which proves that its frames belong to the stream.
// start.Timestamp is a lower bound.
func (v view) findLinkedRun(invalid Position) (start Position, found bool) {
	if v.salt != noSalt {
		v.store.reportDamage()
		start, found, _ = v.findNextRun(invalid, invalid, v.end.Byte)
		return start, found
	} else if v.store.isInspection {
		return start, false // Its end may come from an unlinked run.
	}
	v.store.reportDamage()
	known := v.end
	for _, position := range slices.Concat(v.store.loadStarts(v), v.marks) {
		if position.Byte > invalid.Byte && position.Byte < known.Byte {
			known = position
		}
	}
	if next, isLinked := v.followHeaders(invalid, known); isLinked && next != known {
		return next, true
	}
	return v.findRunEndingAt(invalid, known, true)
}

// followHeaders passes the damaged frames from position invalid on while their headers continue the hash chain. It
// returns the start of the next valid frame, whose Timestamp is a lower bound, or known if the chain gets there first.
func (v view) followHeaders(invalid, known Position) (next Position, isLinked bool) {
	for next = invalid; !isLinked && next.Byte < known.Byte; {
		data, err := v.readAt(make([]byte, frameHeaderSize), next.Byte-v.start.Byte)
		header := frame(data)
		if err != nil || len(header) < frameHeaderSize || header.previousHash() != next.Hash || header.offset() != next.Offset ||
			v.store.isForeignFirstFrame(next, header) {
			return invalid, false
		}
		next = header.computeUnverifiedEnd(next)
		if next.Byte == known.Byte {
			return known, next.Hash == known.Hash && next.Offset == known.Offset
		}
		// After an error, the next header decides.
		isLinked, _ = v.hasFrameAt(next, known.Byte)
	}
	return next, isLinked
}

func (s *Store) reportDamage() {
	if onDamage := s.directory.options.OnDamage; onDamage != nil {
		onDamage(s.name.Log, ErrCorrupt)
	}
}

// findRunEndingAt returns the start of the first run after position invalid whose hash chain reaches known. With
// followsHeaders, that chain may pass further damage.
func (v view) findRunEndingAt(invalid, known Position, followsHeaders bool) (start Position, found bool) {
	for end := invalid; end != known; {
		var err error
		start, found, err = v.findAdjacentRun(invalid, end, known.Byte)
		if !found && err == nil {
			start, found, err = v.findNextRun(invalid, end, known.Byte)
		}
		if found {
			end, err = v.findRunEnd(start, known.Byte)
		}
		for found && followsHeaders && err == nil {
			next, isLinked := v.followHeaders(end, known)
			if !isLinked {
				break
			}
			end, err = v.findRunEnd(next, known.Byte)
		}
		if !found || err != nil {
			return start, false
		}
	}
	return start, found
}

// findAdjacentRun returns the start of a run at the byte of position invalid, which findNextRun skips. The stream's
// frames resume there if a run of foreign frames ends at a frame boundary.
func (s *segment) findAdjacentRun(linkedEnd, invalid Position, fileEnd uint64) (start Position, found bool, err error) {
	data, err := s.readAt(make([]byte, frameHeaderSize), invalid.Byte-s.start.Byte)
	if err != nil || len(data) < frameHeaderSize {
		return start, false, err
	}
	header := frame(data)
	start = Position{Byte: invalid.Byte, Offset: header.offset(), Timestamp: linkedEnd.Timestamp, Hash: header.previousHash()}
	found, err = s.hasFrameAt(start, fileEnd)
	return start, found, err
}

func (s *segment) hasFrameAt(start Position, fileEnd uint64) (found bool, err error) {
	_, err = s.scan(start, fileEnd, func(Position, frame) bool {
		found = true
		return false
	})
	return found, ignoreCorrupt(err)
}

// ListUnlinkedRuns returns the runs that follow an invalid frame or a gap, in the last segment that has frames and in
// all later files. It reads those files whole.
func (s *Store) ListUnlinkedRuns() (unlinked []Run, err error) {
	s.writeMutex.Lock()
	end := s.getActive().end
	var connected []segmentName
	for _, current := range s.segments[s.findSegment(func(p Position) bool { return p.Byte >= end.Byte }):] {
		connected = append(connected, current.segmentName)
	}
	starts := slices.Concat(connected, s.unconnected)
	s.writeMutex.Unlock()
	for _, start := range starts {
		runs, err := s.listRuns(start, start.start)
		if ignoreCorrupt(err) != nil {
			return nil, err
		}
		unlinked = append(unlinked, runs...)
	}
	return slices.DeleteFunc(unlinked, func(run Run) bool { return slices.Contains(connected, segmentName{run.Start, run.segmentStart.salt}) }), nil
}

// FindLinkedEnd returns the end of the frames that the hash chain links to the start of the last segment that has any.
// It is below the end of a store whose extent FindExtent has taken from an unlinked run.
func (s *Store) FindLinkedEnd() (Position, error) {
	end := s.Extent().End
	v, err := s.getView(end, func(p Position) bool { return p.Byte >= end.Byte })
	if err != nil {
		return end, err
	}
	return v.findRunEnd(v.start, v.limit)
}

// ExportUnlinked is Export for a position beyond the end of the stream. The hash of from links the frames to the caller's.
func (s *Store) ExportUnlinked(from Position, buffer []byte) (Chunk, error) {
	s.writeMutex.Lock()
	segmentStart := s.getActive().segmentName
	for _, start := range s.unconnected {
		if start.start.Byte <= from.Byte {
			segmentStart = start
		}
	}
	isBeyondEnd := !s.isClosed && from.Byte > s.getActive().end.Byte
	s.writeMutex.Unlock()
	source, fileEnd, err := s.openSegmentFile(segmentStart)
	defer source.close()
	chunk := Chunk{Start: from}
	if err == nil && isBeyondEnd && from.Byte < fileEnd {
		chunk.Frames, chunk.End, _, err = source.readFrames(from, fileEnd, buffer[:cap(buffer)], nil)
	}
	if len(chunk.Frames) == 0 {
		return Chunk{}, errors.Join(fmt.Errorf("log %d has no unlinked frame at byte %d", s.name.Log, from.Byte), err)
	}
	chunk.SourceEnd = chunk.End.Byte
	return chunk, nil
}

// CopyTo durably writes a result of ListUnlinkedRuns or ListCopiedRuns to a new store of its log in destination.
func (run Run) CopyTo(destination *Directory, generation uint64) error {
	name := Name{Log: run.source.name.Log, Generation: generation}
	source, _, err := run.source.openSegmentFile(run.segmentStart)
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

func (f frame) computeHashAfterVersion1() (hash uint64, isComplete bool) {
	if f.isVersion1() {
		return 0, false
	}
	return f.computeHash()
}
