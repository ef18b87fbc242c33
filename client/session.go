package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/pace"
	"github.com/saltmarsh/weir/internal/sys/prefetch"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

const (
	// maxUnsentBytes bounds the requests that wait for a node that has stopped reading.
	maxUnsentBytes = 32 << 20
	// A queue of congestedBytes that has waited for congestedDelay accepts no more. The server cannot see
	// the time that an append spends here, so it would work on appends whose deadline has passed.
	congestedBytes = 1 << 20
	congestedDelay = 50 * time.Millisecond
	// attemptRetention is how long after its deadline an attempt's result is still expected.
	attemptRetention = 5 * time.Second
	// maxResultsPerLock bounds how long results keep the application from submitting to their log.
	maxResultsPerLock = 1024
)

// session is one connection to a node, with its append stream. Each session has a new TCP connection: the
// old one may be deep in retransmission backoff when a partition heals.
type session struct {
	socket atomic.Pointer[net.Conn]
	node   *node
	// service is set before the session is published in node.session.
	service weirv1.LogServiceClient
	wakeup  signal
	heard   atomic.Bool
	clock   nodeClock
	// congestion is the refusal of a full queue, built once because overload returns it for every append.
	congestion *weirv1.Error

	mutex sync.Mutex
	ended bool
	// unsent holds the attempts that sendBatches has not taken, and unsentBytes bounds their encoded size.
	unsent      []unsentAttempt
	unsentBytes int
	// needsProbe makes sendBatches ask for a heartbeat.
	needsProbe bool
	// firstEnqueueTime is when the oldest attempt in unsent was added.
	firstEnqueueTime time.Duration
	attempts         attemptTable
	// followsAnswer means that every earlier attempt was answered when the oldest in unsent was added.
	followsAnswer bool

	// watchdogTicker runs while isWatched is true.
	watchdogTicker *time.Ticker
	isWatched      bool
	// isProbing is true from a request for a heartbeat until the next response.
	isProbing bool
	// callCount counts the unary calls and the readers that wait for the node.
	callCount int
}

func newSession(target *node) *session {
	congestion := weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_BUSY, "%s: the node reads appends more slowly than they arrive", target.address)
	s := &session{node: target, wakeup: newSignal(), congestion: congestion, isWatched: true}
	s.watchdogTicker = time.NewTicker(s.getWatchdogInterval())
	return s
}

// run returns the failure that ended the session. Closing the connection also ends every other call on it.
func (s *session) run() *weirv1.Error {
	address := s.node.address
	ctx, cancel := context.WithCancelCause(s.node.client.lifetime)
	defer cancel(nil)
	options := append(s.node.client.config.buildDialOptions(), grpc.WithContextDialer(s.newBoundDialer(ctx)))
	connection, err := grpc.NewClient("passthrough:///"+address, options...)
	if err != nil {
		return classifyCallError(address, err)
	}
	s.service = weirv1.NewLogServiceClient(connection)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { s.runWatchdog(ctx, cancel) })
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
func (s *session) newBoundDialer(lifetime context.Context) func(context.Context, string) (net.Conn, error) {
	dial := s.node.client.config.dial
	if dial == nil {
		dial = socket.OS.Dial
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		netConn, err := dial(ctx, address)
		if err == nil {
			context.AfterFunc(lifetime, func() { _ = netConn.Close() })
			s.socket.Store(&netConn)
		}
		return netConn, err
	}
}

// enqueueAttempt adds the append to the next batch. If it returns a failure, nothing was sent. It leaves the encoding
// to sendBatches, because every log of the node contends for the mutex.
func (s *session) enqueueAttempt(sent attempt, envelope *appendEnvelope, now time.Duration) *weirv1.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ended {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s: disconnected", s.node.address)
	}
	if s.unsentBytes >= maxUnsentBytes || (s.unsentBytes >= congestedBytes && now-s.firstEnqueueTime >= congestedDelay) {
		return s.congestion
	}
	if s.unsentBytes == 0 {
		s.firstEnqueueTime, s.followsAnswer = now, s.attempts.isEmpty()
		s.startWatchdog()
		s.wakeup.notify()
	}
	s.unsent = append(s.unsent, unsentAttempt{sent.pending, s.attempts.add(sent), *envelope})
	s.unsentBytes += estimateEncodedBytes(sent.pending)
	return nil
}

// measureRoundTrip returns the network's round trip without queueing, or 0 if it is unknown.
func (s *session) measureRoundTrip() time.Duration {
	info, _ := socket.ReadTCPInfo(*s.socket.Load())
	return info.MinRoundTrip
}

// sendBatches sends once per batch interval on average. It may run one interval ahead, so that the jitter of
// a caller that submits at that rate costs no timer. An append that follows the last answer never waits.
func (s *session) sendBatches(ctx context.Context, stream weirv1.LogService_AppendStreamClient) {
	var taken []unsentAttempt
	encoder := &batchEncoder{send: stream.SendMsg, skip: s.forgetAttempt}
	var nextSendTime, interval, nextMeasurementTime time.Duration
	c := s.node.client
	for s.wakeup.wait(ctx) {
		now := c.getTime()
		s.mutex.Lock()
		if now < nextSendTime && !s.followsAnswer {
			s.mutex.Unlock()
			pace.Sleep(nextSendTime - now)
			now = c.getTime()
			s.mutex.Lock()
		}
		takenBytes, needsProbe := s.unsentBytes, s.needsProbe
		taken, s.unsent, s.unsentBytes, s.needsProbe = s.unsent, taken[:0], 0, false
		s.mutex.Unlock()
		if now >= nextMeasurementTime {
			interval, nextMeasurementTime = computeBatchInterval(c.config.batchInterval, s.measureRoundTrip()), now+roundTripInterval
		}
		nextSendTime = min(max(nextSendTime+interval, now), now+interval)
		// A request without appends is a probe, which the node answers at once.
		if encoder.sendAttempts(taken, takenBytes) != nil || needsProbe && stream.SendMsg(new(encodedBatch)) != nil {
			return // receiveResults gets the stream's status.
		}
		clear(taken)
	}
}

func (s *session) forgetAttempt(requestID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.attempts.remove(requestID)
}

func (s *session) receiveResults(stream weirv1.LogService_AppendStreamClient) error {
	var response resultBatch
	var answered []attempt
	for {
		if err := stream.RecvMsg(&response); err != nil {
			return err
		}
		results := response.results
		s.clock.addReading(response.nodeTimeMs, s.node.client.getTime())
		s.heard.Store(true)
		if s.node.session.Load() == nil {
			s.node.session.Store(s)
			s.node.client.resolver.reportChange()
		}
		s.mutex.Lock()
		s.isProbing = false
		for index := range results {
			answered = append(answered, s.attempts.remove(results[index].RequestId))
		}
		s.mutex.Unlock()
		deliverResults(answered, results)
		clear(answered)
		answered = answered[:0]
	}
}

// deliverResults passes results[i] to the producer of answered[i]. Consecutive results of one log share a lock: with a
// full window each result also sends an append, and would contend with the application's every submission.
func deliverResults(answered []attempt, results []weirv1.AppendResult) {
	for index := 0; index < len(answered); {
		if answered[index].pending == nil {
			index++
			continue
		}
		p, end := answered[index].pending.producer, min(index+maxResultsPerLock, len(answered))
		p.mutex.Lock()
		now := p.client.getTime()
		for ; index < end && answered[index].pending != nil && answered[index].pending.producer == p; index++ {
			if ahead := index + prefetchCount; ahead < len(answered) {
				prefetch.Object(answered[ahead].pending)
			}
			p.handleResult(answered[index], &results[index], now)
		}
		p.unlock()
	}
}

// failAttempts gives every unanswered attempt an unknown outcome, whatever the stream's status was.
func (s *session) failAttempts(cause *weirv1.Error) {
	s.mutex.Lock()
	s.ended = true
	unanswered := s.attempts
	s.attempts, s.unsent = attemptTable{}, nil
	s.mutex.Unlock()
	result := &weirv1.AppendResult{Error: &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_TIMEOUT, Message: cause.Message}}
	for !unanswered.isEmpty() {
		sent := unanswered.remove(unanswered.firstID)
		p := sent.pending.producer
		p.mutex.Lock()
		p.handleResult(sent, result, p.client.getTime())
		p.unlock()
	}
}
