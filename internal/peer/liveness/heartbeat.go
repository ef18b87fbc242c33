package liveness

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/flow"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

// heartbeatVersion 2 added Health.Rooms.
const heartbeatVersion = 2

// Health is what a node reports about itself in every heartbeat.
type Health struct {
	// FsyncDelay is the recent duration of a WAL fsync, or the age of the running one if that is greater.
	FsyncDelay time.Duration
	// ApplyDelay is how long committed entries have recently waited for apply.
	ApplyDelay time.Duration
	// ShardStall is the time for which the running iteration of the event loop has made no progress.
	ShardStall time.Duration
	// QueueDelay is how long messages may wait for the event loop. It is 0 while the iterations are short.
	QueueDelay time.Duration
	// BacklogBytes is the node's unapplied backlog, and BacklogLimitBytes its limit.
	BacklogBytes, BacklogLimitBytes int64
	// DiskFreeBytes is the free space of the data directory.
	DiskFreeBytes int64
	// PacketLossPercent is the result of transport.LossMeter.
	PacketLossPercent uint8
	// Rooms is the node's memory for replicated state. It is zero in a heartbeat of version 1.
	Rooms flow.Rooms
}

// heartbeat is the payload on the control lane. Later versions may append fields.
type heartbeat struct {
	Version uint8
	// Echo is the sender's transport.PeerSample.Activity for the receiver.
	Echo   [transport.LaneCount]uint64
	Health Health
}

func (h *heartbeat) appendTo(buffer []byte) []byte {
	h.Version = heartbeatVersion
	// binary.Append fails only for types without a fixed size.
	buffer, _ = binary.Append(buffer, binary.LittleEndian, h)
	return buffer
}

// decodeHeartbeat parses payload and reports whether it is valid.
func decodeHeartbeat(payload []byte) (heartbeat, bool) {
	var h heartbeat
	if len(payload) > 0 && payload[0] == 1 {
		payload = append(slices.Clip(payload), make([]byte, binary.Size(h.Health.Rooms))...)
	}
	if _, err := binary.Decode(payload, binary.LittleEndian, &h); err != nil || h.Version == 0 {
		return heartbeat{}, false
	}
	return h, true
}
