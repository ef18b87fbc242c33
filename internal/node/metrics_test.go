package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readGauge(t *testing.T, n *Node, name string) float64 {
	families, err := n.metrics.registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	t.Fatalf("no metric has name=%q", name)
	return 0
}

func TestReplicaGaugesFollowAnIdleLog(t *testing.T) {
	c := startTestCluster(t)
	leader := c.appendRecords(0, 3, 10)
	c.checkHashes(leader)
	n := c.nodes[leader]
	require.Equal(t, 1.0, readGauge(t, n, "weir_leaders"))
	require.Equal(t, 0.0, readGauge(t, n, "weir_logs_without_spare"))
	c.stopNode(leader%3 + 1)
	require.Eventually(t, func() bool { return readGauge(t, n, "weir_logs_without_spare") == 1 }, testTimeout, 10*time.Millisecond)
}
