package store

// Only the end of a missing range has a hash that shows fetched frames to be of this history: another history can continue
// its start too. So a range is filled from its end. The frames wait in a piece, which is a store of pieceGeneration, until
// their hash chain reaches that end. Its files then join the store by a rename each.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/manifest"
)

// pieceGeneration is in the file names of all pieces of a log. No replica's store reaches it.
const pieceGeneration = 1 << 30

// logPieces describes the pieces of one log.
type logPieces struct {
	// names has the segments that no open piece uses.
	names []segmentName
	open  []Extent
}

// Piece receives the frames of one extent. One goroutine owns it.
type Piece struct {
	store  *Store
	extent Extent
}

// updatePieces calls update under mutex.
func (d *Directory) updatePieces(log ids.LogID, update func(*logPieces)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	pieces := d.pieces[log]
	update(&pieces)
	d.pieces[log] = pieces
	if len(pieces.names)+len(pieces.open) == 0 {
		delete(d.pieces, log)
	}
}

// takeNames removes and returns the names whose start matches, in stream order.
func (p *logPieces) takeNames(isMatch func(start Position) bool) (taken []segmentName) {
	p.names = slices.DeleteFunc(p.names, func(name segmentName) bool {
		if !isMatch(name.start) {
			return false
		}
		taken = append(taken, name)
		return true
	})
	slices.SortFunc(taken, compareNames)
	return taken
}

// ListPieceLogs returns the logs that have pieces.
func (d *Directory) ListPieceLogs() (logs []ids.LogID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for log := range d.pieces {
		logs = append(logs, log)
	}
	return logs
}

// RemovePieces deletes the files of the closed pieces of log, except for those that start within one of missing.
func (d *Directory) RemovePieces(log ids.LogID, missing []Extent) error {
	var names []segmentName
	d.updatePieces(log, func(pieces *logPieces) {
		names = pieces.takeNames(func(start Position) bool {
			return !slices.ContainsFunc(missing, func(extent Extent) bool { return extent.Contains(start) })
		})
	})
	return (&Store{directory: d, name: Name{Log: log, Generation: pieceGeneration}}).removeFiles(names)
}

// OpenPiece returns the piece of log for extent, with the frames that earlier pieces with the same start have received. No
// other open piece may overlap it.
func (d *Directory) OpenPiece(log ids.LogID, extent Extent) (*Piece, error) {
	var names []segmentName
	isValid := extent.Start.Byte < extent.End.Byte
	d.updatePieces(log, func(pieces *logPieces) {
		isValid = isValid && !slices.ContainsFunc(pieces.open, func(other Extent) bool {
			return other.Contains(extent.Start) || extent.Contains(other.Start)
		})
		if isValid {
			pieces.open = append(pieces.open, extent)
			names = pieces.takeNames(extent.Contains)
		}
	})
	if !isValid {
		return nil, fmt.Errorf("piece %+v of log=%d is empty or overlaps an open one", extent, log)
	}
	p := &Piece{store: &Store{directory: d, name: Name{Log: log, Generation: pieceGeneration}}, extent: extent}
	_, err := p.store.loadSegments(names, Extent{Start: extent.Start, End: extent.Start}, nil)
	if err == nil && p.Position().Byte >= extent.End.Byte {
		// An earlier piece may have had a later end.
		err = p.store.CheckPosition(extent.End)
		if err == nil {
			err = p.store.Truncate(extent.End)
		} else if errors.Is(err, ErrDiverged) || errors.Is(err, ErrCorrupt) {
			err = p.Discard()
		}
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Extent returns the argument of OpenPiece.
func (p *Piece) Extent() Extent { return p.extent }

// Position returns the end of the received frames.
func (p *Piece) Position() Position { return p.store.Extent().End }

// FileOffset returns the likely file offset of the chunk at streamByte, by which the caller can align it for Import. It may
// be called on any goroutine.
func (p *Piece) FileOffset(streamByte uint64) uint64 { return streamByte - p.store.SegmentStartByte() }

// Import is Store.Import for the frames of chunk up to the end of the piece. If they pass that position without containing
// it, it discards the piece's frames and returns ErrDiverged.
func (p *Piece) Import(chunk Chunk) error {
	if maxBytes := p.extent.End.Byte - min(chunk.Start.Byte, p.extent.End.Byte); uint64(len(chunk.Frames)) > maxBytes {
		sizeBytes := uint64(0)
		for sizeBytes < maxBytes {
			sizeBytes += getFrameSize(chunk.Frames[sizeBytes:])
		}
		chunk = Chunk{Start: chunk.Start, Frames: chunk.Frames[:min(sizeBytes, uint64(len(chunk.Frames)))]}
	}
	end, err := chunk.Verify()
	if err != nil {
		return err
	} else if end.Byte >= p.extent.End.Byte && end != p.extent.End {
		return errors.Join(fmt.Errorf("%w: log=%d fetched frames end at %+v, expected %+v",
			ErrDiverged, p.store.name.Log, end, p.extent.End), p.Discard())
	}
	return p.store.Import(chunk, end)
}

// Discard drops the received frames, which may be of another history.
func (p *Piece) Discard() error { return p.store.Truncate(p.extent.Start) }

// Close keeps the written frames for a later piece.
func (p *Piece) Close() {
	p.store.Close()
	p.store.directory.updatePieces(p.store.name.Log, func(pieces *logPieces) {
		pieces.open = slices.DeleteFunc(pieces.open, func(other Extent) bool { return other == p.extent })
	})
}

// Finish makes the files of a piece that has all its frames ordinary segments: masked, indexed and durable. It converts
// frames of version 1 with requests of class, and passes the piece's store to sync whenever that must be durable.
func (p *Piece) Finish(ctx context.Context, class iosched.Class, sync func(*Store) error) error {
	s := p.store
	if end := p.Position(); end != p.extent.End {
		return fmt.Errorf("piece of log=%d ends at %+v, expected %+v", s.name.Log, end, p.extent.End)
	}
	s.writeMutex.Lock()
	if active := s.getActive(); active.end != active.start {
		s.beginSegment()
	}
	s.writeMutex.Unlock()
	for _, extent := range s.ListUnconverted(p.extent.End) {
		if err := s.ConvertSegment(ctx, class, extent.Start); errors.Is(err, ErrCorrupt) {
			return errors.Join(err, p.Discard())
		} else if err != nil {
			return err
		}
	}
	if err := s.Flush(); err != nil {
		return err
	}
	for _, current := range s.segments {
		if current.isReused.Load() {
			current.truncateOldContent()
		}
	}
	// The first sync writes the sealed indexes, and the second makes them durable.
	if err := sync(s); err != nil {
		return err
	}
	return sync(s)
}

// Fill durably moves the segments of p, after its Finish, into the missing range that ends where p does. It returns
// ErrUnconnected if there is none, or if p starts before it. Otherwise p can only be closed afterwards.
func (s *Store) Fill(p *Piece) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	} else if !slices.ContainsFunc(s.ListMissingRanges(s.Extent()), func(missing Extent) bool {
		return missing.End == p.extent.End && (missing.Start.Byte < p.extent.Start.Byte || missing.Start == p.extent.Start)
	}) {
		return fmt.Errorf("%w: log=%d has no missing range for the piece %+v", ErrUnconnected, s.name.Log, p.extent)
	}
	entries := p.describeSegments()
	names := p.store.detachSegments()
	defer func() {
		for _, name := range names {
			s.directory.addUnopened(p.store.name, name)
		}
	}()
	for _, entry := range slices.Backward(entries) {
		// A segment whose successor's name is lost in a crash would seem to have its frames too.
		if err := p.store.newSegment(getEntryName(entry)).renameFiles(s.name); err != nil {
			return err
		} else if err := s.directory.syncRenames(); err != nil {
			return err
		}
		names = slices.DeleteFunc(names, func(name segmentName) bool { return name == getEntryName(entry) })
		if err := s.publishFetched(entry); err != nil {
			return err
		}
	}
	return nil
}

// describeSegments returns the manifest entries of the segments that have frames.
func (p *Piece) describeSegments() (entries []manifest.Entry) {
	for _, current := range p.store.segments {
		if current.end != current.start {
			p.store.mutex.RLock()
			v := p.store.createView(current, current.end)
			p.store.mutex.RUnlock()
			entries = append(entries, v.describe())
		}
	}
	return entries
}

// publishFetched makes the segment of entry take over all or the end of its missing range. It requires maintenanceMutex.
func (s *Store) publishFetched(entry manifest.Entry) error {
	fetched := getEntryExtent(entry)
	past := func(p Position) bool { return p.Byte > fetched.Start.Byte }
	s.writeMutex.Lock()
	s.manifestMutex.Lock()
	s.mutex.RLock()
	isRetired := s.isRetired(past)
	s.mutex.RUnlock()
	if isRetired && !s.isManifestInvalid {
		index, _, err := findEntry(s.manifest, past)
		// The next use rebuilds an invalid manifest from the names.
		s.isManifestInvalid = err != nil || s.manifest.ReplaceEnd(index, entry) != nil
	}
	s.mutex.Lock()
	missingIndex := slices.IndexFunc(s.missing, func(missing Extent) bool { return missing.End == fetched.End })
	missingStart := s.missing[missingIndex].Start
	s.missing[missingIndex].End = fetched.Start
	s.missing = slices.DeleteFunc(s.missing, func(missing Extent) bool { return missing.Start == missing.End })
	if missingStart == fetched.Start {
		s.requestGroupCheck(missingStart.Byte)
	}
	var replaced *segment
	if isRetired {
		s.noteContinuation(getEntryName(entry))
	} else {
		replaced = s.insertFetched(entry)
	}
	if s.retired.first.End == fetched.End && missingStart != fetched.Start {
		s.retired.first.End = fetched.Start
	}
	s.mutex.Unlock()
	s.manifestMutex.Unlock()
	s.writeMutex.Unlock()
	s.retireSegments()
	if missingStart != fetched.Start {
		return nil
	} else if replaced == nil {
		replaced = s.newSegment(segmentName{missingStart, missingSalt})
	}
	return replaced.remove()
}

// insertFetched is publishFetched for a resident missing range, which it returns. It requires writeMutex and mutex.
func (s *Store) insertFetched(entry manifest.Entry) (missing *segment) {
	fetched := s.newSegment(getEntryName(entry))
	fetched.setEnd(Position(entry.End))
	fetched.isSealed = true
	index := s.findSegment(func(p Position) bool { return p.Byte > fetched.start.Byte })
	missing = s.segments[index]
	s.segments = slices.Clone(s.segments)
	if missing.start == fetched.start {
		s.segments[index] = fetched
	} else {
		missing.end = fetched.start
		s.segments = slices.Insert(s.segments, index+1, fetched)
	}
	return missing
}

// FindPieceStart returns the start of a piece that ends at position end, and that the store can supply. It has whole
// segments, if necessary more than one, up to about sizeBytes, and no more than reach stream byte minByte. It returns the
// errors of CheckPosition, and ErrTrimmed or ErrNotLocal if the store lacks the last frame before end.
func (s *Store) FindPieceStart(end Position, minByte, sizeBytes uint64) (Position, error) {
	// A piece keeps its segments in memory.
	const maxSegmentCount = 64
	if err := s.CheckPosition(end); err != nil {
		return Position{}, err
	}
	start := end
	for range maxSegmentCount {
		v, err := s.getView(end, func(p Position) bool { return p.Byte >= start.Byte })
		if err == nil && v.start.Byte >= start.Byte {
			err = fmt.Errorf("%w: log=%d starts at %+v", ErrTrimmed, s.name.Log, v.start)
		}
		if start != end && (err != nil || start.Byte <= minByte || end.Byte-v.start.Byte > sizeBytes) {
			break
		} else if err != nil {
			return Position{}, err
		}
		start = v.start
	}
	return start, nil
}
