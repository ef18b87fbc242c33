package entry

// This file keeps the append stream to one other node.

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/nodeclock"
	"github.com/saltmarsh/weir/internal/server/forward"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// A link with unanswered appends is probed after probeTicks without a response, and fails after silenceTicks. Ticks
	// are counted, so that a pause of this process is not mistaken for one of the leader.
	probeTicks, silenceTicks = 5, 25
	// overdueDelay is the time for which a former leader can still answer, as it does after a transfer.
	overdueDelay   = 50 * time.Millisecond
	connectTimeout = time.Second
	reconnectDelay = 100 * time.Millisecond
	// Every pathCheckInterval, a link ends if it has had no append for idleTimeout, or the node has a better path.
	pathCheckInterval = time.Second
	idleTimeout       = time.Minute
	// minBatchInterval is the time between two requests if the leader names no batch period.
	minBatchInterval = time.Millisecond
	// maxRequestBytes ends a request, unless it has a single append.
	maxRequestBytes = 256 << 10
	// appendsFieldNumber is the number of AppendStreamRequest.appends.
	appendsFieldNumber = 1
)

// link is one AppendStream call. Forwarder.mutex guards the fields after wakeup.
type link struct {
	forwarder *Forwarder
	node      ids.NodeID
	lifetime  context.Context
	cancel    context.CancelFunc
	// service is set before isReady.
	service weirv1.LogServiceClient
	clock   nodeclock.Clock
	// rates applies the rate limits of the other node, so that the appends that it would refuse delay no others.
	rates  security.RateLimiters
	wakeup chan struct{}

	// isReady is true from the first response to the end of the call.
	isReady, isPolling, needsProbe bool
	batchPeriod, appendTime        time.Duration
	silentTickCount                int
	// hasMissedPoll means that the last poll has timed out. A link without appends stays ready when its path fails.
	hasMissedPoll bool
	// isOpenLoop is that of the latest append.
	isOpenLoop bool
	// origins has the unanswered appends by request ID. Those from firstUnsentID on are in unsent.
	origins               map[uint64]origin
	firstUnsentID, nextID uint64
	unsent                []encodedRequest
	// unsentBytes also counts the requests that sendRequests has taken, until gRPC has them.
	unsentBytes int64
	// unsentTokenBytes divides unsentBytes by token hash.
	unsentTokenBytes map[string]int64
}

// encodedRequest is an AppendStreamRequest in wire format, in a buffer of weirv1.BufferPool.
type encodedRequest struct {
	data *[]byte
	// tokenBytes divides the length of data by token hash.
	tokenBytes map[string]int64
}

// SizeVT is called by weirv1.Codec.
func (r encodedRequest) SizeVT() int { return len(*r.data) }

// MarshalToSizedBufferVT is called by weirv1.Codec.
func (r encodedRequest) MarshalToSizedBufferVT(destination []byte) (int, error) {
	return copy(destination, *r.data), nil
}

// reserveBytes returns r.data with a capacity for sizeBytes more. A buffer from append would be cleared, and fit no pool.
func (r *encodedRequest) reserveBytes(sizeBytes int) *[]byte {
	if previous := r.data; len(*previous)+sizeBytes > cap(*previous) {
		r.data = weirv1.BufferPool.Get(maxRequestBytes)
		*r.data = append((*r.data)[:0], *previous...)
		weirv1.BufferPool.Put(previous)
	}
	return r.data
}

// getReadyLink returns nil for 0, for this node, and while the link to id is not ready. It then starts to connect.
func (f *Forwarder) getReadyLink(id ids.NodeID) *link {
	current := f.links[id]
	if current == nil && id != 0 && id != f.config.Cluster.NodeID() {
		opened := &link{
			forwarder: f, node: id, wakeup: make(chan struct{}, 1), origins: make(map[uint64]origin), appendTime: f.getTime(),
			unsentTokenBytes: make(map[string]int64),
		}
		opened.lifetime, opened.cancel = f.newLifetime()
		f.links[id] = opened
		go opened.run()
	}
	if current == nil || !current.isReady {
		return nil
	}
	return current
}

func (l *link) run() {
	f := l.forwarder
	connectTimer := time.AfterFunc(f.config.Cluster.ExtendTimeout(connectTimeout), l.cancel)
	_ = l.receiveResponses(connectTimer) // Every cause has the same effect on the appends.
	connectTimer.Stop()
	l.cancel()
	f.mutex.Lock()
	wasReady := l.isReady
	l.isReady = false
	for _, requestID := range slices.Sorted(maps.Keys(l.origins)) {
		if requestID < l.firstUnsentID {
			f.holdResult(l.origins[requestID], errNoAnswer)
		} else {
			f.holdResult(l.origins[requestID], errNotSent)
		}
	}
	clear(l.origins)
	l.releaseRequests(l.unsent)
	l.unsent = nil
	f.unlock()
	if !wasReady {
		select {
		case <-time.After(reconnectDelay):
		case <-f.config.Stopped:
		}
	}
	f.mutex.Lock()
	defer f.unlock()
	delete(f.links, l.node)
}

func (l *link) receiveResponses(connectTimer *time.Timer) error {
	connection, err := l.forwarder.config.Cluster.SelectConnection(l.node)
	if err != nil {
		return err
	}
	l.service = weirv1.NewLogServiceClient(connection)
	// The version asks for leader notices, and leaves the counting of outcomes to the publishers.
	ctx := metadata.AppendToOutgoingContext(l.lifetime, weirv1.StreamVersionHeader, "2", forward.Header, "1")
	stream, err := l.service.AppendStream(ctx, grpc.ForceCodecV2(weirv1.Codec{}))
	if err != nil {
		return err
	}
	go l.sendRequests(stream, connection)
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		connectTimer.Stop()
		l.handleResponse(response)
	}
}

// queueAppend moves the append's send time and deadline to the leader's clock. Neither becomes later.
func (l *link) queueAppend(request *weirv1.StreamAppend, sendTime time.Duration, source origin) {
	timeout := cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, weirv1.DefaultAppendTimeout)
	request.SendTimeMs = l.clock.ConvertTime(sendTime)
	request.TimeoutMs = uint32(min(max(l.clock.ConvertTime(sendTime+timeout)-request.SendTimeMs, 1), math.MaxUint32))
	request.RequestId = l.nextID
	l.origins[l.nextID] = source
	l.nextID++
	l.appendTime = source.arrivalTime
	l.isOpenLoop = request.IsOpenLoop

	sizeBytes := request.SizeVT()
	fieldBytes := 1 + protowire.SizeBytes(sizeBytes)
	if last := len(l.unsent) - 1; last < 0 || l.unsent[last].SizeVT()+fieldBytes > maxRequestBytes {
		data := weirv1.BufferPool.Get(max(fieldBytes, maxRequestBytes/8))
		*data = (*data)[:0]
		l.unsent = append(l.unsent, encodedRequest{data: data, tokenBytes: make(map[string]int64)})
		l.wakeSender()
	}
	data := l.unsent[len(l.unsent)-1].reserveBytes(fieldBytes)
	buffer := protowire.AppendTag(*data, appendsFieldNumber, protowire.BytesType)
	buffer = protowire.AppendVarint(buffer, uint64(sizeBytes))
	*data = buffer[:len(buffer)+sizeBytes]
	// The generated code fails only for message types that StreamAppend does not contain.
	_, _ = request.MarshalToSizedBufferVT(*data)
	l.unsent[len(l.unsent)-1].tokenBytes[request.TokenHash] += int64(fieldBytes)
	l.unsentTokenBytes[request.TokenHash] += int64(fieldBytes)
	l.unsentBytes += int64(fieldBytes)
	l.forwarder.unsentBytes += int64(fieldBytes)
}

func (l *link) releaseRequests(requests []encodedRequest) {
	for _, request := range requests {
		l.unsentBytes -= int64(request.SizeVT())
		l.forwarder.unsentBytes -= int64(request.SizeVT())
		for tokenHash, sizeBytes := range request.tokenBytes {
			l.unsentTokenBytes[tokenHash] -= sizeBytes
			if l.unsentTokenBytes[tokenHash] == 0 {
				delete(l.unsentTokenBytes, tokenHash)
			}
		}
		weirv1.BufferPool.Put(request.data)
	}
}

func (l *link) wakeSender() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

// sendRequests leaves the report of an error to Recv.
func (l *link) sendRequests(stream weirv1.LogService_AppendStreamClient, connection *grpc.ClientConn) {
	f := l.forwarder
	pathTicker := time.NewTicker(pathCheckInterval)
	defer pathTicker.Stop()
	var nextSendTime time.Duration
	for {
		select {
		case <-l.lifetime.Done():
			return
		case <-pathTicker.C:
			if l.isObsolete(connection) {
				// The leader answers what it has received, and then ends the call.
				_ = stream.CloseSend()
				time.AfterFunc(connectTimeout, l.cancel)
				return
			}
		case <-l.wakeup:
			f.mutex.Lock()
			now := f.getTime()
			sendTime := max(now, nextSendTime)
			if l.isOpenLoop {
				sendTime = l.clock.RoundUp(sendTime, l.batchPeriod)
			}
			delay := sendTime - now
			f.mutex.Unlock()
			if delay > 0 {
				timer.Sleep(delay)
			}
			nextSendTime = now + delay + minBatchInterval
			if err := l.sendUnsent(stream); err != nil {
				return
			}
		}
	}
}

func (l *link) isObsolete(connection *grpc.ClientConn) bool {
	f := l.forwarder
	selected, _ := f.config.Cluster.SelectConnection(l.node)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return selected != connection || f.getTime()-l.appendTime >= idleTimeout
}

func (l *link) sendUnsent(stream weirv1.LogService_AppendStreamClient) (err error) {
	f := l.forwarder
	f.mutex.Lock()
	requests := l.unsent
	needsProbe := l.needsProbe
	l.unsent = nil
	l.needsProbe = false
	l.firstUnsentID = l.nextID
	f.mutex.Unlock()
	for index := 0; index < len(requests) && err == nil; index++ {
		err = stream.SendMsg(requests[index])
	}
	if needsProbe && err == nil {
		err = stream.Send(&weirv1.AppendStreamRequest{})
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	l.releaseRequests(requests)
	return err
}

func (l *link) handleResponse(response *weirv1.AppendStreamResponse) {
	f := l.forwarder
	f.mutex.Lock()
	defer f.unlock()
	l.clock.AddResponse(response, f.getTime())
	l.batchPeriod = min(time.Duration(response.BatchPeriodMs)*time.Millisecond, weirv1.MaxBatchPeriod)
	l.silentTickCount = 0
	wasReady := l.isReady
	l.isReady = true
	for _, result := range response.Results {
		if source, isFound := l.origins[result.RequestId]; isFound {
			delete(l.origins, result.RequestId)
			l.handleResult(source, result)
		}
	}
	for _, logID := range response.LedLogIds {
		f.setLeader(ids.LogID(logID), l.node)
		f.releaseResults(ids.LogID(logID))
	}
	if !wasReady {
		f.pollLeaders()
	}
}

func (l *link) handleResult(source origin, result *weirv1.AppendResult) {
	f := l.forwarder
	keyLifetime := time.Duration(result.KeyLifetimeMs) * time.Millisecond
	switch code := result.Error.GetCode(); {
	case result.Error == nil:
		f.completeAppend(source, node.AppendResult{Offset: result.Offset, Duplicate: result.Duplicate, KeyLifetime: keyLifetime})
	case code == weirv1.ErrorCode_ERROR_CODE_NOT_LEADER, code == weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		code == weirv1.ErrorCode_ERROR_CODE_TIMEOUT && result.Error.LeaderAddress != "":
		f.followHint(source.log, l.node, result.Error.LeaderAddress)
		f.holdResult(source, result.Error)
		f.releaseResults(source.log)
	default:
		f.completeAppend(source, node.AppendResult{Err: result.Error, KeyLifetime: keyLifetime})
	}
}

// handleTick detects a silent node, and abandons the appends whose logs have another leader.
func (l *link) handleTick() {
	f := l.forwarder
	if len(l.origins) == 0 {
		l.silentTickCount = 0
		return
	}
	l.silentTickCount++
	switch l.silentTickCount {
	case probeTicks:
		l.needsProbe = true
		l.wakeSender()
	case silenceTicks:
		l.cancel()
	}
	state := f.config.Cluster.Catalog()
	now := f.getTime()
	// Under overload all appends are overdue, and each log has many.
	hasOtherLeader := make(map[ids.LogID]bool)
	for requestID, source := range l.origins {
		if now-source.arrivalTime < overdueDelay {
			continue
		}
		isAbandoned, isChecked := hasOtherLeader[source.log]
		if !isChecked {
			isAbandoned = l.checkOverdueLog(state.Log(source.log))
			hasOtherLeader[source.log] = isAbandoned
		}
		if isAbandoned {
			delete(l.origins, requestID)
			f.holdResult(source, errNoAnswer)
		}
	}
}

// checkOverdueLog reports whether another node leads log, which may be nil. Otherwise it connects to the log's replicas,
// because the next leader announces itself only on a link that exists.
func (l *link) checkOverdueLog(log *catalog.Log) (hasOtherLeader bool) {
	if log == nil {
		return false
	}
	if leader := l.forwarder.findLeader(log); leader != l.node && leader != 0 {
		return true
	}
	for replica := range log.Replicas() {
		l.forwarder.getReadyLink(replica.Node())
	}
	return false
}
