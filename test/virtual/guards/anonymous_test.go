package guards

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/health/grpc_health_v1"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestAnonymousBytesDoNotEvictAPublisher(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		publisher := connectRaw(c, n.Settings.Address, createToken(t, c, "publisher", weirv1.Right_RIGHT_APPEND), largeWindow)
		streamID := publisher.openStream("POST", weirv1.LogService_Append_FullMethodName)
		message := encodeMessage(newAppend(500_000))
		publisher.sendData(streamID, message[:250_000], false)
		// Together they send more than the budget of received requests, and each less than the publisher.
		for range 100 {
			anonymous := connectRaw(c, n.Settings.Address, "", largeWindow)
			go anonymous.beginMessage(grpc_health_v1.Health_Check_FullMethodName, 100_000)
		}
		time.Sleep(3 * time.Second)
		publisher.sendData(streamID, message[250_000:], true)
		time.Sleep(time.Second)
		require.Equal(t, "0", publisher.getStatus(streamID))
		_, err := weirv1.NewLogServiceClient(n.Connect("newcomer")).Append(t.Context(), newAppend(500_000))
		require.NoError(t, err)
	})
}

func TestCallWithoutACredentialHasATimeLimit(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		unfinished := connectRaw(c, n.Settings.Address, "", largeWindow)
		streamID := unfinished.beginMessage(grpc_health_v1.Health_Check_FullMethodName, 10)
		unread := connectRaw(c, n.Settings.Address, "", 0)
		unread.sendCall(grpc_health_v1.Health_Check_FullMethodName, &grpc_health_v1.HealthCheckRequest{})
		unreadHTTP := connectRaw(c, n.Settings.HTTPAddress, "", 0)
		unreadHTTP.openStream("GET", "/v1/logs")
		time.Sleep(9 * time.Second)
		require.False(t, unfinished.hasEnded(streamID) || unread.isClosed.Load() || unreadHTTP.isClosed.Load())
		time.Sleep(3 * time.Second)
		require.True(t, unfinished.hasEnded(streamID))
		require.True(t, unread.isClosed.Load())
		require.True(t, unreadHTTP.isClosed.Load())
	})
}

func TestHealthChecksKeepTheirConnection(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		prober := connectRaw(c, n.Settings.Address, "", largeWindow)
		httpProber := connectRaw(c, n.Settings.HTTPAddress, "", largeWindow)
		const checkCount = 1000
		for range checkCount {
			streamID := prober.sendCall(grpc_health_v1.Health_Check_FullMethodName, &grpc_health_v1.HealthCheckRequest{})
			httpProber.openStream("GET", "/healthz")
			time.Sleep(20 * time.Millisecond)
			require.Equal(t, "0", prober.getStatus(streamID))
		}
		require.EqualValues(t, checkCount*len("ok\n"), httpProber.dataBytes.Load())
	})
}

func TestIdleAnonymousConnectionsKeepOnlyTheirShare(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		// The listener has 436 connections.
		const expectedCount = 436 / 8
		var clients []*rawClient
		for range 2 * expectedCount {
			clients = append(clients, connectRaw(c, n.Settings.HTTPAddress, "", largeWindow))
		}
		time.Sleep(7 * time.Second)
		for index, client := range clients {
			require.Equal(t, index < expectedCount, client.isClosed.Load(), "index=%d", index)
		}
	})
}

func TestHTTP2BuffersFitTheMemoryOfAConnection(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		settings := <-connectRaw(c, n.Settings.HTTPAddress, "", largeWindow).settings
		require.EqualValues(t, maxFrameBytes, settings[http2.SettingMaxFrameSize])
		require.EqualValues(t, 128<<10, settings[http2.SettingInitialWindowSize])
	})
}

func TestLargeRequestWithAWrongTokenGetsItsRefusal(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		logs := weirv1.NewLogServiceClient(n.Connect(virtual.ClientHost))
		for range 3 {
			_, err := logs.Append(virtual.WithToken(t.Context(), "wrong"), newAppend(500_000))
			require.Equal(t, weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, weirv1.ExtractError(err).GetCode(), "err=%v", err)
		}
		_, err := logs.Append(t.Context(), newAppend(500_000))
		require.NoError(t, err)
	})
}
