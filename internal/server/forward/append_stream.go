package forward

// This file lets concurrent forwarded appends share one AppendStream call. A unary call for each took a third to a half
// of the cluster's CPU time. See journal/unary-appends.md.

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/nodeclock"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// maxStreamedAppendBytes is the size above which an append gets its own call, so that it delays no other.
	maxStreamedAppendBytes = 16 << 10
	// maxRequestAppends keeps a request of the stream within about 1 MiB.
	maxRequestAppends = 64
	// streamIdleInterval is the time without an append after which a stream ends.
	streamIdleInterval = time.Second
)

// errNotStreamed means that the stream did not store an append and never will. A unary call decides its outcome.
var errNotStreamed = errors.New("the append needs a unary call")

// appendStream is one AppendStream call to a leader. Its methods are safe for concurrent use.
type appendStream struct {
	leaderName string
	// onResponse receives silenceTime at each response.
	onResponse func(silenceTime time.Time)
	// requestDue is signalled when unsent grows.
	requestDue chan struct{}

	// clock has the leader's time from the first response on. The stream accepts no append before.
	clock     nodeclock.Clock
	startTime time.Time

	mutex sync.Mutex
	// silenceTime is when the stream counts as silent, unless another response arrives.
	silenceTime time.Time
	// batchPeriod is that of the leader's latest response.
	batchPeriod   time.Duration
	lastRequestID uint64
	// results has a channel with a buffer of one for each append whose caller waits. It is nil once the stream is closed.
	results map[uint64]chan streamResult
	// unsent holds the appends of results that no request has taken.
	unsent []*weirv1.StreamAppend
}

type streamResult struct {
	response *weirv1.AppendResponse
	err      error
}

func newAppendStream(leaderName string, onResponse func(silenceTime time.Time)) *appendStream {
	return &appendStream{
		leaderName: leaderName, onResponse: onResponse, startTime: time.Now(), requestDue: make(chan struct{}, 1),
		results: make(map[uint64]chan streamResult),
	}
}

// run returns once the stream has been idle for streamIdleInterval, as a failed one is, or the node stops.
func (s *appendStream) run(ctx context.Context, config *Config, connection *grpc.ClientConn) {
	// With this header the leader does not count the outcomes, which this node does.
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, weirv1.StreamVersionHeader, "1"))
	defer cancel()
	go func() { s.failAppends(s.exchangeMessages(ctx, connection)) }()
	for isClosed := false; !isClosed; {
		previousRequestID := s.getLastRequestID()
		select {
		case <-time.After(streamIdleInterval):
		case <-config.Stopped:
			return
		}
		isClosed = s.maybeClose(previousRequestID)
	}
}

func (s *appendStream) getLastRequestID() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastRequestID
}

// maybeClose makes the stream refuse appends, unless one waits or has followed previousRequestID.
func (s *appendStream) maybeClose(previousRequestID uint64) (isClosed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.results) > 0 || s.lastRequestID != previousRequestID {
		return false
	}
	s.results = nil
	return true
}

// exchangeMessages returns the error that ends the call.
func (s *appendStream) exchangeMessages(ctx context.Context, connection *grpc.ClientConn) error {
	call, err := weirv1.NewLogServiceClient(connection).AppendStream(ctx, grpc.ForceCodecV2(weirv1.Codec{}))
	if err != nil {
		return err
	}
	go s.sendRequests(call)
	for {
		response, err := call.Recv()
		if err != nil {
			return err
		}
		s.handleResponse(response)
	}
}

// sendRequests leaves the report of an error to Recv.
func (s *appendStream) sendRequests(call weirv1.LogService_AppendStreamClient) {
	for {
		select {
		case <-s.requestDue:
		case <-call.Context().Done():
			return
		}
		if delay := s.computeSendDelay(); delay > 0 {
			timer.Sleep(delay)
		}
		for appends := s.takeUnsent(); len(appends) > 0; appends = s.takeUnsent() {
			if err := call.Send(&weirv1.AppendStreamRequest{Appends: appends}); err != nil {
				return
			}
		}
	}
}

// computeSendDelay returns the time until the leader's next batch period, if the first unsent append may wait for that.
func (s *appendStream) computeSendDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unsent) == 0 || !s.unsent[0].IsOpenLoop {
		return 0
	}
	now := time.Since(s.startTime)
	return s.clock.RoundUp(now, s.batchPeriod) - now
}

func (s *appendStream) takeUnsent() []*weirv1.StreamAppend {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	appends := slices.Clone(s.unsent[:min(len(s.unsent), maxRequestAppends)])
	s.unsent = slices.Delete(s.unsent, 0, len(appends))
	return appends
}

func (s *appendStream) handleResponse(response *weirv1.AppendStreamResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.silenceTime = now.Add(leaderCheckInterval)
	if response.IsOverloaded {
		s.silenceTime = now.Add(overloadedSilence)
	}
	s.onResponse(s.silenceTime)
	s.clock.AddResponse(response, now.Sub(s.startTime))
	s.batchPeriod = min(time.Duration(response.BatchPeriodMs)*time.Millisecond, weirv1.MaxBatchPeriod)
	for _, result := range response.Results {
		s.completeAppend(result.RequestId, convertStreamResult(result))
	}
}

func convertStreamResult(result *weirv1.AppendResult) streamResult {
	switch {
	case result.Error == nil:
		return streamResult{response: &weirv1.AppendResponse{Offset: result.Offset, Duplicate: result.Duplicate}}
	case result.Error.Code == weirv1.ErrorCode_ERROR_CODE_NOT_FOUND,
		result.Error.Code == weirv1.ErrorCode_ERROR_CODE_NOT_LEADER,
		result.Error.Code == weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE:
		// A unary call names the log, and the leader may know a newer one of that name.
		return streamResult{err: errNotStreamed}
	default:
		return streamResult{err: result.Error}
	}
}

// completeAppend ignores an append whose caller has given up. It requires s.mutex.
func (s *appendStream) completeAppend(requestID uint64, result streamResult) {
	if waiter := s.results[requestID]; waiter != nil {
		waiter <- result
		delete(s.results, requestID)
	}
}

// failAppends closes a stream whose call has ended with cause.
func (s *appendStream) failAppends(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, unsent := range s.unsent {
		s.completeAppend(unsent.RequestId, streamResult{err: errNotStreamed})
	}
	s.unsent = nil
	// These codes state that the unanswered appends were not stored.
	if code := status.Code(cause); code == codes.Unauthenticated || code == codes.InvalidArgument {
		cause = errNotStreamed
	} else {
		cause = newUnansweredError(s.leaderName, cause)
	}
	for requestID := range s.results {
		s.completeAppend(requestID, streamResult{err: cause})
	}
	s.results = nil
}

// sendAppend has the errors of Call.sendAttempt, and errNotStreamed. ctx must have a deadline.
func (s *appendStream) sendAppend(
	ctx context.Context, log ids.LogID, request *weirv1.AppendRequest, isOpenLoop bool,
) (*weirv1.AppendResponse, error) {
	deadline, _ := ctx.Deadline()
	if request.SizeVT() > maxStreamedAppendBytes {
		return nil, errNotStreamed
	}
	message := &weirv1.StreamAppend{
		LogId: uint64(log), Records: request.Records, IdempotencyKey: request.IdempotencyKey,
		ExpectedOffset: request.ExpectedOffset, Producer: request.Producer,
		RecoveryGeneration: request.RecoveryGeneration, IsOpenLoop: isOpenLoop,
	}
	waiter := s.queueAppend(message, deadline)
	if waiter == nil {
		return nil, errNotStreamed
	}
	select {
	case s.requestDue <- struct{}{}:
	default:
	}
	select {
	case result := <-waiter:
		return result.response, result.err
	case <-ctx.Done():
		return nil, s.abandonAppend(message, ctx.Err())
	}
}

// queueAppend completes message and returns the channel of its result, or nil if the stream accepts no append or
// deadline has passed.
func (s *appendStream) queueAppend(message *weirv1.StreamAppend, deadline time.Time) <-chan streamResult {
	waiter := make(chan streamResult, 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// One reading serves both fields, or a pause between two would extend the deadline.
	now := time.Now()
	timeoutMs := deadline.Sub(now).Milliseconds()
	message.SendTimeMs = s.clock.ConvertTime(now.Sub(s.startTime))
	if s.results == nil || message.SendTimeMs == 0 || timeoutMs <= 0 {
		return nil
	}
	s.lastRequestID++
	message.RequestId = s.lastRequestID
	message.TimeoutMs = uint32(min(timeoutMs, math.MaxUint32))
	s.results[message.RequestId] = waiter
	s.unsent = append(s.unsent, message)
	return waiter
}

// abandonAppend returns the error of an append whose caller stops waiting because of cause.
func (s *appendStream) abandonAppend(message *weirv1.StreamAppend, cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.results, message.RequestId)
	index := slices.Index(s.unsent, message)
	if index < 0 {
		return newUnansweredError(s.leaderName, cause)
	}
	s.unsent = slices.Delete(s.unsent, index, index+1)
	return errNoLeader
}

// isResponding reports whether the leader has sent a response recently; see silenceTime. s may be nil.
func (s *appendStream) isResponding() bool {
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Now().Before(s.silenceTime)
}
