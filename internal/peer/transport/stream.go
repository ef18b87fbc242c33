package transport

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	streamReadBufferBytes = 16 << 10
	// streamWriteBytes is the unit in which a write must make progress.
	streamWriteBytes = 256 << 10
)

// Stream is a bidirectional connection on the snapshot lane that carries checksummed frames and their payloads.
// The dialer writes first. After any error the only valid call is Close.
type Stream struct {
	transport       *Transport
	connection      *connection
	peer            ids.NodeID
	frames          *frameReader
	progressTimeout atomic.Int64
}

func (t *Transport) newStream(c *connection, peer ids.NodeID) *Stream {
	s := &Stream{transport: t, connection: c, peer: peer}
	s.frames = newFrameReader(progressReader{s}, streamReadBufferBytes)
	return s
}

// DialStream opens a stream to a peer. ctx limits only the dialing.
func (t *Transport) DialStream(ctx context.Context, to ids.NodeID) (*Stream, error) {
	if err := t.WaitReady(ctx); err != nil {
		return nil, err
	}
	p := t.findPeer(to)
	if p == nil {
		return nil, fmt.Errorf("node=%d is not a peer", to)
	}
	c, err := t.dialPeer(ctx, p, laneSnapshot)
	if err != nil {
		return nil, err
	}
	return t.newStream(c, to), nil
}

// AcceptStream waits for a stream that a peer has dialed.
func (t *Transport) AcceptStream(ctx context.Context) (*Stream, error) {
	select {
	case s := <-t.streams:
		return s, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-t.ctx.Done():
		return nil, context.Cause(t.ctx)
	}
}

func (t *Transport) offerStream(s *Stream) error {
	select {
	case t.streams <- s:
		return nil
	case <-time.After(handshakeTimeout):
		return fmt.Errorf("stream from node=%d was not accepted within %s", s.peer, handshakeTimeout)
	case <-t.ctx.Done():
		return context.Cause(t.ctx)
	}
}

// Peer returns the node at the other end.
func (s *Stream) Peer() ids.NodeID { return s.peer }

// SetProgressTimeout makes later reads and writes fail when no bytes move for timeout, however long the
// whole frame takes. Zero, the default, means no timeout.
func (s *Stream) SetProgressTimeout(timeout time.Duration) { s.progressTimeout.Store(int64(timeout)) }

func (s *Stream) computeDeadline() time.Time {
	if timeout := s.progressTimeout.Load(); timeout != 0 {
		return time.Now().Add(time.Duration(timeout))
	}
	return time.Time{}
}

// WriteFrame sends one frame with body, followed by payload. The payload is neither framed nor checksummed: body must
// give its length, and the reader must verify it.
func (s *Stream) WriteFrame(body, payload []byte) error {
	for frame := appendFrame(nil, frameStream, body); len(frame) > 0 || len(payload) > 0; {
		frameCount := min(len(frame), streamWriteBytes)
		payloadCount := min(len(payload), streamWriteBytes-frameCount)
		if err := s.connection.SetWriteDeadline(s.computeDeadline()); err != nil {
			return err
		}
		buffers := net.Buffers{frame[:frameCount], payload[:payloadCount]}
		if _, err := buffers.WriteTo(s.connection.Conn); err != nil {
			return err
		}
		frame = frame[frameCount:]
		payload = payload[payloadCount:]
	}
	return nil
}

// ReadPayload fills destination with the bytes that follow the last frame.
func (s *Stream) ReadPayload(destination []byte) error {
	_, err := io.ReadFull(s.frames.reader, destination)
	return err
}

// ReadFrame returns the body of the next frame, which is valid until the next call.
func (s *Stream) ReadFrame() ([]byte, error) {
	kind, body, err := s.frames.readFrame(MaxFrameBytes)
	if err == nil && kind != frameStream {
		return nil, fmt.Errorf("%w: type=%d on the snapshot lane", ErrMalformed, kind)
	}
	return body, err
}

// Close ends the stream and unblocks its reads and writes. Any goroutine may call it, more than once.
func (s *Stream) Close() { s.transport.connections.release(s.connection) }

// progressReader renews the read deadline of a stream before every read.
type progressReader struct{ stream *Stream }

func (r progressReader) Read(buffer []byte) (int, error) {
	if err := r.stream.connection.SetReadDeadline(r.stream.computeDeadline()); err != nil {
		return 0, err
	}
	return r.stream.connection.Read(buffer)
}
