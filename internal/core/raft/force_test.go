package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The majority that was declared lost returns before its nodes learn of the recovery.
func TestFormerGroupCannotDeposeForcedReplica(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.connect(3)
	survivor := c.replicas[3]
	survivor.ForceSoleVoter(c.now, 0)
	c.advance(time.Second)
	acknowledged := survivor.propose(3)
	require.Equal(t, acknowledged, survivor.CommitIndex())
	forcedTerm := survivor.Term()

	c.filter = nil
	c.replicas[1].restart()
	c.replicas[2].restart()
	c.advance(5 * time.Second)
	require.Equal(t, RoleLeader, survivor.Role())
	require.Equal(t, forcedTerm, survivor.Term())

	// The isolation must survive a restart, and must not affect new members.
	survivor.restart()
	c.replicas[1].restart()
	c.replicas[2].restart()
	learner := c.addReplica(4, Configuration{})
	c.advance(5 * time.Second)
	require.NoError(t, survivor.ProposeConfiguration(toIDs(3), toIDs(4)))
	c.advance(time.Second)
	require.Equal(t, survivor.LastIndex(), learner.CommitIndex())
	require.Less(t, c.replicas[1].Term(), forcedTerm)
}

func TestOtherCopyOfAForcedReplicaKeepsItsEntries(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	survivor := c.replicas[3]
	c.connect(1, 2)
	acknowledged := c.replicas[1].propose(3)
	laterCopy := c.replicas[2].durable
	laterCopy.ID = toID(3)

	c.addReplica(4, Configuration{})
	c.addReplica(5, Configuration{})
	c.connect(3, 4, 5)
	survivor.ForceSoleVoter(c.now, 0)
	c.advance(time.Second)
	members := toIDs(3, 4, 5)
	for voterCount := 1; voterCount <= len(members); voterCount++ {
		require.NoError(t, survivor.ProposeConfiguration(members[:voterCount], members[voterCount:]))
		c.advance(time.Second)
	}

	survivor.durable = laterCopy
	for number := 3; number <= 5; number++ {
		c.replicas[number].restart()
	}
	c.advance(10 * time.Second)
	require.Equal(t, Position{Term: 1, Index: acknowledged}, survivor.log.lastPosition())
	require.False(t, survivor.IsDiverged())
	require.Contains(t, members[1:], survivor.SupersedingLeader())
}
