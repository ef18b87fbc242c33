package server

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/security"
)

const (
	// forwardedHeader marks a call that another node forwarded, and that must not be forwarded again.
	forwardedHeader = "weir-forwarded"

	defaultReadTimeout = 5 * time.Second
	// firstReadTimeout ends the first attempt of a forwarded read, which may have gone to a frozen node.
	firstReadTimeout = 700 * time.Millisecond
	probeTimeout     = 200 * time.Millisecond
	retryDelay       = 20 * time.Millisecond

	// maxUnaryCalls bounds the calls that wait for a leader, a commit or a read at one time.
	maxUnaryCalls = 8192
)

// leaderCall is a unary call that the leader of a log must serve.
type leaderCall[Response any] struct {
	logName string
	// isWrite forbids another attempt after one whose outcome is unknown.
	isWrite    bool
	callLocal  func(context.Context, Node, ids.LogID) (Response, error)
	callRemote func(context.Context, weirv1.LogServiceClient, ...grpc.CallOption) (Response, error)
}

// bindRequest returns a callRemote function that sends request by a method of weirv1.LogServiceClient.
func bindRequest[Request, Response any](
	method func(weirv1.LogServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) func(context.Context, weirv1.LogServiceClient, ...grpc.CallOption) (Response, error) {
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
	for isFirstAttempt := true; ; isFirstAttempt = false {
		localNode, log, err := service.resolveLog(ctx, c.logName)
		if err != nil {
			return response, err
		}
		response, err = c.callLocal(ctx, localNode, log.ID)
		notLeader, isNotLeader := errors.AsType[*node.NotLeaderError](err)
		if !isNotLeader || len(metadata.ValueFromIncomingContext(ctx, forwardedHeader)) > 0 {
			return response, err
		}
		leader := ids.NodeID(0)
		if isFirstAttempt {
			leader = service.guessLeader(log, notLeader.Leader)
		}
		if leader == 0 {
			leader = service.probeLeader(ctx, log)
		}
		if leader != 0 && leader != service.cluster.NodeID() {
			response, canRetry, err := c.forward(ctx, service, leader, isFirstAttempt)
			if err == nil {
				service.leaders.store(log.ID, leader)
			}
			if !canRetry {
				return response, err
			}
		}
		select {
		case <-ctx.Done():
			return response, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT, "no leader of log %q answered before the deadline", log.Name)
		case <-time.After(retryDelay):
		}
	}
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

// forward sends the call to the presumed leader. canRetry reports that it failed and may be sent again.
func (c leaderCall[Response]) forward(ctx context.Context, service *logService, leader ids.NodeID, isFirstAttempt bool) (response Response, canRetry bool, err error) {
	connection, err := service.cluster.Connection(leader)
	if err != nil {
		return response, true, err
	}
	if isFirstAttempt && !c.isWrite {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, firstReadTimeout)
		defer cancel()
	}
	ctx = security.ForwardToken(ctx)
	// gRPC fills recipient only if it opened a stream, so an empty address proves that nothing was sent.
	var recipient peer.Peer
	response, err = c.callRemote(metadata.AppendToOutgoingContext(ctx, forwardedHeader, "1"), weirv1.NewLogServiceClient(connection),
		grpc.Peer(&recipient), grpc.WaitForReady(false), grpc.MaxCallRecvMsgSize(weirv1.MaxMessageBytes))
	if err == nil {
		return response, false, nil
	}
	switch apiError := weirv1.ExtractError(err); apiError.GetCode() {
	case weirv1.ErrorCode_ERROR_CODE_NOT_LEADER, weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE:
		return response, true, apiError
	case weirv1.ErrorCode_ERROR_CODE_TIMEOUT:
		return response, !c.isWrite, apiError
	case weirv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		return response, !c.isWrite || recipient.Addr == nil, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_TIMEOUT,
			"outcome unknown: the call was forwarded to node %s, which did not answer: %v", service.cluster.Catalog().NodeName(leader), err)
	default:
		return response, false, apiError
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
