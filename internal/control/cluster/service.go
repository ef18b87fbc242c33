package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/membership"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/archive"
)

// service implements the node-to-node protocol.
type service struct {
	clusterv1.UnimplementedClusterServiceServer
	cluster *Cluster
}

// ConvertError returns err in the form that a gRPC handler should return. Errors that already have a gRPC
// status pass unchanged.
func ConvertError(err error) error {
	code := weirv1.ErrorCode_ERROR_CODE_INTERNAL
	switch _, hasStatus := status.FromError(err); {
	case hasStatus:
		return err
	case errors.Is(err, catalog.ErrLogNotFound), errors.Is(err, catalog.ErrNodeNotFound),
		errors.Is(err, catalog.ErrTokenNotFound), errors.Is(err, archive.ErrNotFound):
		code = weirv1.ErrorCode_ERROR_CODE_NOT_FOUND
	case errors.Is(err, catalog.ErrAlreadyExists):
		code = weirv1.ErrorCode_ERROR_CODE_ALREADY_EXISTS
	case errors.Is(err, catalog.ErrInvalidArgument):
		code = weirv1.ErrorCode_ERROR_CODE_INVALID
	case errors.Is(err, catalog.ErrPrecondition):
		code = weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION
	case errors.Is(err, ErrUnavailable):
		code = weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		code = weirv1.ErrorCode_ERROR_CODE_TIMEOUT
	}
	return weirv1.Errorf(code, "%v", err)
}

// convertLeaderError is ConvertError that passes a leader hint on.
func convertLeaderError(err error) error {
	notLeader, ok := errors.AsType[*node.NotLeaderError](err)
	if !ok {
		return ConvertError(err)
	}
	detailed, err := status.New(codes.Unavailable, "not the catalog's leader").
		WithDetails(&clusterv1.NotLeader{LeaderNodeId: uint32(notLeader.Leader)})
	if err != nil {
		return err
	}
	return detailed.Err()
}

// getSession returns the running session if it is the request's recipient.
func (v *service) getSession(recipient *clusterv1.Recipient) (*session, error) {
	s := v.cluster.session.Load()
	switch {
	case s == nil:
		return nil, status.Errorf(codes.Unavailable, "node %s is starting or has not joined a cluster",
			v.cluster.Name())
	case recipient.GetClusterId() != s.identity.ClusterID:
		return nil, status.Errorf(codes.FailedPrecondition, "node %s belongs to cluster %s, not %q",
			s.Name(), s.identity.ClusterID, recipient.GetClusterId())
	case recipient.GetNodeId() != 0 && ids.NodeID(recipient.GetNodeId()) != s.identity.NodeID:
		return nil, status.Errorf(codes.FailedPrecondition, "node %s has ID %d, not %d",
			s.Name(), s.identity.NodeID, recipient.GetNodeId())
	}
	return s, nil
}

func (v *service) Identify(context.Context, *clusterv1.IdentifyRequest) (*clusterv1.IdentifyResponse, error) {
	self := v.cluster.member.Identity()
	return &clusterv1.IdentifyResponse{
		ClusterId: self.ClusterID, NodeId: uint32(self.NodeID), Name: self.Name, DiskId: self.DiskID,
		MaxClusterVersion: uint32(ids.MaxClusterVersion), SuspectsNewReplicas: v.cluster.suspectsNewReplicas.Load(),
		Address: v.cluster.config.Address, LacksDiskRoom: v.cluster.lacksDiskRoom(),
	}, nil
}

func (v *service) Join(ctx context.Context, request *clusterv1.JoinRequest) (*clusterv1.JoinResponse, error) {
	c := v.cluster
	joiner := catalog.Node{
		ID: ids.NodeID(request.NodeId), DiskID: request.DiskId, Name: request.Name, Zone: request.Zone,
		Address: request.Address, PeerAddress: request.PeerAddress, HTTPAddress: request.HttpAddress,
		MemoryLimitBytes: request.MemoryLimitBytes, KafkaAddress: request.KafkaAddress,
	}
	if err := validateJoiner(joiner); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	state := c.Catalog()
	if state.ClusterID == "" || c.NodeID() == 0 {
		return nil, ConvertError(fmt.Errorf("%w: node %s has not joined a cluster", ErrUnavailable, c.Name()))
	}
	if request.ClusterId != "" && request.ClusterId != state.ClusterID {
		return nil, status.Errorf(codes.FailedPrecondition, "node %s belongs to cluster %s, not %q",
			c.Name(), state.ClusterID, request.ClusterId)
	}
	if recorded := state.Node(joiner.ID); recorded != nil && recorded.DiskID == joiner.DiskID &&
		!membership.HasSameAttributes(recorded, &joiner) {
		if err := c.member.CheckAbsent(ctx, recorded, joiner.Address); err != nil {
			return nil, ConvertError(err)
		}
		c.announcedNodes.Store(joiner.ID, announcement{joiner, time.Now()})
		c.catalog.ReportLocalEvent()
	}
	// Any node could admit the joiner, but on the leader concurrent joins queue instead of conflicting.
	if leader, err := c.dialNode(ids.NodeID(c.LeaderHint.Load())); err == nil && !request.Forwarded && !c.leadsCatalog() {
		// A node of another cluster may have the leader's address by now.
		request.Forwarded = true
		request.ClusterId = state.ClusterID
		return leader.Join(ctx, request)
	}
	response, err := c.member.AdmitNode(ctx, joiner, request)
	return response, ConvertError(err)
}

func validateJoiner(joiner catalog.Node) error {
	_, _, addressErr := net.SplitHostPort(joiner.Address)
	_, _, peerAddressErr := net.SplitHostPort(joiner.PeerAddress)
	return errors.Join(validateNames(joiner.Name, joiner.Zone), catalog.ValidateName("disk", joiner.DiskID), addressErr,
		peerAddressErr)
}

func (v *service) FetchCatalog(
	ctx context.Context, request *clusterv1.FetchCatalogRequest,
) (*clusterv1.FetchCatalogResponse, error) {
	s, err := v.getSession(request.Recipient)
	base := catalog.Position{HistoryID: request.Recipient.GetCatalogHistoryId(), Version: request.Version}
	if state := v.cluster.findPreUpgradeState(request); state != nil && state.Position().IsAfter(base) {
		return &clusterv1.FetchCatalogResponse{State: state.Encode()}, nil
	}
	// A starting node has a copy too, by which another starting node can tell that its own is old.
	if state := v.cluster.Catalog(); err != nil && request.Mode == clusterv1.FetchCatalogRequest_MODE_UNSPECIFIED &&
		request.Recipient.GetClusterId() == state.ClusterID && state.Position().IsAfter(base) {
		return v.cluster.catalog.AnswerFetch(request), nil
	}
	if v.cluster.Catalog().ClusterID == "" && request.Recipient.GetNodeId() == 0 {
		return nil, status.Errorf(codes.NotFound, "node %s has no copy of the catalog", v.cluster.Name())
	}
	if err != nil {
		return nil, err
	}
	hasChanges := func() bool { return s.Catalog().Position().IsAfter(base) }
	switch {
	case base.HistoryID > s.Catalog().HistoryID():
		return nil, ConvertError(catalogsync.ErrOtherHistory)
	case request.Mode == clusterv1.FetchCatalogRequest_MODE_SETTINGS_CHECK && s.catalog.LacksReplacedSettings():
		return nil, status.Errorf(codes.Unavailable, "node %s has yet to carry over the settings of a replaced catalog", s.Name())
	case request.Mode == clusterv1.FetchCatalogRequest_MODE_LINEARIZABLE:
		if err := s.readCatalogLog(ctx); err != nil {
			return nil, convertLeaderError(err)
		}
	case s.leadsCatalog(), request.Mode == clusterv1.FetchCatalogRequest_MODE_RELAY && s.canRelay():
		ctx, cancel := context.WithTimeout(ctx, catalogsync.LongPollDuration)
		defer cancel()
		_ = s.catalog.Changed.WaitUntil(ctx, hasChanges) // After a timeout the response is empty.
	case !hasChanges():
		return nil, convertLeaderError(&node.NotLeaderError{Leader: s.node.Leader(ids.CatalogLog)})
	}
	changes := s.catalog.AnswerFetch(request)
	changes.LeaderNodeId = cmp.Or(uint32(s.node.Leader(ids.CatalogLog)), s.LeaderHint.Load())
	s.metrics.catalogSentBytes.Add(float64(changes.SizeVT()))
	return changes, nil
}

// FetchCatalogPage needs no session, because a starting node answers FetchCatalog too.
func (v *service) FetchCatalogPage(
	_ context.Context, request *clusterv1.FetchCatalogPageRequest,
) (*clusterv1.FetchCatalogPageResponse, error) {
	c := v.cluster
	if clusterID := request.Recipient.GetClusterId(); clusterID != c.Catalog().ClusterID {
		return nil, status.Errorf(codes.NotFound, "node %s has no catalog of cluster %q", c.Name(), clusterID)
	}
	page, err := c.catalog.ReadPage(request)
	c.metrics.catalogSentBytes.Add(float64(len(page.GetData())))
	return page, err
}

func (v *service) ProposeDelta(
	ctx context.Context, request *clusterv1.ProposeDeltaRequest,
) (*clusterv1.ProposeDeltaResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	// A committed delta that cannot be decoded would stop the catalog for good.
	delta, err := catalog.DecodeDelta(request.Delta)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	base := catalog.Position{HistoryID: request.Recipient.GetCatalogHistoryId(), Version: request.ExpectedVersion}
	response := &clusterv1.ProposeDeltaResponse{}
	if request.Condition == nil {
		response.Committed, err = s.commitOnVersion(ctx, base, request.Delta)
		return response, convertLeaderError(err)
	}
	response.Committed, err = s.commitProposal(ctx, base, delta, len(request.Delta), request.Condition)
	if response.Committed {
		response.Changes = s.catalog.GetChanges(base)
	}
	return response, convertLeaderError(err)
}

func (v *service) WaitForVersion(
	ctx context.Context, request *clusterv1.WaitForVersionRequest,
) (*clusterv1.WaitForVersionResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	timeout := relayTimeout
	if request.IsAmongFew {
		timeout = briefRelayTimeout
	}
	relayCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	expected := catalog.Position{HistoryID: request.Recipient.GetCatalogHistoryId(), Version: request.Version}
	if s.catalog.Changed.WaitUntil(relayCtx, func() bool { return !expected.IsAfter(s.Catalog().Position()) }) != nil {
		_, _ = s.SyncCatalog(ctx) // If it fails, a relay may still deliver the version.
	}
	deletedLog := ids.LogID(request.DeletedLogId)
	if deletedLog != 0 && s.waitForDeletionMark(ctx, deletedLog, expected) {
		return &clusterv1.WaitForVersionResponse{ReplicaEnd: s.findReplicaEnd(deletedLog)}, nil
	}
	state, err := s.waitForPosition(ctx, expected)
	if err == nil && request.FirstLogId != 0 {
		err = s.waitForLeaders(ctx, state, ids.LogID(request.FirstLogId))
	}
	return &clusterv1.WaitForVersionResponse{ReplicaEnd: s.findReplicaEnd(deletedLog)}, ConvertError(err)
}

func (v *service) ReconcileLeaders(
	ctx context.Context, request *clusterv1.ReconcileLeadersRequest,
) (*clusterv1.ReconcileLeadersResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	historyID := s.Catalog().HistoryID()
	if request.Recipient.GetCatalogHistoryId() != historyID {
		return &clusterv1.ReconcileLeadersResponse{CatalogHistoryId: historyID, MaxClusterVersion: uint32(ids.MaxClusterVersion)}, nil
	}
	response := s.reconcileLeaders(ctx, catalog.Position{HistoryID: historyID, Version: request.Version}, request.BaseReportId)
	response.CatalogHistoryId = historyID
	response.PeerSuspicionNanos = s.listPeerSuspicions(request.BaseReportId == 0)
	s.lastReport.OmitUnchanged(request.BaseReportId, response)
	return response, nil
}

func (v *service) TransferLeaders(
	_ context.Context, request *clusterv1.TransferLeadersRequest,
) (*clusterv1.TransferLeadersResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	for _, transfer := range request.Transfers {
		// A log that has another leader by now is left as it is; the caller sees the outcome in its next report.
		_ = s.node.TransferLeadership(ids.LogID(transfer.LogId), ids.NodeID(transfer.NodeId))
	}
	return &clusterv1.TransferLeadersResponse{}, nil
}

func (v *service) PrepareRecovery(
	_ context.Context, request *clusterv1.PrepareRecoveryRequest,
) (*clusterv1.PrepareRecoveryResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	err = s.node.SaveRecoveryNonce(ids.LogID(request.LogId), ids.ReplicaID(request.ReplicaId), request.Nonce)
	return &clusterv1.PrepareRecoveryResponse{}, ConvertError(err)
}

func (v *service) ForceSoleVoter(
	ctx context.Context, request *clusterv1.ForceSoleVoterRequest,
) (*clusterv1.ForceSoleVoterResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	if err := s.checkForceRequest(request); err != nil {
		return nil, ConvertError(err)
	}
	return &clusterv1.ForceSoleVoterResponse{}, ConvertError(s.forceSoleVoter(ctx, ids.LogID(request.LogId)))
}

func (v *service) FindStoredOffset(
	ctx context.Context, request *clusterv1.FindStoredOffsetRequest,
) (*clusterv1.FindStoredOffsetResponse, error) {
	if request.AcceptRestore {
		v.cluster.AcceptRestore()
	}
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	if s.reconciled.Load() == nil && ids.LogID(request.LogId) != ids.CatalogLog {
		return nil, status.Errorf(codes.Unavailable, "node %s has not started its replicas", s.Name())
	}
	response, err := s.reportRecords(ctx, request)
	return response, ConvertError(err)
}
