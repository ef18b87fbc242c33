package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/server/forward"
	"github.com/saltmarsh/weir/internal/server/security"
)

const (
	// maxPendingAppends bounds the appends of one stream whose results are not yet sent. At the limit the
	// server stops reading the stream, and flow control stops the client.
	maxPendingAppends = 1 << 16
	// maxResultBatch keeps a response of error results far below a client's message size limit.
	maxResultBatch = 4096
	// resultBytes is the charge to the response budget for a result, from its queue to its encoding.
	resultBytes = 256
	// maxFreeResults is the number of unsent results that a stream may have while that budget is exhausted.
	maxFreeResults = 256
	// stalledStreamBytes is the memory of a stream that waits for its client to read: a decoder, and what gRPC queues.
	stalledStreamBytes = 256 << 10
	// maxDecodingStreams bounds the streams that hold a decoder's memory: about 100 KiB and a copy of the request.
	// On a node that is short of CPU, every stream would otherwise wait for the node's locks while it holds one.
	maxDecodingStreams = 32
	// maxDecodingLinks is that limit for the streams of entry nodes. Each carries the appends of many publishers, and would
	// fall behind if each of its requests waited for a turn among them.
	maxDecodingLinks = 4
)

var (
	errInvalidLogID = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID,
		"log_id is not the ID of a user log; get it from GetRoutes")
	errLogDeleted   = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "the log with this log_id was deleted")
	errForeignLog   = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "this log_id belongs to another cluster")
	errAppendDenied = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		"the token lacks the append right on this log")
	errUnknownTokenHash = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_BUSY,
		"the token is revoked, or newer than the catalog of the log's leader")
)

// appendStream is the state of one AppendStream call. It is the node.AppendSink of its appends.
type appendStream struct {
	service    *logService
	caller     security.Caller
	stream     grpc.BidiStreamingServer[weirv1.AppendStreamRequest, weirv1.AppendStreamResponse]
	connection *connlimit.Connection
	call       *connlimit.Call
	// hasResponded is set by each response, and cleared by the heartbeatSweeper.
	hasResponded atomic.Bool
	// hasProbe is true from the arrival of a probe until the next response.
	hasProbe atomic.Bool
	// hasNamedCluster is set by the response that has the cluster ID.
	hasNamedCluster atomic.Bool
	// isVersioned means that the call has weirv1.StreamVersionHeader.
	isVersioned bool
	// isEntry means that the node forwards the stream's appends, and isForwarded that an entry node sends them.
	isEntry, isForwarded bool
	// isFramed is set by the first framed request. The responses are framed from then on.
	isFramed atomic.Bool
	transit  transitMeter
	// decodingSlots is one of those of service.
	decodingSlots chan struct{}
	// pendingAppends has one unit acquired for each append from its submission until its result is sent.
	pendingAppends *semaphore.Weighted

	mutex         sync.Mutex
	queuedResults []node.AppendResult
	// unsentCount is the number of results that are charged to the response budget. Once hasEnded, it stays zero.
	unsentCount int
	hasEnded    bool
	// namedLogs and nextStandbyTime are for the next call of setEntryFields.
	namedLogs       []*catalog.Log
	nextStandbyTime time.Duration
	// responseDue is signalled when queuedResults becomes non-empty, and for a heartbeat.
	responseDue chan struct{}

	// spareResults is the next array of queuedResults. It belongs to the sending goroutine.
	spareResults []node.AppendResult
	// noticeIndex is the index of the next leader notice. It belongs to the sending goroutine.
	noticeIndex uint64
}

// responseStorage is the memory of one response. It is pooled, so that an idle stream holds none.
type responseStorage struct {
	results  []weirv1.AppendResult
	response weirv1.AppendStreamResponse
}

var responseStorages = sync.Pool{New: func() any { return new(responseStorage) }}

func (s *logService) AppendStream(
	stream grpc.BidiStreamingServer[weirv1.AppendStreamRequest, weirv1.AppendStreamResponse],
) error {
	call := &appendStream{
		service:        s,
		caller:         s.guard.GetCaller(stream.Context()),
		stream:         stream,
		pendingAppends: semaphore.NewWeighted(maxPendingAppends),
		responseDue:    make(chan struct{}, 1),
		connection:     connlimit.FindConnection(stream.Context()),
		call:           connlimit.FindCall(stream.Context()),
		isVersioned:    len(metadata.ValueFromIncomingContext(stream.Context(), weirv1.StreamVersionHeader)) > 0,
		isEntry:        s.isEntryStream(stream.Context()),
		isForwarded:    forward.IsForwarded(stream.Context()),
	}
	defer call.discardResults()
	call.decodingSlots = s.decodingSlots
	if call.isForwarded {
		call.decodingSlots = s.linkDecodingSlots
	}
	if call.isEntry {
		s.entryStreamCount.Add(1)
		defer s.entryStreamCount.Add(-1)
	}
	call.connection.FollowsRedirects.Store(true)
	s.heartbeats.addStream(call)
	defer s.heartbeats.removeStream(call)
	receiveResult := make(chan error, 2) // gRPC and the framing can fail once each.
	if err := call.offerFraming(receiveResult); err != nil {
		return err
	}
	// Returning from the handler cancels the stream's context, which ends this goroutine.
	go func() { receiveResult <- call.receiveAppends() }()
	err := call.sendResponses(receiveResult)
	if code := status.Code(err); code == codes.Unauthenticated || code == codes.InvalidArgument {
		// These codes tell the client that its unanswered appends were not stored.
		return cmp.Or(call.sendPendingResults(), err)
	}
	return err
}

// waitForPendingAppends returns once the result of every submitted append has been sent.
func (a *appendStream) waitForPendingAppends() error {
	err := a.pendingAppends.Acquire(a.stream.Context(), maxPendingAppends)
	if err == nil {
		a.pendingAppends.Release(maxPendingAppends)
	}
	return err
}

// sendPendingResults answers the submitted appends of a stream that submits no more.
func (a *appendStream) sendPendingResults() error {
	waitResult := make(chan error, 1)
	go func() { waitResult <- a.waitForPendingAppends() }()
	for {
		select {
		case <-a.responseDue:
			err := a.sendQueuedResults()
			// The guard refuses the heartbeats of a revoked token.
			if err != nil && !security.IsEndedToken(err) {
				return err
			}
		case err := <-waitResult:
			return err
		case <-a.service.stopping:
			return errStopping
		}
	}
}

// receiveAppends submits appends until the stream fails, or the client closes its side and has been sent
// every result.
func (a *appendStream) receiveAppends() error {
	var receiver requestReceiver
	for {
		err := a.stream.RecvMsg(&receiver.decoder)
		if errors.Is(err, io.EOF) {
			return a.waitForPendingAppends()
		}
		if err == nil {
			takenBytes := a.call.TakeMessage(receiver.decoder.UndecodedBytes())
			err = a.handleRequest(&receiver)
			a.connection.ReleaseMessage(takenBytes)
		}
		if err != nil {
			return err
		}
	}
}

// requestReceiver is the memory that a receiving goroutine reuses.
type requestReceiver struct {
	decoder weirv1.AppendDecoder
	batch   []node.Append
}

// handleRequest handles the request that receiver.decoder has received.
func (a *appendStream) handleRequest(receiver *requestReceiver) (err error) {
	if receiver.decoder.UndecodedBytes() == 0 {
		a.wakeSender()
	}
	receiver.batch, err = a.submitRequest(a.stream.Context(), &receiver.decoder, receiver.batch)
	return err
}

// submitRequest submits the appends that decoder has received. It uses batch as submitAppends does.
func (a *appendStream) submitRequest(
	ctx context.Context, decoder *weirv1.AppendDecoder, batch []node.Append,
) ([]node.Append, error) {
	if err := a.acquireDecodingSlot(ctx); err != nil {
		return nil, err
	}
	for {
		group, err := decoder.ScanNext()
		if err != nil || group == (weirv1.AppendGroup{}) {
			a.releaseDecodingSlot()
			return batch, convertDecodingError(err)
		}
		if group.HasProbe {
			a.hasProbe.Store(true)
			a.wakeSender()
		}
		if err := a.reserveResults(ctx, group); err != nil {
			return nil, err
		}
		// Its holders only compute, so this wait needs no deadline.
		elementCount := int64(min(group.ElementCount, weirv1.MaxRequestElements))
		_ = a.service.decodedElements.Acquire(context.Background(), elementCount)
		err = decoder.DecodeGroup(func(appends []*weirv1.StreamAppend) { batch = a.submitAppends(appends, batch[:0]) })
		a.service.decodedElements.Release(elementCount)
		if err != nil {
			a.releaseDecodingSlot()
			return nil, convertDecodingError(err)
		}
		if group.Refusal != nil {
			a.CompleteAppends([]node.AppendResult{{RequestID: group.RefusedRequestID, Err: group.Refusal}})
		}
	}
}

func convertDecodingError(err error) error {
	if err == nil {
		return nil
	}
	return status.Errorf(codes.InvalidArgument, "malformed AppendStreamRequest: %v", err)
}

// reserveResults waits until the stream has room for the results of group. The caller holds a decoding slot, and
// loses it if there is an error.
func (a *appendStream) reserveResults(ctx context.Context, group weirv1.AppendGroup) error {
	resultCount := int64(group.AppendCount)
	if group.Refusal != nil {
		resultCount++
	}
	isReserved := a.hasResponseBudget() && a.pendingAppends.TryAcquire(resultCount)
	if isReserved {
		return nil
	}
	// A client that does not read its results must not occupy a slot.
	a.releaseDecodingSlot()
	a.connection.HoldBytes(stalledStreamBytes)
	defer a.connection.HoldBytes(-stalledStreamBytes)
	for !a.hasResponseBudget() && ctx.Err() == nil {
		a.connection.Pause()
	}
	if err := a.pendingAppends.Acquire(ctx, resultCount); err != nil {
		return err
	}
	return a.acquireDecodingSlot(ctx)
}

func (a *appendStream) hasResponseBudget() bool {
	if !a.service.responses.isExhausted() {
		return true
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.unsentCount <= maxFreeResults
}

// addUnsentResults requires a.mutex.
func (a *appendStream) addUnsentResults(count int) {
	a.unsentCount += count
	a.service.responses.usedBytes.Add(int64(count * resultBytes))
}

// discardResults releases the unsent results, and makes the stream ignore later ones.
func (a *appendStream) discardResults() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.addUnsentResults(-a.unsentCount)
	a.hasEnded = true
}

// acquireDecodingSlot ends its wait with ctx, because a closed connection's queued requests are no longer counted.
func (a *appendStream) acquireDecodingSlot(ctx context.Context) error {
	select {
	case a.decodingSlots <- struct{}{}:
		return nil
	default:
	}
	a.connection.AddWaitingStreams(1)
	defer a.connection.AddWaitingStreams(-1)
	select {
	case a.decodingSlots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (a *appendStream) releaseDecodingSlot() { <-a.decodingSlots }

// submitAppends hands appends to the node. It uses batch as scratch space and returns it for reuse.
func (a *appendStream) submitAppends(appends []*weirv1.StreamAppend, batch []node.Append) []node.Append {
	localNode := a.service.localNode()
	state := a.service.cluster.Catalog()
	nowMs := a.service.clock.readMilliseconds()
	queueDelay := a.connection.QueueDelay()
	a.connection.RecordAppend()
	for _, request := range appends {
		switch caller, refusal := a.checkAppend(state, localNode, request); {
		case refusal != nil:
			a.recordRefusedAppend(caller, request, refusal)
			a.CompleteAppends([]node.AppendResult{{RequestID: request.RequestId, Err: refusal}})
		case a.isEntry && localNode.Leader(ids.LogID(request.LogId)) != a.service.cluster.NodeID():
			a.forwardAppend(state, request, nowMs, queueDelay)
		default:
			batch = append(batch, node.Append{
				Log:                   ids.LogID(request.LogId),
				Records:               request.Records,
				CompressedRecords:     request.CompressedRecords,
				CompressedRecordCount: request.CompressedRecordCount,
				IdempotencyKey:        request.IdempotencyKey,
				ExpectedOffset:        request.ExpectedOffset,
				Producer:              request.Producer,
				RecoveryGeneration:    request.RecoveryGeneration,
				Timeout:               computeStreamTimeout(state, request, nowMs),
				TimeoutStart:          a.service.clock.startTime.Add(time.Duration(nowMs) * time.Millisecond),
				SendTime:              a.service.clock.convertSendTime(nowMs, request.SendTimeMs),
				MinKeyWindow:          time.Duration(request.MinKeyWindowMs) * time.Millisecond,
				IsOpenLoop:            request.IsOpenLoop,
				RequestID:             request.RequestId,
				Origin:                a.service.chargeAppend(caller, queueDelay),
			})
		}
	}
	if len(batch) > 0 {
		// The send time of an append that was forwarded is now on its leader's clock, so only batch tells the delay.
		delay := batch[0].TimeoutStart.Sub(cmp.Or(batch[0].SendTime, batch[0].TimeoutStart))
		isEvidence := !a.isForwarded && a.transit.recordArrival(a.service.clock.readElapsed(), delay, queueDelay)
		if isEvidence {
			localNode.RecordClientDelay(delay, len(batch))
		}
		localNode.SubmitAppends(batch, a)
		clear(batch) // An idle stream must not retain its last request.
	}
	return batch
}

// checkAppend returns the publisher of request, and why the node refuses it. A request that names its log gets its ID.
func (a *appendStream) checkAppend(state *catalog.State, localNode Node, request *weirv1.StreamAppend) (security.Caller, error) {
	if a.isEntry && request.LogId == 0 && localNode != nil {
		if err := a.resolveName(state, request); err != nil {
			return a.caller, err
		}
	}
	id := ids.LogID(request.LogId)
	caller, isKnown := a.caller.FindForwardedCaller(state, request.TokenHash)
	switch {
	case localNode == nil:
		return caller, errNotMember
	case state.IsReservedLogID(id):
		return caller, errInvalidLogID
	case state.IsForeignLog(id):
		return caller, errForeignLog
	case !isKnown:
		return caller, errUnknownTokenHash
	}
	err := caller.CheckRevocation(state)
	if err == nil && !caller.HasRight(catalog.RightAppend, "") {
		err = authorizeAppend(state, caller, id)
	}
	return caller, err
}

// authorizeAppend checks the caller's right on a log. Its errors never name the log, which the caller may
// have guessed by ID.
func authorizeAppend(state *catalog.State, caller security.Caller, id ids.LogID) error {
	log := state.Log(id)
	switch {
	case log != nil && caller.HasRight(catalog.RightAppend, log.Name):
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
	isSent := a.trySendInline(results)
	if isSent {
		return
	}
	a.mutex.Lock()
	wasEmpty := len(a.queuedResults) == 0
	if !a.hasEnded {
		a.queuedResults = append(a.queuedResults, results...)
		a.addUnsentResults(len(results))
	}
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
	a.spareResults = results
	// An array that a burst has left is freed.
	const maxSpareFactor = 8
	if cap(results) > max(maxSpareFactor*len(results), maxFreeResults) {
		a.spareResults = nil
	}
	if len(results) == 0 {
		return a.sendResults(nil)
	}
	for batch := range slices.Chunk(results, maxResultBatch) {
		if err := a.sendResults(batch); err != nil {
			return err
		}
		a.pendingAppends.Release(int64(len(batch)))
		a.mutex.Lock()
		a.addUnsentResults(-len(batch))
		a.mutex.Unlock()
	}
	if a.isShedding(results) {
		a.connection.CoalesceReads()
		time.Sleep(connlimit.CoalescingDelay)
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

// sendResults sends one response. It is encoded when sendResponse returns, so its memory is reusable.
func (a *appendStream) sendResults(results []node.AppendResult) error {
	a.mutex.Lock()
	storage := a.buildResponse(results)
	a.mutex.Unlock()
	defer responseStorages.Put(storage)
	storage.response.LedLogIds = a.takeLedLogIDs()
	return a.sendResponse(&storage.response)
}

// buildResponse returns a response without leader notices, which the caller returns to responseStorages. It
// requires a.mutex.
func (a *appendStream) buildResponse(results []node.AppendResult) *responseStorage {
	storage := responseStorages.Get().(*responseStorage)
	if len(storage.results) < len(results) {
		storage.results = make([]weirv1.AppendResult, min(2*len(results), maxResultBatch))
	}
	storage.response = weirv1.AppendStreamResponse{Results: storage.response.Results[:0]}
	for index, result := range results {
		message := &storage.results[index]
		message.RequestId = result.RequestID
		message.Offset = result.Offset
		message.Duplicate = result.Duplicate
		message.KeyLifetimeMs = uint32(min(result.KeyLifetime.Milliseconds(), math.MaxUint32))
		message.Error = nil
		if result.Err != nil {
			message.Error = convertError(a.service.cluster.Catalog(), result.Err)
		}
		storage.response.Results = append(storage.response.Results, message)
	}
	if !a.isVersioned {
		a.service.countStreamResults(storage.response.Results)
	}
	now := a.service.clock.readElapsed()
	storage.response.NodeTimeMs = uint64(now.Milliseconds())
	storage.response.HasManyClients = a.service.heartbeats.hasManyStreams()
	storage.response.AnswersProbe = a.hasProbe.Swap(false)
	storage.response.ClusterVersion = uint32(a.service.cluster.Catalog().ClusterVersion())
	if a.isEntry {
		a.setEntryFields(&storage.response, now)
	}
	if !a.hasNamedCluster.Load() {
		storage.response.MaxAppendBytes = uint32(a.service.maxAppendBytes)
		storage.response.ClusterId = a.service.cluster.Catalog().ClusterID
		a.hasNamedCluster.Store(storage.response.ClusterId != "")
	}
	localNode := a.service.localNode()
	if localNode != nil {
		setBatchPeriod(&storage.response, localNode, now)
	}
	isOverloaded := localNode != nil && localNode.IsOverloaded()
	if isOverloaded && a.isEntry {
		isOverloaded = a.service.hasRecentRefusal(storage.response.Results, now)
	}
	storage.response.IsOverloaded = a.connection.TakePauseFlag() || isOverloaded
	a.hasResponded.Store(true)
	return storage
}
