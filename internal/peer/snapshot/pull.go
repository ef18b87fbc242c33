package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const streamIdleTimeout = 5 * time.Second

var (
	errSourceBehind = errors.New("source has not applied the target index")
	// errStreamFailed marks a failure of the connection, which affects every log of the source.
	errStreamFailed = errors.New("snapshot stream failed")
)

// chunkHandler receives a verified chunk, which is valid only during the call, and its replyHeader.SourceTime.
type chunkHandler func(chunk store.Chunk, sourceTime time.Duration) error

// pullChunks sends one request to source and passes each chunk to handleChunk. It returns the checkpoint, or nil if
// the source has more to send.
func (m *Manager) pullChunks(ctx context.Context, source ids.NodeID, request pullRequest,
	handleChunk chunkHandler) (*checkpoint.Checkpoint, error) {
	stream, err := m.streams.acquireStream(ctx, source)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errStreamFailed, err)
	}
	stream.SetProgressTimeout(m.config.ProgressTimeout)
	detach := context.AfterFunc(ctx, stream.Close)
	header, payload, err := m.readReplies(ctx, stream, request, handleChunk)
	payload = bytes.Clone(payload) // The next user of the stream overwrites its buffer.
	if detach() && err == nil {
		m.streams.releaseStream(stream)
	} else {
		stream.Close()
	}
	if err != nil {
		if errors.Is(err, errStreamFailed) {
			// The source has probably restarted, in which case its other streams are dead too.
			m.streams.closeIdle(func(s idleStream) bool { return s.stream.Peer() == source })
		}
		return nil, err
	}
	m.recordSourceLoad(source, int(header.PullCount))
	switch header.Kind {
	case replyCheckpoint:
		checkpoint, err := checkpoint.Decode(payload)
		if err != nil {
			return nil, err
		}
		return &checkpoint, nil
	case replyContinue:
		return nil, nil
	case replyBehind:
		return nil, errSourceBehind
	case replyDiverged:
		return nil, fmt.Errorf("%w at position=%d", store.ErrDiverged, request.From.Byte)
	}
	return nil, fmt.Errorf("source failed: %.200q", payload)
}

// readReplies sends request, handles the chunks and returns the last reply.
func (m *Manager) readReplies(ctx context.Context, stream *transport.Stream, request pullRequest,
	handleChunk chunkHandler) (header replyHeader, payload []byte, err error) {
	imports := m.startPipeline()
	defer func() { err = cmp.Or(imports.finish(), err) }()
	request.Version = protocolVersion
	request.MaxChunkBytes = uint32(imports.limitChunkBytes() - alignmentBytes)
	if err := stream.WriteFrame(encodeFixed(request), nil); err != nil {
		return replyHeader{}, nil, fmt.Errorf("%w: %w", errStreamFailed, err)
	}
	consumeChunk := func(chunk store.Chunk, sourceTime time.Duration) error {
		m.receivedBytes.Add(uint64(len(chunk.Frames)))
		// A chunk that has arrived is stored even after a cancellation.
		err := m.config.Scheduler.Run(context.WithoutCancel(ctx), request.selectClass(), int64(len(chunk.Frames)),
			func() error { return handleChunk(chunk, sourceTime) })
		if err != nil {
			stream.Close() // The reader may be waiting for the source.
			return err
		}
		return context.Cause(ctx)
	}
	for {
		body, err := stream.ReadFrame()
		if err != nil {
			return replyHeader{}, nil, fmt.Errorf("%w: %w", errStreamFailed, err)
		}
		header, payload, err = decodeReply(body)
		if err != nil || header.Kind > replyWait {
			return header, payload, err
		}
		if header.Kind == replyWait {
			if trim := decodeSourceTrim(payload); trim.FirstOffset > 0 && !request.SingleChunk {
				m.config.Store.AnnounceSourceTrim(request.Log, trim)
				if err := m.config.Store.TrimImport(ctx, request.Log, trim.FirstOffset); err != nil {
					return replyHeader{}, nil, err
				}
			}
			continue
		}
		if err := imports.submit(int(header.ChunkBytes)+alignmentBytes, func(buffer []byte) (func() error, error) {
			buffer = buffer[m.config.Store.PredictFileOffset(request.Log,
				header.Start.Byte)%vfs.BlockBytes:][:header.ChunkBytes]
			if err := stream.ReadPayload(buffer); err != nil {
				return nil, fmt.Errorf("%w: %w", errStreamFailed, err)
			}
			chunk := store.Chunk{Start: header.Start, Frames: buffer, SourceEnd: header.SourceEnd}
			sourceTime := header.SourceTime
			err := chunk.VerifyAhead()
			return func() error { return consumeChunk(chunk, sourceTime) }, err
		}); err != nil {
			return replyHeader{}, nil, err
		}
	}
}

// FetchChunk returns the verified chunk of log at position from, out of the first of sources that has it.
// If none has, it returns the earliest chunk of those whose retention has removed that position.
// It is the fetch function of engine.Engine.Scrub, and blocks. The source need not have applied the chunk.
func (m *Manager) FetchChunk(
	ctx context.Context, log ids.LogID, sources []ids.NodeID, from store.Position,
) (store.Chunk, error) {
	return m.fetchSingleChunk(ctx, sources, pullRequest{Log: log, From: from})
}

// fetchAppliedChunk is FetchChunk for the frames that a transfer can get too.
func (m *Manager) fetchAppliedChunk(
	ctx context.Context, log ids.LogID, sources []ids.NodeID, from store.Position,
) (store.Chunk, error) {
	return m.fetchSingleChunk(ctx, sources, pullRequest{Log: log, From: from, TargetIndex: 1})
}

func (m *Manager) fetchSingleChunk(ctx context.Context, sources []ids.NodeID, request pullRequest) (store.Chunk, error) {
	request.SingleChunk = true
	from := request.From
	failures := []error{fmt.Errorf("no source has log=%d at position=%d", request.Log, from.Byte)}
	var later *store.Chunk
	for _, source := range sources {
		var fetched store.Chunk
		_, err := m.pullChunks(ctx, source, request, func(chunk store.Chunk, _ time.Duration) error {
			fetched = store.Chunk{
				Start: chunk.Start, End: chunk.End, SourceEnd: chunk.SourceEnd, Frames: bytes.Clone(chunk.Frames),
			}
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
		failures = append(failures, fmt.Errorf("node=%d: %w", source, err))
	}
	if later != nil {
		return *later, nil
	}
	return store.Chunk{}, errors.Join(failures...)
}

type idleStream struct {
	stream *transport.Stream
	since  time.Time
}

// streamPool keeps streams between requests, so that a small recovery costs no handshake.
type streamPool struct {
	transport *transport.Transport
	mutex     sync.Mutex
	idle      []idleStream // oldest first
}

func (p *streamPool) acquireStream(ctx context.Context, node ids.NodeID) (*transport.Stream, error) {
	p.mutex.Lock()
	for index, s := range slices.Backward(p.idle) {
		if s.stream.Peer() == node {
			p.idle = slices.Delete(p.idle, index, index+1)
			p.mutex.Unlock()
			return s.stream, nil
		}
	}
	p.mutex.Unlock()
	return p.transport.DialStream(ctx, node)
}

func (p *streamPool) releaseStream(stream *transport.Stream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 2*transferSlotCount {
		p.idle[0].stream.Close()
		p.idle = slices.Delete(p.idle, 0, 1)
	}
	p.idle = append(p.idle, idleStream{stream, time.Now()})
}

// closeIdle closes the idle streams that match.
func (p *streamPool) closeIdle(match func(idleStream) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = slices.DeleteFunc(p.idle, func(s idleStream) bool {
		matched := match(s)
		if matched {
			s.stream.Close()
		}
		return matched
	})
}
