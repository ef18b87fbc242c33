package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// A follower that receives the catalog late drops the first messages of a new log's leader.
func TestNewLogAcceptsAppendsWhenItsOnlyAnsweringFollowerDies(t *testing.T) {
	t.Parallel()
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		controller := c.FindLeader("_catalog")
		others := c.ListOthers(controller)
		leader, lateFollower := others[0], others[1]
		c.Network.SetLink(controller.Name, lateFollower.Name, network.Conditions{Delay: 10 * time.Millisecond})
		publisher := c.NewClient("publisher", client.WithoutRetries())
		c.CreateLogs(3, "payments")
		_, err := publisher.Append(t.Context(), "payments", client.Record{})
		require.NoError(t, err)
		require.Same(t, leader, c.FindLeader("payments"))

		controller.Kill()
		time.Sleep(time.Millisecond)
		_, err = publisher.Append(t.Context(), "payments", client.Record{})
		require.NoError(t, err)
	})
}
