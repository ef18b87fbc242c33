package wal

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// Records of one log are read with one call while they are at most maxGapBytes apart and cover at most
	// maxExtentBytes. Reading a gap of that size takes less time than another request.
	maxGapBytes    = 16 << 10
	maxExtentBytes = 512 << 10
)

var extentBufferPool = sync.Pool{New: func() any {
	buffer := vfs.NewAlignedBuffer(maxExtentBytes)
	return &buffer
}}

// extent is an aligned range of a segment that contains the records of consecutive spans.
type extent struct {
	segment    *segment
	start, end int64
	spans      []span
	// durableBytes is the length of the segment's durable frames.
	durableBytes int64
}

// ReadEntries returns a prefix of the durable entries [lo, hi) of log: at least one, and more only while
// their Data totals at most maxBytes. The caller owns the result. It blocks on disk. The error matches
// ErrUnavailable if entry lo is not in the WAL, and ErrCorrupt if a checksum fails, which is also fatal.
func (w *WAL) ReadEntries(log ids.LogID, lo, hi uint64, maxBytes int64) ([]raft.Entry, error) {
	return w.ReadEntriesInClass(iosched.WAL, log, lo, hi, maxBytes)
}

// ReadEntriesInClass is ReadEntries with disk reads of class. Only the first may wait for the scheduler: the prefix
// ends where another would.
func (w *WAL) ReadEntriesInClass(
	class iosched.Class, log ids.LogID, lo, hi uint64, maxBytes int64,
) ([]raft.Entry, error) {
	if isClosed(w.stop) {
		return nil, ErrClosed
	}
	extents, entryCount := w.planRead(log, lo, hi, maxBytes)
	if entryCount == 0 {
		return nil, fmt.Errorf("%w: log=%d lo=%d hi=%d", ErrUnavailable, log, lo, hi)
	}
	entries := make([]raft.Entry, entryCount)
	var err error
	for _, e := range extents {
		if index := e.spans[0].first - lo; err == nil && index < uint64(len(entries)) {
			var isRead bool
			isRead, err = w.maybeReadExtent(class, &e, index == 0, func() error { return e.readEntries(log, entries[index:]) })
			if !isRead {
				entries = entries[:index]
			}
		}
		e.segment.readerCount.Add(-1)
	}
	if err != nil {
		if isClosed(w.stop) {
			return nil, ErrClosed
		}
		w.fail(err)
		return nil, err
	}
	for i := range entries {
		maxBytes -= int64(entries[i].Size)
		if maxBytes < 0 && i > 0 {
			return slices.Delete(entries, i, len(entries)), nil
		}
	}
	return entries, nil
}

// maybeReadExtent calls read, unless canWait is false and the scheduler would delay it.
func (w *WAL) maybeReadExtent(
	class iosched.Class, e *extent, canWait bool, read func() error,
) (isRead bool, err error) {
	request := w.options.Scheduler.Submit(class, e.estimateDiskBytes())
	defer request.Finish()
	if !canWait && !request.IsGranted() {
		return false, nil
	}
	<-request.Granted()
	return true, read()
}

// planRead returns the extents to read, with their spans trimmed to [lo, hi). It increases the readerCount of
// each extent's segment.
func (w *WAL) planRead(id ids.LogID, lo, hi uint64, maxBytes int64) (extents []extent, entryCount uint64) {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	log := w.index.logs[id]
	if log == nil {
		return nil, 0
	}
	next := lo
	for _, s := range log.spans[log.findSpan(lo):] {
		if next >= hi || s.first > next || (maxBytes < 0 && next > lo) {
			break
		}
		if s.first == next {
			maxBytes -= int64(s.sizeBytes) - recordHeaderBytes - int64(s.count)*entryHeaderBytes
		}
		s.first, s.count = next, uint32(min(s.end(), hi)-next)
		next = s.end()
		start := vfs.AlignDown(int64(s.offset))
		end := vfs.AlignUp(int64(s.offset) + int64(s.sizeBytes))
		if len(extents) == 0 || !extents[len(extents)-1].canInclude(s.sequence, start, end) {
			segment := w.index.findSegment(s.sequence)
			segment.readerCount.Add(1)
			extents = append(extents, extent{segment: segment, start: start, durableBytes: segment.usedBytes})
		}
		last := &extents[len(extents)-1]
		last.end = max(last.end, end)
		last.spans = append(last.spans, s)
	}
	return extents, next - lo
}

func (e *extent) canInclude(sequence uint32, start, end int64) bool {
	return sequence == e.spans[0].sequence && start >= e.start && start <= e.end+maxGapBytes &&
		end-e.start <= maxExtentBytes
}

// readEntries fills the start of output with copies of the entries of the extent's spans.
func (e *extent) readEntries(log ids.LogID, output []raft.Entry) error {
	buffer := extentBufferPool.Get().(*[]byte)
	defer extentBufferPool.Put(buffer)
	// A record's checksum covers its address, so a stale page fails to decode, and the disk then decides.
	if data, found := e.readCached(*buffer); found && e.decodeEntries(data, log, output) == nil {
		return nil
	}
	data, err := e.segment.readRange(*buffer, e.start, e.end)
	if err != nil {
		return err
	}
	return e.decodeEntries(data, log, output)
}

func (e *extent) decodeEntries(data []byte, log ids.LogID, output []raft.Entry) error {
	var r record
	for _, s := range e.spans {
		entries, err := r.decodeSpan(data[int64(s.offset)-e.start:], log, s)
		if err != nil {
			return err
		}
		for i, entry := range entries {
			entry.Data = bytes.Clone(entry.Data)
			output[i] = entry
		}
		output = output[len(entries):]
	}
	return nil
}

// decodeSpan decodes the record of s at the start of data, and returns the entries that s covers.
func (r *record) decodeSpan(data []byte, log ids.LogID, s span) ([]raft.Entry, error) {
	if err := r.decode(data, s.address); err != nil {
		return nil, err
	}
	if r.log != log || r.index > s.first || r.index+uint64(len(r.entries)) < s.end() {
		return nil, fmt.Errorf("%w: unexpected record: log=%d index=%d expectedLog=%d expectedIndex=%d",
			ErrCorrupt, r.log, r.index, log, s.first)
	}
	return r.entries[s.first-r.index : s.end()-r.index], nil
}
