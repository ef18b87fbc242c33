package server

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/security"
)

const (
	// forwardedHeader marks a call that another node forwarded, and that must not be forwarded again.
	forwardedHeader = "weir-forwarded"

	defaultReadTimeout = 5 * time.Second
	// leaderCheckInterval is how often a forwarded call that has no answer looks for a new leader.
	leaderCheckInterval = 100 * time.Millisecond
	probeTimeout        = 200 * time.Millisecond
	retryDelay          = 20 * time.Millisecond

	// maxUnaryCalls bounds the calls that wait for a leader, a commit or a read at one time.
	maxUnaryCalls = 8192
)

// errNoLeader ends an attempt that reached no leader. The call is then repeated.
var errNoLeader = errors.New("no leader was reached")

// leaderCall is a unary call that the leader of a log must serve.
type leaderCall[Response any] struct {
	logName string
	// isWrite forbids another attempt after one whose outcome is unknown, unless makeIdempotent returned true.
	isWrite bool
	// makeIdempotent, if not nil, runs before each forwarded attempt. If it returns true, the log executes that
	// attempt and all later ones at most once together.
	makeIdempotent func(ids.LogID) bool
	// sendTime, if not nil, is the field of the request that gets the leader's time before each forwarded attempt.
	sendTime   **weirv1.NodeTime
	callLocal  func(context.Context, Node, ids.LogID) (Response, error)
	callRemote remoteCall[Response]
}

// remoteCall sends a request to another node.
type remoteCall[Response any] func(context.Context, weirv1.LogServiceClient, ...grpc.CallOption) (Response, error)

// bindRequest returns a callRemote function that sends request by a method of weirv1.LogServiceClient.
func bindRequest[Request, Response any](
	method func(weirv1.LogServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) remoteCall[Response] {
	return func(ctx context.Context, client weirv1.LogServiceClient, options ...grpc.CallOption) (Response, error) {
		return method(client, ctx, request, options...)
	}
}

// run serves the call on this node if it leads the log, and otherwise forwards it, until the deadline.
func (c leaderCall[Response]) run(ctx context.Context, service *logService) (response Response, err error) {
	defer service.unaryCallCount.Add(-1)
	if service.unaryCallCount.Add(1) > maxUnaryCalls {
		return response, newBusyError("the node is serving %d unary calls, which is its limit", maxUnaryCalls)
	}
	ctx, cancel := c.applyDefaultTimeout(ctx)
	defer cancel()
	// mayBeStored means that an attempt of a write has ended with an unknown outcome.
	mayBeStored := false
	for isFirstAttempt := true; ; isFirstAttempt = false {
		var isIdempotent bool
		response, isIdempotent, err = c.attempt(ctx, service, isFirstAttempt)
		if err == nil && !c.isWrite {
			// A read that has waited may hold records from after a revocation.
			err = security.CheckRevocation(ctx, service.cluster.Catalog())
		}
		code := weirv1.ExtractError(err).GetCode()
		switch {
		case errors.Is(err, errNoLeader):
		case code == weirv1.ErrorCode_ERROR_CODE_TIMEOUT && isIdempotent:
			mayBeStored = c.isWrite
		case !mayBeStored || err == nil || code == weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED || code == weirv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_CONFLICT:
			return response, err
		case code != weirv1.ErrorCode_ERROR_CODE_BUSY:
			// A refusal of this attempt says nothing about the earlier one.
			return response, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "outcome unknown: an attempt got no answer, and the next one failed: %v", err)
		}
		select {
		case <-ctx.Done():
			return response, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "no leader of log %q answered before the deadline", c.logName)
		case <-time.After(retryDelay):
		}
	}
}

// attempt runs the call once, here or on the leader. isIdempotent reports that it was forwarded and may be
// repeated whatever its outcome.
func (c leaderCall[Response]) attempt(ctx context.Context, service *logService, isFirstAttempt bool) (response Response, isIdempotent bool, err error) {
	localNode, log, err := service.resolveLog(ctx, c.logName)
	if err != nil {
		return response, false, err
	}
	if err := security.CheckRevocation(ctx, service.cluster.Catalog()); err != nil {
		return response, false, err
	}
	isForwarded := len(metadata.ValueFromIncomingContext(ctx, forwardedHeader)) > 0
	leader := ids.NodeID(0)
	if isFirstAttempt && !isForwarded {
		leader = service.guessLeader(log, localNode.Leader(log.ID))
	}
	if leader == 0 || leader == service.cluster.NodeID() {
		response, err = c.callLocal(ctx, localNode, log.ID)
		notLeader, isNotLeader := errors.AsType[*node.NotLeaderError](err)
		if !isNotLeader || isForwarded {
			return response, false, err
		}
		if isFirstAttempt {
			leader = service.guessLeader(log, notLeader.Leader)
		}
	}
	if leader == 0 {
		leader = service.probeLeader(ctx, log)
	}
	if leader == 0 || leader == service.cluster.NodeID() {
		return response, false, errNoLeader
	}
	isIdempotent = !c.isWrite || c.makeIdempotent != nil && c.makeIdempotent(log.ID)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(leaderCheckInterval, func() {
		service.waitForNewLeader(ctx, localNode, log, leader)
		cancel()
	}).Stop()
	if response, err = c.forward(ctx, service, leader); err == nil {
		service.leaders.store(log.ID, leader)
	}
	return response, isIdempotent, err
}

func (c leaderCall[Response]) applyDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	if c.isWrite {
		return context.WithTimeout(ctx, weirv1.DefaultAppendTimeout)
	}
	return context.WithTimeout(ctx, defaultReadTimeout)
}

// forward sends the call to the presumed leader. It returns errNoLeader if the call certainly had no effect there.
func (c leaderCall[Response]) forward(ctx context.Context, service *logService, leader ids.NodeID) (response Response, err error) {
	connection, err := service.cluster.Connection(leader)
	if err != nil {
		return response, errNoLeader
	}
	client := weirv1.NewLogServiceClient(connection)
	if c.sendTime != nil {
		*c.sendTime, err = service.peerClocks.estimateTime(ctx, leader, client)
		if err != nil {
			return response, errNoLeader
		}
	}
	ctx = security.ForwardToken(ctx)
	// gRPC fills recipient only if it opened a stream, so an empty address proves that nothing was sent.
	var recipient peer.Peer
	response, err = c.callRemote(metadata.AppendToOutgoingContext(ctx, forwardedHeader, "1"), client,
		grpc.Peer(&recipient), grpc.WaitForReady(false), grpc.MaxCallRecvMsgSize(weirv1.MaxMessageBytes), grpc.ForceCodecV2(forwardCodec{}))
	if err == nil {
		return response, nil
	}
	switch apiError := weirv1.ExtractError(err); apiError.GetCode() {
	case weirv1.ErrorCode_ERROR_CODE_NOT_LEADER, weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE:
		service.peerClocks.discardReading(leader)
		return response, errNoLeader
	case weirv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		if recipient.Addr == nil {
			return response, errNoLeader
		}
		return response, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT,
			"outcome unknown: the call was forwarded to node %s, which did not answer: %v", service.cluster.Catalog().NodeName(leader), err)
	default:
		return response, apiError
	}
}

// waitForNewLeader returns once a node other than oldLeader leads log, or ctx ends.
func (s *logService) waitForNewLeader(ctx context.Context, localNode Node, log *catalog.Log, oldLeader ids.NodeID) {
	for ctx.Err() == nil {
		leader := s.guessLeader(log, localNode.Leader(log.ID))
		if leader != oldLeader && leader != s.cluster.NodeID() {
			leader = s.probeLeader(ctx, log)
		}
		if leader != 0 && leader != oldLeader {
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(leaderCheckInterval):
		}
	}
}

// guessLeader returns the leader that the local replica knows or, if the log has no replica here, the
// one that answered recently. It returns 0 if there is neither.
func (s *logService) guessLeader(log *catalog.Log, localHint ids.NodeID) ids.NodeID {
	if localHint != 0 || log.ReplicaOn(s.cluster.NodeID()) != 0 {
		return localHint
	}
	return s.leaders.load(log.ID)
}

// probeLeader asks every replica of log at once, and returns the first node that names itself as the
// leader, or 0. Unlike sending the call to each replica in turn, it never loses a write in a frozen node.
func (s *logService) probeLeader(ctx context.Context, log *catalog.Log) ids.NodeID {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	answers := make(chan ids.NodeID, len(log.Voters)+len(log.Retiring))
	for replica := range log.Replicas() {
		go func() {
			if s.isLeaderOf(ctx, replica.Node(), log) {
				answers <- replica.Node()
			} else {
				answers <- 0
			}
		}()
	}
	for range cap(answers) {
		if leader := <-answers; leader != 0 {
			s.leaders.store(log.ID, leader)
			return leader
		}
	}
	return 0
}

// isLeaderOf reports whether another node answers that it leads log.
func (s *logService) isLeaderOf(ctx context.Context, candidate ids.NodeID, log *catalog.Log) bool {
	if candidate == s.cluster.NodeID() {
		return false
	}
	connection, err := s.cluster.Connection(candidate)
	if err != nil {
		return false
	}
	response, err := weirv1.NewLogServiceClient(connection).GetRoutes(ctx, &weirv1.GetRoutesRequest{Logs: []string{log.Name}})
	return err == nil && len(response.Routes) == 1 && response.Routes[0].LeaderAddress == findAddress(s.cluster.Catalog(), candidate)
}
