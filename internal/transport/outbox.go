package transport

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/raft"
	"github.com/saltmarsh/weir/internal/zvariant"
)

const (
	positionBytes = 8
	// targetFrameBytes is the size at which a frame is queued without waiting for Flush. Most frames then
	// fit in the receiver's read buffer and are decoded in place.
	targetFrameBytes = 256 << 10
)

// Outbox batches the messages of one goroutine into one frame per peer and lane.
type Outbox struct {
	transport  *Transport
	frames     map[destination]*openFrame
	dirty      []*openFrame
	hasControl bool
}

type destination struct {
	node ids.NodeID
	lane Lane
}

// openFrame is a frameMessages that is being filled. Its buffer is empty when it holds no message.
type openFrame struct {
	destination
	buffer           []byte
	dirty            bool
	isUrgent         bool
	types            int
	openedAt, sentAt time.Duration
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
		to.lane, o.hasControl = LaneControl, true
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
	frame.isUrgent = frame.isUrgent || !message.Flags.Has(raft.FlagDeferrable)
	if message.Type <= raft.MessageCommit {
		frame.types |= 1 << (message.Type - 1)
	} else {
		frame.types |= 7
	}
	frame.buffer = raft.AppendMessage(frame.buffer, message)
	if len(frame.buffer) >= targetFrameBytes {
		o.queueFrame(frame)
	}
}

// Flush queues all encoded messages for sending. It never blocks.
func (o *Outbox) Flush() {
	for _, frame := range o.dirty {
		frame.dirty = false
		if len(frame.buffer) > 0 {
			o.queueFrame(frame)
		}
	}
	o.dirty, o.hasControl = o.dirty[:0], false
}

var zCounts [2][8]atomic.Int64

func init() {
	if name := os.Getenv("ZCOUNT"); name != "" {
		go func() {
			for {
				time.Sleep(time.Until(time.Now().Truncate(4 * time.Second).Add(4 * time.Second)))
				s := fmt.Sprint(time.Now().Unix(), " ", zCounts[0][0].Load())
				for i := range 8 {
					s += fmt.Sprint(" ", zCounts[1][i].Load())
				}
				fmt.Fprintln(os.Stderr, "ZCOUNT", s)
			}
		}()
	}
}

// FlushDue queues the frames that are due, and returns when the next is.
func (o *Outbox) FlushDue(now time.Duration) time.Duration {
	v := zvariant.Current.Load()
	deadline, held := time.Duration(math.MaxInt64), o.dirty[:0]
	for _, frame := range o.dirty {
		if p := o.transport.findPeer(frame.node); p != nil && frame.lane == LaneReplication && len(frame.buffer) > 0 && len(frame.buffer) < 32<<10 {
			roundTrip := time.Duration(p.roundTrip.Load())
			if frame.openedAt == 0 {
				frame.openedAt = now
			}
			due := frame.sentAt + min(roundTrip*v.Pace/100, v.PaceMax*time.Microsecond)
			if !frame.isUrgent {
				due = max(due, frame.openedAt+min(roundTrip*v.Lazy/100, v.LazyMax*time.Microsecond))
			}
			if due > now+500*time.Microsecond {
				deadline, held = min(deadline, due), append(held, frame)
				continue
			}
		}
		frame.dirty, frame.sentAt = false, now
		if len(frame.buffer) > 0 {
			o.queueFrame(frame)
		}
	}
	o.dirty, o.hasControl = held, false
	return deadline
}

// CanWait reports whether the outbox has messages, none of which is for LaneControl.
func (o *Outbox) CanWait() bool { return len(o.dirty) > 0 && !o.hasControl }

// queueFrame stamps frame with a WAL position that covers every write for which its messages vouch.
func (o *Outbox) queueFrame(frame *openFrame) {
	t := o.transport
	if p := t.findPeer(frame.node); p != nil {
		binary.LittleEndian.PutUint64(frame.buffer[frameHeaderBytes:], t.config.DurablePosition())
		sealFrame(frame.buffer)
		p.links[frame.lane].enqueue(frame.buffer)
		if frame.lane == LaneReplication {
			p.hasSentMessages.Store(true)
			zCounts[1][frame.types].Add(1)
		}
	} else {
		t.droppedFrames.Add(1) // If the node becomes a peer, its first connection reports a link reset.
	}
	frame.isUrgent, frame.openedAt, frame.types = false, 0, 0
	// A node has one buffer per shard, peer and lane, so those that a large message enlarged are released.
	if frame.buffer = frame.buffer[:0]; cap(frame.buffer) > 2*targetFrameBytes {
		frame.buffer = nil
	}
}
