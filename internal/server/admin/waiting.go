package admin

// This file explains the logs that elect no leader because a reachable replica may have lost acknowledged appends.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
)

// stateUncertain means that the replica lacks an entry that it may have acknowledged in an unreadable last write.
const stateUncertain = "uncertain"

// lossCauses describes, for the name of a node, the states in which a replica's vote is restricted.
var lossCauses = map[string]string{
	stateUncertain: "the last write of %s is unreadable",
	stateSuspect:   "the data directory of %s may be an old copy",
}

// isUncertain leaves a replica that a leader repairs by snapshot in its state of recovery.
func isUncertain(status *replica.Status) bool {
	return status.VoteFloor != raft.Position{} && (status.Leader == 0 || status.State == replica.StateReplicating)
}

// describeWait returns which nodes an unavailable log with a restricted vote waits for and why, or "".
func (v *logView) describeWait() string {
	var awaitedNodes, causes []string
	for _, status := range v.replicas {
		if format, isRestricted := lossCauses[status.State]; isRestricted {
			causes = append(causes, fmt.Sprintf(format, status.Node))
		} else if status.State == stateUnreachable {
			awaitedNodes = append(awaitedNodes, status.Node)
		}
	}
	if v.isAvailable() || v.isDiverged() || len(awaitedNodes) == 0 || len(causes) == 0 {
		return ""
	}
	slices.Sort(awaitedNodes)
	slices.Sort(causes)
	return fmt.Sprintf("waiting for %s, which may hold the only copy of acknowledged appends, because %s",
		strings.Join(awaitedNodes, " and "), strings.Join(causes, " and "))
}

// waitingLogs groups logs by their logView.describeWait.
type waitingLogs map[string]logList

func (w waitingLogs) add(view *logView) {
	if description := view.describeWait(); description != "" {
		logs := w[description]
		logs.add(view.log)
		w[description] = logs
	}
}

func (b *statusBuilder) addWaitingLogs() {
	for _, description := range slices.Sorted(maps.Keys(b.waiting)) {
		b.addLogProblem(severityCritical, "waiting-for-node", b.waiting[description],
			"are "+description+"; if that data is gone, 'weir log recover' accepts the loss")
	}
}
