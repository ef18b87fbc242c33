package controller

// A renewal gives a replica a new ID, and its node then drops the former one at once, without a release by the log. This file
// decides when that loses no copy that the log needs (H3).

import (
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

// findRenewableReplica returns a replica that only a renewal can repair and whose records the other voters have, or 0.
func (l *logHistory) findRenewableReplica() ids.ReplicaID {
	for _, node := range slices.Concat(l.damagedNodes, l.rollbackNodes) {
		replica := l.ReplicaOn(node)
		// A learner has no vote with which to clear its suspicion.
		needsRenewal := slices.Contains(l.damagedNodes, node) || l.isLearner(replica)
		if needsRenewal && slices.Contains(l.Voters, replica) && l.isRedundant(replica) {
			return replica
		}
	}
	return 0
}

func (l *logHistory) isLearner(replica ids.ReplicaID) bool {
	return slices.Contains(l.report.Learners, uint64(replica))
}

// isRedundant reports whether every voter, reachable or not, has all that replica may have acknowledged. It excepts the damaged and
// suspect ones, which may be unable to catch up before this renewal. If replica votes, a caught-up majority has those entries too.
func (l *logHistory) isRedundant(replica ids.ReplicaID) bool {
	// The leader does not know what replica has acknowledged in earlier terms.
	maxLag := min(l.report.EntryLags[uint64(replica)], l.report.TermStartLag)
	hasRecords := func(voter ids.ReplicaID) bool {
		return l.hasHistory(voter) && l.report.EntryLags[uint64(voter)] <= maxLag
	}
	isImpaired := func(voter ids.ReplicaID) bool {
		return slices.Contains(l.damagedNodes, voter.Node()) || slices.Contains(l.rollbackNodes, voter.Node())
	}
	if slices.ContainsFunc(l.Voters, func(voter ids.ReplicaID) bool { return !isImpaired(voter) && !l.isLearner(voter) && !hasRecords(voter) }) {
		return false
	}
	copyCount := 0
	for _, voter := range l.report.CurrentVoters {
		if id := ids.ReplicaID(voter); !isImpaired(id) && hasRecords(id) {
			copyCount++
		}
	}
	return copyCount > len(l.Voters)/2 || (l.isLearner(replica) && copyCount > 0)
}
