package admin

import (
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/credit"
)

// budgetRemedies has what an operator can do about a full budget, besides raising the memory limit.
var budgetRemedies = [len(credit.StateNames)]string{
	credit.Keys:      "finish the upgrade, check the disks of their replicas",
	credit.Producers: "use fewer clients",
	credit.Cursors:   "delete cursors",
}

// diagnoseMemory adds the problems of a node whose memory limit is too low for what it holds.
func (b *statusBuilder) diagnoseMemory(member *catalog.Node, findings *nodeFindings) {
	if limit := member.ComputeReplicaLimit(); int(findings.hosted.count) > limit {
		b.addProblem(severityWarning, "replica-limit", member.Name, logList{},
			"%s has %d replicas, and its --memory-limit allows %d; raise it or add nodes",
			member.Name, findings.hosted.count, limit)
	}
	for resource, logs := range findings.fullBudgets {
		if state := credit.StateNames[resource]; logs.count > 0 {
			b.addProblem(severityWarning, state, member.Name, logs,
				"the %s of %d logs fill their share of the memory of %s, so new ones get busy; %s, or raise --memory-limit",
				state, logs.count, member.Name, budgetRemedies[resource])
		}
	}
}
