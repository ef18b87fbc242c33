package cluster

// This file finds the nodes that can take new logs. A creation calls only the nodes that it places replicas on, so its
// duration depends neither on the size of the cluster nor on nodes that are known to be silent.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// New logs avoid a node that does not answer within minProbeTimeout plus probeTimeoutPerLog for each of them.
	// The more there are, the worse it is to mistake a busy node for a dead one, whose share the others then get.
	minProbeTimeout    = 500 * time.Millisecond
	probeTimeoutPerLog = time.Millisecond
	maxProbeTimeout    = 15 * time.Second
	// minReturnWait replaces minProbeTimeout for a node that did not answer its last probe.
	minReturnWait = 20 * time.Millisecond
)

// silentHosts has the nodes that did not answer their last probe. The zero value is empty. It is goroutine-safe.
type silentHosts struct {
	mutex sync.Mutex
	nodes map[ids.NodeID]bool
	// probeDone is nil unless they are being probed again, and is closed when that ends.
	probeDone chan struct{}
}

func (h *silentHosts) listNodes() []ids.NodeID {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Sorted(maps.Keys(h.nodes))
}

func (h *silentHosts) setSilent(node ids.NodeID, isSilent bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.nodes == nil {
		h.nodes = map[ids.NodeID]bool{}
	}
	if isSilent {
		h.nodes[node] = true
	} else {
		delete(h.nodes, node)
	}
}

// probeSilentHosts starts a probe of the silent hosts unless one is running. It returns a channel that is closed at its end.
func (c *Cluster) probeSilentHosts() <-chan struct{} {
	h := &c.silentHosts
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.probeDone != nil {
		return h.probeDone
	}
	done := make(chan struct{})
	h.probeDone = done
	go func() {
		_, _ = rpc.CallNodes(context.Background(), h.listNodes(), c.ExtendTimeout(minProbeTimeout), func(ctx context.Context, id ids.NodeID) (bool, error) {
			if c.Catalog().Node(id) == nil || c.ProbeNodes(ctx, []ids.NodeID{id}, minProbeTimeout)[id] {
				h.setSilent(id, false)
			}
			return true, nil
		})
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.probeDone = nil
		close(done)
	}()
	return done
}

// HostProbe holds what one creation of logs knows of the nodes. One goroutine owns it.
type HostProbe struct {
	cluster *Cluster
	timeout time.Duration
	// isProbed has the nodes that this creation has called. The others are presumed to be as at their last probe.
	isProbed, isUnusable map[ids.NodeID]bool
	// Suspecting has the probed nodes that would suspect a new replica.
	Suspecting map[ids.NodeID]bool
}

// StartHostProbe returns the HostProbe for a creation of logCount logs, once the silent hosts have had time to answer.
func (c *Cluster) StartHostProbe(ctx context.Context, logCount int) *HostProbe {
	extraTimeout := min(time.Duration(logCount)*probeTimeoutPerLog, maxProbeTimeout-minProbeTimeout)
	p := &HostProbe{
		cluster: c, timeout: minProbeTimeout + extraTimeout,
		isProbed: map[ids.NodeID]bool{}, isUnusable: map[ids.NodeID]bool{}, Suspecting: map[ids.NodeID]bool{},
	}
	// A probe that began before a node's return may miss it, so a second one follows if there is time.
	waitCtx, cancel := context.WithTimeout(ctx, minReturnWait+extraTimeout)
	defer cancel()
	for range 2 {
		if len(c.silentHosts.listNodes()) > 0 && waitCtx.Err() == nil {
			select {
			case <-c.probeSilentHosts():
			case <-waitCtx.Done():
			}
		}
	}
	for _, id := range c.silentHosts.listNodes() {
		p.isUnusable[id] = true
	}
	return p
}

// IsUsable reports whether node is known or presumed to answer, to have room for a new replica, and to trust it.
func (p *HostProbe) IsUsable(node ids.NodeID) bool { return !p.isUnusable[node] }

// ConfirmHosts probes those of hosts that p has not probed, and reports whether that has left IsUsable unchanged.
// Otherwise it probes all nodes, because a zone may be lost.
func (p *HostProbe) ConfirmHosts(ctx context.Context, hosts []ids.NodeID) bool {
	if p.probeNodes(ctx, hosts) {
		return true
	}
	p.probeNodes(ctx, p.cluster.Catalog().NodeIDs())
	return false
}

// probeNodes waits for up to catalogsync.AttemptTimeout until none of the unprobed nodes would suspect a new replica.
func (p *HostProbe) probeNodes(ctx context.Context, nodes []ids.NodeID) (isUnchanged bool) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(id ids.NodeID) bool { return p.isProbed[id] })
	identities := p.cluster.identifyNodes(ctx, nodes, p.timeout)
	waitCtx, cancel := context.WithTimeout(ctx, catalogsync.AttemptTimeout)
	defer cancel()
	for {
		suspecting := slices.DeleteFunc(slices.Clone(nodes), func(id ids.NodeID) bool { return !identities[id].GetSuspectsNewReplicas() })
		if len(suspecting) == 0 || !timer.Wait(waitCtx, catalogsync.RetryDelay) {
			break
		}
		maps.Copy(identities, p.cluster.identifyNodes(waitCtx, suspecting, p.timeout))
	}
	isUnchanged = true
	for _, id := range nodes {
		isSilent, isSuspecting := identities[id] == nil, identities[id].GetSuspectsNewReplicas()
		isUnusable := isSilent || isSuspecting || identities[id].GetLacksDiskRoom()
		isUnchanged = isUnchanged && p.isUnusable[id] == isUnusable
		p.isProbed[id], p.isUnusable[id], p.Suspecting[id] = true, isUnusable, isSuspecting
		if ctx.Err() == nil {
			p.cluster.silentHosts.setSilent(id, isSilent)
		}
	}
	return isUnchanged
}
