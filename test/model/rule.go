package model

import "slices"

// Defect is one deviation from the rule. The search must find a violation for each.
type Defect string

const (
	// NoDefect is the rule itself.
	NoDefect Defect = ""
	// IgnoreUnreadableWrite takes every unreadable last write for a torn one, as v0.1.0 does.
	IgnoreUnreadableWrite Defect = "an unreadable last write is ignored"
	// IgnoreRollback trusts a disk without its newest WAL file, or after a restore in place, as v0.1.0 does.
	IgnoreRollback Defect = "a rollback is ignored"

	NoVoteFloor          Defect = "the entries of an unreadable write are forgotten"
	ForgetHardState      Defect = "the term and vote of an unreadable write are lost"
	ClearFloorOnAnyWrite Defect = "any entry from a leader ends the vote floor"
	ReplaceFloor         Defect = "a later unreadable write lowers the vote floor"
	CompareFloorByIndex  Defect = "the vote floor is compared by index alone"
	TrustOwnVote         Defect = "a candidate's own vote is always trusted"
	FollowAnyLeader      Defect = "a replica that may be rolled back follows any leader"
	GrantRepeatedRequest Defect = "a replica that may be rolled back grants a repeated request"
	SkipPreVote          Defect = "a replica that may be rolled back campaigns without a unanimous pre-vote"
	NoUnanimousElection  Defect = "doubtful votes never count"
)

// recoverUnreadableWrite returns the disk of a replica that restarts with previous, and with only the identity of the
// write that led to written: its term, its vote and its last entry.
func (d Defect) recoverUnreadableWrite(previous, written disk) disk {
	recovered := previous
	if d == IgnoreUnreadableWrite {
		return recovered
	}
	if d != ForgetHardState {
		recovered.term = written.term
		recovered.vote = written.vote
	}
	last := written.log.getLast()
	if written.log != previous.log && (last.isAtLeast(recovered.voteFloor) || d == ReplaceFloor) {
		recovered.voteFloor = last
	}
	if recovered.log.getLast().isAtLeast(recovered.voteFloor) || d == NoVoteFloor {
		recovered.voteFloor = position{}
	}
	return recovered
}

// recoverRollback returns the disk of a replica that restarts with saved, and with evidence of a loss of unknown
// extent.
func (d Defect) recoverRollback(saved disk) disk {
	saved.isRollbackPossible = d != IgnoreRollback
	return saved
}

// storeLog returns current after it has accepted log from the leader of term.
func (d Defect) storeLog(current disk, term uint8, log entryLog) disk {
	if term > current.term {
		current.term = term
		current.vote = 0
	}
	if !current.log.hasPrefix(log) {
		current.log = log
	}
	if current.log.getLast().isAtLeast(current.voteFloor) || d == ClearFloorOnAnyWrite {
		current.voteFloor = position{}
	}
	if log.getLast().term == term {
		current.isRollbackPossible = false
	}
	return current
}

// computeBallot returns the weight of voter's vote for a candidate whose log ends at last.
func (d Defect) computeBallot(voter *disk, last position) ballot {
	reachesFloor := last.isAtLeast(voter.voteFloor)
	if d == CompareFloorByIndex {
		reachesFloor = last.index >= voter.voteFloor.index
	}
	if voter.isRollbackPossible || !reachesFloor {
		return ballotDoubtful
	}
	return ballotTrusted
}

// canCampaign reports whether candidate may start its next term. One that may be rolled back needs a unanimous
// pre-vote, which a voter grants only for a term above its own. The pre-votes of other candidates do not affect safety.
func (d Defect) canCampaign(candidate *disk, voters []replica) bool {
	hasLaterTerm := func(voter replica) bool { return voter.term > candidate.term }
	return !candidate.isRollbackPossible || !slices.ContainsFunc(voters, hasLaterTerm) || d == SkipPreVote
}

// canGrant reports whether voter, whose index is voterIndex, may vote for the candidate with candidateIndex.
func (d Defect) canGrant(voter, candidate *replica, voterIndex, candidateIndex int) bool {
	if candidate.term < voter.term || !candidate.log.getLast().isAtLeast(voter.log.getLast()) {
		return false
	}
	if candidate.term == voter.term && voter.vote != 0 {
		return int(voter.vote) == candidateIndex+1
	}
	isRepeated := candidate.ballots[voterIndex] == ballotRestarted
	return !voter.isRollbackPossible || !isRepeated || d == GrantRepeatedRequest
}

// canFollow reports whether follower may accept entries from leader.
func (d Defect) canFollow(follower, leader *replica) bool {
	if leader.term < follower.term {
		return false
	}
	hasElectedUnanimously := leader.isUnanimous && follower.grantedTerm == leader.term
	return !follower.isRollbackPossible || hasElectedUnanimously || d == FollowAnyLeader
}

// countBallots reports whether ballots, one for each voter, elect their candidate.
func (d Defect) countBallots(ballots []ballot) (isElected, isUnanimous bool) {
	var grantedCount, trustedCount int
	for _, b := range ballots {
		if b >= ballotDoubtful {
			grantedCount++
		}
		if b == ballotTrusted {
			trustedCount++
		}
	}
	isUnanimous = grantedCount == len(ballots) && d != NoUnanimousElection
	return isUnanimous || trustedCount > len(ballots)/2, isUnanimous
}
