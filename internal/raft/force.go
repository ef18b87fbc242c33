package raft

import (
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// forcedTermIncrement puts a forced replica beyond any term that its former group can have reached.
const forcedTermIncrement = 1 << 20

// ForceSoleVoter makes this replica the only voter of its log, without the consent of a quorum. Every entry
// that it holds will commit, and committed entries that it lacks are lost. It breaks Raft's safety unless
// the other replicas never take part again, so it is only for a log that has lost its majority for good.
func (r *Raft) ForceSoleVoter(now time.Duration) {
	r.now = now
	forced := Configuration{Voters: []ids.ReplicaID{r.id}}
	if r.configuration().Equal(forced) {
		return
	}
	r.becomeFollower(r.term + forcedTermIncrement)
	r.suspect, r.recovery = false, Recovery{}
	r.appendEntry(EntryConfig, AppendConfiguration(nil, forced))
	r.election.deadline = now
}
