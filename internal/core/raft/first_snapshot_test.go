package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) addReplicaThatNeedsFirstSnapshot() *testReplica {
	added := c.addReplica(4, Configuration{})
	added.durable.NeedsFirstSnapshot = true
	added.restart()
	return added
}

func TestLearnerThatNeedsAFirstSnapshotTakesNoEntryBeforeIt(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	leader := c.replicas[1]
	committedIndex := leader.propose(3)
	learner := c.addReplicaThatNeedsFirstSnapshot()
	require.NoError(t, leader.ProposeConfiguration(toIDs(1, 2, 3), toIDs(4)))
	c.advance(time.Second)
	request := learner.Recovery()
	require.GreaterOrEqual(t, request.TargetIndex, committedIndex)
	leader.propose(3)
	c.advance(time.Second)
	require.Equal(t, request, learner.Recovery(), "later commits must not restart the transfer")
	require.Zero(t, learner.LastIndex())

	configuration, _ := leader.Configuration()
	learner.installSnapshot(Snapshot{Index: leader.CommitIndex(), Term: leader.Term(), Configuration: configuration})
	lastIndex := leader.propose(1)
	c.advance(time.Second)
	require.Equal(t, lastIndex, learner.CommitIndex())
	require.Zero(t, learner.Recovery())
}

func TestFirstSnapshotDependsOnTheLeadersState(t *testing.T) {
	for name, test := range map[string]struct {
		message        Message
		expectedTarget uint64
	}{
		"uncertain commit index":   {Message{Flags: FlagUseReserve, RecoveryIndex: 2}, 0},
		"lower target of a leader": {Message{RecoveryIndex: 2}, 5},
		"required voter":           {Message{Flags: FlagUseReserve | FlagUrgent, RecoveryIndex: 2}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			added := newTestCluster(t, 3, Options{}).addReplicaThatNeedsFirstSnapshot()
			m := test.message
			m.Type, m.Log, m.From, m.To, m.Term, m.Commit = MessageAppend, added.logID, toID(1), toID(4), 1, 5
			added.Step(0, &m)
			require.Equal(t, test.expectedTarget, added.Recovery().TargetIndex)
		})
	}
}
