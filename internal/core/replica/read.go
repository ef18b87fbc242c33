package replica

import (
	"sort"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// maxPendingReads bounds the read barriers of one replica. Further ones get busy.
const maxPendingReads = 4096

type pendingRead struct {
	token       Token
	deadline    time.Duration
	term, round uint64
	// index is the commit index when the round was confirmed, or zero before that.
	index uint64
}

type readState struct {
	pending  queue[pendingRead]
	scanTime time.Duration
}

// ReadBarrier confirms leadership, so that a read after Host.CompleteRead is linearizable.
func (r *Replica) ReadBarrier(deadline time.Duration, token Token) {
	if r.reads.pending.length >= maxPendingReads {
		r.host.CompleteRead(token, ReadResult{Code: CodeBusy, Leader: r.core.Leader()})
		return
	}
	round, err := r.core.RequestRead()
	if err != nil {
		now := r.host.Now()
		r.core.VerifyLeader(now)
		r.host.CompleteRead(token, ReadResult{Code: CodeNotLeader, Leader: r.getLeaderHint(now)})
		return
	}
	if r.reads.pending.length == 0 || deadline < r.reads.scanTime {
		r.reads.scanTime = deadline
	}
	r.reads.pending.push(pendingRead{token: token, deadline: deadline, term: r.core.Term(), round: round})
}

func (r *Replica) completeReads(now time.Duration) {
	pending := &r.reads.pending
	for pending.length > 0 {
		read := pending.get(0)
		if !r.isLeader() || read.term != r.core.Term() {
			r.host.CompleteRead(pending.pop().token, ReadResult{Code: CodeNotLeader, Leader: r.getLeaderHint(now)})
			continue
		}
		if read.index == 0 && read.round <= r.core.ConfirmedReadRound() {
			read.index = r.core.CommitIndex()
		}
		if read.index == 0 || read.index > r.sequencedIndex {
			break
		}
		r.host.CompleteRead(pending.pop().token, ReadResult{Leader: r.id, Position: r.Position()})
	}
	if pending.length == 0 || !r.isDue(now, r.reads.scanTime) {
		return
	}
	earliest := NoDeadline
	pending.removeFunc(func(read *pendingRead) bool {
		if read.deadline > now {
			earliest = min(earliest, read.deadline)
			return false
		}
		r.host.CompleteRead(read.token, ReadResult{Code: CodeTimeout, Leader: r.core.Leader()})
		return true
	})
	r.reads.scanTime = max(earliest, now+deadlineScanInterval)
	r.scheduleTick(r.reads.scanTime)
}

// Position returns the committed records that this replica knows.
func (r *Replica) Position() Position {
	return Position{
		Index: r.sequencedIndex, FirstOffset: r.state.FirstOffset(), AppliedOffset: r.apply.appliedOffset,
		NextOffset: r.state.NextOffset(), Gaps: r.state.Gaps(),
	}
}

// Tail appends to destination the committed, unapplied entries that stored records, beginning with the one
// that holds fromOffset (or the first, if fromOffset is below Position.AppliedOffset), up to about maxBytes.
func (r *Replica) Tail(
	destination []checkpoint.CommittedEntry, fromOffset uint64, maxBytes int,
) []checkpoint.CommittedEntry {
	position := sort.Search(r.decisions.length, func(position int) bool { return r.decisions.get(position).nextOffset > fromOffset })
	for byteCount := 0; position < r.decisions.length && (byteCount == 0 || byteCount < maxBytes); position++ {
		if r.decisions.get(position).result.Outcome == sequencer.OutcomeStored {
			entry := r.getUnappliedEntry(position)
			destination = append(destination, entry)
			byteCount += int(entry.Size)
		}
	}
	return destination
}

// TailByKey returns at most maxCount committed, unapplied entries that may hold a record with key below
// beforeOffset, newest first. If it returns fewer, there are no others.
func (r *Replica) TailByKey(key []byte, beforeOffset uint64, maxCount int) (entries []checkpoint.CommittedEntry) {
	filter := newKeyFilter(key)
	position := sort.Search(r.decisions.length, func(position int) bool { return r.decisions.get(position).nextOffset >= beforeOffset })
	for position = min(position, r.decisions.length-1); position >= 0 && len(entries) < maxCount; position-- {
		if decided := r.decisions.get(position); decided.keys&filter == filter && decided.result.Offset < beforeOffset {
			entries = append(entries, r.getUnappliedEntry(position))
		}
	}
	return entries
}

// FindUnappliedOffset returns the first unapplied offset whose timestamp is at least timestamp, or the next offset.
func (r *Replica) FindUnappliedOffset(timestamp int64) uint64 {
	for position := range r.decisions.length {
		if result := &r.decisions.get(position).result; result.Outcome == sequencer.OutcomeStored &&
			result.Timestamp >= timestamp {
			return result.Offset
		}
	}
	return r.state.NextOffset()
}

func (r *Replica) getUnappliedEntry(position int) checkpoint.CommittedEntry {
	return checkpoint.CommittedEntry{
		Entry: r.core.Entry(r.apply.appliedIndex + 1 + uint64(position)), Result: r.decisions.get(position).result,
	}
}

// Cursors returns a copy of the committed cursors.
func (r *Replica) Cursors() map[string]uint64 { return r.state.Cursors() }

// FindHighestCursorOffset returns the highest offset that the cursor name can have before the next proposal takes effect:
// the committed one, or that of an update in flight whose payload is in memory.
func (r *Replica) FindHighestCursorOffset(name string) (offset uint64, exists bool) {
	offset, exists = r.state.FindCursor(name)
	addEntry := func(data []byte) {
		var payload sequencer.Payload
		if payload.Decode(data) != nil || payload.Command != sequencer.CommandSetCursor {
			return
		}
		if updatedName, _ := payload.SplitCursor(); string(updatedName) == name {
			offset, exists = max(offset, payload.ExpectedOffset), true
		}
	}
	for index := max(r.sequencedIndex+1, r.core.FirstIndex()); index <= r.core.LastIndex(); index++ {
		if entry := r.core.Entry(index); entry.Kind == raft.EntryClient && !entry.IsEvicted() {
			addEntry(entry.Data)
		}
	}
	for position := range r.admission.waiting.length {
		addEntry(r.admission.waiting.get(position).data)
	}
	return offset, exists
}

// CursorRevision returns the revision of the cursor name, in the same state as Cursors.
func (r *Replica) CursorRevision(name string) uint64 { return r.state.CursorRevision(name) }

// CursorMetadata is sequencer.State.CursorMetadata.
func (r *Replica) CursorMetadata(name string) string { return r.state.CursorMetadata(name) }
