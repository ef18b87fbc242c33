package kafka

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

const earliestTimestamp = -2

// recreateTopic replaces the topic, which gets one record first, by an empty one. It returns the new leader.
func recreateTopic(t *testing.T, c *virtual.Cluster, leader *virtual.Node) broker {
	b := connectBroker(t, c, leader)
	appendValues(c, leader, "old")
	requireCode(t, nil, b.deleteTopic(topicName))
	requireCode(t, nil, b.createTopic(topicName, 1, 3))
	return connectBroker(t, c, c.FindLeader(topicName))
}

// fetchGroupOffset returns the offset of the group of commitOffset.
func fetchGroupOffset(t *testing.T, sender *kgo.Client) int64 {
	topics := []kmsg.OffsetFetchRequestTopic{{Topic: topicName, Partitions: []int32{0}}}
	response, err := (&kmsg.OffsetFetchRequest{Group: "ledger", Topics: topics}).RequestWith(t.Context(), sender)
	require.NoError(t, err)
	requireCode(t, nil, response.Topics[0].Partitions[0].ErrorCode)
	return response.Topics[0].Partitions[0].Offset
}

// fetchValues returns the values that a consumer at offset takes from one response.
func (b broker) fetchValues(offset int64, leaderEpoch int32) (values []string) {
	b.t.Helper()
	request := newFetchRequest(topicName, offset)
	request.Topics[0].Partitions[0].CurrentLeaderEpoch = leaderEpoch
	fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: offset}, new(b.fetch(request)), nil, nil)
	require.NoError(b.t, fetched.Err)
	for _, record := range fetched.Records {
		values = append(values, string(record.Value))
	}
	return values
}

// Sarama fetches with the new leader epoch, and never validates its offset.
func TestUnvalidatedFetchBeyondARecoveryIsRefused(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, survivor *virtual.Node) {
		appendValues(c, survivor, "shared")
		for _, node := range c.ListOthers(survivor) {
			node.Kill()
		}
		time.Sleep(2 * time.Second)
		recoverTopic(t, survivor)
		b := connectBroker(t, c, survivor)
		leaderEpoch := b.getMetadata(topicName).Topics[0].Partitions[0].LeaderEpoch
		request := newFetchRequest(topicName, 2)
		request.Topics[0].Partitions[0].CurrentLeaderEpoch = leaderEpoch
		requireCode(t, kerr.PolicyViolation, b.fetch(request).ErrorCode)
		appendValues(c, survivor, "new 1", "new 2")
		requireCode(t, kerr.PolicyViolation, b.fetch(request).ErrorCode)
		require.Equal(t, []string{"new 1", "new 2"}, b.fetchValues(1, leaderEpoch))
		time.Sleep(time.Second) // One response has either applied records or later ones.
		require.Equal(t, []string{"shared", "new 1", "new 2"}, b.fetchValues(0, leaderEpoch))
	})
}

// librdkafka and kafka-python keep their offset when a topic is created again.
func TestOffsetOfAFormerTopicContinuesAtTheFirstRecord(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := recreateTopic(t, c, leader)
		leader = c.FindLeader(topicName)
		require.Empty(t, b.fetchValues(1, -1))
		appendValues(c, leader, "new 1", "new 2")
		for offset := range int64(2) {
			require.Equal(t, []string{"new 1", "new 2"}, b.fetchValues(offset, -1), "offset=%d", offset)
		}
	})
}

// Sarama compares a group's offset with the partition's earliest, and by default skips to the end if it is lower.
func TestGroupOfAFormerTopicContinuesAtTheEarliestOffset(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := recreateTopic(t, c, leader)
		leader = c.FindLeader(topicName)
		sender := c.NewKafkaClient("consumer")
		// Java's commitSync includes the former offset of a partition that has no new record yet, and repeats it after a refusal.
		requireCode(t, nil, commitOffset(t, sender, 1, -1))
		requireEarliestOffset := func() {
			response, err := (&kmsg.OffsetFetchRequest{Group: "ledger"}).RequestWith(t.Context(), sender)
			require.NoError(t, err)
			require.Equal(t, b.listOffset(topicName, earliestTimestamp).Offset, response.Topics[0].Partitions[0].Offset)
		}
		requireEarliestOffset()
		appendValues(c, leader, "new")
		requireEarliestOffset()
	})
}

func TestEmptyRecreatedTopicAcceptsTheFirstOffsetThatItReports(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := recreateTopic(t, c, leader)
		leader = c.FindLeader(topicName)
		_, err := leader.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: topicName, From: new(uint64(1))})
		firstOffset := weirv1.ExtractError(err).GetFirstOffset()
		require.Greater(t, firstOffset, uint64(1))
		page, err := c.Client.Read(t.Context(), topicName, client.AtOffset(firstOffset), 0)
		require.NoError(t, err)
		require.Empty(t, page.Records)
		require.NoError(t, c.Client.SetCursor(t.Context(), topicName, "native", firstOffset))
		_, err = c.Client.Read(t.Context(), topicName, client.AtOffset(firstOffset+1), 0)
		require.ErrorContains(t, err, "beyond the end")

		const latestTimestamp = -1
		require.EqualValues(t, firstOffset, b.listOffset(topicName, earliestTimestamp).Offset)
		require.EqualValues(t, firstOffset, b.listOffset(topicName, latestTimestamp).Offset)
		requireCode(t, nil, commitOffset(t, c.NewKafkaClient("consumer"), int64(firstOffset), -1))
		for _, offset := range []int64{0, 1, int64(firstOffset)} {
			request := newFetchRequest(topicName, offset)
			request.MaxWaitMillis = 500
			startTime := time.Now()
			fetched := b.fetch(request)
			requireCode(t, nil, fetched.ErrorCode)
			require.Equal(t, []int64{int64(firstOffset), int64(firstOffset)}, []int64{fetched.LogStartOffset, fetched.HighWatermark})
			require.GreaterOrEqual(t, time.Since(startTime), 500*time.Millisecond, "offset=%d", offset)
		}

		reader := c.Client.NewReader(topicName, client.AtOffset(firstOffset))
		defer reader.Close()
		time.AfterFunc(5*time.Second, func() { b.produceBatch(newBatch("new")) })
		records, err := reader.Next(t.Context())
		require.NoError(t, err)
		require.Equal(t, firstOffset, records[0].Offset)
		time.Sleep(time.Second)
		require.Equal(t, []string{"new"}, b.fetchValues(int64(firstOffset), -1))
	})
}

// librdkafka and KafkaJS continue their sequence, and stop for good after OUT_OF_ORDER_SEQUENCE_NUMBER.
func TestIdempotentProducerContinuesInARecreatedTopic(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := recreateTopic(t, c, leader)
		requireResults := func(expected error, sequences ...int32) {
			t.Helper()
			for _, sequence := range sequences {
				requireCode(t, expected, b.produceBatch(newSequencedBatch(0, sequence, fmt.Sprint(sequence))).ErrorCode)
			}
		}
		// 11 has overtaken 10, and must not start the sequence.
		requireResults(kerr.NotEnoughReplicas, 11, 10, 11, 11, 10, 11)
		requireResults(nil, 10, 11, 10)
		require.Equal(t, []string{"10", "11"}, b.fetchValues(0, -1))

		requireResults(kerr.NotEnoughReplicas, 13, 13)
		requireResults(kerr.OutOfOrderSequenceNumber, 13)
	})
}

func TestAllPartitionsOfARecreatedTopicStartTheirSequencesTogether(t *testing.T) {
	const partitionCount = 70
	virtual.Run(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		requireResults := func(expected error, sequence int32) {
			t.Helper()
			for index := range int32(partitionCount) {
				requireCode(t, expected, b.produce(newProduceRequest(topicName, index, encodeBatch(newSequencedBatch(0, sequence, "value")))).ErrorCode)
			}
		}
		requireCode(t, nil, b.createTopic(topicName, partitionCount, 1))
		requireResults(nil, 0)
		requireCode(t, nil, b.deleteTopic(topicName))
		requireCode(t, nil, b.createTopic(topicName, partitionCount, 1))
		requireResults(kerr.NotEnoughReplicas, 1)
		requireResults(kerr.NotEnoughReplicas, 1)
		requireResults(nil, 1)
	})
}

func TestFirstOffsetOfARecreatedTopicStaysValidAfterARecoveryWithoutRecords(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := recreateTopic(t, c, leader)
		survivor := c.FindLeader(topicName)
		formerEpoch := b.listOffset(topicName, earliestTimestamp).LeaderEpoch
		for _, node := range c.ListOthers(survivor) {
			node.Kill()
		}
		time.Sleep(2 * time.Second)
		recoverTopic(t, survivor)
		for range 2 {
			c.AddNode().Start() // The log of the consumer groups needs a majority.
		}
		time.Sleep(5 * time.Second)
		b = connectBroker(t, c, c.FindLeader(topicName))
		firstOffset := b.listOffset(topicName, earliestTimestamp).Offset
		require.Positive(t, firstOffset)
		require.Equal(t, firstOffset, b.findEpochEnd(formerEpoch))
		committer := c.NewKafkaClient("consumer")
		requireCode(t, nil, commitOffset(t, committer, firstOffset, -1))

		appendValues(c, survivor, "new")
		time.Sleep(time.Second)
		b = connectBroker(t, c, c.FindLeader(topicName))
		require.Equal(t, []string{"new"}, b.fetchValues(firstOffset, b.getMetadata(topicName).Topics[0].Partitions[0].LeaderEpoch))
		requireCode(t, nil, commitOffset(t, committer, firstOffset, -1))
		require.Equal(t, b.listOffset(topicName, earliestTimestamp).Offset, fetchGroupOffset(t, committer))
		page, err := survivor.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: topicName, From: new(uint64(firstOffset))})
		require.NoError(t, err)
		require.Len(t, page.Records, 1)
		_, err = survivor.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: topicName, Name: "native", Offset: uint64(firstOffset)})
		require.NoError(t, err)
	})
}

func TestConsumerOfAnEmptyRecreatedTopicContinuesInItsUndeletedPredecessor(t *testing.T) {
	for name, partitionCount := range map[string]int32{"same log name": 1, "other log name": 2} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, virtual.Options{NodeCount: 1, HasBackup: true}, func(t *testing.T, c *virtual.Cluster) {
				b := connectBroker(t, c, c.Nodes[0])
				requireCode(t, nil, b.createTopic(topicName, 1, 1))
				requireCode(t, nil, b.produceBatch(newBatch("old")).ErrorCode)
				original, err := c.Admin().DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: topicName})
				require.NoError(t, err)
				requireCode(t, nil, b.deleteTopic(topicName))
				requireCode(t, nil, b.createTopic(topicName, partitionCount, 1))
				offset := b.listOffset(topicName, earliestTimestamp).Offset
				requireCode(t, nil, b.deleteTopic(topicName))
				_, err = c.Admin().UndeleteLog(t.Context(), &weirv1.UndeleteLogRequest{Name: topicName, LogId: original.Id})
				require.NoError(t, err)
				c.FindLeader(topicName)

				require.Empty(t, b.fetchValues(offset, -1))
				committer := c.NewKafkaClient("consumer")
				requireCode(t, nil, commitOffset(t, committer, offset, -1))
				requireCode(t, nil, b.produceBatch(newBatch("new 1", "new 2")).ErrorCode)
				require.Equal(t, []string{"new 1", "new 2"}, b.fetchValues(offset, -1))
				require.Equal(t, offset, fetchGroupOffset(t, committer))
			})
		})
	}
}
