package admin

import (
	"cmp"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

// Replica states that only the admin API knows.
const (
	stateUnreachable = "unreachable"
	// stateSuspect means that the replica's disk may be an old copy, so that it follows no leader.
	stateSuspect = "suspect"
	// stateDiverged means that the replica has stopped, because its log has two histories.
	stateDiverged = "diverged"
)

// statusChunkSize bounds the statuses that reportNodeStatus holds before their conversion.
const statusChunkSize = 8192

// reportNodeStatus reports this node and its replicas.
func (s *Service) reportNodeStatus(request *weirv1.GetNodeStatusRequest) (*weirv1.GetNodeStatusResponse, error) {
	local, err := s.getLocalNode()
	if err != nil {
		return nil, err
	}
	state := s.cluster.Catalog()
	health := local.Health()
	status := &weirv1.NodeStatus{
		Node:              &weirv1.Node{Name: s.cluster.Name(), Id: uint32(s.cluster.NodeID())},
		MaxClusterVersion: uint32(ids.MaxClusterVersion),
		Reachable:         true, Version: s.Version, PacketLossPercent: uint32(health.PacketLossPercent),
		FsyncDelayMs: toMilliseconds(health.FsyncDelay), ApplyDelayMs: toMilliseconds(health.ApplyDelay), AppendP99Ms: toMilliseconds(health.Appends.P99),
		AppendsPerSecond: health.Appends.Rates.AppendsPerSecond, RecordsPerSecond: health.Appends.Rates.RecordsPerSecond,
		BacklogBytes: health.BacklogBytes, DiskFreeBytes: health.DiskFreeBytes, WalBytes: health.WALBytes, EntryCacheBytes: health.EntryCacheBytes,
	}
	status.DegradedCause = health.Cause.String()
	status.RoundTripMs = toMilliseconds(health.RoundTrip)
	if s.Backup != nil {
		status.Backup = s.Backup.GetRecentStatus()
	}
	status.ControllerFailure = s.cluster.DescribeControllerFailure()
	status.RollbackPossible = local.IsRollbackPossible()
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
	if len(logs) == 0 {
		status.KeyFiles = convertKeyFileStats(state, local.ComputeKeyFileStats())
		status.ArchivesPending = s.cluster.HasPendingArchives() // An archive is listed before it stops being pending.
		status.Archives = ListArchives(local.Archives(), s.cluster.Name())
	}
	response := &weirv1.GetNodeStatusResponse{Status: status}
	if len(logs) == 0 {
		response.Outcomes = s.Outcomes.Sum()
	}
	if len(logs) == 0 {
		logs = slices.Collect(local.IterateLogs)
	}
	slices.Sort(logs)
	table := replicaTableBuilder{indexes: map[string]uint32{}}
	for chunk := range slices.Chunk(slices.Compact(logs), statusChunkSize) {
		statuses := local.ReplicaStatuses(chunk...)
		for _, index := range sortByLog(statuses) {
			hosted := &statuses[index]
			countReplica(status, hosted)
			if request.OmitReplicas {
				continue
			}
			if converted := convertReplica(state, hosted); !request.AcceptsReplicaTable || !table.tryAdd(converted) {
				response.Replicas = append(response.Replicas, converted)
			}
		}
	}
	if request.AcceptsReplicaTable {
		response.ReplicaTable = &table.table
	}
	return response, nil
}

// sortByLog returns the indexes of statuses, which are too large to move, in the order of their logs.
func sortByLog(statuses []node.ReplicaStatus) []int {
	indexes := make([]int, len(statuses))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(statuses[a].Log, statuses[b].Log) })
	return indexes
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
	case hosted.State == replica.StateRecovering || hosted.State == replica.StateStandby:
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
		UploadedOffset: hosted.UploadedOffset, UploadedIndex: hosted.UploadedIndex,
		StoredBytes: hosted.StoredBytes, CommittedBytes: hosted.CommittedBytes, AppliedBytes: hosted.AppliedBytes,
		Leader: state.NodeName(hosted.Leader.Node()), VoterCount: uint32(len(hosted.Configuration.Voters)),
		ApplyBehindMs: toMilliseconds(hosted.ApplyBehind), StreamEndByte: hosted.StreamEndByte,
		StallCause: string(hosted.StallCause), HasDamage: hosted.HasDamage,
		LacksHistory: hosted.LacksHistory, MissingHistoryBytes: hosted.MissingHistoryBytes, RetainedBytes: hosted.RetainedBytes,
		EvictedOffsetCount: hosted.EvictedOffsetCount,
	}
	for _, gap := range hosted.Gaps {
		status.Gaps = append(status.Gaps, &weirv1.OffsetRange{Start: gap.Start, End: gap.End})
	}
	if hosted.Settings != (sequencer.Settings{}) {
		status.Limits = convertLimits(hosted.Settings)
	}
	if isUncertain(&hosted.Status) {
		status.State = stateUncertain
	}
	if hosted.IsRollbackPossible {
		status.State = stateSuspect
	}
	if hosted.Diverged {
		status.State = stateDiverged
	}
	for _, follower := range hosted.Followers {
		if hosted.Configuration.IsVoter(follower.ID) && follower.CanAcknowledge(weirv1.DefaultAppendTimeout) {
			status.WritableFollowerIds = append(status.WritableFollowerIds, uint64(follower.ID))
		}
	}
	for _, resource := range hosted.FullResources {
		status.FullBudgets = append(status.FullBudgets, credit.StateNames[resource])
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
