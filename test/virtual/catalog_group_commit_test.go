package virtual

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestConcurrentCreationsShareTheSyncsOfTheCatalog(t *testing.T) {
	const creationCount, syncLatency = 64, 20 * time.Millisecond
	for name, callerCount := range map[string]int{"one node": 1, "all nodes": 5} {
		t.Run(name, func(t *testing.T) {
			Run(t, Options{NodeCount: 5}, func(t *testing.T, c *Cluster) {
				for _, node := range c.Nodes {
					node.Disk.SetSpeed(disk.Speed{SyncLatency: syncLatency})
				}
				startTime := time.Now()
				var calls sync.WaitGroup
				for index := range creationCount {
					calls.Go(func() {
						request := &weirv1.CreateLogsRequest{Names: []string{fmt.Sprint("merchant-", index)}}
						_, err := c.Nodes[index%callerCount].Admin.CreateLogs(t.Context(), request)
						assert.NoError(t, err)
					})
				}
				calls.Wait()
				require.Less(t, time.Since(startTime), creationCount*syncLatency/2)
				listing, err := c.Admin().ListLogs(t.Context(), &weirv1.ListLogsRequest{})
				require.NoError(t, err)
				require.Len(t, listing.Logs, creationCount)
			})
		})
	}
}
