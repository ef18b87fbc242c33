package snapshot

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// finalGapBytes is the remainder below which the source stops following the end of its stream.
	finalGapBytes = 4 << 20
)

// servedPull is the source's side of one request.
type servedPull struct {
	manager  *Manager
	peer     ids.NodeID
	request  transfer.PullRequest
	position store.Position // the end of the chunks sent so far
	response *transfer.Response
	// rateLimit is Config.GetMoveRateLimit as of the current round if the pull is a move, and otherwise 0.
	rateLimit float64
	// unsentTrim is zero after the first chunk.
	unsentTrim engine.SourceTrim
	// tailRequest is nil if the receiver needs all frames. Otherwise allowsTail says whether the source can skip some.
	tailRequest *tailRequest
	allowsTail  bool
}

func (m *Manager) servePull(stream *transport.Stream, body []byte) error {
	return m.serveRequest(stream, body, nil)
}

func (m *Manager) serveRequest(stream *transport.Stream, body []byte, tail *tailRequest) error {
	request, err := transfer.DecodePullRequest(body)
	if err != nil {
		return err
	}
	return m.config.Endpoint.Respond(stream, request.Urgent, func(response *transfer.Response) (transfer.ReplyKind, []byte, error) {
		pull := &servedPull{manager: m, peer: stream.Peer(), response: response, request: request, position: request.From}
		pull.tailRequest, pull.allowsTail = tail, tail != nil && m.config.Store.CanCreateTail(request.Log)
		return pull.sendRounds()
	})
}

// sendRounds sends the stream up to successive checkpoints until one is close, a tail can skip the rest, or the pull reaches
// its limits.
func (p *servedPull) sendRounds() (transfer.ReplyKind, []byte, error) {
	deadline := time.Now().Add(transfer.PullDuration)
	chunkCount := 0
	// This precedes the checkpoints, so that none of them needs what the receiver removes.
	status, err := p.manager.config.Store.Status(p.request.Log)
	if err != nil {
		return 0, nil, err
	}
	for {
		saved, end, err := p.manager.config.Store.Snapshot(p.request.Log)
		if err != nil {
			return 0, nil, err
		}
		if chunkCount == 0 {
			p.unsentTrim = engine.NewSourceTrim(status.FirstOffset, &saved, p.peer)
		}
		p.rateLimit = 0
		if p.isMove(saved.Configuration) {
			p.rateLimit = p.manager.config.GetMoveRateLimit()
		}
		final, stopByte := end.Byte <= p.position.Byte+finalGapBytes, end.Byte
		isSkipping := p.shouldSkip(end.Byte)
		if isSkipping {
			final, stopByte = false, p.tailRequest.AcknowledgedByte
		}
		for p.position.Byte < stopByte {
			isExpired := time.Now().After(deadline) && !p.response.Pacer.HasCredit()
			if !final && (chunkCount >= transfer.MaxPullChunks || isExpired) {
				return transfer.ReplyContinue, nil, nil
			}
			chunkCount++
			skipped, err := p.sendChunk(end.Byte, p.computeChunkBytes(stopByte, p.response.LimitChunkBytes()))
			if err != nil {
				return 0, nil, err
			}
			// Retention may have removed bytes that this checkpoint needs, so a newer one must follow.
			final = final && !skipped
		}
		last := &result{Tail: engine.Tail{Checkpoint: saved}}
		switch {
		case isSkipping && p.position.Byte < end.Byte:
			last, err = p.createTail()
			if err != nil {
				return 0, nil, err
			} else if last == nil {
				continue
			}
		case !final:
			continue
		// A receiver that is further ahead checks the end against its own bytes, which may be of another history.
		case p.position.Byte == end.Byte && p.position != end:
			return 0, nil, store.ErrDiverged
		}
		if last.Checkpoint.Index < p.request.TargetIndex {
			return transfer.ReplyBehind, nil, nil
		}
		// A receiver with a full disk may hold all frames in memory, and so get no chunk.
		if p.position == end || last.isTail {
			p.response.SendNotice(p.takeTrim())
		}
		if p.tailRequest != nil {
			return transfer.ReplyResult, last.encode(), nil
		}
		return transfer.ReplyResult, checkpoint.Append(nil, &saved), nil
	}
}

// computeChunkBytes returns the size, up to limitBytes, of the next chunk of a transfer up to endByte.
func (p *servedPull) computeChunkBytes(endByte uint64, limitBytes int) int {
	if p.rateLimit > 0 {
		limitBytes = min(limitBytes, transfer.ChunkBytes)
	}
	return p.request.ComputeChunkBytes(endByte, limitBytes)
}

// sendChunk schedules the next chunk, which has about sizeBytes and ends at or before the frame boundary endByte
// unless retention made the source skip forward.
func (p *servedPull) sendChunk(endByte uint64, sizeBytes int) (skipped bool, err error) {
	if err := p.response.WaitForPacer(); err != nil {
		return false, err
	}
	read := transfer.Read{
		Class: p.request.SelectClass(), BufferBytes: sizeBytes, SizeBytes: int(min(uint64(sizeBytes), endByte-p.position.Byte)),
	}
	err = p.response.SendChunk(read, func(buffer []byte) (store.Chunk, []byte, error) {
		chunk, err := p.manager.config.Store.Export(p.request.Log, p.position, buffer)
		if err == nil {
			chunk, err = transfer.LimitChunk(chunk, p.position, endByte)
		}
		if err != nil {
			return chunk, nil, err
		}
		skipped = chunk.Start.Byte > p.position.Byte
		p.position = chunk.End
		p.response.Pacer.RecordChunk(len(chunk.Frames), chunk.SourceEnd, p.rateLimit)
		p.manager.sentBytes.Add(uint64(len(chunk.Frames)))
		// The export has shown that the receiver's bytes do not contradict this stream.
		return chunk, p.takeTrim(), nil
	})
	return skipped, err
}

// takeTrim returns the notice with unsentTrim, or nil.
func (p *servedPull) takeTrim() []byte {
	trim := p.unsentTrim
	p.unsentTrim = engine.SourceTrim{}
	if trim.FirstOffset == 0 {
		return nil
	}
	return transfer.Encode(trim)
}
