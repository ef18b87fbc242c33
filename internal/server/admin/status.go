package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	grpcstatus "google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	severityCritical = "critical"
	severityWarning  = "warning"
	// severityInfo marks work in progress, which leaves the cluster healthy.
	severityInfo = "info"

	maxLogsPerProblem = 10
	maxRecoveries     = 100
	// maxElectionWait bounds how long the status waits for a leader that a majority can elect.
	maxElectionWait = 500 * time.Millisecond
)

// GetStatus asks every node for its state and names what is wrong.
func (s *Service) GetStatus(ctx context.Context,
	request *weirv1.GetStatusRequest,
) (*weirv1.GetStatusResponse, error) {
	state, err := s.readCatalog(ctx)
	if err != nil {
		return nil, err
	}
	search := normalizeSearch(request.GetLogSearch())
	surveyed := s.surveyCluster(ctx, state)
	surveyed.selectSamples(search)
	s.confirmLeaders(ctx, surveyed)
	if s.addRelayedStatuses(ctx, surveyed) {
		surveyed.selectSamples(search)
	}
	s.confirmFollowers(ctx, surveyed, surveyed.samples)
	response := buildStatus(surveyed, search)
	if s.cluster.HasLostCatalog() {
		response.Problems = slices.Insert(response.Problems, 0, &weirv1.Problem{
			Severity: severityCritical, Cause: "waiting-for-node", Node: s.cluster.Name(),
			Message: cluster.LostCatalogReason,
		})
	}
	if s.cluster.IsWaitingAfterRestore() {
		response.Problems = slices.Insert(response.Problems, 0, &weirv1.Problem{
			Severity: severityCritical, Cause: "waiting-for-node", Node: s.cluster.Name(),
			Message: cluster.RestoreWaitReason,
		})
	}
	return response, nil
}

// confirmLeaders asks again for the logs without an agreed leader, or that seem unable to commit. Nodes answer at
// different instants, so a leadership transfer of a millisecond, or a whole move, can fall between two answers. On slow disks
// a transfer lasts several fsyncs, so it keeps asking for the logs that are electing a leader. It also asks once for
// the logs with a recovery, whose estimate needs positions that a replicaTable lacks.
func (s *Service) confirmLeaders(ctx context.Context, surveyed *survey) {
	doubtful := slices.DeleteFunc(slices.Clone(surveyed.samples), func(log *catalog.Log) bool {
		view := surveyed.viewLog(log)
		return surveyed.hasAgreedLeader(log) && view.canCommit() && !view.hasRecovery()
	})
	deadline := time.Now().Add(maxElectionWait)
	for len(doubtful) > 0 && time.Now().Before(deadline) && timer.Wait(ctx, pollInterval) {
		s.surveyLogsAgain(ctx, surveyed, doubtful)
		doubtful = slices.DeleteFunc(doubtful, func(log *catalog.Log) bool {
			return surveyed.deletedLogs[log.ID] || !surveyed.viewLog(log).isElecting()
		})
	}
}

func (s *Service) surveyLogsAgain(ctx context.Context, surveyed *survey, doubtful []*catalog.Log) {
	logsByNode := map[ids.NodeID][]uint64{}
	latest := s.cluster.Catalog()
	for _, log := range doubtful {
		if newer := latest.Log(log.ID); newer != nil && latest.Version > surveyed.state.Version {
			log, surveyed.newerLogs[log.ID] = newer, newer
		}
		for hosted := range log.Replicas() {
			if surveyed.nodes[hosted.Node()] != nil {
				logsByNode[hosted.Node()] = append(logsByNode[hosted.Node()], uint64(log.ID))
			}
		}
	}
	surveyed.updateReplicas(s.surveyNodes(ctx, surveyed.state, logsByNode).replicas)
	latest = s.cluster.Catalog()
	for _, log := range doubtful {
		surveyed.deletedLogs[log.ID] = !log.Deleting && latest.IsLogDeleted(log.ID)
	}
}

// logList collects the logs that a problem affects.
type logList struct {
	examples []string
	count    uint32
}

func (l *logList) add(view *logView) { l.addLogs(view.log, view.logCount) }

// addLogs adds count logs, of which example is one.
func (l *logList) addLogs(example *catalog.Log, count uint32) {
	l.count += count
	if len(l.examples) < maxLogsPerProblem {
		l.examples = append(l.examples, example.Name)
	}
}

// nodeFindings collects, over all logs, what concerns one node.
type nodeFindings struct {
	// hosted logs have a replica on the node, which is out of step in behind logs and distrusted in suspect logs.
	hosted, behind, suspect logList
	lagBytes                uint64
	// unavailableLogCount counts the hosted logs whose health is logUnavailable.
	unavailableLogCount uint32
	// slowApply logs have a replica on the node for which isApplyLagging is true.
	slowApply logList
	// damaged logs have a replica on the node whose repair has failed.
	damaged logList
	// fullBudgets has, for each of credit.StateNames, the logs for which the node has little or no more memory.
	fullBudgets [len(credit.StateNames)]logList
}

// statusBuilder turns a survey of all nodes into a report.
type statusBuilder struct {
	*survey
	waiting                                                      waitingLogs
	response                                                     *weirv1.GetStatusResponse
	findings                                                     map[ids.NodeID]*nodeFindings
	diverged, unavailable, unwritable, noSpare, degraded, moving logList
	history                                                      historyFindings
	deleting, stalled                                            logList
}

func buildStatus(surveyed *survey, logSearch string) *weirv1.GetStatusResponse {
	state := surveyed.state
	b := &statusBuilder{survey: surveyed, findings: map[ids.NodeID]*nodeFindings{}, response: &weirv1.GetStatusResponse{
		ClusterId: state.ClusterID, CatalogVersion: state.Version, LogCount: uint32(state.CountLogs()), Health: "healthy",
	}}
	b.waiting = waitingLogs{}
	for _, id := range state.NodeIDs() {
		b.findings[id] = &nodeFindings{}
	}
	ranked := b.rankLogs()
	for _, entry := range ranked {
		b.addLog(entry.view, entry.health)
	}
	b.listLogs(ranked, logSearch)
	b.addLogProblem(severityCritical, "diverged", b.diverged,
		"are stopped because their replicas hold different histories; 'weir log recover --from NODE' chooses one")
	b.addWaitingLogs()
	b.addLogProblem(severityCritical, "unavailable", b.unavailable,
		"have no leader with a majority; 'weir log describe' tells why")
	b.addLogProblem(severityCritical, "unwritable", b.unwritable,
		"cannot commit appends, because too many of their replicas are on full or hung disks")
	b.addLogProblem(severityCritical, "stalled", b.stalled,
		"have a leader, but cannot commit appends; 'weir log describe' tells why")
	b.addAppends(ranked)
	for _, member := range slices.SortedFunc(slices.Values(state.Nodes()), catalog.CompareNodeNames) {
		b.addNode(member)
	}
	b.addClusterVersion()
	b.addSuspendedRetention(ranked)
	b.addControllerFailure()
	b.addBackup()
	b.addRefusedKafkaConsumers()
	b.addCatalog(surveyed.viewLog(state.Log(ids.CatalogLog)))
	b.addLogProblem(severityWarning, "no-spare-replica", b.noSpare,
		"have no spare replica: one more failure stops them until a replica has recovered")
	b.addLogProblem(severityWarning, "under-replicated", b.degraded, "have a spare replica, but fewer than they should")
	b.addHistory()
	b.addLogProblem(severityInfo, "deleting", b.deleting,
		"are being deleted, and wait for their nodes to confirm it; 'weir log delete --force' does not wait")
	b.addLogProblem(severityInfo, "moving", b.moving, "are moving replicas")

	response := b.response
	response.UnavailableLogCount = b.diverged.count + b.unavailable.count + b.unwritable.count + b.stalled.count
	response.DegradedLogCount += b.noSpare.count + b.degraded.count
	slices.SortStableFunc(response.Recoveries, func(a, b *weirv1.Recovery) int { return cmp.Compare(b.RemainingBytes, a.RemainingBytes) })
	response.Recoveries = response.Recoveries[:min(len(response.Recoveries), maxRecoveries)]
	if response.UnavailableLogCount > 0 {
		response.Health = "unavailable"
	} else if slices.ContainsFunc(response.Problems, func(problem *weirv1.Problem) bool { return problem.Severity != severityInfo }) {
		response.Health = "degraded"
	}
	return response
}

func (b *statusBuilder) addLog(view *logView, health logHealth) {
	if view.log.Deleting || view.log.Closing {
		b.deleting.add(view)
		return
	}
	switch {
	case view.isDiverged():
		b.diverged.add(view)
	case !view.isAvailable():
		b.unavailable.add(view)
		b.waiting.add(view)
	case view.countReplicas(b.canWrite) < view.getQuorumSize():
		b.unwritable.add(view)
	case !view.canCommit():
		b.stalled.add(view)
	case view.lacksSpare():
		b.noSpare.add(view)
	case view.isDegraded():
		b.degraded.add(view)
	case view.hasDamage() || view.lacksHistory() || view.log.HasLoan():
		b.response.DegradedLogCount += view.logCount // diagnoseNode or addHistory adds the problem.
	}
	b.history.addLog(view)
	if view.log.Moving && !view.log.HasLoan() {
		b.moving.add(view)
	}
	for _, status := range view.replicas {
		findings := b.findings[ids.ReplicaID(status.ReplicaId).Node()]
		if findings == nil {
			continue
		}
		findings.hosted.add(view)
		if health == logUnavailable {
			findings.unavailableLogCount += view.logCount
		}
		findings.lagBytes += status.LagBytes
		for resource, name := range credit.StateNames {
			if slices.Contains(status.FullBudgets, name) {
				findings.fullBudgets[resource].add(view)
			}
		}
		if b.isApplyLagging(status) {
			findings.slowApply.add(view)
		}
		if status.HasDamage {
			findings.damaged.add(view)
		}
		switch status.State {
		case stateSuspect:
			findings.suspect.add(view)
		case string(replica.StatePaused), string(replica.StateRecovering), string(replica.StateStandby):
			if status.Role != string(replica.RoleLearner) {
				findings.behind.add(view)
			}
		}
		if status.Recovery != nil {
			b.response.Recoveries = append(b.response.Recoveries, status.Recovery)
		}
	}
}

func (b *statusBuilder) addProblem(severity, cause, nodeName string, logs logList, format string, arguments ...any) {
	b.response.Problems = append(b.response.Problems, &weirv1.Problem{
		Severity: severity, Cause: cause, Node: nodeName, Message: fmt.Sprintf(format,
			arguments...), Logs: logs.examples, LogCount: logs.count,
	})
}

func (b *statusBuilder) addLogProblem(severity, cause string, logs logList, predicate string) {
	if logs.count > 0 {
		b.addProblem(severity, cause, "", logs, "%d of %d logs %s", logs.count, b.response.LogCount, predicate)
	}
}

func (b *statusBuilder) addCatalog(view *logView) {
	b.response.CatalogLeader = view.leader.GetNode()
	expectedCount := controller.CatalogReplicaCount(b.state.CountStayingNodes())
	switch problem := view.describeProblem(); {
	case !view.canCommit():
		b.addProblem(severityCritical, "catalog", "", logList{}, "logs cannot be created, deleted or repaired, because the catalog is %s", problem)
	case problem != "":
		b.addProblem(severityWarning, "catalog", "", logList{}, "the catalog is degraded: %s", problem)
	case len(view.log.Voters) < expectedCount:
		b.addProblem(severityWarning, "catalog", "", logList{}, "the catalog has %d voters, expected %d", len(view.log.Voters), expectedCount)
	}
}

func (b *statusBuilder) addNode(member *catalog.Node) {
	findings := b.findings[member.ID]
	status := b.nodes[member.ID]
	if member.State == catalog.NodeReplaced {
		b.addProblem(severityWarning, "disk-lost", member.Name, findings.hosted,
			"%s lost its data and joined again; %d of its former replicas are not replaced yet", member.Name, findings.hosted.count)
		return
	}
	callError := grpcstatus.Convert(b.errs[member.ID]).Message()
	if status == nil || callError != "" {
		b.addProblem(severityWarning, "unreachable", member.Name, findings.hosted, "%s does not answer at %s: %s",
			member.Name, member.Address, callError)
	}
	if status == nil {
		status = &weirv1.NodeStatus{Error: callError}
	} else {
		b.diagnoseNode(member.Name, status, findings)
		b.diagnoseMemory(member, findings)
		b.addArchives(member.Name, status.Archives)
	}
	if member.State == catalog.NodeDecommissioning {
		b.addProblem(severityInfo, "decommissioning", member.Name, findings.hosted, "%s has %d replicas left to move",
			member.Name, findings.hosted.count)
	}
	status.Node = convertNode(b.state, member, int(findings.hosted.count))
	status.LagBytes = findings.lagBytes
	status.UnavailableLogCount = new(findings.unavailableLogCount)
	b.response.Nodes = append(b.response.Nodes, status)
}
