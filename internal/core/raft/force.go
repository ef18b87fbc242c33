package raft

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// generationShift splits a term. The high bits count the calls of ForceSoleVoter in the log's history,
	// and elections never exhaust the low bits.
	generationShift = 32
	// maxGenerationGap keeps a faulty message from raising the term to where it would overflow.
	maxGenerationGap = 1 << 16
)

// GetTermGeneration returns the number of calls of ForceSoleVoter before term.
func GetTermGeneration(term uint64) uint32 { return uint32(term >> generationShift) }

// ComputeFirstTerm returns the lowest term of generation.
func ComputeFirstTerm(generation uint64) uint64 { return generation << generationShift }

// IsForcedTerm reports whether term follows a call of ForceSoleVoter.
func IsForcedTerm(term uint64) bool { return term>>generationShift > 0 }

// The result of CompactTerm has these sizes of the two parts of a term.
const compactGenerationBits, compactElectionBits = 6, 20

// CompactTerm shortens terms. It keeps their order for 63 calls of ForceSoleVoter with 2^20 terms between two.
func CompactTerm(term uint64) uint32 {
	generation := min(term>>generationShift, 1<<compactGenerationBits-1)
	return uint32(generation<<compactElectionBits | min(term%(1<<generationShift), 1<<compactElectionBits-1))
}

// SplitCompactTerm returns the number of calls of ForceSoleVoter before compactTerm, and of terms since the last.
func SplitCompactTerm(compactTerm uint32) (forceCount, termCount uint32) {
	return compactTerm >> compactElectionBits, compactTerm % (1 << compactElectionBits)
}

// IsSameTermGeneration reports whether no call of ForceSoleVoter lies between the terms a and b.
func IsSameTermGeneration(a, b uint64) bool { return a>>generationShift == b>>generationShift }

// IsForeignTerm reports whether a message or snapshot of term must be dropped. Even a response to an earlier
// generation would reveal the forced term, and the former group would elect a leader above it.
func (r *Raft) IsForeignTerm(term uint64) bool {
	local := r.term >> generationShift
	remote := term >> generationShift
	return remote < local || remote > local+maxGenerationGap || r.hasMissedForce(term)
}

// hasMissedForce reports whether term follows a call of ForceSoleVoter that this member has not undergone. That call
// removes every other member, so it was made on another copy of this replica. The entries of this one may have been
// acknowledged, and must not be replaced.
func (r *Raft) hasMissedForce(term uint64) bool {
	local := r.term >> generationShift
	remote := term >> generationShift
	return remote > local && remote <= local+maxGenerationGap && r.log.last > 0 &&
		slices.Contains(r.configuration().Members(), r.id)
}

// SupersedingLeader returns the last leader that was ignored because of hasMissedForce, or 0. The replica cannot rejoin
// that leader's group.
func (r *Raft) SupersedingLeader() ids.ReplicaID { return r.supersedingLeader }

// dropForeignMessage reports whether IsForeignTerm holds for m. It answers only a later generation's candidate, which may
// wait for every reachable member.
func (r *Raft) dropForeignMessage(m *Message) bool {
	if !r.hasMissedForce(m.Term) {
		return r.IsForeignTerm(m.Term)
	}
	if m.Type == MessageAppend || m.Type == MessageHeartbeat {
		r.supersedingLeader = m.From
	} else if abstention, isNeeded := NewAbstention(m); isNeeded {
		r.host.Send(&abstention)
	}
	return true
}

// ForceSoleVoter makes this replica the only voter of its log, without the consent of a quorum. Every entry
// that it holds will commit, and committed entries that it lacks are lost. The replica ignores its former
// group from then on, but cannot stop it, so this is only for a log that has lost its majority for good.
// The new term has at least minGeneration, because a restored replica may lack the terms of earlier calls.
func (r *Raft) ForceSoleVoter(now time.Duration, minGeneration uint64) {
	r.now = now
	forced := Configuration{Voters: []ids.ReplicaID{r.id}}
	mayLackEntry := r.computeBallotFlags(r.log.lastPosition()).Has(FlagUnanimousOnly)
	if r.configuration().Equal(forced) && !mayLackEntry && !r.isDiverged {
		return
	}
	r.becomeFollower(max(r.term>>generationShift+1, minGeneration) << generationShift)
	r.isRollbackPossible = false
	r.recovery = SnapshotRequest{}
	r.isDiverged = false
	r.divergence = nil
	r.supersedingLeader = 0
	r.appendEntry(EntryConfig, AppendConfiguration(nil, forced))
	r.election.deadline = now
}
