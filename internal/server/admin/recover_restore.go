package admin

// This file recovers the catalog at a node that starts no replica, because its directory may be an old copy.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// recoverRestoredDirectory starts this node's replicas, and recovers the catalog. If this node is its only voter, it
// also recovers each log whose only voter is here, so that clients learn that records may be lost. Unless
// isConfirmed, it only names those logs: their offsets are unknown until the replicas start.
func (s *Service) recoverRestoredDirectory(
	ctx context.Context, state *catalog.State, isConfirmed bool,
) (*weirv1.RecoverLogResponse, error) {
	logs := listLogsRecoveredWithCatalog(state, s.cluster.NodeID())
	if !isConfirmed {
		response := &weirv1.RecoverLogResponse{Node: s.cluster.Name(), NextOffset: state.Version}
		for _, log := range logs {
			response.RestoredLogs = append(response.RestoredLogs, &weirv1.RestoredLog{Log: log.Name})
		}
		return response, nil
	}
	if err := s.startRestoredReplicas(ctx); err != nil {
		return nil, err
	}
	response, err := s.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: catalog.CatalogLogName, Confirm: true})
	if err != nil {
		return nil, err
	}
	// The catalog continues from its newest copy, which may be ahead of what its replica knows to be committed.
	response.NextOffset = max(response.NextOffset, state.Version)
	var recovered logList
	recovered.addLogs(state.Log(ids.CatalogLog), 1)
	for _, log := range logs {
		result, err := s.recoverRestoredLog(ctx, state, log)
		if err != nil {
			return nil, fmt.Errorf("log %q was not recovered: %w; recovered_count=%d, including %s (see 'weir log describe'); "+
				"'weir log recover --possible-loss --yes' recovers the remaining logs",
				log.Name, err, recovered.count, strings.Join(recovered.examples, ", "))
		}
		if result.Recovered {
			recovered.addLogs(log, 1)
		}
		response.RestoredLogs = append(response.RestoredLogs, result)
	}
	return response, nil
}

// listLogsRecoveredWithCatalog returns the user logs whose only voter is on node, if that of the catalog is too.
func listLogsRecoveredWithCatalog(state *catalog.State, node ids.NodeID) []*catalog.Log {
	soleLogs := slices.DeleteFunc(state.LogsOn(node), func(log *catalog.Log) bool {
		return len(log.Voters) > 1 || log.Moving || log.Deleting
	})
	index := slices.Index(soleLogs, state.Log(ids.CatalogLog))
	if index < 0 {
		return nil
	}
	return slices.Delete(soleLogs, index, index+1)
}

// startRestoredReplicas accepts the directory, and waits until this node runs its replicas or has given up its ID for an
// unusable WAL. It fails if that WAL holds the catalog's only voter, since the operator has not accepted that loss.
func (s *Service) startRestoredReplicas(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	restoredID := s.cluster.NodeID()
	s.cluster.AcceptRestore()
	for !s.cluster.Ready() && s.cluster.NodeID() == restoredID {
		if s.cluster.HasLostCatalog() {
			return fmt.Errorf("%w: %s", catalog.ErrPrecondition, cluster.LostCatalogReason)
		}
		if !timer.Wait(ctx, pollInterval) {
			return fmt.Errorf("node %s has not started its replicas yet; once 'weir status' reports the cause %s, "+
				"continue with 'weir log recover --possible-loss --yes': %w", s.cluster.Name(), causePossibleLoss, ctx.Err())
		}
	}
	return nil
}

// recoverRestoredLog recovers log if it waits with causePossibleLoss. Any other cause needs the operator's own decision.
func (s *Service) recoverRestoredLog(
	ctx context.Context, state *catalog.State, log *catalog.Log,
) (*weirv1.RestoredLog, error) {
	surveyed := s.surveyLogs(ctx, state, []*catalog.Log{log})
	if surveyed.viewLog(log).findWait().cause != causePossibleLoss {
		return &weirv1.RestoredLog{Log: log.Name}, surveyed.errs[s.cluster.NodeID()]
	}
	response, err := s.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: log.Name, Confirm: true})
	if err != nil {
		return nil, err
	}
	return &weirv1.RestoredLog{Log: log.Name, Recovered: true, NextOffset: response.NextOffset}, nil
}
