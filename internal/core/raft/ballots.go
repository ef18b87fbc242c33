package raft

// This file decides when a candidate has won, given that a restarted voter may have lost acknowledged entries.

import (
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

// ballot is one member's answer.
type ballot struct {
	voter ids.ReplicaID
	flags Flags
	// isAhead is true if the member's log is more up to date than the candidate's.
	isAhead bool
	// isCommitAhead is true if the member knows of a committed entry that the candidate lacks.
	isCommitAhead bool
}

func (e *electionState) findBallot(voter ids.ReplicaID) *ballot {
	for i := range e.ballots {
		if e.ballots[i].voter == voter {
			return &e.ballots[i]
		}
	}
	return nil
}

// hasBallotWithout reports whether voter has answered with none of the excluded flags.
func (e *electionState) hasBallotWithout(voter ids.ReplicaID, excluded Flags) bool {
	b := e.findBallot(voter)
	return b != nil && !b.flags.Has(excluded)
}

// resetBallots starts a count with the candidate's own ballot.
func (r *Raft) resetBallots() {
	own := ballot{voter: r.id, flags: r.computeBallotFlags(r.log.lastPosition())}
	r.election.ballots = append(r.election.ballots[:0], own)
	r.election.pendingVoters = nil
}

func (r *Raft) recordBallot(m *Message) {
	received := ballot{voter: m.From, flags: m.Flags, isAhead: !r.log.lastPosition().Reaches(m.position())}
	received.isCommitAhead = m.Commit > r.log.last || (received.isAhead && m.Index <= m.Commit)
	if earlier := r.election.findBallot(m.From); earlier != nil {
		*earlier = received
		return
	}
	r.election.ballots = append(r.election.ballots, received)
}

// computeBallotFlags returns the restrictions on this replica's vote for a log that ends at candidate.
func (r *Raft) computeBallotFlags(candidate Position) Flags {
	isBelowFloor := !candidate.Reaches(r.voteFloor)
	mayLackEntry := r.isRollbackPossible || isBelowFloor
	return flagIf(mayLackEntry, FlagUnanimousOnly) | flagIf(r.isRestarted, FlagRestarted)
}

// SetOtherReplicas names the log's other replicas according to the catalog, and retains the slice.
func (r *Raft) SetOtherReplicas(replicas []ids.ReplicaID) { r.otherReplicas = replicas }

// listElectors returns the replicas that a candidate asks for a ballot.
func (r *Raft) listElectors() []ids.ReplicaID {
	members := r.configuration().Members()
	// The disk may be from before the other replicas became members.
	if r.isRollbackPossible && len(members) == 1 {
		return append(members, r.otherReplicas...)
	}
	return members
}

// hasQuorumWithout reports whether a quorum has answered with none of the excluded flags.
func (r *Raft) hasQuorumWithout(excluded Flags) bool {
	return r.configuration().HasQuorum(func(id ids.ReplicaID) bool { return r.election.hasBallotWithout(id, excluded) })
}

func (r *Raft) hasWon() bool {
	if r.isUnanimous() {
		return r.isLossAccepted || !r.hasRestrictedQuorum()
	}
	// The candidate may have forgotten that it has already led this term.
	if r.isRollbackPossible {
		return false
	}
	if r.hasQuorumWithout(FlagReject | FlagUnanimousOnly | FlagRestarted) {
		return true
	}
	// A rollback can leave no trace on a restarted voter's disk. Only another member's log then reveals it.
	return r.hasQuorumWithout(FlagReject|FlagUnanimousOnly) &&
		!slices.ContainsFunc(r.configuration().Members(), r.mayBeAhead)
}

// mayBeAhead reports whether member is reachable and has not shown that the candidate's log reaches its own. A learner
// cannot campaign with a longer log, so only its committed entries count.
func (r *Raft) mayBeAhead(member ids.ReplicaID) bool {
	if !r.isAvailable(member) {
		return false
	}
	if b := r.election.findBallot(member); b != nil {
		return b.isCommitAhead || (b.isAhead && r.configuration().IsVoter(member))
	}
	return !slices.Contains(r.election.pendingVoters, member)
}

// hasRestrictedQuorum reports whether the voters that may have lost entries form a quorum. A committed entry may then
// be in no log: a current copy of a directory cannot be told from an old one.
func (r *Raft) hasRestrictedQuorum() bool {
	mayLackEntry := func(id ids.ReplicaID) bool { return !r.election.hasBallotWithout(id, FlagUnanimousOnly) }
	// A joint configuration may not be the committed one, so either half can have committed entries alone.
	c := r.configuration()
	return hasMajority(c.Voters, mayLackEntry) || hasMajority(c.OutgoingVoters, mayLackEntry)
}

// isUnanimous reports whether every member that can hold a committed entry has granted its vote.
func (r *Raft) isUnanimous() bool {
	c := r.configuration()
	isMissing := func(id ids.ReplicaID) bool { return !r.election.hasBallotWithout(id, FlagReject) }
	if c.hasVoter(isMissing) {
		return false
	}
	// If a quorum may have lost entries, one of them may be a committed configuration that promoted the learners.
	return !r.hasRestrictedQuorum() || !slices.ContainsFunc(r.listElectors(), isMissing)
}

// hasLost reports whether a voter has refused and no quorum can be expected any more. The candidate then
// ends its candidacy early, since it refuses pre-votes for as long as that lasts.
func (r *Raft) hasLost() bool {
	e := &r.election
	if !slices.ContainsFunc(e.ballots, func(b ballot) bool { return b.flags.Has(FlagReject) }) {
		return false
	}
	return r.isRollbackPossible || !r.configuration().HasQuorum(func(id ids.ReplicaID) bool {
		return e.hasBallotWithout(id, FlagReject|FlagUnanimousOnly) || (e.findBallot(id) == nil && r.isResponsive(id))
	})
}

// maybeClearVoteFloor ends the floor once the durable log has reached it.
func (r *Raft) maybeClearVoteFloor() {
	if r.voteFloor == (Position{}) {
		return
	}
	term, isKnown := r.TermAt(r.writes.durable)
	if isKnown && (Position{Term: term, Index: r.writes.durable}).Reaches(r.voteFloor) {
		r.voteFloor = Position{}
	}
}

// VoteFloor returns Config.VoteFloor while it is in force, and the zero value afterwards.
func (r *Raft) VoteFloor() Position { return r.voteFloor }

// NewAbstention returns the answer to request of a node that has no usable log of the addressed replica, or false
// if request needs none. Without it, a candidate would wait for as long as that node is reachable.
func NewAbstention(request *Message) (Message, bool) {
	response := Message{Flags: FlagReject, Log: request.Log, From: request.To, To: request.From}
	switch {
	case request.Type == MessagePreVote && request.Term > 0:
		response.Type = MessagePreVoteResponse
		response.Term = request.Term - 1
		response.Sequence = request.Sequence
	case request.Type == MessageVote:
		response.Type = MessageVoteResponse
		response.Term = request.Term
	default:
		return Message{}, false
	}
	return response, true
}
