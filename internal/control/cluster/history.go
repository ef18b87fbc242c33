package cluster

// This file keeps apart the catalog histories that a forced recovery creates, and ends the replaced one.

import (
	"context"
	"slices"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

// checkCatalogReplica fails if the local replica of the catalog is not that of state, as when a node has adopted
// another history and has not stopped the replica yet.
func (s *session) checkCatalogReplica(state *catalog.State) error {
	if s.node.FindReplicaID(ids.CatalogLog) != state.Log(ids.CatalogLog).ReplicaOn(s.identity.NodeID) {
		return &node.NotLeaderError{}
	}
	return nil
}

// beginLeadership appends the delta that must precede all others of this leader, if state, which has every committed
// one, lacks it: the rise of a migrated cluster's version, and the record of a forced recovery. It reports whether the
// catalog's log has grown.
func (s *session) beginLeadership(ctx context.Context, state *catalog.State) (bool, error) {
	if err := s.checkCatalogReplica(state); err != nil {
		return false, err
	}
	recovery, err := s.findUnrecordedRecovery(ctx, state)
	delta := catalog.Delta{ClusterVersion: state.GetMigratedVersion(), CatalogRecovery: recovery}
	if err != nil || delta.IsEmpty() {
		return false, err
	}
	_, err = s.appendDeltas(ctx, state.Position(), delta.Encode())
	return true, err
}

// findUnrecordedRecovery returns nil unless the local replica was forced to be the catalog's only voter, and state does
// not say so. The Raft term is the evidence, so a crash cannot skip the record.
func (s *session) findUnrecordedRecovery(ctx context.Context, state *catalog.State) (*catalog.Recovery, error) {
	term, err := s.node.FindForcedTerm(ctx, ids.CatalogLog)
	if err != nil || term == 0 {
		return nil, err
	}
	log := state.Log(ids.CatalogLog)
	recovery := catalog.Recovery{Offset: state.Version, Survivor: log.ReplicaOn(s.identity.NodeID), Term: term}
	// A restored replica can reach the term of a recorded recovery once more.
	replacedID := s.replacedHistoryID.Load()
	if isRecoveryRecorded(log, recovery) && (replacedID == nil || *replacedID != state.HistoryID()) {
		return nil, nil
	}
	recovery.Nonce = state.GenerateRecoveryNonce()
	return &recovery, nil
}

// isRecoveryRecorded reports whether log, the catalog's own, explains why recovery.Survivor is the only voter in the
// forced term recovery.Term. A replica that remains after a move has inherited that term from the last recovery.
func isRecoveryRecorded(log *catalog.Log, recovery catalog.Recovery) bool {
	isSoleVoter := slices.Equal(log.Voters, []ids.ReplicaID{recovery.Survivor})
	// A recovery at cluster version 1 has no record.
	if isSoleVoter && len(log.Recoveries) == 0 {
		return raft.IsSameTermGeneration(log.ShrinkTerm, recovery.Term)
	}
	for index, recorded := range log.Recoveries {
		isSuccessor := isSoleVoter && index == len(log.Recoveries)-1
		if (recorded.Survivor == recovery.Survivor || isSuccessor) && raft.IsSameTermGeneration(recorded.Term, recovery.Term) {
			return true
		}
	}
	return false
}

// exchangeCatalogs makes this node and the one of client, which follows the history otherID, both follow the later one.
func (s *session) exchangeCatalogs(ctx context.Context, client catalogsync.NodeClient, otherID uint64) error {
	state := s.Catalog()
	if otherID > state.HistoryID() {
		return s.FetchChanges(ctx, client, clusterv1.FetchCatalogRequest_MODE_UNSPECIFIED)
	}
	request := &clusterv1.InstallCatalogRequest{Recipient: client.Recipient}
	if catalogsync.IsSentInPages(state) {
		request.SourceAddress = s.config.Address
	} else {
		request.State = state.Encode()
	}
	_, err := client.InstallCatalog(ctx, request)
	return err
}

// findPreUpgradeState returns the last catalog of an earlier cluster version if the sender of request cannot decode
// the current one, or else nil. That catalog tells the sender that it was removed, because the version has risen
// without it. It is an unchanged state of the history, so the sender may pass it on.
func (c *Cluster) findPreUpgradeState(request *clusterv1.FetchCatalogRequest) *catalog.State {
	supported := ids.ClusterVersion(request.MaxClusterVersion)
	if supported >= c.ClusterVersion() || request.Mode == clusterv1.FetchCatalogRequest_MODE_LINEARIZABLE {
		return nil
	}
	state, err := c.durableCopy.LoadPreUpgradeState()
	if err != nil || state.ClusterID != request.Recipient.GetClusterId() {
		return nil
	}
	return state
}

func (v *service) InstallCatalog(
	ctx context.Context, request *clusterv1.InstallCatalogRequest,
) (*clusterv1.InstallCatalogResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	if request.SourceAddress != "" {
		err = s.fetchFromAddress(ctx, request.SourceAddress)
	} else {
		err = s.catalog.ApplyChanges(catalog.Position{}, &clusterv1.FetchCatalogResponse{State: request.State})
	}
	return &clusterv1.InstallCatalogResponse{}, ConvertError(err)
}
