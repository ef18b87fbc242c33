package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestIdleLeaderRequestsMarksOnceTheClusterVersionAllowsThem(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.clusterVersion = ids.ClusterVersion2
	writer := c.startLoad(firstLog, 1, 500)
	c.runFor(10 * time.Second)
	c.requireConvergence(writer)
	c.setSettings(Settings{Retention: sequencer.Retention{MaxBytes: 100 * recordBytes}})
	c.runFor(time.Minute)
	require.Zero(t, c.eventCounts[EventMarkGaps])
	c.clusterVersion = ids.ClusterVersion3
	c.runFor(2 * versionPollInterval)
	require.Positive(t, c.eventCounts[EventMarkGaps])
}
