package guards

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRevocationEndsIdleCallsAndConnections(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		secret := createToken(t, c, "leaked", weirv1.Right_RIGHT_ADMIN)
		shared := connectRaw(c, n.Settings.Address, secret, largeWindow)
		watchID := shared.sendCall(grpc_health_v1.Health_Watch_FullMethodName, &grpc_health_v1.HealthCheckRequest{})
		appendStreamID := shared.openStream("POST", weirv1.LogService_AppendStream_FullMethodName)
		var idleIDs []uint32
		for _, fullMethodName := range []string{
			grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName, weirv1.LogService_Tunnel_FullMethodName,
			weirv1.LogService_Tail_FullMethodName, weirv1.LogService_Append_FullMethodName,
		} {
			idleIDs = append(idleIDs, shared.openStream("POST", fullMethodName))
		}
		shared.secret = createToken(t, c, "other", weirv1.Right_RIGHT_READ)
		otherID := shared.sendCall(weirv1.LogService_Tail_FullMethodName, &weirv1.TailRequest{Log: logName})

		stuck := connectRaw(c, n.Settings.Address, secret, 0)
		stuck.sendCall(weirv1.LogService_Tail_FullMethodName, &weirv1.TailRequest{Log: logName})
		idle := connectRaw(c, n.Settings.Address, secret, largeWindow)
		idle.sendCall(weirv1.LogService_Read_FullMethodName, &weirv1.ReadRequest{Log: logName})
		upload := connectRaw(c, n.Settings.HTTPAddress, secret, largeWindow)
		upload.openStream("POST", "/v1/logs/"+logName+"/records")
		kafka := connectKafka(t, c, n, secret)
		time.Sleep(15 * time.Second)
		require.False(t, shared.hasEnded(idleIDs[0]) || stuck.isClosed.Load() || idle.isClosed.Load() ||
			upload.isClosed.Load() || kafka.isClosed.Load())

		_, err := c.Admin().RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: "leaked"})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		const unauthenticated = "16"
		require.Equal(t, unauthenticated, shared.getStatus(watchID))
		require.Equal(t, unauthenticated, shared.getStatus(appendStreamID))
		for _, streamID := range idleIDs {
			require.True(t, shared.hasEnded(streamID), "streamID=%d", streamID)
		}
		require.False(t, shared.hasEnded(otherID), "the call of another token continues")
		require.True(t, stuck.isClosed.Load())
		require.True(t, idle.isClosed.Load())
		require.True(t, upload.isClosed.Load())
		require.True(t, kafka.isClosed.Load())
	})
}
