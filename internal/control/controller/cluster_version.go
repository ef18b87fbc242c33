package controller

import (
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// planClusterVersion raises the cluster version to the highest that every node reports in this round. An earlier
// report does not count, because the node may have been downgraded since. A replaced node ID never runs again.
func (r *round) planClusterVersion(reports Reports) {
	supported := ids.MaxClusterVersion
	for _, node := range r.nodes {
		if node.State != catalog.NodeReplaced {
			supported = min(supported, ids.ClusterVersion(reports[node.ID].GetMaxClusterVersion()))
		}
	}
	if supported > r.state.ClusterVersion() {
		r.plan.Delta.ClusterVersion = supported
	}
}
