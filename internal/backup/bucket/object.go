package bucket

// The content of a tail or segment object is the frames and the checkpoint of each range, the directory of entries, and a
// trailer. A segment object also has an index (block_index.go).

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	contentVersion = 1
	// trailerBytes holds the number of entries and contentVersion, each as a u32.
	trailerBytes = 8
	// directoryReadBytes is what the first read takes of the content's end. It has the directory of 250 ranges.
	directoryReadBytes = 32 << 10
)

// History names one stream of a log. A forced recovery or a restore begins another.
type History struct {
	// Generation is the high half of the log's Raft terms, and Nonce is sequencer.State.HistoryNonce.
	Generation uint32
	Nonce      uint64
}

// entry is stored as encoding/binary writes it, in little-endian order.
type entry struct {
	Log        ids.LogID
	History    History
	Start, End store.Position
	// CheckpointIndex is that of the checkpoint at End, or 0 if the range has none.
	CheckpointIndex uint64
	// CaptureTime is when the upload has read the log's state, in Unix nanoseconds of its node.
	CaptureTime int64
	// ContentOffset is where the frames begin. The CheckpointBytes of the checkpoint follow them.
	ContentOffset, CheckpointBytes uint64
}

var entryBytes = binary.Size(entry{})

// Range is a part of a log's stream in one object. In a result of VisitSegments, Start has only Byte and Offset, and End has no Hash.
type Range struct {
	entry
	Object string
	// StoreTime is that of a result of VisitSegments.
	StoreTime time.Time
	isSegment bool
	// maxEventTime is the highest of its blocks, if isSegment.
	maxEventTime int64
	// envelope is nil, or that of a tail object in an Index.
	envelope *envelope.Object
}

// Builder collects the content of one object in memory. The zero value is empty.
type Builder struct {
	content []byte
	entries []entry
}

// Size returns the bytes of the content.
func (b *Builder) Size() int { return len(b.content) + len(b.entries)*entryBytes }

// Grow makes room for sizeBytes of further content.
func (b *Builder) Grow(sizeBytes int) { b.content = slices.Grow(b.content, sizeBytes) }

// AddFrames adds chunk, whose End is set, to the last range if it continues that, and otherwise begins a range.
func (b *Builder) AddFrames(log ids.LogID, history History, captureTime time.Time, chunk store.Chunk) {
	last := len(b.entries) - 1
	if last < 0 || b.entries[last].Log != log || b.entries[last].End != chunk.Start || b.entries[last].CheckpointIndex != 0 {
		b.entries = append(b.entries, entry{
			Log: log, History: history, Start: chunk.Start, CaptureTime: captureTime.UnixNano(), ContentOffset: uint64(len(b.content)),
		})
		last++
	}
	b.entries[last].End = chunk.End
	b.content = append(b.content, chunk.Frames...)
}

// AddCheckpoint ends the last range with the encoded checkpoint of its end.
func (b *Builder) AddCheckpoint(index uint64, encoded []byte) {
	last := &b.entries[len(b.entries)-1]
	last.CheckpointIndex, last.CheckpointBytes = index, uint64(len(encoded))
	b.content = append(b.content, encoded...)
}

// takeContent leaves b empty, and keeps its memory for the next object.
func (b *Builder) takeContent() []byte {
	content, _ := binary.Append(b.content, binary.LittleEndian, b.entries) // An entry has a fixed size.
	content = binary.LittleEndian.AppendUint32(content, uint32(len(b.entries)))
	content = binary.LittleEndian.AppendUint32(content, contentVersion)
	b.content, b.entries = content[:0], b.entries[:0]
	return content
}

// PutTail uploads the content of builder as a tail object of node, and empties builder even after an error.
func (b *Bucket) PutTail(ctx context.Context, node ids.NodeID, builder *Builder) (name string, err error) {
	name = b.createTailName(node, time.Now().UnixNano())
	return name, b.putObject(ctx, name, builder.takeContent())
}

// PutSegment is PutTail for a segment object. builder must have one range. It reads the frames back, because a new
// replica relies on the object without reading it. nameNonce is random. A call that repeats it with the same content creates no
// second object.
func (b *Bucket) PutSegment(ctx context.Context, builder *Builder, nameNonce uint32) error {
	if len(builder.entries) != 1 {
		panic(fmt.Sprintf("segment object with %d ranges", len(builder.entries)))
	}
	r := Range{entry: builder.entries[0]}
	index, err := buildBlockIndex(r, builder.content[:r.End.Byte-r.Start.Byte])
	builder.content = index.appendTo(builder.content)
	content := builder.takeContent()
	if err != nil {
		return err
	}
	r.Object = b.createSegmentName(&index.Range, nameNonce)
	if err := b.putObject(ctx, r.Object, content); err != nil || r.Start == r.End {
		return err
	}
	_, err = b.ReadChunk(ctx, r, r.Start, r.End.Byte)
	return err
}

// ReadDirectory returns the ranges of the tail or segment object called name.
func (b *Bucket) ReadDirectory(ctx context.Context, name string) ([]Range, error) {
	object, err := b.openObject(ctx, name)
	if err != nil {
		return nil, err
	}
	return decodeDirectory(name, max(min(object.Size(), directoryReadBytes), trailerBytes), func(sizeBytes int64) ([]byte, error) {
		return b.blocks.readContent(ctx, name, object, object.Size()-sizeBytes, sizeBytes)
	})
}

// decodeDirectory first reads the last firstReadBytes of the content of the object called name.
func decodeDirectory(name string, firstReadBytes int64, readSuffix func(sizeBytes int64) ([]byte, error)) ([]Range, error) {
	suffix, err := readSuffix(firstReadBytes)
	if err != nil {
		return nil, fmt.Errorf("read the directory of %s: %w", name, err)
	}
	trailer := suffix[len(suffix)-trailerBytes:]
	if version := binary.LittleEndian.Uint32(trailer[4:]); version != contentVersion {
		return nil, fmt.Errorf("%w: %s has version %d, expected %d", envelope.ErrFormat, name, version, contentVersion)
	}
	entryCount := int(binary.LittleEndian.Uint32(trailer))
	directoryBytes := entryCount*entryBytes + trailerBytes
	if directoryBytes > len(suffix) {
		suffix, err = readSuffix(int64(directoryBytes))
		if err != nil {
			return nil, fmt.Errorf("read the directory of %s: %w", name, err)
		}
	}
	entries := make([]entry, entryCount)
	if _, err := binary.Decode(suffix[len(suffix)-directoryBytes:], binary.LittleEndian, entries); err != nil {
		return nil, err
	}
	ranges := make([]Range, entryCount)
	for index := range entries {
		ranges[index] = Range{entry: entries[index], Object: name}
	}
	return ranges, nil
}

// CompleteRange returns r with the fields that a result of VisitSegments lacks.
func (b *Bucket) CompleteRange(ctx context.Context, r Range) (Range, error) {
	if !r.isSegment {
		return r, nil
	}
	ranges, err := b.ReadDirectory(ctx, r.Object)
	if err != nil {
		return r, err
	}
	if len(ranges) != 1 || ranges[0].Start.Byte != r.Start.Byte || ranges[0].End.Byte != r.End.Byte {
		return r, fmt.Errorf("%w: the directory of %s contradicts its name", envelope.ErrFormat, r.Object)
	}
	return ranges[0], nil
}

// ReadCheckpoint returns the encoded checkpoint of r, which must have one.
func (b *Bucket) ReadCheckpoint(ctx context.Context, r Range) ([]byte, error) {
	r, err := b.CompleteRange(ctx, r)
	if err != nil {
		return nil, err
	}
	return b.readFrom(ctx, r, r.End.Byte, r.CheckpointBytes)
}

// readFrom returns sizeBytes of the object of r, from where it has streamByte.
func (b *Bucket) readFrom(ctx context.Context, r Range, streamByte, sizeBytes uint64) ([]byte, error) {
	r, err := b.CompleteRange(ctx, r)
	if err != nil {
		return nil, err
	}
	object, err := b.openRange(ctx, r)
	if err != nil {
		return nil, err
	}
	return b.blocks.readContent(ctx, r.Object, object, int64(r.ContentOffset+streamByte-r.Start.Byte), int64(sizeBytes))
}
