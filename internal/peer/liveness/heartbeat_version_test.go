package liveness

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/flow"
)

func TestHeartbeatOfVersion1HasUnknownRooms(t *testing.T) {
	sent := heartbeat{Health: Health{PacketLossPercent: 7, Rooms: flow.Rooms{{ShareBytes: 1}}}}
	payload := sent.appendTo(nil)
	payload[0] = 1
	received, isValid := decodeHeartbeat(payload[:len(payload)-binary.Size(flow.Rooms{})])
	require.True(t, isValid)
	require.Equal(t, Health{PacketLossPercent: 7}, received.Health)
}
