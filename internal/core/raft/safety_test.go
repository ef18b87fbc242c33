package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func isAppend(m *Message) bool { return m.Type == MessageAppend }

// Figure 8 of the Raft paper: an entry of an earlier term is on a majority, and is still overwritten.
func TestFigure8(t *testing.T) {
	c := newTestCluster(t, 5, Options{MaxMessageBytes: 1})
	s1 := c.replicas[1]
	s5 := c.replicas[5]

	// (a) S1 replicates entry 2 to S2 only.
	c.connect(1, 2)
	s1.propose(1)
	// (b) S5 wins term 2 and stores another entry 2, only locally.
	c.connect(3, 4, 5)
	c.drop(isAppend)
	require.Equal(t, RoleLeader, c.campaign(5).Role())
	// (c) S1 wins term 3. Its entry 2 reaches S3, but its no-op does not.
	s1.restart()
	c.connect(1, 2, 3)
	c.setSuspected(1, 4, true)
	c.setSuspected(1, 5, true)
	c.drop(func(m *Message) bool {
		return m.To == toID(3) && m.Index == 2 && len(m.Entries) > 0 && c.replicas[3].LastIndex() == 2
	})
	require.NotEqual(t, RoleLeader, c.campaign(1).Role(), "S3 has voted in term 2")
	require.Equal(t, RoleLeader, c.campaign(1).Role())
	require.Equal(t, []uint64{3, 2}, []uint64{s1.getFollower(2).Match, s1.getFollower(3).Match})
	require.Less(t, s1.CommitIndex(), uint64(2), "entry 2 is on a majority, but belongs to term 1")
	// (d) S5 wins term 4 and overwrites entry 2 everywhere.
	s5.restart()
	c.connect(3, 4, 5)
	c.setSuspected(5, 1, true)
	c.setSuspected(5, 2, true)
	c.campaign(5)
	require.Equal(t, RoleLeader, c.campaign(5).Role())
	c.partition(1, 2, 3, 4, 5)
	c.advance(3 * time.Second)
	for _, r := range c.replicas {
		require.Equal(t, uint64(3), r.CommitIndex())
		require.Equal(t, uint64(2), r.Entry(2).Term)
	}
}

// A candidate that asked for votes before its term was durable could win that term twice.
func TestVoteRequestWaitsForDurableTerm(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	candidate := c.replicas[2]
	candidate.isStalled = true
	c.campaign(2)
	c.advance(200 * time.Millisecond)
	require.Equal(t, RoleCandidate, candidate.Role())
	require.Equal(t, uint64(1), c.replicas[3].Term())

	candidate.isStalled = false
	c.settle()
	require.Equal(t, RoleLeader, candidate.Role())
}

func TestVoteWaitsForDiskAndSurvivesRestart(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	voter := c.replicas[3]
	voter.isStalled = true
	c.connect(2, 3)
	c.drop(isAppend)
	require.Equal(t, RoleCandidate, c.campaign(2).Role())
	voter.isStalled = false
	c.settle()
	require.Equal(t, RoleLeader, c.replicas[2].Role())

	voter.restart()
	c.connect(1, 3)
	require.NotEqual(t, RoleLeader, c.campaign(1).Role())
	require.Equal(t, c.replicas[2].Term(), c.replicas[1].Term())
}

// A replica that restarts with two changes in its log and an old commit index must not campaign under the
// old membership. Configurations take effect on append, so the commit index does not matter.
func TestRestartWithOldCommitUsesNewestConfiguration(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	leader := c.replicas[1]
	restarted := c.replicas[2]
	c.addReplica(4, Configuration{})
	c.addReplica(5, Configuration{})
	c.connect(1, 2, 4, 5)
	for _, voters := range [][]int{{1, 2, 3, 4}, {1, 2, 3, 4, 5}} {
		require.NoError(t, leader.ProposeConfiguration(toIDs(voters...), nil))
		c.settle()
	}
	restarted.restart()
	require.Zero(t, restarted.CommitIndex())

	c.connect(2, 3)
	require.NotEqual(t, RoleLeader, c.campaign(2).Role(), "2 and 3 are a majority of the old voters only")
	c.connect(1, 4, 5)
	require.Equal(t, leader.propose(1), leader.CommitIndex())
}

// A crash between the hard state and the entries of one Flush must not commit the replaced entries.
func TestPersistedCommitCoversOnlyEarlierWrites(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	stale := c.replicas[1]
	c.connect(1)
	stale.propose(1)
	c.connect(2, 3)
	leader := c.campaign(2)
	stale.Step(c.now, &Message{
		Type: MessageAppend, Log: 2, From: toID(2), To: toID(1), Term: 2, Index: 1, LogTerm: 1, Commit: 2, Entries: []Entry{leader.Entry(2)},
	})
	stale.Flush(c.now)
	require.Equal(t, uint64(2), stale.CommitIndex())

	stale.pending[0](&stale.durable)
	stale.restart()
	require.Equal(t, []uint64{2, 1, 1}, []uint64{stale.Term(), stale.Entry(2).Term, stale.CommitIndex()})
}

// A follower takes a snapshot from a later term while it still follows a stale leader, which has another
// entry at that index. The snapshot's last entry is older than the stale leader's term.
func TestSnapshotDoesNotConfirmStaleLeader(t *testing.T) {
	c := newTestCluster(t, 5, Options{})
	c.connect(1)
	c.replicas[1].propose(1)
	c.connect(2, 3, 4)
	c.drop(isAppend)
	stale := c.campaign(2)
	c.connect(2, 3)
	c.advance(200 * time.Millisecond)
	require.Equal(t, uint64(2), stale.getFollower(3).Match)
	// Replica 5 follows the stale leader, but has not received its entry 2.
	c.connect(2, 5)
	c.drop(func(m *Message) bool { return len(m.Entries) > 0 })
	c.advance(500 * time.Millisecond)
	require.Equal(t, toID(2), c.replicas[5].Leader())

	c.replicas[5].installSnapshot(Snapshot{Index: 2, Term: 1, Configuration: stale.ConfigurationAt(1)})
	c.connect(2, 5)
	c.advance(500 * time.Millisecond)
	require.Equal(t, uint64(1), stale.getFollower(5).Match)
	require.Equal(t, uint64(1), stale.CommitIndex())
	require.Equal(t, uint64(1), c.replicas[5].log.baseTerm)
}

// Replica 2 acknowledges an entry and is then restored from a backup. With replica 3, which never had the
// entry, it must not form a majority, neither as the same replica nor under a new ID.
func TestLostDiskCannotElectIncompleteLeader(t *testing.T) {
	for name, loseDisk := range map[string]func(*Config){
		"suspect": func(backup *Config) { backup.IsRollbackPossible = true },
		"new ID":  func(backup *Config) { *backup = Config{Log: backup.Log, ID: backup.ID + 1} },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, Options{})
			restored := c.replicas[2]
			backup := restored.durable
			c.connect(1, 2)
			index := c.replicas[1].propose(1)
			require.Equal(t, index, c.replicas[1].CommitIndex())
			loseDisk(&backup)
			restored.durable = backup
			restored.restart()

			c.connect(2, 3)
			c.campaign(3)
			c.advance(3 * time.Second)
			require.NotEqual(t, RoleLeader, c.replicas[3].Role())
			require.NotEqual(t, RoleLeader, restored.Role())
		})
	}
}

// An entry may have been committed on the two suspect voters alone.
func TestSuspectQuorumElectsNoLeader(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	for _, r := range []*testReplica{c.replicas[1], c.replicas[2]} {
		r.durable.IsRollbackPossible = true
		r.restart()
	}
	c.advance(10 * time.Second)
	for _, r := range c.replicas {
		require.NotEqual(t, RoleLeader, r.Role())
	}
}

func TestSuspicionEndsOnlyAfterCatchingUp(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	for _, r := range c.replicas {
		r.durable.IsRollbackPossible = true
		r.durable.IsLossAccepted = true
		r.restart()
	}
	c.connect(1, 2)
	require.Equal(t, RoleCandidate, c.campaign(1).Role(), "a majority of suspect votes is not enough")

	c.filter = nil
	c.drop(func(m *Message) bool { return m.To == toID(3) && len(m.Entries) > 0 })
	require.Equal(t, RoleLeader, c.campaign(1).Role())
	c.advance(500 * time.Millisecond)
	require.False(t, c.replicas[2].IsRollbackPossible())
	require.True(t, c.replicas[3].IsRollbackPossible())
	c.filter = nil
	c.advance(time.Second)
	require.False(t, c.replicas[3].IsRollbackPossible())
}

// A heartbeat response that was delayed past an election must not confirm a later read.
func TestDelayedHeartbeatResponseConfirmsNoLaterRead(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	deposed := c.replicas[1]
	var delayed []Message
	c.drop(func(m *Message) bool {
		if m.Type == MessageHeartbeatResponse {
			delayed = append(delayed, *m)
		}
		return m.Type == MessageHeartbeatResponse
	})
	earlierRound, err := deposed.RequestRead()
	require.NoError(t, err)
	c.settle()
	c.connect(2, 3)
	c.campaign(2).propose(1)

	laterRound, err := deposed.RequestRead()
	require.NoError(t, err)
	c.settle()
	for i := range delayed {
		deposed.Step(c.now, &delayed[i])
	}
	c.settle()
	require.Equal(t, earlierRound, deposed.ConfirmedReadRound())
	require.Greater(t, laterRound, earlierRound)
}

func TestNewLeaderWaitsForItsFirstCommit(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.drop(isAppend)
	leader := c.campaign(2)
	round, err := leader.RequestRead()
	require.NoError(t, err)
	c.settle()
	require.Less(t, leader.ConfirmedReadRound(), round)
	require.ErrorIs(t, leader.ProposeConfiguration(toIDs(1, 2), nil), ErrConfigurationPending)

	c.filter = nil
	c.advance(time.Second)
	require.Equal(t, round, leader.ConfirmedReadRound())
}

func TestCommitNeedsDurableMajority(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	leader := c.replicas[1]
	leader.isStalled, c.replicas[2].isStalled = true, true
	index := leader.propose(1)
	c.advance(3 * time.Second)
	require.Equal(t, index-1, leader.CommitIndex())
	require.Equal(t, RoleLeader, leader.Role(), "a follower with a stalled disk still answers probes")

	c.replicas[2].isStalled = false
	c.settle()
	require.Equal(t, []uint64{index, index - 1}, []uint64{leader.CommitIndex(), leader.DurableIndex()})
}

func TestJointConfigurationNeedsBothMajorities(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	leader := c.replicas[1]
	c.addReplica(4, Configuration{})
	c.addReplica(5, Configuration{})
	c.connect(1, 4, 5)
	require.NoError(t, leader.changeVotersAtOnce(toIDs(4, 5), nil))
	c.settle()
	require.Equal(t, uint64(1), leader.CommitIndex())
	require.ErrorIs(t, leader.ProposeConfiguration(toIDs(1), nil), ErrConfigurationPending)

	c.filter = nil
	c.advance(time.Second)
	require.Equal(t, RoleFollower, leader.Role())
	require.Contains(t, toIDs(4, 5), c.replicas[5].Leader())
	require.True(t, c.replicas[5].ConfigurationAt(c.replicas[5].CommitIndex()).Equal(Configuration{Voters: toIDs(4,
		5)}))
}

// A write that completes after its entries were replaced says nothing about the replacements.
func TestReplacedEntriesAreNotAcknowledgedEarly(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	follower := c.replicas[3]
	follower.isStalled = true
	c.connect(1, 3)
	c.replicas[1].propose(2)
	staleSequence := follower.sequence
	follower.Step(c.now, &Message{
		Type: MessageAppend, Log: 2, From: toID(2), To: toID(3), Term: 2, Index: 1, LogTerm: 1,
		Entries: []Entry{{Index: 2, Term: 2, Kind: EntryNoop}},
	})
	follower.Flush(c.now)
	follower.OnDurable(staleSequence)
	require.Equal(t, uint64(1), follower.DurableIndex())
}
