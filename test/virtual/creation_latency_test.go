package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// measureSlowestCreation creates logs through the first node, one at a time.
func measureSlowestCreation(t *testing.T, c *Cluster) (maxDuration time.Duration) {
	for index := range 12 {
		startTime := time.Now()
		_, err := c.Nodes[0].Admin.CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{fmt.Sprint("merchant-", index)}})
		require.NoError(t, err)
		maxDuration = max(maxDuration, time.Since(startTime))
	}
	return maxDuration
}

func TestNewLogWhoseFirstVoterStartsEarliestWaitsForNoCampaignInterval(t *testing.T) {
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.Nodes[0].Disk.SetSpeed(disk.Speed{SyncLatency: time.Millisecond})
		for _, node := range c.Nodes[1:] {
			node.Disk.SetSpeed(disk.Speed{SyncLatency: 4 * time.Millisecond})
		}
		require.Less(t, measureSlowestCreation(t, c), 60*time.Millisecond)
	})
}

func TestCreationDoesNotWaitForTheDiskOfACallingNodeWithoutAReplica(t *testing.T) {
	Run(t, Options{NodeCount: 4}, func(t *testing.T, c *Cluster) {
		const syncLatency = 150 * time.Millisecond
		_, err := c.Admin().DrainNode(t.Context(), &weirv1.DrainNodeRequest{Node: c.Nodes[0].Name})
		require.NoError(t, err)
		c.Nodes[0].Disk.SetSpeed(disk.Speed{SyncLatency: syncLatency})
		require.Less(t, measureSlowestCreation(t, c), syncLatency)
	})
}
