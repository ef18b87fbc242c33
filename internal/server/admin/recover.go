package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/pace"
)

// recoveryTimeout is how long RecoverLog waits for the survivor to lead.
const recoveryTimeout = 10 * time.Second

// RecoverLog finds the best surviving replica of a log that has lost its majority and, if the request
// confirms it, makes that replica the only voter.
func (s *Service) RecoverLog(ctx context.Context, request *weirv1.RecoverLogRequest) (*weirv1.RecoverLogResponse, error) {
	state, log, err := s.readCatalogEntry(ctx, request.Log)
	if err != nil {
		return nil, err
	}
	survivor, err := chooseSurvivor(s.surveyLogs(ctx, state, []*catalog.Log{log}).viewLog(log))
	if err == nil && survivor.GetLastIndex() == 0 && log.ID != ids.CatalogLog {
		survivor, err = s.chooseStoredRecords(ctx, state, log, survivor)
	}
	if err == nil && survivor == nil {
		err = fmt.Errorf("%w: no replica of log %q is reachable, and no node that joined again has kept its records; if none will return, delete the log",
			catalog.ErrPrecondition, log.Name)
	}
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	response := &weirv1.RecoverLogResponse{Node: survivor.Node, NextOffset: survivor.NextOffset}
	if !request.Confirm {
		return response, nil
	}
	if err := s.cluster.ForceSoleVoter(ctx, log.ID, ids.ReplicaID(survivor.ReplicaId)); err != nil {
		return nil, cluster.ConvertError(err)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	recovered := log.KeepOnly(ids.ReplicaID(survivor.ReplicaId))
	for s.surveyLogs(ctx, state, []*catalog.Log{&recovered}).viewLog(&recovered).leader == nil {
		if !pace.Wait(ctx, pollInterval) {
			return nil, cluster.ConvertError(fmt.Errorf("the replica on %s does not lead log %q yet: %w", survivor.Node, log.Name, ctx.Err()))
		}
	}
	response.Recovered = true
	return response, nil
}

// chooseStoredRecords returns a replica on the node that has stored the most records of log, for a log whose reachable
// replicas have no entries. A node that lost its WAL keeps its records under its new ID. If no node has any record,
// the result is emptyReplica, which may be nil.
func (s *Service) chooseStoredRecords(ctx context.Context, state *catalog.State, log *catalog.Log, emptyReplica *weirv1.ReplicaStatus) (*weirv1.ReplicaStatus, error) {
	var nodes []ids.NodeID
	for replica := range log.Replicas() {
		if member := state.NodeByName(state.NodeName(replica.Node())); member != nil && !slices.Contains(nodes, member.ID) {
			nodes = append(nodes, member.ID)
		}
	}
	offsets, _ := cluster.CallNodes(ctx, nodes, recoveryTimeout, func(ctx context.Context, id ids.NodeID) (uint64, error) {
		return s.cluster.FindStoredOffset(ctx, log.ID, id)
	})
	best := emptyReplica
	for _, id := range nodes {
		if offsets[id] > best.GetNextOffset() {
			replica := cmp.Or(log.ReplicaOn(id), ids.NewReplicaID(id, log.NextGeneration))
			best = &weirv1.ReplicaStatus{Node: state.NodeName(id), ReplicaId: uint64(replica), NextOffset: offsets[id]}
		}
	}
	return best, ctx.Err()
}

// chooseSurvivor returns the reachable replica that Raft would elect, or nil. It refuses a log that can still
// recover without loss.
func chooseSurvivor(view *logView) (*weirv1.ReplicaStatus, error) {
	survivors := slices.DeleteFunc(slices.Clone(view.replicas), func(status *weirv1.ReplicaStatus) bool { return status.State == stateUnreachable })
	if len(survivors) == 0 {
		return nil, nil
	}
	best := slices.MaxFunc(survivors, func(a, b *weirv1.ReplicaStatus) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
	})
	trustedCount := view.countReplicas(func(status *weirv1.ReplicaStatus) bool {
		return status.State != stateUnreachable && status.State != stateSuspect
	})
	// During a move the voters are uncertain, so only a leader shows that a majority is left.
	if view.isAvailable() || !view.log.Moving && trustedCount > len(view.log.Voters)/2 {
		return nil, fmt.Errorf("%w: log %q has not lost its majority", catalog.ErrPrecondition, view.log.Name)
	}
	return best, nil
}
