package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

// Partition 0 is the log "payments" or "payments-0", by the number of partitions. Clients ignore a leader epoch that falls.
func TestPartitionNeverRepeatsAnOffsetOrLowersItsEpoch(t *testing.T) {
	virtual.Run(t, virtual.Options{NodeCount: 1, HasBackup: true}, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		var endOffset int64
		leaderEpoch := int32(-1)
		requireSuccessor := func(log string) {
			t.Helper()
			c.FindLeader(log)
			formerEpoch := leaderEpoch
			leaderEpoch = b.getMetadata(topicName).Topics[0].Partitions[0].LeaderEpoch
			require.Greater(t, leaderEpoch, formerEpoch)
			if formerEpoch >= 0 {
				request := newFetchRequest(topicName, endOffset)
				request.Topics[0].Partitions[0].CurrentLeaderEpoch = formerEpoch
				requireCode(t, kerr.FencedLeaderEpoch, b.fetch(request).ErrorCode)
			}
			produced := b.produceBatch(newBatch("first", "second"))
			requireCode(t, nil, produced.ErrorCode)
			require.GreaterOrEqual(t, produced.BaseOffset, endOffset)
			require.Equal(t, []string{"first", "second"}, b.fetchValues(produced.BaseOffset, leaderEpoch))
			endOffset = produced.BaseOffset + 2
		}
		var firstID uint64
		for _, step := range []struct {
			partitionCount int32
			log            string
		}{{1, topicName}, {3, topicName + "-0"}, {1, topicName}} {
			requireCode(t, nil, b.createTopic(topicName, step.partitionCount, 1))
			formerEnd := endOffset
			requireSuccessor(step.log)
			require.Equal(t, []string{"first", "second"}, b.fetchValues(formerEnd, leaderEpoch))
			if firstID == 0 {
				description, err := c.Admin().DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: step.log})
				require.NoError(t, err)
				firstID = description.Id
			}
			requireCode(t, nil, b.deleteTopic(topicName))
		}
		// Each copy has one recovery, whose checksum is random.
		for range 6 {
			_, err := c.Admin().UndeleteLog(t.Context(), &weirv1.UndeleteLogRequest{Name: topicName, LogId: firstID})
			require.NoError(t, err)
			requireSuccessor(topicName)
			requireCode(t, nil, b.deleteTopic(topicName))
		}
		requireCode(t, nil, b.createTopic(topicName, 2, 1))
		requireSuccessor(topicName + "-0")
	})
}
