package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/record"
)

const (
	minReadBytes = 4 << 10
	maxReadBytes = 4 << 20
)

// Query selects records by offset and bounds the size of a result.
type Query struct {
	// From and Until select the offsets in [From, Until).
	From, Until uint64
	// A result has at most MaxRecords records and MaxBytes of encoded records, except that the first record
	// is always returned.
	MaxRecords, MaxBytes int
}

// collector gathers the result of a query.
type collector struct {
	Query
	records []record.Stored
	size    int
	isFull  bool
	// isBulk means that the query is large enough to bypass the page cache.
	isBulk bool
}

// admitRecord reports whether the record at offset, of sizeBytes, is selected and fits. The caller then adds it.
func (c *collector) admitRecord(offset uint64, sizeBytes int) bool {
	if c.isFull || offset < c.From || offset >= c.Until {
		return false
	}
	c.size += sizeBytes
	c.isFull = c.size >= c.MaxBytes || len(c.records)+1 >= c.MaxRecords
	return c.size <= c.MaxBytes || len(c.records) == 0
}

// add adds r if it is selected and fits.
func (c *collector) add(r record.Stored) {
	if c.admitRecord(r.Offset, r.EncodedSize()) {
		c.records = append(c.records, r)
	}
}

// addFrame adds the records of f that are selected and fit.
func (c *collector) addFrame(f frame) (err error) {
	batch := f.batch()
	if batch.IsCompressed {
		if batch.EndOffset() <= c.From {
			return nil
		}
		batch, err = batch.CopyRecords(c.From, c.MaxRecords-len(c.records), c.MaxBytes-c.size)
		if err != nil {
			return f.explainDecodingError(err)
		}
	}
	records := record.NewIterator(batch.Body)
	offset := batch.Offset
	for remainingBytes := records.RemainingBytes(); records.Next(); offset, remainingBytes = offset+1, records.RemainingBytes() {
		if c.admitRecord(offset, remainingBytes-records.RemainingBytes()) {
			c.records = append(c.records, record.Stored{})
			added := &c.records[len(c.records)-1]
			added.Offset = offset
			added.Timestamp = batch.Timestamp
			records.LoadRecord(&added.Record)
		}
	}
	err = records.Err()
	if err == nil && offset != batch.EndOffset() {
		err = fmt.Errorf("it has %d records, expected %d", offset-batch.Offset, batch.RecordCount)
	}
	return f.explainDecodingError(err)
}

// explainDecodingError returns nil if err, the result of decoding the records of f, is nil.
func (f frame) explainDecodingError(err error) error {
	if err != nil {
		return fmt.Errorf("%w: frame at offset %d: %w", ErrCorrupt, f.offset(), err)
	}
	return nil
}

// Read returns consecutive records from query.From, below limit. If it meets damage after the first
// record, it returns the records before it, and the next call returns the error.
func (s *Store) Read(query Query, limit Position) ([]record.Stored, error) {
	result := collector{Query: query}
	result.Until = min(query.Until, limit.Offset)
	if query.From >= result.Until {
		return nil, nil
	}
	position, err := s.SeekOffset(query.From, limit)
	for err == nil && !result.isFull && position.Offset < result.Until {
		position, err = s.collectRecords(&result, position, limit)
	}
	if len(result.records) > 0 {
		return result.records, nil
	}
	return nil, err
}

// collectRecords reads once from position from. The records alias the buffer, so it allocates one that
// fits the rest of the query, judging by the segment's mean record size.
func (s *Store) collectRecords(result *collector, from, limit Position) (Position, error) {
	v, err := s.getViewAt(from, limit)
	if err != nil {
		return from, err
	}
	meanBytes := (v.end.Byte-v.start.Byte)/max(v.end.Offset-v.start.Offset, 1) + 1
	if meanBytes == 1 {
		meanBytes = minReadBytes // The segment has a gap in its offsets.
	}
	recordCount := min(result.Until-from.Offset, uint64(max(result.MaxRecords-len(result.records), 0)), maxReadBytes)
	size := min(meanBytes*recordCount, uint64(max(result.MaxBytes-result.size, 0)), maxReadBytes) + minReadBytes
	size = min(size, v.limit-from.Byte)
	result.records = slices.Grow(result.records, int(min(2*size/meanBytes+1, recordCount)))
	readFrames := v.readFrames
	result.isBulk = result.isBulk || size >= bulkReadBytes
	if result.isBulk {
		readFrames = v.queryFramesInBulk
		size = uint64(ComputeBufferBytes(int(size)))
	}
	var recordErr error
	last := from
	_, end, _, err := readFrames(from, v.limit, make([]byte, size), func(start Position, f frame) bool {
		if result.isFull || start.Offset >= result.Until {
			return false
		}
		last = start
		recordErr = result.addFrame(f)
		return recordErr == nil
	})
	if result.isBulk && result.isFull && len(result.records) > 0 {
		if result.records[len(result.records)-1].Offset+1 >= end.Offset {
			last = end
		}
		s.addReadHint(last, v)
	}
	if errors.Is(err, ErrCorrupt) {
		if h, holeErr := v.findHole(end); holeErr == nil && !h.hasRecordsFrom(result.From) {
			return h.End, nil
		}
	}
	return end, s.explainError(errors.Join(recordErr, err), v)
}

// Export returns verified frames from position from to at most limit, in buffer if the first frame fits.
// If from is before the store's start, the chunk begins there instead.
func (s *Store) Export(from, limit Position, buffer []byte) (Chunk, error) {
	chunk := Chunk{Start: from, End: from, SourceEnd: limit.Byte}
	if from.Byte >= limit.Byte {
		if from.Byte == limit.Byte && from != limit {
			return Chunk{}, fmt.Errorf("%w: log=%d ends at %+v, requested %+v", ErrDiverged, s.name.Log, limit, from)
		}
		return chunk, nil
	}
	v, err := s.getView(limit, func(p Position) bool { return p.Byte > from.Byte })
	if err != nil {
		return Chunk{}, err
	}
	if from.Byte < v.start.Byte {
		chunk.Start = v.start
		chunk.End = v.start
		if v.start.Byte == v.limit {
			return chunk, nil
		}
	}
	chunk.Frames, chunk.End, _, err = v.readFramesInBulk(chunk.Start, v.limit, buffer[:cap(buffer)], nil)
	if len(chunk.Frames) > 0 {
		return chunk, nil
	}
	err = s.explainError(err, v)
	if errors.Is(err, ErrTrimmed) {
		return s.Export(from, limit, buffer)
	}
	// The failure is either damage here or a position of another history.
	if checkErr := s.CheckPosition(chunk.Start); errors.Is(checkErr, ErrDiverged) {
		err = checkErr
	}
	return Chunk{}, err
}
