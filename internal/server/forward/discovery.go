package forward

import (
	"context"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/pace"
)

const (
	// leaderCheckInterval is how often a forwarded call that has no answer looks for a new leader.
	leaderCheckInterval = 100 * time.Millisecond
	probeTimeout        = 200 * time.Millisecond
)

// waitForNewLeader returns once a node other than oldLeader leads log, or ctx ends.
func (f *Forwarder) waitForNewLeader(ctx context.Context, log *catalog.Log, oldLeader ids.NodeID) {
	for {
		leader := f.guessLeader(log, f.config.GetLocalLeader(log.ID))
		if leader != oldLeader && leader != f.config.Cluster.NodeID() {
			leader = f.probeLeader(ctx, log)
		}
		if leader != 0 && leader != oldLeader {
			return
		}
		if !pace.Wait(ctx, leaderCheckInterval) {
			return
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

// probeLeader asks every replica of log at once, and returns the first node that names itself as the
// leader, or 0. Unlike sending the call to each replica in turn, it never loses a write in a frozen node.
func (f *Forwarder) probeLeader(ctx context.Context, log *catalog.Log) ids.NodeID {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	answers := make(chan ids.NodeID, len(log.Voters)+len(log.Retiring))
	for replica := range log.Replicas() {
		go func() {
			if f.isLeaderOf(ctx, replica.Node(), log) {
				answers <- replica.Node()
			} else {
				answers <- 0
			}
		}()
	}
	for range cap(answers) {
		if leader := <-answers; leader != 0 {
			f.leaders.store(log.ID, leader)
			return leader
		}
	}
	return 0
}

// isLeaderOf reports whether another node answers that it leads log.
func (f *Forwarder) isLeaderOf(ctx context.Context, id ids.NodeID, log *catalog.Log) bool {
	candidate := f.config.Cluster.Catalog().Node(id)
	if candidate == nil || id == f.config.Cluster.NodeID() {
		return false
	}
	connection, err := f.config.Cluster.Connection(id)
	if err != nil {
		return false
	}
	request := &weirv1.GetRoutesRequest{Logs: []string{log.Name}}
	response, err := weirv1.NewLogServiceClient(connection).GetRoutes(ctx, request)
	return err == nil && len(response.Routes) == 1 && response.Routes[0].LeaderAddress == candidate.Address
}
