package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestMoveKeepsAHealthyVoterWhileAnotherIsDown(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	writer := c.startLoad(firstLog, 1, 100)
	leader := c.findLeader(firstLog)
	c.stopNode(2)
	c.runFor(time.Second)
	leader.drive(func(r *Replica) { require.NoError(t, r.ChangeConfiguration(Target{Voters: createReplicaIDs(1, 2, 4)})) })
	c.runFor(maxExchangeDelay - time.Second)
	require.Equal(t, createReplicaIDs(1, 2, 3), leader.replica.Status().Configuration.Voters)

	c.runFor(2 * time.Second)
	configuration := leader.replica.Status().Configuration
	require.Equal(t, [][]ids.ReplicaID{createReplicaIDs(1, 2, 4), createReplicaIDs(3)},
		[][]ids.ReplicaID{configuration.Voters, configuration.Learners}, "the holder stays while a voter is down")
	require.Zero(t, writer.countFailures(), "counts=%v", writer.counts)
}

func TestDeadVoterIsExchangedAtOnceAndStaysAHolderDuringALoan(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	leader := c.findLeader(firstLog)
	c.stopNode(2)
	c.runFor(time.Second)
	for _, keepsHolders := range []bool{true, false} {
		target := Target{Voters: createReplicaIDs(1, 3, 4), KeepsHolders: keepsHolders}
		leader.drive(func(r *Replica) { require.NoError(t, r.ChangeConfiguration(target)) })
		c.runFor(time.Second)
		configuration := leader.replica.Status().CommittedConfiguration
		require.Equal(t, target.Voters, configuration.Voters)
		require.Equal(t, keepsHolders, len(configuration.Learners) > 0)
	}
}

func TestRenewedLearnersDoNotExhaustTheMemberLimit(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	leader := c.findLeader(firstLog)
	c.stopNode(4)
	for generation := range uint32(2 * raft.MaxMembers) {
		learner := ids.NewReplicaID(4, generation+1)
		target := Target{Voters: append(createReplicaIDs(1, 2, 3), learner)}
		leader.drive(func(r *Replica) { require.NoError(t, r.ChangeConfiguration(target)) })
		c.runFor(time.Second)
		require.Contains(t, leader.replica.Status().CommittedConfiguration.Learners, learner)
	}
}

func TestLeaderWithoutHistoryHandsOver(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.startLoad(firstLog, 1, 100)
	leader := c.findLeader(firstLog)
	leader.drive(func(r *Replica) { r.hasMissingRange = true })
	c.runFor(2 * transferInterval)
	require.False(t, leader.replica.isLeader())
}
