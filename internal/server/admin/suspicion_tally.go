package admin

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

var errSuspectedByAll = errors.New("it is silent, and its peers suspect it")

// suspicionTally has the answers of a running survey, so that it waits only half of its timeout for a node that is down.
// It is goroutine-safe.
type suspicionTally struct {
	state *catalog.State
	// queryAgain asks a node for its status, without its replicas of user logs.
	queryAgain func(context.Context, ids.NodeID) (*weirv1.GetNodeStatusResponse, error)

	mutex sync.Mutex
	// suspectedNames has the NodeStatus.SuspectedNodes of each node that has answered.
	suspectedNames map[ids.NodeID][]string
}

func (t *suspicionTally) findSuspectedNames(node ids.NodeID) (names []string, hasAnswered bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	names, hasAnswered = t.suspectedNames[node]
	return names, hasAnswered
}

func (t *suspicionTally) recordAnswer(node ids.NodeID, response *weirv1.GetNodeStatusResponse) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.suspectedNames[node] = response.Status.GetSuspectedNodes()
}

// isSuspectedByAll reports whether a peer of node has answered, and each that has suspects it. It asks those again that did not,
// because their answer may precede the failure, or their first heartbeats to node.
func (t *suspicionTally) isSuspectedByAll(ctx context.Context, node ids.NodeID) (isSuspected bool) {
	name := t.state.NodeName(node)
	for _, peer := range slices.Sorted(maps.Keys(t.state.ListPeers(node))) {
		names, hasAnswered := t.findSuspectedNames(peer)
		if hasAnswered && !slices.Contains(names, name) {
			response, err := t.queryAgain(ctx, peer)
			if err != nil || !slices.Contains(response.Status.GetSuspectedNodes(), name) {
				return false
			}
			t.recordAnswer(peer, response)
		}
		isSuspected = isSuspected || hasAnswered
	}
	return isSuspected
}

// callNode runs call, which asks node for its status. ctx must have a deadline.
func (t *suspicionTally) callNode(ctx context.Context, node ids.NodeID, call statusCall) (*weirv1.GetNodeStatusResponse, error) {
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	check := time.AfterFunc(time.Until(deadline)/2, func() {
		if t.isSuspectedByAll(ctx, node) {
			cancel(errSuspectedByAll)
		}
	})
	defer check.Stop()
	response, err := call(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errSuspectedByAll) {
		return nil, errSuspectedByAll
	}
	if err == nil {
		t.recordAnswer(node, response)
	}
	return response, err
}
