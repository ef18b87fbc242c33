package archive

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	maxReadRecords = 10_000
	maxReadBytes   = 1 << 20
)

// ErrUnverified means that the requested records are only in frames of an unconverted segment that damage separates from
// every trusted hash.
var ErrUnverified = errors.New("no hash links these records to the log, so they may be part of a torn record or of another log")

// ReadCursors returns Manifest.Cursors of the archive id, which the caller must not change.
func (d *Directory) ReadCursors(id string) (map[string]uint64, error) {
	manifest, err := d.findManifest(d.selectPart(id, math.MaxUint64))
	return manifest.Cursors, cmp.Or(err, manifest.Err)
}

// ReadRecords returns consecutive records of the archive id, beginning with the first whose offset is at least from.
// It returns none only at the archive's end: damage is an error, and so is ErrUnverified.
func (d *Directory) ReadRecords(id string, from uint64) ([]record.Stored, error) {
	return d.readRecords(id, from, false)
}

// ReadUnverifiedRecords is ReadRecords, but returns the records in place of ErrUnverified.
func (d *Directory) ReadUnverifiedRecords(id string, from uint64) ([]record.Stored, error) {
	return d.readRecords(id, from, true)
}

func (d *Directory) readRecords(id string, from uint64, includesUnverified bool) ([]record.Stored, error) {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	id = d.selectPart(id, from)
	manifest, err := d.findManifest(id)
	if err != nil || manifest.Err != nil {
		return nil, cmp.Or(err, manifest.Err)
	}
	stores, err := d.openStores(id)
	if err != nil {
		return nil, err
	}
	defer stores.Close()
	from = manifest.findOffset(from)
	var records []record.Stored
	// Stores may overlap. The replica's own come first, because their records are known to be committed.
	for generation, extent := range manifest.iterateLocalExtents {
		if len(records) == 0 && extent.Start.Offset <= from && from < extent.End.Offset {
			if generation >= store.FirstRunGeneration && !includesUnverified {
				return nil, fmt.Errorf("offsets %d to %d of archive %s adjoin damage: %w", from, extent.End.Offset-1, id, ErrUnverified)
			}
			records, err = readStore(stores, store.Name{Log: manifest.Log, Generation: generation}, extent, from, includesUnverified)
		}
	}
	if errors.Is(err, store.ErrUnlinkedFirstFrames) {
		return nil, fmt.Errorf("offset %d of archive %s precedes damage in its first index block: %w", from, id, ErrUnverified)
	}
	return records, err
}

// CountMissingOffsets returns the number of offsets that a read of the archive id from offset from skips in a gap.
// See HasUnreadableTail for the archive's end.
func (d *Directory) CountMissingOffsets(id string, from uint64) (uint64, error) {
	id = d.selectPart(id, from)
	manifest, err := d.findManifest(id)
	gapEnd := manifest.findOffset(from)
	if err != nil || gapEnd == math.MaxUint64 {
		return 0, cmp.Or(err, manifest.Err)
	}
	firstOffset, _ := manifest.ComputeOffsets()
	if unfilledOffset := d.findUnfilledOffset(id, from); unfilledOffset < firstOffset {
		return gapEnd - unfilledOffset, nil
	}
	gapStart := max(from, manifest.SharedOffset)
	replayed, hasReplayed := manifest.Extents[store.ReplayedGeneration]
	hasWAL := !hasReplayed || replayed.End.Byte > 0
	for generation, extent := range manifest.iterateLocalExtents {
		// Retention explains only what precedes a store, and not its missing ranges.
		isFirstStore := !isRunGeneration(generation) && gapEnd == firstOffset && extent.Start.Offset == firstOffset &&
			len(manifest.MissingRanges) == 0
		switch {
		case extent.End.Offset <= gapEnd:
			gapStart = max(gapStart, extent.End.Offset)
		case isFirstStore && hasWAL:
			return 0, nil // Retention has removed the earlier offsets.
		}
	}
	if !hasWAL && gapStart < gapEnd {
		trimmedOffset, err := d.readTrimmedOffset(id, &manifest)
		if err != nil {
			return 0, err
		}
		gapStart = max(gapStart, min(trimmedOffset, gapEnd))
	}
	return gapEnd - gapStart, nil
}

// readTrimmedOffset returns the offset below which the stores of the archive id know that retention has removed all records.
func (d *Directory) readTrimmedOffset(id string, manifest *Manifest) (trimmedOffset uint64, err error) {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	stores, err := d.openStores(id)
	if err != nil {
		return 0, err
	}
	defer stores.Close()
	for generation := range manifest.Extents {
		if offset, isKnown := stores.ReadFirstOffset(store.Name{Log: manifest.Log, Generation: generation}); isKnown {
			trimmedOffset = max(trimmedOffset, offset)
		}
	}
	return trimmedOffset, nil
}

// HasUnreadableTail reports whether the files of the archive id have data after its last record, unless the WAL has
// confirmed that end. The data may be damaged records or a torn write.
func (d *Directory) HasUnreadableTail(id string) (bool, error) {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	id = d.selectPart(id, math.MaxUint64)
	manifest, err := d.findManifest(id)
	var endByte uint64
	for _, extent := range manifest.Extents {
		if extent.Start != extent.End {
			endByte = max(endByte, extent.End.Byte)
		}
	}
	if err != nil || manifest.Extents[store.ReplayedGeneration].End.Byte >= endByte {
		return false, cmp.Or(err, manifest.Err)
	}
	stores, err := d.openStores(id)
	if err != nil {
		return false, err
	}
	defer stores.Close()
	for generation := range manifest.Extents {
		if hasData, err := stores.HasDataAfter(store.Name{Log: manifest.Log, Generation: generation}, endByte); hasData || err != nil {
			return hasData, err
		}
	}
	return false, nil
}

func isRunGeneration(generation uint64) bool {
	return generation >= store.FirstVerifiedRunGeneration && generation != store.ReplayedGeneration
}

// findOffset returns the archive's first offset that is at least from, or math.MaxUint64.
func (m *Manifest) findOffset(from uint64) uint64 {
	offset := uint64(math.MaxUint64)
	for _, extent := range m.iterateLocalExtents {
		if start := max(from, m.SharedOffset, extent.Start.Offset); start < extent.End.Offset {
			offset = min(offset, start)
		}
	}
	return offset
}

func readStore(
	stores *store.Directory, name store.Name, extent store.Extent, from uint64, includesUnverified bool,
) ([]record.Stored, error) {
	opened, err := stores.Inspect(name, extent, 0)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	query := store.Query{From: from, Until: extent.End.Offset, MaxRecords: maxReadRecords, MaxBytes: maxReadBytes}
	if includesUnverified {
		if err := opened.TrustFirstFrame(); err != nil {
			return nil, err
		}
	}
	records, err := opened.Read(query, extent.End)
	if errors.Is(err, store.ErrCorrupt) {
		if intactOffset, findErr := opened.FindIntactOffset(from, extent.End); findErr == nil {
			err = fmt.Errorf("offsets %d to %d are unreadable; continue from offset %d: %w", from, intactOffset-1, intactOffset, err)
		}
	}
	return records, err
}
