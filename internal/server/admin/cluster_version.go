package admin

import (
	"github.com/saltmarsh/weir/internal/ids"
)

// addClusterVersion reports the cluster version and each node that keeps it from rising. It follows addNode.
func (b *statusBuilder) addClusterVersion() {
	current := b.state.ClusterVersion()
	b.response.ClusterVersion = uint32(current)
	if current == ids.MaxClusterVersion {
		return
	}
	for _, status := range b.response.Nodes {
		name := status.Node.Name
		if !status.Reachable {
			b.addProblem(severityInfo, "upgrade", name, logList{},
				"the cluster version stays at %d until %s answers or is decommissioned", current, name)
			continue
		}
		supported := ids.DecodeClusterVersion(status.MaxClusterVersion)
		status.MaxClusterVersion = uint32(supported)
		if supported <= current {
			b.addProblem(severityInfo, "upgrade", name, logList{},
				"the cluster version stays at %d until %s is upgraded", current, name)
		}
	}
}
