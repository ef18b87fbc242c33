package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// ErrStreamFailed marks a failure of the connection, which affects every log of the source.
var ErrStreamFailed = errors.New("transfer stream failed")

// Pull is the receiver's side of one request.
type Pull struct {
	// EncodeRequest gets the size of the receiver's buffers.
	EncodeRequest func(maxChunkBytes uint32) []byte
	// OnNotice, if not nil, receives the payload of each notice that has one. It is valid only during the call.
	OnNotice func(payload []byte) error
	// OnChunk receives each verified chunk, which is valid only during the call, and its ReplyHeader.SourceTime. It runs
	// as a disk request of Class. It is nil if the response has no chunks.
	OnChunk func(chunk store.Chunk, sourceTime time.Duration) error
	Class   iosched.Class
	// PredictFileOffset, if not nil, returns where OnChunk will write a stream byte, which aligns the chunk for direct I/O.
	PredictFileOffset func(streamByte uint64) uint64
}

// Pull sends one request to source, and returns the last reply. It converts ReplyDiverged to store.ErrDiverged, and
// ReplyFailed to another error.
func (e *Endpoint) Pull(ctx context.Context, source ids.NodeID, pull Pull) (ReplyKind, []byte, error) {
	stream, err := e.streams.acquireStream(ctx, source)
	if err != nil {
		return 0, nil, fmt.Errorf("%w: %w", ErrStreamFailed, err)
	}
	stream.SetProgressTimeout(e.config.ProgressTimeout)
	detach := context.AfterFunc(ctx, stream.Close)
	header, payload, err := e.readReplies(ctx, stream, pull)
	payload = bytes.Clone(payload) // The next user of the stream overwrites its buffer.
	if detach() && err == nil {
		e.streams.releaseStream(stream)
	} else {
		stream.Close()
	}
	if err != nil {
		if errors.Is(err, ErrStreamFailed) {
			// The source has probably restarted, in which case its other streams are dead too.
			e.streams.closeIdle(func(s idleStream) bool { return s.stream.Peer() == source })
		}
		return 0, nil, err
	}
	e.recordSourceLoad(source, int(header.PullCount))
	switch header.Kind {
	case ReplyDiverged:
		return 0, nil, store.ErrDiverged
	case ReplyFailed:
		return 0, nil, fmt.Errorf("source failed: %.200q", payload)
	}
	return header.Kind, payload, nil
}

// readReplies sends the request, handles the chunks and notices, and returns the last reply.
func (e *Endpoint) readReplies(ctx context.Context, stream *transport.Stream, pull Pull) (header ReplyHeader, payload []byte, err error) {
	var imports *pipeline
	var maxChunkBytes uint32
	if pull.OnChunk != nil {
		imports = e.startPipeline()
		defer func() { err = cmp.Or(imports.finish(), err) }()
		maxChunkBytes = uint32(imports.limitChunkBytes() - alignmentBytes)
	}
	if err := stream.WriteFrame(pull.EncodeRequest(maxChunkBytes), nil); err != nil {
		return ReplyHeader{}, nil, fmt.Errorf("%w: %w", ErrStreamFailed, err)
	}
	for err == nil {
		var body []byte
		body, err = stream.ReadFrame()
		if err != nil {
			return ReplyHeader{}, nil, fmt.Errorf("%w: %w", ErrStreamFailed, err)
		}
		header, payload, err = decodeReply(body)
		switch {
		case err != nil || header.Kind > ReplyNotice:
			return header, payload, err
		case header.Kind == ReplyChunk && imports == nil:
			err = fmt.Errorf("%w: the response has an unexpected chunk", transport.ErrMalformed)
		case header.Kind == ReplyChunk:
			e.recordSourceData(stream.Peer())
			err = e.receiveChunk(ctx, stream, pull, header, imports)
		case len(payload) > 0 && pull.OnNotice != nil:
			e.recordSourceData(stream.Peer())
			err = pull.OnNotice(payload)
		}
	}
	return ReplyHeader{}, nil, err
}

// receiveChunk reads and verifies the frames that follow header, and queues them for pull.OnChunk.
func (e *Endpoint) receiveChunk(ctx context.Context, stream *transport.Stream, pull Pull, header ReplyHeader, imports *pipeline) error {
	return imports.submit(int(header.ChunkBytes)+alignmentBytes, func(buffer []byte) (func() error, error) {
		if pull.PredictFileOffset != nil {
			buffer = buffer[pull.PredictFileOffset(header.Start.Byte)%vfs.BlockBytes:]
		}
		chunk := store.Chunk{Start: header.Start, Frames: buffer[:header.ChunkBytes], SourceEnd: header.SourceEnd}
		if err := stream.ReadPayload(chunk.Frames); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrStreamFailed, err)
		}
		err := chunk.VerifyAhead()
		return func() error {
			e.imports.addImports(1)
			defer e.imports.addImports(-1)
			// A chunk that has arrived is stored even after a cancellation. On a saturated disk that can take seconds, for which
			// the urgent pull that replaces this one would wait.
			waitContext := ctx
			if !e.config.Scheduler.IsSaturated() {
				waitContext = context.WithoutCancel(ctx)
			}
			err := e.config.Scheduler.Run(waitContext, pull.Class, int64(len(chunk.Frames)),
				func() error { return pull.OnChunk(chunk, header.SourceTime) })
			if err != nil {
				stream.Close() // The reader may be waiting for the source.
				return err
			}
			return context.Cause(ctx)
		}, err
	})
}

// Exchange sends request on a stream of its own, and returns the one frame that answers it.
func (e *Endpoint) Exchange(ctx context.Context, source ids.NodeID, request []byte) ([]byte, error) {
	stream, err := e.config.Transport.DialStream(ctx, source)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	stream.SetProgressTimeout(e.config.ProgressTimeout)
	if err := stream.WriteFrame(request, nil); err != nil {
		return nil, err
	}
	return stream.ReadFrame()
}
