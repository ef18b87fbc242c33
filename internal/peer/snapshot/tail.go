package snapshot

// This file has both sides of a pull that may end with a tail: a checkpoint without the frames before it.

import (
	"cmp"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// A missing range is at least a segment's size divided by minSkipDivisor. With the default size, copying less costs the
	// disk no more than the syncs of a range.
	minSkipDivisor = 128
	// minUrgentSkipBytes replaces that limit while commits wait. On a slow disk, the small lags of many logs add up to seconds.
	minUrgentSkipBytes = 32 << 10
	// maxTailKeys keeps a tail within one frame of the transport.
	maxTailKeys = transport.MaxFrameBytes / 2 / sequencer.EncodedKeyBytes
)

// tailRequest precedes a transfer.PullRequest. The result begins with a tailHeader.
type tailRequest struct {
	Kind transfer.RequestKind
	// AcknowledgedByte is engine.AcknowledgedEnd.Byte. The source skips nothing before it.
	AcknowledgedByte uint64
}

// tailHeader precedes the keys and the checkpoint of an engine.Tail.
type tailHeader struct {
	// IsTail is false if the chunks cover the checkpoint.
	IsTail   bool
	Start    store.Position
	KeyCount uint32
}

// result is the last reply of a transfer. Without isTail, it has only a checkpoint.
type result struct {
	engine.Tail
	isTail bool
}

func (r *result) encode() []byte {
	encoded := transfer.Encode(tailHeader{IsTail: r.isTail, Start: r.Start, KeyCount: uint32(len(r.Keys))})
	for index := range r.Keys {
		encoded = sequencer.AppendKey(encoded, &r.Keys[index])
	}
	return checkpoint.Append(encoded, &r.Checkpoint)
}

// decodeResult decodes the answer to a request with or without a tailRequest.
func decodeResult(payload []byte, allowsTail bool) (decoded *result, err error) {
	var header tailHeader
	if allowsTail {
		payload, err = transfer.Decode(payload, &header)
	}
	if err != nil || uint64(header.KeyCount)*sequencer.EncodedKeyBytes > uint64(len(payload)) {
		return nil, fmt.Errorf("%w: tail has keyCount=%d payloadBytes=%d", transport.ErrMalformed, header.KeyCount, len(payload))
	}
	decoded = &result{Tail: engine.Tail{Start: header.Start, Keys: make([]sequencer.Key, header.KeyCount)}, isTail: header.IsTail}
	for index := range decoded.Keys {
		decoded.Keys[index], _ = sequencer.DecodeKey(payload[:sequencer.EncodedKeyBytes]) // The length was checked.
		payload = payload[sequencer.EncodedKeyBytes:]
	}
	decoded.Checkpoint, err = checkpoint.Decode(payload)
	if err != nil {
		return nil, err
	}
	return decoded, nil
}

func (m *Manager) serveTail(stream *transport.Stream, body []byte) error {
	var request tailRequest
	body, err := transfer.Decode(body, &request)
	if err != nil {
		return err
	}
	return m.serveRequest(stream, body, &request)
}

// shouldSkip reports whether the pull is to end with a tail, if the stream ends at endByte.
func (p *servedPull) shouldSkip(endByte uint64) bool {
	minSkippedBytes := cmp.Or(p.manager.config.SegmentBytes, sequencer.DefaultSegmentBytes) / minSkipDivisor
	if p.request.Urgent {
		minSkippedBytes = min(minSkippedBytes, minUrgentSkipBytes)
	}
	return p.allowsTail && endByte >= max(p.position.Byte, p.tailRequest.AcknowledgedByte)+minSkippedBytes
}

// createTail returns nil, and continues the pull without a tail, if that would be too large.
func (p *servedPull) createTail() (*result, error) {
	tail, err := p.manager.config.Store.CreateTail(p.request.Log, p.position)
	if err != nil || len(tail.Keys) > maxTailKeys {
		p.allowsTail = false
		return nil, err
	}
	return &result{Tail: tail, isTail: true}, nil
}
