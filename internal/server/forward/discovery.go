package forward

import (
	"context"
	"fmt"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// leaderCheckInterval is how long a forwarded call waits for its answer before it looks for a new leader.
	leaderCheckInterval = 100 * time.Millisecond
	// overloadedSilence replaces it as the silence of a stream whose leader has reported an overload.
	overloadedSilence = 600 * time.Millisecond
	// A probe asks each replica every probeInterval, for up to probeTimeout.
	probeInterval = 25 * time.Millisecond
	probeTimeout  = 200 * time.Millisecond
)

// waitForNewLeader returns once a node other than oldLeader leads log, or ctx ends. It probes only while stream, which may be
// nil, is silent or the local replica does not follow oldLeader. Probes for each log that a busy leader has delayed would add
// to the load that delays them.
func (f *Forwarder) waitForNewLeader(ctx context.Context, log *catalog.Log, oldLeader ids.NodeID, stream *appendStream) {
	hasLocalReplica := log.ReplicaOn(f.config.Cluster.NodeID()) != 0
	for leader := ids.NodeID(0); leader == 0 && ctx.Err() == nil; {
		if stream.isResponding() && (!hasLocalReplica || f.config.GetLocalLeader(log.ID) == oldLeader) {
			timer.Wait(ctx, leaderCheckInterval)
		} else {
			leader = f.probeLeader(ctx, log, oldLeader)
		}
	}
}

// guessLeader returns the leader that the local replica knows or, if the log has no replica here, the
// one that answered recently. It returns 0 if there is neither.
func (f *Forwarder) guessLeader(log *catalog.Log, localHint ids.NodeID) ids.NodeID {
	if localHint != 0 || log.ReplicaOn(f.config.Cluster.NodeID()) != 0 {
		return localHint
	}
	return f.leaders.load(log.ID)
}

// probeLeader returns the first node other than excluded that names itself as the leader of log, or 0. Unlike sending
// the call to each replica in turn, it never loses a write in a frozen node. Concurrent calls share one probe.
func (f *Forwarder) probeLeader(ctx context.Context, log *catalog.Log, excluded ids.NodeID) ids.NodeID {
	results := f.probes.DoChan(fmt.Sprint(uint64(log.ID), uint64(excluded)), func() (any, error) {
		return f.pollReplicas(log, excluded), nil
	})
	select {
	case result := <-results:
		return result.Val.(ids.NodeID)
	case <-ctx.Done():
		return 0
	}
}

// pollReplicas polls each replica by itself, so that a frozen one delays no other's answer.
func (f *Forwarder) pollReplicas(log *catalog.Log, excluded ids.NodeID) ids.NodeID {
	ctx, cancel := context.WithTimeout(context.Background(), f.config.Cluster.ExtendTimeout(probeTimeout))
	defer cancel()
	leaders := make(chan ids.NodeID, len(log.Voters)+len(log.Retiring))
	for replica := range log.Replicas() {
		if replica.Node() == excluded {
			continue
		}
		go func() {
			for !f.isLeaderOf(ctx, replica.Node(), log) {
				if !timer.Wait(ctx, probeInterval) {
					return
				}
			}
			leaders <- replica.Node()
		}()
	}
	select {
	case leader := <-leaders:
		f.leaders.store(log.ID, leader)
		return leader
	case <-ctx.Done():
		return 0
	}
}

// isLeaderOf reports whether a node answers that it leads log.
func (f *Forwarder) isLeaderOf(ctx context.Context, id ids.NodeID, log *catalog.Log) bool {
	if id == f.config.Cluster.NodeID() {
		return f.config.GetLocalLeader(log.ID) == id
	}
	candidate := f.config.Cluster.Catalog().Node(id)
	if candidate == nil {
		return false
	}
	connection, err := f.config.Cluster.SelectConnection(id)
	if err != nil {
		return false
	}
	request := &weirv1.GetRoutesRequest{Logs: []string{log.Name}}
	response, err := weirv1.NewLogServiceClient(connection).GetRoutes(ctx, request)
	return err == nil && len(response.Routes) == 1 && response.Routes[0].LogId == uint64(log.ID) &&
		response.Routes[0].LeaderAddress == candidate.Address
}
