package virtual_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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
