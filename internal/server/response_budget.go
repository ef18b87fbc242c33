package server

import (
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/budget"
)

const (
	// minReadBytes is the response size that a reader gets when others have used up the budget.
	minReadBytes = 8 << 10
	// readThreshold is the share of the unused budget that one read gets.
	readThreshold budget.Threshold = 1.0 / 8
	// A read returns at least one record, however large, so the use can pass the budget. Past these multiples of
	// it, responses above 2*minReadBytes are refused, and then all.
	largeResponseFactor, anyResponseFactor = 2, 6
	// minTrackedBytes is the smallest capacity of a buffer whose release gRPC reports.
	minTrackedBytes = 1<<10 + 1
	// httpWriteTimeout limits the writing of one response to an HTTP client.
	httpWriteTimeout = time.Minute
)

// responseBudget bounds the memory of read responses, from the read until the socket has taken them. Nobody waits
// for it, so stuck readers make the responses of others smaller and do not block them.
type responseBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// reserve returns how many of requestedBytes a read may return. The caller passes that to release.
func (b *responseBudget) reserve(requestedBytes int) int {
	limitBytes := max(readThreshold.ComputeLimit(b.limitBytes-b.usedBytes.Load()), minReadBytes)
	grantedBytes := min(int64(requestedBytes), limitBytes)
	b.usedBytes.Add(grantedBytes)
	return int(grantedBytes)
}

func (b *responseBudget) release(sizeBytes int) { b.usedBytes.Add(-int64(sizeBytes)) }

// isExhausted reports whether large responses are refused.
func (b *responseBudget) isExhausted() bool {
	return b.usedBytes.Load() > largeResponseFactor*b.limitBytes
}

// sizedMessage is a response that knows its encoded size.
type sizedMessage interface{ SizeVT() int }

// checkRoom returns a busy error if response must not be queued.
func (b *responseBudget) checkRoom(response sizedMessage) error {
	if !b.isExhausted() {
		return nil
	}
	usedBytes := b.usedBytes.Load()
	sizeBytes := response.SizeVT()
	if sizeBytes <= 2*minReadBytes && usedBytes <= anyResponseFactor*b.limitBytes {
		return nil
	}
	return newBusyError("the node holds %d bytes of responses that readers have not received, and has no room for %d",
		usedBytes, sizeBytes)
}

// queuedResponse is the charge for one encoded response. It is the mem.BufferPool of the response's buffer,
// which is how gRPC reports that it has written or dropped it.
type queuedResponse struct {
	mem.NopBufferPool
	budget *responseBudget
	// message is set only on the way from a Tail handler to the codec.
	message   sizedMessage
	sizeBytes int
	encoded   mem.BufferSlice
	// written, if not nil, is closed by Put.
	written     chan struct{}
	releaseOnce sync.Once
}

// Put implements mem.BufferPool.
func (q *queuedResponse) Put(*[]byte) {
	q.encoded.Free()
	q.release()
	if q.written != nil {
		close(q.written)
	}
}

func (q *queuedResponse) release() { q.releaseOnce.Do(func() { q.budget.release(q.sizeBytes) }) }

func (q *queuedResponse) encode(message any) (mem.BufferSlice, error) {
	encoded, err := weirv1.Codec{}.Marshal(message)
	if err != nil {
		return nil, err
	}
	data := encoded[0].ReadOnlyData()
	if cap(data) < minTrackedBytes {
		data = append(make([]byte, 0, minTrackedBytes), data...)
	}
	q.message = nil
	q.encoded = encoded
	q.sizeBytes = cap(data)
	q.budget.usedBytes.Add(int64(q.sizeBytes))
	if q.written == nil {
		// gRPC does not free what a closed connection had queued, and a unary handler has returned by then.
		runtime.AddCleanup(&data, (*queuedResponse).release, q)
	}
	return mem.BufferSlice{mem.NewBuffer(&data, q)}, nil
}

// budgetCodec charges encoded responses to budget, or to listings.
type budgetCodec struct {
	weirv1.Codec
	budget, listings *responseBudget
}

// Marshal implements encoding.CodecV2.
func (c budgetCodec) Marshal(message any) (mem.BufferSlice, error) {
	switch typed := message.(type) {
	case *queuedResponse:
		return typed.encode(typed.message)
	case *weirv1.ReadResponse, *weirv1.LookupKeyResponse:
		return (&queuedResponse{budget: c.budget}).encode(message)
	case *weirv1.AppendStreamResponse:
		if len(typed.Results) > maxFreeResults {
			return (&queuedResponse{budget: c.budget}).encode(message)
		}
	}
	if findLargeListing(message) != nil {
		return (&queuedResponse{budget: c.listings}).encode(message)
	}
	return c.Codec.Marshal(message)
}

// Unmarshal implements encoding.CodecV2.
func (c budgetCodec) Unmarshal(data mem.BufferSlice, message any) error {
	if encoded, isEncoded := message.(*encodedRequest); isEncoded {
		*encoded = weirv1.JoinBuffers(data)
		return nil
	}
	return c.Codec.Unmarshal(data, message)
}

// budgetWriter charges an HTTP response to budget while it is being written.
type budgetWriter struct {
	http.ResponseWriter
	budget      *responseBudget
	hasDeadline bool
}

// Write implements http.ResponseWriter.
func (w *budgetWriter) Write(body []byte) (int, error) {
	// The handler still holds the message that body encodes, or spare capacity.
	sizeBytes := 2 * len(body)
	w.budget.usedBytes.Add(int64(sizeBytes))
	defer w.budget.release(sizeBytes)
	if !w.hasDeadline {
		// The writers of net/http support deadlines, and it clears this one after the request.
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(httpWriteTimeout))
		w.hasDeadline = true
	}
	return w.ResponseWriter.Write(body)
}
