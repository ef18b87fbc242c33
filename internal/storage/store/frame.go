package store

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/record"
)

// docs/storage-format.md has the byte layout of both frame versions. A frame's hash covers its previousHash, so it is both
// the frame's checksum and the stream's running hash.
const (
	frameVersion1 = 1
	formatVersion = 2
	// frameHeaderSize is the header of version 1, which has the fields that both versions share.
	frameHeaderSize    = 42
	version2HeaderSize = 72
	hashSize           = 8
	versionOffset      = 40

	// MaxAnnotationSize is the largest Batch.Annotation.
	MaxAnnotationSize = 255
)

// frameKind says what the body of a frame is.
type frameKind uint8

const (
	kindRecords frameKind = 1 + iota
	kindHeader
	kindSeal
	kindCompressedRecords
)

// frame is the bytes of exactly one frame, without a mask.
type frame []byte

func (f frame) hash() uint64         { return binary.LittleEndian.Uint64(f) }
func (f frame) previousHash() uint64 { return binary.LittleEndian.Uint64(f[8:]) }
func (f frame) offset() uint64       { return binary.LittleEndian.Uint64(f[16:]) }
func (f frame) timestamp() int64     { return int64(binary.LittleEndian.Uint64(f[24:])) }
func (f frame) recordCount() uint32  { return binary.LittleEndian.Uint32(f[36:]) }
func (f frame) version() uint8       { return f[versionOffset] }
func (f frame) isVersion1() bool     { return f.version() <= frameVersion1 }
func (f frame) annotation() []byte   { return f[f.headerSize():f.bodyStart()] }
func (f frame) body() []byte         { return f[f.bodyStart():] }

func (f frame) kind() frameKind {
	if f.isVersion1() {
		return kindRecords
	}
	return frameKind(f[41])
}

func (f frame) headerSize() int {
	if f.isVersion1() {
		return frameHeaderSize
	}
	return version2HeaderSize
}

func (f frame) bodyStart() int {
	if f.isVersion1() {
		return frameHeaderSize + int(f[41])
	}
	return version2HeaderSize + int(binary.LittleEndian.Uint16(f[42:]))
}

func (f frame) hasRecords() bool { return f.kind() == kindRecords || f.kind() == kindCompressedRecords }

// batch has no body for a header or a seal.
func (f frame) batch() record.Batch {
	batch := record.Batch{Offset: f.offset(), Timestamp: f.timestamp()}
	if f.hasRecords() {
		batch.RecordCount = f.recordCount()
		batch.IsCompressed = f.kind() == kindCompressedRecords
		batch.Body = f.body()
	}
	return batch
}

// endOffset returns the offset after those that f occupies.
func (f frame) endOffset() uint64 {
	if f.isVersion1() {
		return f.offset() + uint64(f.recordCount())
	}
	return f.offset() + uint64(binary.LittleEndian.Uint32(f[44:]))
}

// progress is zero for version 1.
func (f frame) progress() Progress {
	if f.isVersion1() {
		return Progress{}
	}
	return Progress{LogTime: int64(binary.LittleEndian.Uint64(f[56:])), TotalBytes: binary.LittleEndian.Uint64(f[64:])}
}

// end returns the position after f, given the position before it.
func (f frame) end(start Position) Position {
	return Position{Byte: start.Byte + uint64(len(f)), Offset: f.endOffset(), Timestamp: f.timestamp(), Hash: f.hash()}
}

// getFrameSize returns the unverified size of the frame that begins buffer. If buffer is shorter than a
// header, or the recorded size is, it returns the size of a header.
func getFrameSize(buffer []byte) uint64 {
	if len(buffer) < frameHeaderSize {
		return frameHeaderSize
	}
	return max(uint64(binary.LittleEndian.Uint32(buffer[32:])), frameHeaderSize)
}

// getFirstFrame requires that buffer begins with a whole frame.
func getFirstFrame(buffer []byte) frame { return buffer[:getFrameSize(buffer)] }

// computeHash returns the hash that f must have, or false if f is too short for its own header. From version 2 on, f may
// end before its body.
func (f frame) computeHash() (hash uint64, isComplete bool) {
	if len(f) < f.headerSize() || len(f) < f.bodyStart() {
		return 0, false
	} else if f.isVersion1() {
		return xxh3.Hash(f[hashSize:]), true
	}
	return xxh3.Hash(f[hashSize:f.bodyStart()]), true
}

// verifyChecksum checks f by itself. f holds at least frameHeaderSize bytes.
func (f frame) verifyChecksum() error {
	hash, isComplete := f.computeHash()
	switch {
	case !isComplete || hash != f.hash():
		return fmt.Errorf("%w: frame checksum mismatch", ErrCorrupt)
	case f.version() < frameVersion1 || f.version() > formatVersion:
		return fmt.Errorf("%w: frame has version %d, expected at most %d", ErrVersion, f.version(), formatVersion)
	case f.kind() < kindRecords || f.kind() > kindCompressedRecords || len(f.annotation()) > MaxAnnotationSize:
		return fmt.Errorf("%w: frame has kind=%d annotationSize=%d", ErrVersion, f.kind(), len(f.annotation()))
	case !f.isVersion1() && xxh3.Hash(f.body()) != binary.LittleEndian.Uint64(f[48:]):
		return fmt.Errorf("%w: frame body checksum mismatch", ErrCorrupt)
	case !f.hasValidCounts():
		return fmt.Errorf("%w: frame has kind=%d recordCount=%d offset=%d endOffset=%d bodySize=%d",
			ErrCorrupt, f.kind(), f.recordCount(), f.offset(), f.endOffset(), len(f.body()))
	}
	return nil
}

func (f frame) hasValidCounts() bool {
	if f.hasRecords() {
		return f.recordCount() > 0 && f.endOffset() > f.offset() && f.endOffset()-f.offset() >= uint64(f.recordCount())
	}
	return f.recordCount() == 0 && f.endOffset() == f.offset() &&
		(len(f.body()) >= sealFieldsSize || (f.kind() == kindHeader && len(f.body()) >= segmentIDSize))
}

// verify checks f and that it continues the stream at start. Only the records of version 2 may follow a gap in the offsets.
func (f frame) verify(start Position) error {
	if err := f.verifyChecksum(); err != nil {
		return fmt.Errorf("stream byte %d: %w", start.Byte, err)
	}
	hasValidOffset := f.offset() == start.Offset || (f.offset() > start.Offset && !f.isVersion1() && f.hasRecords())
	if f.previousHash() != start.Hash || !hasValidOffset || f.timestamp() < start.Timestamp {
		return fmt.Errorf("%w: frame with offset=%d previousHash=%x does not continue position %+v",
			ErrCorrupt, f.offset(), f.previousHash(), start)
	}
	return nil
}

// frameVisitor receives a verified frame and its start. It returns false to stop before that frame.
type frameVisitor func(start Position, f frame) bool

// visitFrames removes the mask of fileSalt from the whole frames at the beginning of buffer, which begins at start, and
// verifies and visits them. It returns the position of the first frame that is incomplete, invalid or refused by visit.
// A frame that ends beyond maxOffset is invalid. visit may be nil.
func visitFrames(
	buffer []byte, start Position, fileSalt salt, maxOffset uint64, visit frameVisitor,
) (end Position, stopped bool, err error) {
	for getFrameSize(buffer) <= uint64(len(buffer)) {
		f := getFirstFrame(buffer)
		fileSalt.toggleMask(f, start.Byte)
		if err := f.verify(start); err != nil {
			return start, false, err
		} else if f.endOffset() > maxOffset {
			return start, false, fmt.Errorf("%w: frame ends at offset %d, expected at most %d", ErrCorrupt, f.endOffset(), maxOffset)
		}
		if visit != nil && !visit(start, f) {
			return start, true, nil
		}
		start = f.end(start)
		buffer = buffer[len(f):]
	}
	return start, false, nil
}

// Verify checks that c.Frames is a run of whole, valid frames from c.Start, and returns its end.
func (c Chunk) Verify() (Position, error) {
	if c.isVerified && c.End.Byte-c.Start.Byte == uint64(len(c.Frames)) {
		return c.End, nil
	}
	end, _, err := visitFrames(c.Frames, c.Start, noSalt, math.MaxUint64, nil)
	if err == nil && end.Byte-c.Start.Byte != uint64(len(c.Frames)) {
		err = fmt.Errorf("%w: chunk ends inside the frame at stream byte %d", ErrCorrupt, end.Byte)
	}
	return end, err
}

// VerifyAhead sets End and saves the later calls of Verify their work, so that another goroutine than the writer can
// do it. The caller must not change c afterwards.
func (c *Chunk) VerifyAhead() (err error) {
	c.End, err = c.Verify()
	c.isVerified = err == nil
	return err
}
