package node

import (
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// inheritStore moves the store of a former node ID to storeDirectory, unless that exists. A store holds only
// committed records, so a new replica continues from its last frame that verifies, as after an interrupted snapshot.
func (n *Node) inheritStore(storeDirectory string) error {
	directory, err := datadir.InheritStore(n.fileSystem, storeDirectory, n.config.FormerDirectories)
	if directory != "" {
		n.config.Logger.Info("keeping the stored records of the former node ID", "directory", directory)
	}
	return err
}

// scrubInheritedReplicas verifies each replica once it votes, and repairs it. Opening a store does not read its
// sealed segments. It ends after RemoveOrphans, when no further replica can inherit files.
func (n *Node) scrubInheritedReplicas() {
	isScrubbed := map[ids.LogID]bool{}
	for isLast := false; !isLast && timer.Wait(n.ctx, progressInterval); {
		isLast = n.hasRemovedOrphans.Load()
		for _, status := range n.ReplicaStatuses() {
			if !isScrubbed[status.Log] && status.Configuration.IsVoter(status.ID) {
				n.scrubReplica(status.Log, iosched.Snapshot)
				isScrubbed[status.Log] = true
			}
		}
	}
}
