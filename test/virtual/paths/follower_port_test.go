package paths

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// The log's majority needs a follower that no node can call. Only its leader can tell whether it works.
func TestStatusCountsAFollowerWithoutAGRPCPortOnlyWhileItWorks(t *testing.T) {
	for name, injectFault := range map[string]func(follower *virtual.Node){
		"working": nil,
		"killed":  (*virtual.Node).Kill,
		"power loss": func(follower *virtual.Node) {
			follower.LosePower()
			time.Sleep(time.Second)
		},
		"full disk": func(follower *virtual.Node) {
			follower.Disk.SetFull(true)
			time.Sleep(3 * time.Second)
		},
		"hung disk": func(follower *virtual.Node) {
			follower.Disk.SetSpeed(disk.Speed{SyncLatency: time.Hour})
			_ = appendThrough(context.Background(), follower) // It starts an fsync.
			time.Sleep(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(3, testLog)
				c.WaitUntilHealthy()
				replicas := c.FindReplicas(testLog)
				leader, follower := replicas[0], replicas[1]
				refuseGRPCCalls(c, c.Nodes, replicas[1:2])
				replicas[2].Kill()
				time.Sleep(2 * time.Second)
				require.NoError(t, waitForAppend(t.Context(), leader))
				if injectFault != nil {
					injectFault(follower)
				}
				status, err := leader.Admin.GetStatus(t.Context(), &weirv1.GetStatusRequest{})
				require.NoError(t, err)
				if injectFault != nil {
					require.Equal(t, "unavailable", status.Health)
					require.Error(t, appendThrough(t.Context(), leader))
					return
				}
				require.Equal(t, "degraded", status.Health, "problems=%v", status.Problems)
				description, err := leader.Admin.DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: testLog})
				require.NoError(t, err)
				require.NotContains(t, description.Problem, "unavailable")
				_, err = leader.Admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: testLog, Confirm: true})
				require.ErrorContains(t, err, "has not lost its majority")
			})
		})
	}
}
