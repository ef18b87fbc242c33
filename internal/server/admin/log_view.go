package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/replica"
)

// logView is what a survey shows of one log.
type logView struct {
	log *catalog.Log
	// logCount is the number of equal logs for which the view stands. It is 1 unless log is one of survey.samples.
	logCount uint32
	// replicas has one status for each of log.Replicas, with its lag filled in.
	replicas []*weirv1.ReplicaStatus
	// leader is nil if no replica claims to lead. newest has the highest commit index, or is nil.
	leader, newest *weirv1.ReplicaStatus
	// hungNodes names the replicas' nodes whose fsyncs outlast the default timeout of an append.
	hungNodes []string
	// unwritableReplicas have answered, and are on full or hung disks.
	unwritableReplicas []*weirv1.ReplicaStatus
	// confirmedFollowers has the IDs of the unreachable replicas that count towards the quorum.
	confirmedFollowers []uint64
}

func (v *survey) viewLog(log *catalog.Log) *logView {
	log = cmp.Or(v.newerLogs[log.ID], log)
	view := &logView{log: log, logCount: 1 + v.omittedCounts[log.ID], confirmedFollowers: v.confirmedFollowers[log.ID]}
	for id := range log.Replicas() {
		status := v.findReplica(replicaKey{log.ID, id})
		if status == nil {
			view.replicas = append(view.replicas, &weirv1.ReplicaStatus{
				Node: v.state.NodeName(id.Node()), Role: string(replica.RoleFollower), State: stateUnreachable, LogId: uint64(log.ID), ReplicaId: uint64(id),
			})
			continue
		}
		status.IsOnLoan = log.IsOnLoan(id)
		view.replicas = append(view.replicas, status)
		if fromMilliseconds(v.nodes[id.Node()].GetFsyncDelayMs()) >= weirv1.DefaultAppendTimeout {
			view.hungNodes = append(view.hungNodes, status.Node)
		}
		if !v.canWrite(status) {
			view.unwritableReplicas = append(view.unwritableReplicas, status)
		}
		if status.Role == string(replica.RoleLeader) && status.Term >= view.leader.GetTerm() {
			view.leader = status
		}
		if status.CommitIndex >= view.newest.GetCommitIndex() {
			view.newest = status
		}
	}
	for _, status := range view.replicas {
		if status.State != stateUnreachable {
			importedBytes := replica.EstimateImportedBytes(status.Recovery.GetPositionByte(), view.newest.AppliedBytes,
				view.newest.StreamEndByte)
			status.LagBytes = view.newest.CommittedBytes - min(max(status.AppliedBytes, importedBytes),
				view.newest.CommittedBytes)
			status.LagEntries = view.newest.CommitIndex - min(status.AppliedIndex, view.newest.CommitIndex)
		}
		// The fetch of a history has remaining bytes, but no position.
		isFill := status.Recovery.GetPositionByte() == 0 && status.Recovery.GetRemainingBytes() > 0
		if status.Recovery != nil && !isFill {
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
		recovery.RemainingSeconds = max(recovery.RemainingSeconds,
			float64(recovery.RemainingBytes)/recovery.BytesPerSecond)
	}
}

// isFollowing reports whether a replica is a voter that takes entries from the log's leader.
func (v *logView) isFollowing(status *weirv1.ReplicaStatus) bool {
	return v.leader != nil && status.State == string(replica.StateReplicating) && status.Leader == v.leader.Node &&
		status.Role != string(replica.RoleLearner)
}

// isRunning reports whether a replica has answered, or its leader has confirmed it.
func (v *logView) isRunning(status *weirv1.ReplicaStatus) bool {
	return status.State != stateUnreachable || slices.Contains(v.confirmedFollowers, status.ReplicaId)
}

func (v *logView) countReplicas(predicate func(*weirv1.ReplicaStatus) bool) int {
	return len(slices.DeleteFunc(slices.Clone(v.replicas), func(status *weirv1.ReplicaStatus) bool { return !predicate(status) }))
}

func (v *logView) getQuorumSize() int { return int(v.leader.GetVoterCount())/2 + 1 }

// isDiverged reports whether a replica has found that the log has two histories. The others stop when they hear of it.
func (v *logView) isDiverged() bool {
	return v.countReplicas(func(status *weirv1.ReplicaStatus) bool { return status.State == stateDiverged }) > 0
}

// isAvailable reports whether the log has a leader with a majority that is not known to be cut off from it.
func (v *logView) isAvailable() bool {
	return v.leader != nil && !v.isDiverged() && v.countReplicas(func(status *weirv1.ReplicaStatus) bool {
		return v.isRunning(status) && status.State != stateSuspect
	}) >= v.getQuorumSize()
}

// isElecting reports whether the log has no leader, although a majority of its voters answers and waits for nothing.
func (v *logView) isElecting() bool {
	isVoter := func(status *weirv1.ReplicaStatus) bool {
		return status.State != stateUnreachable && status.Role != string(replica.RoleLearner)
	}
	return v.leader == nil && !v.log.Deleting && !v.isDiverged() && v.findWait().cause == "" &&
		v.countReplicas(isVoter) > len(v.log.Voters)/2
}

// findStallCause returns why a log that has a leader with a majority cannot commit appends, or "".
func (v *logView) findStallCause() string {
	// A quorum that needs a recovering replica cannot commit, even if the leader reports no cause.
	if v.leader.GetStallCause() == "" && v.countReplicas(func(status *weirv1.ReplicaStatus) bool {
		return v.isRunning(status) && (status.Recovery == nil || status == v.leader || v.isFollowing(status))
	}) < v.getQuorumSize() {
		return string(replica.StallNoQuorum)
	}
	return v.leader.GetStallCause()
}

// canCommit reports whether the log has a leader with a majority, and is not stalled.
func (v *logView) canCommit() bool { return v.isAvailable() && v.findStallCause() == "" }

// isDegraded reports whether fewer voters follow than the log should have.
func (v *logView) isDegraded() bool { return v.countReplicas(v.isFollowing) < v.log.ReplicaCount }

// lacksSpare reports whether the loss of one more voter would stop a log that should survive it.
func (v *logView) lacksSpare() bool {
	return v.log.ReplicaCount > 1 && v.countReplicas(func(status *weirv1.ReplicaStatus) bool {
		isOnStandby := status.State == string(replica.StateStandby) && status.Leader == v.leader.GetNode()
		return (v.isFollowing(status) || isOnStandby) && !slices.Contains(v.unwritableReplicas, status)
	}) <= v.getQuorumSize()
}

// hasRecovery reports whether a replica is receiving a snapshot.
func (v *logView) hasRecovery() bool {
	return v.countReplicas(func(status *weirv1.ReplicaStatus) bool { return status.Recovery != nil }) > 0
}

// hasDamage reports whether a replica has records whose repair has failed.
func (v *logView) hasDamage() bool { return v.countReplicas((*weirv1.ReplicaStatus).GetHasDamage) > 0 }

// describeProblem returns why the log is unavailable or degraded, or "".
func (v *logView) describeProblem() string {
	if v.log.Deleting {
		return "the log is being deleted"
	} else if v.log.Closing {
		return "the log is being deleted, once its last records are uploaded"
	}
	var details []string
	if wait := v.findWait(); wait.cause != "" {
		details = append(details, wait.description)
	}
	for _, status := range v.replicas {
		switch {
		case status.State != string(replica.StateReplicating):
			details = append(details, fmt.Sprintf("the replica on %s is %s", status.Node, status.State))
		case status.Role == string(replica.RoleLearner) && v.isHolder(status):
			details = append(details, fmt.Sprintf("the replica on %s keeps its records until every voter has them", status.Node))
		case status.Role == string(replica.RoleLearner):
			details = append(details, fmt.Sprintf("the replica on %s does not vote yet", status.Node))
		case v.leader != nil && !v.isFollowing(status):
			details = append(details, fmt.Sprintf("the replica on %s does not follow the leader", status.Node))
		case slices.Contains(v.unwritableReplicas, status):
			details = append(details, fmt.Sprintf("the replica on %s is on a full or hung disk", status.Node))
		}
		if status.LacksHistory {
			details = append(details, describeMissingHistory(status))
		}
		if status.HasDamage {
			details = append(details, fmt.Sprintf("the replica on %s has damaged records", status.Node))
		}
	}
	var summary string
	switch {
	case v.isDiverged():
		summary = "stopped: its replicas hold different histories; 'weir log recover --from NODE' chooses one"
	case !v.isAvailable():
		summary = "unavailable: no leader with a majority of the voters"
	case !v.canCommit():
		summary = "unavailable: " + v.findStallCause()
	case v.lacksSpare():
		summary = "no spare replica"
	case v.isDegraded():
		summary = fmt.Sprintf("%d of %d voters are replicating", v.countReplicas(v.isFollowing), v.log.ReplicaCount)
	case v.log.HasLoan():
		summary = "a replica is on loan"
	case v.log.Moving || len(v.log.Voters) != v.log.ReplicaCount:
		summary = "replicas are moving"
	case v.lacksHistory():
		summary = "history is being fetched"
	case v.hasDamage():
		summary = "a repair has failed"
	default:
		return ""
	}
	return strings.Join(slices.Insert(details, 0, summary), "; ")
}
