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
	survivor.ForceSoleVoter(c.now)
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
