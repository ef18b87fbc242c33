package liveness

import (
	"encoding/binary"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

const heartbeatVersion = 2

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
	if _, err := binary.Decode(payload, binary.LittleEndian, &h); err != nil || h.Version < heartbeatVersion {
		return heartbeat{}, false
	}
	return h, true
}
