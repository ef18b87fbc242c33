package store

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// segmentIDSize is the body of a header frame: log, nonce, salt and start.
	segmentIDSize = 3*8 + PositionSize
	// sealFieldsSize is the body of a seal frame without the sequencer state.
	sealFieldsSize = segmentIDSize + 2*8
)

// Batch is the content of a frame with records.
type Batch struct {
	// Timestamp must not be lower than that of the previous batch.
	Timestamp int64
	// RecordCount must be positive.
	RecordCount uint32
	// Records is in the encoding of package record.
	Records []byte
	// Annotation is optional and opaque. It is indexed, so that ScanAnnotations need not read the records.
	Annotation []byte

	// Offset is that of the first record if it exceeds the end of the stream, which leaves a gap. Version 1 has no gaps.
	Offset uint64
	// IsCompressed means that Records is a record.Compressed. Version 1 has no such frames.
	IsCompressed bool
	// BodyHash is 0, or xxh3.Hash(Records) if the caller has it. Version 1 ignores it.
	BodyHash uint64
}

// Progress holds the sequencer's counters after a frame of version 2. Neither decreases within a log.
type Progress struct {
	LogTime    int64
	TotalBytes uint64
}

// SegmentID identifies a segment of version 2 among those of all logs and histories.
type SegmentID struct {
	Log ids.LogID
	// Nonce is the random number of the history in which the segment began.
	Nonce uint64
	// Start is the position of the header frame.
	Start Position
}

// Seal is the content of the frame that ends a segment.
type Seal struct {
	Segment SegmentID
	// Index and Term are those of the entry that sealed the segment, and SequencerState is the state after it.
	Index, Term    uint64
	SequencerState []byte
}

func (b *Batch) checkValid(start Position) {
	if b.RecordCount == 0 || len(b.Annotation) > MaxAnnotationSize || b.Timestamp < start.Timestamp {
		panic(fmt.Sprintf("invalid batch: recordCount=%d annotationSize=%d timestamp=%d start=%+v",
			b.RecordCount, len(b.Annotation), b.Timestamp, start))
	}
}

// AppendFrame appends the frame of version 1 that holds batch at position start to buffer, and returns the frame's end.
func AppendFrame(buffer []byte, start Position, batch Batch) ([]byte, Position) {
	batch.checkValid(start)
	if batch.Offset > start.Offset || batch.IsCompressed {
		panic(fmt.Sprintf("invalid frame of version 1: offset=%d isCompressed=%t start=%+v", batch.Offset, batch.IsCompressed, start))
	}
	index := len(buffer)
	buffer = appendSharedFields(buffer, start, &batch, frameHeaderSize)
	return finishFrame(append(buffer, frameVersion1, byte(len(batch.Annotation))), index, start, &batch)
}

// AppendRecordsFrame is AppendFrame for version 2.
func AppendRecordsFrame(buffer []byte, start Position, batch Batch, progress Progress) ([]byte, Position) {
	batch.checkValid(start)
	kind := kindRecords
	if batch.IsCompressed {
		kind = kindCompressedRecords
	}
	return appendVersion2Frame(buffer, start, kind, &batch, progress)
}

// AppendHeaderFrame appends the frame that begins the segment id, at id.Start.
func AppendHeaderFrame(buffer []byte, id SegmentID, progress Progress) ([]byte, Position) {
	content := Batch{Timestamp: id.Start.Timestamp, Records: appendSegmentID(nil, id)}
	return appendVersion2Frame(buffer, id.Start, kindHeader, &content, progress)
}

// AppendSealFrame appends the frame that ends seal.Segment.
func AppendSealFrame(buffer []byte, start Position, seal Seal, progress Progress) ([]byte, Position) {
	body := binary.LittleEndian.AppendUint64(appendSegmentID(nil, seal.Segment), seal.Index)
	body = append(binary.LittleEndian.AppendUint64(body, seal.Term), seal.SequencerState...)
	return appendVersion2Frame(buffer, start, kindSeal, &Batch{Timestamp: start.Timestamp, Records: body}, progress)
}

// appendVersion2Frame takes the body of any kind from content.Records.
func appendVersion2Frame(buffer []byte, start Position, kind frameKind, content *Batch, progress Progress) ([]byte, Position) {
	if content.BodyHash == 0 {
		content.BodyHash = xxh3.Hash(content.Records)
	}
	index := len(buffer)
	buffer = append(appendSharedFields(buffer, start, content, version2HeaderSize), formatVersion, byte(kind))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(content.Annotation)))
	buffer = binary.LittleEndian.AppendUint32(buffer, content.RecordCount)
	buffer = binary.LittleEndian.AppendUint64(buffer, content.BodyHash)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(progress.LogTime))
	buffer = binary.LittleEndian.AppendUint64(buffer, progress.TotalBytes)
	return finishFrame(buffer, index, start, content)
}

// appendSharedFields appends the fields before the version, with a hash of zero.
func appendSharedFields(buffer []byte, start Position, content *Batch, headerSize int) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, 0)
	buffer = binary.LittleEndian.AppendUint64(buffer, start.Hash)
	buffer = binary.LittleEndian.AppendUint64(buffer, max(start.Offset, content.Offset))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(content.Timestamp))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(headerSize+len(content.Annotation)+len(content.Records)))
	return binary.LittleEndian.AppendUint32(buffer, content.RecordCount)
}

// finishFrame completes the frame whose header is buffer[index:].
func finishFrame(buffer []byte, index int, start Position, content *Batch) ([]byte, Position) {
	buffer = append(append(buffer, content.Annotation...), content.Records...)
	f := frame(buffer[index:])
	hash, _ := f.computeHash()
	binary.LittleEndian.PutUint64(f, hash)
	return buffer, f.end(start)
}

func appendSegmentID(buffer []byte, id SegmentID) []byte {
	for _, field := range [...]uint64{uint64(id.Log), id.Nonce, uint64(id.computeSalt())} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return AppendPosition(buffer, id.Start)
}

// decodeSegmentID requires a verified header or seal.
func (f frame) decodeSegmentID() SegmentID {
	body := f.body()
	return SegmentID{
		Log: ids.LogID(binary.LittleEndian.Uint64(body)), Nonce: binary.LittleEndian.Uint64(body[8:]), Start: getPosition(body[24:]),
	}
}

// decodeSeal requires a verified seal. The result does not alias f.
func (f frame) decodeSeal() Seal {
	fields := f.body()[segmentIDSize:]
	return Seal{
		Segment: f.decodeSegmentID(), Index: binary.LittleEndian.Uint64(fields), Term: binary.LittleEndian.Uint64(fields[8:]),
		SequencerState: append([]byte(nil), f.body()[sealFieldsSize:]...),
	}
}
