package membership

import (
	"context"
	"fmt"
	"sync"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/ids"
)

// maxJoinsPerDelta keeps a delta of nodes with the longest names and addresses under the append size limit.
const maxJoinsPerDelta = 256

// pendingJoin is a join that waits for a catalog change. Its result is set before done is closed.
type pendingJoin struct {
	joiner        catalog.Node
	formerDiskIDs []string
	// maxClusterVersion is the highest that the joiner supports.
	maxClusterVersion ids.ClusterVersion
	acceptsPages      bool
	done              chan struct{}
	response          *clusterv1.JoinResponse
	err               error
}

// joinQueue collects the joins that arrive during one catalog change for the next one.
type joinQueue struct {
	mutex      sync.Mutex
	joins      []*pendingJoin
	isDraining bool
}

// push reports whether the caller must start to drain the queue.
func (q *joinQueue) push(join *pendingJoin) (mustDrain bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.joins = append(q.joins, join)
	mustDrain = !q.isDraining
	q.isDraining = true
	return mustDrain
}

// popBatch ends the draining if it returns nothing.
func (q *joinQueue) popBatch() (batch []*pendingJoin) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(len(q.joins), maxJoinsPerDelta)
	batch = q.joins[:count]
	q.joins = append([]*pendingJoin(nil), q.joins[count:]...)
	q.isDraining = count > 0
	return batch
}

// AdmitNode records a joining node in the catalog. It may do so even after ctx has ended.
func (m *Member) AdmitNode(ctx context.Context, joiner catalog.Node, request *clusterv1.JoinRequest) (*clusterv1.JoinResponse, error) {
	join := &pendingJoin{
		joiner: joiner, formerDiskIDs: request.FormerDiskIds, maxClusterVersion: ids.ClusterVersion(request.MaxClusterVersion),
		acceptsPages: request.AcceptsPages, done: make(chan struct{}),
	}
	if m.joins.push(join) {
		go func() {
			for batch := m.joins.popBatch(); len(batch) > 0; batch = m.joins.popBatch() {
				m.admitBatch(context.WithoutCancel(ctx), batch)
			}
		}()
	}
	select {
	case <-join.done:
		return join.response, join.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (m *Member) admitBatch(ctx context.Context, batch []*pendingJoin) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	state, err := m.config.Client.UpdateCatalog(ctx, func(state *catalog.State) (delta catalog.Delta, _ error) {
		var checks sync.WaitGroup
		for _, join := range batch {
			checks.Go(func() { join.err = m.CheckAbsent(ctx, findPredecessor(state, &join.joiner), join.joiner.Address) })
		}
		checks.Wait()
		former := state
		names := map[string]catalog.Node{}
		for _, join := range batch {
			if join.maxClusterVersion < state.ClusterVersion() {
				join.err = fmt.Errorf(
					"%w: the cluster version is %d, and node %q supports at most %d; upgrade the node",
					catalog.ErrPrecondition, state.ClusterVersion(), join.joiner.Name, join.maxClusterVersion)
			}
			if err := CheckNameReuse(state, &join.joiner, join.formerDiskIDs); err != nil {
				join.err = err
			}
			if other, found := names[join.joiner.Name]; found && other != join.joiner && join.err == nil {
				join.err = fmt.Errorf("%w: another node with the name %q is joining",
					catalogsync.ErrUnavailable, other.Name)
			}
			if join.err == nil {
				nodes := planJoin(state, join.joiner)
				names[join.joiner.Name], delta.PutNodes = join.joiner, append(delta.PutNodes, nodes...)
				state = state.Apply(&catalog.Delta{PutNodes: nodes})
			}
		}
		delta.PutLogs = controller.GrowInternalLogs(former, state.CountStayingNodes())
		return delta, nil
	})
	encodeState := sync.OnceValue(state.Encode)
	for _, join := range batch {
		if join.err == nil && err == nil {
			id := join.joiner.ID
			if recorded := state.NodeByDisk(join.joiner.DiskID); recorded != nil {
				id = recorded.ID
			}
			join.response = &clusterv1.JoinResponse{NodeId: uint32(id)}
			if join.acceptsPages && catalogsync.IsSentInPages(state) {
				join.response.ClusterId = state.ClusterID
				join.response.Position = &clusterv1.CatalogPosition{HistoryId: state.HistoryID(), Version: state.Version}
			} else {
				join.response.State = encodeState()
			}
		} else if join.err == nil {
			join.err = err
		}
		close(join.done)
	}
}

// findPredecessor returns the catalog's entry that a join would change or replace, or nil.
func findPredecessor(state *catalog.State, joiner *catalog.Node) *catalog.Node {
	if recorded := state.NodeByDisk(joiner.DiskID); recorded != nil || joiner.ID != 0 {
		return recorded
	}
	return state.NodeByName(joiner.Name)
}

// planJoin returns the entries to put. A new disk with the name of another node replaces that node.
func planJoin(state *catalog.State, joiner catalog.Node) []catalog.Node {
	predecessor := findPredecessor(state, &joiner)
	switch {
	case predecessor == nil && joiner.ID != 0:
		return nil // The node was removed, which it learns from the state.
	case predecessor == nil:
		joiner.ID = state.NextNodeID
		joiner.State = catalog.NodeActive
		return []catalog.Node{joiner}
	case predecessor.DiskID != joiner.DiskID:
		replaced := *predecessor
		replaced.State, joiner.ID, joiner.State = catalog.NodeReplaced, state.NextNodeID, predecessor.State
		return []catalog.Node{replaced, joiner}
	case IsCurrentEntry(predecessor, &joiner):
		return nil
	}
	joiner.ID = predecessor.ID
	joiner.State = predecessor.State
	return []catalog.Node{joiner}
}

// CheckAbsent fails if recorded, which may be nil, still runs at an address other than joinerAddress.
func (m *Member) CheckAbsent(ctx context.Context, recorded *catalog.Node, joinerAddress string) error {
	if recorded == nil || recorded.Address == joinerAddress {
		return ctx.Err()
	}
	// The recorded address may be another name of joinerAddress.
	if other := m.IdentifyNode(ctx, recorded.Address); other.GetDiskId() == recorded.DiskID &&
		other.GetAddress() != joinerAddress {
		return fmt.Errorf("node name %q %w: a running node at %s has it",
			recorded.Name, catalog.ErrAlreadyExists, recorded.Address)
	}
	// A check that was cut short proves nothing.
	return ctx.Err()
}

// IsCurrentEntry reports whether recorded has all that a join would store about actual.
func IsCurrentEntry(recorded, actual *catalog.Node) bool {
	return HasSameAttributes(recorded, actual) && recorded.MemoryLimitBytes == actual.MemoryLimitBytes &&
		recorded.KafkaAddress == actual.KafkaAddress
}

// HasSameAttributes compares the zones and addresses of a and b.
func HasSameAttributes(a, b *catalog.Node) bool {
	return a.Zone == b.Zone && a.Address == b.Address && a.PeerAddress == b.PeerAddress &&
		a.HTTPAddress == b.HTTPAddress
}
