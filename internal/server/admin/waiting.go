package admin

// This file explains the logs that elect no leader because a reachable replica may have lost acknowledged appends.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// stateUncertain means that the replica lacks an entry that it may have acknowledged in an unreadable last write.
const stateUncertain = "uncertain"

// causePossibleLoss is the cause of the Problem of logs that only an operator can resume.
const causePossibleLoss = "possible-loss"

// lossCauses describes, for the name of a node, the states in which a replica's vote is restricted.
var lossCauses = map[string]string{
	stateUncertain: "the last write of %s is unreadable",
	stateSuspect:   "the data directory of %s may be an old copy or lack its last writes",
}

// isUncertain leaves a replica that a leader repairs by snapshot in its state of recovery.
func isUncertain(status *replica.Status) bool {
	return status.VoteFloor != raft.Position{} && (status.Leader == 0 || status.State == replica.StateReplicating)
}

// logWait is the reason why a log with a restricted vote is unavailable.
type logWait struct {
	// cause is the Problem's cause, and advice the end of its message.
	cause, description, advice string
}

// findWait returns the zero value if the log does not wait.
func (v *logView) findWait() logWait {
	var awaitedNodes, causes []string
	voterCount := 0
	for _, status := range v.replicas {
		if format, isRestricted := lossCauses[status.State]; isRestricted {
			causes = append(causes, fmt.Sprintf(format, status.Node))
		} else if status.State == stateUnreachable {
			awaitedNodes = append(awaitedNodes, status.Node)
		}
		voterCount = max(voterCount, int(status.VoterCount))
	}
	// The configuration of a restored replica may have voters that the catalog has removed since.
	voterCount = min(voterCount, len(v.replicas))
	slices.Sort(awaitedNodes)
	slices.Sort(causes)
	reason := ", because " + strings.Join(causes, " and ")
	switch {
	case v.isAvailable() || v.isDiverged():
	case len(causes) == 0:
		return v.findWaitForHungDisk()
	case len(awaitedNodes) > 0:
		return logWait{
			cause: "waiting-for-node",
			description: "waiting for " + strings.Join(awaitedNodes, " and ") +
				", which may hold the only copy of acknowledged appends" + reason,
			advice: "if that data is gone, 'weir log recover' accepts the loss",
		}
	case v.isMissingFromCopies():
		return logWait{
			cause:       "missing-copy",
			description: "waiting for an operator: no replica has any record, because each moved to its node after the copy that was restored there",
			advice:      "see 'weir archive list' or restore other copies; 'weir log recover NAME --yes' accepts an empty log",
		}
	case v.leader == nil && len(causes) > voterCount/2:
		return logWait{
			cause:       causePossibleLoss,
			description: "waiting for an operator: every copy of the last acknowledged appends may be lost" + reason,
			advice:      "'weir log recover --possible-loss --yes' accepts the loss",
		}
	}
	return logWait{}
}

// isMissingFromCopies reports whether every replica of a user log has moved to a node since the copy of that node. The
// log may be far older than the copies, so an operator who restores them does not expect its loss.
func (v *logView) isMissingFromCopies() bool {
	return v.log.ID != ids.CatalogLog && len(v.replicas) == v.countReplicas(func(status *weirv1.ReplicaStatus) bool {
		return status.State == stateSuspect && status.LastIndex == 0 &&
			!slices.Contains(v.log.InitialVoters, ids.ReplicaID(status.ReplicaId))
	})
}

// findWaitForHungDisk names the voter with the longest log if its disk hangs. Restarted voters do not overrule it,
// because that log may reveal a rollback of theirs.
func (v *logView) findWaitForHungDisk() logWait {
	var longest *weirv1.ReplicaStatus
	var longestPosition raft.Position
	for _, status := range v.replicas {
		position := raft.Position{Term: status.LastTerm, Index: status.LastIndex}
		isBetter := !longestPosition.Reaches(position) ||
			(position == longestPosition && !slices.Contains(v.hungNodes, status.Node))
		if isBetter && status.Role != string(replica.RoleLearner) {
			longest, longestPosition = status, position
		}
	}
	if v.leader != nil || longest == nil || !slices.Contains(v.hungNodes, longest.Node) {
		return logWait{}
	}
	return logWait{
		cause:       "waiting-for-node",
		description: "waiting for " + longest.Node + ", whose hung disk has entries that the other replicas lack",
		advice:      "fix that disk, or stop the node so that a majority of the others can continue",
	}
}

// waitingLogs groups logs by their logView.findWait.
type waitingLogs map[logWait]logList

func (w waitingLogs) add(view *logView) {
	if wait := view.findWait(); wait.cause != "" {
		logs := w[wait]
		logs.add(view)
		w[wait] = logs
	}
}

// addWaitingLogs puts the catalog first, since the recovery of any other log needs it.
func (b *statusBuilder) addWaitingLogs() {
	catalogLog := b.state.Log(ids.CatalogLog)
	if wait := b.viewLog(catalogLog).findWait(); wait.cause == causePossibleLoss {
		logs := logList{examples: []string{catalogLog.Name}, count: 1}
		b.addProblem(severityCritical, wait.cause, "", logs, "the catalog is %s; %s", wait.description, wait.advice)
	}
	compareWaits := func(a, b logWait) int { return strings.Compare(a.description, b.description) }
	for _, wait := range slices.SortedFunc(maps.Keys(b.waiting), compareWaits) {
		b.addLogProblem(severityCritical, wait.cause, b.waiting[wait], "are "+wait.description+"; "+wait.advice)
	}
}
