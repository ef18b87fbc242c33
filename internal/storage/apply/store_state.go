package apply

import (
	"encoding/binary"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// Version 2 is version 1 followed by LastBlock, and version 3 has FirstFrameHash between them. Version 4 adds Segment,
	// RecordsHash and TrimmedOffset after that hash, and is written once the log has a frame of version 2. A snapshot has
	// neither LastBlock nor FirstFrameHash, so peers get version 1, or version 4 with a hash of 0.
	storeStateVersion = 4
	storeStateSize    = 1 + 8 + 2*store.PositionSize + 8 + sequencer.EncodedKeyBytes
)

// extensionSizes has the number of bytes between those of version 1 and LastBlock, by version.
var extensionSizes = [storeStateVersion + 1]int{3: 8, 4: 8 + 8 + 8 + store.PositionSize + 8 + 8}

// storeState is the content of checkpoint.Checkpoint.Store. The zero value describes an empty log.
type storeState struct {
	// Generation, Extent.Start, FirstKeyOffset and TrimmedOffset can differ between nodes. The other fields are equal on all replicas.
	Generation uint64
	Extent     store.Extent
	// LastKey is the newest idempotency key, and no recent key has an offset below FirstKeyOffset. Together
	// they bound the index that Open reads, whatever the length of the log.
	FirstKeyOffset uint64
	LastKey        sequencer.Key
	// Segment is the last one of frame version 2, or zero.
	Segment store.SegmentID
	// RecordsHash is the running hash after the last frame with records. Unlike Extent.End.Hash, a seal does not change it.
	RecordsHash uint64
	// TrimmedOffset is where a committed trim has let the replica remove records before it applied that trim, or 0. The
	// absence of local records alone never moves the log's first offset.
	TrimmedOffset uint64
	// LastBlock and FirstFrameHash are for store.Directory.OpenCheckpoint. Only decoding sets them; see AttachLocalState.
	LastBlock      []byte
	FirstFrameHash uint64
}

// encode needs version 4 if hasEvictedRecords, because the earlier ones take Extent.Start for a trim.
func (s *storeState) encode(hasEvictedRecords bool) []byte {
	data := append(make([]byte, 0, storeStateSize+extensionSizes[storeStateVersion]), 1)
	data = binary.LittleEndian.AppendUint64(data, s.Generation)
	data = store.AppendPosition(store.AppendPosition(data, s.Extent.Start), s.Extent.End)
	data = sequencer.AppendKey(binary.LittleEndian.AppendUint64(data, s.FirstKeyOffset), &s.LastKey)
	if s.Segment == (store.SegmentID{}) && !hasEvictedRecords {
		return data
	}
	data[0] = storeStateVersion
	data = binary.LittleEndian.AppendUint64(data, 0)
	data = binary.LittleEndian.AppendUint64(data, uint64(s.Segment.Log))
	data = binary.LittleEndian.AppendUint64(data, s.Segment.Nonce)
	data = store.AppendPosition(data, s.Segment.Start)
	data = binary.LittleEndian.AppendUint64(data, s.RecordsHash)
	return binary.LittleEndian.AppendUint64(data, s.TrimmedOffset)
}

// AttachLocalState completes a checkpoint of extent of source for the local WAL.
func AttachLocalState(checkpoint *checkpoint.Checkpoint, source *store.Store, extent store.Extent) error {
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
	state.LastBlock = data[fixedSize:]
	extension := data[storeStateSize:fixedSize]
	// The length check above makes the decoders infallible.
	state.Generation = binary.LittleEndian.Uint64(data[1:])
	data = data[9:]
	state.Extent.Start, _ = store.DecodePosition(data)
	state.Extent.End, _ = store.DecodePosition(data[store.PositionSize:])
	data = data[2*store.PositionSize:]
	state.FirstKeyOffset = binary.LittleEndian.Uint64(data)
	state.LastKey, _ = sequencer.DecodeKey(data[8:])
	// Before version 4, only trims removed segments.
	state.RecordsHash, state.TrimmedOffset = state.Extent.End.Hash, state.Extent.Start.Offset
	if version >= 3 {
		state.FirstFrameHash = binary.LittleEndian.Uint64(extension)
		extension = extension[8:]
	}
	if version == 4 {
		state.Segment.Log = ids.LogID(binary.LittleEndian.Uint64(extension))
		state.Segment.Nonce = binary.LittleEndian.Uint64(extension[8:])
		state.Segment.Start, _ = store.DecodePosition(extension[16:])
		state.RecordsHash = binary.LittleEndian.Uint64(extension[16+store.PositionSize:])
		state.TrimmedOffset = binary.LittleEndian.Uint64(extension[24+store.PositionSize:])
	}
	if state.Extent.Start.Byte > state.Extent.End.Byte {
		return storeState{}, fmt.Errorf("%w: checkpoint has the inverted extent %+v", store.ErrCorrupt, state.Extent)
	}
	return state, nil
}
