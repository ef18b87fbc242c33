package kafka

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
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

// The partitions are one log at several offsets. The first ones are in the store, and the last is not.
func TestConcurrentReadsKeepTheLimitsAndTheOrderOfTheRequest(t *testing.T) {
	options := virtual.Options{Configure: func(settings *config.Node) { settings.FaultInjection = true }}
	runWithTopic(t, options, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		const partitionCount = 20
		b := connectBroker(t, c, leader)
		batch := compressBatch(t, newEventBatch(0, 1), kgo.SnappyCompression())
		for index := range partitionCount {
			if index == partitionCount-2 {
				time.Sleep(time.Second)
				_, err := c.Admin().SetFaults(t.Context(), &weirv1.SetFaultsRequest{
					Node: leader.Name, Faults: &weirv1.Faults{ApplyBytesPerSecond: new(uint64(1))},
				})
				require.NoError(t, err)
			}
			requireCode(t, nil, b.produceBatch(batch).ErrorCode)
		}
		batchBytes := len(encodeBatch(batch))
		for maxBytes, expectedCount := range map[int]int{1: 1, 11*batchBytes - 1: 10, 1 << 20: partitionCount} {
			request := newFetchRequest(topicName, 0)
			request.MaxBytes = int32(maxBytes)
			topic := &request.Topics[0]
			topic.Partitions = slices.Repeat(topic.Partitions, partitionCount)
			for index := range topic.Partitions {
				topic.Partitions[index].FetchOffset = int64(index)
				topic.Partitions[index].PartitionMaxBytes = 1
			}
			for index, partition := range b.call(request).(*kmsg.FetchResponse).Topics[0].Partitions {
				require.EqualValues(t, partitionCount, partition.HighWatermark)
				if index >= expectedCount {
					require.Empty(t, partition.RecordBatches, "maxBytes=%d index=%d", maxBytes, index)
					continue
				}
				require.Len(t, partition.RecordBatches, batchBytes, "maxBytes=%d index=%d", maxBytes, index)
				require.EqualValues(t, index, binary.BigEndian.Uint64(partition.RecordBatches))
			}
		}
	})
}
