package connlimit

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/server/security"
)

func TestMemoryShortageRefusesAndThenClosesOnlyExcessClients(t *testing.T) {
	const maxConnections = 64
	limiter := NewListener(listenOnLoopback(t), maxConnections, 0, slog.New(slog.DiscardHandler))
	defer limiter.Close()
	usagePercent := int64(exhaustedUsagePercent - 1)
	limiter.HeapUsage = func() int64 { return usagePercent }
	openConnection := func(class security.Class, callCount int) (connection *Connection, err error) {
		socket, _ := net.Pipe()
		connection = limiter.newConnection(socket)
		require.Nil(t, limiter.addConnection(connection))
		for range callCount {
			_, call := connection.BeginCall(t.Context())
			err = call.Admit(class, security.Caller{})
		}
		return connection, err
	}
	for range 40 {
		_, err := openConnection(security.ClassClient, 1)
		require.NoError(t, err)
	}
	busiest, err := openConnection(security.ClassClient, 10)
	require.NoError(t, err)
	limiter.evictClients()
	require.Len(t, limiter.listConnections(), 41)

	usagePercent = exhaustedUsagePercent
	refused, err := openConnection(security.ClassClient, 1)
	require.ErrorContains(t, err, "short of memory")
	require.NoError(t, refused.Close())
	peer, err := openConnection(security.ClassNode, 20)
	require.NoError(t, err)
	limiter.evictClients()
	require.True(t, busiest.isClosed)
	require.Greater(t, len(limiter.listConnections()), 30)
	for range 20 {
		limiter.evictClients()
	}
	require.Len(t, limiter.listConnections(), maxConnections/pressureDivisor/2+1)
	require.False(t, peer.isClosed)

	limiter.MaxClientCalls = 100
	require.NoError(t, peer.Close())
	require.NoError(t, limiter.listConnections()[0].Close())
	busiest, err = openConnection(security.ClassClient, 10)
	require.NoError(t, err)
	limiter.evictClients()
	require.True(t, busiest.isClosed, "only the calls are in excess")
}
