package reconciler

// This file passes the versions of the catalog that concern no existing replica of this node, which in a large cluster are
// nearly all, without visiting those replicas.

import (
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/node"
)

// isSettledAt reports whether a reconciliation of state that has just succeeded has left nothing to do.
func (r *reconciler) isSettledAt(state *catalog.State) bool {
	return r.reconciled == state && r.hasRemovedOrphans && !r.isMoveDeferred && !r.IsOutdated(state) &&
		r.replicaHistoryID == state.HistoryID() && len(r.Node.HostedReplicas()) == len(r.started)
}

// adoptUnrelatedChanges advances r.reconciled, which must be settled, to state if that at most adds new logs to this node.
func (r *reconciler) adoptUnrelatedChanges(state *catalog.State) bool {
	created, isOtherwiseSame := state.ListCreatedLogsOn(r.Identity.NodeID, r.reconciled)
	if !isOtherwiseSame || state.HasForcedOperationSince(r.reconciled) || r.saveCatalog(state) != nil {
		return false
	}
	r.updatePeers(state)
	r.recordSavedPosition()
	if r.startReplicas(created, state, nil, false) != nil {
		return false
	}
	r.reconciled = r.saved
	r.OnReconciled(r.saved, state)
	return true
}

func (r *reconciler) recordSavedPosition() {
	if r.savedPosition != r.recordedPosition {
		r.Node.RecordCatalogPosition(node.CatalogPosition(r.savedPosition))
		r.recordedPosition = r.savedPosition
	}
}
