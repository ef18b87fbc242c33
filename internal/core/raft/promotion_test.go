package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newClusterWithUncommittedPromotion returns the voters 1 to 3 and the learner 4. Only replica 1, which is cut off,
// has entry 3, a joint configuration that replaces replica 3 by the learner.
func newClusterWithUncommittedPromotion(t *testing.T) *testCluster {
	c := newTestCluster(t, 3, Options{})
	c.addReplica(4, Configuration{})
	require.NoError(t, c.replicas[1].ProposeConfiguration(toIDs(1, 2, 3), toIDs(4)))
	c.advance(time.Second)
	c.connect(2, 3, 4)
	require.NoError(t, c.replicas[1].changeVotersAtOnce(toIDs(1, 2, 4), nil))
	c.settle()
	return c
}

func TestLearnerThatMissedItsPromotionVotesDespiteItsLongerLog(t *testing.T) {
	c := newClusterWithUncommittedPromotion(t)
	// The first entry of the next leader reaches the learner, and an unreadable write of replica 2.
	c.filter = func(m *Message) bool {
		return m.From != toID(1) && m.To != toID(1) && m.Type != MessageAppendResponse
	}
	c.campaign(3)
	c.filter = func(m *Message) bool { return m.From != toID(1) && m.To != toID(1) && m.From != toID(2) }
	c.advance(200 * time.Millisecond)
	require.EqualValues(t, 2, c.replicas[3].CommitIndex())
	require.Equal(t, Position{Term: 2, Index: 3}, c.replicas[4].log.lastPosition())
	c.replicas[3].rollBack(2)
	c.replicas[2].loseLastWrite(2)
	require.Equal(t, Position{Term: 2, Index: 3}, c.replicas[2].VoteFloor())
	c.replicas[1].restart()
	require.Equal(t, 1, c.runElection(1, 2, 3, 4))
}

func TestJointCandidateWaitsIfItsOutgoingMajorityMayHaveLostAnEntry(t *testing.T) {
	for name, connected := range map[string][]int{"no copy is left": {2, 3}, "the learner has a copy": {2, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithUncommittedPromotion(t)
			c.connect(connected...)
			leader := c.campaign(3)
			require.Equal(t, leader.propose(1), leader.CommitIndex())
			c.replicas[2].loseLastWrite(2)
			c.replicas[3].loseLastWrite(2)
			c.replicas[1].restart()
			c.replicas[4].restart()
			require.Zero(t, c.runElection(1, 2, 3, 4))
		})
	}
}

func TestFormerVoterThatIsALearnerRefusesALogFromBeforeItsDemotion(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.connect(1, 3)
	require.NoError(t, c.replicas[1].changeVotersAtOnce(toIDs(1), toIDs(3)))
	c.advance(time.Second)
	require.Equal(t, c.replicas[1].propose(1), c.replicas[1].CommitIndex())
	c.replicas[3].restart()
	c.setSuspected(2, 1, true)
	require.Zero(t, c.runElection(2, 3))
}
