package admin

import (
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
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

// addSuspendedRetention reports the logs with a retention that an upgraded node leads below ids.ClusterVersion4. A rolling
// upgrade waits for a healthy status, so that is a warning only while a node is unreachable. It follows addNode.
func (b *statusBuilder) addSuspendedRetention(ranked []rankedLog) {
	if b.state.ClusterVersion() >= ids.ClusterVersion4 {
		return
	}
	var suspended logList
	for _, entry := range ranked {
		log, leader := entry.view.log, b.nodes[ids.ReplicaID(entry.view.leader.GetReplicaId()).Node()]
		hasRetention := log.Settings.RetentionBytes != 0 || log.Settings.RetentionAge != 0
		if hasRetention && ids.ClusterVersion(leader.GetMaxClusterVersion()) >= ids.ClusterVersion4 {
			suspended.add(entry.view)
		}
	}
	severity := severityInfo
	if slices.ContainsFunc(b.response.Nodes, func(status *weirv1.NodeStatus) bool { return !status.Reachable }) {
		severity = severityWarning
	}
	b.addLogProblem(severity, "retention", suspended, "remove no records until cluster version 4, and can fill their disks; "+
		"upgrade the remaining nodes, and decommission a lost one or start it with an empty data directory")
}
