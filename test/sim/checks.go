package sim

import (
	"bytes"
	"slices"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// checkStep runs after every Flush.
func (h *host) checkStep() {
	if h.core.Role() == raft.RoleLeader && h.core.Term() != h.leaderTerm {
		h.leaderTerm = h.core.Term()
		h.checkNewLeader()
	}
	if h.replica.IsDiverged() {
		h.failf("divergence: replica=%v reports that %v", h.member.id, h.replica.Divergence())
	}
	h.checkCommit()
	for _, request := range h.completed {
		h.checkAcknowledgement(request)
	}
	h.completed = h.completed[:0]
	if backlog := h.node.pool.Backlog(); h.logs[0].id != ids.CatalogLog && !backlog.Fits(h.limits.NodeBacklog) {
		h.failf("I3: node=%d has backlog=%+v, limit=%+v", h.node.id, backlog, h.limits.NodeBacklog)
	}
}

func (h *host) checkNewLeader() {
	term := h.core.Term()
	h.record("election", h.member.id)
	if other := h.log.leaders[term]; other != nil {
		h.failf("election safety: replica=%v and replica=%v both won term=%d", other.member.id, h.member.id, term)
	}
	h.log.leaders[term] = h
	index := h.log.getCommitIndex()
	for h.log.committed[index].commitTerm > term {
		index--
	}
	if expected := h.log.committed[index].Term; !h.written.holds(index, expected) {
		h.failf("leader completeness: replica=%v leads term=%d without index=%d term=%d",
			h.member.id, term, index, expected)
	}
	h.maybeTriggerFault(h.node, 1)
}

// checkCommit compares the newly committed entries with the history, and extends it.
func (h *host) checkCommit() {
	commit := h.core.CommitIndex()
	log := h.log
	if commit < h.checkedIndex {
		h.failf("commit index: replica=%v went from %d to %d", h.member.id, h.checkedIndex, commit)
	}
	for index := max(h.checkedIndex, h.written.checkpoint.Index) + 1; index <= commit; index++ {
		entry := h.written.getEntries(index - 1)[0]
		if index > log.getCommitIndex() {
			h.checkDurableOnQuorum(entry)
			firstOffset := log.state.FirstOffset()
			log.commitEntry(entry, h.core.Term())
			h.checkSettings(log, firstOffset)
			if entry.Kind == raft.EntryConfig {
				h.checkHistoryOnMajority()
			}
			if index == commit && entry.Term != h.core.Term() {
				h.failf("commit rule: replica=%v in term=%d committed index=%d of term=%d by counting",
					h.member.id, h.core.Term(), index, entry.Term)
			}
		} else if expected := &log.committed[index].Entry; !isSameEntry(&entry, expected) {
			h.failf("state machine safety: replica=%v commits index=%d term=%d, expected term=%d",
				h.member.id, index, entry.Term, expected.Term)
		}
	}
	h.checkedIndex = commit
}

// checkDurableOnQuorum accepts any configuration that the leader can have used since it appended entry.
func (h *host) checkDurableOnQuorum(entry raft.Entry) {
	isDurable := func(id ids.ReplicaID) bool {
		m := h.log.findMember(id)
		return m.disk.holds(entry.Index, entry.Term) ||
			slices.ContainsFunc(m.lostDisks, func(d disk) bool { return d.holds(entry.Index, entry.Term) })
	}
	for index := entry.Index; index <= h.core.LastIndex(); index++ {
		if h.core.ConfigurationAt(index).HasQuorum(isDurable) {
			return
		}
	}
	h.failf("I1: replica=%v commits index=%d term=%d, which no quorum has synced", h.member.id, entry.Index, entry.Term)
}

// checkMessage verifies that the state that message vouches for is durable.
func (h *host) checkMessage(message *raft.Message) {
	d := &h.member.disk
	switch {
	case message.Type == raft.MessageVote:
		h.checkVote(message.Term, message.From)
	case message.Type == raft.MessageVoteResponse && !message.Flags.Has(raft.FlagReject):
		h.checkVote(message.Term, message.To)
	case message.Type == raft.MessageAppendResponse:
		if d.hardState.Term < message.Term || !d.holds(message.Index, message.LogTerm) {
			h.failf("I1: replica=%v acknowledges index=%d in term=%d with durable index=%d term=%d",
				h.member.id, message.Index, message.Term, d.getLastIndex(), d.hardState.Term)
		}
	case message.RecoveryIndex > 0 && message.Flags.Has(raft.FlagUrgent):
		h.counters["urgent recovery"]++
	}
}

func (h *host) checkVote(term uint64, candidate ids.ReplicaID) {
	if durable := h.member.disk.hardState; durable.Term < term {
		h.failf("vote durability: replica=%v votes in term=%d with durable state=%+v", h.member.id, term, durable)
	}
	id := voteID{h.member, term}
	mayHaveForgotten := h.member.isRollbackPossible || slices.Contains(h.untracedMembers, h.member)
	if earlier, found := h.log.votes[id]; found && earlier != candidate && !mayHaveForgotten {
		h.failf("single vote: replica=%v votes for %v and %v in term=%d", h.member.id, earlier, candidate, term)
	}
	h.log.votes[id] = candidate
}

func (h *host) checkEntryWrite(entries []raft.Entry) {
	w := &h.written
	first := entries[0].Index
	if first <= w.checkpoint.Index || first > w.getLastIndex()+1 {
		h.failf("host contract: replica=%v writes index=%d to a log with (%d, %d]",
			h.member.id, first, w.checkpoint.Index, w.getLastIndex())
	}
	if first <= w.getLastIndex() {
		h.record("log truncation", h.member.id)
		h.checkDropAfter(first-1, entries)
	}
	previousTerm := w.checkpoint.Term
	if first-1 > w.checkpoint.Index {
		previousTerm = w.getEntries(first - 2)[0].Term
	}
	for _, entry := range entries {
		id := entryID{entry.Index, entry.Term}
		if other, found := h.log.written[id]; !found {
			h.log.written[id] = writtenEntry{entry, previousTerm}
			h.observeProposal(entry)
		} else if other.previousTerm != previousTerm || !isSameEntry(&other.Entry, &entry) {
			h.failf("log matching: replica=%v has another entry or predecessor at index=%d term=%d",
				h.member.id, entry.Index, entry.Term)
		}
		previousTerm = entry.Term
	}
}

// checkDropAfter verifies that dropping the entries above index loses none that a leader of this replica's
// term or an earlier one has committed. A stale leader may overwrite what a later one commits elsewhere.
func (h *host) checkDropAfter(index uint64, replacements []raft.Entry) {
	for i, entry := range h.written.getEntries(index) {
		if entry.Index > h.log.getCommitIndex() || (i < len(replacements) && replacements[i].Term == entry.Term) {
			continue
		}
		if committed := &h.log.committed[entry.Index]; committed.Term == entry.Term && committed.commitTerm <= h.core.Term() {
			h.failf("I6: replica=%v drops committed index=%d term=%d", h.member.id, entry.Index, entry.Term)
		}
	}
}

func (h *host) observeProposal(entry raft.Entry) {
	switch entry.Kind {
	case raft.EntryClient:
		if request := h.findRequest(entry.Data); request != nil {
			request.isWritten = true
			h.checkRefusal(request)
		}
	case raft.EntryConfig:
		if entry.Index > 1 {
			h.record("configuration change", h.member.id)
			h.maybeTriggerFault(h.node, 1)
		}
	default:
	}
}

func (h *host) checkBacklog(d *disk) {
	var backlog raft.LogSize
	for _, entry := range d.getEntries(d.checkpoint.Index) {
		if entry.Kind == raft.EntryClient {
			backlog = backlog.Add(raft.LogSize{Bytes: int64(entry.Size), Entries: 1})
		}
	}
	if !backlog.Fits(h.limits.ReplicaBacklog) {
		h.failf("I2: replica=%v holds backlog=%+v beyond checkpoint=%d, limit=%+v",
			h.member.id, backlog, d.checkpoint.Index, h.limits.ReplicaBacklog)
	}
}

// checkConvergence runs when the cluster is silent: every voter must have applied the whole history.
func (s *simulation) checkConvergence() {
	for _, log := range s.logs {
		if configuration := log.getNewest().configuration; !configuration.Equal(raft.Configuration{Voters: log.target}) {
			s.failf("convergence: log=%d has configuration=%v, expected voters=%v", log.id, configuration, log.target)
		}
		expected := log.applied.Encode(nil)
		for _, id := range log.target {
			h := log.findMember(id).host
			if missing := h.member.disk.missingIndexes; len(missing) > 0 {
				s.failf("convergence: log=%d replica=%v lacks the records of indexes=%v", log.id, id, missing)
			}
			if h.store.applied.Index != log.getCommitIndex() || h.core.Leader() == 0 ||
				!bytes.Equal(h.store.state.Encode(nil), expected) {
				s.failf("convergence: log=%d replica=%v has applied=%d leader=%v, expected the state at index=%d",
					log.id, id, h.store.applied.Index, h.core.Leader(), log.getCommitIndex())
			}
		}
	}
	for _, request := range s.requests {
		if !request.isComplete && request.host.isOpen() {
			s.failf("convergence: request=%d to replica=%v was never answered", request.id, request.host.member.id)
		}
	}
	for _, n := range s.nodes {
		if n.isUp && (n.pool.Backlog() != raft.LogSize{} || n.cache.SizeBytes() != 0) {
			s.failf("convergence: idle node=%d has backlog=%+v cachedBytes=%d",
				n.id, n.pool.Backlog(), n.cache.SizeBytes())
		}
	}
}
