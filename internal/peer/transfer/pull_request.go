package transfer

import (
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// chunkDivisor is the inverse of the share of a transfer in one chunk. An interruption loses about one.
const chunkDivisor = 256

// The values of PullRequest.TargetIndex for a range.
const (
	// RangeOfAnyFrames accepts frames that the source has not applied.
	RangeOfAnyFrames = iota
	RangeOfAppliedFrames
	// RangeOfMove is RangeOfAppliedFrames for a copy that restores no redundancy.
	RangeOfMove
)

// PullRequest asks for the stream of a log from a position on.
type PullRequest struct {
	Kind   RequestKind
	Urgent bool
	// IsRange asks for frames and no checkpoint.
	IsRange bool
	Log     ids.LogID
	// TargetIndex is the lowest index of a useful checkpoint. With IsRange, it is RangeOfAnyFrames or a related constant.
	TargetIndex uint64
	From        store.Position
	// EndByte is the frame boundary at which a range ends, or 0 for one chunk. A source of v0.3.0 always sends one chunk.
	EndByte uint64
	// ReceivedBytes counts the bytes of this recovery so far, and MaxChunkBytes is the size of the receiver's buffers.
	ReceivedBytes uint64
	MaxChunkBytes uint32
}

func getRequestKind(body []byte) RequestKind {
	const isRangeIndex = 2
	if len(body) == 0 || (RequestKind(body[0]) == RequestPull && len(body) > isRangeIndex && body[isRangeIndex] != 0) {
		return RequestRange
	}
	return RequestKind(body[0])
}

// DecodePullRequest fails with transport.ErrMalformed.
func DecodePullRequest(body []byte) (request PullRequest, err error) {
	if rest, err := Decode(body, &request); err != nil || len(rest) > 0 || request.Kind != RequestPull {
		return PullRequest{}, fmt.Errorf("%w: pull request has bodyBytes=%d kind=%d", transport.ErrMalformed, len(body), request.Kind)
	}
	return request, nil
}

// Encode is a Pull.EncodeRequest.
func (r PullRequest) Encode(maxChunkBytes uint32) []byte {
	r.Kind, r.MaxChunkBytes = RequestPull, maxChunkBytes
	return Encode(r)
}

// SelectClass returns the class of the transfer's disk I/O. Commits wait for an urgent one.
func (r PullRequest) SelectClass() iosched.Class {
	if r.Urgent {
		return iosched.WAL
	}
	return iosched.Snapshot
}

// ComputeChunkBytes returns the size of the next chunk of a transfer up to endByte. limitBytes is the source's limit.
func (r PullRequest) ComputeChunkBytes(endByte uint64, limitBytes int) int {
	transferBytes := r.ReceivedBytes + endByte - r.From.Byte
	return max(int(min(transferBytes/chunkDivisor, uint64(r.MaxChunkBytes), uint64(limitBytes))), MinChunkBytes)
}

// LimitChunk ends chunk, which was exported from position from, at or before the frame boundary endByte, unless retention
// has made it begin later. It fails if chunk is empty at from.
func LimitChunk(chunk store.Chunk, from store.Position, endByte uint64) (_ store.Chunk, err error) {
	switch {
	case chunk.Start.Byte > from.Byte:
	case len(chunk.Frames) == 0:
		err = fmt.Errorf("source has no bytes at position=%d", from.Byte)
	case chunk.End.Byte > endByte:
		chunk.Frames = chunk.Frames[:endByte-chunk.Start.Byte]
		chunk.End, err = chunk.Verify()
	}
	return chunk, err
}
