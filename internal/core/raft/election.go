package raft

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// fastPreVoteCount is the number of consecutive pre-votes after which they are sent less often.
	fastPreVoteCount = 30
	// yieldedPreVoteCount is the number of pre-votes after which a replica no longer yields to a rival, which may be
	// unable to win.
	yieldedPreVoteCount = 4
	// maxElectionBackoff limits the doubling of the election timeout, which lets slow disks elect a leader.
	maxElectionBackoff = 4
)

type electionState struct {
	// deadline is the time of the next pre-vote or, for a candidate, of the next vote request.
	deadline, extendedDeadline time.Duration
	// expiry is the end of a candidacy. It is never until the first request has been sent.
	expiry time.Duration
	// graceUntil is the time before which the candidate that this replica voted for is not disturbed.
	graceUntil time.Duration
	ballots    []ballot
	// pendingVoters have told the candidate that their vote waits for their disk.
	pendingVoters []ids.ReplicaID
	// nonce tells this process's pre-vote responses from those that an earlier process requested.
	nonce                       uint64
	preVoteCount, electionCount int
	// isVotePending is true while a granted vote waits for the hard state write.
	isVotePending bool
	// voteFlags restricts the vote that was last granted.
	voteFlags Flags
	// grantedTerm is the newest term in which this process granted a vote.
	grantedTerm uint64
}

func (r *Raft) isAvailable(id ids.ReplicaID) bool {
	// A node hosts one replica of a log, so another member on this one is a former ID, which never answers.
	return id == r.id || (id.Node() != r.id.Node() && !r.host.IsSuspected(id.Node()))
}

func (r *Raft) isResponsive(id ids.ReplicaID) bool {
	return id == r.id || (r.isAvailable(id) && !r.host.HasFailed(id.Node()))
}

// hasUsableLeader is false without a leader, and if the leader has failed and a quorum of responsive voters can replace
// it. A replica follows a failed leader until another has won a pre-vote, so one mistaken verdict costs nothing.
func (r *Raft) hasUsableLeader() bool {
	leader := r.Leader()
	return leader != 0 && (r.isResponsive(leader) || !r.configuration().HasQuorum(r.isResponsive)) &&
		!r.canReplaceStalledLeader()
}

// canReplaceStalledLeader reports whether another voter has lost contact with a leader whose disk has stalled, and a
// quorum works without that disk. The leader cannot tell that voter from a dead one, so it would not hand over.
func (r *Raft) canReplaceStalledLeader() bool {
	return r.role != RoleLeader && r.now < r.following.preVoteExpiry && r.host.IsStalled(r.following.leader.Node()) &&
		r.configuration().HasQuorum(r.canWriteEntries)
}

// canWriteEntries reports whether id can acknowledge the entries that a new leader must commit before it serves reads.
func (r *Raft) canWriteEntries(id ids.ReplicaID) bool {
	return r.isResponsive(id) && !r.host.IsStalled(id.Node()) && !r.host.IsDiskFull(id.Node())
}

// canCampaign includes a voter whose removal is not committed: it may hold the only log that can win.
func (r *Raft) canCampaign() bool {
	newest := r.log.newest
	isVoter := newest.configuration.IsVoter(r.id) ||
		(newest.index > r.commit && r.ConfigurationAt(newest.index-1).IsVoter(r.id))
	return isVoter && !r.isDiverged && newest.configuration.HasQuorum(r.isAvailable)
}

// isUpToDate reports whether the log of the candidate that sent m permits this replica's vote.
func (r *Raft) isUpToDate(m *Message) bool {
	// A learner cannot win with its longer log, so its refusal would leave the log without any leader.
	if m.Flags.Has(FlagUnanimousOnly) && !r.configuration().IsVoter(r.id) {
		return true
	}
	// The same holds if the candidate's log promotes it. The outgoing voters then vouch for this log's later entries.
	if c := r.configuration(); !c.IsVoter(r.id) && slices.Contains(c.Learners, r.id) {
		index := max(r.log.newest.index, r.commit)
		return m.position().Reaches(Position{Term: r.log.termAt(index), Index: index})
	}
	return m.position().Reaches(r.log.lastPosition())
}

// computeCampaignDelay staggers the voters that notice a failure together. The order rotates with the log
// ID, so that a failed node's logs spread over its peers.
func (r *Raft) computeCampaignDelay() time.Duration {
	voters := r.configuration().Voters
	rank := 0
	for i := range voters {
		id := voters[(i+int(uint64(r.logID)%uint64(len(voters))))%len(voters)]
		if id == r.id {
			break
		}
		if r.isAvailable(id) {
			rank++
		}
	}
	if status := r.host.LocalStatus(); status.Health != 0 || status.LacksHistory {
		rank += len(voters)
	}
	return time.Duration(rank)*r.computeCampaignInterval()/2 + r.randomize(r.options.CampaignInterval/50)
}

// flushElection sends a vote that has become durable, and runs the campaign timer while there is no leader.
func (r *Raft) flushElection() {
	e := &r.election
	if e.isVotePending && r.writes.isStateDurable() {
		e.isVotePending = false
		r.sendBallot(MessageVoteResponse, r.vote, e.voteFlags, r.term, 0)
		r.startGracePeriod()
	}
	switch {
	case r.role == RoleCandidate:
	case r.hasUsableLeader():
		r.role = RoleFollower
		e.deadline = never
		e.preVoteCount = 0
		e.electionCount = 0
	case !r.canCampaign():
		r.role = RoleFollower
		e.deadline = never
	case e.deadline == never:
		e.deadline = r.now + r.computeCampaignDelay()
	}
}

// startGracePeriod keeps this replica from disturbing the candidate that it supports, whose election waits for writes.
func (r *Raft) startGracePeriod() {
	durableTime := r.now + r.computeQuorumWriteDelay()
	r.election.graceUntil = durableTime + r.computeElectionTimeout()
	r.election.deadline = durableTime + r.randomize(r.computeElectionTimeout())
}

func (r *Raft) tickElection() {
	e := &r.election
	if r.now < e.deadline {
		return
	}
	queueDelay := r.computeQuorumQueueDelay()
	if !r.isExpired(e.deadline, r.spreadQueueDelay(queueDelay), &e.extendedDeadline) {
		return
	}
	e.deadline = r.now + r.randomize(r.computeCampaignInterval())
	if r.role == RoleCandidate && r.now-2*queueDelay-r.computeQuorumWriteDelay() < e.expiry && !r.hasLost() {
		r.requestBallots(MessageVote, r.term, FlagRepeated)
		return
	}
	if r.role == RoleCandidate {
		r.role = RoleFollower
	}
	if r.hasUsableLeader() || !r.canCampaign() || !r.writes.isStateDurable() {
		return
	}
	e.preVoteCount++
	if e.preVoteCount > fastPreVoteCount {
		e.deadline = r.now + r.randomize(r.computeElectionTimeout())
	}
	// Grants of earlier rounds stay valid, so that a round trip may exceed CampaignInterval.
	if r.role != RolePreCandidate {
		r.role = RolePreCandidate
		r.resetBallots()
	}
	if r.hasWon() {
		r.becomeCandidate()
		return
	}
	r.requestBallots(MessagePreVote, r.term+1, 0)
}

func (r *Raft) becomeCandidate() {
	r.becomeFollower(r.term + 1)
	r.role = RoleCandidate
	r.vote = r.id
	e := &r.election
	e.deadline = never
	e.expiry = never
	r.resetBallots()
}

// flushCandidate starts the election once the candidate's term and vote are durable. A candidate that
// asked earlier could win, crash, and win the same term again.
func (r *Raft) flushCandidate() {
	e := &r.election
	if !r.writes.isStateDurable() {
		return
	}
	if r.hasWon() {
		r.becomeLeader()
		return
	}
	if e.expiry != never {
		return
	}
	e.expiry = r.now + r.randomize(r.computeElectionTimeout()<<min(e.electionCount, maxElectionBackoff))
	e.deadline = r.now + r.randomize(r.computeCampaignInterval())
	e.electionCount++
	r.requestBallots(MessageVote, r.term, 0)
}

func (r *Raft) requestBallots(messageType MessageType, term uint64, flags Flags) {
	c := r.configuration()
	for _, id := range r.listElectors() {
		if id == r.id || (messageType == MessageVote && r.election.findBallot(id) != nil) {
			continue
		}
		m := r.newMessage(messageType, id)
		m.Term, m.Index, m.LogTerm, m.Sequence = term, r.log.last, r.log.lastTerm(), r.election.nonce
		m.Flags = flags | flagIf(!c.IsVoter(id), FlagUnanimousOnly)
		r.host.Send(m)
	}
}

func (r *Raft) sendBallot(messageType MessageType, to ids.ReplicaID, flags Flags, term, nonce uint64) {
	m := r.newMessage(messageType, to)
	m.Term = term
	m.Sequence = nonce
	m.Flags = flags
	m.Index = r.commit
	// A learner cannot campaign, so a candidate whose log promotes it must not wait for its longer log to win.
	if c := r.configuration(); c.IsVoter(r.id) || !slices.Contains(c.Learners, r.id) {
		// An entry that waits for this disk has counted toward no commit, and a hung disk could never campaign with it.
		m.Index = max(r.writes.durable, r.commit)
	}
	m.LogTerm = r.log.termAt(m.Index)
	r.host.Send(m)
}

func (r *Raft) handlePreVote(m *Message) {
	if m.Term > r.term && m.From == r.following.leader {
		r.retireLeader()
	}
	if r.role != RoleLeader {
		r.VerifyLeader(r.now)
		r.following.preVoteExpiry = r.now + 2*r.computeElectionTimeout()
	} else if p := r.findFollower(m.From); p != nil {
		p.probeDue = true
	}
	isElectionRunning := r.role == RoleCandidate || r.election.isVotePending ||
		(r.now < r.election.graceUntil && m.From != r.vote && r.following.leader == 0 && !r.following.retired)
	isOpen := m.Term > r.term && !r.hasUsableLeader() && !isElectionRunning && !r.expectsBetterCandidate(m.From)
	// While a failed leader's entries still arrive, each follower's request can be outdated when the other receives it.
	// The new term stops those entries, and the vote then compares logs that no longer grow.
	isLogGrowing := r.Leader() != 0 && r.election.preVoteCount > 1
	if isOpen && (r.isUpToDate(m) || isLogGrowing) {
		r.sendBallot(MessagePreVoteResponse, m.From, r.computeBallotFlags(m.position()), m.Term, m.Sequence)
		r.yieldTo(m)
		return
	}
	r.sendBallot(MessagePreVoteResponse, m.From, FlagReject, r.term, m.Sequence)
	if isOpen {
		r.campaignAtOnce()
	}
}

// expectsBetterCandidate reports whether candidate has failed, and would be replaced as soon as it had won. That ends
// after fastPreVoteCount pre-votes, because voters that have restarted may need its longer log.
func (r *Raft) expectsBetterCandidate(candidate ids.ReplicaID) bool {
	return r.host.HasFailed(candidate.Node()) && r.configuration().HasQuorum(r.isResponsive) && r.canCampaign() &&
		r.election.preVoteCount < fastPreVoteCount
}

// yieldTo skips one pre-vote after a grant to rival, because two candidates would split the vote. Of two replicas whose
// requests have crossed, the one with the lower ID continues.
//
// A responsive rival with a longer log gets more time. It refuses this replica its vote, and each further candidacy
// would keep the other voters from answering the rival.
func (r *Raft) yieldTo(rival *Message) {
	e := &r.election
	interval := r.computeCampaignInterval()
	switch {
	case r.isResponsive(rival.From) && !r.log.lastPosition().Reaches(rival.position()) &&
		e.preVoteCount < fastPreVoteCount:
		interval *= 2
	case e.preVoteCount >= yieldedPreVoteCount || (r.role == RolePreCandidate && r.id < rival.From):
		return
	}
	r.role = RoleFollower
	e.preVoteCount++
	e.deadline = r.now + r.randomize(interval)
}

// campaignAtOnce skips the campaign delay of a replica that has just refused a candidate with a shorter log.
func (r *Raft) campaignAtOnce() {
	if r.canCampaign() && r.election.preVoteCount <= fastPreVoteCount && r.host.LocalStatus().Health == 0 {
		r.election.deadline = r.now
	}
}

func (r *Raft) handlePreVoteResponse(m *Message) {
	e := &r.election
	if m.Sequence != e.nonce || !slices.Contains(r.listElectors(), m.From) {
		return
	}
	isVotePending := r.role == RoleCandidate && m.Term == r.term && m.Flags.Has(FlagRepeated)
	if isVotePending && !slices.Contains(e.pendingVoters, m.From) {
		e.pendingVoters = append(e.pendingVoters, m.From)
	}
	isForNextTerm := m.Term == r.term+1 || m.Flags.Has(FlagReject)
	if r.role != RolePreCandidate || !isForNextTerm {
		return
	}
	r.recordBallot(m)
	if !r.hasUsableLeader() && r.hasWon() {
		r.becomeCandidate()
	} else if r.term == 0 && m.Flags.Has(FlagReject) && e.preVoteCount < yieldedPreVoteCount {
		// The voters of a new log start within milliseconds of each other, and abstain until then.
		e.deadline = min(e.deadline, r.now+r.options.CampaignInterval>>(yieldedPreVoteCount-e.preVoteCount))
	}
}

// handleVote applies no leader stickiness: the candidate has passed a pre-vote or received a transfer.
func (r *Raft) handleVote(m *Message) {
	// A unanimous election proves nothing if the other votes are older than the restore of a disk. A first
	// request goes to all voters at once and reaches no later process, but a frozen candidate can repeat it at any
	// time.
	isFree := r.vote == m.From || (r.vote == 0 && (!r.isRollbackPossible || !m.Flags.Has(FlagRepeated)))
	if m.Term < r.term || !isFree || !r.isUpToDate(m) {
		r.sendBallot(MessageVoteResponse, m.From, FlagReject, r.term, 0)
		return
	}
	if r.vote == 0 {
		r.vote = m.From
		r.writes.hardStateDirty = true
		r.election.grantedTerm = r.term
	}
	// A candidate that only needs to know that this log is not ahead must not wait for a slow disk.
	if r.election.isVotePending {
		r.sendBallot(MessagePreVoteResponse, m.From, FlagRepeated, r.term, m.Sequence)
	}
	r.role = RoleFollower
	r.election.isVotePending = true
	r.election.voteFlags = r.computeBallotFlags(m.position())
}

func (r *Raft) handleVoteResponse(m *Message) {
	e := &r.election
	if m.Term != r.term || (r.role != RoleCandidate && r.role != RoleLeader) ||
		!slices.Contains(r.listElectors(), m.From) {
		return
	}
	r.recordBallot(m)
	switch {
	case r.role == RoleLeader:
		// Late votes are judged by the configuration of the election, which an append may have replaced.
		if r.log.newest.index <= r.leading.firstIndex {
			r.leading.unanimous = r.isUnanimous()
		}
	case r.hasWon():
		r.becomeLeader()
	case r.hasLost():
		r.role, e.deadline = RoleFollower, r.now+r.randomize(r.computeCampaignInterval())
	}
}
