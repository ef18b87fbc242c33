package migrate

import (
	"errors"
	"fmt"
	"strings"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// ErrOlderRelease means that this program cannot run beside a node that it has found.
var ErrOlderRelease = errors.New("this release cannot run in a cluster with v0.1.0 or v0.2.0")

// CheckMembers returns ErrOlderRelease if the cluster of state must stop for its upgrade, and one of identities, the
// answers at its nodes' addresses, is from an older program.
func CheckMembers(state *catalog.State, identities map[ids.NodeID]*clusterv1.IdentifyResponse) error {
	var names []string
	for _, node := range state.Nodes() {
		identity := identities[node.ID]
		if identity.GetDiskId() == node.DiskID && ids.ClusterVersion(identity.GetMaxClusterVersion()) < state.GetMigratedVersion() {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the cluster version is %d, and an older release runs on %s. Stop all nodes, and then start "+
		"each with this release. To upgrade without a stop, first upgrade every node to v0.3.0",
		ErrOlderRelease, state.ClusterVersion(), strings.Join(names, ", "))
}

// CheckJoinTarget returns ErrOlderRelease if target, the node at a join address, is a member that runs v0.1.0 or v0.2.0.
func CheckJoinTarget(target *clusterv1.IdentifyResponse) error {
	if target.ClusterId == "" || ids.ClusterVersion(target.MaxClusterVersion) >= ids.MinRollingVersion {
		return nil
	}
	return fmt.Errorf("%w, which node %s runs. Upgrade its cluster first", ErrOlderRelease, target.Name)
}
