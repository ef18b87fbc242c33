package transfer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

const (
	streamIdleTimeout = 5 * time.Second
	maxIdleStreams    = 32
)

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
	if len(p.idle) == maxIdleStreams {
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
