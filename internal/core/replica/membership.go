package replica

// This file takes a log from its voters to those of a Target: new replicas catch up as learners, a joint configuration
// exchanges the voters, and the former voters stay learners until the core can release them.

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// maxExchangeDelay is how long a change waits for unhealthy target voters before it gives up a healthy one. A loan replaces
// a dead voter sooner, if the cluster has room.
const maxExchangeDelay = 30 * time.Second

// Target is the membership that the catalog has for a log.
type Target struct {
	Voters []ids.ReplicaID
	// KeepsHolders forbids the release of the other members, because some are expected to vote again.
	KeepsHolders bool
}

// replacesReplica reports whether t has another replica on the node of id. The catalog then no longer lists id.
func (t *Target) replacesReplica(id ids.ReplicaID) bool {
	return slices.ContainsFunc(t.Voters, func(voter ids.ReplicaID) bool { return voter != id && voter.Node() == id.Node() })
}

// membershipState is reset with each term.
type membershipState struct {
	// target is the argument of an unfinished ChangeConfiguration, or the zero value.
	target Target
	// exchangeTime is the end of maxExchangeDelay, or 0.
	exchangeTime time.Duration
}

// ChangeConfiguration makes a leader move towards target. It is idempotent. The target is forgotten with leadership.
func (r *Replica) ChangeConfiguration(target Target) error {
	if !r.isLeader() {
		return ErrNotLeader
	}
	if _, err := (raft.Configuration{}).Transition(target.Voters, nil); err != nil {
		return err
	}
	r.observeLeadership(r.host.Now())
	if !slices.Equal(target.Voters, r.membership.target.Voters) {
		r.membership = membershipState{target: Target{Voters: slices.Clone(target.Voters)}}
	}
	r.membership.target.KeepsHolders = target.KeepsHolders
	return nil
}

// advanceConfiguration proposes the next step towards the target, if the last one has committed.
func (r *Replica) advanceConfiguration(now time.Duration) {
	target := &r.membership.target
	if target.Voters == nil {
		return
	}
	current, index := r.core.Configuration()
	if index > r.core.CommitIndex() || current.IsJoint() {
		return
	}
	hasVoters := (raft.Configuration{Voters: current.Voters}).Equal(raft.Configuration{Voters: target.Voters})
	if hasVoters && (len(current.Learners) == 0 || target.KeepsHolders) {
		r.membership = membershipState{}
		return
	}
	members := raft.Configuration{Voters: current.Members(), Learners: target.Voters}.Members()
	voters := target.Voters
	switch {
	case hasVoters:
		if !r.core.HasHistoryOnAllVoters() {
			return
		}
		members = voters
	case len(members) > len(current.Voters)+len(current.Learners):
		voters = current.Voters
		// Each renewal of a learner adds a member. The core refuses this release too until every voter has the history.
		if len(members) > raft.MaxMembers {
			members = slices.DeleteFunc(members, func(id ids.ReplicaID) bool { return !current.IsVoter(id) && target.replacesReplica(id) })
		}
	case !r.canExchangeVoters(now, current, index):
		return
	}
	learners := slices.DeleteFunc(slices.Clone(members), func(id ids.ReplicaID) bool { return slices.Contains(voters, id) })
	// The core refuses until its no-op commits, a transfer ends or history is reported, and each causes another Flush.
	if r.core.ProposeConfiguration(voters, learners) == nil {
		r.needsCoreFlush = true
	}
}

// canExchangeVoters reports whether the target's voters can take over from those of current, which is at index.
func (r *Replica) canExchangeVoters(now time.Duration, current raft.Configuration, index uint64) bool {
	target := raft.Configuration{Voters: r.membership.target.Voters}
	followers := r.getFollowers()
	isReady := func(id ids.ReplicaID) bool {
		position := slices.IndexFunc(followers, func(follower raft.FollowerStatus) bool { return follower.ID == id })
		return id == r.id || (followers[position].Match >= index && r.isCaughtUp(&followers[position]))
	}
	isUnreadyLearner := func(id ids.ReplicaID) bool { return !current.IsVoter(id) && !isReady(id) }
	// A joint configuration whose new voters have no quorum would stop the log.
	if !target.HasQuorum(isReady) || slices.ContainsFunc(target.Voters, isUnreadyLearner) {
		return false
	}
	isUsable := func(id ids.ReplicaID) bool { return isReady(id) && r.host.GetHealth(id.Node()).State == health.Healthy }
	isUnusable := func(id ids.ReplicaID) bool { return !isUsable(id) }
	isUsableAndRemoved := func(id ids.ReplicaID) bool { return !target.IsVoter(id) && isUsable(id) }
	if !slices.ContainsFunc(target.Voters, isUnusable) || !slices.ContainsFunc(current.Voters, isUsableAndRemoved) {
		return true
	}
	// The joint configuration would need nodes that neither of its halves needs alone.
	if r.membership.exchangeTime == 0 {
		r.membership.exchangeTime = now + maxExchangeDelay
	}
	return now >= r.membership.exchangeTime
}
