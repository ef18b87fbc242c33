package raft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollowerDetectsLeaderWithoutItsCommittedEntry(t *testing.T) {
	for name, isCompacted := range map[string]bool{"in the log": false, "compacted": true} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithLaggingVoter(t)
			former := c.replicas[1]
			index := former.propose(5)
			if isCompacted {
				former.SetMaxPin(LogSize{})
				former.checkpoint()
			}
			c.replicas[2].rollBack(1)
			leader := c.runElection(2, 3)
			require.Nil(t, former.Divergence())

			c.runElection(1, 2, 3)
			expected := &Divergence{Leader: toID(leader), Entry: Position{2, 2}, Committed: Position{1, index}}
			require.Equal(t, expected, former.Divergence())
			require.Equal(t, expected.Committed, former.log.lastPosition())
			require.Zero(t, former.Leader())
		})
	}
}

func TestDivergedReplicaTakesNoPartUntilItIsForced(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.replicas[1].MarkDiverged()
	c.settle()
	require.Zero(t, c.replicas[2].Leader())
	require.Zero(t, c.runElection(1, 2))
	c.replicas[1].ForceSoleVoter(c.now, 0)
	require.Equal(t, 1, c.runElection(1))

	c.replicas[1].MarkDiverged()
	require.Zero(t, c.runElection(1))
	c.replicas[1].ForceSoleVoter(c.now, 0)
	require.Equal(t, 1, c.runElection(1))
}

func TestSnapshotThatContradictsCommittedEntryIsDivergence(t *testing.T) {
	r := newClusterWithLaggingVoter(t).replicas[1]
	require.True(t, r.CheckSnapshot(Snapshot{Index: 2, Term: 1}))
	require.True(t, r.CheckSnapshot(Snapshot{Index: 3, Term: 2}))
	require.False(t, r.CheckSnapshot(Snapshot{Index: 2, Term: 2}))
	require.NotNil(t, r.Divergence())
}

// The snapshot ends with an entry of term 1 that term 3 has committed, so it does not depose the leader of term 2.
func TestStaleLeaderThatContradictsSnapshotIsNoDivergence(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.connect()
	r := c.replicas[3]
	r.installSnapshot(Snapshot{Index: 2, Term: 1, Configuration: r.ConfigurationAt(1)})
	probe := Message{Type: MessageAppend, Log: 2, From: toID(2), To: toID(3), Term: 2, Index: 2, LogTerm: 2, Commit: 1}
	r.Step(c.now, &probe)
	require.Nil(t, r.Divergence())
	probe.Commit = 2
	r.Step(c.now, &probe)
	require.NotNil(t, r.Divergence())
}
