package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// handoverTimeout is how long a former leader waits for the fate of its proposals, and for how long it
	// names its transferee as the leader.
	handoverTimeout = 100 * time.Millisecond
	// handoverRoundTrips is what a transfer takes: the last commit, the request, the vote and the successor's first commit.
	handoverRoundTrips = 4
	// speedCheckInterval spaces a busy leader's checks of its own speed.
	speedCheckInterval = 50 * time.Millisecond
	// slowBacklogPercent is the part of its backlog limit past which a leader looks for a successor.
	slowBacklogPercent = 50
	// backlogDuration is how long that must last, so that one slow checkpoint moves no log.
	backlogDuration = 250 * time.Millisecond
	// transferInterval is the least time between gaining leadership or trying a transfer, and the next try.
	transferInterval = time.Second
	// healthierRatio is how many times smaller a successor's backlog must be.
	healthierRatio = 4
)

type leadershipState struct {
	// leader and term are the values at the last Flush. leaderTerm is the term if this replica led, else zero.
	leader           ids.ReplicaID
	term, leaderTerm uint64
	// handoverDeadline is when the last step-down's handoverTimeout ends.
	handoverDeadline time.Duration
	// transferTerm is the term in which this replica was asked to take over.
	transferTerm uint64
	transferee   ids.ReplicaID

	speedCheckTime time.Duration
	// backlogTime is when isBacklogged became true.
	isBacklogged     bool
	backlogTime      time.Duration
	nextTransferTime time.Duration
	// standbyEndTime is when a follower that was on standby must have returned, if it is needed.
	standbyEndTime time.Duration
	// imports belongs to the current term.
	imports map[ids.ReplicaID]importHistory
}

// observeLeadership turns changes of the core's role into events.
func (r *Replica) observeLeadership(now time.Duration) {
	l := &r.leadership
	term := r.core.Term()
	role := r.core.Role()
	if term > l.term && term > 1 && term != l.transferTerm && (role == raft.RoleCandidate || role == raft.RoleLeader) {
		r.host.Notify(EventElection)
	}
	l.term = term
	if role != raft.RoleLeader {
		term = 0
	}
	if term != l.leaderTerm {
		if l.leaderTerm != 0 {
			l.handoverDeadline = now + handoverTimeout + r.computeHandoverDelay()
		}
		if term != 0 {
			l.transferee = 0
			l.nextTransferTime = now + transferInterval
		}
		l.leaderTerm = term
		l.isBacklogged = false
		l.imports = nil
		r.membership = membershipState{}
		r.maintenance = maintenanceState{termStartTime: now, termStartIndex: r.core.LastIndex(), windowStartTime: now}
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
	if leader := r.core.Leader(); leader != 0 || (l.leaderTerm == 0 && now >= l.handoverDeadline) {
		return leader
	}
	return l.transferee
}

// computeHandoverDelay returns the time that a transfer spends in the network.
func (r *Replica) computeHandoverDelay() time.Duration {
	return handoverRoundTrips * r.core.ComputeDistance()
}

// isTakingOver reports whether the replica campaigns at its leader's request. That leader already redirects clients
// here.
func (r *Replica) isTakingOver() bool {
	return r.core.Role() == raft.RoleCandidate && r.core.Term() == r.leadership.transferTerm
}

// isLeaderChanging reports whether a leader is handing over, or has just been elected and waits for its first commit.
func (r *Replica) isLeaderChanging(now time.Duration) bool {
	return r.core.Transferee() != 0 || r.awaitsFirstResponse(now) ||
		(!r.core.HasCommittedInTerm() && r.stall.findCause(now, reportedStallDuration) == "")
}

// awaitsFirstResponse reports whether a new leader does not know the credit of a follower yet. One with slow fsyncs
// answers long after the first commit, which may have used a predecessor that has stopped since.
func (r *Replica) awaitsFirstResponse(now time.Duration) bool {
	return now < r.maintenance.termStartTime+reportedStallDuration &&
		slices.ContainsFunc(r.getFollowers(), func(f raft.FollowerStatus) bool {
			return f.Reachable && f.State == raft.FollowerReplicating && f.Match == 0
		})
}

func (r *Replica) isBacklogged() bool {
	return r.account.Backlog().PercentOf(r.limits.ReplicaBacklog) >= slowBacklogPercent
}

// checkLeaderSpeed hands over if the node is degraded or this log's apply is behind, before clients see busy.
func (r *Replica) checkLeaderSpeed(now time.Duration) {
	l := &r.leadership
	if now >= l.speedCheckTime {
		l.speedCheckTime = now + speedCheckInterval
		r.updateThrottle(now)
		r.observeSlowDisks()
		r.countImports()
		r.observeStandbys(now)
		if !l.isBacklogged {
			l.backlogTime = now
		}
		l.isBacklogged = r.isBacklogged()
		if now >= l.nextTransferTime && r.core.Transferee() == 0 {
			r.maybeHandOver(now)
		}
	}
	if l.isBacklogged {
		r.scheduleTick(l.speedCheckTime)
	}
}

func (r *Replica) maybeHandOver(now time.Duration) {
	if r.shouldStepDown(now) {
		r.core.StepDown()
		r.needsCoreFlush = true
		return
	}
	var isEligible func(*raft.FollowerStatus) bool
	l := &r.leadership
	switch local := r.getLocalHealth(); {
	case local.IsDiskFull:
		isEligible = r.isHealthy
	case local.State == health.Degraded || r.isWALBacklogged(local.FsyncDelay):
		// As a follower, a replica with slow apply can import.
		if local.Cause != health.CauseNetwork && local.Cause != health.CauseApply && r.isDiskNeeded() {
			return
		}
		isEligible = r.canReplaceDegraded
	case l.isBacklogged && now >= l.backlogTime+backlogDuration && r.hasFollowerQuorum(r.hasSmallerBacklog):
		isEligible = r.hasSmallerBacklog
	case r.lacksHistory() && !r.isTransferSlow():
		isEligible = r.canLeadWithHistory
	default:
		return
	}
	target := r.selectSuccessor(isEligible)
	if target == 0 {
		target = r.selectSuccessor(r.canReplaceUnwritable)
	}
	if target == 0 {
		return
	}
	if err := r.TransferLeadership(target); err == nil {
		l.nextTransferTime = now + transferInterval
	}
}

// isWALBacklogged reports whether a stalled fsync is about to cause busy, although the followers commit without it.
func (r *Replica) isWALBacklogged(fsyncDelay time.Duration) bool {
	commit := r.core.CommitIndex()
	isNearLimit := r.leadership.isBacklogged || r.pool.UsedBytes(credit.Undurable) >= r.limits.UndurableBytes/2
	return fsyncDelay >= backlogDuration && isNearLimit &&
		commit > r.core.DurableIndex()+healthierRatio*(r.core.LastIndex()-commit)
}

func isAnyFollower(*raft.FollowerStatus) bool { return true }

// isDiskNeeded reports whether the leader's disk would delay the commits just as much under another leader. If the
// transfer itself would fail appends, a small gain counts as none until the backlog is about to cause busy.
func (r *Replica) isDiskNeeded() bool {
	if r.isTransferSlow() && !r.leadership.isBacklogged {
		return !r.hasFollowerQuorum(r.hasFasterDisk)
	}
	return !r.hasFollowerQuorum(isAnyFollower)
}

// isTransferSlow reports whether every quorum needs fsyncs that make a transfer fail appends. The verdict on a follower
// counts too, because a disk with a queue has short fsyncs now and then.
func (r *Replica) isTransferSlow() bool {
	configuration, _ := r.core.Configuration()
	followers := r.getFollowers()
	return !configuration.HasQuorum(func(id ids.ReplicaID) bool {
		isUsable := id == r.id || slices.ContainsFunc(followers, func(f raft.FollowerStatus) bool {
			return f.ID == id && f.Reachable && f.State == raft.FollowerReplicating &&
				r.host.GetHealth(id.Node()).Cause != health.CauseFsync
		})
		return isUsable && CanTakeOverInTime(r.getFsyncDelay(id.Node()))
	})
}

func (r *Replica) hasFasterDisk(follower *raft.FollowerStatus) bool {
	localDelay := max(r.getFsyncDelay(r.id.Node()), r.getLocalHealth().ApplyDelay)
	// As in isTransferSlow, a short fsync of a degraded disk proves nothing. It counts once appends would miss anyway.
	if r.getDegradedDelay(follower.ID) > 0 && localDelay < 2*maxHandoverWait {
		return false
	}
	return healthierRatio*r.getFsyncDelay(follower.ID.Node()) <= localDelay
}

// getFsyncDelay includes the last fsync, because the average takes several to follow a disk that has become slow.
func (r *Replica) getFsyncDelay(node ids.NodeID) time.Duration {
	report := r.host.GetHealth(node)
	return max(report.FsyncDelay, report.SyncLatency)
}

// hasFollowerQuorum reports whether the followers that replicate from memory and satisfy predicate form a quorum
// without the leader.
func (r *Replica) hasFollowerQuorum(predicate func(*raft.FollowerStatus) bool) bool {
	configuration, _ := r.core.Configuration()
	followers := r.getFollowers()
	return configuration.HasQuorum(func(id ids.ReplicaID) bool {
		return slices.ContainsFunc(followers, func(f raft.FollowerStatus) bool {
			return f.ID == id && f.Reachable && f.State == raft.FollowerReplicating && !r.needsLoad(&f) && predicate(&f)
		})
	})
}

// computeBacklogPercent returns the share of the backlog limit that the entries after index take.
func (r *Replica) computeBacklogPercent(index uint64) int {
	return r.getClientSize(index, r.core.LastIndex()).PercentOf(r.limits.ReplicaBacklog)
}

// isHealthy reports whether follower's node is healthy and its backlog is within the leader's log, or known to be
// small.
func (r *Replica) isHealthy(follower *raft.FollowerStatus) bool {
	return r.host.GetHealth(follower.ID.Node()).State == health.Healthy &&
		(follower.Applied+1 >= r.core.FirstIndex() || follower.Health == hintHealthy)
}

func (r *Replica) canReplaceDegraded(follower *raft.FollowerStatus) bool {
	// Without a verdict nothing has compared the disks, and under overload every WAL is backlogged.
	local := r.getLocalHealth()
	if local.State == health.Healthy &&
		r.host.GetHealth(follower.ID.Node()).FsyncDelay*healthierRatio > local.FsyncDelay {
		return false
	}
	return r.isHealthy(follower) && r.computeBacklogPercent(follower.Applied) < slowBacklogPercent
}

// canReplaceUnwritable reports whether the leader's disk is full or stalled, and follower's node is only degraded.
func (r *Replica) canReplaceUnwritable(follower *raft.FollowerStatus) bool {
	peer := r.host.GetHealth(follower.ID.Node())
	peerDelay := max(peer.FsyncDelay, peer.ApplyDelay)
	if peer.State != health.Degraded || peer.IsDiskFull || peerDelay >= stepDownStallDuration {
		return false
	}
	local := r.getLocalHealth()
	return local.IsDiskFull ||
		max(local.FsyncDelay, local.ApplyDelay) >= max(stepDownStallDuration, healthierRatio*peerDelay)
}

// hasSmallerBacklog compares what is unapplied, because a healthy follower holds up to a quarter of its limit between
// checkpoints. The backlogs themselves tell only when it is the leader's checkpoints that are slow.
func (r *Replica) hasSmallerBacklog(follower *raft.FollowerStatus) bool {
	if !r.isHealthy(follower) {
		return false
	}
	unappliedPercent := r.computeBacklogPercent(r.apply.appliedIndex)
	if unappliedPercent >= 100/checkpointDivisor &&
		r.computeBacklogPercent(follower.Applied)*healthierRatio <= unappliedPercent {
		return true
	}
	return r.computeBacklogPercent(follower.Checkpointed)*healthierRatio <= r.computeBacklogPercent(r.apply.checkpointIndex)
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
			r.host.GetHealth(follower.ID.Node()).State == health.Failed || !isEligible(follower) {
			continue
		}
		if best == nil || r.isBetterSuccessor(follower, best) {
			best = follower
		}
	}
	if best == nil {
		return 0
	}
	return best.ID
}

func (r *Replica) isBetterSuccessor(follower, best *raft.FollowerStatus) bool {
	switch {
	case follower.Health != best.Health:
		return follower.Health < best.Health
	case follower.HasHistory != best.HasHistory:
		return follower.HasHistory
	}
	return best.Match < r.core.CommitIndex() && follower.Match > best.Match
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
	if target == r.id || (r.core.Transferee() != 0 && (target == 0 || target == r.core.Transferee())) {
		return nil
	}
	if target == 0 {
		target = r.selectSuccessor(isAnyFollower)
		if target == 0 {
			return ErrNoTarget
		}
	}
	// The controller's choice can be older than the verdict.
	if r.host.GetHealth(target.Node()).State == health.Failed {
		return fmt.Errorf("%w: target=%v answers too late", ErrNoTarget, target)
	}
	if err := r.core.TransferLeadership(r.host.Now(), target); err != nil {
		return fmt.Errorf("%w: target=%v: %w", ErrNoTarget, target, err)
	}
	r.leadership.transferee = target
	r.needsCoreFlush = true
	r.host.Notify(EventLeaderTransfer)
	return nil
}
