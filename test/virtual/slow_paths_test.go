package virtual_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// If connections share a limited ingress fairly, only the busiest has a queue. A delay stands for that queue here,
// because a rate at which the others stay fast would take megabytes of records per second.
func TestLeaderIsReplacedIfOnlyItsClientsAreSlow(t *testing.T) {
	t.Parallel()
	virtual.Run(t, slowNodeOptions, func(t *testing.T, c *virtual.Cluster) {
		load := newSlowNodeLoad(5)
		load.Logs = 2
		load.Rate = 40
		outcome := runNodeFault(t, c, load, 0, func(_ *testing.T, c *virtual.Cluster, victim *virtual.Node) {
			c.Network.SetLink(virtual.ClientHost, victim.Name, network.Conditions{Delay: 120 * time.Millisecond})
		})
		assert.Less(t, outcome.after.P50Ms, 10.0, "median of the victim's logs")
		assert.True(t, outcome.isNamed, "the status names the victim")
	})
}

func TestNodeThatIsDistantFromItsStartIsHealthyUntilItSlowsDown(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{NodeCount: 3}, func(t *testing.T, c *virtual.Cluster) {
		distant := c.Nodes[2]
		fetchHealthAtDelay := func(delay time.Duration) string {
			c.Network.SetInterface(distant.Name, network.Conditions{Delay: delay}, network.Conditions{})
			distant.Start()
			time.Sleep(4 * time.Second)
			status, err := c.Admin().GetStatus(t.Context(), &weirv1.GetStatusRequest{})
			require.NoError(t, err)
			return status.Health
		}
		distant.Stop()
		assert.Equal(t, "healthy", fetchHealthAtDelay(60*time.Millisecond))
		assert.Equal(t, "degraded", fetchHealthAtDelay(90*time.Millisecond))
		distant.Stop()
		assert.Equal(t, "degraded", fetchHealthAtDelay(150*time.Millisecond), "more than a distance explains")
	})
}
