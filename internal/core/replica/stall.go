package replica

// This file detects a leader that completes no append, for the status and for the replacement of a hung leader.

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// stepDownStallDuration is the stall after which a leader with a degraded disk lets its followers elect another.
	stepDownStallDuration = time.Second
	// reportedStallDuration is the stall that the status reports. It is the default timeout of an append.
	reportedStallDuration = 2 * time.Second
)

// StallCause is why a leader cannot commit appends. It is empty if the leader can.
type StallCause string

// The causes.
const (
	StallNoQuorum StallCause = "its quorum needs a replica that is paused, recovering or unreachable"
	StallNoCommit StallCause = "its leader has entries that it cannot commit"
	StallNoCredit StallCause = "its leader or its quorum is at the backlog limit and frees none of it"
)

// stallState belongs to one term. Its two periods are separate, because control entries commit without credit.
type stallState struct {
	term uint64
	// waitTime is when an entry began to wait after sequencedIndex, if isWaiting.
	sequencedIndex uint64
	waitTime       time.Duration
	isWaiting      bool
	// These are the times of the refusals for lack of credit since the last admitted append, if isRefusing.
	firstRefusalTime, lastRefusalTime time.Duration
	isRefusing                        bool
}

// observeProgress ends a leader's wait once an entry is sequenced, and starts one while an entry remains.
func (r *Replica) observeProgress(now time.Duration) {
	s := &r.stall
	if s.term != r.core.Term() {
		*s = stallState{term: r.core.Term()}
	}
	if !s.isWaiting || s.sequencedIndex != r.sequencedIndex {
		s.sequencedIndex, s.waitTime = r.sequencedIndex, now
	}
	s.isWaiting = r.sequencedIndex < r.core.LastIndex()
}

func (s *stallState) recordRefusal(now time.Duration, cause Cause) {
	if cause != CauseBacklog && cause != CauseQuorumCredit {
		return
	}
	if !s.isRefusing {
		s.firstRefusalTime, s.isRefusing = now, true
	}
	s.lastRefusalTime = now
}

// findCause returns why the leader has completed no append for at least minDuration, or "". Refusals count only while
// they recur, because credit returns without any sign to an idle log.
func (s *stallState) findCause(now, minDuration time.Duration) StallCause {
	switch {
	case s.isWaiting && now-s.waitTime >= minDuration:
		return StallNoCommit
	case s.isRefusing && now-s.lastRefusalTime < reportedStallDuration &&
		s.lastRefusalTime-s.firstRefusalTime >= minDuration:
		return StallNoCredit
	}
	return ""
}

func (r *Replica) findStallCause(hasQuorum bool) StallCause {
	if !hasQuorum {
		return StallNoQuorum
	}
	return r.stall.findCause(r.host.Now(), reportedStallDuration)
}

// shouldStepDown reports whether the leader's disk stops a log whose working followers form a quorum. A transfer cannot
// end that: it waits for a commit, for which a follower may need entries from this disk.
func (r *Replica) shouldStepDown(now time.Duration) bool {
	// Without a waiting entry, a transfer works as soon as the followers need no read.
	cause := r.stall.findCause(now, stepDownStallDuration)
	if cause == "" || (cause == StallNoCredit && r.hasFollowerQuorum(isAnyFollower)) {
		return false
	}
	if local := r.getLocalHealth(); local.State != health.Degraded || local.Cause == health.CauseNetwork {
		return false
	}
	configuration, _ := r.core.Configuration()
	followers := r.getFollowers()
	return configuration.HasQuorum(func(id ids.ReplicaID) bool {
		return slices.ContainsFunc(followers, func(f raft.FollowerStatus) bool {
			return f.ID == id && f.Reachable && f.State == raft.FollowerReplicating &&
				(r.host.GetHealth(id.Node()).State == health.Healthy || r.canReplaceUnwritable(&f))
		})
	})
}
