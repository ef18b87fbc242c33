package admin

// This file chooses the history from which a forced recovery continues.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/forcedrecovery"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// recoveryPlan has the Survivor and Offset of a recovery, and the facts from which they follow.
type recoveryPlan struct {
	catalog.Recovery
	view *logView
	// offsets has the answers of the nodes among which the survivor was chosen.
	offsets storedOffsetsByNode
	// endOffset is the survivor's findEndOffset, or prefixEndOffset.
	endOffset uint64
	// prefixEndOffset is 0 unless the log continues before the survivor's first missing range, which begins there.
	prefixEndOffset uint64
	// damagedOffset is nil unless verifySurvivor has found damage that remains.
	damagedOffset *uint64
	// lacksKeys means that verifySurvivor has found no copy of some idempotency keys.
	lacksKeys bool
	// isChosen means that the operator has named the survivor's node.
	isChosen bool
	// hasNewSuccessor means that recheckPlan has failed only because a node without a replica has started.
	hasNewSuccessor bool
	// reachableNodes and unreachableNames divide the nodes that may hold records of the log.
	reachableNodes   []ids.NodeID
	unreachableNames []string
}

type storedOffsetsByNode = map[ids.NodeID]*clusterv1.FindStoredOffsetResponse

// planRecovery returns the recovery of log that request asks for.
func (s *Service) planRecovery(
	ctx context.Context, state *catalog.State, log *catalog.Log, request *weirv1.RecoverLogRequest,
) (*recoveryPlan, error) {
	plan := &recoveryPlan{isChosen: request.FromNode != ""}
	surveyed := s.surveyLogs(ctx, state, []*catalog.Log{log})
	s.confirmFollowers(ctx, surveyed, []*catalog.Log{log})
	if err := plan.checkNeed(surveyed.viewLog(log)); err != nil {
		return nil, err
	}
	candidates := listRecordHolders(state, log, request.FromNode)
	if len(candidates) == 0 && plan.isChosen {
		return nil, fmt.Errorf("%w: node %q has no replica of log %q",
			catalog.ErrInvalidArgument, request.FromNode, log.Name)
	}
	holders := listRecordHolders(state, log, "")
	reachable := s.cluster.ProbeNodes(ctx, holders, reportTimeout)
	isUnreachable := func(id ids.NodeID) bool { return !reachable[id] }
	candidates = slices.DeleteFunc(candidates, isUnreachable)
	plan.reachableNodes = slices.DeleteFunc(slices.Clone(holders), isUnreachable)
	reachableNames := listUniqueNodeNames(state, plan.reachableNodes)
	plan.unreachableNames = slices.DeleteFunc(listUniqueNodeNames(state, holders), func(name string) bool {
		return slices.Contains(reachableNames, name)
	})
	// A restored candidate may wait for the very majority that is lost.
	if log.ID == ids.CatalogLog && request.Confirm {
		s.cluster.AcceptRestores(ctx, candidates)
	}
	offsets, err := s.cluster.Recovery.FindStoredOffsets(ctx, log.ID, candidates, forcedrecovery.DryRun{IsChosen: plan.isChosen}, recoveryTimeout)
	if err != nil {
		return nil, err
	}
	// The survey follows the answers, so that it includes the replicas of a node that was starting.
	surveyed = s.surveyLogs(ctx, state, []*catalog.Log{log})
	for _, id := range candidates {
		if surveyed.errs[id] != nil {
			return nil, fmt.Errorf("%w: node %s did not report its replica of log %q; repeat the command",
				catalog.ErrPrecondition, state.NodeName(id), log.Name)
		}
	}
	plan.view = surveyed.viewLog(log)
	if err := plan.checkNeed(plan.view); err != nil {
		return nil, err
	}
	plan.offsets = offsets
	plan.chooseLongestHistory(candidates, offsets)
	if plan.Survivor == 0 {
		return nil, plan.explainMissingSurvivor(state, request.FromNode)
	}
	survivor := plan.Survivor.Node()
	plan.endOffset = findEndOffset(offsets[survivor])
	if err := s.completeHistory(ctx, plan); err != nil {
		return nil, err
	}
	plan.preferPrefix(candidates)
	plan.preferWholeHistory(candidates)
	if plan.prefixEndOffset > 0 {
		return plan, nil
	}
	survivor = plan.Survivor.Node()
	return plan, plan.checkFirstOffset(state.NodeName(survivor), offsets[survivor].GetUnverifiedFirstOffset())
}

// preferPrefix replaces a survivor that still has a missing range by the longest prefix, the records that one of nodes has before
// its first such range. Their later records then go to archives, so there must be none, or fewer on a node that the operator has chosen.
func (p *recoveryPlan) preferPrefix(nodes []ids.NodeID) {
	if p.offsets[p.Survivor.Node()].GetMissingHistory() == nil || p.view.isDiverged() {
		return
	}
	var best ids.NodeID
	var endOffset uint64
	for _, id := range nodes {
		missing := p.offsets[id].GetMissingHistory()
		lacksFirstRecords := missing == nil && p.offsets[id].GetUnverifiedFirstOffset() > 0
		suffixCount := missing.GetSuffixRecordCount()
		if lacksFirstRecords || (suffixCount > 0 && (!p.isChosen || suffixCount >= missing.PrefixRecordCount)) {
			return
		}
		if missing.GetPrefixRecordCount() > 0 && missing.PrefixEndOffset > endOffset {
			best, endOffset = id, missing.PrefixEndOffset
		}
	}
	if best != 0 {
		p.chooseLongestHistory([]ids.NodeID{best}, storedOffsetsByNode{best: p.offsets[best]})
		p.Offset, p.endOffset, p.prefixEndOffset = min(p.Offset, endOffset), endOffset, endOffset
	}
}

// preferWholeHistory replaces a survivor that still lacks its first records by the best of the nodes that lack none, if that
// loses no later record.
func (p *recoveryPlan) preferWholeHistory(nodes []ids.NodeID) {
	isIncomplete := func(id ids.NodeID) bool { return p.offsets[id].GetUnverifiedFirstOffset() > 0 }
	if !isIncomplete(p.Survivor.Node()) {
		return
	}
	whole := maps.Clone(p.offsets)
	maps.DeleteFunc(whole, func(id ids.NodeID, _ *clusterv1.FindStoredOffsetResponse) bool { return isIncomplete(id) })
	other := *p
	other.chooseLongestHistory(slices.DeleteFunc(slices.Clone(nodes), isIncomplete), whole)
	other.endOffset, other.prefixEndOffset = findEndOffset(whole[other.Survivor.Node()]), 0
	if other.Survivor != 0 && other.endOffset >= p.endOffset {
		*p = other
	}
}

// completeHistory lets a survivor that has taken a tail fetch the earlier records, and updates its first offset in plan.
func (s *Service) completeHistory(ctx context.Context, plan *recoveryPlan) error {
	log, survivor := plan.view.log.ID, plan.Survivor.Node()
	stored := plan.offsets[survivor]
	if stored.GetUnverifiedFirstOffset() == 0 || stored.GetReplicaNextOffset() == 0 {
		return nil
	}
	if _, err := s.cluster.Recovery.RepairSurvivor(ctx, log, survivor, plan.reachableNodes, true, 0); err != nil {
		return err
	}
	offsets, err := s.cluster.Recovery.FindStoredOffsets(ctx, log, []ids.NodeID{survivor}, forcedrecovery.DryRun{}, recoveryTimeout)
	if err == nil {
		stored.UnverifiedFirstOffset = offsets[survivor].GetUnverifiedFirstOffset()
		stored.MissingHistory = offsets[survivor].GetMissingHistory()
	}
	return err
}

// findEndOffset returns the end of the records that a node has in its store and its entries together.
func findEndOffset(response *clusterv1.FindStoredOffsetResponse) uint64 {
	return max(response.GetNextOffset(), response.GetReplicaNextOffset())
}

func listUniqueNodeNames(state *catalog.State, nodes []ids.NodeID) (names []string) {
	for _, id := range nodes {
		names = append(names, state.NodeName(id))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// checkNeed refuses a log that needs no recovery, or one from a node that the operator chooses.
func (p *recoveryPlan) checkNeed(view *logView) error {
	name := view.log.Name
	switch {
	case view.log.Deleting:
		return fmt.Errorf("%w: log %q is being deleted", catalog.ErrPrecondition, name)
	case view.isDiverged() && !p.isChosen && len(view.replicas) > 1:
		return fmt.Errorf("%w: the replicas of log %q have diverged (%s); choose one with --from",
			catalog.ErrPrecondition, name, describeHistories(view))
	case !view.isDiverged() && hasMajority(view):
		return fmt.Errorf("%w: log %q has not lost its majority", catalog.ErrPrecondition, name)
	}
	return nil
}

// checkDryRun refuses to leave out a node whose history the operator has seen considered, or to lose more than the
// operator has seen.
func (p *recoveryPlan) checkDryRun() error {
	for _, response := range p.offsets {
		for _, name := range response.DryRunNodes {
			if slices.Contains(p.unreachableNames, name) {
				return fmt.Errorf("%w: node %s reported its records of log %q to the last run without --yes, and does "+
					"not answer now; bring it back, or run the command without --yes again to see the loss without it",
					catalog.ErrPrecondition, name, p.view.log.Name)
			}
		}
		if p.Offset < response.DryRunOffset {
			return fmt.Errorf("%w: records of log %q from offset %d on may be lost, but the last run without --yes reported "+
				"offset %d; run the command without --yes again to accept that",
				catalog.ErrPrecondition, p.view.log.Name, p.Offset, response.DryRunOffset)
		}
	}
	return nil
}

// recheckPlan fails unless the facts of plan still hold in state and on the nodes.
func (s *Service) recheckPlan(ctx context.Context, state *catalog.State, plan *recoveryPlan) error {
	planned := plan.view.log
	log := state.Log(planned.ID)
	if log == nil {
		return catalog.ErrLogNotFound
	}
	errChanged := fmt.Errorf("%w: the replicas of log %q have changed or returned during the recovery; repeat the command",
		catalog.ErrPrecondition, log.Name)
	// A recovery of the catalog skips generations, which concerns only a survivor that is a new replica.
	isSurvivorIDUsed := plan.Survivor.Generation() >= planned.NextGeneration && log.NextGeneration != planned.NextGeneration
	if isSurvivorIDUsed || len(log.Recoveries) != len(planned.Recoveries) ||
		!slices.Equal(slices.Collect(log.Replicas()), slices.Collect(planned.Replicas())) {
		return errChanged
	}
	logsByNode := map[ids.NodeID][]uint64{}
	for _, id := range listRecordHolders(state, log, "") {
		logsByNode[id] = []uint64{uint64(log.ID)}
	}
	surveyed := s.surveyNodes(ctx, state, logsByNode)
	s.confirmFollowers(ctx, surveyed, []*catalog.Log{log})
	view := surveyed.viewLog(log)
	if err := plan.checkNeed(view); err != nil {
		return err
	}
	var changedNodes []ids.NodeID
	for id := range surveyed.nodes {
		hosted := log.ReplicaOn(id)
		isSame := slices.Contains(plan.reachableNodes, id) && view.findLastEntry(hosted) == plan.view.findLastEntry(hosted)
		if !isSame && !plan.isChosen {
			changedNodes = append(changedNodes, id)
		}
	}
	lostNodes := slices.DeleteFunc(slices.Collect(maps.Keys(surveyed.errs)), func(id ids.NodeID) bool {
		return slices.Contains(plan.reachableNodes, id)
	})
	// A successor has joined under the name of a replica's node, and has no replica of the log.
	isSuccessor := func(id ids.NodeID) bool { return log.ReplicaOn(id) == 0 }
	switch {
	case surveyed.nodes[plan.Survivor.Node()] == nil, len(slices.DeleteFunc(slices.Clone(changedNodes), isSuccessor)) > 0:
		return errChanged
	case s.cluster.HasReturnedNode(ctx, slices.DeleteFunc(slices.Clone(lostNodes), isSuccessor)):
		return errChanged
	case len(changedNodes) > 0,
		s.cluster.HasReturnedNode(ctx, slices.DeleteFunc(lostNodes, func(id ids.NodeID) bool { return !isSuccessor(id) })):
		plan.hasNewSuccessor = true
		return errChanged
	}
	// The last entry tells nothing about a store, and that of a chosen survivor may advance.
	survivor := plan.Survivor.Node()
	offsets, err := s.cluster.Recovery.FindStoredOffsets(ctx, log.ID, []ids.NodeID{survivor}, forcedrecovery.DryRun{}, recoveryTimeout)
	lacksMore := offsets[survivor].GetUnverifiedFirstOffset() > plan.offsets[survivor].GetUnverifiedFirstOffset()
	if err == nil && (findEndOffset(offsets[survivor]) < min(plan.Offset, plan.endOffset) || lacksMore) {
		return errChanged
	}
	return err
}

// findLastEntry returns the zero position unless the replica id is running.
func (v *logView) findLastEntry(id ids.ReplicaID) raft.Position {
	for _, status := range v.replicas {
		if ids.ReplicaID(status.ReplicaId) == id {
			return raft.Position{Term: status.LastTerm, Index: status.LastIndex}
		}
	}
	return raft.Position{}
}

// hasMajority reports whether the log can continue without loss.
func hasMajority(view *logView) bool {
	votingStates := []replica.FlowState{replica.StateReplicating, replica.StatePaused, replica.StateRecovering, replica.StateStandby}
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
// replica has in its store and its entries together. Survivor is 0 if there is neither.
func (p *recoveryPlan) chooseLongestHistory(nodes []ids.NodeID, offsets storedOffsetsByNode) {
	log := p.view.log
	best := chooseNewestReplica(p.view, offsets)
	p.Survivor = ids.ReplicaID(best.GetReplicaId())
	p.Offset = max(best.GetNextOffset(), offsets[p.Survivor.Node()].GetNextOffset())
	endOffset := max(p.Offset, offsets[p.Survivor.Node()].GetReplicaNextOffset())
	if offsets[p.Survivor.Node()].GetIsSoleVoter() {
		p.Offset = endOffset
	}
	for _, id := range nodes {
		// The catalog continues from its newest copy, so it needs no store.
		if storedOffset := offsets[id].NextOffset; storedOffset > endOffset && log.ID != ids.CatalogLog {
			p.Survivor = cmp.Or(log.ReplicaOn(id), ids.NewReplicaID(id, log.NextGeneration))
			p.Offset = storedOffset
			endOffset = storedOffset
		}
	}
	p.excludeReusedOffsets()
	if p.view.isDiverged() {
		p.Offset = 0 // The histories may differ anywhere.
	}
}

// explainMissingSurvivor returns the error for a plan without a Survivor. fromNode is that of the request.
func (p *recoveryPlan) explainMissingSurvivor(state *catalog.State, fromNode string) error {
	name := p.view.log.Name
	var counts []string
	for _, unverified := range p.countUnverifiedRecords(state) {
		counts = append(counts, fmt.Sprintf("%d on %s", unverified.RecordCount, unverified.Node))
	}
	switch {
	case len(counts) > 0:
		subject := "no reachable node has a"
		if p.isChosen {
			subject = "node " + fromNode + " has no"
		}
		return fmt.Errorf("%w: %s verified record of log %q, but damage has left unverified records (%s); recover the log "+
			"from another node or, if no other has its records, delete it with --force: either moves them to an archive, "+
			"which 'weir archive export ID --unverified' prints", catalog.ErrPrecondition, subject, name, strings.Join(counts, ", "))
	case p.isChosen:
		return fmt.Errorf("%w: node %s is unreachable or has no records of log %q; choose another node, or omit --from",
			catalog.ErrPrecondition, fromNode, name)
	}
	return fmt.Errorf("%w: no replica of log %q is reachable, and no node that joined again has kept its records; "+
		"if none will return, delete the log with --force", catalog.ErrPrecondition, name)
}

// countUnverifiedRecords returns the numbers of unverified records that the recovery archives on the nodes of p.offsets.
func (p *recoveryPlan) countUnverifiedRecords(state *catalog.State) (counts []*weirv1.UnverifiedRecords) {
	for _, id := range slices.Sorted(maps.Keys(p.offsets)) {
		fromOffset := p.Offset
		if id == p.Survivor.Node() {
			fromOffset = p.endOffset // The earlier ones stay in its store.
		}
		if recordCount := countRunOffsets(p.offsets[id].UnverifiedRuns, fromOffset); recordCount > 0 {
			counts = append(counts, &weirv1.UnverifiedRecords{Node: state.NodeName(id), RecordCount: recordCount})
		}
	}
	return counts
}

// countRunOffsets returns the number of distinct offsets from fromOffset on in runs, which it sorts.
func countRunOffsets(runs []*clusterv1.UnverifiedRun, fromOffset uint64) (offsetCount uint64) {
	slices.SortFunc(runs, func(a, b *clusterv1.UnverifiedRun) int { return cmp.Compare(a.FirstOffset, b.FirstOffset) })
	for _, run := range runs {
		if firstOffset := max(fromOffset, run.FirstOffset); firstOffset < run.NextOffset {
			offsetCount += run.NextOffset - firstOffset
			fromOffset = run.NextOffset
		}
	}
	return offsetCount
}

// excludeReusedOffsets lowers Offset to that of each recovery of the survivor that a restored copy of it may precede. The
// log has had other records than the copy from there on. Each recovery that the copy follows may have forced one term.
func (p *recoveryPlan) excludeReusedOffsets() {
	isSuspect := slices.ContainsFunc(p.view.replicas, func(status *weirv1.ReplicaStatus) bool {
		return ids.ReplicaID(status.ReplicaId) == p.Survivor && status.State == stateSuspect
	})
	forceCount, _ := raft.SplitCompactTerm(raft.CompactTerm(p.view.findLastEntry(p.Survivor).Term))
	for index, earlier := range p.view.log.Recoveries {
		if isSuspect && index >= int(forceCount) && earlier.Survivor == p.Survivor {
			p.Offset = min(p.Offset, earlier.Offset)
		}
	}
}

// checkFirstOffset refuses a survivor whose store begins at firstOffset, unless a replica has trimmed that far. If the
// operator has chosen it, Offset falls to the first missing record instead, so that the other replicas archive those.
func (p *recoveryPlan) checkFirstOffset(nodeName string, firstOffset uint64) error {
	var trimmedOffset uint64
	for _, status := range p.view.replicas {
		trimmedOffset = max(trimmedOffset, status.FirstOffset)
	}
	if firstOffset <= trimmedOffset {
		return nil
	}
	if p.isChosen {
		p.Offset, p.LostPrefixEnd = min(p.Offset, trimmedOffset), firstOffset
		return nil
	}
	return fmt.Errorf("%w: the longest history of log %q, on %s, lacks offsets %d to %d, which its retention keeps; "+
		"choose another node with --from, or that one to accept the loss; a backup may have them for 'weir restore --log'; "+
		"if that node has evicted them, repeat the command once it can reach the object store",
		catalog.ErrPrecondition, p.view.log.Name, nodeName, trimmedOffset, firstOffset-1)
}

// chooseNewestReplica returns the replica on the nodes of offsets that Raft would elect if none were damaged, or nil.
func chooseNewestReplica(view *logView, offsets storedOffsetsByNode) *weirv1.ReplicaStatus {
	var running, stopped []*weirv1.ReplicaStatus
	for _, status := range view.replicas {
		response := offsets[ids.ReplicaID(status.ReplicaId).Node()]
		if damaged := response.GetStoppedReplica(); damaged != nil {
			stopped = append(stopped, &weirv1.ReplicaStatus{
				ReplicaId: status.ReplicaId, LastTerm: damaged.LastTerm, LastIndex: damaged.LastIndex,
				NextOffset: damaged.CheckpointOffset,
			})
		} else if response != nil && status.State != stateUnreachable {
			running = append(running, status)
		}
	}
	if len(running)+len(stopped) == 0 {
		return nil
	}
	// MaxFunc returns the first of equal candidates.
	return slices.MaxFunc(slices.Concat(running, stopped), func(a, b *weirv1.ReplicaStatus) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
	})
}
