package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/catalog"
	"github.com/saltmarsh/weir/internal/cluster"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/replica"
)

// Replica states that only the admin API knows.
const (
	stateUnreachable = "unreachable"
	// stateSuspect means that the replica's disk may be an old copy, so that it follows no leader.
	stateSuspect = "suspect"
)

// GetNodeStatus reports this node and its replicas.
func (s *Service) GetNodeStatus(_ context.Context, request *weirv1.GetNodeStatusRequest) (*weirv1.GetNodeStatusResponse, error) {
	local, err := s.getLocalNode()
	if err != nil {
		return nil, err
	}
	state, health := s.cluster.Catalog(), local.Health()
	status := &weirv1.NodeStatus{
		Node:      &weirv1.Node{Name: s.cluster.Name(), Id: uint32(s.cluster.NodeID())},
		Reachable: true, Version: s.Version, PacketLossPercent: uint32(health.PacketLossPercent),
		FsyncDelayMs: toMilliseconds(health.FsyncDelay), ApplyDelayMs: toMilliseconds(health.ApplyDelay), AppendP99Ms: toMilliseconds(health.AppendP99),
		BacklogBytes: health.BacklogBytes, DiskFreeBytes: health.DiskFreeBytes, WalBytes: health.WALBytes, EntryCacheBytes: health.EntryCacheBytes,
	}
	if self := state.Node(s.cluster.NodeID()); self != nil {
		status.Node = convertNode(state, self, 0)
	}
	peers := state.ListPeers(s.cluster.NodeID())
	for _, peer := range health.SuspectedNodes {
		if recorded := state.Node(peer); peers[peer] && recorded != nil && recorded.State != catalog.NodeReplaced {
			status.SuspectedNodes = append(status.SuspectedNodes, recorded.Name)
		}
	}
	logs := make([]ids.LogID, len(request.LogIds))
	for i, id := range request.LogIds {
		logs[i] = ids.LogID(id)
	}
	response := &weirv1.GetNodeStatusResponse{Status: status}
	for _, hosted := range local.ReplicaStatuses(logs...) {
		countReplica(status, &hosted)
		if !request.OmitReplicas {
			response.Replicas = append(response.Replicas, convertReplica(state, &hosted))
		}
	}
	return response, nil
}

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

func fromMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

func countReplica(status *weirv1.NodeStatus, hosted *node.ReplicaStatus) {
	if hosted.Log == ids.CatalogLog {
		return
	}
	status.Node.ReplicaCount++
	switch {
	case hosted.Role == replica.RoleLeader:
		status.LeaderCount++
	case hosted.State == replica.StatePaused:
		status.PausedCount++
	case hosted.State == replica.StateRecovering:
		status.RecoveringCount++
	}
}

func convertReplica(state *catalog.State, hosted *node.ReplicaStatus) *weirv1.ReplicaStatus {
	status := &weirv1.ReplicaStatus{
		Node: state.NodeName(hosted.ID.Node()), Role: string(hosted.Role), State: string(hosted.State),
		BacklogBytes: uint64(hosted.Backlog.Bytes), BacklogEntries: uint64(hosted.Backlog.Entries),
		LogId: uint64(hosted.Log), ReplicaId: uint64(hosted.ID), Term: hosted.Term,
		LastIndex: hosted.LastIndex, LastTerm: hosted.LastTerm, CommitIndex: hosted.CommitIndex, AppliedIndex: hosted.AppliedIndex,
		FirstOffset: hosted.FirstOffset, NextOffset: hosted.NextOffset, AppliedOffset: hosted.AppliedOffset,
		StoredBytes: hosted.StoredBytes, CommittedBytes: hosted.CommittedBytes, AppliedBytes: hosted.AppliedBytes,
		Leader: state.NodeName(hosted.Leader.Node()), VoterCount: uint32(len(hosted.Configuration.Voters)),
		ApplyBehindMs: toMilliseconds(hosted.ApplyBehind), StreamEndByte: hosted.StreamEndByte,
	}
	if hosted.Suspect {
		status.State = stateSuspect
	}
	if recovery, log := hosted.Recovery, state.Log(hosted.Log); recovery != nil && log != nil {
		status.Recovery = &weirv1.Recovery{
			Log: log.Name, Node: status.Node, SourceNode: state.NodeName(recovery.Source),
			ReceivedBytes: recovery.ReceivedBytes, RemainingBytes: recovery.RemainingBytes, PositionByte: recovery.PositionByte,
			BytesPerSecond: recovery.BytesPerSecond, RemainingSeconds: recovery.RemainingTime.Seconds(),
		}
	}
	return status
}

type replicaKey struct {
	log     ids.LogID
	replica ids.ReplicaID
}

// survey holds what nodes answered about themselves at about one instant.
type survey struct {
	state    *catalog.State
	nodes    map[ids.NodeID]*weirv1.NodeStatus
	errs     map[ids.NodeID]error
	replicas map[replicaKey]*weirv1.ReplicaStatus
}

// surveyLogs asks the nodes that host logs for their replicas of them.
func (s *Service) surveyLogs(ctx context.Context, state *catalog.State, logs []*catalog.Log) *survey {
	logsByNode := map[ids.NodeID][]uint64{}
	for _, log := range logs {
		for hosted := range log.Replicas() {
			logsByNode[hosted.Node()] = append(logsByNode[hosted.Node()], uint64(log.ID))
		}
	}
	return s.surveyNodes(ctx, state, logsByNode)
}

// surveyNodes asks each node in logsByNode for the listed replicas, or for all if its list is empty.
func (s *Service) surveyNodes(ctx context.Context, state *catalog.State, logsByNode map[ids.NodeID][]uint64) *survey {
	timeout := reportTimeout + time.Duration(len(logsByNode))*surveyTimeoutPerNode
	responses, errs := cluster.CallNodes(ctx, slices.Collect(maps.Keys(logsByNode)), timeout,
		func(ctx context.Context, id ids.NodeID) (*weirv1.GetNodeStatusResponse, error) {
			client, err := s.dialNode(id)
			if err != nil {
				return nil, err
			}
			response, err := client.GetNodeStatus(ctx, &weirv1.GetNodeStatusRequest{LogIds: logsByNode[id]})
			if actual := response.GetStatus().GetNode(); err == nil && (ids.NodeID(actual.GetId()) != id || actual.GetName() != state.NodeName(id)) {
				err = fmt.Errorf("node %s with ID %d answers at its address", actual.GetName(), actual.GetId())
			}
			return response, err
		})
	result := &survey{state: state, nodes: map[ids.NodeID]*weirv1.NodeStatus{}, errs: errs, replicas: map[replicaKey]*weirv1.ReplicaStatus{}}
	for id, response := range responses {
		result.nodes[id] = response.Status
		for _, status := range response.Replicas {
			result.replicas[replicaKey{ids.LogID(status.LogId), ids.ReplicaID(status.ReplicaId)}] = status
		}
	}
	return result
}

// hasAgreedLeader reports whether a replica of log leads, and all that answered name the same leader.
func (v *survey) hasAgreedLeader(log *catalog.Log) (hasLeader bool) {
	var first *weirv1.ReplicaStatus
	for id := range log.Replicas() {
		status := v.replicas[replicaKey{log.ID, id}]
		if status == nil {
			continue
		}
		if first = cmp.Or(first, status); status.Leader != first.Leader {
			return false
		}
		hasLeader = hasLeader || status.Role == string(replica.RoleLeader)
	}
	return hasLeader
}

// logView is what a survey shows of one log.
type logView struct {
	log *catalog.Log
	// replicas has one status for each of log.Replicas, with its lag filled in.
	replicas []*weirv1.ReplicaStatus
	// leader is nil if no replica claims to lead. newest has the highest commit index, or is nil.
	leader, newest *weirv1.ReplicaStatus
}

func (v *survey) viewLog(log *catalog.Log) *logView {
	view := &logView{log: log}
	for id := range log.Replicas() {
		status := v.replicas[replicaKey{log.ID, id}]
		if status == nil {
			view.replicas = append(view.replicas, &weirv1.ReplicaStatus{
				Node: v.state.NodeName(id.Node()), Role: string(replica.RoleFollower), State: stateUnreachable, LogId: uint64(log.ID), ReplicaId: uint64(id),
			})
			continue
		}
		view.replicas = append(view.replicas, status)
		if status.Role == string(replica.RoleLeader) && status.Term >= view.leader.GetTerm() {
			view.leader = status
		}
		if status.CommitIndex >= view.newest.GetCommitIndex() {
			view.newest = status
		}
	}
	for _, status := range view.replicas {
		if status.State != stateUnreachable {
			importedBytes := replica.EstimateImportedBytes(status.Recovery.GetPositionByte(), view.newest.AppliedBytes, view.newest.StreamEndByte)
			status.LagBytes = view.newest.CommittedBytes - min(max(status.AppliedBytes, importedBytes), view.newest.CommittedBytes)
			status.LagEntries = view.newest.CommitIndex - min(status.AppliedIndex, view.newest.CommitIndex)
		}
		if status.Recovery != nil {
			updateRecoveryEstimate(status.Recovery, status.LagBytes, view.newest)
		}
	}
	return view
}

// updateRecoveryEstimate corrects the receiver's figures with the state of the newest replica. The receiver knows
// only where the stream ended when its last chunk was sent, which is many seconds ago if its disk is slow.
func updateRecoveryEstimate(recovery *weirv1.Recovery, lagBytes uint64, newest *weirv1.ReplicaStatus) {
	missingBytes := newest.StreamEndByte - min(recovery.PositionByte, newest.StreamEndByte)
	if recovery.ReceivedBytes == 0 {
		missingBytes = lagBytes
	}
	recovery.RemainingBytes = max(recovery.RemainingBytes, min(missingBytes, newest.StoredBytes))
	if recovery.RemainingSeconds >= 0 && recovery.BytesPerSecond > 0 {
		recovery.RemainingSeconds = max(recovery.RemainingSeconds, float64(recovery.RemainingBytes)/recovery.BytesPerSecond)
	}
}

// isFollowing reports whether a replica is a voter that takes entries from the log's leader.
func (v *logView) isFollowing(status *weirv1.ReplicaStatus) bool {
	return v.leader != nil && status.State == string(replica.StateReplicating) && status.Leader == v.leader.Node &&
		status.Role != string(replica.RoleLearner)
}

func (v *logView) countReplicas(predicate func(*weirv1.ReplicaStatus) bool) int {
	return len(slices.DeleteFunc(slices.Clone(v.replicas), func(status *weirv1.ReplicaStatus) bool { return !predicate(status) }))
}

func (v *logView) getQuorumSize() int { return int(v.leader.GetVoterCount())/2 + 1 }

// isAvailable reports whether the log has a leader with a majority that is not known to be cut off from it.
func (v *logView) isAvailable() bool {
	return v.leader != nil && v.countReplicas(func(status *weirv1.ReplicaStatus) bool {
		return status.State != stateUnreachable && status.State != stateSuspect
	}) >= v.getQuorumSize()
}

// isDegraded reports whether fewer voters follow than the log should have.
func (v *logView) isDegraded() bool { return v.countReplicas(v.isFollowing) < v.log.ReplicaCount }

// lacksSpare reports whether the loss of one more voter would stop a log that should survive it.
func (v *logView) lacksSpare() bool {
	return v.log.ReplicaCount > 1 && v.countReplicas(v.isFollowing) <= v.getQuorumSize()
}

// describeProblem returns why the log is unavailable or degraded, or "".
func (v *logView) describeProblem() string {
	var details []string
	for _, status := range v.replicas {
		switch {
		case status.State != string(replica.StateReplicating):
			details = append(details, fmt.Sprintf("the replica on %s is %s", status.Node, status.State))
		case status.Role == string(replica.RoleLearner):
			details = append(details, fmt.Sprintf("the replica on %s does not vote yet", status.Node))
		case v.leader != nil && !v.isFollowing(status):
			details = append(details, fmt.Sprintf("the replica on %s does not follow the leader", status.Node))
		}
	}
	var summary string
	switch {
	case !v.isAvailable():
		summary = "unavailable: no leader with a majority of the voters"
	case v.lacksSpare():
		summary = "no spare replica"
	case v.isDegraded():
		summary = fmt.Sprintf("%d of %d voters are replicating", v.countReplicas(v.isFollowing), v.log.ReplicaCount)
	case v.log.Moving || len(v.log.Voters) != v.log.ReplicaCount:
		summary = "replicas are moving"
	default:
		return ""
	}
	return strings.Join(slices.Insert(details, 0, summary), "; ")
}
