package raft

// This file keeps the records of committed entries on enough voters, although a replica may vote with only a tail of the
// log. journal/tail-model.md derives the rules H1 and H3.

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// commitHoldSpacing times the limit of a commit hold passes between the starts of two holds.
const commitHoldSpacing = 10

// commitHold stops the commit index for new voters that have all earlier history, but always answer after a commit.
type commitHold struct {
	// isActive ends at deadline, or with the next configuration.
	isActive                bool
	deadline, nextStartTime time.Duration
}

// recordHistory takes an append response of this term whose position the leader's log contains. A replica that has not
// reached this term could still let an earlier leader overwrite its copy, so no other report may count.
func (p *progress) recordHistory(m *Message) {
	if !m.Flags.Has(FlagLacksHistory) {
		p.historyIndex = max(p.historyIndex, m.Index)
	} else if p.historyIndex > 0 {
		// m may have been overtaken by the report that the history is complete, which a probe repeats.
		p.historyIndex = 0
		p.probeDue = true
	}
}

// getHistoryIndex returns the index up to which id is known to store every record durably. It is 0 for a non-member,
// and for one that lacks a key file.
func (r *Raft) getHistoryIndex(id ids.ReplicaID) uint64 {
	local := r.host.LocalStatus()
	if p := r.findFollower(id); p != nil && p.status.KeyFileEnd >= local.RequiredKeyFileEnd {
		return p.historyIndex
	}
	if id != r.id || local.LacksHistory || local.KeyFileEnd < local.RequiredKeyFileEnd {
		return 0
	}
	return r.writes.durable
}

// checkHistory returns ErrHistoryMissing if next, which the leader is about to append, would break H1 or H3.
func (r *Raft) checkHistory(next Configuration) error {
	// Whatever commits after the joint entry is appended needs acknowledgements from a majority of the new voters.
	if next.IsJoint() && computeMajorityValue(next.Voters, r.getHistoryIndex) < r.commit {
		r.maybeHoldCommit(next.Voters)
		return ErrHistoryMissing
	}
	members := next.LeaveJoint().Members()
	isReleased := func(id ids.ReplicaID) bool { return !slices.Contains(members, id) }
	if slices.ContainsFunc(r.configuration().Members(), isReleased) && (next.IsJoint() || !r.HasHistoryOnAllVoters()) {
		return ErrHistoryMissing
	}
	return nil
}

// HasHistoryOnAllVoters reports whether this replica leads, and every voter has all records up to the newest configuration.
func (r *Raft) HasHistoryOnAllVoters() bool {
	return r.role == RoleLeader &&
		!r.configuration().hasVoter(func(id ids.ReplicaID) bool { return r.getHistoryIndex(id) < r.log.newest.index })
}

// TermStartIndex returns the index of a leader's first entry. It follows all that earlier leaders have committed.
func (r *Raft) TermStartIndex() uint64 { return r.leading.firstIndex }

// maybeHoldCommit starts a hold if a majority of voters only has to acknowledge entries that it has been sent. That delays
// a commit no more than the joint configuration will.
func (r *Raft) maybeHoldCommit(voters []ids.ReplicaID) {
	isAboutToMatch := func(id ids.ReplicaID) bool {
		p := r.findFollower(id)
		return r.getHistoryIndex(id) > 0 && (p == nil || (p.isReplicating() && p.next > r.commit))
	}
	if hold := &r.leading.hold; r.now >= hold.nextStartTime && hasMajority(voters, isAboutToMatch) {
		limit := r.options.TransferTimeout
		*hold = commitHold{isActive: true, deadline: r.now + limit, nextStartTime: r.now + commitHoldSpacing*limit}
	}
}

// maybeEndSuspicion is called when the log reaches that of a unanimous leader. The disk may have lost any record, so its
// mark lasts until it has them all (H2).
func (r *Raft) maybeEndSuspicion() {
	r.isRollbackPossible = r.isRollbackPossible && r.host.LocalStatus().LacksHistory
}

// maybeConfirmEntries tells a follower that needs a snapshot which of its entries have committed. No probe can, because the
// leader has compacted them. Their records may be on no other reachable replica, and only apply makes them a source.
func (r *Raft) maybeConfirmEntries(p *progress, response *Message) {
	if !response.Flags.Has(FlagReject) || response.HintIndex <= response.Commit {
		return
	}
	if committed := r.host.FindCommittedEntry(response.HintTerm); committed.Index > response.Commit {
		m := r.newMessage(MessageCommit, p.id)
		m.Index, m.LogTerm = committed.Index, committed.Term
		r.host.Send(m)
	}
}

// verifyEntries takes an entry of the leader's log. Any earlier entry of the same term precedes it there too.
func (r *Raft) verifyEntries(entry Position) {
	if index := r.log.findMatchCandidate(entry.Index, entry.Term); r.log.contains(index, entry.Term) {
		r.following.verified = max(r.following.verified, index)
	}
}
