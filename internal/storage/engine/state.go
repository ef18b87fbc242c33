package engine

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// Version 2 is version 1 followed by lastBlock, and version 3 has firstFrameHash between them. A snapshot has
	// neither, so peers only ever get version 1.
	storeStateVersion = 3
	storeStateSize    = 1 + 8 + 2*store.PositionSize + 8 + sequencer.EncodedKeyBytes
)

// storeState is the content of checkpoint.Checkpoint.Store. The zero value describes an empty log.
type storeState struct {
	// generation, extent.Start and firstKeyOffset can differ between nodes. The other fields are equal on all replicas.
	generation uint64
	extent     store.Extent
	// lastKey is the newest idempotency key, and no live key has an offset below firstKeyOffset. Together
	// they bound the index that Open reads, whatever the length of the log.
	firstKeyOffset uint64
	lastKey        sequencer.Key
	// lastBlock and firstFrameHash are for store.Directory.OpenCheckpoint. Only decoding sets them; see attachLocalState.
	lastBlock      []byte
	firstFrameHash uint64
}

func (s *storeState) encode() []byte {
	data := binary.LittleEndian.AppendUint64(append(make([]byte, 0, storeStateSize), 1), s.generation)
	data = store.AppendPosition(store.AppendPosition(data, s.extent.Start), s.extent.End)
	return sequencer.AppendKey(binary.LittleEndian.AppendUint64(data, s.firstKeyOffset), &s.lastKey)
}

// attachLocalState completes a checkpoint of extent of source for the local WAL.
func (t *logTable) attachLocalState(checkpoint *checkpoint.Checkpoint, source *store.Store, extent store.Extent) error {
	var firstFrameHash uint64
	// Below that cluster version, the node may return to a program that cannot decode the hash.
	if extent.Contains(store.Position{}) && t.options.GetClusterVersion() >= ids.ClusterVersion3 {
		firstFrameHash = source.FirstFrameHash()
	}
	lastBlock, err := source.ReadLastBlock(extent.End)
	checkpoint.Store = appendLocalState(checkpoint.Store, firstFrameHash, lastBlock)
	return err
}

// appendLocalState extends a result of storeState.encode, and sets the lowest version that holds the arguments.
func appendLocalState(data []byte, firstFrameHash uint64, lastBlock []byte) []byte {
	data[0] = 2
	if firstFrameHash != 0 {
		data[0] = 3
		data = binary.LittleEndian.AppendUint64(data, firstFrameHash)
	}
	return append(data, lastBlock...)
}

func decodeStoreState(data []byte) (state storeState, err error) {
	switch {
	case len(data) == 0:
		return state, nil
	case data[0] < 1 || data[0] > storeStateVersion:
		return state, fmt.Errorf("%w: checkpoint has version %d, expected %d",
			store.ErrVersion, data[0], storeStateVersion)
	case len(data) < storeStateSize || (data[0] == 1 && len(data) > storeStateSize):
		return state, fmt.Errorf("%w: checkpoint has %d bytes, expected %d",
			store.ErrCorrupt, len(data), storeStateSize)
	case data[0] == 3 && len(data) < storeStateSize+8:
		return state, fmt.Errorf("%w: checkpoint has %d bytes, expected at least %d",
			store.ErrCorrupt, len(data), storeStateSize+8)
	}
	state.lastBlock = data[storeStateSize:]
	if data[0] == 3 {
		state.firstFrameHash = binary.LittleEndian.Uint64(state.lastBlock)
		state.lastBlock = state.lastBlock[8:]
	}
	// The length check above makes the decoders infallible.
	state.generation = binary.LittleEndian.Uint64(data[1:])
	data = data[9:]
	state.extent.Start, _ = store.DecodePosition(data)
	state.extent.End, _ = store.DecodePosition(data[store.PositionSize:])
	data = data[2*store.PositionSize:]
	state.firstKeyOffset = binary.LittleEndian.Uint64(data)
	state.lastKey, _ = sequencer.DecodeKey(data[8:])
	if state.extent.Start.Byte > state.extent.End.Byte {
		return storeState{}, fmt.Errorf("%w: checkpoint has the inverted extent %+v", store.ErrCorrupt, state.extent)
	}
	return state, nil
}

// appliedState is everything that a checkpoint holds, in decoded form.
type appliedState struct {
	index, term   uint64
	configuration raft.Configuration
	sequencer     *sequencer.AppliedState
	storeState
	// samples is not part of a checkpoint.
	samples stateSamples
}

func decodeAppliedState(checkpoint checkpoint.Checkpoint) (state appliedState, err error) {
	state = appliedState{index: checkpoint.Index, term: checkpoint.Term, configuration: checkpoint.Configuration}
	state.sequencer, err = sequencer.DecodeAppliedState(checkpoint.Sequencer)
	if err != nil {
		return state, err
	}
	state.storeState, err = decodeStoreState(checkpoint.Store)
	if err != nil {
		return state, err
	}
	if next := state.sequencer.NextOffset(); next != state.extent.End.Offset {
		return state, fmt.Errorf("%w: checkpoint has nextOffset=%d and ends at %+v",
			store.ErrCorrupt, next, state.extent.End)
	}
	return state, nil
}

func (s *appliedState) createCheckpoint() checkpoint.Checkpoint {
	return checkpoint.Checkpoint{
		Index: s.index, Term: s.term, Configuration: s.configuration,
		Sequencer: s.sequencer.Encode(nil), Store: s.encode(),
	}
}

// advanceStart never lowers extent.Start, which removeTrimmedSegments may have moved beyond the applied trims.
func (s *appliedState) advanceStart(start store.Position) {
	if start.Byte > s.extent.Start.Byte {
		s.extent.Start = start
	}
}

// advanceFirstKeyOffset records that no live key is below offset.
func (s *appliedState) advanceFirstKeyOffset(offset uint64) {
	if s.sequencer.IsKeyLive(&s.lastKey) {
		s.firstKeyOffset = max(s.firstKeyOffset, offset)
	}
}

// getFirstStoredOffset returns the lowest offset that neither an applied trim nor removeTrimmedSegments has removed.
func (s *appliedState) getFirstStoredOffset() uint64 {
	return max(s.sequencer.FirstOffset(), s.extent.Start.Offset)
}

// applyEntry advances s over entry, whose payload is data, and appends its frame, if any, to frames.
func (s *appliedState) applyEntry(frames []byte, entry *checkpoint.CommittedEntry, data []byte) []byte {
	if entry.Index != s.index+1 {
		panic(fmt.Sprintf("apply out of order: entry.Index=%d appliedIndex=%d", entry.Index, s.index))
	}
	s.index = entry.Index
	s.term = entry.Term
	if entry.Kind == raft.EntryConfig {
		s.configuration, _, _ = raft.DecodeConfiguration(data) // Raft has validated the entry.
	}
	previousTime := s.sequencer.LogTime()
	effect := s.sequencer.Apply(entry.Index, entry.Term, data, entry.Result)
	if s.sequencer.LogTime()/stateSampleInterval != previousTime/stateSampleInterval {
		s.samples.addSample(StateSample{Index: s.index, Hash: s.computeHash()})
	}
	if entry.Result.Outcome != sequencer.OutcomeStored {
		return frames
	}
	batch := store.Batch{
		Timestamp: entry.Result.Timestamp, RecordCount: entry.Result.RecordCount, Records: effect.Records,
	}
	var annotation [sequencer.EncodedKeyBytes]byte
	if effect.HasKey {
		if !s.sequencer.IsKeyLive(&s.lastKey) {
			s.firstKeyOffset = effect.Key.Offset
		}
		s.lastKey = effect.Key
		batch.Annotation = sequencer.AppendKey(annotation[:0], &effect.Key)
	}
	frames, s.extent.End = store.AppendFrame(frames, s.extent.End, batch)
	return frames
}

// loadKeys returns the live idempotency keys, oldest first.
func (s *appliedState) loadKeys(source *store.Store) ([]sequencer.Key, error) {
	return s.loadKeysFrom(source, 0)
}

// loadKeysFrom is loadKeys without the keys below firstOffset.
func (s *appliedState) loadKeysFrom(source *store.Store, firstOffset uint64) ([]sequencer.Key, error) {
	firstOffset = max(firstOffset, s.firstKeyOffset, s.sequencer.FirstOffset())
	if !s.sequencer.IsKeyLive(&s.lastKey) {
		return nil, nil
	}
	var keys []sequencer.Key
	var decodeErr error
	addLiveKey := func(annotation []byte) bool {
		var key sequencer.Key
		key, decodeErr = sequencer.DecodeKey(annotation)
		if decodeErr != nil || !s.sequencer.IsKeyLive(&key) {
			return false
		}
		keys = append(keys, key)
		return true
	}
	err := source.ScanAnnotations(max(firstOffset, s.extent.Start.Offset), s.extent.End, addLiveKey)
	if err == nil && firstOffset < s.extent.Start.Offset {
		err = s.scanKeyFile(source, firstOffset, addLiveKey)
	}
	if err == nil {
		err = decodeErr
	}
	if err != nil {
		return nil, fmt.Errorf("load idempotency keys: %w", err)
	}
	slices.Reverse(keys)
	return keys, nil
}
