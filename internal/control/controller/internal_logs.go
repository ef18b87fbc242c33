package controller

import "github.com/saltmarsh/weir/internal/control/catalog"

// GrowInternalLogs returns changed copies of the internal logs of state for a cluster that grows to nodeCount nodes. It
// omits a log whose replica count an operator has set to another than the catalog's.
func GrowInternalLogs(state *catalog.State, nodeCount int) (logs []catalog.Log) {
	formerCount, replicaCount := CatalogReplicaCount(state.CountStayingNodes()), CatalogReplicaCount(nodeCount)
	if replicaCount <= formerCount {
		return nil
	}
	for _, log := range state.Logs() {
		if catalog.IsInternalLog(log.Name) && !log.Deleting && log.ReplicaCount == formerCount {
			changed := *log
			changed.ReplicaCount = replicaCount
			logs = append(logs, changed)
		}
	}
	return logs
}
