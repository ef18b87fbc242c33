package transport

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

const (
	minRedialDelay = 5 * time.Millisecond
	maxRedialDelay = 250 * time.Millisecond
	// offerTimeout is how long a link waits for its peer's shared connection before it dials one of its own.
	offerTimeout = 100 * time.Millisecond
	// maxDirectWriteBytes is the largest frame that its sender writes itself. Copying a larger one to the socket takes
	// longer than waking the writer.
	maxDirectWriteBytes = 64 << 10
	// writeChunkBytes bounds the buffer of encrypted records.
	writeChunkBytes = 256 << 10
)

// link is the outbound half of one lane: a bounded queue and the goroutine that dials and writes.
type link struct {
	transport     *Transport
	peer          *peer
	lane          Lane
	queued        chan struct{}
	dialRequested chan struct{}
	// offer is the newest shared connection that the peer has dialed, until the writer takes it.
	offer   atomic.Pointer[connection]
	offered chan struct{}

	mutex       sync.Mutex
	connection  *connection // nil while disconnected
	connectedAt time.Time
	pending     []byte // whole frames
	// pooled holds pooledBytes of whole frames in buffers from weirv1.BufferPool. It precedes pending.
	pooled      []*[]byte
	pooledBytes int
	// remainder is what the socket did not take of a direct write, already encoded. It precedes pooled.
	remainder    []byte
	writingBytes int
	// queuedBytes sums pending, pooled, remainder and writingBytes. It is written under mutex and read without it.
	queuedBytes atomic.Int64
	// lostFrames says that a link reset is due. Frames are dropped until the writer has queued it, so the
	// receiver never sees a gap before the reset that announces it.
	lostFrames bool
}

// enqueue writes frame to an idle socket, copies it to the queue or drops it. It never blocks.
func (l *link) enqueue(frame []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case !l.admitFrame(len(frame)):
	case l.getQueuedBytes() > 0 || len(frame) > maxDirectWriteBytes:
		if l.pending == nil {
			l.pending = acquireBuffer()
		}
		l.pending = append(l.pending, frame...)
	default:
		// The writer does not use the connection while queuedBytes is 0.
		encoded := l.connection.encode(frame)
		count := socket.WriteWithoutBlocking(l.connection.rawSocket, encoded)
		if count == len(encoded) {
			return
		}
		l.remainder = bytes.Clone(encoded[count:])
	}
	l.publishQueuedBytes()
	notify(l.queued)
}

// enqueuePooled is enqueue without a copy. It takes ownership of frame, which is from weirv1.BufferPool.
func (l *link) enqueuePooled(frame *[]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.admitFrame(len(*frame)) {
		if len(l.pending) > 0 {
			// pending may have far more capacity than its frames need, and the queue's limit counts only those.
			earlier := weirv1.BufferPool.Get(len(l.pending))
			l.pooledBytes += copy(*earlier, l.pending)
			l.pooled = append(l.pooled, earlier)
			l.pending = l.pending[:0]
		}
		l.pooled = append(l.pooled, frame)
		l.pooledBytes += len(*frame)
	} else {
		weirv1.BufferPool.Put(frame)
	}
	l.publishQueuedBytes()
	notify(l.queued)
}

// admitFrame reports whether the queue takes a frame of sizeBytes, and otherwise counts it as dropped. The caller holds mutex.
func (l *link) admitFrame(sizeBytes int) bool {
	queuedBytes := l.getQueuedBytes()
	if (queuedBytes > 0 && queuedBytes+sizeBytes > l.transport.config.QueueLimitBytes) ||
		queuedBytes > l.transport.computeQueueLimit(l.lane, queuedBytes) {
		l.lostFrames = true
	}
	if l.connection == nil || l.lostFrames {
		l.transport.droppedFrames.Add(1)
		return false
	}
	return true
}

func (l *link) getQueuedBytes() int { return int(l.queuedBytes.Load()) }

func (l *link) publishQueuedBytes() {
	queuedBytes := int64(len(l.pending) + l.pooledBytes + len(l.remainder) + l.writingBytes)
	l.transport.laneQueuedBytes[l.lane].Add(queuedBytes - l.queuedBytes.Swap(queuedBytes))
}

// computeQueueLimit returns the limit of a queue that holds queuedBytes. On LaneReplication that is at most half of
// what the other queues leave of their shared limit, so that stalled peers cannot take all of it.
func (t *Transport) computeQueueLimit(lane Lane, queuedBytes int) int {
	if lane != LaneReplication {
		return t.config.QueueLimitBytes
	}
	const queueThreshold budget.Threshold = 0.5
	otherBytes := max(int(t.laneQueuedBytes[lane].Load())-queuedBytes, 0)
	freeBytes := int64(t.config.TotalQueueLimitBytes - otherBytes)
	return min(t.config.QueueLimitBytes, int(queueThreshold.ComputeLimit(freeBytes)))
}

func (l *link) getConnection() *connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connection
}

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
	l.connection = c
	l.connectedAt = time.Now()
	l.pending = nil
	l.pooled, l.pooledBytes = nil, 0
	l.remainder = nil
	l.writingBytes = 0
	l.lostFrames = true
	l.publishQueuedBytes()
}

// takeBatch removes the queued frames. If frames were lost, the batch ends with a link reset.
func (l *link) takeBatch() (remainder []byte, pooled []*[]byte, batch []byte, reset bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	remainder = l.remainder
	pooled = l.pooled
	batch = l.pending
	reset = l.lostFrames
	if reset {
		batch = appendFrame(batch, frameLinkReset, nil)
	}
	l.pending = nil
	l.remainder = nil
	l.writingBytes = len(remainder) + l.pooledBytes + len(batch)
	l.pooled, l.pooledBytes = nil, 0
	l.lostFrames = false
	l.publishQueuedBytes()
	return remainder, pooled, batch, reset
}

// offerConnection makes the writer switch to c.
func (l *link) offerConnection(c *connection) {
	l.offer.Store(c)
	notify(l.offered)
	notify(l.dialRequested)
}

// waitForOffer returns the peer's shared connection, or nil if the peer does not offer one in time.
func (l *link) waitForOffer() *connection {
	if !isSharingOffered(l.lane, l.peer.id, l.transport.config.Node) {
		return nil
	}
	for timeout := time.After(offerTimeout); ; {
		if c := l.offer.Swap(nil); c != nil {
			return c
		}
		select {
		case <-l.offered:
		case <-timeout:
			return nil
		case <-l.peer.ctx.Done():
			return nil
		}
	}
}

// connect returns a connection that is closed as soon as the peer closes it.
func (l *link) connect() (*connection, error) {
	if c := l.waitForOffer(); c != nil {
		return c, nil
	}
	t := l.transport
	c, err := t.dialPeer(l.peer.ctx, l.peer, l.lane)
	if err != nil {
		return nil, err
	}
	t.goroutines.Go(func() {
		defer c.close()
		if c.isShared {
			// The peer waits for a frame, which this node sends only after its witness check.
			t.logConnectionError(t.readLane(c, l.peer, l.lane, false))
		} else {
			_, _ = c.Read(make([]byte, 1)) // The peer never writes, so Read returns exactly when the connection ends.
		}
	})
	return c, nil
}

// run keeps the lane connected until the peer is removed.
func (l *link) run() {
	t := l.transport
	p := l.peer
	delay := minRedialDelay
	for p.ctx.Err() == nil {
		c, err := l.connect()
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

// writeBatches writes the queue to c until either end closes it, or the peer offers a newer connection.
func (l *link) writeBatches(c *connection) {
	t := l.transport
	defer context.AfterFunc(l.peer.ctx, c.close)()
	defer t.connections.release(c)
	if t.WaitReady(l.peer.ctx) != nil {
		return
	}
	l.setConnection(c)
	defer l.setConnection(nil)
	for l.offer.Load() == nil {
		remainder, pooled, batch, reset := l.takeBatch()
		if len(remainder)+len(pooled)+len(batch) == 0 {
			select {
			case <-l.queued:
				continue
			case <-l.offered:
				continue
			case <-c.closed:
				return
			}
		}
		if len(remainder) > 0 {
			if _, err := c.socket.Write(remainder); err != nil {
				return
			}
		}
		for index, frames := range pooled {
			if c.writeFrames(*frames) != nil {
				return
			}
			pooled[index] = nil
			weirv1.BufferPool.Put(frames)
		}
		if c.writeFrames(batch) != nil {
			return
		}
		releaseBuffer(batch)
		if reset {
			// Reported after the write, so that retransmissions find room in the queue.
			l.finishWrite()
			t.reportLinkReset(l.peer.id)
		}
	}
}

func (c *connection) writeFrames(frames []byte) error {
	for chunk := range slices.Chunk(frames, writeChunkBytes) {
		if _, err := c.socket.Write(c.encode(chunk)); err != nil {
			return err
		}
	}
	return nil
}

func (l *link) finishWrite() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writingBytes = 0
	l.publishQueuedBytes()
}
