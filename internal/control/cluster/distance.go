package cluster

import (
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// connectionRoundTrips is what a call takes on a new connection: TCP, TLS, HTTP/2 and the call itself.
const connectionRoundTrips = 4

// ExtendTimeout adds the time that a call to the farthest node spends in the network, even on a new connection.
func (c *Cluster) ExtendTimeout(timeout time.Duration) time.Duration {
	return timeout + connectionRoundTrips*c.GetDistance()
}

// GetDistance returns the round trip to the farthest node that this one has called.
func (c *Cluster) GetDistance() time.Duration {
	if c.config.GetDistance == nil {
		return 0
	}
	return c.config.GetDistance()
}

// getZone implements node.Config.GetZone.
func (c *Cluster) getZone(id ids.NodeID) string {
	if member := c.Catalog().Node(id); member != nil {
		return member.Zone
	}
	return ""
}
