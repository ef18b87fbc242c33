package liveness

import (
	"encoding/binary"
	"slices"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

const (
	// heartbeatVersion 2 added the fields of health.Report from Rooms on.
	heartbeatVersion = 2
	// version1Bytes is the size of a heartbeat of version 1.
	version1Bytes = 74
)

// heartbeat is the payload on the control lane. Later versions may append fields.
type heartbeat struct {
	Version uint8
	// Echo is the sender's transport.PeerSample.Activity for the receiver.
	Echo   [transport.LaneCount]uint64
	Health health.Report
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
	if len(payload) == version1Bytes && payload[0] == 1 {
		payload = append(slices.Clip(payload), make([]byte, binary.Size(h)-version1Bytes)...)
	}
	if _, err := binary.Decode(payload, binary.LittleEndian, &h); err != nil || h.Version == 0 {
		return heartbeat{}, false
	}
	if h.Version == 1 {
		h.Health.IsDiskFull = h.Health.DiskFreeBytes < health.ReservedDiskBytes
	}
	return h, true
}
