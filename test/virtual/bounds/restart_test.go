package bounds

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestNodeWith2000ReplicasIsReadyWithin5SecondsOfACrash(t *testing.T) {
	machine.SkipLongTest(t)
	t.Parallel()
	virtual.Run(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		node := c.Nodes[0]
		health := grpc_health_v1.NewHealthClient(node.Connect(virtual.OperatorHost))
		// The second restart has ten times the records.
		for _, duration := range []time.Duration{12 * time.Second, 108 * time.Second} {
			load := loadgen.Config{
				Logs: 2000, Replicas: 1, Rate: 400, RecordBytes: 4096, Duration: duration, GroupByLeader: true,
			}
			require.Zero(t, c.StartLoad(load)().CountMissed())
			node.Kill()
			node.Disk.SetSpeed(disk.Speed{SyncLatency: time.Millisecond, BytesPerSecond: 125e6, OperationsPerSecond: 10_000})
			crashTime := time.Now()
			node.Start()
			c.WaitUntil("the node is ready", func(ctx context.Context) error {
				response, err := health.Check(ctx, &grpc_health_v1.HealthCheckRequest{})
				if err == nil && response.Status != grpc_health_v1.HealthCheckResponse_SERVING {
					return fmt.Errorf("status=%v", response.Status)
				}
				return err
			})
			require.LessOrEqual(t, time.Since(crashTime), 5*time.Second)
			response, err := node.Admin.GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{})
			require.NoError(t, err)
			require.EqualValues(t, load.Logs, response.Status.Node.ReplicaCount)
			node.Disk.SetSpeed(disk.DefaultSpeed)
			c.WaitUntilHealthy()
		}
	})
}
