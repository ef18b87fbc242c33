package admin

import (
	"github.com/saltmarsh/weir/internal/ids"
)

// addClusterVersion reports the cluster version, each node that keeps it from rising, and each that cannot run at it. It
// follows addNode.
func (b *statusBuilder) addClusterVersion() {
	current := b.state.ClusterVersion()
	b.response.ClusterVersion = uint32(current)
	for _, status := range b.response.Nodes {
		name := status.Node.Name
		supported := ids.ClusterVersion(status.MaxClusterVersion)
		switch {
		case status.Reachable && supported < current.GetRequiredSupport():
			b.addProblem(severityWarning, "upgrade", name, logList{},
				"%s runs an older release, which the other nodes refuse; stop it and upgrade it", name)
		case current == ids.MaxClusterVersion:
		case !status.Reachable:
			b.addProblem(severityInfo, "upgrade", name, logList{},
				"the cluster version stays at %d until %s answers or is decommissioned", current, name)
		case supported <= current:
			b.addProblem(severityInfo, "upgrade", name, logList{},
				"the cluster version stays at %d until %s is upgraded", current, name)
		}
	}
}
