package fetcher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// FetchChunk returns the verified chunk of log at position from, out of the first of nodes that has it. Suspected nodes come
// last. If none has it, it returns the earliest chunk of those whose retention has removed that position. The source need not
// have applied the chunk, which may be of another history.
func (f *Fetcher) FetchChunk(ctx context.Context, log ids.LogID, nodes []ids.NodeID, from store.Position) (store.Chunk, error) {
	return f.fetchSingleChunk(ctx, nodes, transfer.PullRequest{Log: log, From: from})
}

// FetchAppliedChunk is FetchChunk for the frames that a snapshot can get too.
func (f *Fetcher) FetchAppliedChunk(ctx context.Context, log ids.LogID, nodes []ids.NodeID, from store.Position) (store.Chunk, error) {
	return f.fetchSingleChunk(ctx, nodes, transfer.PullRequest{Log: log, From: from, TargetIndex: transfer.RangeOfAppliedFrames})
}

func (f *Fetcher) fetchSingleChunk(ctx context.Context, nodes []ids.NodeID, request transfer.PullRequest) (store.Chunk, error) {
	from := request.From
	failures := []error{fmt.Errorf("no source has log=%d at position=%d", request.Log, from.Byte)}
	var later *store.Chunk
	var reachable, suspected []ids.NodeID
	for _, node := range nodes {
		if f.config.Endpoint.IsSuspected(node) {
			suspected = append(suspected, node)
		} else {
			reachable = append(reachable, node)
		}
	}
	for _, node := range slices.Concat(reachable, suspected) {
		var fetched store.Chunk
		err := f.pullRange(ctx, node, request, nil, func(chunk store.Chunk) error {
			fetched = store.Chunk{Start: chunk.Start, End: chunk.End, SourceEnd: chunk.SourceEnd, Frames: bytes.Clone(chunk.Frames)}
			return nil
		})
		if err == nil && (fetched.Start != from || len(fetched.Frames) == 0) {
			err = store.ErrTrimmed
			if fetched.Start.Byte > from.Byte && (later == nil || fetched.Start.Byte < later.Start.Byte) {
				later = &fetched
			}
		}
		if err == nil {
			return fetched, nil
		}
		failures = append(failures, fmt.Errorf("node=%d: %w", node, err))
	}
	if later != nil {
		return *later, nil
	}
	return store.Chunk{}, errors.Join(failures...)
}

// pullRange sends request to node. predictFileOffset and handle are as in transfer.Pull.
func (f *Fetcher) pullRange(ctx context.Context, node ids.NodeID, request transfer.PullRequest,
	predictFileOffset func(uint64) uint64, handle func(store.Chunk) error) error {
	request.IsRange = true
	_, _, err := f.config.Endpoint.Pull(ctx, node, transfer.Pull{
		EncodeRequest: request.Encode, Class: request.SelectClass(), PredictFileOffset: predictFileOffset,
		OnChunk: func(chunk store.Chunk, _ time.Duration) error {
			f.receivedBytes.Add(uint64(len(chunk.Frames)))
			return handle(chunk)
		},
	})
	return err
}

// serveRange sends chunks until the end of the range, a limit of the pull, or a chunk that follows a trim.
func (f *Fetcher) serveRange(stream *transport.Stream, body []byte) error {
	request, err := transfer.DecodePullRequest(body)
	if err != nil {
		return err
	}
	return f.config.Endpoint.Respond(stream, request.Urgent, func(response *transfer.Response) (transfer.ReplyKind, []byte, error) {
		if request.EndByte <= request.From.Byte {
			_, err := f.sendChunk(response, request, request.From, math.MaxUint64, transfer.ChunkBytes)
			return transfer.ReplyContinue, nil, err
		}
		deadline := time.Now().Add(transfer.PullDuration)
		position := request.From
		for range transfer.MaxPullChunks {
			sent, err := f.sendRangeChunk(response, request, position)
			if err != nil || sent.Start != position || sent.End.Byte >= request.EndByte || time.Now().After(deadline) {
				return transfer.ReplyContinue, nil, err
			}
			position = sent.End
		}
		return transfer.ReplyContinue, nil, nil
	})
}

// sendRangeChunk sends the chunk of request at position from, which is paced if the request is for a move.
func (f *Fetcher) sendRangeChunk(response *transfer.Response, request transfer.PullRequest, from store.Position) (store.Extent, error) {
	limitBytes, bytesPerSecond := response.LimitChunkBytes(), 0.0
	if request.TargetIndex == transfer.RangeOfMove {
		bytesPerSecond = f.config.GetMoveRateLimit()
	}
	if bytesPerSecond > 0 {
		limitBytes = min(limitBytes, transfer.ChunkBytes)
	}
	if err := response.WaitForPacer(); err != nil {
		return store.Extent{}, err
	}
	sent, err := f.sendChunk(response, request, from, request.EndByte, request.ComputeChunkBytes(request.EndByte, limitBytes))
	response.Pacer.RecordChunk(int(sent.End.Byte-sent.Start.Byte), 0, bytesPerSecond)
	return sent, err
}

func (f *Fetcher) sendChunk(response *transfer.Response, request transfer.PullRequest, from store.Position, endByte uint64,
	sizeBytes int) (sent store.Extent, err error) {
	read := transfer.Read{Class: request.SelectClass(), BufferBytes: sizeBytes, SizeBytes: int(min(uint64(sizeBytes), endByte-from.Byte))}
	err = response.SendChunk(read, func(buffer []byte) (store.Chunk, []byte, error) {
		chunk, err := f.exportChunk(request, from, buffer)
		if err == nil {
			chunk, err = transfer.LimitChunk(chunk, from, endByte)
		}
		if err == nil {
			sent = store.Extent{Start: chunk.Start, End: chunk.End}
			f.sentBytes.Add(uint64(len(chunk.Frames)))
		}
		return chunk, nil, err
	})
	return sent, err
}

func (f *Fetcher) exportChunk(request transfer.PullRequest, from store.Position, buffer []byte) (store.Chunk, error) {
	chunk, err := f.config.Store.Export(request.Log, from, buffer)
	if len(chunk.Frames) > 0 || request.TargetIndex != transfer.RangeOfAnyFrames {
		return chunk, err
	}
	// After store.ErrDiverged, the receiver checks whether its position follows the frames of another log.
	if unapplied, err := f.config.Store.ExportUnapplied(request.Log, from, buffer); err == nil || errors.Is(err, store.ErrDiverged) {
		return unapplied, err
	}
	return chunk, err
}
