package raft

import (
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// followingState is a replica's relation to the leader of the current term.
type followingState struct {
	leader ids.ReplicaID
	// retired is true once the leader has stated that it no longer leads this term.
	retired bool
	// unanimous is true if every voter, this process included, voted for the leader.
	unanimous  bool
	useReserve bool
	// isOutsideCommitQuorum is true if the newest append had FlagDeferrable.
	isOutsideCommitQuorum bool
	// verified is the index up to which the log is known to equal the leader's.
	verified     uint64
	leaderCommit uint64

	// acknowledged is the index in the newest response, and epoch that of the newest accepted append.
	acknowledged, epoch uint64
	isResponsePending   bool
	rejection           rejection

	// queryDeadline is the time of the next leader query, and queryExpiry the time to give up.
	queryDeadline, extendedDeadline, queryExpiry time.Duration
	// isQuerySent is false from the leader's last message to the next query.
	isQuerySent      bool
	nextVerification time.Duration
	// preVoteExpiry is the time by which the sender of the last pre-vote repeats it, unless it has found a leader.
	preVoteExpiry time.Duration
}

// rejection is a refused append whose response has not been sent.
type rejection struct {
	pending                    bool
	epoch, hintIndex, hintTerm uint64
}

func (r *Raft) resetFollowing() { r.following = followingState{queryDeadline: never} }

func (r *Raft) retireLeader() {
	r.resetFollowing()
	r.following.retired = true
}

// Recovery returns the leader's current request for a snapshot pull, or the zero value.
func (r *Raft) Recovery() SnapshotRequest { return r.recovery }

// LeaderCommitIndex returns the highest commit index that the leader of the current term has sent.
func (r *Raft) LeaderCommitIndex() uint64 { return r.following.leaderCommit }

// ReportStatus makes a follower send its credit and LocalStatus at the next Flush. Call it when credit
// returns or health changes.
func (r *Raft) ReportStatus() { r.following.isResponsePending = true }

// VerifyLeader makes a follower check that its leader still leads, at most once per ProbeInterval. A live
// node is no proof of that, so call it whenever a client is redirected.
func (r *Raft) VerifyLeader(now time.Duration) {
	r.now = now
	if now >= r.following.nextVerification {
		r.startLeaderQuery()
	}
}

func (r *Raft) startLeaderQuery() {
	f := &r.following
	if r.role == RoleLeader || r.Leader() == 0 {
		return
	}
	if f.queryDeadline == never {
		f.queryExpiry = r.now + r.options.ResponseTimeout
	}
	// A query that waits for the queue delay keeps its deadline, or repeated calls would postpone it forever.
	f.queryDeadline = min(f.queryDeadline, r.now)
	f.nextVerification = r.now + r.options.ProbeInterval
}

func (r *Raft) tickLeaderQuery() {
	f := &r.following
	if r.now < f.queryDeadline {
		return
	}
	switch queueDelay := r.computeQueueDelay(f.leader); {
	case !r.isExpired(f.queryDeadline, queueDelay, &f.extendedDeadline):
	case r.now-2*r.computeResponseDelay(f.leader) >= f.queryExpiry && f.isQuerySent:
		f.leader = 0
		f.queryDeadline = never
	default:
		f.queryDeadline = r.now + r.options.ProbeInterval
		f.isQuerySent = true
		r.host.Send(r.newMessage(MessageLeaderQuery, f.leader))
	}
}

// handleLeaderMessage processes a message from the leader of the current term.
func (r *Raft) handleLeaderMessage(m *Message) {
	f := &r.following
	if m.Flags.Has(FlagUnanimous) && r.election.grantedTerm == r.term {
		f.unanimous = true
	}
	// A rollback may have erased a higher term, so a response could confirm a deposed leader.
	if (r.isRollbackPossible && !f.unanimous) || f.retired {
		return
	}
	if r.role == RoleCandidate {
		r.role = RoleFollower
	}
	f.leader = m.From
	f.queryDeadline = never
	f.isQuerySent = false
	f.leaderCommit = max(f.leaderCommit, m.Commit)
	switch m.Type {
	case MessageAppend:
		r.handleAppend(m)
	case MessageCommit:
		r.verifyEntries(m.position())
	default:
	}
	r.commit = max(r.commit, min(f.leaderCommit, f.verified))

	if m.Type == MessageHeartbeat && m.Sequence != 0 {
		response := r.newMessage(MessageHeartbeatResponse, m.From)
		response.Sequence = m.Sequence
		r.host.Send(response)
	}
	if m.Type == MessageTimeoutNow && r.configuration().IsVoter(r.id) {
		r.becomeCandidate()
		// A removed leader gets no vote request, and would hold its appends until its next probe.
		if !r.configuration().IsVoter(m.From) {
			r.sendNotLeader(m.From, m.Term)
		}
	}
}

func (r *Raft) handleAppend(m *Message) {
	f := &r.following
	f.useReserve, f.isOutsideCommitQuorum = m.Flags.Has(FlagUseReserve), m.Flags.Has(FlagDeferrable)
	// An earlier leader's target may be higher than anything that the remaining replicas have applied.
	if m.RecoveryIndex > 0 {
		r.recovery = SnapshotRequest{m.RecoveryIndex, m.Flags.Has(FlagUrgent)}
	}
	index := m.Index
	term := m.LogTerm
	entries := m.Entries
	for len(entries) > 0 && index < r.log.base {
		index = entries[0].Index
		term = entries[0].Term
		entries = entries[1:]
	}
	if index < r.log.base {
		// The response reports the commit index, from which the leader continues.
		f.epoch = m.Sequence
		f.isResponsePending = true
		r.checkLeaderEntry(m, Position{Term: term, Index: index})
		return
	}
	// A leader that conflicts with a committed entry gets no response.
	if !r.log.contains(index, term) {
		if index > r.commit {
			r.rejectAppend(m, max(r.log.findMatchCandidate(index, term), r.log.base))
		}
		r.checkLeaderEntry(m, Position{Term: term, Index: index})
		return
	}
	for len(entries) > 0 && r.log.contains(entries[0].Index, entries[0].Term) {
		index = entries[0].Index
		entries = entries[1:]
	}
	// No correct leader contradicts what it has sent before, and verified must stay within the log.
	if len(entries) > 0 && index < max(r.commit, f.verified) {
		r.checkLeaderEntry(m, Position{Term: entries[0].Term, Index: entries[0].Index})
		return
	}
	count := r.countAcceptable(index, entries)
	if count > 0 {
		r.log.truncateAfter(index)
		r.writes.invalidateAfter(index)
		for i := range entries[:count] {
			r.log.append(entries[i])
		}
		index = r.log.last
		r.recovery = SnapshotRequest{}
	}
	f.verified = max(f.verified, index)
	f.epoch = m.Sequence
	if count < len(entries) {
		r.rejectAppend(m, index)
	}
	// A probe is answered without waiting for entry writes, so that a slow disk is not taken for silence.
	f.isResponsePending = f.isResponsePending || count == 0
}

// computeCredit returns how much the log may hold beyond index, including what it already holds there.
func (r *Raft) computeCredit(index uint64) LogSize {
	available := r.host.AvailableCredit(r.following.useReserve)
	return LogSize{max(available.Bytes, 0), max(available.Entries, 0)}.Add(r.log.clientSize(index, r.log.last))
}

// countAcceptable returns how many of entries, which replace the log after index, fit in the credit.
func (r *Raft) countAcceptable(index uint64, entries []Entry) int {
	if len(entries) == 0 {
		return 0
	}
	credit := r.computeCredit(index)
	for i := range entries {
		if entries[i].Kind != EntryClient {
			continue
		}
		credit = credit.Subtract(LogSize{int64(entries[i].Size), 1})
		if !credit.Covers(LogSize{}) {
			return i
		}
	}
	return len(entries)
}

func (r *Raft) rejectAppend(m *Message, hintIndex uint64) {
	r.following.rejection = rejection{true, m.Sequence, hintIndex, r.log.termAt(hintIndex)}
}

// flushFollower sends at most one append response for the whole batch.
func (r *Raft) flushFollower() {
	f := &r.following
	if r.recovery.TargetIndex <= r.commit {
		r.recovery = SnapshotRequest{}
	}
	if f.queryDeadline <= r.now {
		r.tickLeaderQuery()
	}
	// A removed leader may be deleted before it hands over, which its live node would never reveal.
	if c := r.configuration(); f.queryDeadline == never && !c.IsVoter(f.leader) && c.IsVoter(r.id) && r.Leader() != 0 {
		f.queryDeadline = r.now + r.options.ProbeInterval
		f.queryExpiry = r.now + r.options.ResponseTimeout
	}
	index := min(max(f.verified, r.commit), r.writes.durable)
	hasNews := index > f.acknowledged || f.isResponsePending || f.rejection.pending
	if f.leader == 0 || !hasNews || !r.writes.isStateDurable() {
		return
	}
	// A rolled-back replica has regained whatever it lost only when it holds an entry of the unanimous leader.
	if r.log.termAt(index) == r.term {
		r.maybeEndSuspicion()
		r.isRestarted = r.isRestarted && index < f.leaderCommit
	}
	credit := r.computeCredit(index)
	status := r.host.LocalStatus()
	m := r.newMessage(MessageAppendResponse, f.leader)
	m.Index, m.LogTerm, m.Sequence, m.Credit, m.Status = index, r.log.termAt(index), f.epoch, credit, status
	m.Flags = flagIf(f.isOutsideCommitQuorum, FlagDeferrable)
	if f.rejection.pending {
		m.Flags = FlagReject
		m.Sequence = f.rejection.epoch
		m.HintIndex = f.rejection.hintIndex
		m.HintTerm = f.rejection.hintTerm
	}
	m.Flags |= flagIf(status.LacksHistory, FlagLacksHistory)
	f.acknowledged = index
	f.isResponsePending = false
	f.rejection = rejection{}
	r.host.Send(m)
}
