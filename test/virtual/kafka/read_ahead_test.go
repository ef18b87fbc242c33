package kafka

import (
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

// fetchEvents checks the events that a fetch of up to maxCount from offset returns, and returns their end.
func (b broker) fetchEvents(offset, maxCount int) (endOffset int, response kmsg.FetchResponseTopicPartition) {
	b.t.Helper()
	request := newFetchRequest(topicName, int64(offset))
	request.Topics[0].Partitions[0].PartitionMaxBytes = int32(maxCount * (len(createEvent(0).Value) + 200))
	response = b.fetch(request)
	fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{}, &response, kgo.DefaultDecompressor(), nil)
	require.LessOrEqual(b.t, len(fetched.Records), maxCount)
	for index, record := range fetched.Records {
		require.EqualValues(b.t, offset+index, record.Offset)
		require.Equal(b.t, createEvent(offset+index).Value, record.Value)
	}
	return offset + len(fetched.Records), response
}

// runWithStoredEvents runs test with 400 events in the store, and a function that returns an offset which has just been read ahead.
func runWithStoredEvents(t *testing.T, test func(t *testing.T, c *virtual.Cluster, b broker, causeReadAhead func(from int) int)) {
	options := virtual.Options{Configure: func(settings *config.Node) { settings.FaultInjection = true }}
	runWithTopic(t, options, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, leader)
		for offset := 0; offset < 400; offset += 10 {
			requireCode(t, nil, b.produceBatch(newEventBatch(offset, 10)).ErrorCode)
		}
		time.Sleep(time.Minute)
		test(t, c, b, func(from int) int {
			nextOffset, _ := b.fetchEvents(from, 40)
			require.Greater(t, nextOffset, from)
			time.Sleep(700 * time.Millisecond)
			return nextOffset
		})
	})
}

func TestConsumerThatCatchesUpDoesNotWaitForTheDisk(t *testing.T) {
	runWithStoredEvents(t, func(t *testing.T, c *virtual.Cluster, b broker, causeReadAhead func(int) int) {
		_, err := c.Admin().SetFaults(t.Context(), &weirv1.SetFaultsRequest{
			Node: c.FindLeader(topicName).Name, Faults: &weirv1.Faults{DiskBytesPerSecond: new(uint64(1 << 20))},
		})
		require.NoError(t, err)
		timeFetch := func(offset int) time.Duration {
			startTime := time.Now()
			endOffset, _ := b.fetchEvents(offset, 40)
			require.Greater(t, endOffset, offset+20)
			return time.Since(startTime)
		}
		require.Less(t, timeFetch(causeReadAhead(0)), 50*time.Millisecond)
		offset := causeReadAhead(200)
		time.Sleep(2 * time.Second)
		require.Greater(t, timeFetch(offset), 200*time.Millisecond, "the node keeps no read for a consumer that has paused")
	})
}

func TestReadAheadAnswersOnlyItsOwnRequestAndOnlyAtTheLeader(t *testing.T) {
	runWithStoredEvents(t, func(t *testing.T, c *virtual.Cluster, b broker, causeReadAhead func(int) int) {
		offset := causeReadAhead(0)
		endOffset, _ := b.fetchEvents(offset+1, 40)
		require.Greater(t, endOffset, offset+1)
		offset = causeReadAhead(0)
		endOffset, _ = b.fetchEvents(offset, 2)
		require.Equal(t, offset+2, endOffset)

		offset = causeReadAhead(0)
		requireCode(t, nil, b.produceBatch(newEventBatch(400, 1)).ErrorCode)
		b.requireDeletion(1, nil, 1)
		_, response := b.fetchEvents(offset, 40)
		require.Equal(t, []int64{1, 401}, []int64{response.LogStartOffset, response.HighWatermark})

		offset = causeReadAhead(100)
		b.requireDeletion(int64(offset+1), nil, int64(offset+1))
		endOffset, response = b.fetchEvents(offset, 40)
		requireCode(t, kerr.OffsetOutOfRange, response.ErrorCode)
		require.Equal(t, offset, endOffset)

		leader := c.FindLeader(topicName)
		offset = causeReadAhead(200)
		c.Isolate(leader)
		_, response = b.fetchEvents(offset, 40)
		requireCode(t, kerr.NotLeaderForPartition, response.ErrorCode)
	})
}
