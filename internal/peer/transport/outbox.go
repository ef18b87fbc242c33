package transport

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	positionBytes = 8
	// targetFrameBytes is the size at which a frame is queued without waiting for Flush. Most frames then
	// fit in the receiver's read buffer and are decoded in place.
	targetFrameBytes = 256 << 10
)

// Outbox batches the messages of one goroutine into one frame per peer and lane.
type Outbox struct {
	transport *Transport
	frames    map[destination]*openFrame
	dirty     []*openFrame
}

type destination struct {
	node ids.NodeID
	lane Lane
}

// openFrame is a frameMessages that is being filled. Its buffer is empty when it holds no message.
type openFrame struct {
	destination
	buffer []byte
	dirty  bool
	// isAwaited means that a message lacks raft.FlagDeferrable. waitingSince is a time passed to FlushDue.
	isAwaited    bool
	waitingSince time.Duration
}

// NewOutbox returns an Outbox for use by one goroutine.
func (t *Transport) NewOutbox() *Outbox {
	return &Outbox{transport: t, frames: make(map[destination]*openFrame)}
}

// Send encodes message for the node of message.To and keeps no reference to it. It never blocks. The
// message leaves at the next Flush at the latest.
func (o *Outbox) Send(message *raft.Message) {
	to := destination{node: message.To.Node(), lane: LaneReplication}
	if message.Type.IsControl() {
		to.lane = LaneControl
	}
	frame := o.frames[to]
	if frame == nil {
		frame = &openFrame{destination: to}
		o.frames[to] = frame
	}
	if !frame.dirty {
		frame.dirty = true
		o.dirty = append(o.dirty, frame)
	}
	if len(frame.buffer) == 0 {
		frame.buffer = binary.LittleEndian.AppendUint64(appendFrameHeader(frame.buffer, frameMessages), 0)
	}
	frame.isAwaited = frame.isAwaited || !message.Flags.Has(raft.FlagDeferrable)
	frame.buffer = raft.AppendMessage(frame.buffer, message)
	if len(frame.buffer) >= targetFrameBytes {
		o.queueFrame(frame)
	}
}

// Flush queues all encoded messages for sending. It never blocks.
func (o *Outbox) Flush() {
	for _, frame := range o.dirty {
		o.closeFrame(frame)
	}
	o.dirty = o.dirty[:0]
}

func (o *Outbox) closeFrame(frame *openFrame) {
	frame.dirty = false
	frame.isAwaited = false
	frame.waitingSince = 0
	if len(frame.buffer) > 0 {
		o.queueFrame(frame)
	}
}

// FlushControl is Flush for LaneControl only.
func (o *Outbox) FlushControl() {
	for _, frame := range o.dirty {
		if frame.lane == LaneControl && len(frame.buffer) > 0 {
			o.queueFrame(frame)
		}
	}
}

// HasAwaitedMessages reports whether a message without raft.FlagDeferrable waits for Flush or FlushDue.
func (o *Outbox) HasAwaitedMessages() bool {
	return slices.ContainsFunc(o.dirty, func(frame *openFrame) bool { return frame.isAwaited && len(frame.buffer) > 0 })
}

// queueFrame stamps frame with a WAL position that covers every write for which its messages vouch.
func (o *Outbox) queueFrame(frame *openFrame) {
	t := o.transport
	if p := t.findPeer(frame.node); p != nil {
		binary.LittleEndian.PutUint64(frame.buffer[frameHeaderBytes:], t.config.DurablePosition())
		if !t.hasSentMessages.Load() {
			t.hasSentMessages.Store(true)
		}
		sealFrame(frame.buffer)
		p.links[frame.lane].enqueue(frame.buffer)
	} else {
		t.droppedFrames.Add(1) // If the node becomes a peer, its first connection reports a link reset.
	}
	// A node has one buffer per shard, peer and lane, so those that a large message enlarged are released.
	frame.buffer = frame.buffer[:0]
	if cap(frame.buffer) > 2*targetFrameBytes {
		frame.buffer = nil
	}
}
