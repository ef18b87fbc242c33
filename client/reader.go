package client

import (
	"context"
	"fmt"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// tailSilenceTimeout ends a stream that a live node has stopped serving.
const tailSilenceTimeout = 3 * weirv1.TailHeartbeatInterval

// reusedResponseBytes is the size of a response that needs no allocation. Large ones cost the server less per byte.
const reusedResponseBytes = 4 << 20

// Reader follows one log. It returns each record once, in order, and resumes by itself after a failover.
// It reads ahead by at most a few MiB. Next must not be called concurrently, but Close may be.
type Reader struct {
	// ReuseRecords lets Next overwrite the records that it returned before, with their keys, values and headers. That
	// saves all allocation, which dominates a catch-up read of small records (see journal/bulk-reads.md). It is off by
	// default because the caller must then copy whatever it retains, and the reader keeps up to about 12 MiB.
	ReuseRecords bool

	client *Client
	// request holds the position that a new stream resumes from.
	request  *weirv1.TailRequest
	lifetime context.Context
	cancel   context.CancelFunc

	stream       weirv1.LogService_TailClient
	cancelStream context.CancelFunc
	// session carries stream.
	session *session
	// reusedBatch holds the last response if ReuseRecords is set.
	reusedBatch recordBatch
	// silenceTimer cancels stream. It runs only during a call to Next.
	silenceTimer *time.Timer
}

// NewReader returns a reader of log that begins at start. The caller must close it.
func (c *Client) NewReader(log string, start Position) *Reader {
	// The cached route may belong to a deleted log of the same name.
	c.getProducer(log).route.discardReplicas()
	reader := &Reader{client: c, request: &weirv1.TailRequest{Log: log, From: start.offset, FromTimeUnixNanos: start.unixNanos}}
	reader.lifetime, reader.cancel = context.WithCancel(c.lifetime)
	return reader
}

// Next waits for the next records and returns at least one. When ctx ends it returns ErrTimeout, and the
// reader stays usable. It returns ErrOffsetOutOfRange if retention has removed the next record, and
// ErrNotFound if the log was deleted, even if another log now has its name.
func (r *Reader) Next(ctx context.Context) ([]StoredRecord, error) {
	for r.lifetime.Err() == nil {
		records, err := r.receiveResponse(ctx)
		if err != nil {
			if r.lifetime.Err() != nil {
				break
			}
			return nil, err
		}
		if from := r.request.From; from != nil && len(records) > 0 && records[0].Offset != *from {
			r.closeStream()
			return nil, fmt.Errorf("log %q: the server sent offset %d, expected %d", r.request.Log, records[0].Offset, *from)
		}
		// A time keeps its meaning until a record has matched it.
		if len(records) > 0 {
			r.request.From, r.request.FromTimeUnixNanos = new(records[len(records)-1].Offset+1), nil
			return records, nil
		}
	}
	return nil, ErrClosed
}

// Close ends the reader and any call to Next.
func (r *Reader) Close() { r.cancel() }

func (r *Reader) receiveResponse(ctx context.Context) (records []StoredRecord, err error) {
	if r.stream != nil {
		if records, err = r.receiveFromStream(ctx); err == nil {
			return records, nil
		}
	}
	// A new stream reports any permanent error of the old one again.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.lifetime, cancel)()
	err = r.client.callLeader(ctx, r.request.Log, func(selected target) (err error) {
		if err = r.openStream(selected); err == nil {
			records, err = r.receiveFromStream(ctx)
		}
		return err
	})
	return records, err
}

func (r *Reader) openStream(selected target) error {
	if r.request.LogId == 0 {
		r.request.LogId = selected.logID
	}
	if r.ReuseRecords {
		r.request.MaxBytes = reusedResponseBytes
	}
	ctx, cancel := context.WithCancel(r.lifetime)
	stream, err := selected.session.service.Tail(ctx, r.request)
	if err != nil {
		cancel()
		return err
	}
	r.stream, r.cancelStream, r.session = stream, cancel, selected.session
	r.silenceTimer = time.AfterFunc(tailSilenceTimeout, cancel)
	return nil
}

// receiveFromStream closes the stream if it fails.
func (r *Reader) receiveFromStream(ctx context.Context) (records []StoredRecord, err error) {
	defer context.AfterFunc(ctx, r.cancelStream)()
	r.silenceTimer.Reset(tailSilenceTimeout)
	r.session.beginCall()
	batch := &r.reusedBatch
	if !r.ReuseRecords {
		batch = new(recordBatch)
	}
	err = r.stream.RecvMsg(batch)
	r.session.endCall()
	r.silenceTimer.Stop()
	if err != nil {
		r.closeStream()
	}
	return batch.records, err
}

func (r *Reader) closeStream() {
	r.cancelStream()
	r.stream = nil
}
