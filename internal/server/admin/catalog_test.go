package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

func TestCatalogIsTrimmedAndNewVotersContinueFromTheirCopies(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		const logCount = 80
		c := startCluster(t, 3, time.Hour)
		for index := range logCount {
			c.createLogs(3, fmt.Sprint("log-", index))
		}
		c.waitUntil(func(t *assert.CollectT) { require.Positive(t, c.describeLog(catalog.CatalogLogName).FirstOffset) })
		c.addNode().start()
		c.addNode().start()
		c.waitUntilHealthy()
		// The voters that never had the trimmed deltas form a majority with one that did.
		c.nodes[0].stop()
		c.nodes[1].stop()
		c.createLogs(3, "later")
		require.Len(t, c.nodes[4].member.Catalog().Logs(), logCount+1)
		c.nodes[0].start()
		c.nodes[1].start()
		c.waitUntilHealthy()
	})
}

func TestCatalogReachesNodesWhoseRelayHasStopped(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := startCluster(t, 20, time.Hour)
		for _, name := range []string{"through-the-relay", "around-the-relay"} {
			_, err := c.nodes[1].admin.CreateLogs(t.Context(), &weirv1.CreateLogsRequest{
				Names: []string{name}, IfAbsent: true,
			})
			require.NoError(t, err)
			time.Sleep(100 * time.Millisecond) // The call waits only for the log's own nodes.
			for _, n := range c.nodes {
				require.True(t, n.member == nil || n.member.Catalog().LogByName(name) != nil, "node=%s log=%s",
					n.config.Name, name)
			}
			c.nodes[0].stop() // The founder has the lowest ID, so it relays to the last four nodes.
		}
	})
}
