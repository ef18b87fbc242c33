package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

const testProducerShareBytes = 4 << 10

// startLogAboveProducerShare starts a log with 30 producers, on nodes whose 255 other replicas have none.
func startLogAboveProducerShare(t *testing.T, countsRecords bool) *testCluster {
	const replicaCount = 256
	limits := createTestLimits()
	limits.ProducerBytes = 2 * replicaCount * testProducerShareBytes
	c := startCluster(t, limits, 1)
	for node := ids.NodeID(1); node <= 3; node++ {
		for range replicaCount - 1 {
			c.getMember(node, firstLog).replica.pool.NewAccount(false)
		}
	}
	for id := range uint64(30) {
		result := c.appendAs(sequencer.Producer{ID: id + 1, CountsRecords: countsRecords})
		require.Equal(t, sequencer.OutcomeStored, result.Result.Outcome)
	}
	require.Greater(t, c.findLeader(firstLog).replica.state.ProducerBytes(), int64(testProducerShareBytes))
	return c
}

func TestIdleLogKeepsRecordProducersUntilANodeNeedsTheMemory(t *testing.T) {
	for name, test := range map[string]struct {
		node        ids.NodeID
		usedPercent int64
	}{"leader": {node: 1, usedPercent: 50}, "follower": {node: 2, usedPercent: 100}} {
		t.Run(name, func(t *testing.T) {
			c := startLogAboveProducerShare(t, true)
			leader := c.findLeader(firstLog).replica
			expectedBytes := leader.state.ProducerBytes()
			c.runFor(150 * time.Second)
			require.Equal(t, expectedBytes, leader.state.ProducerBytes())

			otherLog := c.getMember(test.node, firstLog).replica.pool.NewAccount(false)
			otherLog.SetUsed(credit.Producers, c.limits.ProducerBytes*test.usedPercent/100)
			c.runFor(12 * time.Second)
			require.LessOrEqual(t, leader.state.ProducerBytes(), int64(testProducerShareBytes))
		})
	}
}

func TestLogWithoutRecordProducersShrinksToItsShare(t *testing.T) {
	c := startLogAboveProducerShare(t, false)
	c.runFor(sequencer.MinProducerRetention + 2*time.Second)
	require.LessOrEqual(t, c.findLeader(firstLog).replica.state.ProducerBytes(), int64(testProducerShareBytes))
}
