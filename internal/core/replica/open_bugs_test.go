package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/knownbug"
)

func TestKeyWhoseLegacyHashCollidesWithAnOlderOneIsStored(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.clusterVersion = ids.ClusterVersion3
	c.setSettings(Settings{KeyWindow: time.Minute})
	older := c.proposeKeyed("older", "collision", 0)
	c.runFor(time.Second)
	c.clusterVersion = ids.ClusterVersion4
	other, colliding := c.proposeKeyed("other", "other", 0), c.proposeKeyed("colliding", "collision", 0)
	c.runFor(time.Second)
	require.True(t, c.findLeader(firstLog).replica.state.IsUpgraded())
	require.Equal(t, sequencer.OutcomeStored, older.Result.Outcome)
	require.Equal(t, sequencer.OutcomeStored, other.Result.Outcome)
	knownbug.ExpectFailure(t, "key-collisions", func(t require.TestingT) { require.Equal(t, sequencer.OutcomeStored, colliding.Result.Outcome) })
}
