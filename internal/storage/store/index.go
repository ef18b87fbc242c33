package store

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/record"
)

const (
	checksumSize = 8
	// blockHeaderSize covers the block's size, version, start count and key count, each a uint32.
	blockHeaderSize = 16
	// annotationHeaderSize covers an annotation's record offset and its size.
	annotationHeaderSize = 9
	// Version 2 of an index block adds a blockSummary for each start. It is used for frames of version 2.
	blockVersion1    = 1
	blockVersion     = 2
	blockSummarySize = 24
)

// keyEntry holds a 32-bit key hash in its high half and, in its low half, the distance in bytes from the
// start of the segment to the frame that holds the key, modulo keyOffsetModulus.
type keyEntry uint64

// keyOffsetModulus is exceeded only by a segment that a repair has written in place of many missing ones.
const keyOffsetModulus = 1 << 32

func hashKey(key []byte) uint32 { return record.HashKey(key) }

func (k keyEntry) keyHash() uint32    { return uint32(k >> 32) }
func (k keyEntry) fileOffset() uint64 { return uint64(uint32(k)) }

// blockSummary has the values by which a search selects a block.
type blockSummary struct {
	// first is the progress of the block's first frame.
	first Progress
	// maxEventTime is the highest record.Stored.EventTime.
	maxEventTime int64
}

// index describes a run of frames within one segment: one block or several consecutive blocks.
type index struct {
	// starts holds the start of each block.
	starts []Position
	end    Position
	// summaries describes all blocks but the last, whose summary still changes while readers hold copies of the slices.
	summaries   []blockSummary
	lastSummary blockSummary
	hasVersion2 bool
	// keys is in stream order.
	keys []keyEntry
	// annotations is a sequence of (offset uint64, size uint8, bytes).
	annotations []byte
	// holes has the damage that a rebuild has passed, whose keys and annotations are missing. No file holds such an index.
	holes []hole
	// decodedBytes is the total size of the blocks that addBlock has added.
	decodedBytes uint64
	// isSkipped marks the sections (see sealed.go) whose keys and annotations addBlock drops.
	isSkipped *[sectionCount]bool
}

// newFilteredIndex returns an empty index at start that keeps the sections for which isNeeded is true, or all if it is nil.
func newFilteredIndex(start Position, isNeeded func(section int) bool) *index {
	x := &index{end: start, isSkipped: new([sectionCount]bool)}
	for section := range x.isSkipped {
		x.isSkipped[section] = isNeeded != nil && !isNeeded(section)
	}
	return x
}

func (x *index) addStart(start Position, summary blockSummary) {
	if len(x.starts) > 0 {
		x.summaries = append(x.summaries, x.lastSummary)
	}
	x.starts = append(x.starts, start)
	x.lastSummary = summary
}

func (x *index) getSummary(blockIndex int) blockSummary {
	if blockIndex < len(x.summaries) {
		return x.summaries[blockIndex]
	}
	return x.lastSummary
}

func (x *index) getBlockEnd(blockIndex int) Position {
	if blockIndex+1 < len(x.starts) {
		return x.starts[blockIndex+1]
	}
	return x.end
}

// addFrame indexes the frame at start in the segment that begins at stream byte segmentByte, and reports whether
// the frame begins a block.
func (x *index) addFrame(segmentByte, blockBytes uint64, start Position, f frame) (isBlockStart bool) {
	isBlockStart = len(x.starts) == 0 || start.Byte-x.starts[len(x.starts)-1].Byte >= blockBytes
	// The position after a hole is inexact.
	isBlockStart = isBlockStart && (len(x.holes) == 0 || x.holes[len(x.holes)-1].End != start)
	if isBlockStart {
		x.addStart(start, blockSummary{first: f.progress(), maxEventTime: math.MinInt64})
	}
	x.end = f.end(start)
	x.hasVersion2 = !f.isVersion1()
	batch := f.batch()
	maxEventTime := batch.Summarize(func(keyHash uint32) {
		x.keys = append(x.keys, keyEntry(keyHash)<<32|keyEntry((start.Byte-segmentByte)%keyOffsetModulus))
	})
	x.lastSummary.maxEventTime = max(x.lastSummary.maxEventTime, maxEventTime)
	if annotation := f.annotation(); len(annotation) > 0 {
		x.annotations = appendAnnotation(x.annotations, f.offset(), annotation)
	}
	return isBlockStart
}

// addHole continues x after h.
func (x *index) addHole(h hole) {
	if len(x.starts) == 0 {
		x.addStart(h.Start, blockSummary{})
	}
	x.holes = append(x.holes, h)
	x.end = h.End
}

// appendBlock appends the encoding of x to buffer: a header, starts, end, summaries, keys, annotations, a checksum.
func appendBlock(buffer []byte, x *index) []byte {
	first := len(buffer)
	size := blockHeaderSize + (len(x.starts)+1)*PositionSize + 8*len(x.keys) + len(x.annotations) + checksumSize
	version := blockVersion1
	if x.hasVersion2 {
		version, size = blockVersion, size+len(x.starts)*blockSummarySize
	}
	for _, field := range [...]int{size, version, len(x.starts), len(x.keys)} {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(field))
	}
	for _, start := range x.starts {
		buffer = AppendPosition(buffer, start)
	}
	buffer = AppendPosition(buffer, x.end)
	for i := 0; x.hasVersion2 && i < len(x.starts); i++ {
		summary := x.getSummary(i)
		for _, field := range [...]uint64{uint64(summary.first.LogTime), summary.first.TotalBytes, uint64(summary.maxEventTime)} {
			buffer = binary.LittleEndian.AppendUint64(buffer, field)
		}
	}
	buffer = append(appendKeys(buffer, x.keys), x.annotations...)
	return binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(buffer[first:]))
}

// addBlock decodes the block that begins buffer and adds it to x, provided that it is valid, begins at
// x.end and ends at or before stream byte limit. It returns the block's size, or 0 if it added nothing.
// A block of another version counts as invalid, since an index can be rebuilt.
func (x *index) addBlock(buffer []byte, limit uint64) int {
	if len(buffer) < blockHeaderSize {
		return 0
	}
	getField := func(i int) uint64 { return uint64(binary.LittleEndian.Uint32(buffer[4*i:])) }
	size := getField(0)
	startCount := getField(2)
	summariesAt := blockHeaderSize + (startCount+1)*PositionSize
	keysAt := summariesAt
	hasVersion2 := getField(1) == blockVersion
	if hasVersion2 {
		keysAt += startCount * blockSummarySize
	}
	annotationsAt := keysAt + 8*getField(3)
	if (getField(1) != blockVersion1 && !hasVersion2) || startCount == 0 || size > uint64(len(buffer)) ||
		annotationsAt+checksumSize > size {
		return 0
	}
	body := buffer[:size-checksumSize]
	end := getPosition(body[summariesAt-PositionSize:])
	if xxh3.Hash(body) != binary.LittleEndian.Uint64(buffer[len(body):]) ||
		getPosition(body[blockHeaderSize:]) != x.end || end.Byte > limit {
		return 0
	}
	for i := range startCount {
		positions := body[blockHeaderSize+i*PositionSize:]
		// In version 1, the event time of a record is its timestamp.
		summary := blockSummary{maxEventTime: getPosition(positions[PositionSize:]).Timestamp / int64(time.Millisecond)}
		if hasVersion2 {
			summary = decodeBlockSummary(body[summariesAt+i*blockSummarySize:])
		}
		x.addStart(getPosition(positions), summary)
	}
	x.hasVersion2 = hasVersion2
	x.end = end
	x.decodedBytes += size
	x.addKeys(body[keysAt:annotationsAt])
	if x.isSkipped == nil || !x.isSkipped[annotationSection] {
		x.annotations = append(x.annotations, body[annotationsAt:]...)
	}
	return int(size)
}

func decodeBlockSummary(encoded []byte) blockSummary {
	return blockSummary{
		first:        Progress{LogTime: int64(binary.LittleEndian.Uint64(encoded)), TotalBytes: binary.LittleEndian.Uint64(encoded[8:])},
		maxEventTime: int64(binary.LittleEndian.Uint64(encoded[16:])),
	}
}

// addBlocks calls addBlock for the consecutive blocks of buffer, until it adds nothing.
func (x *index) addBlocks(buffer []byte, limit uint64) {
	for blockSize := 1; blockSize > 0; buffer = buffer[blockSize:] {
		blockSize = x.addBlock(buffer, limit)
	}
}

func appendKeys(buffer []byte, keys []keyEntry) []byte {
	for _, key := range keys {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(key))
	}
	return buffer
}

func (x *index) addKeys(encoded []byte) {
	for ; len(encoded) >= 8; encoded = encoded[8:] {
		x.addKey(keyEntry(binary.LittleEndian.Uint64(encoded)))
	}
}

func (x *index) addKey(key keyEntry) {
	if x.isSkipped == nil || !x.isSkipped[getBucket(key.keyHash())] {
		x.keys = append(x.keys, key)
	}
}

func appendAnnotation(encoded []byte, offset uint64, annotation []byte) []byte {
	return append(append(binary.LittleEndian.AppendUint64(encoded, offset), byte(len(annotation))), annotation...)
}

// decodeAnnotations returns the encoded annotations whose offset is in [from, limit).
func decodeAnnotations(encoded []byte, from, limit uint64) ([][]byte, error) {
	var annotations [][]byte
	for len(encoded) > 0 {
		if len(encoded) < annotationHeaderSize || len(encoded) < annotationHeaderSize+int(encoded[8]) {
			return nil, fmt.Errorf("%w: annotation list has %d trailing bytes", ErrCorrupt, len(encoded))
		}
		offset := binary.LittleEndian.Uint64(encoded)
		size := annotationHeaderSize + int(encoded[8])
		if offset >= from && offset < limit {
			annotations = append(annotations, encoded[annotationHeaderSize:size])
		}
		encoded = encoded[size:]
	}
	return annotations, nil
}
