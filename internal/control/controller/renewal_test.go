package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestRenewalWaitsForEveryVoter(t *testing.T) {
	type nodes = []ids.NodeID
	for name, test := range map[string]struct {
		replicaCount                                        int
		damaged, suspect, current, learners, withoutHistory nodes
		lags                                                map[ids.NodeID]uint64
		expected                                            ids.NodeID
	}{
		"all have the records":  {replicaCount: 3, damaged: nodes{3}, current: nodes{1, 2}, lags: map[ids.NodeID]uint64{2: 3, 3: 7}, expected: 3},
		"a voter has a tail":    {replicaCount: 3, damaged: nodes{3}, current: nodes{1, 2}, withoutHistory: nodes{2}},
		"a voter is paused":     {replicaCount: 3, damaged: nodes{3}, current: nodes{1}, withoutHistory: nodes{2}},
		"a voter is silent":     {replicaCount: 3, damaged: nodes{3}, current: nodes{1}},
		"a voter lags slightly": {replicaCount: 3, damaged: nodes{3}, current: nodes{1, 2}, lags: map[ids.NodeID]uint64{2: 3, 3: 2}},
		"a voter lacks an entry of an earlier term": {
			replicaCount: 3, damaged: nodes{3}, current: nodes{1, 2}, lags: map[ids.NodeID]uint64{2: 11, 3: 100},
		},
		"one of five lags":           {replicaCount: 5, damaged: nodes{5}, current: nodes{1, 2, 3}, lags: map[ids.NodeID]uint64{4: 9, 5: 2}},
		"two of five are damaged":    {replicaCount: 5, damaged: nodes{4, 5}, current: nodes{1, 2, 3}, withoutHistory: nodes{4, 5}, expected: 4},
		"a voter is suspect":         {replicaCount: 3, suspect: nodes{3}, current: nodes{1, 2}},
		"a learner is suspect":       {replicaCount: 3, suspect: nodes{3}, current: nodes{1, 2}, learners: nodes{3}, expected: 3},
		"a learner and a slow voter": {replicaCount: 3, suspect: nodes{3}, current: nodes{1}, learners: nodes{3}, withoutHistory: nodes{2}},
	} {
		t.Run(name, func(t *testing.T) {
			entry := catalog.NewLog(2, "log", nodes{1, 2, 3, 4, 5}[:test.replicaCount])
			listReplicas := func(members nodes) (replicas []uint64) {
				for _, node := range members {
					replicas = append(replicas, uint64(entry.ReplicaOn(node)))
				}
				return replicas
			}
			log := logHistory{Log: &entry, damagedNodes: test.damaged, rollbackNodes: test.suspect, report: &clusterv1.LeaderReport{
				CurrentVoters: listReplicas(test.current), Learners: listReplicas(test.learners),
				ReplicasWithoutHistory: listReplicas(test.withoutHistory), EntryLags: map[uint64]uint64{}, TermStartLag: 10,
			}}
			for node, lag := range test.lags {
				log.report.EntryLags[uint64(entry.ReplicaOn(node))] = lag
			}
			require.Equal(t, test.expected, log.findRenewableReplica().Node())
		})
	}
}

// A replica on loan still votes after its log has begun to move home, but fetches no history any more.
func TestRenewalWaitsForNoRetiringLoan(t *testing.T) {
	home := []ids.NodeID{1, 2, 3}
	entry := catalog.NewLog(2, "log", home).StartLoan([]ids.NodeID{1, 2, 4}, true).StartMove(home)
	getID := func(node ids.NodeID) uint64 { return uint64(entry.ReplicaOn(node)) }
	log := logHistory{Log: &entry, damagedNodes: []ids.NodeID{3}, report: &clusterv1.LeaderReport{
		CurrentVoters: []uint64{getID(1), getID(2), getID(4)}, Learners: []uint64{getID(3)}, ReplicasWithoutHistory: []uint64{getID(4)},
	}}
	require.Equal(t, entry.ReplicaOn(3), log.findRenewableReplica())
}
