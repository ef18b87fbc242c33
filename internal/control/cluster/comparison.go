package cluster

import (
	"context"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/consistencycheck"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// compareReplicas finds the replicas that have diverged or been superseded. It needs neither a leader nor the catalog.
func (s *session) compareReplicas(ctx context.Context) error {
	checker := consistencycheck.Checker{Node: s.node, Dial: s.dialNode}
	for timer.Wait(ctx, consistencycheck.Interval) {
		s.collectSupersededReplicas()
		checker.CompareWithPeers(ctx)
	}
	return nil
}

// collectSupersededReplicas passes the replicas with a SupersedingLeader to the reconciler.
func (s *session) collectSupersededReplicas() {
	statuses := map[ids.LogID]node.ReplicaStatus{}
	s.node.VisitStatuses(nil, func(log ids.LogID, status replica.Status) {
		if status.SupersedingLeader != 0 {
			statuses[log] = node.ReplicaStatus{Status: status, Log: log}
		}
	})
	s.supersededStatuses.Store(&statuses)
	if len(statuses) > 0 {
		s.catalog.ReportLocalEvent()
	}
}

// findSupersedingLeader implements reconciler.Config.FindSupersedingLeader.
func (s *session) findSupersedingLeader(log ids.LogID, id ids.ReplicaID) ids.ReplicaID {
	if statuses := s.supersededStatuses.Load(); statuses != nil && (*statuses)[log].ID == id {
		return (*statuses)[log].SupersedingLeader
	}
	return 0
}

func (v *service) CompareReplicas(
	_ context.Context, request *clusterv1.CompareReplicasRequest,
) (*clusterv1.CompareReplicasResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	return consistencycheck.AnswerComparison(s.node, request), nil
}
