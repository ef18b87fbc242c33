package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

func encodeKeyedAppend(key string) []byte {
	return encodeAppend(sequencer.Header{Key: sequencer.HashKey(key)}, []byte("record"))
}

func (c *testCluster) transferLeadership(node ids.NodeID) *Replica {
	c.findLeader(firstLog).drive(func(r *Replica) { require.NoError(c.t, r.TransferLeadership(ids.NewReplicaID(node, 1))) })
	c.runFor(time.Second)
	require.Equal(c.t, node, c.findLeader(firstLog).node.id)
	return c.findLeader(firstLog).replica
}

func TestUpgradeEntryCostsTheFirstAppendNoRoundTrip(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	leader := c.findLeader(firstLog).replica
	c.runFor(time.Minute)
	require.False(t, leader.state.IsUpgraded(), "an empty log needs no entry")
	c.submit(firstLog, encodeKeyedAppend("first"), c.now+time.Second, func(AppendResult) {})
	require.Equal(t, leader.core.CommitIndex()+2, leader.core.LastIndex())
	c.runFor(time.Second)
	require.True(t, leader.state.IsSegmentOpen())
}

func TestIdleLogIsUpgradedOnlyByACatalogOfClusterVersion4(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	leader := c.findLeader(firstLog).replica
	for version, isFromVersion3 := range map[ids.ClusterVersion]bool{ids.ClusterVersion3: false, ids.ClusterVersion4: true} {
		c.clusterVersion = version
		c.setSettings(Settings{IsFromVersion3: isFromVersion3})
		require.Equal(t, CodeOK, c.appendAndWait(encodeAppend(sequencer.Header{}, []byte("record"))).Code)
		require.Equal(t, CodeBusy, c.appendAndWait(sequencer.EncodeSetCursorWithMetadata("c", 0, "m", sequencer.Header{})).Code)
		c.runFor(time.Minute)
		require.False(t, leader.state.IsUpgraded())
		require.False(t, leader.HasCommittedSettings())
		c.clusterVersion = ids.ClusterVersion3
	}
	c.setSettings(Settings{IsFromVersion3: true})
	c.clusterVersion = ids.ClusterVersion4
	c.setSettings(Settings{})
	c.runFor(upgradeSpread + time.Second)
	require.True(t, leader.state.IsUpgraded())
}

// A backup has a log only from its upgrade entry on.
func TestIdleLogWithOnlyACursorIsUpgraded(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	leader := c.findLeader(firstLog).replica
	c.clusterVersion = ids.ClusterVersion3
	c.setSettings(Settings{IsFromVersion3: true})
	require.Equal(t, CodeOK, c.appendAndWait(sequencer.EncodeSetCursor("c", 0)).Code)
	require.False(t, leader.state.IsUpgraded())
	c.clusterVersion = ids.ClusterVersion4
	c.setSettings(Settings{})
	c.runFor(upgradeSpread + time.Second)
	require.True(t, leader.state.IsUpgraded())
}

// A node of v0.3.0 can record a raise that only the upgrade entry confirms. A raise can also precede an idle log's entry.
func TestUpgradeEntryAppliesAnEarlierRaiseToTheLiveKeys(t *testing.T) {
	for name, test := range map[string]struct{ hasUnrecordedWindow, hasLaterKey bool }{
		"recorded window": {}, "later key": {hasLaterKey: true}, "keys of v0.2.0": {hasUnrecordedWindow: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, createTestLimits(), 1)
			c.clusterVersion = ids.ClusterVersion3
			if test.hasUnrecordedWindow {
				c.clusterVersion = ids.ClusterVersion2
			}
			c.setSettings(Settings{KeyWindow: time.Minute})
			c.appendAndWait(encodeKeyedAppend("payment"))
			c.runFor(10 * time.Second)
			c.changeSettings(Settings{KeyWindow: time.Hour})
			if test.hasLaterKey {
				c.appendAndWait(encodeKeyedAppend("later"))
			}
			c.clusterVersion = ids.ClusterVersion4
			c.changeSettings(Settings{KeyWindow: time.Hour})
			c.runFor(2 * time.Second)
			require.True(t, c.findLeader(firstLog).replica.HasCommittedSettings())
			c.runFor(58 * time.Minute)
			require.Equal(t, sequencer.OutcomeDuplicate, c.appendAndWait(encodeKeyedAppend("payment")).Result.Outcome)
			c.runFor(2 * time.Minute)
			require.NotEqual(t, sequencer.OutcomeDuplicate, c.appendAndWait(encodeKeyedAppend("payment")).Result.Outcome)
		})
	}
}

func TestLeaderWithFormerSettingsFollowsThoseOfTheLog(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.setSettings(Settings{KeyWindow: time.Second, Retention: sequencer.Retention{MaxAge: time.Second}})
	first := c.findLeader(firstLog)
	first.drive(func(r *Replica) {
		r.SetSettings(Settings{KeyWindow: time.Hour, Revision: sequencer.Revision{Version: 2}})
	})
	require.False(t, first.replica.HasCommittedSettings())
	c.runFor(100 * time.Millisecond)
	require.True(t, first.replica.HasCommittedSettings())

	leader := c.transferLeadership(2)
	c.appendAndWait(encodeAppend(sequencer.Header{}, []byte("record")))
	c.appendAndWait(encodeKeyedAppend("payment"))
	c.runFor(time.Minute)
	require.Equal(t, sequencer.OutcomeDuplicate, c.appendAndWait(encodeKeyedAppend("payment")).Result.Outcome)
	require.Zero(t, leader.state.FirstOffset())
}

func TestSegmentSizeChangesOncePerTermAndOnlyWithAnAppend(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	for _, node := range c.nodes {
		node.members[0].drive(func(r *Replica) { r.SetSettings(Settings{SegmentBytes: uint64(node.id) << 20}) })
	}
	data := func() []byte { return encodeAppend(sequencer.Header{}, []byte("record")) }
	c.appendAndWait(data())
	leader := c.transferLeadership(2)
	index := leader.core.LastIndex()
	c.runFor(time.Minute)
	require.EqualValues(t, 1<<20, leader.state.Settings().SegmentBytes)
	for range 3 {
		c.appendAndWait(data())
		c.runFor(time.Minute)
	}
	require.EqualValues(t, 2<<20, leader.state.Settings().SegmentBytes)
	require.Equal(t, index+4, leader.core.LastIndex())
}

func TestSettingsOfAReplacedCatalogAreNotConfirmed(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.setSettings(Settings{Revision: sequencer.Revision{HistoryID: 1, Version: 1}})
	c.runFor(time.Second)
	c.setSettings(Settings{KeyWindow: time.Hour, Revision: sequencer.Revision{Version: 9}})
	c.runFor(time.Second)
	require.False(t, c.findLeader(firstLog).replica.HasCommittedSettings())
}
