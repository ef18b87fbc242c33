package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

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
