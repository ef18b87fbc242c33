package cluster

// This file keeps apart the catalog histories that a forced recovery creates, and ends the replaced one.

import (
	"context"
	"fmt"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

var errOtherHistory = fmt.Errorf("%w: the node follows another history of the catalog", ErrUnavailable)

// newRecipient returns the client's recipient for a request whose versions refer to the given history.
func (c nodeClient) newRecipient(historyID uint64) *clusterv1.Recipient {
	return &clusterv1.Recipient{ClusterId: c.recipient.ClusterId, NodeId: c.recipient.NodeId, CatalogHistoryId: historyID}
}

// checkCatalogReplica fails if the local replica of the catalog is not that of state, as when a node has adopted
// another history and has not stopped the replica yet.
func (s *session) checkCatalogReplica(state *catalog.State) error {
	if s.node.FindReplicaID(ids.CatalogLog) != state.Log(ids.CatalogLog).ReplicaOn(s.identity.NodeID) {
		return &node.NotLeaderError{}
	}
	return nil
}

// recordCatalogRecovery begins a new history if the local replica was forced to be the catalog's only voter and state,
// which has every committed delta, does not say so. The Raft term is the evidence, so a crash cannot skip this step.
// It reports whether the catalog's log has grown.
func (s *session) recordCatalogRecovery(ctx context.Context, state *catalog.State) (bool, error) {
	if err := s.checkCatalogReplica(state); err != nil {
		return false, err
	}
	term, err := s.node.FindForcedTerm(ctx, ids.CatalogLog)
	if err != nil || term == 0 || state.ClusterVersion() < ids.ClusterVersion2 {
		return false, err
	}
	log := state.Log(ids.CatalogLog)
	recovery := catalog.Recovery{Offset: state.Version, Survivor: log.ReplicaOn(s.identity.NodeID), Term: term}
	for _, recorded := range log.Recoveries {
		if recorded.Survivor == recovery.Survivor && raft.IsSameTermGeneration(recorded.Term, term) {
			return false, nil
		}
	}
	encoded, err := (&catalog.Delta{CatalogRecovery: &recovery}).Encode(state.ClusterVersion())
	if err != nil {
		return false, err
	}
	_, err = s.appendDelta(ctx, state.Position(), encoded)
	return true, err
}

// carryOverChanges commits what catalog.State.BuildCarryOver finds in the durable copy, before state replaces that
// copy. It returns state or a later one of the same history.
func (r *reconciler) carryOverChanges(ctx context.Context, state *catalog.State) (*catalog.State, error) {
	for r.isHistoryReplaced(state) && !new(state.BuildCarryOver(r.saved)).IsEmpty() {
		r.logger.Warn("repeating the revocations and raised limits of the catalog's replaced history")
		next, err := r.UpdateCatalog(ctx, func(newest *catalog.State) (catalog.Delta, error) {
			return newest.BuildCarryOver(r.saved), nil
		})
		if err != nil {
			return nil, err
		}
		if next.HistoryID() != state.HistoryID() {
			return nil, errOtherHistory
		}
		// next may have forced removals that state lacks.
		r.archiveReplicas(next)
		state = next
	}
	return state, nil
}

// exchangeCatalogs makes this node and the one of client, which follows the history otherID, both follow the later one.
func (s *session) exchangeCatalogs(ctx context.Context, client nodeClient, otherID uint64) error {
	state := s.Catalog()
	if otherID > state.HistoryID() {
		return s.fetchChanges(ctx, client, clusterv1.FetchCatalogRequest_MODE_UNSPECIFIED)
	}
	request := &clusterv1.InstallCatalogRequest{Recipient: client.recipient, State: state.Encode()}
	_, err := client.InstallCatalog(ctx, request)
	return err
}

func (v *service) InstallCatalog(
	_ context.Context, request *clusterv1.InstallCatalogRequest,
) (*clusterv1.InstallCatalogResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	err = s.catalog.applyChanges(catalog.Position{}, &clusterv1.FetchCatalogResponse{State: request.State})
	return &clusterv1.InstallCatalogResponse{}, ConvertError(err)
}
