package server

import (
	"context"
	"time"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/forward"
)

const (
	defaultReadTimeout = 5 * time.Second
	// maxUnaryCalls bounds the calls that wait for a leader, a commit or a read at one time.
	maxUnaryCalls = 8192
)

func (s *logService) newForwarder(stopped <-chan struct{}) *forward.Forwarder {
	return forward.New(forward.Config{
		Cluster: s.cluster,
		Codec:   forwardCodec{},
		Stopped: stopped,
		ResolveLog: func(ctx context.Context, name string) (*catalog.Log, error) {
			_, log, err := s.resolveLog(ctx, name)
			return log, err
		},
		GetLocalLeader: s.getLocalLeader,
	})
}

// getLocalLeader returns the leader that this node's replica of log knows, or 0.
func (s *logService) getLocalLeader(log ids.LogID) ids.NodeID {
	if localNode := s.localNode(); localNode != nil {
		return localNode.Leader(log)
	}
	return 0
}

func (s *logService) isSuspected(peer ids.NodeID) bool {
	localNode := s.localNode()
	return localNode != nil && localNode.GetSuspicionDuration(peer) > 0
}

// beginUnaryCall admits a call and gives it a deadline if it has none. Unless it fails, the caller must call endCall.
func (s *logService) beginUnaryCall(
	ctx context.Context, defaultTimeout time.Duration,
) (callContext context.Context, endCall func(), err error) {
	callCount := s.unaryCallCount.Add(1)
	if callCount > maxUnaryCalls {
		s.unaryCallCount.Add(-1)
		return nil, nil, newBusyError("the node is serving %d unary calls, which is its limit", maxUnaryCalls)
	}
	cancel := func() {}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		ctx, cancel = context.WithTimeout(ctx, defaultTimeout)
	}
	return ctx, func() {
		cancel()
		s.unaryCallCount.Add(-1)
	}, nil
}

// newLeaderCall returns a call that callLocal serves on this node, and that method sends to another.
func newLeaderCall[Request interface{ GetLog() string }, Response any](
	s *logService,
	method func(weirv1.LogServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request,
	callLocal func(context.Context, Node, ids.LogID) (Response, error),
) forward.Call[Response] {
	return forward.Call[Response]{
		LogName: request.GetLog(),
		CallLocal: func(ctx context.Context, log ids.LogID) (response Response, err error) {
			localNode := s.localNode()
			if localNode == nil {
				return response, errNotMember
			}
			return callLocal(ctx, localNode, log)
		},
		CallRemote: func(ctx context.Context, client weirv1.LogServiceClient, options ...grpc.CallOption) (Response, error) {
			return method(client, ctx, request, options...)
		},
	}
}

// readFromLeader serves a unary call that has no effect.
func readFromLeader[Response any](
	ctx context.Context, s *logService, call forward.Call[Response],
) (response Response, err error) {
	ctx, endCall, err := s.beginUnaryCall(ctx, defaultReadTimeout)
	if err != nil {
		return response, err
	}
	defer endCall()
	return forward.Read(ctx, s.forwarder, call)
}
