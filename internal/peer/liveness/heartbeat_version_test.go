package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/health"
)

func TestHeartbeatOfVersion1HasUnknownRooms(t *testing.T) {
	sent := heartbeat{Health: health.Report{PacketLossPercent: 7, Rooms: credit.Rooms{{ShareBytes: 1}}}}
	payload := sent.appendTo(nil)
	payload[0] = 1
	received, isValid := decodeHeartbeat(payload[:version1Bytes])
	require.True(t, isValid)
	require.Equal(t, health.Report{PacketLossPercent: 7, IsDiskFull: true}, received.Health)
}
