package transport

import (
	"encoding/binary"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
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
	if sizeBytes := raft.ComputeMaxEncodedBytes(message); sizeBytes >= targetFrameBytes {
		o.queueLargeFrame(frame, message, sizeBytes)
		return
	}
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

// sealMessages stamps encoded with a WAL position that covers every write for which its messages vouch, and returns its
// link. Without one, the frame counts as dropped.
func (o *Outbox) sealMessages(to destination, encoded []byte) *link {
	t := o.transport
	p := t.findPeer(to.node)
	if p == nil {
		t.droppedFrames.Add(1) // If the node becomes a peer, its first connection reports a link reset.
		return nil
	}
	binary.LittleEndian.PutUint64(encoded[frameHeaderBytes:], t.config.DurablePosition())
	if !t.hasSentMessages.Load() {
		t.hasSentMessages.Store(true)
	}
	sealFrame(encoded)
	return p.links[to.lane]
}

// queueLargeFrame queues frame with message, which takes at most sizeBytes, in a buffer that the link need not copy.
func (o *Outbox) queueLargeFrame(frame *openFrame, message *raft.Message, sizeBytes int) {
	encoded := weirv1.BufferPool.Get(len(frame.buffer) + sizeBytes)
	*encoded = raft.AppendMessage(append((*encoded)[:0], frame.buffer...), message)
	frame.buffer = frame.buffer[:0]
	if l := o.sealMessages(frame.destination, *encoded); l != nil {
		l.enqueuePooled(encoded)
	}
}

func (o *Outbox) queueFrame(frame *openFrame) {
	if l := o.sealMessages(frame.destination, frame.buffer); l != nil {
		l.enqueue(frame.buffer)
	}
	// A node has one buffer per shard, peer and lane, so those that a large message enlarged are released.
	frame.buffer = frame.buffer[:0]
	if cap(frame.buffer) > 2*targetFrameBytes {
		frame.buffer = nil
	}
}
