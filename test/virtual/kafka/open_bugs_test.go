package kafka

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestLeaderEpochRisesThroughManyUndeletes(t *testing.T) {
	virtual.Run(t, virtual.Options{NodeCount: 1, HasBackup: true}, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		requireCode(t, nil, b.createTopic(topicName, 1, 1))
		var epochs []int32
		for range 60 {
			c.FindLeader(topicName)
			requireCode(t, nil, b.produceBatch(newBatch("value")).ErrorCode)
			epochs = append(epochs, b.getMetadata(topicName).Topics[0].Partitions[0].LeaderEpoch)
			if !slices.IsSorted(epochs) {
				break
			}
			requireCode(t, nil, b.deleteTopic(topicName))
			_, err := c.Admin().UndeleteLog(t.Context(), &weirv1.UndeleteLogRequest{Name: topicName})
			require.NoError(t, err)
		}
		knownbug.ExpectFailure(t, "epoch-wrap", func(t require.TestingT) { require.IsIncreasing(t, epochs) })
	})
}
