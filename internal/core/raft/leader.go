package raft

import (
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// leadingState exists while the replica leads.
type leadingState struct {
	// firstIndex is the index of the leader's first entry.
	firstIndex uint64
	followers  []progress
	unanimous  bool
	// loadFailed suspends entry loads until the next probe timeout.
	loadFailed bool
	// retryDeadline causes another Flush after a send queue was congested.
	retryDeadline time.Duration
	hold          commitHold

	transferee       ids.ReplicaID
	transferDeadline time.Duration
	timeoutNowSent   bool
	// handoverStarted is true once a leader that is no longer a voter has tried a transfer.
	handoverStarted bool
}

// readState numbers the ReadIndex rounds. Numbers are not reused, even across terms.
type readState struct {
	requested, sent, confirmed uint64
}

func (r *Raft) becomeLeader() {
	r.role = RoleLeader
	r.maybeEndSuspicion()
	r.recovery = SnapshotRequest{}
	r.isRestarted = false
	r.election.preVoteCount = 0
	r.election.electionCount = 0
	r.leading = leadingState{
		firstIndex: r.log.last + 1, unanimous: r.isUnanimous(), retryDeadline: never, transferDeadline: never,
	}
	r.updateFollowers()
	if r.log.last == 0 {
		// Entry 1 repeats the initial configuration, which replicas that are added later do not know.
		r.appendConfiguration(*r.configuration())
	} else {
		r.appendEntry(EntryNoop, nil)
	}
}

// StepDown ends leadership within the term. The followers have no timer, so they must be told.
func (r *Raft) StepDown() {
	for i := range r.leading.followers {
		r.sendNotLeader(r.leading.followers[i].id, r.term)
	}
	r.becomeFollower(r.term)
}

func (r *Raft) appendEntry(kind EntryKind, data []byte) uint64 {
	r.log.append(Entry{Index: r.log.last + 1, Term: r.term, Kind: kind, Size: uint32(len(data)), Data: data})
	return r.log.last
}

func (r *Raft) appendConfiguration(c Configuration) {
	r.appendEntry(EntryConfig, AppendConfiguration(nil, c))
	r.leading.hold = commitHold{}
	r.updateFollowers()
}

// updateFollowers makes the progress list follow the newest configuration.
func (r *Raft) updateFollowers() {
	var followers []progress
	for _, id := range r.configuration().Members() {
		if p := r.findFollower(id); p != nil {
			followers = append(followers, *p)
		} else if id != r.id {
			followers = append(followers, progress{
				id: id, next: max(r.log.last, r.leading.firstIndex), epoch: 1, suspected: r.host.IsSuspected(id.Node()),
				probeDeadline: never, noticeDeadline: never, silentSince: never,
			})
		}
	}
	r.leading.followers = followers
}

func (r *Raft) findFollower(id ids.ReplicaID) *progress {
	for i := range r.leading.followers {
		if r.leading.followers[i].id == id {
			return &r.leading.followers[i]
		}
	}
	return nil
}

// hasQuorumWith reports whether the leader and the followers that satisfy predicate form a quorum.
func (r *Raft) hasQuorumWith(predicate func(*progress) bool) bool {
	return r.configuration().HasQuorum(func(id ids.ReplicaID) bool { return id == r.id || predicate(r.findFollower(id)) })
}

func (r *Raft) checkCanPropose() error {
	if r.role != RoleLeader {
		return ErrNotLeader
	}
	if r.leading.transferee != 0 {
		return ErrTransferring
	}
	return nil
}

// Propose appends an entry of kind EntryClient or EntryControl in the current term. It checks no credit.
// The entry is committed once CommitIndex reaches index and the entry there still has that term.
func (r *Raft) Propose(kind EntryKind, data []byte) (index uint64, err error) {
	if kind != EntryClient && kind != EntryControl {
		panic(fmt.Sprintf("raft: Propose with kind=%d", kind))
	}
	if err := r.checkCanPropose(); err != nil {
		return 0, err
	}
	return r.appendEntry(kind, data), nil
}

// ProposeConfiguration starts a change to the given members. If the voters differ, the log enters a
// joint configuration, which the leader leaves by itself. A demoted leader then hands over by itself.
// A former voter must stay a learner. The committed configuration that omits it releases its copy of the records.
func (r *Raft) ProposeConfiguration(voters, learners []ids.ReplicaID) error {
	if err := r.checkCanPropose(); err != nil {
		return err
	}
	if !r.canChangeConfiguration() {
		return ErrConfigurationPending
	}
	next, err := r.configuration().Transition(voters, learners)
	if err == nil {
		err = r.checkHistory(next)
	}
	if err == nil {
		r.appendConfiguration(next)
	}
	return err
}

func (r *Raft) canChangeConfiguration() bool {
	return r.HasCommittedInTerm() && r.log.newest.index <= r.commit
}

// HasCommittedInTerm reports whether this replica leads and has committed an entry of its term.
func (r *Raft) HasCommittedInTerm() bool {
	return r.role == RoleLeader && r.commit >= r.leading.firstIndex
}

// TransferLeadership refuses proposals until target has every entry and has been elected, or until
// TransferTimeout.
func (r *Raft) TransferLeadership(now time.Duration, target ids.ReplicaID) error {
	r.now = now
	if err := r.checkCanPropose(); err != nil {
		return err
	}
	p := r.findFollower(target)
	if p == nil || !p.isReplicating() || !r.configuration().LeaveJoint().IsVoter(target) {
		return fmt.Errorf("%w: target=%v", ErrInvalidTransferee, target)
	}
	r.leading.transferee = target
	r.leading.timeoutNowSent = false
	p.probeDue = p.probeDue || p.match < r.log.last
	r.resetTransferDeadline()
	return nil
}

func (r *Raft) resetTransferDeadline() {
	// The last commit may need a probe first.
	const phaseRoundTrips = 2
	r.leading.transferDeadline = r.now + r.options.TransferTimeout + r.computeQuorumWriteDelay() + phaseRoundTrips*r.ComputeDistance()
}

// Transferee returns the target of the running leadership transfer, or 0.
func (r *Raft) Transferee() ids.ReplicaID { return r.leading.transferee }

// RequestRead asks for a confirmation of leadership, which all requests before the next Flush share. Once
// ConfirmedReadRound reaches round, a read at CommitIndex is linearizable.
func (r *Raft) RequestRead() (round uint64, err error) {
	if r.role != RoleLeader {
		return 0, ErrNotLeader
	}
	r.reads.requested = r.reads.sent + 1
	return r.reads.requested, nil
}

// ConfirmedReadRound returns the newest round that a quorum has confirmed.
func (r *Raft) ConfirmedReadRound() uint64 { return r.reads.confirmed }

func (r *Raft) handleFollowerMessage(m *Message) {
	if m.Type == MessageLeaderQuery {
		r.sendHeartbeat(m.From, 0)
		return
	}
	p := r.findFollower(m.From)
	switch {
	case p == nil:
	case m.Type == MessageHeartbeatResponse:
		if m.Sequence <= r.reads.sent {
			p.readRound = max(p.readRound, m.Sequence)
		}
	default:
		r.handleAppendResponse(p, m)
	}
}

func (r *Raft) sendHeartbeat(to ids.ReplicaID, round uint64) {
	m := r.newMessage(MessageHeartbeat, to)
	m.Sequence = round
	r.host.Send(m)
}

func (r *Raft) flushLeader() {
	r.maybeEndSuspicion()
	r.advanceCommit()
	if r.canChangeConfiguration() && r.configuration().IsJoint() {
		r.appendConfiguration(r.configuration().LeaveJoint())
	}
	isRemoved := r.canChangeConfiguration() && !r.configuration().IsVoter(r.id)
	if !r.hasQuorumWith((*progress).isReachable) || (isRemoved && !r.continueHandover()) {
		r.StepDown()
		return
	}
	r.flushReads()
	for i := range r.leading.followers {
		r.flushReplication(&r.leading.followers[i])
	}
	// Waiting for the commit lets the leader acknowledge all its proposals before it is deposed.
	if p := r.findFollower(r.leading.transferee); p != nil && !r.leading.timeoutNowSent &&
		min(p.match, r.commit) == r.log.last {
		r.leading.timeoutNowSent = true
		// The transferee asks for votes only after a write. An entry that is proposed until then makes it lose.
		r.resetTransferDeadline()
		r.host.Send(r.newMessage(MessageTimeoutNow, p.id))
	}
}

func (r *Raft) advanceCommit() {
	if r.commit == r.log.last || r.leading.hold.isActive {
		return
	}
	index := r.configuration().QuorumValue(func(id ids.ReplicaID) uint64 {
		if id == r.id {
			return r.writes.durable
		}
		return r.findFollower(id).match
	})
	// An entry of an earlier term can still be overwritten after a majority has stored it.
	if index >= r.leading.firstIndex && index > r.commit {
		r.commit = index
		for i := range r.leading.followers {
			p := &r.leading.followers[i]
			p.isOutsideCommitQuorum = p.match < index
		}
	}
}

// continueHandover makes one transfer attempt for a removed leader, and returns false when it has failed.
func (r *Raft) continueHandover() bool {
	if r.leading.transferee == 0 && !r.leading.handoverStarted {
		r.leading.handoverStarted = true
		var best *progress
		for _, id := range r.configuration().Voters {
			if p := r.findFollower(id); p.isReplicating() && (best == nil || p.match > best.match) {
				best = p
			}
		}
		return best != nil && r.TransferLeadership(r.now, best.id) == nil
	}
	return r.leading.transferee != 0
}

func (r *Raft) flushReads() {
	if r.reads.sent < r.reads.requested {
		r.reads.sent = r.reads.requested
		for i := range r.leading.followers {
			if p := &r.leading.followers[i]; !p.suspected && r.owesReadResponse(p) {
				r.sendHeartbeat(p.id, r.reads.sent)
			}
		}
	}
	// Until the leader has committed in its term, its commit index may trail an acknowledged entry.
	if r.reads.confirmed < r.reads.sent && r.HasCommittedInTerm() {
		r.reads.confirmed = max(r.reads.confirmed, r.configuration().QuorumValue(func(id ids.ReplicaID) uint64 {
			if id == r.id {
				return r.reads.sent
			}
			return r.findFollower(id).readRound
		}))
	}
}

func (r *Raft) owesReadResponse(p *progress) bool {
	return max(p.readRound, r.reads.confirmed) < r.reads.sent && r.configuration().IsVoter(p.id)
}

func (r *Raft) tickLeader() {
	l := &r.leading
	if r.now >= l.transferDeadline {
		l.transferee = 0
		l.transferDeadline = never
	}
	if r.now >= l.hold.deadline {
		l.hold.isActive = false
	}
	if r.now >= l.retryDeadline {
		l.retryDeadline = never
	}
	for i := range l.followers {
		p := &l.followers[i]
		if r.now >= p.probeDeadline && r.isExpired(p.probeDeadline, r.computeResponseDelay(p.id), &p.extendedDeadline) {
			r.handleProbeTimeout(p)
		} else if r.now >= p.noticeDeadline && r.needsCommitNotice(p) {
			p.sentCommit = r.commit
			p.noticeDeadline = never
			m := r.newMessage(MessageCommit, p.id)
			m.Flags = FlagDeferrable
			r.host.Send(m)
		}
	}
}

func (r *Raft) computeLeaderDeadline() time.Duration {
	deadline := min(r.leading.retryDeadline, r.leading.transferDeadline)
	if r.leading.hold.isActive {
		deadline = min(deadline, r.leading.hold.deadline)
	}
	for i := range r.leading.followers {
		p := &r.leading.followers[i]
		deadline = min(deadline, max(p.probeDeadline, p.extendedDeadline), p.noticeDeadline)
	}
	return deadline
}
