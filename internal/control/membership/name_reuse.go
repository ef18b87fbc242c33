package membership

import (
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

// CheckNameReuse fails if the data directory of joiner was removed from the cluster under each of formerDiskIDs, and
// another machine has its name. No log needs that directory, so it must not replace an owner that misses a call.
// An owner with the address of joiner was a start of the same node without its data volume.
func CheckNameReuse(state *catalog.State, joiner *catalog.Node, formerDiskIDs []string) error {
	isMember := func(diskID string) bool { return state.NodeByDisk(diskID) != nil }
	owner := state.NodeByName(joiner.Name)
	if owner == nil || owner.Address == joiner.Address || len(formerDiskIDs) == 0 ||
		isMember(joiner.DiskID) || slices.ContainsFunc(formerDiskIDs, isMember) {
		return nil
	}
	return fmt.Errorf("node name %q %w: this data directory was removed from the cluster, and the node at %s has its name; "+
		"decommission that node, or erase this directory", joiner.Name, catalog.ErrAlreadyExists, owner.Address)
}
