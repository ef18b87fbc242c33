package client

// A delay of a node with thousands of clients makes all of them probe, poll and reconnect at once, which costs far more
// than their appends and so prolongs the delay. See journal/many-publishers.md.

import (
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// manyClientsFactor replaces busyFactor, and multiplies refreshInterval. A change of path still meets the default timeout.
const manyClientsFactor = 6

func (c *Client) recordManyClients() {
	c.manyClientsExpiry.Store(int64(c.getTime() + 2*weirv1.IdleHeartbeatInterval))
}

// hasManyClients reports whether any node has recently set AppendStreamResponse.has_many_clients.
func (c *Client) hasManyClients() bool {
	return c.getTime() < time.Duration(c.manyClientsExpiry.Load())
}
