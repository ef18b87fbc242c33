package store

// This file rewrites bytes that contain frames so that they compress better. It omits what follows from a frame's body and from
// the previous frame, which includes three of its four hashes. docs/storage-format.md has the layout.

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

const (
	// An annotation of keyAnnotationSize is expected to be a sequencer.Key: a hash, the body's hash, the offset and a time. Any
	// other content only packs worse.
	keyAnnotationSize = 36
	keyHashSize       = 16
	// packedPrefixSize holds the sizes of the first two parts.
	packedPrefixSize = 8
)

// packingContext has the fields of the previous frame.
type packingContext struct {
	hash, endOffset, timestamp, logTime, totalBytes, keyOffsetBias, keyTime uint64
}

// findPackableFrame returns the intact frame of version 2 that begins content, or nil.
func findPackableFrame(content []byte) frame {
	if len(content) < version2HeaderSize || content[versionOffset] != formatVersion || getFrameSize(content) > uint64(len(content)) {
		return nil
	}
	f := getFirstFrame(content)
	if len(f) < version2HeaderSize || f.recordCount() != binary.LittleEndian.Uint32(f[44:]) || f.verifyChecksum() != nil {
		return nil
	}
	return f
}

// PackFrames returns content as three parts that compress best separately: numbers, key hashes, and all other bytes. It reuses
// the memory of parts, and returns no bytes if content has no whole frame.
func PackFrames(parts [][]byte, content []byte) [][]byte {
	if parts == nil {
		parts = make([][]byte, 3)
	}
	numbers, hashes, text := append(parts[0][:0], make([]byte, packedPrefixSize)...), parts[1][:0], parts[2][:0]
	var previous packingContext
	literalStart := 0
	for index := 0; index < len(content); {
		f := findPackableFrame(content[index:])
		if f == nil {
			index++
			continue
		}
		annotation, progress := f.annotation(), f.progress()
		elapsed := uint64(f.timestamp()) - previous.timestamp
		numbers = appendDifferences(numbers, uint64(index-literalStart), uint64(f.kind()), uint64(len(annotation)), uint64(len(f.body())),
			uint64(f.recordCount()), f.previousHash()-previous.hash, f.offset()-previous.endOffset, elapsed,
			uint64(progress.LogTime)-previous.logTime-elapsed, progress.TotalBytes-previous.totalBytes-uint64(len(f.body())))
		text = append(text, content[literalStart:index]...)
		if len(annotation) == keyAnnotationSize {
			hashes = append(hashes, annotation[:keyHashSize]...)
			numbers = appendDifferences(numbers, binary.LittleEndian.Uint64(annotation[16:])-binary.LittleEndian.Uint64(f[48:]),
				binary.LittleEndian.Uint64(annotation[24:])-f.offset()-previous.keyOffsetBias, uint64(binary.LittleEndian.Uint32(annotation[32:]))-previous.keyTime)
		} else {
			text = append(text, annotation...)
		}
		text = append(text, f.body()...)
		previous.advance(f)
		index += len(f)
		literalStart = index
	}
	if literalStart == 0 {
		return append(parts[:0], numbers[:0], hashes, text)
	}
	binary.LittleEndian.PutUint32(numbers, uint32(len(numbers)-packedPrefixSize))
	binary.LittleEndian.PutUint32(numbers[4:], uint32(len(hashes)))
	return append(parts[:0], numbers, hashes, append(text, content[literalStart:]...))
}

func appendDifferences(numbers []byte, differences ...uint64) []byte {
	for _, difference := range differences {
		numbers = binary.AppendVarint(numbers, int64(difference))
	}
	return numbers
}

func (c *packingContext) advance(f frame) {
	progress := f.progress()
	c.hash, c.endOffset, c.timestamp = f.hash(), f.endOffset(), uint64(f.timestamp())
	c.logTime, c.totalBytes = uint64(progress.LogTime), progress.TotalBytes
	if annotation := f.annotation(); len(annotation) == keyAnnotationSize {
		c.keyOffsetBias = binary.LittleEndian.Uint64(annotation[24:]) - f.offset()
		c.keyTime = uint64(binary.LittleEndian.Uint32(annotation[32:]))
	}
}

// packedPart is what remains of one part. A read beyond its end returns zeros, and sets isShort.
type packedPart struct {
	data    []byte
	isShort bool
}

func (p *packedPart) readBytes(size uint64) (data []byte) {
	if size > uint64(len(p.data)) {
		p.isShort = true
		return nil
	}
	data, p.data = p.data[:size], p.data[size:]
	return data
}

func (p *packedPart) readDifference() uint64 {
	difference, size := binary.Varint(p.data)
	p.isShort = p.isShort || size <= 0
	p.data = p.data[max(size, 0):]
	return uint64(difference)
}

// UnpackFrames appends to content what PackFrames has turned into packed, which is the concatenation of its parts. It fails rather
// than exceed the capacity of content by more than a frame's header.
func UnpackFrames(content, packed []byte) ([]byte, error) {
	if len(packed) < packedPrefixSize {
		return nil, fmt.Errorf("%w: packed frames have only %d bytes", ErrCorrupt, len(packed))
	}
	text := packedPart{data: packed[packedPrefixSize:]}
	numbers := packedPart{data: text.readBytes(uint64(binary.LittleEndian.Uint32(packed)))}
	hashes := packedPart{data: text.readBytes(uint64(binary.LittleEndian.Uint32(packed[4:])))}
	var previous packingContext
	for limitBytes := cap(content); len(numbers.data) > 0; {
		content = append(content, text.readBytes(numbers.readDifference())...)
		kind, annotationSize, bodySize := frameKind(numbers.readDifference()), numbers.readDifference(), numbers.readDifference()
		batch := Batch{RecordCount: uint32(numbers.readDifference())}
		start := Position{Hash: previous.hash + numbers.readDifference(), Offset: previous.endOffset + numbers.readDifference()}
		elapsed := numbers.readDifference()
		batch.Timestamp = int64(previous.timestamp + elapsed)
		progress := Progress{
			LogTime: int64(previous.logTime + elapsed + numbers.readDifference()), TotalBytes: previous.totalBytes + bodySize + numbers.readDifference(),
		}
		if annotationSize != keyAnnotationSize {
			batch.Annotation = text.readBytes(annotationSize)
		}
		batch.Records = text.readBytes(bodySize)
		batch.BodyHash = xxh3.Hash(batch.Records)
		var key [keyAnnotationSize]byte
		if annotationSize == keyAnnotationSize {
			copy(key[:], hashes.readBytes(keyHashSize))
			binary.LittleEndian.PutUint64(key[16:], batch.BodyHash+numbers.readDifference())
			binary.LittleEndian.PutUint64(key[24:], start.Offset+previous.keyOffsetBias+numbers.readDifference())
			binary.LittleEndian.PutUint32(key[32:], uint32(previous.keyTime+numbers.readDifference()))
			batch.Annotation = key[:]
		}
		if numbers.isShort || hashes.isShort || text.isShort || annotationSize > MaxAnnotationSize || len(content) > limitBytes {
			return nil, fmt.Errorf("%w: packed frames are malformed after %d bytes of content", ErrCorrupt, len(content))
		}
		frameStart := len(content)
		content, _ = appendVersion2Frame(content, start, kind, &batch, progress)
		previous.advance(content[frameStart:])
	}
	return append(content, text.data...), nil
}
