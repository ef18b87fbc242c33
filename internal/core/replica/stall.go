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

// stallState belongs to one term and one sequenced index.
type stallState struct {
	term, sequencedIndex uint64
	// startTime is when the first entry or refusal for lack of credit occurred, if isStarted.
	startTime time.Duration
	isStarted bool
	// refusalTime is the time of the last such refusal.
	refusalTime time.Duration
}

// observeProgress ends a leader's stall once an entry is sequenced, and starts one while an entry waits for that.
func (r *Replica) observeProgress(now time.Duration) {
	if s := &r.stall; s.term != r.core.Term() || s.sequencedIndex != r.sequencedIndex {
		*s = stallState{term: r.core.Term(), sequencedIndex: r.sequencedIndex}
	}
	if r.hasUnsequencedEntries() {
		r.stall.start(now)
	}
}

func (s *stallState) start(now time.Duration) {
	if !s.isStarted {
		s.startTime, s.isStarted = now, true
	}
}

func (s *stallState) recordRefusal(now time.Duration, cause Cause) {
	if cause == CauseBacklog || cause == CauseQuorumCredit {
		s.start(now)
		s.refusalTime = now
	}
}

func (r *Replica) hasUnsequencedEntries() bool { return r.sequencedIndex < r.core.LastIndex() }

// computeStallDuration returns for how long a leader has had work and completed none. Refusals count only while they
// recur, because credit returns without any sign to an idle log.
func (r *Replica) computeStallDuration(now time.Duration) time.Duration {
	switch s := &r.stall; {
	case !s.isStarted:
	case r.hasUnsequencedEntries():
		return now - s.startTime
	case now-s.refusalTime < reportedStallDuration:
		return s.refusalTime - s.startTime
	}
	return 0
}

func (r *Replica) findStallCause(hasQuorum bool) StallCause {
	switch {
	case !hasQuorum:
		return StallNoQuorum
	case r.computeStallDuration(r.host.Now()) < reportedStallDuration:
		return ""
	case r.hasUnsequencedEntries():
		return StallNoCommit
	}
	return StallNoCredit
}

// shouldStepDown reports whether the leader's disk stops a log whose healthy followers form a quorum. A transfer cannot
// end that: it waits for a commit, for which a follower may need entries from this disk.
func (r *Replica) shouldStepDown(now time.Duration) bool {
	if r.computeStallDuration(now) < stepDownStallDuration {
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
				r.host.GetHealth(id.Node()).State == health.Healthy
		})
	})
}
