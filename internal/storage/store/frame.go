package store

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

// A frame holds one append. All integers are little-endian.
//
//	 0  hash            uint64  xxh3 of the rest of the frame
//	 8  previousHash    uint64  the hash of the previous frame
//	16  offset          uint64  the offset of the first record
//	24  timestamp       int64
//	32  frameSize       uint32  including this header
//	36  recordCount     uint32
//	40  version         uint8
//	41  annotationSize  uint8
//	42  annotation, then the records
//
// Because hash covers previousHash, it is both the frame's checksum and the stream's running hash.
const (
	frameHeaderSize = 42
	formatVersion   = 1

	// MaxAnnotationSize is the largest Batch.Annotation.
	MaxAnnotationSize = 255
)

// Batch is the content of one frame.
type Batch struct {
	// Timestamp must not be lower than that of the previous batch.
	Timestamp int64
	// RecordCount must be positive.
	RecordCount uint32
	// Records is in the encoding of package record.
	Records []byte
	// Annotation is optional and opaque. It is indexed, so that ScanAnnotations need not read the records.
	Annotation []byte
}

// AppendFrame appends the frame that holds batch at position start to buffer, and returns the frame's end.
func AppendFrame(buffer []byte, start Position, batch Batch) ([]byte, Position) {
	if batch.RecordCount == 0 || len(batch.Annotation) > MaxAnnotationSize || batch.Timestamp < start.Timestamp {
		panic(fmt.Sprintf("invalid batch: recordCount=%d annotationSize=%d timestamp=%d start=%+v",
			batch.RecordCount, len(batch.Annotation), batch.Timestamp, start))
	}
	index := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, 0)
	buffer = binary.LittleEndian.AppendUint64(buffer, start.Hash)
	buffer = binary.LittleEndian.AppendUint64(buffer, start.Offset)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(batch.Timestamp))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(frameHeaderSize+len(batch.Annotation)+len(batch.Records)))
	buffer = binary.LittleEndian.AppendUint32(buffer, batch.RecordCount)
	buffer = append(buffer, formatVersion, byte(len(batch.Annotation)))
	buffer = append(append(buffer, batch.Annotation...), batch.Records...)
	binary.LittleEndian.PutUint64(buffer[index:], xxh3.Hash(buffer[index+8:]))
	return buffer, frame(buffer[index:]).end(start)
}

// frame is the bytes of exactly one frame.
type frame []byte

func (f frame) hash() uint64         { return binary.LittleEndian.Uint64(f) }
func (f frame) previousHash() uint64 { return binary.LittleEndian.Uint64(f[8:]) }
func (f frame) offset() uint64       { return binary.LittleEndian.Uint64(f[16:]) }
func (f frame) timestamp() int64     { return int64(binary.LittleEndian.Uint64(f[24:])) }
func (f frame) recordCount() uint32  { return binary.LittleEndian.Uint32(f[36:]) }
func (f frame) annotation() []byte   { return f[frameHeaderSize : frameHeaderSize+int(f[41])] }
func (f frame) records() []byte      { return f[frameHeaderSize+int(f[41]):] }

// end returns the position after f, given the position before it.
func (f frame) end(start Position) Position {
	return Position{
		Byte:      start.Byte + uint64(len(f)),
		Offset:    start.Offset + uint64(f.recordCount()),
		Timestamp: f.timestamp(),
		Hash:      f.hash(),
	}
}

// computeUnverifiedEnd is end for the header of a damaged frame. It keeps start.Timestamp, as a lower bound.
func (f frame) computeUnverifiedEnd(start Position) Position {
	return Position{
		Byte: start.Byte + getFrameSize(f), Offset: start.Offset + uint64(f.recordCount()), Timestamp: start.Timestamp, Hash: f.hash(),
	}
}

// getFrameSize returns the unverified size of the frame that begins buffer. If buffer is shorter than a
// header, or the recorded size is, it returns the size of a header.
func getFrameSize(buffer []byte) uint64 {
	if len(buffer) < frameHeaderSize {
		return frameHeaderSize
	}
	return max(uint64(binary.LittleEndian.Uint32(buffer[32:])), frameHeaderSize)
}

// verifyChecksum checks f by itself. f holds at least a header.
func (f frame) verifyChecksum() error {
	switch {
	case xxh3.Hash(f[8:]) != f.hash():
		return fmt.Errorf("%w: frame checksum mismatch", ErrCorrupt)
	case f[40] != formatVersion:
		return fmt.Errorf("%w: frame has version %d, expected %d", ErrVersion, f[40], formatVersion)
	case frameHeaderSize+int(f[41]) > len(f) || f.recordCount() == 0:
		return fmt.Errorf("%w: frame has annotationSize=%d recordCount=%d", ErrCorrupt, f[41], f.recordCount())
	}
	return nil
}

// verify checks f and that it continues the stream at start.
func (f frame) verify(start Position) error {
	if err := f.verifyChecksum(); err != nil {
		return fmt.Errorf("stream byte %d: %w", start.Byte, err)
	}
	if f.previousHash() != start.Hash || f.offset() != start.Offset || f.timestamp() < start.Timestamp {
		return fmt.Errorf("%w: frame with offset=%d previousHash=%x does not continue position %+v",
			ErrCorrupt, f.offset(), f.previousHash(), start)
	}
	return nil
}

// frameVisitor receives a verified frame and its start. It returns false to stop before that frame.
type frameVisitor func(start Position, f frame) bool

// visitFrames verifies and visits the whole frames at the beginning of buffer, which begins at start. It
// returns the position of the first frame that is incomplete, invalid or refused by visit. visit may be nil.
func visitFrames(buffer []byte, start Position, visit frameVisitor) (end Position, stopped bool, err error) {
	for {
		size := getFrameSize(buffer)
		if size > uint64(len(buffer)) {
			return start, false, nil
		}
		f := frame(buffer[:size])
		if err := f.verify(start); err != nil {
			return start, false, err
		}
		if visit != nil && !visit(start, f) {
			return start, true, nil
		}
		start = f.end(start)
		buffer = buffer[size:]
	}
}

// Verify checks that c.Frames is a run of whole, valid frames from c.Start, and returns its end.
func (c Chunk) Verify() (Position, error) {
	if c.isVerified && c.End.Byte-c.Start.Byte == uint64(len(c.Frames)) {
		return c.End, nil
	}
	end, _, err := visitFrames(c.Frames, c.Start, nil)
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
