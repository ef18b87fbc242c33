package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// reusedResponseBytes is the size of a response that needs no allocation. Large ones cost the server less per byte.
const reusedResponseBytes = 4 << 20

// Reader follows one log. It returns each record once, in order, and resumes by itself after a failover.
// It reads ahead by at most a few MiB. Next must not be called concurrently, but Close may be.
type Reader struct {
	// ReuseRecords lets Next overwrite the records that it returned before, with their keys, values and headers. That
	// saves all allocation, which dominates a catch-up read of small records (see journal/bulk-reads.md). It is off by
	// default because the caller must then copy whatever it retains, and the reader keeps up to about 24 MiB.
	ReuseRecords bool

	client *Client
	route  *route
	// start is where the reader was asked to begin.
	start Position
	// position is set by the first answer of the log's leader.
	position *readerPosition
	// awaitsStartTime means that start is a time, and that no record has matched it.
	awaitsStartTime bool
	lifetime        context.Context
	cancel          context.CancelFunc

	// At most one of opening and stream is set.
	opening *streamOpening
	stream  *tailStream
	// returnedBatches holds the records of the last call to Next if ReuseRecords was set.
	returnedBatches []*recordBatch
}

// readerPosition is where a new stream resumes. It is never modified.
type readerPosition struct {
	logID uint64
	// nextOffset is nil if the log has refused the start. generation, if not nil, is the one in which it is valid.
	nextOffset *uint64
	generation *uint32
}

// NewReader returns a reader of log that begins at start. The caller must close it.
func (c *Client) NewReader(log string, start Position) *Reader {
	reader := &Reader{
		client: c, route: &c.getProducer(log).route, start: start, awaitsStartTime: start.unixNanos != nil,
	}
	reader.lifetime, reader.cancel = context.WithCancel(c.lifetime)
	return reader
}

// Next waits for a record, and returns all that have arrived. When ctx ends it returns ErrTimeout. It returns
// ErrOffsetOutOfRange if retention has removed the next record or the log ends before it, ErrNotFound if the log was
// deleted, even if another log now has its name, and ErrCertificate if a node that it needs is not trusted. Next may
// be called again after an error, and repeats one whose cause lasts, such as a forced recovery that removed records
// which it had returned. The end of ctx discards nothing that is under way.
func (r *Reader) Next(ctx context.Context) ([]StoredRecord, error) {
	if r.stream != nil {
		r.stream.recycleBatches(r.returnedBatches)
	}
	r.returnedBatches = nil
	for r.lifetime.Err() == nil {
		responses, err := r.receiveResponses(ctx)
		if err != nil && r.lifetime.Err() == nil {
			r.route.recordRecoveryError(err)
			return nil, err
		}
		if err == nil {
			if records, err := r.acceptResponses(responses); err != nil || len(records) > 0 {
				return records, err
			}
		}
	}
	return nil, ErrClosed
}

// Close ends the reader and any call to Next.
func (r *Reader) Close() { r.cancel() }

// acceptResponses returns the records of responses, and moves the reader's position behind them. Heartbeats move it
// too, so that a later stream cannot resolve the start again, after retention has removed records.
func (r *Reader) acceptResponses(responses tailResponses) ([]StoredRecord, error) {
	previous := r.position
	expectedOffset := previous.nextOffset
	if r.awaitsStartTime {
		expectedOffset = nil
	}
	var records []StoredRecord
	for _, batch := range responses.batches {
		firstOffset := batch.records[0].Offset
		if expectedOffset != nil && !isValidSuccessor(*expectedOffset, firstOffset, responses.generation) {
			r.closeStream()
			return nil, fmt.Errorf("log %q: the server sent offset %d, expected %d",
				r.route.log, firstOffset, *expectedOffset)
		}
		expectedOffset = new(batch.records[len(batch.records)-1].Offset + 1)
		if records == nil {
			records = slices.Clip(batch.records)
		} else {
			records = append(records, batch.records...)
		}
	}
	r.position = &readerPosition{
		logID: previous.logID, nextOffset: new(responses.nextOffset), generation: new(responses.generation),
	}
	// A resumed stream starts at an offset, and so has the records before the start time too.
	for r.awaitsStartTime && len(records) > 0 {
		r.awaitsStartTime = records[0].Timestamp.UnixNano() < *r.start.unixNanos
		if r.awaitsStartTime {
			records = records[1:]
		}
	}
	if r.ReuseRecords {
		r.returnedBatches = responses.batches
	}
	return records, nil
}

// isValidSuccessor reports whether a read from expectedOffset may begin at offset. A log skips offsets only at its start
// and after a forced recovery.
func isValidSuccessor(expectedOffset, offset uint64, generation uint32) bool {
	return offset == expectedOffset || (offset > expectedOffset && (expectedOffset == 0 || generation != 0))
}

// receiveResponses sets r.position unless it fails.
func (r *Reader) receiveResponses(ctx context.Context) (tailResponses, error) {
	if r.stream != nil {
		responses, err := r.stream.takeResponses(ctx)
		if err == nil {
			return responses, nil
		}
		if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
			return tailResponses{}, newTimeoutError(ctx.Err(), nil)
		}
		// A new stream reports any permanent error of the old one again.
		r.closeStream()
	}
	return r.waitForStream(ctx)
}

func (r *Reader) closeStream() {
	r.stream.cancel()
	r.stream = nil
}
