package bounds

import (
	"testing"
	"time"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// Slower group commits close the disk scheduler's window, but the checkpoints must still return credit in time.
func TestSlowerFsyncsMissNoAppendUnderASmallBacklogLimit(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Configure: func(settings *config.Node) { settings.BacklogLimitEntries = 100 }}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.Client = c.NewClient("publisher", client.WithoutRetries())
		load := loadgen.Config{Logs: 6, Rate: 2400, RecordBytes: 1024, Duration: 3 * time.Second}
		requireNoMiss(t, c, load, func() {
			for _, node := range c.Nodes {
				node.Disk.SetSpeed(disk.Speed{SyncLatency: 10 * time.Millisecond})
			}
		})
	})
}
