package client

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// tailCheckDelay is the time without a response after which a stream checks its node, and the timeout of that check.
	tailCheckDelay = 3 * weirv1.TailHeartbeatInterval / 2
	// readAheadBytes is the size of the untaken responses from which a stream receives no further one.
	readAheadBytes = 1 << 20
	// maxSpareBatches lets a stream receive one reused response while the application processes another.
	maxSpareBatches = 2
)

// tailStream is one Tail call. It receives in the background, because gRPC cannot tell whether a further response has
// arrived: a consumer that takes one response at a time would fall behind a log that sends each record as it commits.
type tailStream struct {
	session *session
	cancel  context.CancelFunc
	// hasReceived is notified after each response and when err is set, and hasRoom by takeResponses.
	hasReceived, hasRoom signal
	// receiveCount grows at the start and at the end of each wait for a response.
	receiveCount atomic.Uint64

	mutex sync.Mutex
	// untaken holds the responses since the last takeResponses, and batchBytes the encoded size of their records.
	untaken    tailResponses
	batchBytes int
	// hasResponse means that there is one, possibly a heartbeat.
	hasResponse bool
	// spareBatches may be overwritten.
	spareBatches []*recordBatch
	// err ended the stream, after its last response.
	err error
}

// tailResponses is consecutive responses of a stream.
type tailResponses struct {
	// batches holds those that have records.
	batches []*recordBatch
	// nextOffset and generation are those of the last.
	nextOffset uint64
	generation uint32
}

// openTailStream returns a stream that ends with lifetime, its cancel function, or a change of leader.
func openTailStream(lifetime context.Context, carrier *session, request *weirv1.TailRequest) (*tailStream, error) {
	ctx, cancel := carrier.node.client.getProducer(request.Log).route.bindCall(lifetime, carrier.node)
	call, err := carrier.service.Tail(ctx, request)
	if err != nil {
		cancel()
		return nil, convertCancellation(ctx, err)
	}
	stream := &tailStream{session: carrier, cancel: cancel, hasReceived: newSignal(), hasRoom: newSignal()}
	// No record has this time, so the response is small.
	check := &weirv1.TailRequest{Log: request.Log, LogId: request.LogId, FromTimeUnixNanos: new(int64(math.MaxInt64))}
	go stream.receiveResponses(ctx, call, check)
	return stream, nil
}

func (s *tailStream) receiveResponses(
	ctx context.Context, call weirv1.LogService_TailClient, check *weirv1.TailRequest,
) {
	defer s.cancel()
	checkTimer := time.AfterFunc(tailCheckDelay, func() { s.watchOverdueResponse(ctx, check) })
	for {
		batch := s.waitForRoom(ctx)
		s.receiveCount.Add(1)
		checkTimer.Reset(tailCheckDelay)
		err := call.RecvMsg(batch)
		checkTimer.Stop()
		s.receiveCount.Add(1)
		s.addResponse(batch, convertCancellation(ctx, err))
		if err != nil {
			return
		}
	}
}

// watchOverdueResponse ends a stream whose node has stopped serving the log. A large response on a slow or shared link
// takes any time, and gRPC does not show the bytes of one stream, so the node is asked with a second stream.
func (s *tailStream) watchOverdueResponse(ctx context.Context, check *weirv1.TailRequest) {
	receiveCount := s.receiveCount.Load()
	for isWaiting := receiveCount%2 == 1; isWaiting && ctx.Err() == nil; {
		isServing := s.session.checkTail(ctx, check)
		isWaiting = s.receiveCount.Load() == receiveCount
		if isWaiting && !isServing {
			s.cancel()
		}
	}
}

// checkTail reports whether the node answers request within tailCheckDelay, which is the least that the call takes.
// The time that the answer spends behind other bytes of the connection does not count.
func (s *session) checkTail(ctx context.Context, request *weirv1.TailRequest) (isAnswered bool) {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		defer cancel()
		call, err := s.service.Tail(callContext, request)
		if err == nil {
			_, err = call.Recv()
		}
		result <- err
	}()
	waitForDelay(ctx, tailCheckDelay, nil)
	// The first probe may have been sent earlier. The watchdog ends the session if no byte arrives.
	for range 2 {
		if callContext.Err() == nil {
			select {
			case <-s.requestProbe(1):
			case <-s.lifetime.Done():
			case <-callContext.Done():
			}
		}
	}
	cancel()
	return <-result == nil
}

// waitForRoom returns the batch for the next response, once there is room for it or ctx has ended.
func (s *tailStream) waitForRoom(ctx context.Context) *recordBatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.batchBytes >= readAheadBytes && ctx.Err() == nil {
		s.mutex.Unlock()
		s.hasRoom.wait(ctx)
		s.mutex.Lock()
	}
	last := len(s.spareBatches) - 1
	if last < 0 {
		return new(recordBatch)
	}
	batch := s.spareBatches[last]
	s.spareBatches = s.spareBatches[:last]
	return batch
}

func (s *tailStream) addResponse(batch *recordBatch, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.hasReceived.notify()
	if err != nil {
		s.err = err
		return
	}
	s.hasResponse = true
	s.untaken.nextOffset = batch.nextOffset
	s.untaken.generation = batch.recoveryGeneration
	if len(batch.records) > 0 {
		s.untaken.batches = append(s.untaken.batches, batch)
		s.batchBytes += len(batch.response)
	}
}

// takeResponses waits for a response, and returns all that have arrived. It returns the stream's error only after its
// last response. The end of ctx returns ctx.Err() and leaves the stream open.
func (s *tailStream) takeResponses(ctx context.Context) (tailResponses, error) {
	s.session.beginCall()
	defer s.session.endCall()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.hasResponse || ctx.Err() != nil {
		if s.err != nil && !s.hasResponse {
			return tailResponses{}, s.err
		}
		if ctx.Err() != nil {
			return tailResponses{}, ctx.Err()
		}
		s.mutex.Unlock()
		s.hasReceived.wait(ctx)
		s.mutex.Lock()
	}
	responses := s.untaken
	s.untaken.batches = nil
	s.batchBytes = 0
	s.hasResponse = false
	s.hasRoom.notify()
	return responses, nil
}

// recycleBatches lets later responses overwrite batches.
func (s *tailStream) recycleBatches(batches []*recordBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := min(len(batches), maxSpareBatches-len(s.spareBatches))
	s.spareBatches = append(s.spareBatches, batches[:count]...)
}
