package bounds

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestRollingRestartAndDecommissioningMissNoAppend(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{NodeCount: 4}, func(t *testing.T, c *virtual.Cluster) {
		load := loadgen.Config{Logs: 20, Rate: 200, Zipf: 0.8, RecordBytes: 1024, Duration: 30 * time.Second, Verify: true}
		requireNoMiss(t, c, load, func() {
			for _, node := range c.Nodes {
				node.Terminate()
				require.NoError(t, node.ExitError())
				time.Sleep(3 * time.Second) // An append that waited for this node would miss its deadline.
				node.Start()
				c.WaitUntilHealthy()
			}
			removed := c.Nodes[0]
			admin := c.Nodes[1].Admin
			_, err := admin.DecommissionNode(t.Context(), &weirv1.DecommissionNodeRequest{Node: removed.Name})
			require.NoError(t, err)
			c.WaitUntil("the node has left", func(ctx context.Context) error {
				response, err := admin.ListNodes(ctx, &weirv1.ListNodesRequest{})
				if len(response.GetNodes()) == len(c.Nodes) {
					return fmt.Errorf("nodes=%v", response.Nodes)
				}
				return err
			})
			removed.LosePower()
			time.Sleep(time.Second)
		})
	})
}

func TestReplacementOfAFailedNodeMissesNoAppend(t *testing.T) {
	t.Parallel()
	const repairAfter = 5 * time.Second
	options := virtual.Options{NodeCount: 4, Configure: func(settings *config.Node) {
		settings.RepairAfter = repairAfter
		settings.BacklogLimitEntries = 100
	}}
	for name, failNode := range map[string]func(*virtual.Node){
		"power loss": (*virtual.Node).LosePower,
		"hung disk":  func(node *virtual.Node) { node.Disk.SetSpeed(disk.Speed{SyncLatency: time.Hour}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
				load := loadgen.Config{Logs: 4, Rate: 1000, Zipf: 0.8, RecordBytes: 256, Duration: 12 * time.Second, Verify: true}
				requireNoMiss(t, c, load, func() {
					victim := c.FindLeader(load.FormatLogName(0))
					failNode(victim)
					time.Sleep(2 * repairAfter)
					response, err := c.ListOthers(victim)[0].Admin.ListLogs(t.Context(), &weirv1.ListLogsRequest{})
					require.NoError(t, err)
					require.Len(t, response.Logs, load.Logs)
					for _, log := range response.Logs {
						assert.Len(t, log.Nodes, 3)
						assert.NotContains(t, log.Nodes, victim.Name)
					}
				})
			})
		})
	}
}
