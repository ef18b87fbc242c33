package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// proposeKeyed proposes an append with key and the legacy hash of legacyKey, which its client has sent age ago. The result is set later.
func (c *testCluster) proposeKeyed(key, legacyKey string, age time.Duration) *AppendResult {
	result := &AppendResult{Code: CodeTimeout}
	timing := Timing{SendTime: c.now - age, Deadline: c.now + time.Second}
	c.findLeader(firstLog).drive(func(r *Replica) {
		r.ProposeWithTiming(encodeKeyedAppend(key), sequencer.HashLegacyKey(legacyKey), timing, Token{Owner: func(actual AppendResult) { *result = actual }})
	})
	return result
}

func TestKeysWithEqualLegacyHashesAreBothStored(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	results := []*AppendResult{c.proposeKeyed("a", "collision", 0), c.proposeKeyed("b", "collision", 0), c.proposeKeyed("a", "collision", 0)}
	c.runFor(time.Second)
	require.Equal(t, sequencer.OutcomeStored, results[0].Result.Outcome)
	require.Equal(t, sequencer.OutcomeStored, results[1].Result.Outcome)
	require.Equal(t, sequencer.OutcomeDuplicate, results[2].Result.Outcome)
	require.False(t, c.findLeader(firstLog).replica.state.MayHaveLegacyKeys())
}

func TestKeyFromBeforeTheUpgradeEntryDeduplicatesItsRepeats(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.clusterVersion = ids.ClusterVersion3
	c.setSettings(Settings{KeyWindow: time.Minute})
	leader := c.findLeader(firstLog).replica
	first := c.proposeKeyed("a", "a", 0)
	// The upgrade entry and the repeat are proposed before the first append commits.
	c.clusterVersion = ids.ClusterVersion4
	early := c.proposeKeyed("a", "a", 0)
	c.runFor(time.Second)
	require.True(t, leader.state.IsUpgraded())
	require.True(t, leader.state.ContainsKey(sequencer.HashLegacyKey("a")))
	c.transferLeadership(c.findLeader(firstLog).node.id%3 + 1)
	late := c.proposeKeyed("a", "a", 0)
	c.runFor(2 * time.Minute)
	require.Equal(t, sequencer.OutcomeStored, first.Result.Outcome)
	require.Equal(t, sequencer.OutcomeDuplicate, early.Result.Outcome)
	require.Equal(t, sequencer.OutcomeDuplicate, late.Result.Outcome)
	expired := c.proposeKeyed("a", "a", 0)
	c.runFor(time.Second)
	require.Equal(t, sequencer.OutcomeStored, expired.Result.Outcome)
	require.False(t, leader.state.MayHaveLegacyKeys())
}

func TestNewLeaderRefusesAnEarlierKeyedAppendOnlyIfARepeatMayHaveExpired(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.setSettings(Settings{KeyWindow: 2 * time.Second})
	for _, key := range []string{"a", "b"} {
		c.proposeKeyed(key, key, 0)
		c.runFor(10 * time.Second)
	}
	c.changeSettings(Settings{KeyWindow: time.Hour})
	c.runFor(10 * time.Second)
	c.proposeKeyed("c", "c", 0)
	c.runFor(time.Second)
	c.transferLeadership(c.findLeader(firstLog).node.id%3 + 1)
	recent, old := c.proposeKeyed("d", "d", 5*time.Second), c.proposeKeyed("b", "b", 23*time.Second)
	c.runFor(time.Second)
	require.Equal(t, sequencer.OutcomeStored, recent.Result.Outcome)
	require.Equal(t, CauseLate, old.Cause)
}
