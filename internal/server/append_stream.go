package server

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/security"
)

const (
	// maxPendingAppends bounds the appends of one stream whose results are not yet sent. At the limit the
	// server stops reading the stream, and HTTP/2 flow control stops the client.
	maxPendingAppends = 1 << 16
	// maxResultBatch keeps a response of error results far below a client's message size limit.
	maxResultBatch = 4096
	// maxDecodingStreams bounds the streams that hold a decoder's memory: about 100 KiB and a copy of the request.
	// On a node that is short of CPU, every stream would otherwise wait for the node's locks while it holds one.
	maxDecodingStreams = 32
	// coalescingDelay spaces the reads and the responses of a stream while the node sheds its appends. System calls
	// and wake-ups are most of the cost of a refusal, and admitted appends then wait far longer for their commit.
	coalescingDelay = 5 * time.Millisecond
)

var (
	errInvalidLogID = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID, "log_id is not the ID of a user log; get it from GetRoutes")
	errLogDeleted   = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "the log with this log_id was deleted")
	errForeignLog   = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "this log_id belongs to another cluster")
	errAppendDenied = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "the token lacks the append right on this log")
)

// appendStream is the state of one AppendStream call. It is the node.AppendSink of its appends.
type appendStream struct {
	service    *logService
	caller     security.Caller
	stream     grpc.BidiStreamingServer[weirv1.AppendStreamRequest, weirv1.AppendStreamResponse]
	connection *limitedConnection
	// hasResponded is set by each response, and cleared by the heartbeatSweeper.
	hasResponded atomic.Bool
	// pendingAppends has one unit acquired for each append from its submission until its result is sent.
	pendingAppends *semaphore.Weighted

	mutex         sync.Mutex
	queuedResults []node.AppendResult
	// responseDue is signalled when queuedResults becomes non-empty, and for a heartbeat.
	responseDue chan struct{}

	// The sending goroutine reuses these for every response.
	spareResults  []node.AppendResult
	resultStorage []weirv1.AppendResult
	response      weirv1.AppendStreamResponse
}

func (s *logService) AppendStream(stream grpc.BidiStreamingServer[weirv1.AppendStreamRequest, weirv1.AppendStreamResponse]) error {
	call := &appendStream{
		service:        s,
		caller:         s.guard.GetCaller(stream.Context()),
		stream:         stream,
		pendingAppends: semaphore.NewWeighted(maxPendingAppends),
		responseDue:    make(chan struct{}, 1),
		connection:     findConnection(stream.Context()),
	}
	s.heartbeats.addStream(call)
	defer s.heartbeats.removeStream(call)
	receiveResult := make(chan error, 1)
	// Returning from the handler cancels the stream's context, which ends this goroutine.
	go func() { receiveResult <- call.receiveAppends() }()
	return call.sendResponses(receiveResult)
}

// receiveAppends submits appends until the stream fails, or the client closes its side and has been sent
// every result.
func (a *appendStream) receiveAppends() error {
	ctx := a.stream.Context()
	var decoder weirv1.AppendDecoder
	var batch []node.Append
	for {
		err := a.stream.RecvMsg(&decoder)
		if errors.Is(err, io.EOF) {
			return a.pendingAppends.Acquire(ctx, maxPendingAppends)
		}
		if err != nil {
			return err
		}
		requestBytes := decoder.UndecodedBytes()
		if requestBytes == 0 {
			a.wakeSender()
		}
		if batch, err = a.submitRequest(ctx, &decoder, batch); err != nil {
			return err
		}
		a.connection.releaseMessage(requestBytes)
	}
}

// submitRequest submits the appends that decoder has received. It uses batch as submitAppends does.
func (a *appendStream) submitRequest(ctx context.Context, decoder *weirv1.AppendDecoder, batch []node.Append) ([]node.Append, error) {
	if err := a.acquireDecodingSlot(ctx); err != nil {
		return nil, err
	}
	for {
		appends, err := decoder.DecodeNext()
		if err != nil {
			a.releaseDecodingSlot()
			return nil, status.Errorf(codes.InvalidArgument, "malformed AppendStreamRequest: %v", err)
		}
		if len(appends) == 0 {
			a.releaseDecodingSlot()
			return batch, nil
		}
		if !a.pendingAppends.TryAcquire(int64(len(appends))) {
			// A client that does not read its results must not occupy a slot.
			a.releaseDecodingSlot()
			if err := a.pendingAppends.Acquire(ctx, int64(len(appends))); err != nil {
				return nil, err
			}
			if err := a.acquireDecodingSlot(ctx); err != nil {
				return nil, err
			}
		}
		batch = a.submitAppends(appends, batch[:0])
	}
}

// acquireDecodingSlot ends its wait with ctx, because a closed connection's queued requests are no longer counted.
func (a *appendStream) acquireDecodingSlot(ctx context.Context) error {
	select {
	case a.service.decodingSlots <- struct{}{}:
		return nil
	default:
	}
	a.connection.addWaitingStreams(1)
	defer a.connection.addWaitingStreams(-1)
	select {
	case a.service.decodingSlots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (a *appendStream) releaseDecodingSlot() { <-a.service.decodingSlots }

// submitAppends hands appends to the node. It uses batch as scratch space and returns it for reuse.
func (a *appendStream) submitAppends(appends []*weirv1.StreamAppend, batch []node.Append) []node.Append {
	localNode := a.service.localNode()
	state, canAppendToAll := a.service.cluster.Catalog(), a.caller.HasRight(catalog.RightAppend, "")
	nowMs := a.service.clock.readMilliseconds()
	for _, request := range appends {
		var refusal error
		if !canAppendToAll {
			refusal = a.authorizeAppend(state, ids.LogID(request.LogId))
		}
		switch {
		case ids.LogID(request.LogId) <= ids.CatalogLog:
			a.CompleteAppends([]node.AppendResult{{RequestID: request.RequestId, Err: errInvalidLogID}})
		case localNode == nil:
			a.CompleteAppends([]node.AppendResult{{RequestID: request.RequestId, Err: errNotMember}})
		case state.IsForeignLog(ids.LogID(request.LogId)):
			a.CompleteAppends([]node.AppendResult{{RequestID: request.RequestId, Err: errForeignLog}})
		case refusal != nil:
			a.CompleteAppends([]node.AppendResult{{RequestID: request.RequestId, Err: refusal}})
		default:
			batch = append(batch, node.Append{
				Log:            ids.LogID(request.LogId),
				Records:        request.Records,
				IdempotencyKey: request.IdempotencyKey,
				ExpectedOffset: request.ExpectedOffset,
				Producer:       request.Producer,
				Timeout:        computeStreamTimeout(state, request, nowMs),
				RequestID:      request.RequestId,
			})
		}
	}
	if len(batch) > 0 {
		localNode.SubmitAppends(batch, a)
		clear(batch) // An idle stream must not retain its last request.
	}
	return batch
}

// authorizeAppend checks the caller's right on a log. Its errors never name the log, which the caller may
// have guessed by ID.
func (a *appendStream) authorizeAppend(state *catalog.State, id ids.LogID) error {
	log := state.Log(id)
	switch {
	case log != nil && a.caller.HasRight(catalog.RightAppend, log.Name):
		return nil
	case log != nil:
		return errAppendDenied
	case state.IsLogDeleted(id):
		return errLogDeleted
	default:
		return &node.NotLeaderError{} // The log is newer than this node's catalog.
	}
}

// CompleteAppends implements node.AppendSink. It runs on shard goroutines and never blocks.
func (a *appendStream) CompleteAppends(results []node.AppendResult) {
	a.mutex.Lock()
	wasEmpty := len(a.queuedResults) == 0
	a.queuedResults = append(a.queuedResults, results...)
	a.mutex.Unlock()
	if wasEmpty {
		a.wakeSender()
	}
}

// wakeSender causes a response, which is a heartbeat if no result is queued.
func (a *appendStream) wakeSender() {
	select {
	case a.responseDue <- struct{}{}:
	default:
	}
}

// sendResponses begins with a heartbeat, which tells the client that the stream is usable.
func (a *appendStream) sendResponses(receiveResult <-chan error) error {
	err := a.sendResults(nil)
	for err == nil {
		select {
		case <-a.responseDue:
			err = a.sendQueuedResults()
		case err := <-receiveResult:
			return err
		case <-a.service.stopping:
			return errors.Join(a.sendQueuedResults(), errStopping)
		}
	}
	return err
}

func (a *appendStream) sendQueuedResults() error {
	a.mutex.Lock()
	results := a.queuedResults
	a.queuedResults = a.spareResults[:0]
	a.mutex.Unlock()
	if a.spareResults = results; len(results) == 0 {
		return a.sendResults(nil)
	}
	for batch := range slices.Chunk(results, maxResultBatch) {
		if err := a.sendResults(batch); err != nil {
			return err
		}
		a.pendingAppends.Release(int64(len(batch)))
	}
	if a.isShedding(results) {
		a.connection.coalesceReads()
		time.Sleep(coalescingDelay)
	}
	return nil
}

// isShedding reports whether results has a failure while the node is overloaded.
func (a *appendStream) isShedding(results []node.AppendResult) bool {
	if !slices.ContainsFunc(results, func(result node.AppendResult) bool { return result.Err != nil }) {
		return false
	}
	localNode := a.service.localNode()
	return localNode != nil && localNode.IsOverloaded()
}

// sendResults sends one response. Send has encoded the response when it returns, so its memory is reusable.
func (a *appendStream) sendResults(results []node.AppendResult) error {
	if len(a.resultStorage) < len(results) {
		a.resultStorage = make([]weirv1.AppendResult, min(2*len(results), maxResultBatch))
	}
	a.response.Results = a.response.Results[:0]
	for index, result := range results {
		message := &a.resultStorage[index]
		message.RequestId, message.Offset, message.Duplicate, message.Error = result.RequestID, result.Offset, result.Duplicate, nil
		if result.Err != nil {
			message.Error = convertError(a.service.cluster.Catalog(), result.Err)
		}
		a.response.Results = append(a.response.Results, message)
	}
	a.response.NodeTimeMs = a.service.clock.readMilliseconds()
	a.hasResponded.Store(true)
	return a.stream.Send(&a.response)
}
