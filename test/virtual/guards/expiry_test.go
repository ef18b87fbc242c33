package guards

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual"
)

func newExpiringTokenRequest(name string, lifetime time.Duration) *weirv1.CreateTokenRequest {
	return &weirv1.CreateTokenRequest{
		Name: name, Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_ADMIN}}, LifetimeMs: uint64(lifetime.Milliseconds()),
	}
}

func createExpiringToken(t *testing.T, c *virtual.Cluster, name string, lifetime time.Duration) (secret string) {
	token, err := c.Admin().CreateToken(t.Context(), newExpiringTokenRequest(name, lifetime))
	require.NoError(t, err)
	return token.Secret
}

func TestExpiryEndsCallsAndConnections(t *testing.T) {
	runSecuredNode(t, func(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
		secret := createExpiringToken(t, c, "brief", 30*time.Second)
		expiryTime := time.Now().Add(30 * time.Second)
		n.LosePower()
		n.Start()
		c.WaitUntilHealthy()
		streams := connectRaw(c, n.Settings.Address, secret, largeWindow)
		streamIDs := []uint32{
			streams.sendCall(grpc_health_v1.Health_Watch_FullMethodName, &grpc_health_v1.HealthCheckRequest{}),
			streams.sendCall(weirv1.LogService_Tail_FullMethodName, &weirv1.TailRequest{Log: logName}),
			streams.openStream("POST", weirv1.LogService_AppendStream_FullMethodName),
		}
		kafka := connectKafka(t, c, n, secret)
		time.Sleep(time.Until(expiryTime) - time.Second)
		ctx := virtual.WithToken(t.Context(), secret)
		_, err := n.Logs.Append(ctx, newAppend(1))
		require.NoError(t, err)
		_, err = c.Admin().CreateToken(t.Context(), newExpiringTokenRequest("brief", time.Hour))
		require.ErrorContains(t, err, "already exists")
		require.False(t, kafka.isClosed.Load() || streams.hasEnded(streamIDs[0]))

		time.Sleep(time.Second)
		_, err = n.Logs.Append(ctx, newAppend(1))
		require.ErrorContains(t, err, "the token has expired")
		time.Sleep(5 * time.Second)
		for _, streamID := range streamIDs {
			const unauthenticated = "16"
			require.Equal(t, unauthenticated, streams.getStatus(streamID), "streamID=%d", streamID)
		}
		require.True(t, kafka.isClosed.Load())

		_, err = c.Admin().RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: "admin"})
		require.ErrorContains(t, err, "last admin token")
		_, err = n.Logs.Append(virtual.WithToken(t.Context(), createExpiringToken(t, c, "brief", time.Hour)), newAppend(1))
		require.NoError(t, err)
	})
}

func TestExpiryAndProtectionNeedClusterVersion4(t *testing.T) {
	options := virtual.Options{NodeCount: 1, GetVersionLimit: func() ids.ClusterVersion { return ids.ClusterVersion3 }}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, logName)
		_, err := c.Admin().CreateToken(t.Context(), newExpiringTokenRequest("brief", time.Hour))
		require.ErrorContains(t, err, "cluster version")
		_, err = c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: logName, Protected: new(true)})
		require.ErrorContains(t, err, "cluster version")
		_, err = c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{
			Names: []string{"other"}, ReplicaCount: 1, Settings: &weirv1.LogSettings{Protected: true},
		})
		require.ErrorContains(t, err, "cluster version")
	})
}

func TestClientFollowsItsTokenFileWithoutAFailedAppend(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, logName)
		path := filepath.Join(t.TempDir(), "token")
		writeToken := func(content string) { require.NoError(t, os.WriteFile(path, []byte(content), 0o600)) }
		writeToken("\uFEFF" + createExpiringToken(t, c, "first", 3*time.Second) + "\r\n")
		publisher := c.NewClient(virtual.ClientHost, client.WithTokenFile(path))
		reader := publisher.NewReader(logName, client.Position{})
		defer reader.Close()
		recordCount := 0
		exchangeRecords := func(duration time.Duration) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
				value := fmt.Append(nil, recordCount)
				result, err := publisher.Append(t.Context(), logName, client.Record{Value: value})
				require.NoError(t, err)
				require.EqualValues(t, recordCount, result.Offset)
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				records, err := reader.Next(ctx)
				cancel()
				require.NoError(t, err)
				require.Len(t, records, 1)
				require.Equal(t, value, records[0].Value)
				recordCount++
			}
		}
		exchangeRecords(time.Second)
		writeToken("") // As during a rewrite.
		require.NoError(t, publisher.SetCursor(t.Context(), logName, "ledger", 0))
		writeToken(createExpiringToken(t, c, "second", time.Hour))
		exchangeRecords(4 * time.Second)

		writeToken(createExpiringToken(t, c, "third", 3*time.Second))
		_, err := c.Admin().RevokeToken(t.Context(), &weirv1.RevokeTokenRequest{Name: "second"})
		require.NoError(t, err)
		exchangeRecords(time.Second)

		time.Sleep(5 * time.Second)
		_, err = publisher.Append(t.Context(), logName, client.Record{})
		require.ErrorIs(t, err, client.ErrUnauthenticated)
		writeToken(createExpiringToken(t, c, "third", time.Hour))
		time.Sleep(2 * time.Second)
		exchangeRecords(time.Second)
	})
}
