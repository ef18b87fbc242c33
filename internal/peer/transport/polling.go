package transport

// This file lets the event loop read the replication lanes itself. A frame that wakes a thread costs several times as
// much as one that waits in its socket for the loop's next cycle. See journal/polled-lanes.md.

import (
	"errors"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

// maxPolledBytes is the most that one poll reads of a connection. More than that wakes the connection's goroutine, so a
// high rate is decrypted and decoded concurrently, and does not depend on the polls.
const maxPolledBytes = 128 << 10

// polledReaders lists the readers of LaneReplication that have a descriptor.
type polledReaders struct {
	mutex sync.Mutex
	// readers is replaced, never modified.
	readers []*laneReader
}

func (p *polledReaders) add(r *laneReader) (remove func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readers = append(slices.Clip(p.readers), r)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.readers = slices.DeleteFunc(slices.Clone(p.readers), func(other *laneReader) bool { return other == r })
	}
}

func (p *polledReaders) list() []*laneReader {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.readers
}

// PollMessages passes the messages that have arrived on LaneReplication to deliver instead of the Handler. It never
// blocks, and deliver must not either. From then on small frames wait in their sockets, so if hasSockets the caller must
// poll again within milliseconds or call StopPolling. The calls of both methods must not overlap.
func (t *Transport) PollMessages(deliver func(messages []raft.Message)) (hasSockets bool) {
	readers := t.polled.list()
	for _, r := range readers {
		r.poll(deliver)
	}
	return len(readers) > 0
}

// StopPolling makes each frame reach the Handler at once again, including those that have arrived.
func (t *Transport) StopPolling() {
	for _, r := range t.polled.list() {
		// Control fails only for a closed socket.
		_ = r.source.rawSocket.Control(func(descriptor uintptr) { r.setPolled(descriptor, false) })
	}
}

func (r *laneReader) setPolled(descriptor uintptr, isPolled bool) {
	if isPolled == r.isPolled {
		return
	}
	r.isPolled = isPolled
	if isPolled {
		socket.SetWakeUpThreshold(descriptor, maxPolledBytes)
	} else {
		socket.SetWakeUpThreshold(descriptor, 1)
	}
}

// poll leaves no complete frame in the buffers, because those wake nobody. It skips a connection whose goroutine is
// at work: that reads until the socket is empty.
func (r *laneReader) poll(deliver func([]raft.Message)) {
	c := r.source
	if !r.mutex.TryLock() {
		return
	}
	defer r.mutex.Unlock()
	if r.err != nil {
		return
	}
	// Control fails only for a closed socket, which ends the goroutine.
	_ = c.rawSocket.Control(func(descriptor uintptr) {
		r.setPolled(descriptor, !socket.HasReceiveRate(c.socket))
		r.nonblocking = socket.NewPollingReader(c.socket, descriptor, maxPolledBytes)
		var err error
		for err == nil {
			var kind frameType
			var body []byte
			kind, body, err = r.frames.readFrame(MaxFrameBytes)
			if err == nil {
				err = r.handleFrame(kind, body, deliver)
			}
		}
		if !errors.Is(err, socket.ErrDrained) {
			r.err = err
			socket.ShutDownReads(descriptor)
		}
	})
}

// waitForFrame returns the next frame with r.mutex locked.
func (r *laneReader) waitForFrame() (kind frameType, body []byte, err error) {
	c := r.source
	isLocked := false
	waitErr := c.rawSocket.Read(func(descriptor uintptr) (isDone bool) {
		// A poll never blocks, so this delays a Close only briefly.
		r.mutex.Lock()
		err = r.err
		if err == nil {
			r.nonblocking = socket.NewDrainingReader(c.socket, descriptor)
			kind, body, err = r.frames.readFrame(MaxFrameBytes)
		}
		isLocked = !errors.Is(err, socket.ErrDrained)
		if !isLocked {
			r.mutex.Unlock()
		}
		return isLocked
	})
	if !isLocked {
		r.mutex.Lock()
		err = waitErr
	}
	return kind, body, err
}
