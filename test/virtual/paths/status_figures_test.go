package paths

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual"
)

var withFaultInjection = virtual.Options{Configure: func(settings *config.Node) { settings.FaultInjection = true }}

func TestStatusNamesLaggingLogsFirst(t *testing.T) {
	virtual.Run(t, withFaultInjection, func(t *testing.T, c *virtual.Cluster) {
		for index := range 12 {
			c.CreateLogs(3, fmt.Sprintf("a-idle-%d", index))
		}
		waitForResult := c.StartLoad(loadgen.Config{Logs: 3, Rate: 600, RecordBytes: 1024, Duration: 12 * time.Second})
		time.Sleep(2 * time.Second)
		faults := &weirv1.Faults{ApplyBytesPerSecond: new(uint64(200 << 10))}
		_, err := c.Admin().SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: c.Nodes[0].Name, Faults: faults})
		require.NoError(t, err)
		time.Sleep(8 * time.Second)

		status := fetchStatus(t.Context(), t, c, "")
		loaded := []string{"bench-0", "bench-1", "bench-2"}
		require.Equal(t, "apply", status.Problems[0].Cause)
		require.Subset(t, loaded, status.Problems[0].Logs[:2])
		require.NotEmpty(t, status.Logs)
		for index, log := range status.Logs {
			require.Contains(t, loaded, log.Name)
			require.Equal(t, "lagging", log.Health)
			require.Equal(t, status.Problems[0].Logs[index], log.Name)
			require.Contains(t, log.Problem, c.Nodes[0].Name)
		}
		waitForResult()
	})
}

func TestLagOfADeadReplicaIsUnknown(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		fetchLog := func() *weirv1.LogStatus {
			status, err := c.Nodes[0].Admin.GetStatus(t.Context(), &weirv1.GetStatusRequest{LogSearch: testLog})
			require.NoError(t, err)
			return status.Logs[0]
		}
		require.False(t, fetchLog().IsLagUnknown)
		for _, node := range c.Nodes[1:] {
			node.Kill()
			require.True(t, fetchLog().IsLagUnknown)
		}
	})
}

func TestAppendRateIncludesShortLivedPublishers(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		ticker := time.NewTicker(200 * time.Millisecond)
		defer ticker.Stop()
		for index := range 40 {
			<-ticker.C
			publisher := c.NewClient(fmt.Sprintf("publisher-%d", index))
			_, err := publisher.AppendBatch(t.Context(), testLog, client.Batch{Records: make([]client.Record, 100)})
			require.NoError(t, err)
			require.NoError(t, publisher.Close())
		}
		appends := fetchStatus(t.Context(), t, c, "").Appends
		require.InEpsilon(t, 5, appends.AcknowledgedPerSecond, 0.05)
		require.InEpsilon(t, 500, appends.RecordsPerSecond, 0.05)
	})
}

func TestSteadyAppendRateIsSteadyInEveryReading(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		waitForResult := c.StartLoad(loadgen.Config{Logs: 3, Rate: 500, RecordBytes: 100, Duration: 10 * time.Second})
		time.Sleep(7 * time.Second)
		for range 100 {
			require.InEpsilon(t, 500, fetchStatus(t.Context(), t, c, "").Appends.AcknowledgedPerSecond, 0.05)
			time.Sleep(17 * time.Millisecond)
		}
		waitForResult()
	})
}

func TestAppendWithAShortTimeoutIsNoMiss(t *testing.T) {
	virtual.Run(t, withFaultInjection, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		for _, node := range c.Nodes {
			faults := &weirv1.Faults{FsyncDelayNanos: new(int64(300 * time.Millisecond))}
			_, err := c.Admin().SetFaults(t.Context(), &weirv1.SetFaultsRequest{Node: node.Name, Faults: faults})
			require.NoError(t, err)
		}
		measureMissRate := func(timeout time.Duration) float64 {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := c.Nodes[0].Logs.Append(ctx, &weirv1.AppendRequest{Log: testLog, Records: []*weirv1.Record{{}}})
			require.Error(t, err)
			time.Sleep(time.Second)
			return fetchStatus(t.Context(), t, c, "").Appends.MissedPerSecond
		}
		require.Zero(t, measureMissRate(10*time.Millisecond))
		require.Positive(t, measureMissRate(200*time.Millisecond))
	})
}

func TestNodeIsNotReadyDuringItsHandover(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, testLog)
		leader := c.FindReplicas(testLog)[0]
		health := grpc_health_v1.NewHealthClient(leader.Connect(virtual.OperatorHost))
		fetchServingStatus := func() grpc_health_v1.HealthCheckResponse_ServingStatus {
			response, err := health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
			require.NoError(t, err)
			return response.Status
		}
		require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, fetchServingStatus())
		for _, follower := range c.ListOthers(leader) {
			follower.SetFrozen(true)
			defer follower.SetFrozen(false)
		}
		go leader.Terminate()
		time.Sleep(10 * time.Millisecond)
		require.Equal(t, grpc_health_v1.HealthCheckResponse_NOT_SERVING, fetchServingStatus())
	})
}
