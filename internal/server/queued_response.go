package server

import (
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/server/connlimit"
)

// minTrackedBytes is the smallest capacity of a buffer whose release gRPC reports.
const minTrackedBytes = 1<<10 + 1

// queuedResponse is the charge for one encoded response. It is the mem.BufferPool of the response's buffer,
// which is how gRPC reports that it has written or dropped it.
type queuedResponse struct {
	mem.NopBufferPool
	budget *responseBudget
	call   *connlimit.Call
	// message is set only on the way from a handler to the codec.
	message any
	write   connlimit.PendingWrite
	encoded mem.BufferSlice
	// written, if not nil, is closed by Put.
	written    chan struct{}
	isReleased atomic.Bool
}

// Put implements mem.BufferPool.
func (q *queuedResponse) Put(*[]byte) {
	q.encoded.Free()
	q.encoded = nil
	q.release()
	if q.written != nil {
		close(q.written)
	}
}

func (q *queuedResponse) release() {
	if wasReleased := q.isReleased.Swap(true); !wasReleased {
		q.call.EndWrite(&q.write)
		q.budget.release(q.write.SizeBytes)
	}
}

func (q *queuedResponse) encode() (mem.BufferSlice, error) {
	encoded, err := weirv1.Codec{}.Marshal(q.message)
	if err != nil {
		return nil, err
	}
	data := encoded[0].ReadOnlyData()
	if cap(data) < minTrackedBytes {
		data = append(make([]byte, 0, minTrackedBytes), data...)
	}
	q.message = nil
	q.encoded = encoded
	// gRPC does not free what a closed connection had queued, and a unary handler has returned by then.
	q.write = connlimit.PendingWrite{Budget: q.budget, SizeBytes: cap(data), OnDiscard: q.release}
	q.budget.usedBytes.Add(int64(q.write.SizeBytes))
	q.call.BeginWrite(&q.write)
	return mem.BufferSlice{mem.NewBuffer(&data, q)}, nil
}

// chargedStream queues one response at a time, and charges it to budget. gRPC itself would queue 64 KiB of messages,
// which take several times that if they are small.
type chargedStream struct {
	grpc.ServerStream
	budget *responseBudget
	call   *connlimit.Call
	// previousWritten is nil before the first response.
	previousWritten <-chan struct{}
}

// SendMsg implements grpc.ServerStream. A handler that passes a *queuedResponse does its own waiting.
func (s *chargedStream) SendMsg(response any) error {
	if queued, isQueued := response.(*queuedResponse); isQueued {
		queued.call = s.call
		return s.ServerStream.SendMsg(queued)
	}
	if s.previousWritten != nil {
		select {
		case <-s.previousWritten:
		case <-s.Context().Done():
			return status.FromContextError(s.Context().Err()).Err()
		}
	}
	queued := &queuedResponse{budget: s.budget, call: s.call, message: response, written: make(chan struct{})}
	if err := s.ServerStream.SendMsg(queued); err != nil {
		queued.release()
		return err
	}
	s.previousWritten = queued.written
	return nil
}
