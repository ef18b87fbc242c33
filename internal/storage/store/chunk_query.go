package store

// This file has the queries of frames that are in memory, such as those of an object.

import (
	"cmp"
	"math"

	"github.com/saltmarsh/weir/internal/record"
)

// Read is Store.Read for the frames of c. The records alias them. isFull means that a limit of query has ended the result.
func (c Chunk) Read(query Query) (records []record.Stored, isFull bool, err error) {
	result := collector{Query: query}
	var recordErr error
	_, _, err = visitFrames(c.Frames, c.Start, noSalt, math.MaxUint64, func(start Position, f frame) bool {
		if result.isFull || start.Offset >= query.Until {
			return false
		}
		if f.endOffset() > query.From {
			recordErr = result.addFrame(f)
		}
		return recordErr == nil
	})
	return result.records, result.isFull, cmp.Or(recordErr, err)
}

// FindEventTime is Store.FindEventTime for the frames of c.
func (c Chunk) FindEventTime(eventTime int64, firstOffset uint64) (offset uint64, found bool, err error) {
	var recordErr error
	_, _, err = visitFrames(c.Frames, c.Start, noSalt, math.MaxUint64, func(_ Position, f frame) bool {
		offset, found, recordErr = f.findEventTime(eventTime, firstOffset)
		return !found && recordErr == nil
	})
	return offset, found, cmp.Or(recordErr, err)
}

func (f frame) findEventTime(eventTime int64, firstOffset uint64) (offset uint64, found bool, err error) {
	batch := f.batch()
	if batch.EndOffset() <= firstOffset || batch.Summarize(func(uint32) {}) < eventTime {
		return 0, false, nil
	}
	err = batch.VisitRecords(func(current *record.Stored) bool {
		offset, found = current.Offset, current.Offset >= firstOffset && current.EventTime() >= eventTime
		return !found
	})
	return offset, found, f.explainDecodingError(err)
}
