package replica

import (
	"slices"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// maybeUnblockControlEntries ends the term if a trim or a change of voters waits behind appends that followers refuse, because their
// disks filled while those were on their way, and the others are no quorum. Nothing else would free those disks or replace the
// followers. They accept the appends from their reserves once those precede a new leader's first entry.
func (r *Replica) maybeUnblockControlEntries() {
	commit, last := r.core.CommitIndex(), r.core.LastIndex()
	if last == commit || r.getClientSize(commit, last).Entries == int64(last-commit) || !r.core.HasCommittedInTerm() {
		return
	}
	followers := r.getFollowers()
	isReplicating := func(follower *raft.FollowerStatus) bool {
		return follower.Reachable && follower.State == raft.FollowerReplicating
	}
	isBlocked := func(follower raft.FollowerStatus) bool {
		return isReplicating(&follower) && !hasCredit(&follower) && r.host.GetHealth(follower.ID.Node()).IsDiskFull &&
			r.getClientSize(follower.Match, last).Entries > 0
	}
	configuration, _ := r.core.Configuration()
	if !slices.ContainsFunc(followers, func(follower raft.FollowerStatus) bool {
		return isBlocked(follower) && configuration.IsVoter(follower.ID)
	}) {
		return
	}
	canAcknowledge := func(id ids.ReplicaID) bool {
		return id == r.id || slices.ContainsFunc(followers, func(follower raft.FollowerStatus) bool {
			return follower.ID == id && isReplicating(&follower) && !isBlocked(follower)
		})
	}
	if !configuration.HasQuorum(canAcknowledge) {
		r.core.StepDown()
		r.needsCoreFlush = true
	}
}
