package cluster

import (
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/node"
)

// LowDiskBytes is the free space below which a node is reported, and receives no more replicas.
const LowDiskBytes = 256 << 20

// computeDiskRoom returns how many more bytes of replicas a node can take.
func computeDiskRoom(local *node.Health) uint64 {
	if local.Cause == health.CauseDiskSpace {
		return 0
	}
	return max(local.DiskFreeBytes, LowDiskBytes) - LowDiskBytes
}

// lacksDiskRoom reports whether the node runs, and should get no replica of a new log.
func (c *Cluster) lacksDiskRoom() bool {
	s := c.session.Load()
	return s != nil && computeDiskRoom(new(s.node.Health())) == 0
}
