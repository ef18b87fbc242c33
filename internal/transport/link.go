package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	minRedialDelay = 5 * time.Millisecond
	maxRedialDelay = 250 * time.Millisecond
)

// link is the outbound half of one lane: a bounded queue and the goroutine that dials and writes.
type link struct {
	transport     *Transport
	peer          *peer
	lane          Lane
	queued        chan struct{}
	dialRequested chan struct{}

	mutex        sync.Mutex
	connection   *connection // nil while disconnected
	connectedAt  time.Time
	pending      []byte // whole frames
	writingBytes int
	// queuedBytes is len(pending) plus writingBytes. It is written under mutex and read without it.
	queuedBytes atomic.Int64
	// lostFrames says that a link reset is due. Frames are dropped until the writer has queued it, so the
	// receiver never sees a gap before the reset that announces it.
	lostFrames bool
}

// enqueue copies frame to the queue or drops it.
func (l *link) enqueue(frame []byte) {
	l.mutex.Lock()
	queuedBytes := l.getQueuedBytes()
	if queuedBytes > 0 && queuedBytes+len(frame) > l.transport.config.QueueLimitBytes {
		l.lostFrames = true
	}
	if l.connection == nil || l.lostFrames {
		l.transport.droppedFrames.Add(1)
	} else {
		l.pending = append(l.pending, frame...)
		l.publishQueuedBytes()
	}
	l.mutex.Unlock()
	notify(l.queued)
}

func (l *link) getQueuedBytes() int { return int(l.queuedBytes.Load()) }

func (l *link) publishQueuedBytes() { l.queuedBytes.Store(int64(len(l.pending) + l.writingBytes)) }

func (l *link) closeIfOlder(minAge time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection != nil && time.Since(l.connectedAt) >= minAge {
		l.connection.close()
	}
}

// setConnection empties the queue and makes c, which may be nil, the current connection.
func (l *link) setConnection(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connection, l.connectedAt = c, time.Now()
	l.pending, l.writingBytes, l.lostFrames = nil, 0, true
	l.publishQueuedBytes()
}

// takeBatch exchanges the queued frames for the empty buffer spare. If frames were lost, the batch ends
// with a link reset.
func (l *link) takeBatch(spare []byte) (batch []byte, reset bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	batch, reset = l.pending, l.lostFrames
	if reset {
		batch = appendFrame(batch, frameLinkReset, nil)
	}
	l.pending, l.writingBytes, l.lostFrames = spare, len(batch), false
	l.publishQueuedBytes()
	return batch, reset
}

// run keeps the lane connected until the peer is removed.
func (l *link) run() {
	t, p := l.transport, l.peer
	delay := minRedialDelay
	for p.ctx.Err() == nil {
		c, err := t.dialPeer(p.ctx, p, l.lane)
		if l.lane == LaneControl {
			refused := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, errRejected)
			if !p.refused.Swap(refused) && refused {
				notify(t.refusals)
			}
			if err != nil {
				p.useAdvertised.Store(!p.useAdvertised.Load())
			}
		}
		if err != nil {
			t.logConnectionError(err)
			t.removeAbandonedPeer(p)
		} else {
			connectedAt := time.Now()
			l.writeBatches(c)
			if time.Since(connectedAt) > maxRedialDelay {
				delay = minRedialDelay
			}
		}
		select {
		case <-time.After(delay):
		case <-l.dialRequested:
		case <-p.ctx.Done():
		}
		delay = min(2*delay, maxRedialDelay)
	}
}

// writeBatches writes the queue to c until either end closes it.
func (l *link) writeBatches(c *connection) {
	t := l.transport
	ctx, cancel := context.WithCancel(l.peer.ctx)
	defer cancel()
	context.AfterFunc(ctx, c.close)
	defer t.connections.release(c)
	t.goroutines.Go(func() {
		// The peer never writes to this connection, so Read returns exactly when it ends.
		_, _ = c.Read(make([]byte, 1))
		cancel()
	})
	if t.WaitReady(ctx) != nil {
		return
	}
	l.setConnection(c)
	defer l.setConnection(nil)
	var spare []byte
	for {
		batch, reset := l.takeBatch(spare)
		spare = recycleBuffer(batch)
		if len(batch) == 0 {
			select {
			case <-l.queued:
				continue
			case <-ctx.Done():
				return
			}
		}
		if _, err := c.Write(batch); err != nil {
			return
		}
		t.sentBytes.Add(uint64(len(batch)))
		if reset {
			// Reported after the write, so that retransmissions find room in the queue.
			l.finishWrite()
			t.reportLinkReset(l.peer.id)
		}
	}
}

func (l *link) finishWrite() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writingBytes = 0
	l.publishQueuedBytes()
}
