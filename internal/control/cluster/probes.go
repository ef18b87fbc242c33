package cluster

import (
	"context"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
)

// returnProbe finds the unreachable nodes that answer again. It spans rounds, because a repair takes many rounds, and
// each would otherwise wait for the timeout of the lost nodes. One goroutine owns it.
type returnProbe struct {
	// result is nil unless a probe is running or its result is unread.
	result chan map[ids.NodeID]bool
}

// findReturnedNodes starts a probe of nodes unless one is running. It returns nil if that does not end at once.
func (p *returnProbe) findReturnedNodes(ctx context.Context, c *Cluster, nodes []ids.NodeID) map[ids.NodeID]bool {
	if len(nodes) == 0 {
		return nil
	}
	if p.result == nil {
		result := make(chan map[ids.NodeID]bool, 1)
		p.result = result
		go func() { result <- c.ProbeNodes(ctx, nodes, catalogsync.AttemptTimeout) }()
	}
	select {
	case returned := <-p.result:
		p.result = nil
		return returned
	case <-time.After(minRoundInterval):
		return nil
	}
}
