package client

import (
	"context"
	"sync"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// tailSilenceTimeout ends a stream that a live node has stopped serving.
	tailSilenceTimeout = 3 * weirv1.TailHeartbeatInterval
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
	// hasReceived is notified when batches grows or err is set, and hasRoom when batches is emptied.
	hasReceived, hasRoom signal

	mutex sync.Mutex
	// batches holds the untaken responses that have records, and batchBytes their encoded size.
	batches    []*recordBatch
	batchBytes int
	// hasResponse means that a response, possibly a heartbeat, has arrived since the last takeBatches.
	hasResponse bool
	// generation is the recovery generation of the latest response.
	generation uint32
	// spareBatches may be overwritten.
	spareBatches []*recordBatch
	// err ended the stream, after the last of batches.
	err error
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
	go stream.receiveResponses(ctx, call)
	return stream, nil
}

func (s *tailStream) receiveResponses(ctx context.Context, call weirv1.LogService_TailClient) {
	defer s.cancel()
	silenceTimer := time.AfterFunc(tailSilenceTimeout, s.cancel)
	for {
		batch := s.waitForRoom(ctx)
		silenceTimer.Reset(tailSilenceTimeout)
		err := call.RecvMsg(batch)
		silenceTimer.Stop()
		s.addResponse(batch, convertCancellation(ctx, err))
		if err != nil {
			return
		}
	}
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
	s.generation = batch.recoveryGeneration
	if len(batch.records) > 0 {
		s.batches = append(s.batches, batch)
		s.batchBytes += len(batch.response)
	}
}

// takeBatches waits for a response, and returns all that have records, which may be none. It returns the stream's
// error only after its last response. The end of ctx leaves the stream open.
func (s *tailStream) takeBatches(ctx context.Context) (_ []*recordBatch, generation uint32, _ error) {
	s.session.beginCall()
	defer s.session.endCall()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.hasResponse {
		if s.err != nil {
			return nil, 0, s.err
		}
		if ctx.Err() != nil {
			return nil, 0, ctx.Err()
		}
		s.mutex.Unlock()
		s.hasReceived.wait(ctx)
		s.mutex.Lock()
	}
	batches := s.batches
	s.batches = nil
	s.batchBytes = 0
	s.hasResponse = false
	s.hasRoom.notify()
	return batches, s.generation, nil
}

// recycleBatches lets later responses overwrite batches.
func (s *tailStream) recycleBatches(batches []*recordBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := min(len(batches), maxSpareBatches-len(s.spareBatches))
	s.spareBatches = append(s.spareBatches, batches[:count]...)
}
