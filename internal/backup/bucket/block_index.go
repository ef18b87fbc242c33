package bucket

// A segment object has the index of its frames between its checkpoint and its directory, so that a query reads one block.

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// filterBitsPerKey accepts about one absent key in 1,000. Each of those costs a read of the object.
const filterBitsPerKey = 16

// Block is a run of frames of about ChunkBytes. It is stored as encoding/binary writes it, in little-endian order.
type Block struct {
	// End has the progress of the last frame, which is zero for version 1.
	End store.Boundary
	// MaxEventTime is the highest record.Stored.EventTime.
	MaxEventTime int64
}

var encodedBlockBytes = binary.Size(Block{})

// BlockIndex describes the frames of one range.
type BlockIndex struct {
	// Range is complete, as after CompleteRange.
	Range
	Blocks    []Block
	keyFilter []byte
}

// GetExtent returns the bounds of the block at blockIndex.
func (x *BlockIndex) GetExtent(blockIndex int) store.Extent {
	extent := store.Extent{Start: x.Start, End: x.Blocks[blockIndex].End.Position}
	if blockIndex > 0 {
		extent.Start = x.Blocks[blockIndex-1].End.Position
	}
	return extent
}

// MayContainKey is false if no record of the range has key.
func (x *BlockIndex) MayContainKey(key []byte) bool { return store.MayContainKey(x.keyFilter, key) }

// SizeBytes estimates the memory of x.
func (x *BlockIndex) SizeBytes() int {
	return RangeBytes + len(x.Blocks)*encodedBlockBytes + len(x.keyFilter)
}

// buildBlockIndex indexes the frames of r.
func buildBlockIndex(r Range, frames []byte) (*BlockIndex, error) {
	x := &BlockIndex{Range: r}
	x.maxEventTime = math.MinInt64
	var keyHashes []uint32
	var blockStartByte uint64
	end, err := store.Chunk{Start: r.Start, Frames: frames}.VisitFrames(func(frame store.FrameInfo) bool {
		if len(x.Blocks) == 0 || frame.Start.Byte-blockStartByte >= ChunkBytes {
			x.Blocks, blockStartByte = append(x.Blocks, Block{MaxEventTime: math.MinInt64}), frame.Start.Byte
		}
		block := &x.Blocks[len(x.Blocks)-1]
		block.End = store.Boundary{Position: frame.End, Progress: frame.Progress}
		eventTime := frame.Batch.Summarize(func(keyHash uint32) { keyHashes = append(keyHashes, keyHash) })
		block.MaxEventTime, x.maxEventTime = max(block.MaxEventTime, eventTime), max(x.maxEventTime, eventTime)
		return true
	})
	if err == nil && end != r.End {
		err = fmt.Errorf("%w: the frames of log_id=%d end at %+v, expected %+v", store.ErrCorrupt, r.Log, end, r.End)
	}
	if err == nil {
		x.keyFilter, err = store.EncodeKeyFilter(keyHashes, filterBitsPerKey)
	}
	return x, err
}

// appendTo appends the number of blocks as a u32, the blocks, and the key filter.
func (x *BlockIndex) appendTo(content []byte) []byte {
	content = binary.LittleEndian.AppendUint32(content, uint32(len(x.Blocks)))
	content, _ = binary.Append(content, binary.LittleEndian, x.Blocks) // A block has a fixed size.
	return append(content, x.keyFilter...)
}

// ReadBlockIndex returns the index of r. A tail object has none, so it reads the frames of such a range.
func (b *Bucket) ReadBlockIndex(ctx context.Context, r Range) (*BlockIndex, error) {
	if !r.isSegment {
		chunk, err := b.ReadChunk(ctx, r, r.Start, r.End.Byte)
		if err != nil {
			return nil, err
		}
		return buildBlockIndex(r, chunk.Frames)
	}
	object, err := b.openObject(ctx, r.Object)
	if err != nil {
		return nil, err
	}
	formatErr := fmt.Errorf("%w: %s has no valid index", envelope.ErrFormat, r.Object)
	framesBytes := int64(r.End.Byte - r.Start.Byte)
	if object.Size()-framesBytes < int64(entryBytes+trailerBytes) {
		return nil, formatErr
	}
	suffix, err := readUncached(ctx, object, framesBytes, object.Size()-framesBytes)
	if err != nil {
		return nil, err
	}
	x, directoryStart := &BlockIndex{Range: r}, len(suffix)-entryBytes-trailerBytes
	_, _ = binary.Decode(suffix[directoryStart:], binary.LittleEndian, &x.entry) // The length was checked.
	if x.Start.Byte != r.Start.Byte || x.End.Byte != r.End.Byte || x.CheckpointBytes+4 > uint64(directoryStart) {
		return nil, formatErr
	}
	encoded := suffix[x.CheckpointBytes:directoryStart]
	blockCount := int(binary.LittleEndian.Uint32(encoded))
	if 4+blockCount*encodedBlockBytes > len(encoded) {
		return nil, formatErr
	}
	x.Blocks = make([]Block, blockCount)
	_, _ = binary.Decode(encoded[4:], binary.LittleEndian, x.Blocks) // The length was checked.
	x.keyFilter = append([]byte(nil), encoded[4+blockCount*encodedBlockBytes:]...)
	return x, nil
}

// ReadChunk returns the verified frames of r from position from to the frame boundary endByte. It gets them from the store
// with one request, and uses no cache of content.
func (b *Bucket) ReadChunk(ctx context.Context, r Range, from store.Position, endByte uint64) (store.Chunk, error) {
	object, err := b.openRange(ctx, r)
	if err != nil {
		return store.Chunk{}, err
	}
	// The frames of a segment object begin its content.
	offset, sizeBytes := int64(r.ContentOffset+from.Byte-r.Start.Byte), int64(endByte-from.Byte)
	if offset+sizeBytes > object.Size() {
		return store.Chunk{}, fmt.Errorf("%w: %s ends before stream byte %d", envelope.ErrTruncated, r.Object, endByte)
	}
	chunk := store.Chunk{Start: from}
	chunk.Frames, err = readUncached(ctx, object, offset, sizeBytes)
	if err != nil {
		return store.Chunk{}, err
	}
	if err := chunk.VerifyAhead(); err != nil {
		return store.Chunk{}, fmt.Errorf("verify %s: %w", r.Object, err)
	}
	return chunk, nil
}

// VerifySegment gets all that a read needs of r, which is a result of a listing, from the store. It returns the end of its frames.
func (b *Bucket) VerifySegment(ctx context.Context, r Range) (end store.Position, err error) {
	b.ForgetObject(r.Object)
	x, err := b.ReadBlockIndex(ctx, r)
	if err != nil {
		return end, err
	}
	chunk, err := b.ReadChunk(ctx, x.Range, x.Start, x.End.Byte)
	return chunk.End, err
}
