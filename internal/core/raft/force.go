package raft

import (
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
	return remote < local || remote > local+maxGenerationGap
}

// ForceSoleVoter makes this replica the only voter of its log, without the consent of a quorum. Every entry
// that it holds will commit, and committed entries that it lacks are lost. The replica ignores its former
// group from then on, but cannot stop it, so this is only for a log that has lost its majority for good.
func (r *Raft) ForceSoleVoter(now time.Duration) {
	r.now = now
	forced := Configuration{Voters: []ids.ReplicaID{r.id}}
	mayLackEntry := r.computeBallotFlags(r.log.lastPosition()).Has(FlagUnanimousOnly)
	if r.configuration().Equal(forced) && !mayLackEntry && !r.isDiverged {
		return
	}
	r.becomeFollower((r.term>>generationShift + 1) << generationShift)
	r.isRollbackPossible = false
	r.recovery = SnapshotRequest{}
	r.isDiverged = false
	r.divergence = nil
	r.appendEntry(EntryConfig, AppendConfiguration(nil, forced))
	r.election.deadline = now
}
