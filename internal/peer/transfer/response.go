package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// PullDuration is how long a source serves one request for chunks before it lets the receiver decide again.
	PullDuration = time.Second
	// MaxPullChunks ends a fast pull sooner, because its chunks keep the size that the receiver's disk scheduler
	// allowed at its start.
	MaxPullChunks = 128
	// maxServedPulls limits the chunk buffers of a source. Urgent requests may use twice as many.
	maxServedPulls = 48
)

// Response is the source's side of one request. One goroutine owns it.
type Response struct {
	Pacer     MovePacer
	endpoint  *Endpoint
	stream    *transport.Stream
	pullCount int
	pipeline  *pipeline
}

// Respond calls send if the source has room for another request, and writes its result as the last reply. It returns an
// error only if the stream is unusable; a failed write of a chunk shows as the failure of the last write.
func (e *Endpoint) Respond(stream *transport.Stream, isUrgent bool, send func(*Response) (ReplyKind, []byte, error)) error {
	r := &Response{Pacer: MovePacer{limiter: e.moveLimiter}, endpoint: e, stream: stream}
	kind, payload, err := r.sendAdmitted(isUrgent, send)
	if errors.Is(err, store.ErrDiverged) {
		kind = ReplyDiverged
	} else if err != nil {
		kind = ReplyFailed
		payload = []byte(err.Error())
	}
	return r.writeReply(ReplyHeader{Kind: kind}, payload)
}

func (r *Response) sendAdmitted(
	isUrgent bool, send func(*Response) (ReplyKind, []byte, error),
) (kind ReplyKind, payload []byte, err error) {
	e := r.endpoint
	limit := maxServedPulls
	if isUrgent {
		limit *= 2
	}
	r.pullCount = int(e.pullCount.Add(1))
	defer e.pullCount.Add(-1)
	if r.pullCount > limit {
		return 0, nil, fmt.Errorf("source is serving its limit of %d pulls", limit)
	}
	r.pipeline = e.startPipeline()
	defer func() { err = cmp.Or(r.pipeline.finish(), err) }()
	return send(r)
}

// Context ends when the Endpoint closes.
func (r *Response) Context() context.Context { return r.endpoint.ctx }

// LimitChunkBytes returns the largest chunk that the buffers and the disk scheduler allow.
func (r *Response) LimitChunkBytes() int { return r.pipeline.limitChunkBytes() }

// Read is one disk read of a source into a buffer of BufferBytes, of which it fills about SizeBytes.
type Read struct {
	Class                  iosched.Class
	BufferBytes, SizeBytes int
}

// SendChunk calls export once the disk scheduler allows read, and queues its notice, unless that is empty, and its chunk.
// It returns the error of export or of an earlier write.
func (r *Response) SendChunk(read Read, export func(buffer []byte) (chunk store.Chunk, notice []byte, err error)) error {
	return r.pipeline.submit(read.BufferBytes, func(buffer []byte) (func() error, error) {
		var chunk store.Chunk
		var notice []byte
		err := r.readDisk(read, func() (err error) {
			chunk, notice, err = export(buffer)
			return err
		})
		header := ReplyHeader{
			Kind: ReplyChunk, Start: chunk.Start, SourceEnd: chunk.SourceEnd, SourceTime: time.Since(r.endpoint.startTime),
		}
		return func() error {
			r.writeNotice(notice)
			return r.writeReply(header, chunk.Frames)
		}, err
	})
}

// SendData is SendChunk for bytes without checksums of their own, which it sends as a notice.
func (r *Response) SendData(read Read, fill func(buffer []byte) (data []byte, err error)) error {
	return r.pipeline.submit(read.BufferBytes, func(buffer []byte) (func() error, error) {
		var data []byte
		err := r.readDisk(read, func() (err error) {
			data, err = fill(buffer)
			return err
		})
		return func() error { return r.writeReply(ReplyHeader{Kind: ReplyNotice}, data) }, err
	})
}

// SendNotice queues payload, unless it is empty, after the earlier chunks.
func (r *Response) SendNotice(payload []byte) {
	r.pipeline.tasks <- func() { r.writeNotice(payload) }
}

func (r *Response) readDisk(read Read, operation func() error) error {
	request := r.endpoint.config.Scheduler.SubmitRead(read.Class, int64(read.SizeBytes))
	defer request.Finish()
	if err := r.Wait(request.Granted()); err != nil {
		return err
	}
	return operation()
}

// Wait waits until ready is closed or the Endpoint is.
func (r *Response) Wait(ready <-chan struct{}) error {
	e := r.endpoint
	for {
		select {
		case <-ready:
			return nil
		case <-e.ctx.Done():
			return e.ctx.Err()
		case <-time.After(e.config.ProgressTimeout / 4):
			// The receiver must not take the wait for a lack of progress. A failure shows in the next reply.
			r.pipeline.offerTask(func() { _ = r.writeReply(ReplyHeader{Kind: ReplyNotice}, nil) })
		}
	}
}

func (r *Response) writeNotice(payload []byte) {
	if len(payload) > 0 {
		// A failure shows in the next reply.
		_ = r.writeReply(ReplyHeader{Kind: ReplyNotice}, payload)
	}
}

// writeReply sends one reply. After a failure it closes the stream, which may end inside a frame.
func (r *Response) writeReply(header ReplyHeader, payload []byte) (err error) {
	header.PullCount = uint16(r.pullCount)
	if header.Kind == ReplyChunk {
		header.ChunkBytes = uint32(len(payload))
		err = r.stream.WriteFrame(Encode(header), payload)
	} else {
		err = r.stream.WriteFrame(append(Encode(header), payload...), nil)
	}
	if err != nil {
		r.stream.Close()
	}
	return err
}
