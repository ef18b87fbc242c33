package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// maxCurrentLagBytes is the lag up to which a follower counts as caught up. Apply is paced in batches,
	// so a healthy follower always has some.
	maxCurrentLagBytes = 4 << 20
	// versionTimeout is how long a node may take to reach the controller's catalog version.
	versionTimeout = 500 * time.Millisecond
	// handoverInterval is how often a stopping node repeats its transfers.
	handoverInterval = 25 * time.Millisecond
)

// reconcileLeaders steers each log that this node leads towards its voters in the catalog, and reports it.
// Only the controller calls it, with the newest version, so that a node with an outdated catalog cannot
// turn a log back to an earlier configuration.
func (s *session) reconcileLeaders(
	ctx context.Context, position catalog.Position, baseReportID uint64,
) *clusterv1.ReconcileLeadersResponse {
	local := s.node.Health()
	response := &clusterv1.ReconcileLeadersResponse{
		MaxClusterVersion: uint32(s.config.GetVersionLimit()),
		Healthy: !s.stopping.Load() && !local.Overloaded && replica.CanTakeOverInTime(local.FsyncDelay) &&
			local.Cause == health.CauseNone && local.DiskFreeBytes >= LowDiskBytes,
		DiskRoomBytes: new(computeDiskRoom(&local)),
	}
	ctx, cancel := context.WithTimeout(ctx, versionTimeout)
	defer cancel()
	state, err := s.waitForPosition(ctx, position)
	// The reconciler archives before it sets retentionCatalog, so this order of reads misses no archive.
	examined := s.retentionCatalog.Load()
	response.ArchivesOutdated = examined == nil || position.IsAfter(examined.Position())
	// A held store may have the last intact copy of a record, and is listed until its archive is.
	response.HasArchives = len(s.node.ListHeldStores()) > 0 || s.isArchivePending.Load() || len(s.node.Archives().ListManifests()) > 0
	for _, log := range s.node.ListUncheckedLogs() {
		response.UncheckedLogIds = append(response.UncheckedLogIds, uint64(log))
	}
	if err != nil {
		response.NeedsCatalog = position.IsAfter(s.Catalog().Position()) && !s.canRelay()
		return response
	}
	for _, log := range s.node.ListDamagedLogs() {
		response.DamagedLogIds = append(response.DamagedLogIds, uint64(log))
	}
	if s.node.IsRollbackPossible() {
		for _, status := range s.node.ReplicaStatuses() {
			if s.shouldReportSuspicion(state, &status) {
				response.SuspectLogIds = append(response.SuspectLogIds, uint64(status.Log))
			}
		}
	}
	var confirmations sync.WaitGroup
	defer confirmations.Wait()
	round := s.beginReportRound(state)
	defer s.finishReportRound(round)
	response.Logs = round.reused
	for _, status := range s.readLeaderStatuses(round.changed) {
		log := state.Log(status.Log)
		report := buildLeaderReport(&status)
		response.Logs = append(response.Logs, report)
		if !log.Moving {
			round.addReport(report)
			continue
		}
		// A call from before this leader's election could bring back a replica that its predecessor has released.
		if !s.lastReport.HasReportedTerm(baseReportID, log.ID, status.Term) {
			report.SettledVoters = nil
			continue
		}
		// A leader that is about to be removed hands over first, which saves the log an election.
		successor := findSuccessorIndex(log, &status, report)
		if !slices.Contains(log.Voters, status.ID) && successor >= 0 {
			err = s.node.TransferLeadership(log.ID, log.Voters[successor].Node())
		} else if !isReducingToOneVoter(log, status.Configuration) ||
			(log.Voters[0] == status.ID && s.verifications.checkLog(log)) {
			err = s.node.ChangeConfiguration(log.ID, replica.Target{Voters: log.Voters, KeepsHolders: log.HasLoan()})
		}
		if len(report.SettledVoters) > 0 && status.Configuration.Equal(raft.Configuration{Voters: log.Voters}) {
			confirmations.Go(func() { s.confirmSettledVoters(ctx, log, report) })
		}
		if err != nil {
			s.logger.Debug("move postponed", "log", log.Name, "error", err)
		}
	}
	return response
}

// findSuccessorIndex returns the index in log.Voters of a follower that can finish the move as its leader, or -1. An
// unhealthy node would return the leadership, so it qualifies only if no other leader can finish the move.
func findSuccessorIndex(log *catalog.Log, status *node.ReplicaStatus, report *clusterv1.LeaderReport) int {
	return slices.IndexFunc(log.Voters, func(voter ids.ReplicaID) bool {
		return slices.Contains(report.CurrentVoters, uint64(voter)) &&
			slices.ContainsFunc(status.Followers, func(follower replica.FollowerStatus) bool {
				return follower.ID == voter && !follower.IsDiskFull && follower.HasHistory &&
					(follower.IsNodeHealthy || isReducingToOneVoter(log, status.Configuration))
			})
	})
}

// shouldReportSuspicion omits the suspect replicas for which the controller would renew a learner in every round: one that
// state has already replaced, and a learner whose replacement would be suspect too, because startCatalog is unknown.
func (s *session) shouldReportSuspicion(state *catalog.State, status *node.ReplicaStatus) bool {
	if log := state.Log(status.Log); log != nil && log.ReplicaOn(status.ID.Node()).Generation() > status.ID.Generation() {
		return false
	}
	return status.IsRollbackPossible && (status.Role != replica.RoleLearner || s.startCatalog.Load() != nil)
}

func (s *session) listLedLogs() (led []ids.LogID) {
	for _, log := range s.Catalog().LogsOn(s.identity.NodeID) {
		if s.node.Leader(log.ID) == s.identity.NodeID {
			led = append(led, log.ID)
		}
	}
	return led
}

// readLeaderStatuses returns the statuses of those of led that the node still leads.
func (s *session) readLeaderStatuses(led []ids.LogID) []node.ReplicaStatus {
	if len(led) == 0 {
		return nil
	}
	return slices.DeleteFunc(s.node.ReplicaStatuses(led...), func(status node.ReplicaStatus) bool { return status.Role != replica.RoleLeader })
}

// listPeerSuspicions omits the peers that are not suspected, unless isComplete.
func (s *session) listPeerSuspicions(isComplete bool) map[uint32]int64 {
	nanosByPeer := map[uint32]int64{}
	for peer := range s.Catalog().ListPeers(s.identity.NodeID) {
		if duration := s.node.GetSuspicionDuration(peer); duration > 0 || isComplete {
			nanosByPeer[uint32(peer)] = duration.Nanoseconds()
		}
	}
	return nanosByPeer
}

func buildLeaderReport(status *node.ReplicaStatus) *clusterv1.LeaderReport {
	report := &clusterv1.LeaderReport{
		LogId: uint64(status.Log), Term: status.Term, CommitIndex: status.CommitIndex, CommittedBytes: status.CommittedBytes,
		CurrentVoters: []uint64{uint64(status.ID)}, TransferSlow: status.IsTransferSlow, StoredBytes: status.StoredBytes,
		TermStartLag: status.LastIndex - min(status.TermStartIndex, status.LastIndex),
	}
	addEntryLag := func(member ids.ReplicaID, matchIndex uint64) {
		if matchIndex >= status.LastIndex {
			return
		} else if report.EntryLags == nil {
			report.EntryLags = map[uint64]uint64{}
		}
		report.EntryLags[uint64(member)] = status.LastIndex - matchIndex
	}
	addEntryLag(status.ID, status.DurableIndex)
	if status.LacksHistory {
		report.ReplicasWithoutHistory = []uint64{uint64(status.ID)}
	}
	configuration := status.Configuration
	if !configuration.IsJoint() && len(configuration.Learners) == 0 &&
		configuration.Equal(status.CommittedConfiguration) {
		for _, voter := range configuration.Voters {
			report.SettledVoters = append(report.SettledVoters, uint64(voter))
		}
	}
	for _, follower := range status.Followers {
		addEntryLag(follower.ID, follower.MatchIndex)
		if follower.PauseCount > 0 {
			if report.PauseCounts == nil {
				report.PauseCounts = map[uint64]uint32{}
			}
			report.PauseCounts[uint64(follower.ID)] = follower.PauseCount
		}
		if !follower.HasHistory {
			report.ReplicasWithoutHistory = append(report.ReplicasWithoutHistory, uint64(follower.ID))
		}
		if !follower.CanAcknowledge(weirv1.DefaultAppendTimeout) {
			report.UnusableReplicas = append(report.UnusableReplicas, uint64(follower.ID))
		}
		switch {
		case !configuration.IsVoter(follower.ID):
			report.Learners = append(report.Learners, uint64(follower.ID))
		case follower.Suspected:
		case follower.State != replica.StateReplicating:
			report.PausedReplicas = append(report.PausedReplicas, uint64(follower.ID))
		case follower.MatchIndex > 0 && follower.LagBytes <= maxCurrentLagBytes:
			report.CurrentVoters = append(report.CurrentVoters, uint64(follower.ID))
		}
	}
	return report
}

// TransferLeaderships hands over every log that this node leads, in preparation for Close. It returns once
// no log with a reachable, replicating follower is left, or when ctx ends.
func (c *Cluster) TransferLeaderships(ctx context.Context) error {
	c.stopping.Store(true)
	for {
		s := c.session.Load()
		if s == nil {
			return nil
		}
		pendingCount := 0
		for _, status := range s.readLeaderStatuses(s.listLedLogs()) {
			if slices.ContainsFunc(status.Followers, func(follower replica.FollowerStatus) bool {
				return !follower.Suspected && follower.State == replica.StateReplicating &&
					status.Configuration.IsVoter(follower.ID)
			}) {
				pendingCount++
				_ = s.node.TransferLeadership(status.Log, 0) // A refused transfer is repeated.
			}
		}
		// The last delay lets the transfers' final messages and the clients' redirects leave the node.
		if !timer.Wait(ctx, handoverInterval) || pendingCount == 0 {
			return ctx.Err()
		}
	}
}

// TransferLeader asks leader to hand log over to the replica on target. It does not wait for the outcome.
func (c *Cluster) TransferLeader(ctx context.Context, log ids.LogID, leader, target ids.NodeID) error {
	client, err := c.dialNode(leader)
	if err != nil {
		return err
	}
	_, err = client.TransferLeaders(ctx, &clusterv1.TransferLeadersRequest{
		Recipient: client.Recipient, Transfers: []*clusterv1.LeaderTransfer{
			{LogId: uint64(log), NodeId: uint32(target)},
		},
	})
	return err
}
