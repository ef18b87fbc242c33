package admin

import (
	"fmt"
	"strings"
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

func TestLogWithoutALeaderNamesAHungVoterOnlyIfItsLogIsAhead(t *testing.T) {
	for lastIndex, expectedCause := range map[uint64]string{7: "", 8: "waiting-for-node"} {
		surveyed := &survey{
			nodes:    map[ids.NodeID]*weirv1.NodeStatus{1: {}, 2: {FsyncDelayMs: 30_000}, 3: {}},
			replicas: map[replicaKey]*weirv1.ReplicaStatus{},
		}
		log := new(catalog.NewLog(2, "payments", []ids.NodeID{1, 2, 3}))
		for id := range log.Replicas() {
			status := &weirv1.ReplicaStatus{
				Node: fmt.Sprint("n", id.Node()), Role: "candidate", State: "replicating", LastTerm: 1, LastIndex: 7,
			}
			if id.Node() == 2 {
				status.LastIndex = lastIndex
			}
			surveyed.replicas[replicaKey{log.ID, id}] = status
		}
		view := surveyed.viewLog(log)
		require.Equal(t, expectedCause, view.findWait().cause)
		require.Equal(t, expectedCause != "", strings.Contains(view.describeProblem(), "waiting for n2"))
	}
}
