package client

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/nodeclock"
	"github.com/saltmarsh/weir/internal/sys/framing"
	"github.com/saltmarsh/weir/internal/sys/prefetch"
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

var errNotSent = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the append was not sent")

// session is one connection to a node, with its append stream. Each session has a new TCP connection: the
// old one may be deep in retransmission backoff when a partition heals.
type session struct {
	node *node
	// relay is the session with another node that carries this one, or nil.
	relay *session
	// entryRequest is the value of weirv1.EntryHeader, or "". It is set before run.
	entryRequest string
	// token is the one from just before the append stream was opened. It is set before the first response.
	token string
	// isEntry is that of the first response. Such a session belongs to the client's entrySet, and not to node.
	isEntry  atomic.Bool
	lifetime context.Context
	end      context.CancelCauseFunc
	// onConnect, if not nil, runs at the first response, and onEnd, possibly twice, before the last attempts fail.
	onConnect, onEnd func()
	// answered is closed and replaced, under mutex, by the first response and by each answer to a probe.
	answered chan struct{}
	// service is set before the session is published in node.session.
	service weirv1.LogServiceClient
	// framing is set before the first response if the node offers it.
	framing atomic.Pointer[framing.Connection]
	wakeup  signal
	// receivedBytes counts every byte of the connection.
	receivedBytes atomic.Int64
	// The append stream sets hasResponse, and the watchdog clears it.
	hasResponse atomic.Bool
	// isLate is true from a late probe until one is answered in time, or the session is idle.
	isLate atomic.Bool
	// publisherCount is the latest estimate of an entry node.
	publisherCount atomic.Int64
	// isDialed means that the node's host has accepted the connection.
	isDialed atomic.Bool
	// isSilent means that nothing has arrived for as long as makes a probe late.
	isSilent atomic.Bool
	// hasNamedCluster means that a response had a cluster ID.
	hasNamedCluster atomic.Bool
	// hasManyClients is that of the latest response.
	hasManyClients atomic.Bool
	// hasClusterVersion4 means that the cluster knows StreamAppend.min_key_window_ms and compressed_records.
	hasClusterVersion4 atomic.Bool
	// nextLogID is that of the latest response.
	nextLogID atomic.Uint64
	// transmitTime is the latest time.Duration at which the node responded while a probe had been on its way for the
	// silence timeout, or as an overloaded entry node. The earlier appends were then still being transmitted or queued.
	transmitTime atomic.Int64
	// recentBytes is the size of the sent appends, and decays within about lateTicks while none is overdue.
	recentBytes atomic.Int64
	clock       nodeclock.Clock
	// congestion is the refusal of a full queue, built once because overload returns it for every append.
	congestion *weirv1.Error

	mutex sync.Mutex
	ended bool
	// unsent holds the attempts that sendBatches has not taken, and unsentBytes bounds their encoded size.
	unsent      []unsentAttempt
	unsentBytes int
	// unsentProbeBytes, if not 0, makes sendBatches send a probe.
	unsentProbeBytes int
	// firstEnqueueTime is when the oldest attempt in unsent was added.
	firstEnqueueTime time.Duration
	attempts         attemptTable
	// batchPeriod is that of the latest response.
	batchPeriod time.Duration
	// isNodeBusy means that the latest response reported a high load, overload or many clients; see also recordDial.
	isNodeBusy bool
	// maxAppendBytes is the node's limit, or 0 if it has named none.
	maxAppendBytes int
	// nextSendTime is when the batch interval allows the next write.
	nextSendTime time.Duration
	// overloadInterval, if not 0, is the minimum time between two writes to an overloaded node.
	overloadInterval time.Duration
	// isSending is true while sendBatches uses encoder without the mutex.
	isSending bool
	encoder   batchEncoder
	// dueTime is when the attempts in unsent are to be sent.
	dueTime time.Duration

	// watchdogTicker runs while isWatched is true.
	watchdogTicker *time.Ticker
	isWatched      bool
	isConnected    bool
	// isProbing is true from a probe, or from the start of the session, until its answer. probeAge is that time, less
	// what the node has put down to its own load.
	isProbing bool
	probeAge  time.Duration
	// probeStartBytes is receivedBytes at the latest probe, and queuedBytes what arrived before the latest answer to one.
	probeStartBytes, queuedBytes int64
	// callCount counts the unary calls and the readers that wait for the node.
	callCount int
	// wasUsed is set by each append, and cleared by closeIfUnused. hasServedCall is set by the first call.
	wasUsed, hasServedCall bool
	// streamCount and standbyAddresses are the latest that an entry node has reported.
	streamCount      int
	standbyAddresses []string
}

func newSession(target *node, relay *session) *session {
	congestion := weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_BUSY,
		"%s: the node reads appends more slowly than they arrive", target.address)
	s := &session{node: target, wakeup: newSignal(), congestion: congestion, isWatched: true}
	s.relay = relay
	s.answered = make(chan struct{})
	s.isProbing = true
	s.wasUsed = true
	s.lifetime, s.end = context.WithCancelCause(target.client.lifetime)
	s.watchdogTicker = time.NewTicker(target.getWatchdogInterval())
	return s
}

// run returns the failure that ended the session. Closing the connection also ends every other call on it.
func (s *session) run() *weirv1.Error {
	address := s.node.address
	ctx := s.lifetime
	defer s.end(nil)
	connection, err := s.newConnection()
	if err != nil {
		return classifyCallError(address, err)
	}
	s.service = weirv1.NewLogServiceClient(connection)
	var goroutines sync.WaitGroup
	goroutines.Go(s.runWatchdog)
	headers := []string{weirv1.StreamVersionHeader, "2", weirv1.FramingVersionHeader, strconv.Itoa(framing.Version)}
	if s.entryRequest != "" {
		headers = append(headers, weirv1.EntryHeader, s.entryRequest)
	}
	s.token = s.node.client.config.token.loadToken()
	stream, err := s.service.AppendStream(metadata.AppendToOutgoingContext(ctx, headers...))
	if err == nil {
		goroutines.Go(func() { s.sendBatches(stream) })
		err = s.receiveResponses(stream)
	}
	s.end(err)
	goroutines.Wait()
	_ = connection.Close() // It fails only if the connection is already closed.
	return s.node.client.config.token.convertRefusal(classifyCallError(address, context.Cause(ctx)), s.token)
}

// enqueueAttempt adds the append to the next batch. If it returns a failure, nothing was sent. It leaves the encoding
// to sendBatches, because every log of the node contends for the mutex.
func (s *session) enqueueAttempt(sent attempt, envelope *appendEnvelope, now time.Duration) *weirv1.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ended {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s: disconnected", s.node.address)
	}
	// The node would refuse the append too, but the loss of that answer would leave its outcome unknown.
	if s.maxAppendBytes > 0 && sent.pending.bufferBytes > int64(s.maxAppendBytes) {
		if sizeBytes := sent.pending.batch.computeRecordBytes(); sizeBytes > s.maxAppendBytes {
			return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID, "the append's records take %d bytes, the limit is %d",
				sizeBytes, s.maxAppendBytes)
		}
	}
	if s.unsentBytes >= maxUnsentBytes ||
		(s.unsentBytes >= congestedBytes && now-s.firstEnqueueTime >= congestedDelay) {
		return s.congestion
	}
	isOpenLoop := s.node.client.config.batchInterval > 0 && !s.node.client.closedLoop.isDetected(now)
	if s.unsentBytes == 0 {
		s.dueTime = s.computeDueTime(now, isOpenLoop)
	}
	s.wasUsed = true
	unsent := unsentAttempt{sent.pending, s.attempts.add(sent), *envelope}
	unsent.envelope.isOpenLoop = isOpenLoop
	unsent.envelope.allowsCompression = s.hasClusterVersion4.Load()
	if s.unsentBytes == 0 {
		s.startWatchdog()
		isSent := s.trySendInline(&unsent, now)
		if isSent {
			return nil
		}
		s.firstEnqueueTime = now
		s.wakeup.notify()
	}
	s.unsent = append(s.unsent, unsent)
	s.unsentBytes += estimateEncodedBytes(sent.pending)
	return nil
}

// recordResponse needs the mutex.
func (s *session) recordResponse(response *weirv1.AppendStreamResponse) {
	if response.IsOverloaded || !s.isConnected {
		s.probeAge = 0
	}
	if s.isProbing && (response.AnswersProbe || !s.isConnected) {
		s.isProbing = false
		s.queuedBytes = s.receivedBytes.Load() - s.probeStartBytes
		s.isLate.Store(s.isProbeLate())
		close(s.answered)
		s.answered = make(chan struct{})
	}
	s.isConnected = true
	s.maxAppendBytes = max(s.maxAppendBytes, int(response.MaxAppendBytes))
	s.batchPeriod = min(time.Duration(response.BatchPeriodMs)*time.Millisecond, weirv1.MaxBatchPeriod)
	s.isNodeBusy = (s.batchPeriod > 0 && !response.HasSpareCapacity) ||
		response.IsOverloaded || response.HasManyClients || response.IsEntry
	s.isEntry.Store(response.IsEntry)
	s.nextLogID.Store(response.NextLogId)
	s.hasClusterVersion4.Store(ids.ClusterVersion(response.ClusterVersion) >= ids.ClusterVersion4)
	s.adjustOverloadInterval(response.IsOverloaded && response.IsEntry)
	s.publisherCount.Store(int64(response.PublisherCount))
	s.streamCount = int(response.StreamCount)
	if len(response.StandbyAddresses) > 0 {
		s.standbyAddresses = response.StandbyAddresses
	}
	s.hasManyClients.Store(response.HasManyClients)
}

// forgetAttempt ends an attempt that was not sent because its append is settled. The next append may wait for that.
func (s *session) forgetAttempt(requestID uint64) {
	s.mutex.Lock()
	sent := s.attempts.remove(requestID)
	s.mutex.Unlock()
	deliverResults([]attempt{sent}, []weirv1.AppendResult{{Error: errNotSent}})
}

// responseReceiver is the memory that a receiving goroutine reuses.
type responseReceiver struct {
	response resultBatch
	answered []attempt
}

// receiveResponses handles the responses that are not framed, and returns the stream's status.
func (s *session) receiveResponses(stream weirv1.LogService_AppendStreamClient) error {
	var receiver responseReceiver
	for {
		if err := stream.RecvMsg(&receiver.response); err != nil {
			return err
		}
		s.handleResponse(&receiver)
	}
}

func (s *session) handleResponse(receiver *responseReceiver) {
	response := &receiver.response
	if clusterID := response.otherFields.ClusterId; clusterID != "" {
		s.hasNamedCluster.Store(true)
		if err := s.node.client.binding.admitNode(s.node, clusterID, s.node.client.listNodes()); err != nil {
			s.end(err)
			return
		}
	}
	answered := receiver.answered[:0]
	s.hasResponse.Store(true)
	s.mutex.Lock()
	now := s.node.client.getTime()
	isFirst := !s.isConnected
	s.clock.AddResponse(&response.otherFields, now)
	isTransmitting := s.isProbing && s.probeAge >= s.node.client.config.silenceTimeout && !isFirst && !response.otherFields.IsOverloaded
	s.recordResponse(&response.otherFields)
	if isTransmitting || s.overloadInterval > 0 {
		s.transmitTime.Store(int64(now))
	}
	for index := range response.results {
		answered = append(answered, s.attempts.remove(response.results[index].RequestId))
	}
	s.mutex.Unlock()
	if len(answered) > 0 {
		s.node.client.closedLoop.recordResponse(now)
	}
	if isFirst && s.onConnect != nil {
		s.onConnect()
	}
	for _, named := range response.otherFields.Routes {
		s.node.client.getProducer(named.Log).route.applyLookup(named, now)
	}
	if response.otherFields.HasManyClients && s.hasClusterVersion4.Load() {
		s.node.client.entries.recordCrowding()
	}
	hasReplacedToken := false
	for index := range response.results {
		if result := &response.results[index]; result.Error != nil {
			result.Error = s.node.client.config.token.convertRefusal(result.Error, s.token)
			hasReplacedToken = hasReplacedToken || result.Error == errReplacedToken
		}
	}
	if hasReplacedToken {
		s.node.withdrawSession(s) // A stream keeps its token, so the retries need another.
		s.retire()
	}
	deliverResults(answered, response.results)
	s.node.client.handleLeaderNotices(s.node, response.otherFields.LedLogIds)
	clear(answered)
	receiver.answered = answered
}

// deliverResults passes results[i] to the producer of answered[i]. Consecutive results of one log share a lock: with a
// full window each result also sends an append, and would contend with the application's every submission.
func deliverResults(answered []attempt, results []weirv1.AppendResult) {
	for index := 0; index < len(answered); {
		if answered[index].pending == nil {
			index++
			continue
		}
		p := answered[index].pending.producer
		end := min(index+maxResultsPerLock, len(answered))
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

// closeIfUnused ends s if it has had no append since the previous call of this method. One that has served a read
// stays, because a reader may have a stream on it.
func (s *session) closeIfUnused() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.wasUsed && s.attempts.isEmpty() && !s.hasServedCall {
		s.ended = true
		s.end(errPathChanged)
	}
	s.wasUsed = false
}

// failAttempts gives every unanswered attempt an unknown outcome, whatever the stream's status was.
func (s *session) failAttempts(cause *weirv1.Error) {
	s.mutex.Lock()
	s.ended = true
	s.mutex.Unlock()
	s.abandonAttempts(cause)
}

// abandonAttempts is failAttempts for a session that stays usable.
func (s *session) abandonAttempts(cause *weirv1.Error) (hadAttempts bool) {
	s.mutex.Lock()
	unanswered := s.attempts
	s.attempts = attemptTable{firstID: unanswered.nextID, nextID: unanswered.nextID}
	s.unsentBytes = 0
	s.unsent = nil
	s.mutex.Unlock()
	result := &weirv1.AppendResult{
		Error: &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_TIMEOUT, Message: cause.Message},
	}
	hadAttempts = !unanswered.isEmpty()
	for !unanswered.isEmpty() {
		sent := unanswered.remove(unanswered.firstID)
		p := sent.pending.producer
		p.mutex.Lock()
		p.handleResult(sent, result, p.client.getTime())
		p.unlock()
	}
	return hadAttempts
}
