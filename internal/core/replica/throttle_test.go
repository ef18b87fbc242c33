package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateHintCoversSmallSharesAndKeepsItsFormerValues(t *testing.T) {
	for bytesPerSecond := 64.0; bytesPerSecond < 100e9; bytesPerSecond *= 1.5 {
		require.InEpsilon(t, bytesPerSecond, decodeRateHint(encodeRateHint(bytesPerSecond)), 0.05)
	}
	require.EqualValues(t, 64, decodeRateHint(encodeRateHint(0)))
	require.EqualValues(t, 2, encodeRateHint(64<<10))
	require.EqualValues(t, 34, encodeRateHint(1<<20))
}

// No single log lacks a backlog limit, and none gets 64 KiB/s of the node's transfer rate.
func TestWritersOfManyLogsAreThrottledUntilTheirNodeCatchesUp(t *testing.T) {
	const logCount = 20
	limits := createTestLimits()
	limits.ThrottleWriters = true
	limits.CheckpointInterval = time.Second
	c := startCluster(t, limits, logCount)
	c.stopNode(3)
	writer := c.startLoad(firstLog, logCount, 1000)
	c.runFor(5 * time.Second)
	c.getNode(3).transferRate = 800 * recordBytes
	c.startNode(3)
	c.runFor(40 * time.Second)
	require.Positive(t, writer.counts[CodeBusy])
	for _, member := range c.getNode(1).members {
		status := member.replica.Status()
		require.True(t, status.ToleratesVoterLoss(time.Second), "log=%d", member.log)
		require.Zero(t, status.WriteLimit, "log=%d", member.log)
	}
}

func TestIdleRecoveriesDoNotThrottleALogThatIsSlowerThanTheNode(t *testing.T) {
	const logCount = 20
	limits := createTestLimits()
	limits.ThrottleWriters = true
	limits.CheckpointInterval = time.Second
	c := startCluster(t, limits, logCount)
	c.stopNode(3)
	writer := c.startLoad(firstLog, logCount, 4000)
	c.runFor(5 * time.Second)
	writer.isStopped = true
	c.runFor(2 * time.Second)
	writer = c.startLoad(firstLog, 1, 200)
	c.getNode(3).transferRate = 800 * recordBytes
	c.startNode(3)
	c.runFor(15 * time.Second)
	require.Positive(t, c.findLeader(firstLog).replica.Status().WriteLimit)
	require.Zero(t, writer.countFailures(), "counts=%v", writer.counts)
}
