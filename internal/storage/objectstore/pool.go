package objectstore

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// DefaultMaxRequests leaves room for uploads beside the requests of a restore.
const DefaultMaxRequests = 512

// Pool bounds the requests, and so the connections, open files and blocked threads, of the stores that share it. All buckets have one
// limit, and each directory has its own, because a hung mount never releases its part. The zero value is ready for use.
type Pool struct {
	mutex sync.Mutex
	// transport and the limits have the Options of the first store that has needed them.
	transport *http.Transport
	// limits has the key "" for the buckets.
	limits map[string]*requestLimit
}

func (p *Pool) getLimit(location Location, options Options) *requestLimit {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.limits == nil {
		p.limits = map[string]*requestLimit{}
	}
	if p.limits[location.Directory] == nil {
		p.limits[location.Directory] = &requestLimit{slots: make(chan struct{}, options.MaxRequests)}
	}
	return p.limits[location.Directory]
}

func (p *Pool) getTransport(options Options) *http.Transport {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.transport == nil {
		p.transport = newTransport(options)
	}
	return p.transport
}

// requestLimit admits requests in the order of their arrival.
type requestLimit struct {
	slots chan struct{}
	// progressCount rises while any admitted request makes progress.
	progressCount atomic.Int64
}

// acquireSlot fails if no admitted request makes progress for timeout.
func (l *requestLimit) acquireSlot(ctx context.Context, timeout time.Duration) error {
	select {
	case l.slots <- struct{}{}:
		return nil
	default:
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The wait is one select, because a repeated one would lose its position in the queue.
	go func() { cancel(waitWhileProgressing(ctx, nil, timeout, l.progressCount.Load)) }()
	select {
	case l.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait behind %d requests: %w", cap(l.slots), context.Cause(ctx))
	}
}

func (l *requestLimit) releaseSlot() { <-l.slots }
