package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestLogWhoseQuorumNeedsARecoveringReplicaIsUnavailable(t *testing.T) {
	leader := &weirv1.ReplicaStatus{Node: "n1", Leader: "n1", Role: "leader", State: "replicating", VoterCount: 3}
	view := &logView{
		log: new(catalog.NewLog(2, "payments", []ids.NodeID{1, 2, 3})), leader: leader, newest: leader,
		replicas: []*weirv1.ReplicaStatus{
			leader,
			{Node: "n2", Leader: "n1", Role: "follower", State: "recovering", VoterCount: 3, Recovery: &weirv1.Recovery{}},
			{Node: "n3", Role: "follower", State: stateUnreachable},
		},
	}
	require.Contains(t, view.describeProblem(), "unavailable")
}
