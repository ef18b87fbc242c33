package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/test/virtual"
)

func TestFetchNeedsAConfirmedLeader(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, leader)
		requireCode(t, nil, b.produceBatch(newBatch("a")).ErrorCode)
		c.Isolate(leader)
		result := b.fetch(newFetchRequest(topicName, 0))
		requireCode(t, kerr.NotLeaderForPartition, result.ErrorCode)
		require.EqualValues(t, -1, result.HighWatermark)
	})
}

func TestOnlyTheFirstRecordOfAFetchExceedsMaxBytes(t *testing.T) {
	runWithAppendTimeLeader(t, func(t *testing.T, b broker) {
		const value = "a value that is shorter than its batch header"
		for range 40 {
			requireCode(t, nil, b.produceBatch(newBatch(value)).ErrorCode)
			time.Sleep(time.Millisecond)
		}
		batchBytes := len(encodeBatch(newBatch(value)))
		for maxBytes, expectedCount := range map[int]int{1: 1, 20*batchBytes - 1: 19, 20 * batchBytes: 20} {
			requests := []*kmsg.FetchRequest{newFetchRequest(topicName, 0), newFetchRequest(topicName, 0)}
			requests[0].MaxBytes = int32(maxBytes)
			requests[1].Topics[0].Partitions[0].PartitionMaxBytes = int32(maxBytes)
			for _, request := range requests {
				require.Len(t, b.fetch(request).RecordBatches, expectedCount*batchBytes)
			}
		}
	})
}
