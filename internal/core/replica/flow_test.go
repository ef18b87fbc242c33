package replica

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// All durations and latencies in these tests are virtual time.

func TestStalledFollowerPausesAndRecovers(t *testing.T) {
	limits := createTestLimits()
	limits.EntryCacheBytes = 512 << 10
	c := startCluster(t, limits, 1)
	slow := c.getNode(3)
	slow.applyRate = 0
	slow.transferRate = 0
	writer := c.startLoad(firstLog, 1, 1000)
	c.runFor(10 * time.Second)

	leader := c.findLeader(firstLog)
	status := leader.replica.Status()
	require.False(t, status.ToleratesVoterLoss(time.Second))
	require.Equal(t, StatePaused, status.Followers[1].State)
	require.InEpsilon(t, 10*1000*recordBytes, status.Followers[1].LagBytes, 0.1)
	require.Equal(t, StateRecovering, c.getMember(3, firstLog).replica.Status().State)
	require.Less(t, len(leader.entries), 1000, "a paused follower must pin nothing")

	slow.applyRate = unlimitedRate
	slow.transferRate = 1500 * recordBytes
	c.runFor(25 * time.Second)
	require.True(t, leader.replica.Status().ToleratesVoterLoss(time.Second), "the transfer must converge under load")
	c.requireConvergence(writer)
	require.Zero(t, writer.countFailures())
	require.Less(t, writer.maxLatency, 3*time.Millisecond)
	require.Equal(t, 1, c.eventCounts[EventPaused])
	require.Zero(t, c.eventCounts[EventElection]+c.eventCounts[EventLeaderTransfer])
}

func TestKeysOfASnapshotAreInsertedOverSeveralFlushes(t *testing.T) {
	const keyCount = 40_000
	limits := createTestLimits()
	limits.ReplicaBacklog.Entries = 8000
	c := startCluster(t, limits, 1)
	encodeKeyed := func(number int) []byte {
		return encodeAppend(sequencer.Header{Key: sequencer.HashKey(fmt.Sprint(number))}, nil)
	}
	for number := range keyCount {
		if number == 1000 {
			c.stopNode(3)
		}
		c.submit(firstLog, encodeKeyed(number), c.now+clientDeadline, func(AppendResult) {})
		c.runFor(100 * time.Microsecond)
	}
	c.runFor(time.Second)
	c.startNode(3)
	follower := c.getMember(3, firstLog).replica
	for deadline := c.now + time.Second; !follower.state.IsRestoringKeys(); c.runFor(time.Microsecond) {
		require.Less(t, c.now, deadline, "no key was left for a later flush")
	}
	c.runFor(time.Second)
	require.False(t, follower.state.IsRestoringKeys())
	c.startTransfer(3)
	c.runFor(time.Second)
	require.True(t, follower.isLeader())
	for _, number := range []int{0, keyCount / 2, keyCount - 1} {
		result := c.appendAndWait(encodeKeyed(number)).Result
		require.Equal(t, sequencer.OutcomeDuplicate, result.Outcome)
		require.EqualValues(t, number, result.Offset)
	}
}

func TestLoadsAreDeferredOnlyWhileNoQuorumNeedsTheFollower(t *testing.T) {
	limits := createTestLimits()
	limits.EntryCacheBytes = 4 * recordBytes
	c := startCluster(t, limits, 1)
	leader := c.findLeader(firstLog)
	leader.node.isDeferringLoads = true
	c.stopNode(3)
	writer := c.startLoad(firstLog, 1, 50)
	c.runFor(time.Second)
	c.startNode(3)
	c.runFor(time.Second)
	require.Zero(t, leader.loadCount)
	require.Positive(t, leader.replica.Status().Followers[1].LagBytes)

	c.stopNode(2)
	c.runFor(2 * time.Second)
	require.Positive(t, leader.loadCount)
	require.Zero(t, writer.countFailures(), "counts=%v", writer.counts)
}

// startLaggingFollower returns a cluster in which node 3 has come back after missing entries, while the leader's disk
// has no time for WAL reads.
func startLaggingFollower(t *testing.T, entryCacheBytes int64) (*testCluster, *testMember) {
	limits := createTestLimits()
	limits.EntryCacheBytes = entryCacheBytes
	c := startCluster(t, limits, 1)
	leader := c.findLeader(firstLog)
	leader.node.isDeferringLoads = true
	c.stopNode(3)
	c.startLoad(firstLog, 1, 20)
	c.runFor(time.Second)
	c.startNode(3)
	c.runFor(time.Second)
	return c, leader
}

func TestShortOutageIsServedFromMemory(t *testing.T) {
	_, leader := startLaggingFollower(t, 1000*recordBytes)
	status := leader.replica.Status()
	require.Zero(t, leader.loadCount)
	require.GreaterOrEqual(t, status.Followers[1].MatchIndex+1, status.CommitIndex)
}

func TestSlowLeaderStaysWhileAFollowerWaitsForLoads(t *testing.T) {
	c, leader := startLaggingFollower(t, 4*recordBytes)
	leader.node.fsyncDelay = 200 * time.Millisecond
	c.runFor(time.Second)
	require.Zero(t, c.eventCounts[EventLeaderTransfer])
}

func TestFollowerThatWaitsForLoadsGetsASnapshot(t *testing.T) {
	c, leader := startLaggingFollower(t, 4*recordBytes)
	c.runFor(leader.replica.limits.CheckpointInterval + 2*pauseDelay)
	require.Positive(t, c.eventCounts[EventSnapshotInstalled])
}

func TestSlowLeaderTransfersBeforeClientsSeeBusy(t *testing.T) {
	for name, degrade := range map[string]func(*testNode){
		"apply stopped": func(node *testNode) { node.applyRate = 0 },
		"apply slow":    func(node *testNode) { node.applyRate = 100 * recordBytes },
		"fsync slow":    func(node *testNode) { node.fsyncDelay = 200 * time.Millisecond },
		"disk full":     func(node *testNode) { node.isDiskFull = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, createTestLimits(), 1)
			writer := c.startLoad(firstLog, 1, 1000)
			c.runFor(time.Second)
			node := c.getNode(1)
			degrade(node)
			c.runFor(6 * time.Second)
			require.NotEqual(t, node, c.findLeader(firstLog).node)
			node.applyRate = unlimitedRate
			node.fsyncDelay = time.Millisecond
			node.isDiskFull = false
			c.requireConvergence(writer)
			require.Zero(t, writer.countFailures(), "counts=%v", writer.counts)
			require.Equal(t, 1, c.eventCounts[EventLeaderTransfer])
			require.Zero(t, c.eventCounts[EventElection])
		})
	}
}

func TestSlowLeaderStaysWhileTheQuorumNeedsIt(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.stopNode(3)
	c.getNode(1).fsyncDelay = 200 * time.Millisecond
	c.runFor(3 * time.Second)
	require.Zero(t, c.eventCounts[EventLeaderTransfer])
	c.startNode(3)
	c.runFor(3 * time.Second)
	require.Equal(t, 1, c.eventCounts[EventLeaderTransfer])
}

func TestIdleLeaderLeavesDegradedNode(t *testing.T) {
	c := startCluster(t, createTestLimits(), 4)
	c.getNode(1).fsyncDelay = time.Minute
	c.runFor(time.Second)
	for i := range ids.LogID(4) {
		require.NotEqual(t, ids.NodeID(1), c.findLeader(firstLog+i).node.id)
	}
}

func TestEqualSlownessCausesNoTransfer(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	for _, node := range c.nodes {
		node.fsyncDelay = 200 * time.Millisecond
	}
	writer := c.startLoad(firstLog, 1, 500)
	c.runFor(10 * time.Second)
	for _, node := range c.nodes {
		node.fsyncDelay = time.Millisecond
	}
	c.requireConvergence(writer)
	require.Zero(t, writer.countFailures(), "counts=%v", writer.counts)
	require.Zero(t, c.eventCounts[EventElection]+c.eventCounts[EventLeaderTransfer])
}

func TestEveryoneSlowShedsTheBusiestLogs(t *testing.T) {
	const hotCount, quietCount, capacity = 6, 10, 1000
	for name, nodeBacklog := range map[string]raft.LogSize{
		"replica limit":    {Bytes: 1 << 30, Entries: 1 << 20},
		"node byte limit":  {Bytes: 10 << 20, Entries: 1 << 20},
		"node entry limit": {Bytes: 1 << 30, Entries: 10_000},
	} {
		t.Run(name, func(t *testing.T) {
			limits := createTestLimits()
			limits.NodeBacklog = nodeBacklog
			c := startCluster(t, limits, hotCount+quietCount)
			for _, node := range c.nodes {
				node.applyRate = capacity * recordBytes
			}
			hot := c.startLoad(firstLog, hotCount, 2*capacity)
			quiet := c.startLoad(firstLog+hotCount, quietCount, 50)
			c.runFor(15 * time.Second)
			require.Zero(t, hot.counts[CodeTimeout])
			hot.resetCounts()
			c.runFor(20 * time.Second)
			t.Logf("hot=%v maxLatency=%v quiet=%v events=%v", hot.counts, hot.maxLatency, quiet.counts, c.eventCounts)
			require.Greater(t, hot.counts[CodeOK]+20*50, 20*capacity*90/100)
			require.Equal(t, hot.countFailures(), hot.counts[CodeBusy])
			require.Zero(t, quiet.countFailures())
			require.Less(t, quiet.maxLatency, 3*time.Millisecond)

			for _, node := range c.nodes {
				node.applyRate = unlimitedRate
			}
			c.runFor(time.Second)
			hot.resetCounts()
			c.runFor(time.Second)
			require.Zero(t, hot.countFailures())
			require.Less(t, hot.maxLatency, 3*time.Millisecond)
			c.requireConvergence(hot, quiet)
			require.Zero(t, c.eventCounts[EventElection]+c.eventCounts[EventLeaderTransfer])
		})
	}
}

func TestSlowFollowersThatTheQuorumNeedsCauseBusy(t *testing.T) {
	limits := createTestLimits()
	limits.NodeBacklog.Bytes = 10 << 20
	c := startCluster(t, limits, 8)
	c.stopNode(3)
	transferRate := c.getNode(2).transferRate
	c.getNode(2).applyRate, c.getNode(2).transferRate = 500*recordBytes, 0
	writer := c.startLoad(firstLog, 8, 2000)
	c.runFor(20 * time.Second)
	t.Logf("counts=%v maxLatency=%v", writer.counts, writer.maxLatency)
	require.Positive(t, writer.counts[CodeBusy])
	require.Equal(t, writer.countFailures(), writer.counts[CodeBusy])
	require.Zero(t, c.eventCounts[EventPaused])
	c.getNode(2).applyRate, c.getNode(2).transferRate = unlimitedRate, transferRate
	c.startNode(3)
	c.requireConvergence(writer)
}

func TestNeededFollowerImportsWhatItCannotApply(t *testing.T) {
	limits := createTestLimits()
	limits.NodeBacklog.Bytes = 10 << 20
	c := startCluster(t, limits, 8)
	c.stopNode(3)
	c.getNode(2).applyRate = 500 * recordBytes
	writer := c.startLoad(firstLog, 8, 2000)
	c.runFor(20 * time.Second)
	require.Zero(t, writer.countFailures(), "counts=%v", writer.counts)
	require.Zero(t, c.eventCounts[EventPaused])
	require.Positive(t, c.eventCounts[EventSnapshotInstalled])
	require.True(t, c.getNode(2).pool.PeakReplicaBacklog().Fits(limits.ReplicaBacklog))
	c.getNode(2).applyRate = unlimitedRate
	c.startNode(3)
	c.requireConvergence(writer)
}

func TestImportsOfManyLogsAreSpreadOverTime(t *testing.T) {
	const logCount = 200
	limits := createTestLimits()
	limits.NodeBacklog.Bytes = 24 << 20
	c := startCluster(t, limits, logCount)
	slow := c.getNode(2)
	slow.applyRate, slow.transferRate = 100*recordBytes, 10_000*recordBytes
	slow.applyDelay = 2 * time.Second
	for index, member := range slow.members {
		member.replica.apply.checkpointJitter = uint8(index * math.MaxUint8 / logCount)
	}
	var writers []*load
	for count := logCount; count > 4; count /= 2 {
		writers = append(writers, c.startLoad(firstLog, count, 400))
	}
	peakCount := 0
	for range 400 {
		c.runFor(50 * time.Millisecond)
		peakCount = max(peakCount, len(slices.DeleteFunc(slices.Clone(slow.members), func(m *testMember) bool { return m.recovery == nil })))
	}
	require.Greater(t, c.eventCounts[EventSnapshotInstalled], logCount/2)
	require.Less(t, peakCount, logCount/2)
	for _, writer := range writers {
		require.Zero(t, writer.countFailures(), "counts=%v", writer.counts)
	}
}

func TestSlowLogDoesNotAffectOthers(t *testing.T) {
	c := startCluster(t, createTestLimits(), 2)
	for _, node := range c.nodes {
		node.members[0].applyRate = 100 * recordBytes
	}
	slow := c.startLoad(firstLog, 1, 1000)
	other := c.startLoad(firstLog+1, 1, 1000)
	c.runFor(8 * time.Second)
	require.Positive(t, slow.counts[CodeBusy])
	require.Zero(t, other.countFailures())
	require.Less(t, other.maxLatency, 3*time.Millisecond)
}

func TestLeadersPinWithinTheNodeBudget(t *testing.T) {
	const logCount = 32
	limits := createTestLimits()
	limits.NodeBacklog.Bytes = 8 << 20
	limits.CheckpointInterval = 500 * time.Millisecond
	c := startCluster(t, limits, logCount)
	c.getNode(3).applyRate, c.getNode(3).transferRate = 0, 0
	writer := c.startLoad(firstLog, logCount, 1000)
	for range 20 {
		c.runFor(time.Second)
		entryCount := 0
		for _, member := range c.getNode(1).members {
			entryCount += len(member.entries)
		}
		require.Less(t, entryCount*recordBytes, 3<<20)
	}
	c.getNode(3).applyRate, c.getNode(3).transferRate = unlimitedRate, unlimitedRate
	c.requireConvergence(writer)
	require.Zero(t, writer.countFailures())
}

func TestShortLackOfCreditCausesNoPause(t *testing.T) {
	limits := createTestLimits()
	limits.ReplicaBacklog.Bytes = 64 << 20
	limits.CheckpointInterval = 200 * time.Millisecond
	c := startCluster(t, limits, 4)
	writer := c.startLoad(firstLog, 4, 1000)
	c.runFor(time.Second)
	c.getNode(3).isDiskFull = true
	c.runFor(time.Second)
	c.getNode(3).isDiskFull = false
	c.requireConvergence(writer)
	require.Zero(t, c.eventCounts[EventPaused])
	require.Zero(t, c.findLeader(firstLog).loadCount, "the leader must keep what the follower lacks")
}

func TestPausedFollowerBecomesNecessary(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	slow := c.getNode(3)
	slow.applyRate = 0
	slow.transferRate = 0
	writer := c.startLoad(firstLog, 1, 1000)
	c.runFor(6 * time.Second)
	c.stopNode(2)
	c.runFor(3 * time.Second)
	require.True(t, c.getMember(3, firstLog).recovery.Urgent)
	writer.resetCounts()
	c.runFor(time.Second)
	require.Zero(t, writer.counts[CodeOK])
	require.Equal(t, writer.countFailures(), writer.counts[CodeBusy])

	slow.applyRate = unlimitedRate
	slow.transferRate = 10_000 * recordBytes
	c.runFor(time.Second)
	writer.resetCounts()
	c.runFor(time.Second)
	require.Zero(t, writer.countFailures())
	c.startNode(2)
	c.requireConvergence(writer)
}

// When the leader dies, node 2 holds the largest uncommitted suffix in some logs, and node 3, which applies nothing,
// has a full pool. Only the reserve lets node 3 take the suffixes.
func TestFullWindowAtFailover(t *testing.T) {
	const fillerCount = 8
	for _, logCount := range []int{1, 2, 4} {
		for _, hasBacklog := range []bool{false, true} {
			t.Run(fmt.Sprintf("logCount=%d,hasBacklog=%v", logCount, hasBacklog), func(t *testing.T) {
				limits := createTestLimits()
				limits.NodeBacklog.Bytes = 8 << 20
				suffixBytes := limits.ReplicaBacklog.Bytes / uncommittedWindowDivisor
				c := startCluster(t, limits, logCount+fillerCount)
				stalled := c.getNode(3)
				stalled.applyRate = 0
				stalled.transferRate = 0
				if hasBacklog {
					// Unapplied entries of its own keep a log from the reserve's slots.
					backlogWriter := c.startLoad(firstLog, logCount, 100)
					c.runFor(time.Second)
					backlogWriter.isStopped = true
				}
				filler := c.startLoad(firstLog+ids.LogID(logCount), fillerCount, 2000)
				c.runFor(4 * time.Second)
				filler.isStopped = true

				c.dropMessage = func(m *raft.Message) bool {
					return m.Type == raft.MessageAppendResponse || (m.To.Node() == 3 && len(m.Entries) > 0)
				}
				writer := c.startLoad(firstLog, logCount, 2500*logCount)
				c.runFor(300 * time.Millisecond)
				writer.isStopped = true
				for i := range ids.LogID(logCount) {
					holder := c.getMember(2, firstLog+i).replica
					require.Equal(t, suffixBytes,
						holder.getClientSize(holder.core.CommitIndex(), holder.core.LastIndex()).Bytes)
					require.Less(t, c.getMember(3, firstLog+i).replica.computeFollowerCredit(false).Bytes,
						suffixBytes/4)
				}
				c.stopNode(1)
				c.dropMessage = nil
				c.runFor(time.Second)
				for i := range ids.LogID(logCount) {
					status := c.findLeader(firstLog + i).replica.Status()
					require.Equal(t, status.LastIndex, status.CommitIndex)
					require.Greater(t, status.CommittedBytes, uint64(450<<10))
				}
				stalled.applyRate = unlimitedRate
				stalled.transferRate = unlimitedRate
				require.Equal(t, CodeOK, c.appendAndWait(encodeAppend(sequencer.Header{}, []byte("record"))).Code)
				c.startNode(1)
				c.requireConvergence()
			})
		}
	}
}

func TestTransferSlowerThanWriters(t *testing.T) {
	for _, throttleWriters := range []bool{false, true} {
		t.Run(fmt.Sprintf("throttleWriters=%v", throttleWriters), func(t *testing.T) {
			limits := createTestLimits()
			limits.ThrottleWriters = throttleWriters
			c := startCluster(t, limits, 1)
			c.stopNode(3)
			writer := c.startLoad(firstLog, 1, 1000)
			c.runFor(5 * time.Second)
			c.getNode(3).transferRate = 800 * recordBytes
			c.startNode(3)
			leader := c.findLeader(firstLog).replica
			c.runFor(5 * time.Second)
			require.Equal(t, throttleWriters, leader.Status().WriteLimit > 0)
			elapsed := 5 * time.Second
			for ; elapsed < 40*time.Second && !leader.Status().ToleratesVoterLoss(time.Second); elapsed += time.Second {
				c.runFor(time.Second)
			}
			t.Logf("throttleWriters=%v elapsed=%v counts=%v lagBytes=%d",
				throttleWriters, elapsed, writer.counts, leader.Status().Followers[1].LagBytes)
			require.Equal(t, throttleWriters, leader.Status().ToleratesVoterLoss(time.Second))
			require.Equal(t, throttleWriters, writer.counts[CodeBusy] > 0)
			c.runFor(time.Second)
			require.Zero(t, leader.Status().WriteLimit)
		})
	}
}

func TestFullDisksRefuseExplicitlyAndResume(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	data := encodeAppend(sequencer.Header{}, []byte("record"))
	for _, node := range c.nodes {
		node.isDiskFull = true
	}
	require.Equal(t, CodeDiskFull, c.appendAndWait(data).Code)
	c.getNode(1).isDiskFull = false
	require.Equal(t, CodeDiskFull, c.appendAndWait(data).Code)
	c.getNode(2).isDiskFull = false
	require.Equal(t, CodeOK, c.appendAndWait(data).Code)
}

func TestSettingsCommitBehindAnAppendThatBothFullFollowersRefuse(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	data := encodeAppend(sequencer.Header{}, []byte("record"))
	require.Equal(t, CodeOK, c.appendAndWait(data).Code)
	// The disks fill while the next append is on its way.
	c.dropMessage = func(m *raft.Message) bool {
		c.getNode(2).isDiskFull = c.getNode(2).isDiskFull || len(m.Entries) > 0
		c.getNode(3).isDiskFull = c.getNode(2).isDiskFull
		return false
	}
	leader := c.findLeader(firstLog).replica
	c.submit(firstLog, data, c.now+time.Second, func(AppendResult) {})
	c.runFor(time.Second)
	require.Less(t, leader.core.CommitIndex(), leader.core.LastIndex())
	for _, node := range c.nodes {
		r := c.getMember(node.id, firstLog).replica
		settings := r.settings
		settings.Retention.MaxBytes, settings.Revision.Version = 1, settings.Revision.Version+1
		r.SetSettings(settings)
	}
	c.runFor(10 * time.Second)
	require.True(t, c.findLeader(firstLog).replica.HasCommittedSettings())
}

func TestLargestAppendFitsTheSmallestBacklog(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	for range 10 {
		require.Equal(t, CodeOK, c.appendAndWait(encodeAppend(sequencer.Header{}, make([]byte, 1<<20))).Code)
	}
	require.Equal(t, CodeInvalid, c.appendAndWait(encodeAppend(sequencer.Header{}, make([]byte, 2<<20))).Code)
	require.Equal(t, CodeInvalid, c.appendAndWait([]byte("no header")).Code)
	c.requireConvergence()
}

func TestFirstNodeToDrainDoesNotGetEveryLog(t *testing.T) {
	limits := createTestLimits()
	limits.NodeBacklog.Bytes = 32 << 20
	c := startCluster(t, limits, 16)
	for _, node := range c.nodes {
		node.applyRate = 500 * recordBytes
	}
	writer := c.startLoad(firstLog, 16, 3000)
	c.runFor(12 * time.Second)
	c.getNode(2).applyRate = unlimitedRate
	c.runFor(2 * time.Second)
	c.getNode(1).applyRate, c.getNode(3).applyRate = unlimitedRate, unlimitedRate
	c.requireConvergence(writer)
	require.Zero(t, c.eventCounts[EventLeaderTransfer])
}

func TestSaturatedDisksCauseNoTransfer(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.getNode(1).fsyncDelay, c.getNode(2).fsyncDelay, c.getNode(3).fsyncDelay = time.Second, 150*time.Millisecond, 150*time.Millisecond
	c.runFor(6 * time.Second)
	require.Zero(t, c.eventCounts[EventLeaderTransfer])
	c.getNode(2).fsyncDelay = time.Millisecond
	c.runFor(2 * 3 * time.Second)
	require.Equal(t, ids.NodeID(2), c.findLeader(firstLog).node.id)
}

// No single log falls far enough behind to be paused for its lag.
func TestFullPoolIsFreedBySnapshots(t *testing.T) {
	const logCount = 32
	limits := credit.NewLimits(budget.DefaultMemoryBytes)
	limits.ReplicaBacklog.Bytes, limits.NodeBacklog.Bytes, limits.CheckpointInterval = 16<<20, 64<<20, time.Second
	limits.EntryCacheBytes = 4 << 20
	c := startCluster(t, limits, logCount)
	c.getNode(3).applyRate = 100 * recordBytes
	writer := c.startLoad(firstLog, logCount, 4000)
	c.runFor(12 * time.Second)
	require.GreaterOrEqual(t, c.eventCounts[EventSnapshotInstalled], logCount/4)
	require.Less(t, c.getNode(1).peakCacheBytes, 1<<20+limits.EntryCacheBytes/8*3,
		"the leader must use only spare room for a follower without credit")
	c.getNode(3).applyRate = unlimitedRate
	c.requireConvergence(writer)
	require.Zero(t, writer.countFailures())
}
