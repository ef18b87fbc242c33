package raft

import (
	"fmt"
	"slices"
	"time"
)

// pendingWrite states that the log is durable up to index once write sequence is.
type pendingWrite struct {
	sequence uint64
	index    uint64
}

// writeState tracks the asynchronous writes.
type writeState struct {
	// written and durable are the indexes up to which the current log has been submitted and synced.
	written, durable uint64
	pending          []pendingWrite
	hardStateDirty   bool
	// barrier is the sequence number of the newest hard state or snapshot write.
	barrier, durableSequence uint64
}

// isStateDurable reports whether the term, the vote and the snapshot are durable, which every vote, vote
// request and append response waits for.
func (w *writeState) isStateDurable() bool {
	return !w.hardStateDirty && w.durableSequence >= w.barrier
}

// invalidateAfter records that the entries above index are being replaced.
func (w *writeState) invalidateAfter(index uint64) {
	w.written = min(w.written, index)
	w.durable = min(w.durable, index)
	for i := range w.pending {
		w.pending[i].index = min(w.pending[i].index, index)
	}
}

func (w *writeState) addPending(sequence, index uint64) {
	w.written = index
	if last := len(w.pending) - 1; last >= 0 && w.pending[last].sequence == sequence {
		w.pending[last].index = index
		return
	}
	w.pending = append(w.pending, pendingWrite{sequence, index})
}

// flushWrites submits the hard state before the entries of its term. The commit index that it records
// covers only earlier writes, since a crash between the two would otherwise commit replaced entries.
func (r *Raft) flushWrites() {
	w := &r.writes
	if w.hardStateDirty {
		w.hardStateDirty = false
		w.barrier = r.host.WriteHardState(HardState{Term: r.term, Vote: r.vote, Commit: min(r.commit, w.written)})
	}
	if w.written < r.log.last {
		for index := w.written + 1; index <= r.log.last; index++ {
			r.scratch.entries = append(r.scratch.entries, r.log.at(index).Entry)
		}
		w.addPending(r.host.WriteEntries(r.scratch.entries), r.log.last)
		r.scratch.releaseEntries()
	}
}

// OnDurable reports that every write up to and including sequence is durable.
func (r *Raft) OnDurable(sequence uint64) {
	w := &r.writes
	w.durableSequence = max(w.durableSequence, sequence)
	count := 0
	for ; count < len(w.pending) && w.pending[count].sequence <= sequence; count++ {
		w.durable = max(w.durable, w.pending[count].index)
	}
	w.pending = slices.Delete(w.pending, 0, count)
	r.maybeClearVoteFloor()
}

// InstallSnapshot reports that the state machine has replaced its state with snapshot, which any replica
// may have supplied. It calls Host.WriteSnapshot. snapshot.Index must be at least FirstIndex-1, and
// CheckSnapshot must have accepted snapshot.
func (r *Raft) InstallSnapshot(now time.Duration, snapshot Snapshot) {
	r.now = now
	keepSuffix := r.log.contains(snapshot.Index, snapshot.Term)
	if !keepSuffix && snapshot.Index <= r.commit {
		panic(fmt.Sprintf("raft: log=%d: snapshot index=%d term=%d conflicts with base=%d commit=%d",
			r.logID, snapshot.Index, snapshot.Term, r.log.base, r.commit))
	}
	if !keepSuffix {
		// A leader that lacks a committed entry is stale.
		r.becomeFollower(snapshot.Term)
	}
	r.flushWrites()
	if keepSuffix {
		r.log.compactThrough(snapshot.Index)
	} else {
		r.log.reset(snapshot)
		r.writes.invalidateAfter(r.commit)
		r.following.verified = 0
		r.following.acknowledged = 0
	}
	r.commit = max(r.commit, snapshot.Index)
	r.snapshotIndex = snapshot.Index
	r.writes.barrier = r.host.WriteSnapshot(snapshot, keepSuffix)
	r.writes.addPending(r.writes.barrier, r.log.last)
	r.following.isResponsePending = true
}

// Compact drops the entries up to index, which the state machine must durably cover, except those that a
// leader pins for its followers. It returns FirstIndex-1; while that is below index, call it again later.
func (r *Raft) Compact(index uint64) uint64 {
	index = min(index, r.commit, r.writes.durable)
	if index > r.log.base && r.role == RoleLeader {
		index = r.limitToPins(index)
	}
	if index > r.log.base {
		r.log.compactThrough(index)
	}
	return r.log.base
}

// EvictPayloads drops the oldest cached client payloads that are durable and at most maxIndex, until
// byteCount bytes are freed. It returns the bytes freed.
func (r *Raft) EvictPayloads(maxIndex uint64, byteCount int64) int64 {
	return r.log.evictPayloads(min(maxIndex, r.writes.durable), byteCount)
}

// EvictedIndex returns the index up to which entries are compacted or may lack their payloads.
func (r *Raft) EvictedIndex() uint64 { return r.log.evictedThrough }

// CachedBytes returns the size of the client payloads in memory.
func (r *Raft) CachedBytes() int64 { return r.log.cachedBytes }
