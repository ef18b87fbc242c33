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

func TestKeyWindowIsRecordedOnlyFromClusterVersion3(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	for _, version := range []ids.ClusterVersion{ids.ClusterVersion2, ids.ClusterVersion3} {
		c.clusterVersion = version
		require.Equal(t, sequencer.OutcomeStored, c.appendAndWait(encodeKeyedAppend(c.now.String())).Result.Outcome)
		c.runFor(5 * time.Second)
		for node := ids.NodeID(1); node <= 3; node++ {
			isRecorded := c.getMember(node, firstLog).replica.state.IsKeyWindowRecorded()
			require.Equal(t, version == ids.ClusterVersion3, isRecorded, "node=%d version=%d", node, version)
		}
	}
}

// The state does not show the key of an uncommitted append, so the next append must not record the raised window for it.
func TestRaiseExtendsAnUncommittedKeyFromClusterVersion2(t *testing.T) {
	c := startCluster(t, createTestLimits(), 1)
	c.setSettings(Settings{KeyWindow: 5 * time.Second})
	leader := c.findLeader(firstLog).replica
	storedCount := 0
	submitKey := func(key string) {
		c.submit(firstLog, encodeKeyedAppend(key), c.now+time.Second, func(result AppendResult) {
			require.Equal(t, sequencer.OutcomeStored, result.Result.Outcome)
			storedCount++
		})
	}
	c.clusterVersion = ids.ClusterVersion2
	submitKey("earlier")
	c.clusterVersion = ids.ClusterVersion3
	c.setSettings(Settings{KeyWindow: time.Hour})
	submitKey("later")
	require.Equal(t, leader.core.CommitIndex()+2, leader.core.LastIndex())
	c.runFor(time.Minute)
	require.Equal(t, 2, storedCount)
	require.Equal(t, sequencer.OutcomeDuplicate, c.appendAndWait(encodeKeyedAppend("earlier")).Result.Outcome)
}
