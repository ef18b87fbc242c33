package raft

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) listLeaders(numbers ...int) (leaders []*testReplica) {
	for _, number := range numbers {
		if c.replicas[number].HasCommittedInTerm() {
			leaders = append(leaders, c.replicas[number])
		}
	}
	return leaders
}

func TestFailoverTakesOneTerm(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.connect(2, 3)
	c.setSuspected(2, 1, true)
	c.setSuspected(3, 1, true)
	c.advance(5 * time.Millisecond)
	require.Len(t, c.listLeaders(2, 3), 1)
	require.Equal(t, uint64(2), c.replicas[2].Term())
}

func TestOneSuspiciousFollowerDoesNotDeposeLeader(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.setSuspected(3, 1, true)
	c.advance(3 * time.Second)
	require.Equal(t, RoleLeader, c.replicas[1].Role())
	require.Equal(t, uint64(1), c.replicas[3].Term())

	c.setSuspected(3, 1, false)
	c.advance(2 * time.Second)
	c.requireIdle()
}

func TestRestartedLeaderIsReplacedWithoutSuspicion(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.replicas[1].restart()
	c.replicas[2].OnLinkReset(c.now, 1)
	c.replicas[3].OnLinkReset(c.now, 1)
	c.advance(100 * time.Millisecond)
	require.Len(t, c.listLeaders(1, 2, 3), 1)
}

func TestLeaderStepsDownWhenOnlyReplicationIsCut(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.drop(func(m *Message) bool { return m.From == toID(1) && !m.Type.IsControl() })
	c.replicas[1].propose(1)
	c.advance(2 * time.Second)
	require.Len(t, c.listLeaders(2, 3), 1)
}

func TestDeletedLeaderIsReplaced(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.drop(func(m *Message) bool { return m.Type == MessageTimeoutNow })
	require.NoError(t, c.replicas[1].changeVotersAtOnce(toIDs(2, 3), nil))
	c.settle()
	delete(c.replicas, 1)
	c.advance(2 * time.Second)
	require.Len(t, c.listLeaders(2, 3), 1)
}

func TestSlowDisksElectLeader(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	for _, r := range c.replicas {
		r.restart()
		r.isStalled = true
	}
	for range 20 {
		c.advance(time.Second)
		for _, r := range c.listReplicas() {
			r.syncWrites()
		}
	}
	require.Len(t, c.listLeaders(1, 2, 3), 1)
}

func TestLeadershipTransfer(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	leader := c.replicas[1]
	require.ErrorIs(t, leader.TransferLeadership(c.now, toID(4)), ErrInvalidTransferee)
	c.connect(1, 2)
	require.NoError(t, leader.TransferLeadership(c.now, toID(3)))
	_, err := leader.Propose(EntryClient, nil)
	require.ErrorIs(t, err, ErrTransferring)
	c.advance(600 * time.Millisecond)
	index := leader.propose(1)

	c.filter = nil
	require.NoError(t, leader.TransferLeadership(c.now, toID(3)))
	c.advance(200 * time.Millisecond)
	require.Len(t, c.listLeaders(3), 1)
	require.Equal(t, index+1, c.replicas[3].CommitIndex())
}

func TestCandidateGivesUpWhenOnlySuspectVotesRemain(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.connect(1, 3)
	c.replicas[1].propose(1)
	c.replicas[2].durable.IsRollbackPossible = true
	c.replicas[2].restart()
	c.connect(1, 2)
	c.replicas[1].propose(1)
	c.filter = nil
	require.Equal(t, RoleFollower, c.campaign(3).Role(), "replica 1 has a longer log, and replica 2 is suspect")
}

func TestFrozenCandidateGetsNoVoteFromDiskRestoredMeanwhile(t *testing.T) {
	c := newTestCluster(t, 5, Options{})
	backup := c.replicas[2].durable
	backup.Entries = slices.Clone(backup.Entries)
	backup.IsRollbackPossible = true
	c.connect(1, 3, 4, 5)
	c.replicas[3].durable.IsRollbackPossible = true
	c.replicas[3].restart()
	require.Equal(t, RoleCandidate, c.campaign(3).Role(), "a suspect candidate needs the vote of replica 2")

	c.connect(1, 2, 4)
	require.Equal(t, RoleLeader, c.campaign(1).Role())
	c.replicas[1].propose(1)
	c.replicas[2].durable = backup
	c.replicas[2].restart()
	c.connect(2, 3)
	c.advance(time.Second)
	require.NotEqual(t, RoleLeader, c.replicas[3].Role())
	require.True(t, c.replicas[2].IsRollbackPossible())
}

// Every message waits longer than any timeout, as in the queue of an overloaded node.
func TestElectionConvergesBehindLongQueues(t *testing.T) {
	const queueDelay = 3 * time.Second
	c := newTestCluster(t, 3, Options{})
	c.queueDelay = queueDelay
	arrivals := map[time.Duration][]Message{}
	sentCount := 0
	c.filter = func(m *Message) bool {
		if m.To != toID(1) && m.From != toID(1) {
			arrivals[c.now+queueDelay/2] = append(arrivals[c.now+queueDelay/2], *m)
			sentCount++
		}
		return false
	}
	c.setSuspected(2, 1, true)
	c.setSuspected(3, 1, true)
	for end := c.now + 20*queueDelay; c.now < end; c.advance(time.Millisecond) {
		for _, m := range arrivals[c.now] {
			c.replicas[int(m.To.Node())].Step(c.now, &m)
		}
	}
	require.Len(t, c.listLeaders(2, 3), 1)
	require.LessOrEqual(t, c.replicas[2].Term(), uint64(4))
	require.Less(t, sentCount, 60)
	c.requireIdle()
}
