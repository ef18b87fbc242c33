package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/flow"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// handoverTimeout is how long a former leader waits for the fate of its proposals, and for how long it
	// names its transferee as the leader.
	handoverTimeout = 100 * time.Millisecond
	// speedCheckInterval spaces a busy leader's checks of its own speed.
	speedCheckInterval = 50 * time.Millisecond
	// slowDuration is how long a leader must stay slow before it hands over. It keeps one slow fsync or
	// checkpoint from moving thousands of logs. It exceeds the 200 ms by which the followers' health may be older than its own.
	slowDuration = 250 * time.Millisecond
	// stallDuration replaces slowDuration while slow fsyncs are the only symptom. Followers commit without the leader's
	// disk, so waiting costs nothing, and disks that stall together seldom resume together.
	stallDuration = time.Second
	// transferInterval is the least time between gaining leadership or trying a transfer, and the next try.
	transferInterval = time.Second
	// drainDuration is how long after all followers were behind in apply the leader's own apply is no
	// reason to hand over. Without it, the node that drains first after a common slowdown gets every log.
	drainDuration = 10 * time.Second
	// diskHoldDuration is the same for slow fsyncs. When all disks are saturated, their delays vary by more than any
	// margin, and a successor needs so long to persist its vote that the transfer ends in an election.
	diskHoldDuration = 3 * time.Second
	// healthierRatio is how many times smaller a successor's backlog must be.
	healthierRatio = 4
)

type leadershipState struct {
	// leader and term are the values at the last Flush. leaderTerm is the term if this replica led, else zero.
	leader           ids.ReplicaID
	term, leaderTerm uint64
	stepDownTime     time.Duration
	// transferTerm is the term in which this replica was asked to take over.
	transferTerm uint64
	transferee   ids.ReplicaID

	speedCheckTime   time.Duration
	isSlow           bool
	slowTime         time.Duration
	nextTransferTime time.Duration
	drainEndTime     time.Duration
	diskHoldEndTime  time.Duration

	// targetVoters is the argument of an unfinished ChangeConfiguration.
	targetVoters []ids.ReplicaID
}

// observeLeadership turns changes of the core's role into events.
func (r *Replica) observeLeadership(now time.Duration) {
	l := &r.leadership
	term, role := r.core.Term(), r.core.Role()
	if term > l.term && term > 1 && term != l.transferTerm && (role == raft.RoleCandidate || role == raft.RoleLeader) {
		r.host.Notify(EventElection)
	}
	l.term = term
	if role != raft.RoleLeader {
		term = 0
	}
	if term != l.leaderTerm {
		if l.leaderTerm != 0 {
			l.stepDownTime = now
		}
		if term != 0 {
			l.transferee, l.nextTransferTime = 0, now+transferInterval
		}
		l.leaderTerm, l.isSlow, l.targetVoters = term, false, nil
		r.maintenance = maintenanceState{}
		r.recovery.throttle = writeThrottle{}
		r.admission.refused = sequencer.RefusalTable[refusal]{}
	}
	if role == raft.RoleLeader {
		l.transferee = r.core.Transferee()
	}
	if leader := r.core.Leader(); leader != l.leader {
		l.leader = leader
		r.host.Notify(EventLeaderChanged)
	}
}

// getLeaderHint returns where a client should go. During a handover that is the transferee, which has not
// yet announced itself.
func (r *Replica) getLeaderHint(now time.Duration) ids.ReplicaID {
	l := &r.leadership
	if leader := r.core.Leader(); leader != 0 || l.leaderTerm == 0 && now >= l.stepDownTime+handoverTimeout {
		return leader
	}
	return l.transferee
}

// isTakingOver reports whether the replica campaigns at its leader's request. That leader already redirects clients here.
func (r *Replica) isTakingOver() bool {
	return r.core.Role() == raft.RoleCandidate && r.core.Term() == r.leadership.transferTerm
}

// CheckHealth lets a leader move away from a degraded node. Busy leaders check by themselves; for the idle
// ones, the host calls it a few times a second while its own flow.Health.IsDegraded.
func (r *Replica) CheckHealth() {
	if r.isLeader() {
		r.checkLeaderSpeed(r.host.Now())
	}
}

// checkLeaderSpeed hands leadership to a clearly healthier follower, before clients see busy.
func (r *Replica) checkLeaderSpeed(now time.Duration) {
	l := &r.leadership
	if now < l.speedCheckTime {
		if l.isSlow {
			r.scheduleTick(l.speedCheckTime)
		}
		return
	}
	l.speedCheckTime = now + speedCheckInterval
	r.updateThrottle(now)
	health := r.getLocalHealth()
	isBacklogged := r.account.Backlog().PercentOf(r.limits.ReplicaBacklog) >= flow.SlowBacklogPercent
	if !isBacklogged && !health.IsDegraded() {
		l.isSlow = false
		return
	}
	if !l.isSlow {
		l.isSlow, l.slowTime = true, now
	}
	if !slices.ContainsFunc(r.getFollowers(), func(f raft.FollowerStatus) bool { return !r.host.GetHealth(f.ID.Node()).HasDiskFault() }) {
		l.diskHoldEndTime = now + diskHoldDuration
	}
	if now >= l.slowTime+r.computeHandoverDelay(health, isBacklogged) {
		if !slices.ContainsFunc(r.getFollowers(), func(f raft.FollowerStatus) bool { return !r.host.GetHealth(f.ID.Node()).IsApplyBehind() }) {
			l.drainEndTime = now + drainDuration
		}
		isHeld := (now < l.diskHoldEndTime || r.isRequired()) && !health.DiskFull && health.FsyncDelay < flow.HungFsyncDelay
		if !isHeld && now >= l.nextTransferTime && r.core.Transferee() == 0 && (health.HasDiskFault() || now >= l.drainEndTime) {
			target := r.selectSuccessor(func(follower *raft.FollowerStatus) bool { return r.isHealthier(follower, health, isBacklogged) })
			if target != 0 && r.TransferLeadership(target) == nil {
				l.nextTransferTime = now + transferInterval
			}
		}
		// With no successor, thousands of slow leaders would otherwise poll at the full rate.
		l.speedCheckTime = now + 4*speedCheckInterval
	}
	r.scheduleTick(l.speedCheckTime)
}

// computeHandoverDelay returns how long the leader must have been slow before it hands over.
func (r *Replica) computeHandoverDelay(health flow.Health, isBacklogged bool) time.Duration {
	switch {
	case health.DiskFull:
		// A full disk is certain, and refuses every append.
		return 0
	case isBacklogged || health.IsApplyBehind() || health.IsLosingPackets() || health.FsyncDelay >= stallDuration ||
		r.pool.UsedBytes(flow.Undurable) >= r.limits.UndurableBytes/2:
		return slowDuration
	}
	return stallDuration
}

// isRequired reports whether the followers that replicate from memory form no quorum without the leader. It would
// then delay the commits just as much as a follower, so handing over gains nothing.
func (r *Replica) isRequired() bool {
	configuration, _ := r.core.Configuration()
	followers := r.getFollowers()
	return !configuration.HasQuorum(func(id ids.ReplicaID) bool {
		return slices.ContainsFunc(followers, func(f raft.FollowerStatus) bool {
			return f.ID == id && f.Reachable && f.State == raft.FollowerReplicating && !r.needsLoad(&f)
		})
	})
}

func (r *Replica) isHealthier(follower *raft.FollowerStatus, local flow.Health, isBacklogged bool) bool {
	limit, last := r.limits.ReplicaBacklog, r.core.LastIndex()
	getPercent := func(after uint64) int { return r.getClientSize(after, last).PercentOf(limit) }
	// Entries before the log's start cannot be measured, but they only add to a follower's backlog.
	if follower.Applied+1 < r.core.FirstIndex() && follower.Health != hintHealthy {
		return false
	}
	peer := r.host.GetHealth(follower.ID.Node())
	if peer.IsClearlyHealthierThan(local) {
		return local.DiskFull || getPercent(follower.Applied) < flow.SlowBacklogPercent
	}
	if !isBacklogged || peer.IsDegraded() {
		return false
	}
	// A healthy follower holds up to a quarter of its limit between checkpoints, so compare what is
	// unapplied. The backlogs themselves tell only when it is the leader's checkpoints that are slow.
	unappliedPercent := getPercent(r.apply.appliedIndex)
	return unappliedPercent >= 100/checkpointDivisor && getPercent(follower.Applied)*healthierRatio <= unappliedPercent ||
		getPercent(follower.Checkpointed)*healthierRatio <= getPercent(r.apply.checkpointIndex)
}

// selectSuccessor returns the eligible voter that is healthiest and furthest ahead, or zero.
func (r *Replica) selectSuccessor(isEligible func(*raft.FollowerStatus) bool) ids.ReplicaID {
	configuration, _ := r.core.Configuration()
	followers := r.getFollowers()
	var best *raft.FollowerStatus
	for i := range followers {
		// Rotating by log position spreads the logs of one node over equally good successors.
		follower := &followers[(uint64(i)+r.core.LastIndex())%uint64(len(followers))]
		if !slices.Contains(configuration.Voters, follower.ID) || !r.isCaughtUp(follower) ||
			r.host.GetHealth(follower.ID.Node()).Unavailable || !isEligible(follower) {
			continue
		}
		if best == nil || follower.Health < best.Health ||
			follower.Health == best.Health && best.Match < r.core.CommitIndex() && follower.Match > best.Match {
			best = follower
		}
	}
	if best == nil {
		return 0
	}
	return best.ID
}

// isCaughtUp reports whether follower can have the whole log within a few round trips.
func (r *Replica) isCaughtUp(follower *raft.FollowerStatus) bool {
	return follower.Reachable && follower.State == raft.FollowerReplicating && !r.needsLoad(follower) &&
		r.getClientSize(follower.Match, r.core.CommitIndex()).Fits(r.limits.ReplicaBacklog.Divide(8))
}

// TransferLeadership starts a transfer to target, or to the best follower if target is zero.
func (r *Replica) TransferLeadership(target ids.ReplicaID) error {
	if !r.isLeader() {
		return ErrNotLeader
	}
	if target == r.id || r.core.Transferee() != 0 && (target == 0 || target == r.core.Transferee()) {
		return nil
	}
	if target == 0 {
		if target = r.selectSuccessor(func(*raft.FollowerStatus) bool { return true }); target == 0 {
			return ErrNoTarget
		}
	}
	if err := r.core.TransferLeadership(r.host.Now(), target); err != nil {
		return fmt.Errorf("%w: target=%v: %w", ErrNoTarget, target, err)
	}
	r.leadership.transferee = target
	r.needsCoreFlush = true
	r.host.Notify(EventLeaderTransfer)
	return nil
}

// ChangeConfiguration makes a leader move towards the given voters: it adds learners, waits until they have
// caught up, and passes through a joint configuration. It is idempotent. The target is forgotten with leadership.
func (r *Replica) ChangeConfiguration(voters []ids.ReplicaID) error {
	if !r.isLeader() {
		return ErrNotLeader
	}
	if _, err := (raft.Configuration{}).Transition(voters, nil); err != nil {
		return err
	}
	r.observeLeadership(r.host.Now())
	r.leadership.targetVoters = slices.Clone(voters)
	return nil
}

// advanceConfiguration proposes the next step towards the target voters, if the last one has committed.
func (r *Replica) advanceConfiguration() {
	target := raft.Configuration{Voters: r.leadership.targetVoters}
	if target.Voters == nil {
		return
	}
	current, index := r.core.Configuration()
	if index > r.core.CommitIndex() || current.IsJoint() {
		return
	}
	if current.Equal(target) {
		r.leadership.targetVoters = nil
		return
	}
	next := raft.Configuration{Voters: current.Voters, Learners: slices.DeleteFunc(slices.Clone(target.Voters), current.IsVoter)}
	if current.Equal(next) {
		followers := r.getFollowers()
		isReady := func(id ids.ReplicaID) bool {
			position := slices.IndexFunc(followers, func(follower raft.FollowerStatus) bool { return follower.ID == id })
			return id == r.id || position >= 0 && followers[position].Match >= index && r.isCaughtUp(&followers[position])
		}
		// A joint configuration whose new voters have no quorum would stop the log.
		if !target.HasQuorum(isReady) || slices.ContainsFunc(next.Learners, func(id ids.ReplicaID) bool { return !isReady(id) }) {
			return
		}
		next = target
	}
	// The core refuses only until its no-op commits or a transfer ends, and both cause another Flush.
	if r.core.ProposeConfiguration(next.Voters, next.Learners) == nil {
		r.needsCoreFlush = true
	}
}
