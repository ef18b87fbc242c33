package paths

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual"
)

func fetchStatus(ctx context.Context, t *testing.T, c *virtual.Cluster, logSearch string) *weirv1.GetStatusResponse {
	status, err := c.Admin().GetStatus(ctx, &weirv1.GetStatusRequest{LogSearch: logSearch})
	require.NoError(t, err)
	return status
}

func TestStatusShowsWhatPublishersSaw(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		ctx := t.Context()
		require.Nil(t, fetchStatus(ctx, t, c, "").Appends.P99Ms)
		waitForResult := c.StartLoad(loadgen.Config{Logs: 12, Rate: 200, RecordBytes: 100, Duration: 9 * time.Second})
		time.Sleep(7500 * time.Millisecond)
		status := fetchStatus(ctx, t, c, "")
		require.Equal(t, "healthy", status.Health)
		require.Empty(t, status.Logs)
		require.InEpsilon(t, 200, status.Appends.AcknowledgedPerSecond, 0.05)
		require.InEpsilon(t, waitForResult().Seconds[5].P99Ms, status.Appends.GetP99Ms(), 0.25)

		// A buffer of one byte refuses all but the first append, so no server sees these misses.
		publisher := c.NewClient("publisher", client.WithBufferBytes(1))
		batch := client.Batch{Records: []client.Record{{}}}
		for _, log := range []string{"bench-0", "bench-1", "bench-11", "bench-11"} {
			publisher.AppendAsync(ctx, log, batch, func(client.AppendResult, error) {})
		}
		time.Sleep(1500 * time.Millisecond)
		status = fetchStatus(ctx, t, c, "")
		require.Equal(t, "degraded", status.Health)
		require.InDelta(t, 3.0/5, status.Appends.MissedPerSecond, 0.001)
		require.Equal(t, []string{"bench-11", "bench-1"}, status.Problems[0].Logs)
		require.Equal(t, "failing", status.Logs[0].Health)

		token, err := c.Admin().CreateToken(ctx, &weirv1.CreateTokenRequest{
			Name: "dashboard", Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_MONITOR}},
		})
		require.NoError(t, err)
		var names []string
		for _, log := range fetchStatus(virtual.WithToken(ctx, token.Secret), t, c, "Bench-1").Logs {
			names = append(names, log.Name)
		}
		require.Equal(t, []string{"bench-1", "bench-11", "bench-10"}, names)

		time.Sleep(5 * time.Second)
		require.Equal(t, "healthy", fetchStatus(ctx, t, c, "").Health)
	})
}

func TestStatusCountsAForwardedAppendOnce(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		for _, node := range c.Nodes {
			_, err := node.Logs.Append(t.Context(), &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}})
			require.NoError(t, err)
		}
		require.InDelta(t, 3.0/5, fetchStatus(t.Context(), t, c, "").Appends.AcknowledgedPerSecond, 0.001)
	})
}

// The connection from before the power loss looks intact until its next use.
func TestFirstStatusAfterAPeersPowerLossReachesThatPeer(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		followers := c.FindReplicas("_catalog")[1:]
		requireReachableNodes := func() {
			status, err := followers[0].Admin.GetStatus(t.Context(), &weirv1.GetStatusRequest{})
			require.NoError(t, err)
			for _, node := range status.Nodes {
				require.True(t, node.Reachable, "node=%s error=%s", node.Node.Name, node.Error)
			}
		}
		requireReachableNodes()
		time.Sleep(100 * time.Millisecond)
		followers[1].LosePower()
		followers[1].Start()
		time.Sleep(2 * time.Second)
		requireReachableNodes()
	})
}
