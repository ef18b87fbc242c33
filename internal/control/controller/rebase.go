package controller

import (
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// Rebase returns the changes of planned, a Plan.Delta for base, that are valid on current. They are independent, so a
// conflict drops only its own. concurrent has the deltas from base to current, or is nil if they are unknown.
func Rebase(planned catalog.Delta, base, current *catalog.State, concurrent []*catalog.Delta) (rebased catalog.Delta) {
	// A log may have left its placement and returned to it, so its current entry is not enough.
	isMoved := map[ids.LogID]bool{}
	for _, delta := range concurrent {
		for index := range delta.PutLogs {
			log := &delta.PutLogs[index]
			isMoved[log.ID] = isMoved[log.ID] || !hasSamePlacement(base.Log(log.ID), log)
		}
	}
	for _, log := range planned.PutLogs {
		entry := current.Log(log.ID)
		if entry == nil || isMoved[log.ID] || (concurrent == nil && entry != base.Log(log.ID)) {
			continue
		}
		if hasSameHosts(&log, base, current) {
			rebased.PutLogs = append(rebased.PutLogs, copyPlacement(*entry, &log))
		}
	}
	for _, id := range planned.DeleteNodes {
		if isRemovable(id, base, current) {
			rebased.DeleteNodes = append(rebased.DeleteNodes, id)
		}
	}
	if planned.ClusterVersion > current.ClusterVersion() && !hasUnreportedNode(base, current) {
		rebased.ClusterVersion = planned.ClusterVersion
	}
	return rebased
}

// hasSamePlacement compares the fields from which a move is planned. former may be nil.
func hasSamePlacement(former, log *catalog.Log) bool {
	return former != nil && slices.Equal(former.Voters, log.Voters) && slices.Equal(former.Retiring, log.Retiring) &&
		slices.Equal(former.HomeVoters, log.HomeVoters) && former.DefersHistory == log.DefersHistory &&
		former.Moving == log.Moving && former.NextGeneration == log.NextGeneration && former.ReplicaCount == log.ReplicaCount &&
		former.Deleting == log.Deleting && len(former.Recoveries) == len(log.Recoveries)
}

// copyPlacement returns entry with the fields that a move changes taken from moved.
func copyPlacement(entry catalog.Log, moved *catalog.Log) catalog.Log {
	entry.Voters = moved.Voters
	entry.Retiring = moved.Retiring
	entry.Moving = moved.Moving
	entry.HomeVoters = moved.HomeVoters
	entry.DefersHistory = moved.DefersHistory
	entry.MinVoterCount = moved.MinVoterCount
	entry.NextGeneration = moved.NextGeneration
	entry.ReplicaCount = moved.ReplicaCount
	entry.ShrinkTerm = moved.ShrinkTerm
	return entry
}

// hasSameHosts reports whether the nodes for which moved was planned have kept their states. The end of a move depends on none.
func hasSameHosts(moved *catalog.Log, base, current *catalog.State) bool {
	if !moved.Moving {
		return true
	}
	if moved.ID == ids.CatalogLog && CatalogReplicaCount(base.CountStayingNodes()) != CatalogReplicaCount(current.CountStayingNodes()) {
		return false
	}
	for replica := range moved.Replicas() {
		if getNodeState(base, replica.Node()) != getNodeState(current, replica.Node()) {
			return false
		}
	}
	return true
}

func getNodeState(state *catalog.State, id ids.NodeID) catalog.NodeState {
	if node := state.Node(id); node != nil {
		return node.State
	}
	return ""
}

// isRemovable repeats the conditions of planNodeRemovals. A forced operation may have left an archive on a node that
// is being decommissioned.
func isRemovable(id ids.NodeID, base, current *catalog.State) bool {
	state := getNodeState(current, id)
	return state == getNodeState(base, id) && len(current.LogsOn(id)) == 0 &&
		(state == catalog.NodeReplaced || !current.HasForcedOperationSince(base))
}

// hasUnreportedNode reports whether current has a node whose version planClusterVersion has not seen.
func hasUnreportedNode(base, current *catalog.State) bool {
	return slices.ContainsFunc(current.Nodes(), func(node *catalog.Node) bool {
		former := base.Node(node.ID)
		return node.State != catalog.NodeReplaced && (former == nil || former.State == catalog.NodeReplaced)
	})
}
