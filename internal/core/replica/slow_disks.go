package replica

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// observeSlowDisks finds out whether a leader's commits wait for a degraded disk. If that is its own, the WAL's rate limits
// its credit like that of a follower. The node's admission learns the delay in either case.
func (r *Replica) observeSlowDisks() {
	followers := r.getFollowers()
	localDelay := r.getDegradedDelay(r.id)
	lowestDelay := localDelay
	for i := range followers {
		if delay := r.getDegradedDelay(followers[i].ID); delay > 0 && (lowestDelay == 0 || delay < lowestDelay) {
			lowestDelay = delay
		}
	}
	r.credit.isNeeded = false
	if lowestDelay == 0 {
		return
	}
	configuration, _ := r.core.Configuration()
	commit := r.core.CommitIndex()
	hasFastQuorum := configuration.HasQuorum(func(id ids.ReplicaID) bool {
		return r.getDegradedDelay(id) == 0 && (id == r.id || slices.ContainsFunc(followers, func(f raft.FollowerStatus) bool {
			return f.ID == id && f.Reachable && f.State == raft.FollowerReplicating && f.Match >= commit
		}))
	})
	if hasFastQuorum {
		return
	}
	r.credit.isNeeded = localDelay > 0
	// A disk that hangs commits nothing, so admitting more would only cause more timeouts.
	if lowestDelay < stepDownStallDuration {
		r.pool.ReportQuorumDelay(lowestDelay)
	}
}

// getDegradedDelay returns the duration of an fsync on the node of id if that has degraded it, and otherwise 0.
func (r *Replica) getDegradedDelay(id ids.ReplicaID) time.Duration {
	if report := r.host.GetHealth(id.Node()); report.Cause == health.CauseFsync {
		return report.FsyncDelay
	}
	return 0
}
