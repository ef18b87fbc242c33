package apply

import (
	"fmt"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// State is everything that a checkpoint holds, in decoded form.
type State struct {
	Index, Term   uint64
	Configuration raft.Configuration
	Sequencer     *sequencer.AppliedState
	storeState
	// Samples is not part of a checkpoint.
	Samples StateSamples
}

// DecodeState is the inverse of CreateCheckpoint. The zero checkpoint is that of an empty log.
func DecodeState(checkpoint checkpoint.Checkpoint) (state State, err error) {
	state = State{Index: checkpoint.Index, Term: checkpoint.Term, Configuration: checkpoint.Configuration}
	state.Sequencer, err = sequencer.DecodeAppliedState(checkpoint.Sequencer)
	if err != nil {
		return state, err
	}
	state.storeState, err = decodeStoreState(checkpoint.Store)
	if err != nil {
		return state, err
	}
	if next := state.Sequencer.NextOffset(); next != state.Extent.End.Offset {
		return state, fmt.Errorf("%w: checkpoint has nextOffset=%d and ends at %+v",
			store.ErrCorrupt, next, state.Extent.End)
	}
	return state, nil
}

// CreateCheckpoint encodes s for a peer. The local WAL also needs AttachLocalState.
func (s *State) CreateCheckpoint() checkpoint.Checkpoint {
	return checkpoint.Checkpoint{
		Index: s.Index, Term: s.Term, Configuration: s.Configuration,
		Sequencer: s.Sequencer.Encode(nil), Store: s.encode(s.Extent.Start.Offset > s.GetFirstOffset() && s.Sequencer.IsUpgraded()),
	}
}

// RecreateLocalCheckpoint is CreateCheckpoint with the local part of the checkpoint from which s was decoded.
func (s *State) RecreateLocalCheckpoint() checkpoint.Checkpoint {
	saved := s.CreateCheckpoint()
	saved.Store = appendLocalState(saved.Store, s.FirstFrameHash, s.LastBlock)
	return saved
}

// PlanTrim is store.Store.PlanTrim for a checkpoint that ends at position end. source may continue with a seal, and so
// have a later segment that starts at the same offset.
func PlanTrim(source *store.Store, firstOffset uint64, end store.Position) store.Position {
	start := source.PlanTrim(firstOffset)
	switch {
	case start.Byte <= end.Byte:
		return start
	case end.Offset == 0:
		return source.Extent().Start
	}
	return source.PlanTrim(end.Offset - 1)
}

// AdvanceStart never lowers Extent.Start, which a committed trim may have moved beyond the applied trims.
func (s *State) AdvanceStart(start store.Position) {
	if start.Byte > s.Extent.Start.Byte {
		s.Extent.Start = start
	}
}

// AdvanceFirstKeyOffset records that no recent key is below offset.
func (s *State) AdvanceFirstKeyOffset(offset uint64) {
	if s.Sequencer.IsKeyRecent(&s.LastKey) {
		s.FirstKeyOffset = max(s.FirstKeyOffset, offset)
	}
}

// GetFirstOffset returns the log's first offset as far as the replica knows it. The first local one is Extent.Start.Offset.
func (s *State) GetFirstOffset() uint64 {
	return max(s.Sequencer.FirstOffset(), s.TrimmedOffset)
}

// ApplyEntry advances s, the state of log, over entry, whose payload is data, and appends its frames, if any, to frames.
func (s *State) ApplyEntry(frames []byte, log ids.LogID, entry *checkpoint.CommittedEntry, data []byte) []byte {
	if entry.Index != s.Index+1 {
		panic(fmt.Sprintf("apply out of order: entry.Index=%d appliedIndex=%d", entry.Index, s.Index))
	}
	s.Index = entry.Index
	s.Term = entry.Term
	if entry.Kind == raft.EntryConfig {
		s.Configuration, _, _ = raft.DecodeConfiguration(data) // Raft has validated the entry.
	}
	previousTime := s.Sequencer.LogTime()
	effect := s.Sequencer.Apply(entry.Index, entry.Term, data, entry.Result)
	if s.Sequencer.LogTime()/stateSampleInterval != previousTime/stateSampleInterval {
		s.Samples.addSample(StateSample{Index: s.Index, Hash: s.ComputeHash()})
	}
	return s.appendFrames(frames, log, &entry.Result, &effect)
}

// CoversStore reports whether the checkpoint of s vouches for frames of the store called name.
func (s *State) CoversStore(name store.Name) bool {
	return name.Generation == s.Generation && s.Extent.End.Byte > 0
}
