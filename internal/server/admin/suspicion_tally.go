package admin

import (
	"context"
	"errors"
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

	mutex sync.Mutex
	// suspectedNames has the NodeStatus.SuspectedNodes of each node that has answered.
	suspectedNames map[ids.NodeID][]string
}

// isSuspectedByAll reports whether a peer of node has answered, and each that has suspects it.
func (t *suspicionTally) isSuspectedByAll(node ids.NodeID) (isSuspected bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for peer := range t.state.ListPeers(node) {
		if names, hasAnswered := t.suspectedNames[peer]; hasAnswered {
			isSuspected = slices.Contains(names, t.state.NodeName(node))
			if !isSuspected {
				return false
			}
		}
	}
	return isSuspected
}

// callNode runs call, which asks node for its status. ctx must have a deadline.
func (t *suspicionTally) callNode(ctx context.Context, node ids.NodeID, call statusCall) (*weirv1.GetNodeStatusResponse, error) {
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	check := time.AfterFunc(time.Until(deadline)/2, func() {
		if t.isSuspectedByAll(node) {
			cancel(errSuspectedByAll)
		}
	})
	defer check.Stop()
	response, err := call(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errSuspectedByAll) {
		return nil, errSuspectedByAll
	}
	if err == nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.suspectedNames[node] = response.Status.GetSuspectedNodes()
	}
	return response, err
}
