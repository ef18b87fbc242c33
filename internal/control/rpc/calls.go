package rpc

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// A call to many nodes starts CallsPerBurst calls every BurstInterval. Starting all at once would stall the
	// caller's own logs, and time out calls to healthy nodes. A limit on concurrency would let dead nodes delay the
	// rest.
	CallsPerBurst = 16
	BurstInterval = 16 * time.Millisecond
)

// CallNodes runs call for each node concurrently, each with the given timeout, and returns the results of
// the calls that succeeded and the errors of the others.
func CallNodes[Result any](ctx context.Context, nodes []ids.NodeID, timeout time.Duration,
	call func(context.Context, ids.NodeID) (Result, error),
) (map[ids.NodeID]Result, map[ids.NodeID]error) {
	results := map[ids.NodeID]Result{}
	errs := map[ids.NodeID]error{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for index, id := range nodes {
		if index > 0 && index%CallsPerBurst == 0 {
			timer.Wait(ctx, BurstInterval)
		}
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			result, err := call(ctx, id)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				errs[id] = err
			} else {
				results[id] = result
			}
		})
	}
	group.Wait()
	return results, errs
}

// QueryNode makes a call that changes nothing, and repeats it once if the node seems unavailable. A pooled connection
// from before the node's power loss fails only at its next use.
func QueryNode[Request, Response any](ctx context.Context,
	call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	response, err := call(ctx, request)
	if status.Code(err) == codes.Unavailable {
		return call(ctx, request)
	}
	return response, err
}

// CallClusterService is CallNodes for the ClusterService.
func CallClusterService[Result any](ctx context.Context, dial Dialer, nodes []ids.NodeID, timeout time.Duration,
	call func(context.Context, catalogsync.NodeClient) (Result, error),
) (map[ids.NodeID]Result, map[ids.NodeID]error) {
	return CallNodes(ctx, nodes, timeout, func(ctx context.Context, id ids.NodeID) (result Result, err error) {
		client, err := dial(id)
		if err != nil {
			return result, err
		}
		return call(ctx, client)
	})
}

// Dialer returns the client of a node's ClusterService.
type Dialer func(ids.NodeID) (catalogsync.NodeClient, error)
