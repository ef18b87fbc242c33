package wal

import (
	"fmt"
	"slices"
	"sort"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// LogState is the durable state of one log's local replica.
type LogState struct {
	Replica   ids.ReplicaID
	HardState raft.HardState
	// Checkpoint is the newest checkpoint or snapshot, or nil. CheckpointIndex is its index, or 0.
	Checkpoint      []byte
	CheckpointIndex uint64
	// Entries are consecutive from CheckpointIndex+1. Client entries have Size but no Data.
	Entries []raft.Entry
	// VoteFloor is zero unless the replica lost entries or a snapshot in an unreadable last write.
	VoteFloor VoteFloor
}

// Recovered is the state that Open found.
type Recovered struct {
	Logs   map[ids.LogID]*LogState
	Values map[string][]byte
	// IsNew is true if Open created the WAL.
	IsNew bool
	// IsRollbackPossible is true if writes of unknown extent may be missing: the files are copies of those that the WAL
	// wrote, or the last write is unreadable together with its identity. It stays true across restarts until a batch
	// with ClearRollbackMark is durable.
	IsRollbackPossible bool
	// RollbackCause describes the evidence for IsRollbackPossible.
	RollbackCause string
	// RollbackExceptions is the argument of Batch.NarrowRollbackMark.
	RollbackExceptions []byte
	// HasTornTail is true if the last frame was invalid. IsRollbackPossible and the vote floors have the result.
	HasTornTail bool
	// HasNoTrailer is true if the last readable frame may have had a successor. It implies IsRollbackPossible.
	HasNoTrailer bool
	// IsCleanStop is true if the WAL ends where Close left it.
	IsCleanStop bool
	// HasBadEndMarker is true if the end marker was missing, damaged or an older copy. Open has replaced it.
	HasBadEndMarker bool
}

func newRecovered() *Recovered {
	return &Recovered{Logs: map[ids.LogID]*LogState{}, Values: map[string][]byte{}}
}

// replayRecords applies the records of a segmentScan to the index and to the recovered state, which keeps their data.
func (x *index) replayRecords(records []record, result *Recovered) {
	for i := range records {
		r := &records[i]
		switch log := x.apply(r); {
		case log != nil:
			// Nothing pins entries across a restart.
			log.releasedIndex = log.checkpointIndex
			x.dropReleasedSpans(log)
			log.replayRecord(r)
		case r.kind == kindSetValue:
			result.Values[r.key] = r.data
		case r.kind == kindDeleteValue:
			delete(result.Values, r.key)
		}
	}
}

// replayRecord updates l.recovered after the index has accepted r.
func (l *logIndex) replayRecord(r *record) {
	if l.recovered == nil {
		l.recovered = &LogState{Replica: l.replica}
	}
	state := l.recovered
	switch r.kind {
	case kindVoteFloor:
	case kindHardState:
		state.HardState = r.hardState
	case kindEntries, kindCopiedEntries:
		lo := findEntry(state.Entries, r.index)
		hi := findEntry(state.Entries, r.index+uint64(len(r.entries)))
		state.Entries = slices.Replace(state.Entries, lo, hi, r.entries...)
	default:
		state.Checkpoint = r.data
		state.CheckpointIndex = r.index
	}
	state.Entries = state.Entries[:findEntry(state.Entries, l.endIndex())]
	state.Entries = state.Entries[findEntry(state.Entries, l.checkpointIndex+1):]
}

// findEntry returns the position of the first entry at or after entryIndex.
func findEntry(entries []raft.Entry, entryIndex uint64) int {
	if len(entries) == 0 || entries[len(entries)-1].Index < entryIndex {
		return len(entries)
	}
	if entries[0].Index >= entryIndex {
		return 0
	}
	return sort.Search(len(entries), func(i int) bool { return entries[i].Index >= entryIndex })
}

// finishReplay moves the state of each log to result, after checking that no entry is missing.
func (x *index) finishReplay(result *Recovered) error {
	for id, log := range x.logs {
		state := log.recovered
		for i, entry := range state.Entries {
			if expected := state.CheckpointIndex + 1 + uint64(i); entry.Index != expected {
				return fmt.Errorf("%w: entries are missing: log=%d index=%d expectedIndex=%d",
					ErrCorrupt, id, entry.Index, expected)
			}
		}
		state.VoteFloor = log.voteFloor
		result.Logs[id], log.recovered = state, nil
	}
	return nil
}
