package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newClusterWithTail returns the voters 1 to 3 and the learner 4, which is caught up but lacks the history.
func newClusterWithTail(t *testing.T) (c *testCluster, leader *testReplica) {
	c = newTestCluster(t, 3, Options{})
	c.addReplica(4, Configuration{}).status.LacksHistory = true
	require.NoError(t, c.replicas[1].ProposeConfiguration(toIDs(1, 2, 3), toIDs(4)))
	c.advance(time.Second)
	return c, c.replicas[1]
}

func (r *testReplica) setLacksHistory(lacksHistory bool) {
	r.status.LacksHistory = lacksHistory
	r.ReportStatus()
	r.cluster.settle()
}

func TestVotersChangeOnlyIfTheirMajorityHasTheHistory(t *testing.T) {
	for _, lacking := range []int{1, 2} {
		c, leader := newClusterWithTail(t)
		c.replicas[lacking].setLacksHistory(true)
		// Replica 3 has the history, but would be only a holder.
		require.ErrorIs(t, leader.ProposeConfiguration(toIDs(1, 2, 4), toIDs(3)), ErrHistoryMissing)
		c.replicas[lacking].setLacksHistory(false)
		require.NoError(t, leader.ProposeConfiguration(toIDs(1, 2, 4), toIDs(3)))
	}
}

func TestHistoryMustReachTheCommitIndex(t *testing.T) {
	c, leader := newClusterWithTail(t)
	c.partition(1, 3, 4)
	leader.propose(1)
	c.settle()
	require.ErrorIs(t, leader.ProposeConfiguration(toIDs(1, 2, 4), toIDs(3)), ErrHistoryMissing)
}

func TestHistoryCountsOnlyInTheTermOfItsReport(t *testing.T) {
	c, _ := newClusterWithTail(t)
	c.connect(1, 3, 4)
	leader := c.campaign(3)
	c.settle()
	require.True(t, leader.HasCommittedInTerm())
	require.False(t, leader.getFollower(2).HasHistory)
	require.ErrorIs(t, leader.ProposeConfiguration(toIDs(1, 2, 4), toIDs(3)), ErrHistoryMissing)
}

func TestHolderIsReleasedOnlyIfEveryVoterHasTheHistory(t *testing.T) {
	c, leader := newClusterWithTail(t)
	require.ErrorIs(t, leader.ProposeConfiguration(toIDs(1, 2, 4), nil), ErrHistoryMissing)
	require.NoError(t, leader.ProposeConfiguration(toIDs(1, 2, 4), toIDs(3)))
	c.advance(time.Second)
	require.ErrorIs(t, leader.ProposeConfiguration(toIDs(1, 2, 4), nil), ErrHistoryMissing)
	c.replicas[4].setLacksHistory(false)
	require.NoError(t, leader.ProposeConfiguration(toIDs(1, 2, 4), nil))
}

func TestCommitWaitsBrieflyForNewVotersThatAlwaysAnswerLast(t *testing.T) {
	for _, hasAnswer := range []bool{true, false} {
		c, leader := newClusterWithTail(t)
		c.replicas[2].isStalled = true
		committed := leader.propose(1)
		c.settle()
		require.ErrorIs(t, leader.ProposeConfiguration(toIDs(1, 2, 4), toIDs(3)), ErrHistoryMissing)
		held := leader.propose(1)
		c.settle()
		require.Equal(t, committed, leader.CommitIndex())
		if hasAnswer {
			c.replicas[2].isStalled = false
			c.settle()
			require.NoError(t, leader.ProposeConfiguration(toIDs(1, 2, 4), toIDs(3)))
			c.settle()
		} else {
			c.advance(leader.options.TransferTimeout + time.Millisecond)
		}
		require.GreaterOrEqual(t, leader.CommitIndex(), held)
	}
}

func TestRolledBackReplicaIsTrustedOnlyWithTheHistory(t *testing.T) {
	for _, winner := range []int{2, 3} {
		c := newTestCluster(t, 3, Options{})
		suspect := c.replicas[3]
		suspect.durable.IsRollbackPossible = true
		suspect.status.LacksHistory = true
		suspect.restart()
		c.campaign(winner)
		c.advance(time.Second)
		require.Equal(t, toID(winner), suspect.Leader())
		require.True(t, suspect.IsRollbackPossible())
		suspect.setLacksHistory(false)
		require.False(t, suspect.IsRollbackPossible())
	}
}

func TestPausedFollowerLearnsWhichOfItsEntriesHaveCommitted(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	former := c.replicas[1]
	committed := former.propose(2)
	c.settle()
	c.connect(2, 3)
	former.propose(2)
	c.settle()
	former.restart()
	c.partition(2, 3)
	leader := c.campaign(2)
	c.settle()
	leader.propose(5)
	c.settle()
	leader.Compact(leader.checkpoint().Index)
	leader.termEnd = Position{Term: 1, Index: committed}

	c.partition(1, 2)
	c.advance(time.Second)
	require.Equal(t, FollowerPaused, leader.getFollower(1).State)
	require.Equal(t, []uint64{committed, committed + 2}, []uint64{former.CommitIndex(), former.LastIndex()})

	// An entry of term 2 says nothing about the follower's entries of term 1.
	former.Step(c.now, &Message{
		Type: MessageCommit, Log: former.logID, From: toID(2), To: toID(1), Term: leader.Term(), Commit: leader.CommitIndex(),
		Index: leader.CommitIndex(), LogTerm: 2,
	})
	require.Equal(t, committed, former.CommitIndex())
}
