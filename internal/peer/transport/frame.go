package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
)

// A frame is a little-endian header followed by a body:
//
//	body length (4 bytes) | CRC-32C of type and body (4) | type (1) | body
const (
	frameHeaderBytes = 9
	// MaxFrameBytes limits the body of one frame, and so the encoded size of one message.
	MaxFrameBytes = 128 << 20
	// maxRetainedBufferBytes is the largest buffer that is kept for reuse after a burst.
	maxRetainedBufferBytes = 4 << 20
)

type frameType uint8

const (
	frameHello     frameType = iota + 1 // body: hello
	frameMessages                       // body: durable WAL position (8 bytes), then Raft messages
	frameHeartbeat                      // body: opaque to this package
	frameLinkReset                      // empty: earlier frames may have been dropped
	frameStream                         // body: opaque to this package
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// appendFrameHeader appends a header that sealFrame completes once the body has been appended.
func appendFrameHeader(buffer []byte, kind frameType) []byte {
	return append(buffer, 0, 0, 0, 0, 0, 0, 0, 0, byte(kind))
}

// sealFrame writes the length and checksum of frame.
func sealFrame(frame []byte) {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderBytes))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(frame[frameHeaderBytes-1:], castagnoliTable))
}

// appendFrame appends a complete frame.
func appendFrame(buffer []byte, kind frameType, body []byte) []byte {
	start := len(buffer)
	buffer = append(appendFrameHeader(buffer, kind), body...)
	sealFrame(buffer[start:])
	return buffer
}

// bufferPool is shared by all links, because a buffer for each would add up over many peers.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func acquireBuffer() []byte { return *bufferPool.Get().(*[]byte) }

// releaseBuffer keeps buffer for reuse, unless a burst made it large.
func releaseBuffer(buffer []byte) {
	if cap(buffer) > 0 && cap(buffer) <= maxRetainedBufferBytes {
		bufferPool.Put(new(buffer[:0]))
	}
}

// frameReader splits a byte stream into verified frames.
type frameReader struct {
	reader *bufio.Reader
	// overflow holds a frame that is larger than the buffer of reader. It grows with the bytes that
	// arrive, not with the length that the header declares.
	overflow bytes.Buffer
	// frameBytes is the size of the incomplete frame, or 0 before its header.
	frameBytes int
}

func newFrameReader(source io.Reader, bufferBytes int) *frameReader {
	return &frameReader{reader: bufio.NewReaderSize(source, bufferBytes)}
}

// readFrame returns the next frame. The body is valid until the next call. After a temporary error of the source, the
// next call continues the same frame.
func (r *frameReader) readFrame(limitBytes int) (frameType, []byte, error) {
	if r.frameBytes == 0 {
		releaseBuffer(r.overflow.Bytes())
		r.overflow = bytes.Buffer{}
		header, err := r.reader.Peek(frameHeaderBytes)
		if err != nil {
			return 0, nil, err
		}
		bodyBytes := binary.LittleEndian.Uint32(header)
		if uint64(bodyBytes) > uint64(limitBytes) {
			return 0, nil, fmt.Errorf("%w: bodyBytes=%d exceeds limitBytes=%d", ErrMalformed, bodyBytes, limitBytes)
		}
		r.frameBytes = frameHeaderBytes + int(bodyBytes)
	}
	frame, err := r.readBytes(r.frameBytes)
	if err != nil {
		return 0, nil, err
	}
	r.frameBytes = 0
	expected := binary.LittleEndian.Uint32(frame[4:])
	if actual := crc32.Checksum(frame[frameHeaderBytes-1:], castagnoliTable); actual != expected {
		return 0, nil, fmt.Errorf("%w: checksum=%08x, expected %08x", ErrMalformed, actual, expected)
	}
	return frameType(frame[frameHeaderBytes-1]), frame[frameHeaderBytes:], nil
}

// readBytes consumes count bytes, without copying them if they fit in the read buffer.
func (r *frameReader) readBytes(count int) ([]byte, error) {
	if count > r.reader.Size() {
		if r.overflow.Cap() == 0 {
			r.overflow = *bytes.NewBuffer(acquireBuffer())
		}
		_, err := io.CopyN(&r.overflow, r.reader, int64(count-r.overflow.Len()))
		return r.overflow.Bytes(), err
	}
	data, err := r.reader.Peek(count)
	if err == nil {
		_, err = r.reader.Discard(count)
	}
	return data, err
}
