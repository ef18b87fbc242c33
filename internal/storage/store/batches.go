package store

import (
	"fmt"

	"github.com/saltmarsh/weir/internal/record"
)

// ComputeBufferBytes returns the size of a buffer with which one read gets about sizeBytes of records. The eighth covers the
// frame headers of all but small records.
func ComputeBufferBytes(sizeBytes int) int { return sizeBytes + sizeBytes/8 + alignmentBytes }

// VisitBatches calls visit for the appends below limit, from the one that holds offset from or follows its gap, until visit
// returns false or has had about as much as buffer holds. A batch is valid only during that call. Unlike Read, it decodes
// no record, allocates only for a frame that exceeds buffer, and fails at any damage.
func (s *Store) VisitBatches(from uint64, limit Position, buffer []byte, visit func(*record.Batch) bool) error {
	isPastFrom := func(p Position) bool { return p.Offset > from }
	if !isPastFrom(limit) {
		return nil
	}
	v, err := s.getView(limit, isPastFrom)
	if err != nil {
		return err
	} else if isPastFrom(v.start) {
		return fmt.Errorf("%w: offset=%d firstOffset=%d", ErrTrimmed, from, v.start.Offset)
	}
	position := v.findScanStart(isPastFrom, func() []Position { return s.loadStarts(v) })
	var batch record.Batch
	visitedBytes := 0
	visitFrame := func(_ Position, f frame) bool {
		batch = f.batch()
		if batch.RecordCount == 0 || batch.EndOffset() <= from {
			return true
		}
		visitedBytes += len(f)
		return visit(&batch)
	}
	// Another read is worth its cost only after the end of a segment or of its written part.
	for isStopped := false; !isStopped && position.Byte < limit.Byte && visitedBytes <= len(buffer)/2; {
		v, err = s.getViewAt(position, limit)
		if err != nil {
			return err
		}
		readFrames := v.readFrames
		isBulk := min(uint64(len(buffer)), v.limit-position.Byte) >= bulkReadBytes
		if isBulk {
			readFrames = v.queryFramesInBulk
		}
		_, position, isStopped, err = readFrames(position, v.limit, buffer, visitFrame)
		if err != nil {
			return s.explainError(err, v)
		}
	}
	if position.Byte < v.limit {
		s.addReadHint(position, v)
	}
	return nil
}
