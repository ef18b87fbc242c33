package client

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/pace"
)

const (
	// maxUnsentBytes bounds the requests that wait for a node that has stopped reading.
	maxUnsentBytes = 32 << 20
	// A queue of congestedBytes that has waited for congestedDelay accepts no more. The server cannot see
	// the time that an append spends here, so it would work on appends whose deadline has passed.
	congestedBytes = 1 << 20
	congestedDelay = 50 * time.Millisecond
	// watchdogTicksPerTimeout is the resolution of the silence timeout.
	watchdogTicksPerTimeout = 10
	// attemptRetention is how long after its deadline an attempt's result is still expected.
	attemptRetention = 5 * time.Second
)

// attempt is one transmission of an append.
type attempt struct {
	pending *pendingAppend
	// number is pending.attemptCount at the time of the transmission.
	number uint32
	// expiry is the time at which the session forgets the attempt.
	expiry time.Duration
}

// session is one connection to a node, with its append stream. Each session has a new TCP connection: the
// old one may be deep in retransmission backoff when a partition heals.
type session struct {
	node *node
	// service is set before the session is published in node.session.
	service weirv1.LogServiceClient
	wakeup  signal
	heard   atomic.Bool
	// congestion is the refusal of a full queue, built once because overload returns it for every append.
	congestion *weirv1.Error

	mutex   sync.Mutex
	ended   bool
	encoder batchEncoder
	// firstEnqueueTime is when the oldest append in encoder was added.
	firstEnqueueTime time.Duration
	lastRequestID    uint64
	attempts         map[uint64]attempt
}

func newSession(target *node) *session {
	congestion := weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_BUSY, "%s: the node reads appends more slowly than they arrive", target.address)
	return &session{node: target, wakeup: newSignal(), congestion: congestion, attempts: make(map[uint64]attempt)}
}

// run returns the failure that ended the session. Closing the connection also ends every other call on it.
func (s *session) run() *weirv1.Error {
	address := s.node.address
	ctx, cancel := context.WithCancelCause(s.node.client.lifetime)
	defer cancel(nil)
	options := append(s.node.client.config.buildDialOptions(), grpc.WithContextDialer(newBoundDialer(ctx)))
	connection, err := grpc.NewClient("passthrough:///"+address, options...)
	if err != nil {
		return classifyCallError(address, err)
	}
	s.service = weirv1.NewLogServiceClient(connection)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { s.watchHeartbeats(ctx, cancel) })
	stream, err := s.service.AppendStream(ctx)
	if err == nil {
		goroutines.Go(func() { s.sendBatches(ctx, stream) })
		err = s.receiveResults(stream)
	}
	cancel(err)
	goroutines.Wait()
	_ = connection.Close() // It fails only if the connection is already closed.
	return classifyCallError(address, context.Cause(ctx))
}

// newBoundDialer returns a dialer whose sockets close when lifetime ends. ClientConn.Close alone would
// first wait for seconds to write a GOAWAY frame to a frozen node, with every call still blocked.
func newBoundDialer(lifetime context.Context) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			context.AfterFunc(lifetime, func() { _ = socket.Close() })
		}
		return socket, err
	}
}

// watchHeartbeats counts ticks instead of reading the clock, so that a pause of this process is not
// mistaken for silence of the node.
func (s *session) watchHeartbeats(ctx context.Context, cancel context.CancelCauseFunc) {
	interval := s.node.client.config.silenceTimeout / watchdogTicksPerTimeout
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	silence, timeout := time.Duration(0), max(connectTimeout, s.node.client.config.silenceTimeout)
	for tickCount := 1; silence < timeout; tickCount++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		silence += interval
		if s.heard.Swap(false) {
			silence, timeout = 0, s.node.client.config.silenceTimeout
		}
		if tickCount%(4*watchdogTicksPerTimeout) == 0 {
			s.forgetExpiredAttempts()
		}
	}
	cancel(weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "%s: silent for %v", s.node.address, timeout))
}

func (s *session) forgetExpiredAttempts() {
	now := s.node.client.getTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.attempts, func(_ uint64, sent attempt) bool { return sent.expiry < now })
}

// enqueueAttempt copies the append into the next batch. If it returns a failure, nothing was sent.
func (s *session) enqueueAttempt(sent attempt, envelope *appendEnvelope, now time.Duration) *weirv1.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ended {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s: disconnected", s.node.address)
	}
	if s.encoder.byteCount >= maxUnsentBytes || (s.encoder.byteCount >= congestedBytes && now-s.firstEnqueueTime >= congestedDelay) {
		return s.congestion
	}
	if s.encoder.byteCount == 0 {
		s.firstEnqueueTime = now
		s.wakeup.notify()
	}
	s.lastRequestID++
	s.attempts[s.lastRequestID] = sent
	s.encoder.addAppend(s.lastRequestID, envelope, &sent.pending.batch)
	return nil
}

// sendBatches sends at most once per batch interval, and at once if the stream has been idle that long.
func (s *session) sendBatches(ctx context.Context, stream weirv1.LogService_AppendStreamClient) {
	var batches []*encodedBatch
	var nextSendTime time.Duration
	for s.wakeup.wait(ctx) {
		pace.Sleep(nextSendTime - s.node.client.getTime())
		nextSendTime = s.node.client.getTime() + s.node.client.config.batchInterval
		s.mutex.Lock()
		batches = s.encoder.swapBatches(batches)
		s.mutex.Unlock()
		for _, batch := range batches {
			if stream.SendMsg(batch) != nil {
				return // receiveResults gets the stream's status.
			}
		}
	}
}

func (s *session) receiveResults(stream weirv1.LogService_AppendStreamClient) error {
	var response weirv1.AppendStreamResponse
	var answered []attempt
	for {
		if err := stream.RecvMsg(&response); err != nil {
			return err
		}
		s.heard.Store(true)
		if s.node.session.Load() == nil {
			s.node.session.Store(s)
		}
		s.mutex.Lock()
		for _, result := range response.Results {
			answered = append(answered, s.attempts[result.RequestId])
			delete(s.attempts, result.RequestId)
		}
		s.mutex.Unlock()
		for index, sent := range answered {
			if sent.pending != nil {
				sent.pending.producer.handleResult(sent, response.Results[index])
			}
		}
		clear(answered)
		answered = answered[:0]
	}
}

// failAttempts gives every unanswered attempt an unknown outcome, whatever the stream's status was.
func (s *session) failAttempts(cause *weirv1.Error) {
	s.mutex.Lock()
	s.ended = true
	unanswered := slices.Collect(maps.Values(s.attempts))
	s.attempts, s.encoder = nil, batchEncoder{}
	s.mutex.Unlock()
	result := &weirv1.AppendResult{Error: &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_TIMEOUT, Message: cause.Message}}
	for _, sent := range unanswered {
		sent.pending.producer.handleResult(sent, result)
	}
}
