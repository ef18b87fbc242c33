package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

const (
	maxHeartbeatBytes = 1024
	acceptRetryDelay  = 50 * time.Millisecond
)

var readBufferBytes = [LaneCount]int{LaneControl: 32 << 10, LaneReplication: 512 << 10}

func (t *Transport) acceptConnections() {
	var slots handshakeSlots
	for {
		netConn, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || (err != nil && t.ctx.Err() != nil) {
			return
		}
		if err != nil {
			t.warnings.Do(func() { t.config.Logger.Warn("accepting a peer connection failed", "error", err) })
			time.Sleep(acceptRetryDelay)
			continue
		}
		c := newConnection(netConn, tls.Server, t.config.ServerTLS)
		slots.acquire(c)
		t.goroutines.Go(func() {
			removeLimit := c.limitReads(maxHandshakeBytes)
			p, request, err := t.answerHello(c)
			removeLimit()
			slots.release(c)
			if err == nil {
				err = t.serveConnection(c, p, request.Lane)
			}
			if err != nil {
				t.logConnectionError(fmt.Errorf("connection from address=%s: %w", netConn.RemoteAddr(), err))
				t.connections.release(c)
			}
		})
	}
}

// serveConnection reads a lane until it fails. It returns nil only after handing over a snapshot stream.
func (t *Transport) serveConnection(c *connection, p *peer, lane Lane) error {
	if err := t.WaitReady(p.ctx); err != nil {
		return err
	}
	if lane == laneSnapshot {
		return t.offerStream(t.newStream(c, p.id))
	}
	defer context.AfterFunc(p.ctx, c.close)()
	if previous := p.inbound[lane].Swap(c); previous != nil {
		previous.close()
	}
	defer p.inbound[lane].CompareAndSwap(c, nil)
	return t.readLane(c, p, lane, c.isShared)
}

// readLane delivers the frames of c until it fails. If shouldOffer is set, the first frame, which proves that the
// dialer has finished its handshake, makes c available to the lane's writer.
func (t *Transport) readLane(c *connection, p *peer, lane Lane, shouldOffer bool) error {
	r := &laneReader{transport: t, peer: p, lane: lane, bootEpoch: c.peerBootEpoch, source: c, shouldOffer: shouldOffer}
	r.frames = newFrameReader(r, readBufferBytes[lane])
	waitForFrame := func() (frameType, []byte, error) {
		r.mutex.Lock()
		return r.frames.readFrame(MaxFrameBytes)
	}
	if lane == LaneReplication && c.rawSocket != nil {
		waitForFrame = r.waitForFrame
		c.setSocketReader(&r.nonblocking)
		defer t.polled.add(r)()
	}
	deliver := func(messages []raft.Message) {
		p.delivering[lane].Add(1)
		t.config.Handler.HandleMessages(p.id, lane, messages)
		p.delivering[lane].Add(-1)
	}
	for {
		kind, body, err := waitForFrame()
		if err == nil {
			err = r.handleFrame(kind, body, deliver)
		}
		r.err = err
		r.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// laneReader is the inbound half of one lane for the lifetime of one connection.
type laneReader struct {
	transport *Transport
	peer      *peer
	lane      Lane
	bootEpoch uint64
	source    *connection
	// isPolled means that small frames do not wake the goroutine. It belongs to the caller of PollMessages.
	isPolled bool

	// mutex is held from the read of a frame to the end of its delivery. It guards the remaining fields.
	mutex       sync.Mutex
	nonblocking socket.NonblockingReader
	frames      *frameReader
	messages    []raft.Message
	shouldOffer bool
	// err is the first failure, after which nothing is delivered.
	err error
}

// Read counts activity in bytes, not frames, so that a large frame on a slow network is not silence.
func (r *laneReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.peer.activity[r.lane].Add(uint64(count))
	return count, err
}

func (r *laneReader) handleFrame(kind frameType, body []byte, deliver func([]raft.Message)) error {
	t := r.transport
	p := r.peer
	if r.shouldOffer {
		r.shouldOffer = false
		p.links[r.lane].offerConnection(r.source)
	}
	switch {
	case kind == frameMessages:
		position, messages, err := decodeMessages(body, p.id, t.config.Node, r.messages[:0])
		if err != nil {
			return err
		}
		t.witnesses.record(p.id, witness{BootEpoch: r.bootEpoch, Position: position})
		if len(messages) == 0 {
			return nil
		}
		deliver(messages)
		clear(messages)
		r.messages = messages
	case kind == frameHeartbeat && len(body) <= maxHeartbeatBytes:
		if r.lane == LaneControl {
			payload := bytes.Clone(body)
			p.heartbeat.Store(&payload)
		} else {
			p.prober.handleProbe(body)
		}
	case kind == frameLinkReset:
		t.reportLinkReset(p.id)
	default:
		return fmt.Errorf("%w: type=%d with bodyBytes=%d on the %s lane", ErrMalformed, kind, len(body), r.lane)
	}
	return nil
}

// decodeMessages appends the messages in the body of a frameMessages to messages. It checks that each
// travels between the nodes that the handshake named.
func decodeMessages(body []byte, from, to ids.NodeID, messages []raft.Message) (uint64, []raft.Message, error) {
	if len(body) < positionBytes {
		return 0, nil, fmt.Errorf("%w: bodyBytes=%d is too short for a WAL position", ErrMalformed, len(body))
	}
	messages, err := raft.DecodeMessages(body[positionBytes:], messages)
	if err != nil {
		return 0, nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	for i := range messages {
		if message := &messages[i]; message.From.Node() != from || message.To.Node() != to {
			return 0, nil, fmt.Errorf("%w: message from replica=%s to replica=%s on the connection from node=%d to node=%d",
				ErrMalformed, message.From, message.To, from, to)
		}
	}
	return binary.LittleEndian.Uint64(body), messages, nil
}

// isTLSError reports whether err comes from a TLS misconfiguration on either end.
func isTLSError(err error) bool {
	var verification *tls.CertificateVerificationError
	var header tls.RecordHeaderError
	var operation *net.OpError
	return errors.As(err, &verification) || errors.As(err, &header) ||
		(errors.As(err, &operation) && operation.Op == "remote error")
}
