package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestStatusIsNotUnavailableDuringAHandoverOnSlowDisks(t *testing.T) {
	t.Parallel()
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		const log = "payments"
		c.CreateLogs(3, log)
		replicas := c.FindReplicas(log)
		for _, node := range c.Nodes {
			node.Disk.SetSpeed(disk.Speed{SyncLatency: 60 * time.Millisecond})
		}
		transferErr := make(chan error, 1)
		go func() {
			_, err := c.Admin().TransferLeader(t.Context(), &weirv1.TransferLeaderRequest{Log: log, ToNode: replicas[1].Name})
			transferErr <- err
		}()
		var healthValues []string
		for len(transferErr) == 0 {
			status, err := c.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{LogSearch: log})
			require.NoError(t, err)
			healthValues = append(healthValues, status.Logs[0].Health)
		}
		require.NoError(t, <-transferErr)
		require.NotEmpty(t, healthValues)
		require.NotContains(t, healthValues, "unavailable")
	})
}
