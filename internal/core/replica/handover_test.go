package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

func (c *testCluster) setFsyncDelay(delay time.Duration) {
	for _, node := range c.nodes {
		node.fsyncDelay = delay
	}
}

func (c *testCluster) startTransfer(target ids.NodeID) {
	c.findLeader(firstLog).drive(func(r *Replica) {
		require.NoError(c.t, r.TransferLeadership(c.getMember(target, firstLog).replica.id))
	})
}

// A transfer takes several fsyncs in sequence, and here each exceeds credit.Limits.MaxAdmissionWait.
func TestTransferOnSlowDisksCausesNoBusy(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.setFsyncDelay(120 * time.Millisecond)
	writer := c.startLoad(firstLog, 1, 500)
	c.runFor(time.Second)
	c.startTransfer(2)
	c.runFor(time.Second)
	require.Equal(t, ids.NodeID(2), c.findLeader(firstLog).node.id)
	c.setFsyncDelay(time.Millisecond)
	c.requireConvergence(writer)
	require.Zero(t, writer.countFailures(), "counts=%v", writer.counts)
}

func TestTransfereeHoldsAppendsUntilItIsElected(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.setFsyncDelay(10 * time.Millisecond)
	c.startTransfer(2)
	c.runFor(5 * time.Millisecond)
	var results []AppendResult
	c.getMember(2, firstLog).drive(func(r *Replica) {
		require.False(t, r.isLeader())
		r.Propose(encodeAppend(sequencer.Header{}, nil), c.now+clientDeadline, Token{
			Owner: func(result AppendResult) { results = append(results, result) },
		})
	})
	c.runFor(50 * time.Millisecond)
	require.Len(t, results, 1)
	require.Equal(t, CodeOK, results[0].Code)
}

// No member of the new configuration has a reason to send anything to the removed leader. It may have no commit
// notice left to send either.
func TestRemovedLeaderRedirectsAtOnce(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	leader := c.findLeader(firstLog)
	c.dropMessage = func(message *raft.Message) bool { return message.Type == raft.MessageCommit }
	leader.drive(func(r *Replica) { require.NoError(t, r.ChangeConfiguration(Target{Voters: createReplicaIDs(2, 3, 4)})) })
	for deadline := c.now + time.Second; c.findLeader(firstLog) == leader; c.runFor(networkDelay) {
		require.Less(t, c.now, deadline)
	}
	require.False(t, leader.replica.isLeader())
	require.NotZero(t, leader.replica.getLeaderHint(c.now))
}

func TestStallOfTheLeadersDiskCausesNoTransfer(t *testing.T) {
	c := startCluster(t, credit.NewLimits(budget.DefaultMemoryBytes), 1)
	writer := c.startLoad(firstLog, 1, 1000)
	c.runFor(2 * time.Second)
	c.getNode(1).fsyncDelay = 700 * time.Millisecond
	c.runFor(700 * time.Millisecond)
	c.setFsyncDelay(time.Millisecond)
	c.requireConvergence(writer)
	require.Zero(t, c.eventCounts[EventLeaderTransfer])
	require.Less(t, writer.maxLatency, 3*time.Millisecond)
}

func TestStalledLeaderHandsOverBeforeItsUndurableBytesCauseBusy(t *testing.T) {
	limits := credit.NewLimits(budget.DefaultMemoryBytes)
	limits.UndurableBytes = 600 * recordBytes
	limits.MaxEntryBytes = 2 * recordBytes
	c := startCluster(t, limits, 1)
	writer := c.startLoad(firstLog, 1, 1000)
	c.runFor(2 * time.Second)
	c.getNode(1).fsyncDelay = 900 * time.Millisecond
	c.runFor(2 * time.Second)
	require.Equal(t, 1, c.eventCounts[EventLeaderTransfer])
	require.Zero(t, writer.countFailures(), "counts=%v", writer.counts)
}

func TestTransferThatOutlastsTheAdmissionWaitCausesNoBusy(t *testing.T) {
	c := startCluster(t, credit.NewLimits(budget.DefaultMemoryBytes), 1)
	c.setFsyncDelay(450 * time.Millisecond)
	writer := c.startLoad(firstLog, 1, 100)
	c.runFor(2 * time.Second)
	c.startTransfer(2)
	c.runFor(5 * time.Second)
	require.Equal(t, ids.NodeID(2), c.findLeader(firstLog).node.id)
	require.Zero(t, writer.counts[CodeBusy], "counts=%v", writer.counts)
}

// The predecessor acknowledges the first entry, and stops long before the slow follower reports its credit.
func TestWaitForASlowFollowersFirstResponseCausesNoBusy(t *testing.T) {
	c := startCluster(t, credit.NewLimits(budget.DefaultMemoryBytes), 1)
	c.getNode(3).fsyncDelay = 200 * time.Millisecond
	writer := c.startLoad(firstLog, 1, 100)
	c.runFor(2 * time.Second)
	c.startTransfer(2)
	c.runFor(20 * time.Millisecond)
	require.True(t, c.getMember(2, firstLog).replica.Core().HasCommittedInTerm())
	c.stopNode(1)
	c.runFor(2 * time.Second)
	require.Zero(t, writer.counts[CodeBusy], "counts=%v", writer.counts)
}

func TestAppendThatOutwaitsAnElectedLeadersFirstCommitGetsNoBusy(t *testing.T) {
	c := startCluster(t, credit.NewLimits(budget.DefaultMemoryBytes), 1)
	c.setFsyncDelay(maxHandoverWait + 100*time.Millisecond)
	c.stopNode(1)
	for deadline := c.now + time.Minute; c.findLeader(firstLog) == nil; c.runFor(time.Millisecond) {
		require.Less(t, c.now, deadline, "no leader was elected")
	}
	result := c.appendAndWait(encodeAppend(sequencer.Header{}, make([]byte, recordBytes)))
	require.Equal(t, CodeOK, result.Code, "appendAndWait retries CodeNotLeader, but not CodeBusy")
}

func TestDegradedLeaderStaysWhileTheQuorumNeedsAnEquallySlowDisk(t *testing.T) {
	c := startCluster(t, credit.NewLimits(budget.DefaultMemoryBytes), 1)
	c.getNode(1).fsyncDelay = 400 * time.Millisecond
	c.getNode(2).fsyncDelay = 400 * time.Millisecond
	c.startLoad(firstLog, 1, 100)
	c.runFor(5 * time.Second)
	require.Zero(t, c.eventCounts[EventLeaderTransfer])

	c.getNode(1).fsyncDelay = 2 * time.Second
	c.runFor(5 * time.Second)
	require.Equal(t, ids.NodeID(3), c.findLeader(firstLog).node.id)
}
