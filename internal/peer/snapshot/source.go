package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// chunkDivisor is the inverse of the share of a transfer in one chunk. An interruption loses about one.
	chunkDivisor = 256
	// finalGapBytes is the remainder below which the source stops following the end of its stream.
	finalGapBytes = 4 << 20
	// pullDuration is how long a source serves one request before it lets the receiver decide again.
	pullDuration = time.Second
	// maxPullChunks ends a fast pull sooner, because its chunks keep the size that the receiver's disk scheduler
	// allowed at its start.
	maxPullChunks = 128
	// maxServedPulls limits the chunk buffers of a source. Urgent pulls may use twice as many.
	maxServedPulls   = 48
	maxServedStreams = 1024
	// receiverTimeout is long because a receiver with a slow disk stops reading for a while. It also ends
	// abandoned streams, and must exceed streamIdleTimeout.
	receiverTimeout = 30 * time.Second
)

func (m *Manager) acceptStreams() {
	streamSlots := make(chan struct{}, maxServedStreams)
	for {
		stream, err := m.config.Transport.AcceptStream(m.ctx)
		if err != nil {
			return
		}
		select {
		case streamSlots <- struct{}{}:
			m.goroutines.Go(func() {
				if err := m.serveStream(stream); errors.Is(err, transport.ErrMalformed) {
					m.warnings.Do(func() {
						m.config.Logger.Warn("snapshot request rejected", "peer", stream.Peer(), "error", err)
					})
				}
				<-streamSlots
			})
		default:
			stream.Close()
		}
	}
}

// serveStream answers requests until the stream fails.
func (m *Manager) serveStream(stream *transport.Stream) error {
	defer stream.Close()
	defer context.AfterFunc(m.ctx, stream.Close)()
	stream.SetProgressTimeout(receiverTimeout)
	for {
		body, err := stream.ReadFrame()
		if err != nil {
			return err
		}
		if len(body) > 0 && body[0] == catalogRequestVersion {
			return m.serveCatalog(stream, body)
		}
		request, err := decodeRequest(body)
		if err != nil {
			return err
		}
		pull := &servedPull{manager: m, stream: stream, request: request, position: request.From}
		pull.pacer.limiter = m.moveLimiter
		if err := pull.serve(); err != nil {
			return err
		}
	}
}

// servedPull is the source's side of one request.
type servedPull struct {
	manager   *Manager
	stream    *transport.Stream
	request   pullRequest
	pullCount int
	position  store.Position // the end of the chunks sent so far
	pipeline  *pipeline
	pacer     movePacer
	// rateLimit is Config.GetMoveRateLimit as of the current round if the pull is a move, and otherwise 0.
	rateLimit float64
	// unsentTrim is zero after the first chunk.
	unsentTrim engine.SourceTrim
	// hasReachedEnd means that position, with its hash, is the end of the checkpoint in the last reply.
	hasReachedEnd bool
}

// serve sends all replies to the request. It returns an error only if the stream is unusable; a failed write
// of a chunk shows as the failure of the last write.
func (p *servedPull) serve() error {
	kind, payload, err := p.sendAdmitted()
	// A receiver with a full disk may hold all frames in memory, and so get no chunk.
	if p.hasReachedEnd {
		p.sendTrim(p.unsentTrim)
	}
	if errors.Is(err, store.ErrDiverged) {
		kind = replyDiverged
	} else if err != nil {
		kind = replyFailed
		payload = []byte(err.Error())
	}
	return p.writeReply(replyHeader{Kind: kind}, payload)
}

// sendAdmitted sends the chunks if the source has room for another pull, and returns the last reply.
func (p *servedPull) sendAdmitted() (kind replyKind, payload []byte, err error) {
	m := p.manager
	limit := maxServedPulls
	if p.request.Urgent {
		limit *= 2
	}
	p.pullCount = int(m.pullCount.Add(1))
	defer m.pullCount.Add(-1)
	if p.pullCount > limit {
		return 0, nil, fmt.Errorf("source is serving its limit of %d pulls", limit)
	}
	p.pipeline = m.startPipeline()
	defer func() { err = cmp.Or(p.pipeline.finish(), err) }()
	if p.request.SingleChunk {
		_, err := p.sendChunk(^uint64(0), chunkBytes)
		return replyContinue, nil, err
	}
	return p.sendRounds()
}

// sendRounds sends the stream up to successive checkpoints until one is close or the pull reaches its limits.
func (p *servedPull) sendRounds() (replyKind, []byte, error) {
	deadline := time.Now().Add(pullDuration)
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
			p.unsentTrim = engine.NewSourceTrim(status.FirstOffset, &saved, p.stream.Peer())
		}
		p.rateLimit = 0
		if p.isMove(saved.Configuration) {
			p.rateLimit = p.manager.config.GetMoveRateLimit()
		}
		final := end.Byte <= p.position.Byte+finalGapBytes
		for p.position.Byte < end.Byte {
			isExpired := time.Now().After(deadline) && p.pacer.creditBytes == 0
			if !final && (chunkCount >= maxPullChunks || isExpired) {
				return replyContinue, nil, nil
			}
			chunkCount++
			skipped, err := p.sendChunk(end.Byte, p.computeChunkBytes(end.Byte))
			if err != nil {
				return 0, nil, err
			}
			// Retention may have removed bytes that this checkpoint needs, so a newer one must follow.
			final = final && !skipped
		}
		switch {
		case !final:
			continue
		// A receiver that is further ahead checks the end against its own bytes, which may be of another history.
		case p.position.Byte == end.Byte && p.position != end:
			return 0, nil, store.ErrDiverged
		case saved.Index < p.request.TargetIndex:
			return replyBehind, nil, nil
		}
		p.hasReachedEnd = p.position == end
		return replyCheckpoint, checkpoint.Append(nil, &saved), nil
	}
}

// computeChunkBytes returns the size of the next chunk of a transfer up to endByte.
func (p *servedPull) computeChunkBytes(endByte uint64) int {
	transferBytes := p.request.ReceivedBytes + endByte - p.request.From.Byte
	sizeBytes := min(transferBytes/chunkDivisor, uint64(p.request.MaxChunkBytes), uint64(p.pipeline.limitChunkBytes()))
	if p.rateLimit > 0 {
		sizeBytes = min(sizeBytes, chunkBytes)
	}
	return max(int(sizeBytes), minChunkBytes)
}

// sendChunk schedules the next chunk, which has about sizeBytes and ends at or before the frame boundary endByte
// unless retention made the source skip forward.
func (p *servedPull) sendChunk(endByte uint64, sizeBytes int) (skipped bool, err error) {
	if err := p.waitForPacer(); err != nil {
		return false, err
	}
	err = p.pipeline.submit(sizeBytes, func(buffer []byte) (func() error, error) {
		chunk, err := p.exportChunk(buffer, endByte)
		if err != nil {
			return nil, err
		}
		skipped = chunk.Start.Byte > p.position.Byte
		if !skipped {
			if len(chunk.Frames) == 0 {
				return nil, fmt.Errorf("source has no bytes at position=%d", p.position.Byte)
			}
			if chunk.End.Byte > endByte {
				chunk.Frames = chunk.Frames[:endByte-chunk.Start.Byte]
				chunk.End, err = chunk.Verify()
			}
		}
		// The export has shown that the receiver's bytes do not contradict this stream.
		trim := p.unsentTrim
		p.unsentTrim = engine.SourceTrim{}
		p.position = chunk.End
		p.pacer.recordChunk(&chunk, p.rateLimit)
		header := replyHeader{
			Kind: replyChunk, Start: chunk.Start, SourceEnd: chunk.SourceEnd, SourceTime: p.manager.readClock(),
		}
		p.manager.sentBytes.Add(uint64(len(chunk.Frames)))
		return func() error {
			p.sendTrim(trim)
			return p.writeReply(header, chunk.Frames)
		}, err
	})
	return skipped, err
}

func (p *servedPull) sendTrim(trim engine.SourceTrim) {
	if trim.FirstOffset > 0 {
		// A failure shows in the next reply.
		_ = p.writeReply(replyHeader{Kind: replyWait}, encodeFixed(trim))
	}
}

// exportChunk reads the next chunk once the disk scheduler allows it.
func (p *servedPull) exportChunk(buffer []byte, endByte uint64) (store.Chunk, error) {
	m := p.manager
	request := m.config.Scheduler.SubmitRead(p.request.selectClass(),
		int64(min(uint64(len(buffer)), endByte-p.position.Byte)))
	defer request.Finish()
	if err := p.waitWithReplies(request.Granted()); err != nil {
		return store.Chunk{}, err
	}
	chunk, err := m.config.Store.Export(p.request.Log, p.position, buffer)
	if len(chunk.Frames) == 0 && p.request.acceptsUnappliedFrames() {
		if unapplied, err := m.config.Store.ExportUnapplied(p.request.Log, p.position, buffer); err == nil {
			return unapplied, nil
		} else if errors.Is(err, store.ErrDiverged) {
			// The receiver then checks whether its position follows the frames of another log.
			return store.Chunk{}, err
		}
	}
	return chunk, err
}

// waitWithReplies waits until ready is closed or the manager is.
func (p *servedPull) waitWithReplies(ready <-chan struct{}) error {
	m := p.manager
	for {
		select {
		case <-ready:
			return nil
		case <-m.ctx.Done():
			return m.ctx.Err()
		case <-time.After(m.config.ProgressTimeout / 4):
			// The receiver must not take the wait for a lack of progress. A failure shows in the next reply.
			p.pipeline.offerTask(func() { _ = p.writeReply(replyHeader{Kind: replyWait}, nil) })
		}
	}
}

// writeReply sends one reply. After a failure it closes the stream, which may end inside a frame.
func (p *servedPull) writeReply(header replyHeader, payload []byte) (err error) {
	header.PullCount = uint16(p.pullCount)
	if header.Kind == replyChunk {
		header.ChunkBytes = uint32(len(payload))
		err = p.stream.WriteFrame(encodeFixed(header), payload)
	} else {
		err = p.stream.WriteFrame(append(encodeFixed(header), payload...), nil)
	}
	if err != nil {
		p.stream.Close()
	}
	return err
}
