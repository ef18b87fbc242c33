package replica

import (
	"slices"

	"github.com/saltmarsh/weir/internal/core/raft"
)

// maybeUnblockControlEntries ends the term if a trim or a change of voters waits behind appends that a needed follower refuses,
// because its disk filled while they were on their way. Nothing else would free that disk or replace the follower. It
// accepts them from its reserve once they precede a new leader's first entry.
func (r *Replica) maybeUnblockControlEntries() {
	last := r.core.LastIndex()
	if last == r.core.CommitIndex() || r.core.Entry(last).Kind == raft.EntryClient || !r.core.HasCommittedInTerm() {
		return
	}
	isBlocking := func(follower raft.FollowerStatus) bool {
		return follower.Required && follower.Reachable && follower.State == raft.FollowerReplicating && !hasCredit(&follower) &&
			r.host.GetHealth(follower.ID.Node()).IsDiskFull && r.getClientSize(follower.Match, last).Entries > 0
	}
	if slices.ContainsFunc(r.getFollowers(), isBlocking) {
		r.core.StepDown()
		r.needsCoreFlush = true
	}
}
