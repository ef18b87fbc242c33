package admin

// This file asks one node for its status. The pooled connection alone does not tell whether the node is reachable: its
// backoff outlasts an outage by seconds, during which the node already replicates.

import (
	"context"
	"errors"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
)

// errNoFallback is the result of a fallback that does not apply. callWithFallbacks never returns it.
var errNoFallback = errors.New("the fallback does not apply to this node")

type statusCall = func(context.Context) (*weirv1.GetNodeStatusResponse, error)

// callGetNodeStatus calls the node id on its pooled connection. It falls back to a new connection if the node answers
// heartbeats, and to otherFallbacks. ctx must have a deadline.
func (s *Service) callGetNodeStatus(
	ctx context.Context, id ids.NodeID, request *weirv1.GetNodeStatusRequest, otherFallbacks ...statusCall,
) (*weirv1.GetNodeStatusResponse, error) {
	callPooledConnection := func(ctx context.Context) (*weirv1.GetNodeStatusResponse, error) {
		client, err := s.dialNode(id)
		if err != nil {
			return nil, err
		}
		return rpc.QueryNode(ctx, client.GetNodeStatus, request)
	}
	callNewConnection := func(ctx context.Context) (*weirv1.GetNodeStatusResponse, error) {
		if local := s.cluster.Node(); local == nil || !local.IsPeerAlive(id) {
			return nil, errNoFallback
		}
		connection, err := s.cluster.DialNewConnection(id)
		if err != nil {
			return nil, err
		}
		defer connection.Close()
		return weirv1.NewAdminServiceClient(connection).GetNodeStatus(ctx, request)
	}
	return callWithFallbacks(ctx, callPooledConnection, append([]statusCall{callNewConnection}, otherFallbacks...))
}

// callWithFallbacks starts all fallbacks once primary has failed or has used half of the time until the deadline of
// ctx. It returns the first response, or the error of primary if every call fails.
func callWithFallbacks(
	ctx context.Context, primary statusCall, fallbacks []statusCall,
) (*weirv1.GetNodeStatusResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	deadline, _ := ctx.Deadline()
	delay, endDelay := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer endDelay()
	defer cancel() // It precedes endDelay, so that no fallback starts after a response.
	// Each call sends one value, which is nil after a failure.
	responses := make(chan *weirv1.GetNodeStatusResponse, 1+len(fallbacks))
	var primaryErr error
	go func() {
		var response *weirv1.GetNodeStatusResponse
		response, primaryErr = primary(ctx)
		responses <- response
		if response == nil {
			endDelay()
		}
	}()
	for _, fallback := range fallbacks {
		go func() {
			var response *weirv1.GetNodeStatusResponse
			<-delay.Done()
			if ctx.Err() == nil {
				response, _ = fallback(ctx)
			}
			responses <- response
		}()
	}
	for range cap(responses) {
		if response := <-responses; response != nil {
			return response, nil
		}
	}
	return nil, primaryErr
}
