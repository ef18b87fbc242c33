package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/knownbug"
)

func (c *testCluster) getStallCause() StallCause {
	return c.findLeader(firstLog).replica.Status().StallCause
}

func TestLeaderReportsWhyItCannotCommit(t *testing.T) {
	for expected, injectFault := range map[StallCause]func(*testCluster){
		StallNoQuorum: func(c *testCluster) {
			c.getNode(3).applyRate, c.getNode(3).transferRate = 0, 0
			c.runFor(6 * time.Second)
			require.Empty(c.t, c.getStallCause(), "a paused minority stops nothing")
			c.stopNode(2)
		},
		StallNoCommit: func(c *testCluster) {
			c.dropMessage = func(message *raft.Message) bool { return len(message.Entries) > 0 }
		},
		StallNoCredit: func(c *testCluster) {
			c.stopNode(3)
			c.getNode(2).applyRate = 0
		},
	} {
		t.Run(string(expected), func(t *testing.T) {
			c := startCluster(t, createTestLimits(), 1)
			writer := c.startLoad(firstLog, 1, 1000)
			c.runFor(3 * time.Second)
			require.Empty(t, c.getStallCause())
			injectFault(c)
			c.runFor(5 * time.Second)
			writer.resetCounts()
			c.runFor(time.Second)
			require.Zero(t, writer.counts[CodeOK])
			require.Equal(t, expected, c.getStallCause())

			c.dropMessage = nil
			for _, node := range c.nodes {
				node.applyRate, node.transferRate = unlimitedRate, unlimitedRate
			}
			c.runFor(2 * time.Second)
			require.Positive(t, writer.counts[CodeOK])
			require.Empty(t, c.getStallCause())
		})
	}
}

func TestTrimsDoNotHideALackOfCredit(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.changeSettings(Settings{Retention: sequencer.Retention{MaxAge: 15 * time.Second}})
	writer := c.startLoad(firstLog, 1, 1000)
	c.runFor(16 * time.Second)
	for _, node := range c.nodes {
		node.applyRate = 0
	}
	c.runFor(5 * time.Second)
	writer.resetCounts()
	leader := c.findLeader(firstLog).replica
	firstOffset := leader.Status().FirstOffset
	for range 50 {
		c.runFor(100 * time.Millisecond)
		require.Equal(t, StallNoCredit, c.getStallCause())
	}
	require.Zero(t, writer.counts[CodeOK])
	require.Greater(t, leader.Status().FirstOffset, firstOffset)
}

func TestHungLeaderIsReplacedWhileAFollowerNeedsItsWAL(t *testing.T) {
	c, leader := startLaggingFollower(t, 4*recordBytes)
	leader.node.fsyncDelay = time.Hour
	leader.node.areLoadsHung = true
	c.runFor(3 * time.Second)
	require.Equal(t, CodeOK, c.appendAndWait(encodeAppend(sequencer.Header{}, []byte("record"))).Code)
	require.Equal(t, ids.NodeID(2), c.findLeader(firstLog).node.id)
}

func TestUnwritableLeaderIsReplacedByADegradedFollower(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode){
		"full disk": func(node *testNode) { node.isDiskFull = true },
		"hung disk": func(node *testNode) { node.fsyncDelay = time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, createTestLimits(), 1)
			writer := c.startLoad(firstLog, 1, 1000)
			c.degradeFollowers()
			injectFault(c.getNode(1))
			c.runFor(2 * time.Second)
			writer.resetCounts()
			c.runFor(time.Second)
			require.NotEqual(t, ids.NodeID(1), c.findLeader(firstLog).node.id)
			require.Positive(t, writer.counts[CodeOK])
			require.Zero(t, writer.countFailures(), "counts=%v", writer.counts)
			require.Equal(t, 1, c.eventCounts[EventLeaderTransfer])
		})
	}
}

func TestHungLeaderIsReplacedWhileADegradedFollowerNeedsItsWAL(t *testing.T) {
	c, leader := startLaggingFollower(t, 4*recordBytes)
	leader.node.areLoadsHung = true
	c.degradeFollowers()
	leader.node.fsyncDelay = time.Hour
	c.runFor(4 * time.Second)
	require.Equal(t, CodeOK, c.appendAndWait(encodeAppend(sequencer.Header{}, []byte("record"))).Code)
}

// degradeFollowers gives nodes 2 and 3 disks that work, but are slower than those of the other nodes.
func (c *testCluster) degradeFollowers() {
	followers := []*testNode{c.getNode(2), c.getNode(3)}
	for _, node := range followers {
		node.fsyncDelay = 60 * time.Millisecond
	}
	c.runFor(2 * time.Second)
	for _, node := range followers {
		require.Equal(c.t, health.Degraded, node.verdict.State)
	}
}

func TestLackOfCreditOnEveryReplicaCausesNoElection(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	for _, node := range c.nodes {
		node.applyRate = 0
	}
	c.startLoad(firstLog, 1, 1000)
	c.runFor(5 * time.Second)
	require.Equal(t, StallNoCredit, c.getStallCause())
	c.getNode(1).fsyncDelay = 200 * time.Millisecond
	c.runFor(5 * time.Second)
	require.Zero(t, c.eventCounts[EventElection])
}

func TestLogsCommitAfterARestartWithLowerLimits(t *testing.T) {
	const logCount = 4
	for name, lowerLimits := range map[string]func(*credit.Limits){
		"replica bytes":   func(limits *credit.Limits) { limits.ReplicaBacklog.Bytes = 100 * recordBytes },
		"replica entries": func(limits *credit.Limits) { limits.ReplicaBacklog.Entries = 100 },
		"node entries": func(limits *credit.Limits) {
			limits.ReplicaBacklog.Entries, limits.NodeBacklog.Entries = 200, 800
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, createTestLimits(), logCount)
			writer := c.startLoad(firstLog, logCount, 1000)
			c.runFor(time.Second)
			c.dropMessage = func(message *raft.Message) bool { return len(message.Entries) > 0 }
			c.runFor(200 * time.Millisecond)
			writer.isStopped = true
			for id := range ids.NodeID(3) {
				c.stopNode(id + 1)
			}
			c.dropMessage = nil
			lowerLimits(&c.limits)
			for id := range ids.NodeID(3) {
				c.startNode(id + 1)
			}
			c.runFor(5 * time.Second)
			writer = c.startLoad(firstLog, logCount, 40)
			c.runFor(time.Second)
			require.Zero(t, writer.countFailures(), "counts=%v", writer.counts)
			require.Positive(t, writer.counts[CodeOK])
			for _, member := range c.getNode(2).members {
				require.True(t, member.replica.Status().Backlog.Fits(c.limits.ReplicaBacklog))
			}
		})
	}
}

// Node 3 applies nothing and has a full pool. The uncommitted entries of all logs together exceed its reserve.
func TestManyFullWindowsCommitAtFailover(t *testing.T) {
	const logCount = 16
	limits := createTestLimits()
	limits.NodeBacklog.Bytes = 8 << 20
	c := startCluster(t, limits, logCount)
	stalled := c.getNode(3)
	stalled.applyRate, stalled.transferRate = 0, 0
	writer := c.startLoad(firstLog, logCount, 4000)
	c.runFor(1100 * time.Millisecond)
	writer.isStopped = true
	c.dropMessage = func(m *raft.Message) bool { return m.To.Node() == 3 && len(m.Entries) > 0 }
	c.runFor(limits.CheckpointInterval)
	c.dropMessage = func(m *raft.Message) bool {
		return m.Type == raft.MessageAppendResponse || (m.To.Node() == 3 && len(m.Entries) > 0)
	}
	writer = c.startLoad(firstLog, logCount, 16_000)
	c.runFor(300 * time.Millisecond)
	writer.isStopped = true
	c.stopNode(1)
	c.dropMessage = nil
	c.runFor(5 * time.Second)

	countUncommittedLogs := func() (count int) {
		for i := range ids.LogID(logCount) {
			status := c.findLeader(firstLog + i).replica.Status()
			require.Equal(t, status.CommitIndex < status.LastIndex, status.StallCause == StallNoCommit)
			if status.CommitIndex < status.LastIndex {
				count++
			}
		}
		return count
	}
	uncommittedCount := countUncommittedLogs()
	knownbug.ExpectFailure(t, "journal-14", func(t require.TestingT) { require.Zero(t, uncommittedCount) })

	stalled.applyRate = 1000 * recordBytes
	c.runFor(5 * time.Second)
	require.Zero(t, countUncommittedLogs())
}
