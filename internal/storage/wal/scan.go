package wal

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// scanWindowBytes is the size of one read. It fits in a processor's cache, and faulting in a buffer for a whole
	// segment took longer than reading it.
	scanWindowBytes = 1 << 20
	// scanBatchItems is the number of records and entries that a scan passes on at a time.
	scanBatchItems = 1024
)

// scanWindow reads a segment from its start to its end.
type scanWindow struct {
	segment *segment
	buffer  []byte
	// data is a prefix of buffer that holds the bytes from start on.
	start int64
	data  []byte
	// unreadableBlocks has the offsets of the blocks that the disk could not read. They read as zeros.
	unreadableBlocks map[int64]bool
}

// read returns the aligned range [start, end), which is valid until the next call. start never decreases.
func (w *scanWindow) read(start, end int64) ([]byte, error) {
	if end > w.start+int64(len(w.data)) {
		kept := w.data[min(start-w.start, int64(len(w.data))):]
		readEnd := max(min(start+scanWindowBytes, w.segment.capacityBytes), end)
		if int64(len(w.buffer)) < readEnd-start {
			w.buffer = vfs.NewAlignedBuffer(int(readEnd - start))
		}
		keptBytes := int64(copy(w.buffer, kept))
		missing := w.buffer[keptBytes : readEnd-start]
		count, err := vfs.ReadAroundDamage(w.segment.file, missing, start+keptBytes, w.addUnreadableBlock)
		if err != nil {
			return nil, err
		}
		clear(missing[count:])
		w.segment.recordBlocks(missing, start+keptBytes)
		w.segment.scannedBytes = max(w.segment.scannedBytes, readEnd)
		w.start = start
		w.data = w.buffer[:readEnd-start]
	}
	return w.data[start-w.start : end-w.start], nil
}

func (w *scanWindow) addUnreadableBlock(offset int64) {
	if w.unreadableBlocks == nil {
		w.unreadableBlocks = map[int64]bool{}
	}
	w.unreadableBlocks[offset] = true
}

// readHeader returns the frame header at offset, if there is a valid one.
func (w *scanWindow) readHeader(offset int64, salt uint64) (header frameHeader, isValid bool, err error) {
	if offset+vfs.BlockBytes > w.segment.capacityBytes {
		return header, false, nil
	}
	block, err := w.read(offset, offset+vfs.BlockBytes)
	if err != nil {
		return header, false, err
	}
	header, isValid = decodeFrameHeader(block, salt)
	return header, isValid && int64(header.offset) == offset, nil
}

// frameRange has the first and the last valid frame of a segment, unless its usedBytes is 0.
type frameRange struct {
	first, last frameHeader
	// isLastIncomplete means that a sector of the padding of last still has its earlier contents.
	isLastIncomplete bool
}

// hasHeaderSector reports whether a whole sector of padding, which ends at a sector boundary, starts with a header.
func hasHeaderSector(padding []byte, salt uint64) bool {
	for sector := range slices.Chunk(padding[len(padding)%vfs.SectorBytes:], vfs.SectorBytes) {
		if _, isValid := decodeFrameHeader(sector, salt); isValid {
			return true
		}
	}
	return false
}

// scanFrames passes the payload of each frame up to the first invalid one to visit, and sets the segment's usedBytes.
func (w *scanWindow) scanFrames(
	salt uint64, visit func(payload []byte, start address) error,
) (frames frameRange, err error) {
	s := w.segment
	for s.usedBytes = 0; ; {
		header, isValid, err := w.readHeader(s.usedBytes, salt)
		if !isValid || header.sequence != s.sequence || header.computeEnd() > s.capacityBytes {
			return frames, err
		}
		frame, err := w.read(s.usedBytes, header.computeEnd())
		if err != nil {
			return frames, err
		}
		payload := frame[header.computePayloadStart():][:header.payloadBytes]
		if xxh3.Hash(payload) != header.payloadChecksum {
			return frames, nil
		}
		start := address{header.sequence, header.offset + uint32(header.computePayloadStart())}
		if err := visit(payload, start); err != nil {
			return frames, err
		}
		frames.last = header
		if s.usedBytes == 0 {
			frames.first = header
		}
		frames.isLastIncomplete = hasHeaderSector(frame[header.computePayloadStart():][header.payloadBytes:], salt)
		s.usedBytes = header.computeEnd()
	}
}

// segmentScan decodes the records of one segment, without the payloads of client entries.
type segmentScan struct {
	window scanWindow
	// batches is closed once frames and err are set.
	batches chan []record
	frames  frameRange
	err     error

	records []record
	entries []raft.Entry
}

func (s *segmentScan) run(salt uint64) {
	defer close(s.batches)
	s.frames, s.err = s.window.scanFrames(salt, s.decodeRecords)
	s.batches <- s.records
}

func (s *segmentScan) decodeRecords(payload []byte, start address) error {
	for len(payload) > 0 {
		if s.records == nil {
			s.records = make([]record, 0, scanBatchItems/2)
			s.entries = make([]raft.Entry, 0, scanBatchItems/2)
		}
		r := record{entries: s.entries[len(s.entries):]}
		if err := r.decode(payload, start); err != nil {
			return err
		}
		payload = payload[r.location.sizeBytes:]
		start.offset += r.location.sizeBytes
		r.detachData()
		// If the entries did not fit, decode has moved them, and the batch is full.
		s.records = append(s.records, r)
		s.entries = s.entries[:min(len(s.entries)+len(r.entries), cap(s.entries))]
		if len(s.records) == cap(s.records) || len(s.entries) == cap(s.entries) {
			s.batches <- s.records
			s.records = nil
		}
	}
	return nil
}

// detachData drops the payloads of client entries and copies all other data out of the buffer that it aliases.
func (r *record) detachData() {
	r.data = bytes.Clone(r.data)
	for i := range r.entries {
		if entry := &r.entries[i]; entry.Kind == raft.EntryClient {
			entry.Data = nil
		} else {
			entry.Data = bytes.Clone(entry.Data)
		}
	}
}
