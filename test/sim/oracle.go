package sim

import (
	"bytes"
	"slices"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// committedEntry is an entry that some replica has considered committed.
type committedEntry struct {
	raft.Entry
	result        sequencer.Result
	configuration raft.Configuration
	// commitTerm is the term of the leader that committed it.
	commitTerm uint64
	// keyCount is the number of idempotency keys stored up to and including this entry.
	keyCount int
}

type entryID struct{ index, term uint64 }

// writtenEntry is an entry that some replica has written, with the term of its predecessor.
type writtenEntry struct {
	raft.Entry
	previousTerm uint64
}

type voteID struct {
	voter *member
	term  uint64
}

// oracle is the global history of one log, against which each replica is checked.
type oracle struct {
	// committed is indexed by entry index; element 0 holds the initial configuration.
	committed []committedEntry
	state     sequencer.State
	applied   sequencer.AppliedState
	keys      []sequencer.Key
	frames    []storedFrame

	written map[entryID]writtenEntry
	leaders map[uint64]*host
	votes   map[voteID]ids.ReplicaID
	// acknowledgedIndex is the highest index that a client has been told of, by an append or a read.
	acknowledgedIndex uint64
	// upgradeIndex is that of the upgrade entry, or 0.
	upgradeIndex uint64
}

func newOracle(initial raft.Configuration) oracle {
	return oracle{
		committed: []committedEntry{{configuration: initial}},
		written:   map[entryID]writtenEntry{}, leaders: map[uint64]*host{}, votes: map[voteID]ids.ReplicaID{},
	}
}

func isSameEntry(a, b *raft.Entry) bool {
	return a.Index == b.Index && a.Term == b.Term && a.Kind == b.Kind && bytes.Equal(a.Data, b.Data)
}

func (o *oracle) getCommitIndex() uint64 { return uint64(len(o.committed) - 1) }

func (o *oracle) getNewest() *committedEntry { return &o.committed[len(o.committed)-1] }

func (o *oracle) getKeys(index uint64) []sequencer.Key {
	return slices.Clone(o.keys[:o.committed[index].keyCount])
}

// commitEntry extends the history, and decides the entry with a sequencer that never restarts.
func (o *oracle) commitEntry(entry raft.Entry, commitTerm uint64) {
	next := committedEntry{Entry: entry, configuration: o.getNewest().configuration, commitTerm: commitTerm}
	switch entry.Kind {
	case raft.EntryConfig:
		next.configuration, _, _ = raft.DecodeConfiguration(entry.Data)
	case raft.EntryClient, raft.EntryControl:
		next.result = o.state.Sequence(entry.Index, entry.Term, entry.Data)
		effect := o.applied.Apply(entry.Index, entry.Term, entry.Data, next.result)
		if next.result.Outcome == sequencer.OutcomeStored {
			end := sequencer.Boundary{Offset: o.applied.NextOffset(), TotalBytes: effect.TotalBytes, LogTime: effect.LogTime}
			o.frames = append(o.frames, storedFrame{Boundary: end, index: entry.Index, isVersion2: effect.IsUpgraded})
		}
		if effect.HasKey {
			o.keys = append(o.keys, effect.Key)
		}
	case raft.EntryNoop:
	}
	if o.upgradeIndex == 0 && o.state.IsUpgraded() {
		o.upgradeIndex = entry.Index
	}
	next.keyCount = len(o.keys)
	o.committed = append(o.committed, next)
}
