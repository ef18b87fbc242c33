package snapshot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
)

var errSourceBehind = errors.New("source has not applied the target index")

// pullChunks sends one request to source and passes each chunk to handleChunk, which is transfer.Pull.OnChunk. It returns nil
// if the source has more to send. The result can be a tail unless acknowledged is nil.
func (m *Manager) pullChunks(ctx context.Context, source ids.NodeID, request transfer.PullRequest, acknowledged *engine.AcknowledgedEnd,
	handleChunk func(chunk store.Chunk, sourceTime time.Duration) error) (*result, error) {
	var prefix []byte
	if acknowledged != nil {
		prefix = transfer.Encode(tailRequest{Kind: transfer.RequestTail, AcknowledgedByte: acknowledged.Byte})
	}
	kind, payload, err := m.config.Endpoint.Pull(ctx, source, transfer.Pull{
		EncodeRequest:     func(maxChunkBytes uint32) []byte { return append(prefix, request.Encode(maxChunkBytes)...) },
		Class:             request.SelectClass(),
		PredictFileOffset: func(streamByte uint64) uint64 { return m.config.Store.PredictFileOffset(request.Log, streamByte) },
		OnNotice:          func(payload []byte) error { return m.applySourceTrim(ctx, request.Log, payload) },
		OnChunk: func(chunk store.Chunk, sourceTime time.Duration) error {
			m.receivedBytes.Add(uint64(len(chunk.Frames)))
			return handleChunk(chunk, sourceTime)
		},
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("pull from position=%d: %w", request.From.Byte, err)
	case kind == transfer.ReplyBehind:
		return nil, errSourceBehind
	case kind == transfer.ReplyResult:
		return decodeResult(payload, acknowledged != nil)
	}
	return nil, nil
}

// applySourceTrim handles the notice before a pull's first chunk or checkpoint.
func (m *Manager) applySourceTrim(ctx context.Context, log ids.LogID, notice []byte) error {
	var trim engine.SourceTrim
	if _, err := transfer.Decode(notice, &trim); err != nil || trim.FirstOffset == 0 {
		return nil
	}
	m.config.Store.AnnounceSourceTrim(log, trim)
	return m.config.Store.TrimImport(ctx, log, trim.FirstOffset)
}
