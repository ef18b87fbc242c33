package cluster

// This file has the checks that a leader makes before a move may delete replicas.

import (
	"context"
	"math"
	"sync"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/internal/sys/wakeup"
)

// verificationExpiry is how long the result of a verification holds, whether it succeeded or failed.
const verificationExpiry = 10 * time.Second

// verifications has the logs whose local replica is about to become their only one.
type verifications struct {
	// requestedLogs is the set of the *catalog.Log that verifyLastReplicas is to verify. requested follows each addition.
	requestedLogs sync.Map
	requested     wakeup.Signal
	// results maps a *catalog.Log to whether its records are intact.
	results sync.Map
}

// isReducingToOneVoter reports whether the move of log keeps one of the voters of configuration and copies no record.
func isReducingToOneVoter(log *catalog.Log, configuration raft.Configuration) bool {
	return len(log.Voters) == 1 && len(configuration.Voters) > 1 && configuration.IsVoter(log.Voters[0])
}

// checkLog reports whether the local records of log were just found intact, and otherwise requests a verification.
func (v *verifications) checkLog(log *catalog.Log) bool {
	if isIntact, found := v.results.Load(log); found {
		return isIntact.(bool)
	}
	v.requestedLogs.Store(log, true)
	v.requested.Broadcast()
	return false
}

// verifyLastReplicas verifies the requested replicas, and repairs them while their peers still exist.
func (s *session) verifyLastReplicas(ctx context.Context) error {
	v := &s.verifications
	for ctx.Err() == nil {
		requested := v.requested.Next()
		for key := range v.requestedLogs.Range {
			log := key.(*catalog.Log)
			err := s.node.RepairRecords(ctx, log.ID)
			if err == nil {
				err = s.node.RepairKeyFiles(ctx, log.ID, math.MaxUint64)
			}
			if err != nil && ctx.Err() == nil {
				s.logger.Error("a log keeps its other replicas, because the one that is to remain cannot be verified or repaired",
					"log", log.Name, "error", err)
			}
			v.results.Store(log, err == nil)
			v.requestedLogs.Delete(log)
			go func() {
				timer.Wait(ctx, verificationExpiry)
				v.results.Delete(log)
			}()
		}
		select {
		case <-requested:
		case <-ctx.Done():
		}
	}
	return nil
}

// confirmSettledVoters empties report.SettledVoters unless a quorum confirms that this node still leads log with the
// voters of the catalog. The configuration of a deposed leader can equal the target of a later move.
func (s *session) confirmSettledVoters(ctx context.Context, log *catalog.Log, report *clusterv1.LeaderReport) {
	var status replica.Status
	err := s.node.InspectReplica(ctx, log.ID, true, func(r *replica.Replica) { status = r.Status() })
	if err != nil || status.Term != report.Term || !status.Configuration.Equal(raft.Configuration{Voters: log.Voters}) {
		report.SettledVoters = nil
	}
}
