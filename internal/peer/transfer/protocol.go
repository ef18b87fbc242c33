package transfer

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// RequestKind is the first byte of a request, and selects its Handler.
type RequestKind uint8

// The kinds from RequestQuery on need cluster version 4.
const (
	// RequestRange stands for a PullRequest with IsRange, whose first byte is RequestPull.
	RequestRange   RequestKind = 0
	RequestPull    RequestKind = 1
	RequestCatalog RequestKind = 128
	RequestQuery   RequestKind = 129
	RequestPiece   RequestKind = 130
	RequestFile    RequestKind = 131
	RequestTail    RequestKind = 132
)

// ReplyKind identifies a frame that a source sends.
type ReplyKind uint8

// The kinds from ReplyContinue on end a response.
const (
	ReplyChunk    ReplyKind = iota + 1 // store.Chunk.Frames follow the frame, because they have their own checksums
	ReplyNotice                        // more follows; payload: none, or as the request defines it
	ReplyContinue                      // the source may have more; ask again
	ReplyResult                        // payload: a checkpoint, or as the request defines it
	ReplyBehind                        // the source has not applied the target index
	ReplyDiverged                      // the position is not on the source's stream
	ReplyFailed                        // payload: an error message
	replyKindLimit
)

// ReplyHeader precedes the payload of every frame that a source sends.
type ReplyHeader struct {
	Kind ReplyKind
	// PullCount is the number of requests that the source is serving.
	PullCount uint16
	// Start and SourceEnd are the fields of store.Chunk.
	Start     store.Position
	SourceEnd uint64
	// SourceTime is the source's monotonic clock at SourceEnd. A chunk may then wait in buffers for seconds.
	SourceTime time.Duration
	// ChunkBytes is the length of store.Chunk.Frames.
	ChunkBytes uint32
}

// decodeReply splits body. The payload aliases it.
func decodeReply(body []byte) (header ReplyHeader, payload []byte, err error) {
	payload, err = Decode(body, &header)
	if err != nil || header.Kind == 0 || header.Kind >= replyKindLimit || header.ChunkBytes > transport.MaxFrameBytes {
		return ReplyHeader{}, nil, fmt.Errorf("%w: reply has bodyBytes=%d kind=%d chunkBytes=%d",
			transport.ErrMalformed, len(body), header.Kind, header.ChunkBytes)
	}
	return header, payload, nil
}

// Encode returns the little-endian encoding of value, which has a fixed size or is a slice of such values.
func Encode(value any) []byte {
	encoded, err := binary.Append(nil, binary.LittleEndian, value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// Decode reads a result of Encode from the start of body into value, and returns the remaining bytes.
func Decode(body []byte, value any) (rest []byte, err error) {
	size, err := binary.Decode(body, binary.LittleEndian, value)
	if err != nil {
		return nil, fmt.Errorf("%w: bodyBytes=%d is too short for a %T", transport.ErrMalformed, len(body), value)
	}
	return body[size:], nil
}
