package raft

import (
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// progress is the leader's state for one follower. Only its become methods change state:
//
//	replicating -> paused
//	paused, recovering -> recovering, replicating
type progress struct {
	id    ids.ReplicaID
	state FollowerState
	// match is the last index known to be durable on the follower and equal to the leader's entry, or 0.
	// Invariant: match <= the leader's last index. It falls only if the follower rejects what it once acknowledged.
	match uint64
	// historyIndex is the index up to which the follower has also reported to have every record, or 0.
	// Invariant: historyIndex <= match.
	historyIndex uint64
	// next is the first index of the next append. Invariant: match < next <= the leader's last index + 1.
	next uint64
	// While probing, only empty appends are sent, until the follower accepts one of the current epoch.
	// The epoch rises whenever next is in doubt, so that one loss causes one retransmission.
	probing, probeDue bool
	epoch             uint64

	// creditLimit is the running total of the log (see slot) up to which the follower has credit.
	creditLimit LogSize
	// creditReported is true once creditLimit is known, and creditRequested while admission needs more.
	creditReported, creditRequested bool
	status                          LocalStatus

	// sentCommit is the last commit index sent to the follower, and reportedCommit the one that it has reported.
	sentCommit, reportedCommit uint64
	// noticeDeadline is the time of a commit notice, unless an append carries the commit index first.
	noticeDeadline time.Duration
	// readRound is the newest round of leadership confirmation that the follower has acknowledged.
	readRound uint64
	// Invariant: recovery.TargetIndex is zero in FollowerReplicating.
	recovery   SnapshotRequest
	pauseCount uint32
	// urgencyEndTime is set by SetUrgent.
	urgencyEndTime time.Duration
	// isOutsideCommitQuorum is true if the last commit did not need this follower. It still overtakes one that becomes
	// slow.
	isOutsideCommitQuorum bool

	// suspected comes from the failure detector. unresponsive comes from probe timeouts, and any response clears it.
	suspected, unresponsive         bool
	probeDeadline, extendedDeadline time.Duration
	// timeoutCount counts the probe timeouts since match last advanced.
	timeoutCount int
	// silentSince is the time of the oldest unanswered probe.
	silentSince time.Duration
}

func (p *progress) isReachable() bool { return !p.suspected && !p.unresponsive }

func (p *progress) isReplicating() bool { return p.isReachable() && p.state == FollowerReplicating }

func (p *progress) restartProbing() {
	p.epoch++
	p.probing = true
	p.probeDue = true
	p.probeDeadline = never
	p.timeoutCount = 0
}

// advanceMatch records that the follower's log matches through index, which is above match.
func (p *progress) advanceMatch(index uint64) {
	p.match = index
	p.next = max(p.next, index+1)
	p.probeDeadline = never
	p.timeoutCount = 0
}

// becomePaused stops replication. The follower needs a snapshot of at least targetIndex.
func (p *progress) becomePaused(targetIndex uint64) {
	p.state = FollowerPaused
	p.recovery.TargetIndex = targetIndex
	p.restartProbing()
}

// becomeRecovering raises the target of a follower that has reached the previous one and still cannot resume.
func (p *progress) becomeRecovering(targetIndex uint64) {
	p.state = FollowerRecovering
	p.recovery.TargetIndex = targetIndex
	p.restartProbing()
}

// becomeReplicating resumes after match, which must be at least the base of the leader's log.
func (p *progress) becomeReplicating() {
	p.state = FollowerReplicating
	p.recovery = SnapshotRequest{}
	p.next = p.match + 1
	p.restartProbing()
}
