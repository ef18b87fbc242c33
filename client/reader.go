package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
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
	// request holds the position that a new stream resumes from.
	request *weirv1.TailRequest
	// logID is request.LogId for other goroutines. It is 0 until the first stream opens.
	logID atomic.Uint64
	// generation is the recovery generation in which request.From is valid. It is nil while that is unknown.
	generation atomic.Pointer[uint32]
	lifetime   context.Context
	cancel     context.CancelFunc

	// stream is nil until a node has answered, and after a failure.
	stream *tailStream
	// returnedBatches holds the records of the last call to Next if ReuseRecords was set.
	returnedBatches []*recordBatch
}

// NewReader returns a reader of log that begins at start. The caller must close it.
func (c *Client) NewReader(log string, start Position) *Reader {
	reader := &Reader{
		client:  c,
		route:   &c.getProducer(log).route,
		request: &weirv1.TailRequest{Log: log, From: start.offset, FromTimeUnixNanos: start.unixNanos},
	}
	reader.generation.Store(start.generation)
	reader.lifetime, reader.cancel = context.WithCancel(c.lifetime)
	// The cached route may belong to a deleted log of the same name.
	reader.route.discardReplicas()
	reader.route.newestReader.Store(reader)
	return reader
}

// Next waits for a record, and returns all that have arrived. When ctx ends it returns ErrTimeout. It returns
// ErrOffsetOutOfRange if retention has removed the next record or the log ends before it, ErrNotFound if the log was
// deleted, even if another log now has its name, and ErrCertificate if a node that it needs is not trusted. The reader
// stays usable after an error.
func (r *Reader) Next(ctx context.Context) ([]StoredRecord, error) {
	if r.stream != nil {
		r.stream.recycleBatches(r.returnedBatches)
	}
	r.returnedBatches = nil
	for r.lifetime.Err() == nil {
		batches, err := r.receiveBatches(ctx)
		if err != nil && r.lifetime.Err() == nil {
			r.route.recordRecoveryError(err)
			return nil, err
		}
		if len(batches) > 0 {
			return r.acceptBatches(batches)
		}
	}
	return nil, ErrClosed
}

// Close ends the reader and any call to Next.
func (r *Reader) Close() {
	r.cancel()
	r.route.newestReader.CompareAndSwap(r, nil)
}

// acceptBatches returns the records of batches, and moves the reader's position behind them.
func (r *Reader) acceptBatches(batches []*recordBatch) ([]StoredRecord, error) {
	nextOffset := r.request.From
	for _, batch := range batches {
		if firstOffset := batch.records[0].Offset; nextOffset != nil && firstOffset != *nextOffset {
			r.closeStream()
			return nil, fmt.Errorf("log %q: the server sent offset %d, expected %d",
				r.request.Log, firstOffset, *nextOffset)
		}
		nextOffset = new(batch.records[len(batch.records)-1].Offset + 1)
	}
	// A time keeps its meaning until a record has matched it.
	r.request.From = nextOffset
	r.request.FromTimeUnixNanos = nil
	if r.ReuseRecords {
		r.returnedBatches = batches
	}
	records := slices.Clip(batches[0].records)
	for _, batch := range batches[1:] {
		records = append(records, batch.records...)
	}
	return records, nil
}

// receiveBatches returns no batch for a heartbeat.
func (r *Reader) receiveBatches(ctx context.Context) (batches []*recordBatch, err error) {
	if r.stream != nil {
		batches, err = r.takeBatches(ctx)
		if err == nil {
			return batches, nil
		}
		if ctx.Err() != nil {
			return nil, newTimeoutError(ctx.Err(), nil)
		}
		r.closeStream()
	}
	// A new stream reports any permanent error of the old one again.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.lifetime, cancel)()
	err = r.client.callLeader(ctx, r.request.Log, func(selected target) (err error) {
		batches, err = r.openStream(ctx, selected)
		return err
	})
	return batches, err
}

// openStream sets r.stream and returns its first response.
func (r *Reader) openStream(ctx context.Context, selected target) (batches []*recordBatch, err error) {
	r.logID.CompareAndSwap(0, selected.logID)
	r.request.LogId = r.logID.Load()
	r.generation.CompareAndSwap(nil, r.route.getReadGeneration(r.request.LogId))
	r.request.RecoveryGeneration = r.generation.Load()
	if r.ReuseRecords {
		r.request.MaxBytes = reusedResponseBytes
	}
	r.stream, err = openTailStream(r.lifetime, selected.session, r.request)
	if err != nil {
		return nil, err
	}
	batches, err = r.takeBatches(ctx)
	if err != nil {
		r.closeStream()
	}
	return batches, err
}

// takeBatches is tailStream.takeBatches that also adopts the recovery generation of the responses.
func (r *Reader) takeBatches(ctx context.Context) ([]*recordBatch, error) {
	batches, generation, err := r.stream.takeBatches(ctx)
	if current := r.generation.Load(); err == nil && (current == nil || *current != generation) {
		r.generation.Store(new(generation))
		r.route.recordGeneration(r.request.LogId, generation)
	}
	return batches, err
}

func (r *Reader) closeStream() {
	r.stream.cancel()
	r.stream = nil
}
