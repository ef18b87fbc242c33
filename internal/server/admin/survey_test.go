package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestLeaderCountIncludesAnElectionDuringTheSurvey(t *testing.T) {
	key := replicaKey{log: ids.CatalogLog + 1, replica: ids.NewReplicaID(1, 1)}
	surveyed := &survey{
		nodes:    map[ids.NodeID]*weirv1.NodeStatus{1: {}},
		replicas: map[replicaKey]*weirv1.ReplicaStatus{key: {Role: "follower"}},
	}
	for range 2 {
		surveyed.updateReplicas(map[replicaKey]*weirv1.ReplicaStatus{key: {Role: "leader"}})
		require.EqualValues(t, 1, surveyed.nodes[1].LeaderCount)
	}
}
