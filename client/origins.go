package client

// This file tells to which log an offset from the application belongs. The API passes offsets as plain numbers, and a
// name can belong to a new log at any time, so the client remembers the offsets that it has returned.

import (
	"slices"
	"sync"
	"sync/atomic"
)

// maxReturnedOffsets is the number of paging loops of one log name that a client follows at one time.
const maxReturnedOffsets = 16

// offsetOrigins holds the sources of the application's offsets for one log name.
type offsetOrigins struct {
	// positions has the ends of pages, the offsets of cursors and the positions of closed readers.
	positions returnedOffsets
	// lookupEnds has the last offset of each page of a key lookup.
	lookupEnds returnedOffsets
	// pageLogID is the ID of the log of the latest Read or removed reader, or 0.
	pageLogID atomic.Uint64

	mutex sync.Mutex
	// readers holds the open readers, oldest first.
	readers []*Reader
}

// addReader forgets the readers that have ended, since the application replaces them and need not close them first.
func (o *offsetOrigins) addReader(reader *Reader) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.readers = slices.DeleteFunc(o.readers, func(other *Reader) bool {
		hasEnded := other.hasEnded.Load()
		if hasEnded {
			o.recordRemovedReader(other)
		}
		return hasEnded
	})
	o.readers = append(o.readers, reader)
}

func (o *offsetOrigins) removeReader(reader *Reader) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	index := slices.Index(o.readers, reader)
	if index < 0 {
		return
	}
	o.readers = slices.Delete(o.readers, index, index+1)
	o.recordRemovedReader(reader)
}

// recordRemovedReader keeps the log of reader, because the application may still store any offset that it returned.
func (o *offsetOrigins) recordRemovedReader(reader *Reader) {
	position := reader.position.Load()
	if position == nil {
		return
	}
	o.pageLogID.Store(position.logID)
	if position.nextOffset != nil && !reader.hasEnded.Load() {
		o.positions.add(*position.nextOffset, position.logID)
	}
}

// findCursorOrigin returns the log of offset, or 0, and its recovery generation if a reader, source, supplies that.
// Among several candidates it selects the oldest reader, so that an ambiguous update is refused.
func (o *offsetOrigins) findCursorOrigin(offset uint64) (logID uint64, generation *uint32, source *Reader) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	logID = o.positions.findLogID(&offset)
	for _, reader := range o.readers {
		position := reader.position.Load()
		switch {
		case position == nil:
		case position.nextOffset != nil && *position.nextOffset == offset:
			return position.logID, position.generation, reader
		case logID == 0 || (source == nil && logID == position.logID):
			logID, generation, source = position.logID, position.generation, reader
		}
	}
	if logID == 0 {
		logID = o.pageLogID.Load()
	}
	return logID, generation, source
}

// returnedOffsets holds the latest offsets that the application has received and has not yet passed back.
type returnedOffsets struct {
	mutex sync.Mutex
	// entries is oldest first, and has each offset at most once.
	entries []returnedOffset
}

type returnedOffset struct{ offset, logID uint64 }

// add ignores offset 0, which is the start of every log.
func (r *returnedOffsets) add(offset, logID uint64) {
	if offset == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entries = slices.DeleteFunc(r.entries, func(entry returnedOffset) bool { return entry.offset == offset })
	if len(r.entries) == maxReturnedOffsets {
		r.entries = slices.Delete(r.entries, 0, 1)
	}
	r.entries = append(r.entries, returnedOffset{offset, logID})
}

func (r *returnedOffsets) remove(offset, logID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entries = slices.DeleteFunc(r.entries, func(entry returnedOffset) bool { return entry == returnedOffset{offset, logID} })
}

// findLogID returns 0 if offset is nil or unknown.
func (r *returnedOffsets) findLogID(offset *uint64) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range r.entries {
		if offset != nil && entry.offset == *offset {
			return entry.logID
		}
	}
	return 0
}
