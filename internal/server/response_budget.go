package server

import (
	"net/http"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/server/connlimit"
)

const (
	// minReadBytes is the response size that a reader gets when others have used up the budget.
	minReadBytes = 8 << 10
	// readThreshold is the share of the unused budget that one read gets.
	readThreshold budget.Threshold = 1.0 / 8
	// A read returns at least one record, however large, so the use can pass the budget. Past these multiples of
	// it, responses above 2*minReadBytes are refused, and then all.
	largeResponseFactor, anyResponseFactor = 2, 6
	// httpWriteTimeout limits the writing of one response to an HTTP client.
	httpWriteTimeout = time.Minute
)

// responseBudget bounds the memory of read responses, from the read until the socket has taken them. Nobody waits
// for it, so stuck readers make the responses of others smaller and do not block them. Once others are refused,
// package connlimit closes the connections of stuck readers.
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

// ComputeExcessBytes implements connlimit.ResponseBudget.
func (b *responseBudget) ComputeExcessBytes() int64 {
	if !b.isExhausted() {
		return 0
	}
	return b.usedBytes.Load() - b.limitBytes
}

// budgetCodec encodes a queuedResponse, and leaves the decoding of an encodedRequest to its handler.
type budgetCodec struct{ weirv1.Codec }

// Marshal implements encoding.CodecV2.
func (c budgetCodec) Marshal(message any) (mem.BufferSlice, error) {
	if queued, isQueued := message.(*queuedResponse); isQueued {
		return queued.encode()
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
	call        *connlimit.Call
	hasDeadline bool
}

// Write implements http.ResponseWriter.
func (w *budgetWriter) Write(body []byte) (int, error) {
	// The handler still holds the message that body encodes, or spare capacity.
	sizeBytes := 2 * len(body)
	w.budget.usedBytes.Add(int64(sizeBytes))
	defer w.budget.release(sizeBytes)
	write := &connlimit.PendingWrite{Budget: w.budget, SizeBytes: sizeBytes}
	w.call.BeginWrite(write)
	defer w.call.EndWrite(write)
	if !w.hasDeadline {
		// The writers of net/http support deadlines, and it clears this one after the request.
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(httpWriteTimeout))
		w.hasDeadline = true
	}
	return w.ResponseWriter.Write(body)
}
