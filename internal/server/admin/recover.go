package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// recoveryTimeout is how long RecoverLog waits for a node to read its records, and for the survivor to lead.
const recoveryTimeout = 10 * time.Second

// RecoverLog finds the longest history of a log that cannot continue without loss and, if the request confirms it,
// makes the replica with that history the only voter.
func (s *Service) RecoverLog(
	ctx context.Context, request *weirv1.RecoverLogRequest,
) (*weirv1.RecoverLogResponse, error) {
	state, log, err := s.readCatalogEntry(ctx, request.Log)
	if err != nil {
		return nil, err
	}
	if log.ID == ids.CatalogLog && s.cluster.IsWaitingAfterRestore() {
		if request.Confirm {
			if err := s.acceptRestore(ctx, state); err != nil {
				return nil, err
			}
		}
		return &weirv1.RecoverLogResponse{
			Node: s.cluster.Name(), NextOffset: state.Version, Recovered: request.Confirm,
		}, nil
	}
	recovery, err := s.planRecovery(ctx, state, log, request.FromNode)
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	response := &weirv1.RecoverLogResponse{Node: state.NodeName(recovery.Survivor.Node()), NextOffset: recovery.Offset}
	if !request.Confirm {
		return response, nil
	}
	// The recovery archives the other replicas, after which they can repair nothing. The catalog needs no records.
	err = s.cluster.RepairRecords(ctx, log.ID, recovery.Survivor.Node())
	if err != nil && request.FromNode == "" && log.ID != ids.CatalogLog {
		return nil, cluster.ConvertError(err)
	}
	if err := s.cluster.ForceSoleVoter(ctx, log.ID, recovery); err != nil {
		return nil, cluster.ConvertError(err)
	}
	recovered := log.KeepOnly(recovery.Survivor)
	err = s.waitForView(ctx, state, &recovered, func(view *logView) bool { return view.leader != nil })
	if err != nil {
		err = fmt.Errorf("the replica on %s does not lead log %q yet: %w", response.Node, log.Name, err)
		return nil, cluster.ConvertError(err)
	}
	response.Recovered = true
	return response, nil
}

// acceptRestore starts the replicas of a restored directory. If this node is the catalog's only voter, it also recovers
// each log whose only voter is here, the catalog first, so that clients learn that offsets may be used again.
func (s *Service) acceptRestore(ctx context.Context, state *catalog.State) error {
	s.cluster.AcceptRestore()
	soleLogs := slices.DeleteFunc(slices.Clone(state.LogsOn(s.cluster.NodeID())), func(log *catalog.Log) bool {
		return len(log.Voters) > 1 || log.Moving || log.Deleting
	})
	if !slices.Contains(soleLogs, state.Log(ids.CatalogLog)) {
		return nil
	}
	isWaiting := func(view *logView) bool { return view.findWait().cause == causePossibleLoss }
	for _, log := range soleLogs {
		if err := s.waitForView(ctx, state, log, isWaiting); err != nil {
			return cluster.ConvertError(fmt.Errorf(
				"log %q has not started yet; continue with 'weir log recover --possible-loss --yes': %w", log.Name, err))
		}
		if _, err := s.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: log.Name, Confirm: true}); err != nil {
			return err
		}
	}
	return nil
}

// waitForView surveys log until isExpected returns true, for at most recoveryTimeout.
func (s *Service) waitForView(
	ctx context.Context, state *catalog.State, log *catalog.Log, isExpected func(*logView) bool,
) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for !isExpected(s.surveyLogs(ctx, state, []*catalog.Log{log}).viewLog(log)) {
		if !timer.Wait(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// planRecovery returns the Survivor and Offset of a recovery of log, from the node fromNode unless that is empty.
func (s *Service) planRecovery(
	ctx context.Context, state *catalog.State, log *catalog.Log, fromNode string,
) (catalog.Recovery, error) {
	view := s.surveyLogs(ctx, state, []*catalog.Log{log}).viewLog(log)
	isDiverged := view.isDiverged()
	switch {
	case log.Deleting:
		return catalog.Recovery{}, fmt.Errorf("%w: log %q is being deleted", catalog.ErrPrecondition, log.Name)
	case isDiverged && fromNode == "":
		return catalog.Recovery{}, fmt.Errorf("%w: the replicas of log %q have diverged (%s); choose one with --from",
			catalog.ErrPrecondition, log.Name, describeHistories(view))
	case !isDiverged && hasMajority(view):
		return catalog.Recovery{}, fmt.Errorf("%w: log %q has not lost its majority", catalog.ErrPrecondition, log.Name)
	}
	nodes := listRecordHolders(state, log, fromNode)
	if len(nodes) == 0 && fromNode != "" {
		return catalog.Recovery{}, fmt.Errorf("%w: node %q has no replica of log %q",
			catalog.ErrInvalidArgument, fromNode, log.Name)
	}
	recovery, err := s.chooseLongestHistory(ctx, state, log, nodes)
	if isDiverged {
		recovery.Offset = 0 // The histories may differ anywhere.
	}
	return recovery, err
}

// hasMajority reports whether the log can continue without loss.
func hasMajority(view *logView) bool {
	votingStates := []replica.FlowState{replica.StateReplicating, replica.StatePaused, replica.StateRecovering}
	votingCount := view.countReplicas(func(status *weirv1.ReplicaStatus) bool {
		return slices.Contains(votingStates, replica.FlowState(status.State))
	})
	// During a move the voters are uncertain, so only a leader shows that a majority is left.
	return view.isAvailable() || (!view.log.Moving && votingCount > len(view.log.Voters)/2)
}

func describeHistories(view *logView) string {
	var descriptions []string
	for _, status := range view.replicas {
		description := fmt.Sprintf("%s has next_offset=%d", status.Node, status.NextOffset)
		if status.State == stateUnreachable {
			description = status.Node + " is unreachable"
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, ", ")
}

// listRecordHolders returns the nodes of the replicas of log and their successors: a node that lost its WAL keeps its
// stored records under its new ID. A non-empty name selects the nodes with that name.
func listRecordHolders(state *catalog.State, log *catalog.Log, name string) (nodes []ids.NodeID) {
	for id := range log.Replicas() {
		holderName := state.NodeName(id.Node())
		if name != "" && holderName != name {
			continue
		}
		nodes = append(nodes, id.Node())
		if successor := state.NodeByName(holderName); successor != nil {
			nodes = append(nodes, successor.ID)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// chooseLongestHistory chooses among nodes the replica that Raft would elect, unless a store has more records than that
// replica has in its store and its entries together.
func (s *Service) chooseLongestHistory(
	ctx context.Context, state *catalog.State, log *catalog.Log, nodes []ids.NodeID,
) (catalog.Recovery, error) {
	reachable := s.cluster.ProbeNodes(ctx, nodes, reportTimeout)
	nodes = slices.DeleteFunc(nodes, func(id ids.NodeID) bool { return !reachable[id] })
	offsets, err := s.cluster.FindStoredOffsets(ctx, log.ID, nodes, recoveryTimeout)
	if err != nil {
		return catalog.Recovery{}, err
	}
	// The survey follows the answers, so that it includes the replicas of a node that was starting.
	view := s.surveyLogs(ctx, state, []*catalog.Log{log}).viewLog(log)
	best := chooseNewestReplica(view, nodes)
	survivor := ids.ReplicaID(best.GetReplicaId())
	committedOffset := max(best.GetNextOffset(), offsets[survivor.Node()].GetNextOffset())
	endOffset := max(committedOffset, offsets[survivor.Node()].GetReplicaNextOffset())
	for _, id := range nodes {
		// The catalog continues from its newest copy, so it needs no store.
		if storedOffset := offsets[id].NextOffset; storedOffset > endOffset && view.log.ID != ids.CatalogLog {
			survivor = cmp.Or(view.log.ReplicaOn(id), ids.NewReplicaID(id, view.log.NextGeneration))
			committedOffset = storedOffset
			endOffset = storedOffset
		}
	}
	if survivor == 0 {
		err = fmt.Errorf("%w: no replica of log %q is reachable, and no node that joined again has kept its records; "+
			"if none will return, delete the log with --force", catalog.ErrPrecondition, view.log.Name)
	}
	return catalog.Recovery{Survivor: survivor, Offset: committedOffset}, err
}

// chooseNewestReplica returns the running replica on nodes that Raft would elect, or nil.
func chooseNewestReplica(view *logView, nodes []ids.NodeID) *weirv1.ReplicaStatus {
	candidates := slices.DeleteFunc(slices.Clone(view.replicas), func(status *weirv1.ReplicaStatus) bool {
		return status.State == stateUnreachable || !slices.Contains(nodes, ids.ReplicaID(status.ReplicaId).Node())
	})
	if len(candidates) == 0 {
		return nil
	}
	return slices.MaxFunc(candidates, func(a, b *weirv1.ReplicaStatus) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
	})
}

// addRefusedKafkaConsumers leaves the cluster healthy, because the logs may have no such consumer.
func (b *statusBuilder) addRefusedKafkaConsumers() {
	if !slices.ContainsFunc(b.state.Nodes(), func(member *catalog.Node) bool { return member.KafkaAddress != "" }) {
		return
	}
	var logs logList
	for _, log := range b.state.Logs() {
		if log.RequiresLeaderEpoch() && !catalog.IsInternalLog(log.Name) {
			logs.add(log)
		}
	}
	b.addLogProblem(severityInfo, "kafka-consumers", logs,
		"refuse Kafka consumers without leader epochs, such as KafkaJS, after a forced recovery; "+
			"stop them, then run 'weir log update NAME --kafka-consumers-stopped'")
}
