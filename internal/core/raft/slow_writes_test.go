package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

// slowWriteDelay is almost two fsyncs of newSlowCluster. It exceeds TransferTimeout, and twice ElectionTimeout.
const slowWriteDelay = 790 * time.Millisecond

// newSlowCluster returns a cluster whose writes complete only in completeWrites.
func newSlowCluster(t *testing.T, voterCount int) *testCluster {
	c := newTestCluster(t, voterCount, Options{})
	c.fsyncDelays = map[ids.NodeID]time.Duration{}
	for _, r := range c.replicas {
		r.isStalled = true
		c.fsyncDelays[r.ID().Node()] = 400 * time.Millisecond
	}
	return c
}

func (c *testCluster) completeWrites(delay time.Duration, numbers ...int) {
	c.advance(delay)
	for _, number := range numbers {
		c.replicas[number].syncWrites()
	}
	c.settle()
}

func TestTransferOnSlowDisksTakesOneTerm(t *testing.T) {
	c := newSlowCluster(t, 3)
	leader := c.replicas[1]
	leader.propose(1)
	require.NoError(t, leader.TransferLeadership(c.now, toID(2)))
	c.completeWrites(slowWriteDelay, 1, 2, 3)
	require.Equal(t, RoleCandidate, c.replicas[2].Role())

	c.drop(func(m *Message) bool { return m.Type == MessageNotLeader })
	c.advance(slowWriteDelay)
	_, err := leader.Propose(EntryClient, nil)
	require.ErrorIs(t, err, ErrTransferring)
	c.completeWrites(0, 2)
	c.completeWrites(slowWriteDelay, 1, 3)
	require.Equal(t, RoleLeader, c.replicas[2].Role())
	require.EqualValues(t, 2, c.replicas[2].Term())
}

func TestDeposedLeaderDoesNotDisturbItsTransferee(t *testing.T) {
	c := newSlowCluster(t, 3)
	require.NoError(t, c.replicas[1].TransferLeadership(c.now, toID(2)))
	c.settle()
	_, err := c.replicas[1].RequestRead()
	require.NoError(t, err)
	c.completeWrites(time.Millisecond, 1, 3)
	require.Equal(t, RoleFollower, c.replicas[1].Role(), "the response to its heartbeat has the new term")

	c.completeWrites(slowWriteDelay, 2)
	c.completeWrites(0, 1, 3)
	require.Equal(t, RoleLeader, c.replicas[2].Role())
}

func TestVotersWaitForTheSlowVotesOfOthers(t *testing.T) {
	c := newSlowCluster(t, 5)
	c.campaign(2)
	c.completeWrites(0, 2)
	c.completeWrites(0, 3)
	c.advance(slowWriteDelay)
	require.Equal(t, RoleFollower, c.replicas[3].Role())
}

func TestHungTransfereeDoesNotExtendTheTransfer(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.replicas[2].isStalled = true
	c.fsyncDelays = map[ids.NodeID]time.Duration{2: time.Minute}
	leader := c.replicas[1]
	leader.propose(1)
	require.NoError(t, leader.TransferLeadership(c.now, toID(2)))
	c.advance(leader.options.TransferTimeout + time.Millisecond)
	require.Zero(t, leader.Transferee())
}

func TestLeaderWithoutOneFollowerIsReplacedOnlyIfThatHelps(t *testing.T) {
	for name, test := range map[string]struct {
		fsyncDelays    map[ids.NodeID]time.Duration
		isFollowerDead bool
		fullDiskNode   ids.NodeID
		expectedLeader int
	}{
		"stalled leader":   {map[ids.NodeID]time.Duration{1: time.Minute}, false, 0, 2},
		"working leader":   {nil, false, 0, 1},
		"dead follower":    {map[ids.NodeID]time.Duration{1: time.Minute}, true, 0, 1},
		"stalled majority": {map[ids.NodeID]time.Duration{1: time.Minute, 3: time.Minute}, false, 0, 1},
		"full leader":      {map[ids.NodeID]time.Duration{1: time.Minute}, false, 1, 2},
		"full candidate":   {map[ids.NodeID]time.Duration{1: time.Minute}, false, 2, 1},
		"full voter":       {map[ids.NodeID]time.Duration{1: time.Minute}, false, 3, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, Options{})
			c.partition(1, 2)
			if !test.isFollowerDead {
				c.filter = func(m *Message) bool { return m.From == toID(2) || m.To == toID(2) }
				c.setSuspected(2, 3, false)
				c.setSuspected(3, 2, false)
			}
			c.replicas[1].propose(1)
			c.advance(5 * time.Second)
			c.fsyncDelays, c.fullDiskNode = test.fsyncDelays, test.fullDiskNode
			for node := range test.fsyncDelays {
				c.replicas[int(node)].isStalled = true
			}
			c.advance(time.Second)
			require.True(t, c.replicas[test.expectedLeader].HasCommittedInTerm())
		})
	}
}
