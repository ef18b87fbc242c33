package raft

import (
	"time"
)

const (
	// maxMessageEntries limits the entries in one message.
	maxMessageEntries = 4096
	// congestionRetryInterval is the least time after which an otherwise idle leader tries a send again.
	congestionRetryInterval = 5 * time.Millisecond
	// noticeRoundsPerDelay divides CommitNoticeDelay into a grid that is common to the logs of a node, so that
	// their commit notices share packets.
	noticeRoundsPerDelay = 3
	// urgentNoticeDelay replaces CommitNoticeDelay when something waits for the notice.
	urgentNoticeDelay = 5 * time.Millisecond
)

func (r *Raft) handleAppendResponse(p *progress, m *Message) {
	p.silentSince = never
	p.unresponsive = false
	// A follower that has lost its last write rejects what it once acknowledged. This response sets its match anew.
	if m.Flags.Has(FlagReject) && m.Sequence == p.epoch && r.log.findMatchCandidate(m.HintIndex, m.HintTerm) < p.match {
		p.match = 0
		p.historyIndex = 0
	}
	// After a snapshot, a follower reports an entry that it never compared with this leader's.
	if m.Index >= p.match && r.log.contains(m.Index, m.LogTerm) {
		if m.Index > p.match {
			p.advanceMatch(m.Index)
		}
		p.recordHistory(m)
		p.creditLimit = r.log.totalAt(m.Index).Add(m.Credit)
		p.creditReported = true
		p.creditRequested = false
	}
	p.status = m.Status
	p.status.LacksHistory = m.Flags.Has(FlagLacksHistory)
	p.reportedCommit = m.Commit
	switch {
	case p.state != FollowerReplicating:
		r.advanceRecovery(p)
		r.maybeConfirmEntries(p, m)
	case m.Sequence != p.epoch:
	case !m.Flags.Has(FlagReject):
		p.probing = false
	default:
		next := max(r.log.findMatchCandidate(m.HintIndex, m.HintTerm), p.match) + 1
		// A rejection that changes nothing is retried by the timer, so that it cannot cause a busy loop.
		if next < p.next || !p.probing {
			p.next = min(p.next, next)
			p.restartProbing()
		}
	}
}

// flushReplication sends p what it can take, and runs its timers while it owes a response.
func (r *Raft) flushReplication(p *progress) {
	if p.suspected {
		p.probeDeadline = never
		p.noticeDeadline = never
		p.silentSince = never
		return
	}
	r.updateRecovery(p)
	if p.state == FollowerReplicating && !p.probing {
		r.sendEntries(p, nil)
	}
	if p.probeDue {
		r.sendProbe(p)
	}
	r.scheduleCommitNotice(p)
	switch {
	case p.unresponsive:
		p.probeDeadline = min(p.probeDeadline, r.now+r.options.ResponseTimeout)
	case p.match < r.log.last || p.probing || p.creditRequested || r.owesReadResponse(p):
		interval := min(r.options.ProbeInterval<<min(p.timeoutCount, 8), r.options.ResponseTimeout/2)
		p.probeDeadline = min(p.probeDeadline, r.now+interval)
	case p.reportedCommit < r.commit:
		// A commit notice has no response. Usually the next append's response confirms it first.
		p.probeDeadline = min(p.probeDeadline, r.now+r.options.ResponseTimeout)
	default:
		p.probeDeadline = never
	}
}

func (r *Raft) needsCommitNotice(p *progress) bool {
	return p.isReplicating() && !p.probing && p.sentCommit < min(r.commit, p.next-1)
}

// scheduleCommitNotice gives a later append time to carry the commit index, except for a follower
// that is short of credit, which regains it only by applying.
func (r *Raft) scheduleCommitNotice(p *progress) {
	switch delay := r.options.CommitNoticeDelay; {
	case !r.needsCommitNotice(p):
		p.noticeDeadline = never
	case p.creditRequested || !p.creditLimit.Covers(r.log.totalAt(r.log.last).Add(r.options.PauseLag)):
		p.noticeDeadline = min(p.noticeDeadline, r.now+min(delay, urgentNoticeDelay))
	case p.noticeDeadline == never:
		p.noticeDeadline = (r.now + delay).Truncate(delay / noticeRoundsPerDelay)
	}
}

// handleProbeTimeout probes instead of resending entries, since a slow disk is likelier than a loss.
func (r *Raft) handleProbeTimeout(p *progress) {
	if p.silentSince == never {
		p.silentSince = r.now
	} else if r.now-p.silentSince >= r.options.ResponseTimeout+r.computeResponseDelay(p.id) && !p.unresponsive {
		p.unresponsive = true
		p.restartProbing()
	}
	p.timeoutCount++
	p.probeDue = true
	p.probeDeadline = never
	r.leading.loadFailed = false
	if r.owesReadResponse(p) {
		r.sendHeartbeat(p.id, r.reads.sent)
	}
}

func (r *Raft) sendProbe(p *progress) {
	if p.state == FollowerReplicating {
		r.sendAppend(p, p.next-1, nil)
	} else {
		r.sendAppend(p, max(p.match, r.log.base), nil)
	}
}

func (r *Raft) sendAppend(p *progress, previousIndex uint64, entries []Entry) {
	m := r.newMessage(MessageAppend, p.id)
	m.Index, m.LogTerm, m.Entries = previousIndex, r.log.termAt(previousIndex), entries
	m.Sequence = p.epoch
	m.RecoveryIndex = p.recovery.TargetIndex
	m.Flags = flagIf(r.leading.unanimous, FlagUnanimous) | flagIf(!r.HasCommittedInTerm(), FlagUseReserve) |
		flagIf(p.recovery.Urgent, FlagUrgent) | flagIf(p.isOutsideCommitQuorum && len(entries) > 0, FlagDeferrable)
	p.sentCommit = r.commit
	p.noticeDeadline = never
	p.probeDue = false
	r.host.Send(m)
	m.Entries = nil
}

func (p *progress) hasCreditFor(s *slot) bool {
	return s.Kind != EntryClient || p.creditLimit.Covers(s.total)
}

// findBatchEnd returns the last index of the next message to p, or p.next-1 if nothing may be sent.
func (r *Raft) findBatchEnd(p *progress, limitBytes int64) uint64 {
	end := p.next - 1
	sentBytes := r.log.totalAt(end).Bytes
	if sentBytes-r.log.totalAt(p.match).Bytes >= r.options.MaxInflightBytes {
		return end
	}
	limit := min(r.log.last, end+maxMessageEntries)
	for batchBytes := int64(0); end < limit; end++ {
		s := r.log.at(end + 1)
		batchBytes += int64(s.Size)
		if !p.hasCreditFor(s) || (end >= p.next && batchBytes > limitBytes) {
			break
		}
	}
	return end
}

// messagesPerLoad makes one read of the WAL larger than a message.
const messagesPerLoad = 4

// sendEntries sends until it runs out of credit, inflight window, send queue, or payloads in memory and in loaded.
func (r *Raft) sendEntries(p *progress, loaded []Entry) {
	for p.next <= r.log.last {
		end := r.findBatchEnd(p, r.options.MaxMessageBytes)
		if end < p.next {
			return
		}
		if r.host.IsCongested(p.id.Node(), p.next <= r.commit) {
			r.leading.retryDeadline = min(r.leading.retryDeadline, r.now+r.randomize(congestionRetryInterval))
			return
		}
		for index := p.next; index <= end; index++ {
			entry := r.log.at(index).Entry
			if entry.IsEvicted() {
				entry.Data = findPayload(loaded, &entry)
				if entry.Data == nil {
					break
				}
			}
			r.scratch.entries = append(r.scratch.entries, entry)
		}
		if len(r.scratch.entries) == 0 {
			if !r.loadActive && !r.leading.loadFailed {
				r.loadActive = true
				loadBytes := messagesPerLoad * r.options.MaxMessageBytes
				r.host.LoadEntries(p.next, min(r.findBatchEnd(p, loadBytes), r.writes.durable)+1, int(loadBytes))
			}
			return
		}
		r.sendAppend(p, p.next-1, r.scratch.entries)
		p.next += uint64(len(r.scratch.entries))
		r.scratch.releaseEntries()
	}
}

// findPayload returns entry's payload from loaded, which may predate a truncation of the log.
func findPayload(loaded []Entry, entry *Entry) []byte {
	if len(loaded) == 0 || entry.Index < loaded[0].Index || entry.Index-loaded[0].Index >= uint64(len(loaded)) {
		return nil
	}
	if candidate := &loaded[entry.Index-loaded[0].Index]; candidate.Index == entry.Index && candidate.Term == entry.Term {
		return candidate.Data
	}
	return nil
}

// OnEntriesLoaded completes Host.LoadEntries. It sends the entries at once and does not cache them.
func (r *Raft) OnEntriesLoaded(entries []Entry) {
	// loadActive stays set meanwhile, so that the next load starts in Flush.
	for i := range r.leading.followers {
		if p := &r.leading.followers[i]; p.isReplicating() && !p.probing && p.next > r.log.base {
			r.sendEntries(p, entries)
		}
	}
	r.loadActive = false
	r.leading.loadFailed = len(entries) == 0
}

// CheckQuorumCredit reports whether a quorum can accept one more client entry of size bytes. The leader
// counts as having credit. If not, the followers that lack it are probed, in case their report was lost.
func (r *Raft) CheckQuorumCredit(size int) bool {
	if r.role != RoleLeader {
		return false
	}
	total := r.log.totalAt(r.log.last).Add(LogSize{int64(size), 1})
	hasCredit := func(p *progress) bool { return p.isReplicating() && p.creditLimit.Covers(total) }
	if r.hasQuorumWith(hasCredit) {
		return true
	}
	for i := range r.leading.followers {
		p := &r.leading.followers[i]
		// A replica that started after the first probe has not seen it, and ProbeInterval exceeds an append's wait.
		p.probeDue = p.probeDue || (!p.creditReported && !p.creditRequested)
		p.creditRequested = !hasCredit(p)
	}
	return false
}

// AppendFollowers appends a leader's view of the other members to buffer, in the order of their IDs.
func (r *Raft) AppendFollowers(buffer []FollowerStatus) []FollowerStatus {
	for i := range r.leading.followers {
		p := &r.leading.followers[i]
		status := FollowerStatus{
			ID: p.id, State: p.state, Match: p.match, Reachable: p.isReachable(), Required: r.isRequired(p), LocalStatus: p.status,
			PauseCount: p.pauseCount, HasHistory: p.historyIndex > 0,
		}
		if p.creditReported {
			status.Credit = p.creditLimit.Subtract(r.log.totalAt(r.log.last))
		}
		buffer = append(buffer, status)
	}
	return buffer
}
