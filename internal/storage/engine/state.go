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
	// Version 2 is version 1 followed by lastBlock, and version 3 has firstFrameHash between them. Version 4 adds segment,
	// recordsHash and trimmedOffset after that hash, and is written once the log has a frame of version 2. A snapshot has neither lastBlock nor
	// firstFrameHash, so peers get version 1, or version 4 with a hash of 0.
	storeStateVersion = 4
	storeStateSize    = 1 + 8 + 2*store.PositionSize + 8 + sequencer.EncodedKeyBytes
)

// extensionSizes has the number of bytes between those of version 1 and lastBlock, by version.
var extensionSizes = [storeStateVersion + 1]int{3: 8, 4: 8 + 8 + 8 + store.PositionSize + 8 + 8}

// storeState is the content of checkpoint.Checkpoint.Store. The zero value describes an empty log.
type storeState struct {
	// generation, extent.Start, firstKeyOffset and trimmedOffset can differ between nodes. The other fields are equal on all replicas.
	generation uint64
	extent     store.Extent
	// lastKey is the newest idempotency key, and no live key has an offset below firstKeyOffset. Together
	// they bound the index that Open reads, whatever the length of the log.
	firstKeyOffset uint64
	lastKey        sequencer.Key
	// segment is the last one of frame version 2, or zero.
	segment store.SegmentID
	// recordsHash is the running hash after the last frame with records. Unlike extent.End.Hash, a seal does not change it.
	recordsHash uint64
	// trimmedOffset is where a committed trim has let the replica remove records before it applied that trim, or 0. The
	// absence of local records alone never moves the log's first offset.
	trimmedOffset uint64
	// lastBlock and firstFrameHash are for store.Directory.OpenCheckpoint. Only decoding sets them; see attachLocalState.
	lastBlock      []byte
	firstFrameHash uint64
}

func (s *storeState) encode() []byte {
	data := append(make([]byte, 0, storeStateSize+extensionSizes[storeStateVersion]), 1)
	data = binary.LittleEndian.AppendUint64(data, s.generation)
	data = store.AppendPosition(store.AppendPosition(data, s.extent.Start), s.extent.End)
	data = sequencer.AppendKey(binary.LittleEndian.AppendUint64(data, s.firstKeyOffset), &s.lastKey)
	if s.segment == (store.SegmentID{}) {
		return data
	}
	data[0] = storeStateVersion
	data = binary.LittleEndian.AppendUint64(data, 0)
	data = binary.LittleEndian.AppendUint64(data, uint64(s.segment.Log))
	data = binary.LittleEndian.AppendUint64(data, s.segment.Nonce)
	data = store.AppendPosition(data, s.segment.Start)
	data = binary.LittleEndian.AppendUint64(data, s.recordsHash)
	return binary.LittleEndian.AppendUint64(data, s.trimmedOffset)
}

// attachLocalState completes a checkpoint of extent of source for the local WAL.
func attachLocalState(checkpoint *checkpoint.Checkpoint, source *store.Store, extent store.Extent) error {
	var firstFrameHash uint64
	if extent.Contains(store.Position{}) {
		firstFrameHash = source.FirstFrameHash()
	}
	lastBlock, err := source.ReadLastBlock(extent.End)
	checkpoint.Store = appendLocalState(checkpoint.Store, firstFrameHash, lastBlock)
	return err
}

// appendLocalState extends a result of storeState.encode, and sets the lowest version that holds the arguments.
func appendLocalState(data []byte, firstFrameHash uint64, lastBlock []byte) []byte {
	switch {
	case data[0] == storeStateVersion:
		binary.LittleEndian.PutUint64(data[storeStateSize:], firstFrameHash)
	case firstFrameHash != 0:
		data[0] = 3
		data = binary.LittleEndian.AppendUint64(data, firstFrameHash)
	default:
		data[0] = 2
	}
	return append(data, lastBlock...)
}

func decodeStoreState(data []byte) (state storeState, err error) {
	if len(data) == 0 {
		return state, nil
	}
	version := data[0]
	if version < 1 || version > storeStateVersion {
		return state, fmt.Errorf("%w: checkpoint has version %d, expected %d", store.ErrVersion, version, storeStateVersion)
	}
	fixedSize := storeStateSize + extensionSizes[version]
	if len(data) < fixedSize || (version == 1 && len(data) > fixedSize) {
		return state, fmt.Errorf("%w: checkpoint of version %d has %d bytes, expected %d",
			store.ErrCorrupt, version, len(data), fixedSize)
	}
	state.lastBlock = data[fixedSize:]
	extension := data[storeStateSize:fixedSize]
	// The length check above makes the decoders infallible.
	state.generation = binary.LittleEndian.Uint64(data[1:])
	data = data[9:]
	state.extent.Start, _ = store.DecodePosition(data)
	state.extent.End, _ = store.DecodePosition(data[store.PositionSize:])
	data = data[2*store.PositionSize:]
	state.firstKeyOffset = binary.LittleEndian.Uint64(data)
	state.lastKey, _ = sequencer.DecodeKey(data[8:])
	// Before version 4, only trims removed segments.
	state.recordsHash, state.trimmedOffset = state.extent.End.Hash, state.extent.Start.Offset
	if version >= 3 {
		state.firstFrameHash = binary.LittleEndian.Uint64(extension)
		extension = extension[8:]
	}
	if version == 4 {
		state.segment.Log = ids.LogID(binary.LittleEndian.Uint64(extension))
		state.segment.Nonce = binary.LittleEndian.Uint64(extension[8:])
		state.segment.Start, _ = store.DecodePosition(extension[16:])
		state.recordsHash = binary.LittleEndian.Uint64(extension[16+store.PositionSize:])
		state.trimmedOffset = binary.LittleEndian.Uint64(extension[24+store.PositionSize:])
	}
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

// planTrim is store.Store.PlanTrim for a checkpoint that ends at position end. source may continue with a seal, and so
// have a later segment that starts at the same offset.
func planTrim(source *store.Store, firstOffset uint64, end store.Position) store.Position {
	start := source.PlanTrim(firstOffset)
	switch {
	case start.Byte <= end.Byte:
		return start
	case end.Offset == 0:
		return source.Extent().Start
	}
	return source.PlanTrim(end.Offset - 1)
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

// getFirstOffset returns the log's first offset as far as the replica knows it. The first local one is extent.Start.Offset.
func (s *appliedState) getFirstOffset() uint64 {
	return max(s.sequencer.FirstOffset(), s.trimmedOffset)
}

// applyEntry advances s, the state of log, over entry, whose payload is data, and appends its frames, if any, to frames.
func (s *appliedState) applyEntry(frames []byte, log ids.LogID, entry *checkpoint.CommittedEntry, data []byte) []byte {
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
	return s.appendFrames(frames, log, &entry.Result, &effect)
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
