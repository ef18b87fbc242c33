package raft

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/knownbug"
)

// rollBack restarts the replica without its entries above index, and leaves no trace of them.
func (r *testReplica) rollBack(index uint64) {
	r.durable.Entries = slices.Clone(r.durable.Entries[:index-r.durable.Snapshot.Index])
	r.restart()
}

// loseLastWrite restarts the replica as if one unreadable write held its entries above index.
func (r *testReplica) loseLastWrite(index uint64) {
	r.durable.VoteFloor = r.log.lastPosition()
	r.rollBack(index)
}

func (r *testReplica) acceptLoss() {
	r.durable.IsLossAccepted = true
	r.restart()
}

// runElection lets the given replicas reach only each other, and returns the number of their leader, or 0.
func (c *testCluster) runElection(numbers ...int) int {
	c.partition(numbers...)
	c.advance(3 * time.Second)
	for _, number := range numbers {
		if c.replicas[number].HasCommittedInTerm() {
			return number
		}
	}
	return 0
}

// newClusterWithLaggingVoter returns three replicas, of which 1 and 2 hold the committed entry 2.
func newClusterWithLaggingVoter(t *testing.T) *testCluster {
	c := newTestCluster(t, 3, Options{})
	c.connect(1, 2)
	index := c.replicas[1].propose(1)
	require.Equal(t, index, c.replicas[1].CommitIndex())
	return c
}

func TestVoteFloorWaitsForTheHolderOfItsEntry(t *testing.T) {
	c := newClusterWithLaggingVoter(t)
	c.replicas[2].loseLastWrite(1)
	require.Zero(t, c.runElection(2, 3))
	require.Equal(t, Position{Term: 1, Index: 2}, c.replicas[2].VoteFloor())

	require.Equal(t, 1, c.runElection(1, 2))
	require.Equal(t, EntryClient, c.replicas[2].Entry(2).Kind)
	require.Zero(t, c.replicas[2].VoteFloor())
	c.replicas[2].restart()
	require.Zero(t, c.replicas[2].VoteFloor(), "the log has reached the stored floor")
}

// Replica 2 never acknowledged the entry, but its disk looks as in TestVoteFloorWaitsForTheHolderOfItsEntry.
func TestMajorityResumesAfterATornWriteThatWasNeverAcknowledged(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.connect(1, 2)
	c.replicas[2].isStalled = true
	require.Greater(t, c.replicas[1].propose(1), c.replicas[1].CommitIndex())
	c.replicas[2].loseLastWrite(1)
	knownbug.ExpectFailure(t, "journal-22", func(t require.TestingT) { require.NotZero(t, c.runElection(2, 3)) })
}

func TestVoteFloorOutlastsAPartialRepair(t *testing.T) {
	c := newTestCluster(t, 3, Options{MaxMessageBytes: 1})
	c.connect(1, 2)
	c.replicas[1].propose(2)
	c.replicas[2].loseLastWrite(1)
	c.drop(func(m *Message) bool { return m.Index == 2 && len(m.Entries) > 0 })
	c.replicas[1].OnLinkReset(c.now, 2)
	c.settle()
	require.Equal(t, uint64(2), c.replicas[2].DurableIndex())
	require.Zero(t, c.runElection(2, 3))
}

func TestLongerLogOfAnEarlierTermIsNotMoreUpToDate(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.connect(2, 3)
	c.replicas[1].propose(5)
	require.True(t, c.campaign(3).HasCommittedInTerm())
	c.partition(1, 2)
	c.settle()
	c.campaign(1)
	require.NotEqual(t, RoleLeader, c.campaign(1).Role())

	c.replicas[2].loseLastWrite(1)
	require.Zero(t, c.runElection(1, 2))
}

func TestRolledBackReplicaDoesNotConfirmADeposedLeader(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	deposed := c.replicas[1]
	restored := c.replicas[2]
	backup := restored.durable
	c.connect(2, 3)
	require.True(t, c.campaign(3).HasCommittedInTerm())
	restored.durable = backup
	restored.durable.IsRollbackPossible = true
	restored.restart()
	c.connect(1, 2)
	index := deposed.propose(1)
	require.Less(t, deposed.CommitIndex(), index)
}

func TestRestartedVoterKeepsItsVote(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.connect(1, 2)
	c.drop(isAppend)
	require.Equal(t, RoleLeader, c.campaign(1).Role())
	c.replicas[2].restart()
	c.partition(2, 3)
	require.NotEqual(t, RoleLeader, c.campaign(3).Role())
}

func TestWriteThatIsUnreadableEverywhereNeedsEveryVoterAndAnOperator(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.replicas[1].isStalled = true
	c.replicas[2].isStalled = true
	c.replicas[1].propose(5)
	for _, r := range c.replicas {
		r.loseLastWrite(1)
	}
	require.Zero(t, c.runElection(1, 2, 3))
	for _, r := range c.replicas {
		r.acceptLoss()
	}
	require.Zero(t, c.runElection(1, 2))
	require.NotZero(t, c.runElection(1, 2, 3))
	for _, r := range c.replicas {
		require.Zero(t, r.VoteFloor())
	}
}

func TestSoleVoterThatMayHaveLostAnEntryWaitsUntilItIsForced(t *testing.T) {
	for name, loseEntry := range map[string]func(*testReplica){
		"unreadable write": func(r *testReplica) { r.loseLastWrite(1) },
		"rollback": func(r *testReplica) {
			r.durable.IsRollbackPossible = true
			r.rollBack(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, Options{})
			c.replicas[1].propose(1)
			loseEntry(c.replicas[1])
			require.Zero(t, c.runElection(1))
			c.replicas[1].ForceSoleVoter(c.now, 0)
			require.Equal(t, 1, c.runElection(1))
			require.Zero(t, c.replicas[1].VoteFloor())
		})
	}
}

func TestFloorOfAMinorityNeedsNoOperator(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.connect(2, 3)
	c.replicas[1].propose(1)
	c.replicas[1].loseLastWrite(1)
	c.replicas[2].restart()
	c.replicas[3].restart()
	c.connect(1, 2, 3)
	require.Equal(t, RoleLeader, c.campaign(1).Role())
}

func TestLeaderResendsWhatAFollowerAcknowledgedAndLost(t *testing.T) {
	c := newTestCluster(t, 5, Options{})
	leader := c.replicas[1]
	follower := c.replicas[2]
	c.connect(1, 2)
	index := leader.propose(3)
	follower.loseLastWrite(1)
	follower.isStalled = true
	leader.OnLinkReset(c.now, 2)
	c.settle()
	require.Equal(t, uint64(1), leader.getFollower(2).Match)
	require.Equal(t, index, follower.LastIndex())
	require.NotZero(t, follower.VoteFloor(), "the entries are not durable yet")

	follower.isStalled = false
	c.settle()
	require.Equal(t, index, leader.getFollower(2).Match)
	require.Zero(t, follower.VoteFloor())
}

// newSoleVoterWithLearners returns a cluster whose entry 2 has added the learners 2 and 3.
func newSoleVoterWithLearners(t *testing.T) *testCluster {
	c := newTestCluster(t, 1, Options{})
	c.addReplica(2, Configuration{})
	c.addReplica(3, Configuration{})
	require.NoError(t, c.replicas[1].ProposeConfiguration(toIDs(1), toIDs(2, 3)))
	c.advance(time.Second)
	return c
}

func TestFormerSoleVoterDoesNotOverruleForgottenVoters(t *testing.T) {
	c := newSoleVoterWithLearners(t)
	require.NoError(t, c.replicas[1].ProposeConfiguration(toIDs(1, 2, 3), nil))
	c.advance(time.Second)
	c.replicas[1].loseLastWrite(2)
	c.replicas[1].acceptLoss()
	require.Zero(t, c.runElection(1))
	require.Contains(t, []int{2, 3}, c.runElection(1, 2, 3))
}

func TestRolledBackSoleVoterAsksTheReplicasOfTheCatalog(t *testing.T) {
	for name, hasGrown := range map[string]bool{"the others vote": true, "the others are learners": false} {
		t.Run(name, func(t *testing.T) {
			c := newSoleVoterWithLearners(t)
			former := c.replicas[1]
			expectedLeaders := []int{1}
			if hasGrown {
				require.NoError(t, former.ProposeConfiguration(toIDs(1, 2, 3), nil))
				c.advance(time.Second)
				expectedLeaders = []int{2, 3}
			}
			former.durable.IsRollbackPossible = true
			former.rollBack(1)
			former.acceptLoss()
			former.SetOtherReplicas(toIDs(2, 3))
			require.Zero(t, c.runElection(1))
			require.Contains(t, expectedLeaders, c.runElection(1, 2, 3))
		})
	}
}

func TestLearnerWithLongerLogDoesNotBlockSoleVoter(t *testing.T) {
	c := newSoleVoterWithLearners(t)
	c.replicas[1].isStalled = true
	c.replicas[1].propose(1)
	c.replicas[1].loseLastWrite(2)
	require.Zero(t, c.runElection(1, 2, 3))
	c.replicas[1].acceptLoss()
	require.Equal(t, 1, c.runElection(1, 2, 3))
}

func TestRestartedMajorityDoesNotYieldToLearnerThatMissedItsPromotion(t *testing.T) {
	c := newClusterWithUncommittedPromotion(t)
	learner := c.replicas[4]
	// Only the learner keeps the first entry of the next leader.
	c.filter = func(m *Message) bool {
		return m.From != toID(1) && m.To != toID(1) && (!isAppend(m) || m.To == toID(4))
	}
	c.campaign(3).rollBack(2)
	require.Equal(t, Position{Term: 2, Index: 3}, learner.log.lastPosition())
	c.replicas[1].restart()
	c.replicas[2].restart()
	require.Equal(t, 1, c.runElection(1, 2, 3, 4))
}

func TestRestartedMajorityYieldsToTheCommitOfReachableLearner(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	learner := c.addReplica(4, Configuration{})
	require.NoError(t, c.replicas[1].ProposeConfiguration(toIDs(1, 2, 3), toIDs(4)))
	c.advance(time.Second)
	c.connect(1, 2, 4)
	index := c.replicas[1].propose(1)
	c.advance(time.Second)
	require.Equal(t, index, learner.CommitIndex())
	c.replicas[1].restart()
	c.replicas[2].rollBack(index - 1)
	require.Zero(t, c.runElection(2, 3, 4))
	require.Equal(t, 1, c.runElection(1, 2, 3, 4))
}

func TestRestartedMajorityYieldsToReachableVoter(t *testing.T) {
	c := newClusterWithLaggingVoter(t)
	c.replicas[1].restart()
	c.replicas[2].rollBack(1)
	c.connect(2, 3)
	require.Equal(t, RoleCandidate, c.campaign(3).Role(), "replica 1 is not suspected and has not answered")

	c.filter = func(m *Message) bool { return m.From != toID(1) || m.Type != MessagePreVote }
	c.advance(3 * time.Second)
	require.Equal(t, uint64(1), c.replicas[3].LastIndex(), "no leader may be elected without entry 2")
	require.Equal(t, 1, c.runElection(1, 2, 3))
}

func TestVotersThatHaveCaughtUpDoNotWaitForOthers(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.replicas[2].restart()
	c.replicas[1].OnLinkReset(c.now, 2)
	c.settle()
	c.connect(2, 3)
	require.Equal(t, RoleLeader, c.campaign(3).Role())
}

func TestRestartedMajorityDoesNotWaitForSlowDisk(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	for _, r := range c.replicas {
		r.restart()
	}
	c.replicas[1].isStalled = true
	c.campaign(3)
	c.advance(200 * time.Millisecond)
	require.Equal(t, RoleLeader, c.replicas[3].Role())
}

func TestRestartedMajorityDoesNotWaitForAnEntryThatAHungDiskHasNotStored(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.replicas[1].isStalled, c.replicas[2].isStalled = true, true
	c.connect(1, 2)
	index := c.replicas[1].propose(1)
	require.Equal(t, index, c.replicas[2].LastIndex())
	c.replicas[1].restart()
	c.replicas[3].restart()
	require.Contains(t, []int{1, 3}, c.runElection(1, 2, 3))
}

func TestRestartedMajorityDoesNotWaitForAbstainingNode(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.replicas[2].restart()
	c.replicas[3].restart()
	c.filter = func(m *Message) bool {
		response, isNeeded := NewAbstention(m)
		if isNeeded && m.To == toID(1) {
			c.replicas[int(m.From.Node())].Step(c.now, &response)
		}
		return m.From != toID(1) && m.To != toID(1)
	}
	c.advance(2 * time.Second)
	require.Contains(t, toIDs(2, 3), c.replicas[2].Leader())
}

func TestOneSuspectVoterPreventsNoElection(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.replicas[2].durable.IsRollbackPossible = true
	for _, r := range c.replicas {
		r.restart()
	}
	c.drop(func(m *Message) bool { return m.Type == MessagePreVote && m.From != toID(1) })
	c.advance(3 * time.Second)
	require.True(t, c.replicas[1].HasCommittedInTerm())
}

func TestCandidateWaitsForNoFormerIDOfItsOwnNode(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	require.NoError(t, c.replicas[1].changeVotersAtOnce(toIDs(1, 2, 3), []ids.ReplicaID{ids.NewReplicaID(3, 0)}))
	c.settle()
	c.connect(1, 3)
	c.replicas[1].propose(1)
	c.replicas[2].restart()
	require.Equal(t, 3, c.runElection(2, 3))
}
