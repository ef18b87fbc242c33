package snapshot

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const protocolVersion = 1

// pullRequest is the only frame that a snapshot's receiver sends. The source answers it with any number of replyChunk
// and replyWait frames and then one frame of another kind, after which the stream is free for the next.
type pullRequest struct {
	Version uint8
	Urgent  bool
	// SingleChunk asks for one chunk and no checkpoint.
	SingleChunk bool
	Log         ids.LogID
	// TargetIndex is that of Request. With SingleChunk, any value above 0 asks for applied frames only.
	TargetIndex uint64
	From        store.Position
	// No program since v0.2.0 reads these bytes.
	_ uint64
	// ReceivedBytes counts the bytes of this recovery so far, and MaxChunkBytes is the size of the receiver's buffers.
	ReceivedBytes uint64
	MaxChunkBytes uint32
}

// acceptsUnappliedFrames reports whether the request is that of a repair, which checks a chunk against its own frames.
func (r *pullRequest) acceptsUnappliedFrames() bool { return r.SingleChunk && r.TargetIndex == 0 }

// selectClass returns the class of the transfer's disk I/O. Commits wait for an urgent one.
func (r *pullRequest) selectClass() iosched.Class {
	if r.Urgent {
		return iosched.WAL
	}
	return iosched.Snapshot
}

type replyKind uint8

const (
	replyChunk      replyKind = iota + 1 // store.Chunk.Frames follow the frame, because they have their own checksums
	replyWait                            // more follows; payload: none, or an engine.SourceTrim
	replyContinue                        // the source has more; ask again
	replyCheckpoint                      // payload: the checkpoint that the chunks so far cover
	replyBehind                          // the source has not applied the target index
	replyDiverged                        // the position is not on the source's stream
	replyFailed                          // payload: an error message
	replyKindLimit
)

// replyHeader precedes the payload of every frame that a source sends.
type replyHeader struct {
	Kind replyKind
	// PullCount is the number of pulls that the source is serving.
	PullCount uint16
	// Start and SourceEnd are the fields of store.Chunk.
	Start     store.Position
	SourceEnd uint64
	// SourceTime is the source's monotonic clock at SourceEnd. A chunk may then wait in buffers for seconds.
	SourceTime time.Duration
	// ChunkBytes is the length of store.Chunk.Frames.
	ChunkBytes uint32
}

// encodeFixed encodes a request or a replyHeader.
func encodeFixed[T pullRequest | catalogRequest | replyHeader | engine.SourceTrim](value T) []byte {
	// binary.Append fails only for types without a fixed size.
	encoded, _ := binary.Append(nil, binary.LittleEndian, &value)
	return encoded
}

func decodeRequest(body []byte) (pullRequest, error) {
	var request pullRequest
	size, err := binary.Decode(body, binary.LittleEndian, &request)
	if err != nil || size != len(body) || request.Version != protocolVersion {
		return pullRequest{}, fmt.Errorf("%w: snapshot request has bodyBytes=%d version=%d, expected version %d",
			transport.ErrMalformed, len(body), request.Version, protocolVersion)
	}
	return request, nil
}

// decodeSourceTrim decodes the payload of the replyWait before a pull's first chunk or checkpoint.
// It returns the zero value for any other replyWait.
func decodeSourceTrim(payload []byte) (trim engine.SourceTrim) {
	if _, err := binary.Decode(payload, binary.LittleEndian, &trim); err != nil {
		return engine.SourceTrim{}
	}
	return trim
}

// decodeReply splits body. The payload aliases it.
func decodeReply(body []byte) (header replyHeader, payload []byte, err error) {
	size, err := binary.Decode(body, binary.LittleEndian, &header)
	if err != nil || header.Kind == 0 || header.Kind >= replyKindLimit || header.ChunkBytes > transport.MaxFrameBytes {
		return replyHeader{}, nil, fmt.Errorf("%w: snapshot reply has bodyBytes=%d kind=%d chunkBytes=%d",
			transport.ErrMalformed, len(body), header.Kind, header.ChunkBytes)
	}
	return header, body[size:], nil
}
