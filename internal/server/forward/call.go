package forward

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// Header marks a call that another node forwarded, and that must not be forwarded again.
	Header = "weir-forwarded"

	retryDelay = 20 * time.Millisecond
)

// errNoLeader ends an attempt that reached no leader. The call is then repeated.
var errNoLeader = errors.New("no leader was reached")

// Cluster is the part of *cluster.Cluster that locates nodes.
type Cluster interface {
	Catalog() *catalog.State
	NodeID() ids.NodeID
	SelectConnection(node ids.NodeID) (*grpc.ClientConn, error)
	// ExtendTimeout adds the time that a call to the farthest node spends in the network.
	ExtendTimeout(timeout time.Duration) time.Duration
}

// Config holds a Forwarder's dependencies. All fields are required.
type Config struct {
	Cluster    Cluster
	ResolveLog func(ctx context.Context, name string) (*catalog.Log, error)
	// GetLocalLeader returns the leader that this node's replica of log knows, or 0.
	GetLocalLeader func(log ids.LogID) ids.NodeID
	// Codec encodes forwarded requests and decodes their responses.
	Codec encoding.CodecV2
	// Stopped is closed once the node serves no more calls.
	Stopped <-chan struct{}
}

// Forwarder holds what a node's forwarded calls share. It is safe for concurrent use.
type Forwarder struct {
	config    Config
	leaders   leaderCache
	probes    singleflight.Group
	clocks    clockCache
	producers producerPool
	streams   streamPool
}

// New returns a Forwarder. Its goroutines end with config.Stopped.
func New(config Config) *Forwarder { return &Forwarder{config: config} }

// IsForwarded reports whether ctx belongs to a call that another node forwarded.
func IsForwarded(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, Header)) > 0
}

// Call is a call that the leader of a log must serve.
type Call[Response any] struct {
	LogName string
	// CallLocal serves the call on this node, or returns a *node.NotLeaderError.
	CallLocal func(context.Context, ids.LogID) (Response, error)
	// CallRemote sends the call to another node.
	CallRemote func(context.Context, weirv1.LogServiceClient, ...grpc.CallOption) (Response, error)
	// IsOpenLoop lets an append wait for the batch period of its leader.
	IsOpenLoop bool

	// isWrite forbids another attempt after one whose outcome is unknown, unless makeIdempotent returned true.
	isWrite bool
	// makeIdempotent, if not nil, runs before each forwarded attempt. If it returns true, the log executes that
	// attempt and all later ones at most once together.
	makeIdempotent func(ids.LogID) bool
	// setSendTime, if not nil, receives the leader's time before each forwarded attempt.
	setSendTime func(*weirv1.NodeTime)
	// keyedSendTime is when the client sent an append with an idempotency key. It is zero if that is unknown.
	keyedSendTime time.Time
	// sendOnStream, if not nil, is tried before CallRemote in the first attempt. See appendStream.sendAppend.
	sendOnStream func(context.Context, *appendStream, ids.LogID) (Response, error)
}

// computeKeyedAge returns the time since keyedSendTime, or 0 without one.
func (c Call[Response]) computeKeyedAge() time.Duration {
	if c.keyedSendTime.IsZero() {
		return 0
	}
	return time.Since(c.keyedSendTime)
}

// Read runs a call that has no effect. ctx must have a deadline.
func Read[Response any](ctx context.Context, f *Forwarder, call Call[Response]) (Response, error) {
	return call.run(ctx, f)
}

func (c Call[Response]) run(ctx context.Context, f *Forwarder) (Response, error) {
	// mayBeStored means that an attempt of a write has ended with an unknown outcome.
	mayBeStored := false
	for isFirstAttempt := true; ; isFirstAttempt = false {
		response, isIdempotent, err := c.runAttempt(ctx, f, isFirstAttempt)
		if err == nil && !c.isWrite {
			// A read that has waited may hold records from after a revocation.
			err = security.CheckRevocation(ctx, f.config.Cluster.Catalog())
		}
		code := weirv1.ExtractError(err).GetCode()
		switch {
		case errors.Is(err, errNoLeader):
		case code == weirv1.ErrorCode_ERROR_CODE_TIMEOUT && isIdempotent:
			mayBeStored = c.isWrite
		case !mayBeStored || err == nil || weirv1.IsDecision(code):
			return response, err
		case code != weirv1.ErrorCode_ERROR_CODE_BUSY || c.computeKeyedAge() >= sequencer.MinKeyWindow:
			// A refusal of this attempt says nothing about the earlier one. A new leader refuses a keyed append of that
			// age for its whole term, so the client must repeat it with a new send time.
			return response, newTimeoutError("outcome unknown: an attempt got no answer, and the next one failed: %v",
				err)
		}
		if !timer.Wait(ctx, retryDelay) {
			return response, newTimeoutError("no leader of log %q answered before the deadline", c.LogName)
		}
	}
}

// runAttempt runs the call once, here or on the leader. isIdempotent reports that it was forwarded and may be
// repeated whatever its outcome.
func (c Call[Response]) runAttempt(
	ctx context.Context, f *Forwarder, isFirstAttempt bool,
) (response Response, isIdempotent bool, err error) {
	log, err := f.config.ResolveLog(ctx, c.LogName)
	if err != nil {
		return response, false, err
	}
	if err := security.CheckRevocation(ctx, f.config.Cluster.Catalog()); err != nil {
		return response, false, err
	}
	isForwarded := IsForwarded(ctx)
	self := f.config.Cluster.NodeID()
	leader := ids.NodeID(0)
	if isFirstAttempt && !isForwarded {
		leader = f.guessLeader(log, f.config.GetLocalLeader(log.ID))
	}
	if leader == 0 || leader == self {
		response, err = c.CallLocal(ctx, log.ID)
		notLeader, isNotLeader := errors.AsType[*node.NotLeaderError](err)
		if !isNotLeader || isForwarded {
			return response, false, err
		}
		if isFirstAttempt {
			leader = f.guessLeader(log, notLeader.Leader)
		}
	}
	if leader == 0 {
		leader = f.probeLeader(ctx, log, 0)
	}
	if leader == 0 || leader == self {
		return response, false, errNoLeader
	}
	connection, err := f.config.Cluster.SelectConnection(leader)
	if err != nil {
		return response, false, errNoLeader
	}
	isIdempotent = !c.isWrite || (c.makeIdempotent != nil && c.makeIdempotent(log.ID))
	var stream *appendStream
	if c.sendOnStream != nil && isFirstAttempt {
		var target *destination
		target, stream = f.streams.acquire(ctx, f, leader, connection)
		defer f.streams.release(target)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(leaderCheckInterval, func() {
		f.waitForNewLeader(ctx, log, leader, stream)
		cancel()
	}).Stop()
	if stream != nil {
		response, err = c.sendOnStream(ctx, stream, log.ID)
	}
	if stream == nil || errors.Is(err, errNotStreamed) {
		response, err = c.sendAttempt(ctx, f, leader, connection)
	}
	if err == nil && log.ReplicaOn(self) == 0 {
		f.leaders.store(log.ID, leader)
	}
	return response, isIdempotent, err
}

// sendAttempt sends the call to the presumed leader. It returns errNoLeader if the call certainly had no effect there.
func (c Call[Response]) sendAttempt(
	ctx context.Context, f *Forwarder, leader ids.NodeID, connection *grpc.ClientConn,
) (response Response, err error) {
	client := weirv1.NewLogServiceClient(connection)
	if c.setSendTime != nil {
		sendTime, err := f.clocks.estimateTime(ctx, leader, client, f.config.Cluster.ExtendTimeout(probeTimeout))
		if err != nil {
			return response, errNoLeader
		}
		c.setSendTime(sendTime)
	}
	ctx = metadata.AppendToOutgoingContext(security.ForwardToken(ctx), Header, "1")
	// gRPC fills recipient only if it opened a stream, so an empty address proves that nothing was sent.
	var recipient peer.Peer
	response, err = c.CallRemote(ctx, client, grpc.Peer(&recipient), grpc.WaitForReady(false),
		grpc.MaxCallRecvMsgSize(weirv1.MaxMessageBytes), grpc.ForceCodecV2(f.config.Codec))
	if err == nil {
		return response, nil
	}
	switch apiError := weirv1.ExtractError(err); apiError.GetCode() {
	case weirv1.ErrorCode_ERROR_CODE_NOT_LEADER:
		return response, errNoLeader
	case weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE:
		if apiError.AreRecordsUnreadable() {
			return response, apiError
		}
		f.clocks.discardReading(leader)
		return response, errNoLeader
	case weirv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		if recipient.Addr == nil {
			return response, errNoLeader
		}
		return response, newUnansweredError(f.config.Cluster.Catalog().NodeName(leader), err)
	default:
		return response, apiError
	}
}

func newUnansweredError(leaderName string, cause error) error {
	return newTimeoutError("outcome unknown: the call was forwarded to node %s, which did not answer: %v",
		leaderName, cause)
}

func newTimeoutError(format string, arguments ...any) error {
	return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, format, arguments...)
}
