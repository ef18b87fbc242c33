package raft

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// never is the deadline of a timer that is not running.
const never = time.Duration(math.MaxInt64)

// Raft is one replica's consensus state. See the package documentation for the call order.
type Raft struct {
	logID   ids.LogID
	id      ids.ReplicaID
	host    Host
	options Options
	random  rand.PCG
	now     time.Duration

	role   Role
	term   uint64
	vote   ids.ReplicaID
	commit uint64
	log    entryLog
	// snapshotIndex is the index of the snapshot that was last restored or installed.
	snapshotIndex uint64
	// isRollbackPossible and voteFloor are the fields of Config, for as long as they are in force.
	isRollbackPossible bool
	voteFloor          Position
	// isLossAccepted is Config.IsLossAccepted.
	isLossAccepted bool
	// isRestarted is true until this process has led, or has durably stored all that a leader has committed.
	isRestarted bool
	// divergence is nil unless isDiverged.
	isDiverged bool
	divergence *Divergence
	// supersedingLeader is the result of SupersedingLeader.
	supersedingLeader ids.ReplicaID
	// otherReplicas is the argument of SetOtherReplicas.
	otherReplicas []ids.ReplicaID
	// listedLeader is following.leader at the last change that TakeChangedPeers reported.
	listedLeader ids.ReplicaID

	writes     writeState
	election   electionState
	following  followingState
	leading    leadingState
	reads      readState
	recovery   SnapshotRequest
	loadActive bool
	scratch    *Scratch
}

// Scratch holds the arguments of calls to a Host, so that steady state allocates nothing. Replicas that one goroutine
// drives may share it, which keeps it in the CPU's cache. The zero value is ready for use.
type Scratch struct {
	message Message
	entries []Entry
}

func (s *Scratch) releaseEntries() {
	clear(s.entries)
	s.entries = s.entries[:0]
	if cap(s.entries) > maxMessageEntries {
		s.entries = nil
	}
}

// New restores a replica from config. It calls no method of host.
func New(now time.Duration, config Config, host Host) (*Raft, error) {
	r := &Raft{
		logID: config.Log, id: config.ID, host: host, options: config.Options.withDefaults(), now: now,
		term: config.HardState.Term, vote: config.HardState.Vote, isRollbackPossible: config.IsRollbackPossible,
		scratch: cmp.Or(config.Scratch, &Scratch{}), snapshotIndex: config.Snapshot.Index,
		voteFloor: config.VoteFloor, isLossAccepted: config.IsLossAccepted, isRestarted: true,
	}
	r.random.Seed(config.Seed^uint64(config.Log)*0x9e3779b97f4a7c15, uint64(config.ID))
	r.log.reset(config.Snapshot)
	for _, entry := range config.Entries {
		if entry.Index != r.log.last+1 || entry.Term < r.log.lastTerm() {
			return nil, fmt.Errorf("raft: log=%d: entry index=%d term=%d does not follow index=%d term=%d",
				r.logID, entry.Index, entry.Term, r.log.last, r.log.lastTerm())
		}
		if entry.Kind == EntryConfig {
			if _, _, err := DecodeConfiguration(entry.Data); err != nil {
				return nil, fmt.Errorf("raft: log=%d: entry index=%d: %w", r.logID, entry.Index, err)
			}
		}
		r.log.append(entry)
	}
	r.commit = max(r.log.base, min(config.HardState.Commit, r.log.last))
	r.writes.written = r.log.last
	r.writes.durable = r.log.last
	r.maybeClearVoteFloor()
	r.resetFollowing()
	r.election.nonce = r.random.Uint64()
	if r.log.lastTerm() > r.term {
		r.term = r.log.lastTerm()
		r.vote = 0
		r.writes.hardStateDirty = true
	}

	// An existing leader probes a restarted replica well within the election timeout.
	r.election.deadline = now + r.randomize(r.computeElectionTimeout())
	if voters := r.configuration().Voters; len(voters) > 0 && voters[0] == r.id && (r.term == 0 || len(voters) == 1) {
		r.election.deadline = now
	}
	return r, nil
}

// Step processes one message. It retains the payloads of m.Entries, but not m or the slice.
func (r *Raft) Step(now time.Duration, m *Message) {
	r.now = now
	if m.To != r.id || m.Log != r.logID || m.From == r.id || m.From == 0 || r.dropForeignMessage(m) || r.isDiverged {
		return
	}
	// A pre-vote and its grant carry a term that nobody has entered.
	isProspective := m.Type == MessagePreVote || (m.Type == MessagePreVoteResponse && !m.Flags.Has(FlagReject))
	if m.Term > r.term && !isProspective {
		r.becomeFollower(m.Term)
	}
	switch m.Type {
	case MessagePreVote:
		r.handlePreVote(m)
	case MessageVote:
		r.handleVote(m)
	case MessagePreVoteResponse:
		r.handlePreVoteResponse(m)
	case MessageVoteResponse:
		r.handleVoteResponse(m)
	case MessageNotLeader:
		if m.Sequence == r.term && m.From == r.following.leader {
			r.retireLeader()
		}
	case MessageAppend, MessageCommit, MessageHeartbeat, MessageTimeoutNow:
		if m.Term < r.term {
			r.sendNotLeader(m.From, m.Term)
		} else if r.role != RoleLeader {
			r.handleLeaderMessage(m)
		}
	case MessageAppendResponse, MessageHeartbeatResponse, MessageLeaderQuery:
		if m.Term < r.term || r.role != RoleLeader {
			r.sendNotLeader(m.From, m.Term)
		} else {
			r.handleFollowerMessage(m)
		}
	}
}

// Tick runs the timers that are due. An early call does nothing.
func (r *Raft) Tick(now time.Duration) {
	r.now = now
	if r.role == RoleLeader {
		r.tickLeader()
		return
	}
	r.tickLeaderQuery()
	r.tickElection()
}

// Flush emits the writes and messages that the inputs since the last call caused, and advances a
// leader's commit index.
func (r *Raft) Flush(now time.Duration) {
	r.now = now
	if r.role == RoleCandidate {
		r.flushCandidate()
	}
	if r.role == RoleLeader {
		r.flushLeader()
	}
	r.flushWrites()
	if r.role != RoleLeader {
		r.flushFollower()
		r.flushElection()
	}
}

// NextDeadline returns the time of the next Tick, or false if no timer is running. It is valid after Flush.
func (r *Raft) NextDeadline() (deadline time.Duration, ok bool) {
	if r.role == RoleLeader {
		deadline = r.computeLeaderDeadline()
	} else {
		deadline = min(max(r.election.deadline, r.election.extendedDeadline),
			max(r.following.queryDeadline, r.following.extendedDeadline))
	}
	return deadline, deadline != never
}

// OnSuspicionChanged reports that Host.IsSuspected(node) has changed, in either direction.
func (r *Raft) OnSuspicionChanged(now time.Duration, node ids.NodeID) { r.OnLinkReset(now, node) }

// OnLinkReset reports that messages to or from node may have been lost, or that node has restarted.
func (r *Raft) OnLinkReset(now time.Duration, node ids.NodeID) {
	r.now = now
	if r.role == RoleLeader {
		for i := range r.leading.followers {
			if p := &r.leading.followers[i]; p.id.Node() == node {
				p.suspected = r.host.IsSuspected(node)
				p.restartProbing()
			}
		}
		return
	}
	r.election.preVoteCount = 0
	r.election.extendedDeadline = 0
	if r.following.leader.Node() == node {
		r.startLeaderQuery()
	}
}

// TakeChangedPeers returns this node and those whose suspicions and link resets concern the replica, if they may have
// changed since the last call. A new replica follows a leader before it has a configuration.
func (r *Raft) TakeChangedPeers() (nodes []ids.NodeID, isChanged bool) {
	if !r.log.hasNewConfiguration && r.listedLeader == r.following.leader {
		return nil, false
	}
	r.log.hasNewConfiguration = false
	r.listedLeader = r.following.leader
	for _, id := range append(r.configuration().Members(), r.id, r.listedLeader) {
		if id != 0 && !slices.Contains(nodes, id.Node()) {
			nodes = append(nodes, id.Node())
		}
	}
	return nodes, true
}

// becomeFollower ends any leadership or candidacy, and enters term if it is higher.
func (r *Raft) becomeFollower(term uint64) {
	if r.role == RoleLeader {
		r.election.deadline = r.now + r.randomize(r.computeElectionTimeout())
		if term == r.term+1 && r.leading.transferee != 0 && r.leading.timeoutNowSent {
			r.startGracePeriod()
		}
		r.leading = leadingState{}
	}
	r.role = RoleFollower
	if term > r.term {
		r.term = term
		r.vote = 0
		r.writes.hardStateDirty = true
		r.election.isVotePending = false
		r.resetFollowing()
	}
}

// newMessage resets the reused message. The caller fills in the rest and passes it to Host.Send.
func (r *Raft) newMessage(messageType MessageType, to ids.ReplicaID) *Message {
	m := &r.scratch.message
	*m = Message{Type: messageType, Log: r.logID, From: r.id, To: to, Term: r.term, Commit: r.commit}
	return m
}

// sendNotLeader denies leadership of deniedTerm. A receiver in that term also learns this replica's term.
func (r *Raft) sendNotLeader(to ids.ReplicaID, deniedTerm uint64) {
	m := r.newMessage(MessageNotLeader, to)
	m.Sequence = deniedTerm
	r.host.Send(m)
}

// randomize returns a duration from minimum up to twice minimum.
func (r *Raft) randomize(minimum time.Duration) time.Duration {
	return minimum + time.Duration(r.random.Uint64()%uint64(minimum+1))
}

func (r *Raft) configuration() *Configuration { return &r.log.newest.configuration }

// ID returns this replica's ID.
func (r *Raft) ID() ids.ReplicaID { return r.id }

// Role returns the current role.
func (r *Raft) Role() Role { return r.role }

// Term returns the current term, which may not be durable yet.
func (r *Raft) Term() uint64 { return r.term }

// Leader returns the leader of the current term, or 0 if it is unknown or suspected.
func (r *Raft) Leader() ids.ReplicaID {
	if r.role == RoleLeader {
		return r.id
	}
	if leader := r.following.leader; leader != 0 && !r.host.IsSuspected(leader.Node()) {
		return leader
	}
	return 0
}

// IsRollbackPossible reports whether the mark that Config.IsRollbackPossible set is still in force.
func (r *Raft) IsRollbackPossible() bool { return r.isRollbackPossible }

// CommitIndex returns the highest index known to be committed. It may exceed DurableIndex.
func (r *Raft) CommitIndex() uint64 { return r.commit }

// DurableIndex returns the index up to which the local log is durable.
func (r *Raft) DurableIndex() uint64 { return r.writes.durable }

// FirstIndex returns the lowest index that has not been compacted. It is LastIndex+1 in an empty log.
func (r *Raft) FirstIndex() uint64 { return r.log.base + 1 }

// LastIndex returns the index of the newest entry.
func (r *Raft) LastIndex() uint64 { return r.log.last }

// Entry returns the entry at index, which must be from FirstIndex to LastIndex.
func (r *Raft) Entry(index uint64) Entry { return r.log.at(index).Entry }

// TermAt returns the term of the entry at index, or false if index is not from FirstIndex-1 to LastIndex.
func (r *Raft) TermAt(index uint64) (term uint64, ok bool) {
	if index < r.log.base || index > r.log.last {
		return 0, false
	}
	return r.log.termAt(index), true
}

// ClientSize sums, in constant time, the log's client entries with after < Index <= through.
func (r *Raft) ClientSize(after, through uint64) LogSize { return r.log.clientSize(after, through) }

// Configuration returns the newest configuration and its index. It is committed if index <= CommitIndex.
func (r *Raft) Configuration() (c Configuration, index uint64) {
	return r.log.newest.configuration, r.log.newest.index
}

// ConfigurationAt returns the configuration in effect at index, which must be at least FirstIndex-1.
func (r *Raft) ConfigurationAt(index uint64) Configuration {
	if index >= r.log.newest.index {
		return r.log.newest.configuration
	}
	return r.log.configurations[r.log.findConfiguration(index)].configuration
}
