package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestFailedLeaderIsReplacedOnlyByAResponsiveQuorum(t *testing.T) {
	type verdicts = map[ids.NodeID]bool
	for name, test := range map[string]struct {
		second, third verdicts
		expectedTerm  uint64
	}{
		"both followers agree": {verdicts{1: true}, verdicts{1: true}, 2},
		"one slow link":        {verdicts{1: true}, nil, 1},
		"all links are slow":   {verdicts{1: true, 3: true}, verdicts{1: true, 2: true}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, Options{})
			c.replicas[2].failedNodes = test.second
			c.replicas[3].failedNodes = test.third
			c.settle()
			c.advance(100 * time.Millisecond)
			leaders := c.listLeaders(1, 2, 3)
			require.Len(t, leaders, 1)
			require.Equal(t, test.expectedTerm, leaders[0].Term())

			index := leaders[0].propose(1)
			c.settle()
			for _, replica := range c.listReplicas() {
				require.Equal(t, index, replica.LastIndex(), "a failed node still gets entries")
			}
		})
	}
}

// Each pre-vote request arrives after a newer entry of the failed leader.
func TestFailedLeaderIsReplacedWhileItsLogGrows(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.replicas[2].failedNodes = map[ids.NodeID]bool{1: true}
	c.replicas[3].failedNodes = map[ids.NodeID]bool{1: true}
	var delayed []Message
	c.drop(func(m *Message) bool {
		if m.Type == MessagePreVote {
			delayed = append(delayed, *m)
		}
		return m.Type == MessagePreVote
	})
	for step := 0; step < 30 && c.replicas[1].Role() == RoleLeader; step++ {
		c.advance(5 * time.Millisecond)
		c.replicas[1].propose(1)
		c.settle()
		arrived := delayed
		delayed = nil
		for _, m := range arrived {
			c.replicas[int(m.To.Node())].Step(c.now, &m)
			c.settle()
		}
	}
	require.Len(t, c.listLeaders(2, 3), 1)
}

func TestCrossingPreVotesDoNotSplitTheVote(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	c.connect(2, 3)
	c.setSuspected(2, 1, true)
	c.setSuspected(3, 1, true)
	c.settle()
	c.now += time.Second
	c.replicas[2].Tick(c.now)
	c.replicas[3].Tick(c.now)
	c.settle()
	require.Len(t, c.listLeaders(2, 3), 1)
}

func TestFailedLeaderIsNotReplacedByAnotherFailedNode(t *testing.T) {
	for other := ids.NodeID(2); other <= 5; other++ {
		c := newTestCluster(t, 5, Options{})
		for _, replica := range c.listReplicas() {
			replica.failedNodes = map[ids.NodeID]bool{1: true, other: true}
		}
		c.settle()
		c.advance(time.Second)
		leaders := c.listLeaders(1, 2, 3, 4, 5)
		require.Len(t, leaders, 1)
		require.EqualValues(t, 2, leaders[0].Term(), "other=%d", other)
	}
}

func TestReplicaThatHasLongCampaignedYieldsToALongerLog(t *testing.T) {
	c := newTestCluster(t, 3, Options{})
	outdated := c.replicas[2]
	outdated.failedNodes = map[ids.NodeID]bool{1: true}
	c.settle()
	c.advance(time.Second)
	preVoteCount := 0
	c.drop(func(m *Message) bool {
		if m.Type == MessagePreVote {
			preVoteCount++
		}
		return false
	})
	for range 5 {
		outdated.Step(c.now, &Message{
			Type: MessagePreVote, Log: outdated.logID, From: toID(3), To: toID(2), Term: 2,
			Index: outdated.LastIndex() + 1, LogTerm: 1,
		})
		c.settle()
		c.advance(90 * time.Millisecond)
	}
	require.Zero(t, preVoteCount)
	c.advance(200 * time.Millisecond)
	require.Positive(t, preVoteCount, "after the rival has stopped")
}
