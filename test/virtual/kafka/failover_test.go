package kafka

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// The leader commits records whose responses are lost, and then fails. The producer repeats them at its successor.
func TestFailoverStoresNoDuplicate(t *testing.T) {
	runWithTopic(t, virtual.Options{NodeCount: 5}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		const recordCount = 100
		producer := c.NewKafkaClient(virtual.ClientHost, kgo.DefaultProduceTopic(topicName), kgo.ProducerLinger(0))
		for index := range recordCount {
			switch index {
			case 30:
				c.Network.SetLink(leader.Name, virtual.ClientHost, network.Conditions{IsDropping: true})
			case 60:
				leader.LosePower()
			}
			producer.Produce(t.Context(), kgo.StringRecord(strconv.Itoa(index)), func(record *kgo.Record, err error) {
				assert.NoError(t, err)
				assert.EqualValues(t, index, record.Offset)
			})
			time.Sleep(10 * time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		require.NoError(t, producer.Flush(ctx))
		for index, record := range consumeRecords(t, c, topicName, recordCount) {
			require.Equal(t, strconv.Itoa(index), string(record.Value))
		}
	})
}

func TestAcksOneWaitsForAMajority(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		request := newProduceRequest(topicName, 0, encodeBatch(newBatch("a")))
		request.Acks = 1
		b := connectBroker(t, c, leader)
		requireCode(t, nil, b.produce(request).ErrorCode)
		c.Isolate(leader)
		requireCode(t, kerr.RequestTimedOut, b.produce(request).ErrorCode)

		status, err := leader.Admin.GetNodeStatus(t.Context(), &weirv1.GetNodeStatusRequest{})
		require.NoError(t, err)
		require.EqualValues(t, 1, status.Outcomes.AcknowledgedCount)
		require.EqualValues(t, 1, status.Outcomes.MissedCountsByLog[topicName])
	})
}

func TestEveryNodeNamesTheSuccessorOfAFrozenLeader(t *testing.T) {
	runWithTopic(t, virtual.Options{NodeCount: 5}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		former := connectBroker(t, c, leader).getMetadata(topicName).Topics[0].Partitions[0]
		follower := connectBroker(t, c, c.FindReplicas(topicName)[1])
		refusal := follower.call(newProduceRequest(topicName, 0, encodeBatch(newBatch("a")))).(*kmsg.ProduceResponse)
		requireCode(t, kerr.NotLeaderForPartition, refusal.Topics[0].Partitions[0].ErrorCode)
		require.Equal(t, former.LeaderEpoch, refusal.Topics[0].Partitions[0].CurrentLeader.LeaderEpoch)
		require.Equal(t, leader.Name, refusal.Brokers[0].Host)
		// kafka-python follows a leader that a Fetch response names, even if it has no address for it.
		fetched := follower.fetch(newFetchRequest(topicName, 0))
		requireCode(t, kerr.NotLeaderForPartition, fetched.ErrorCode)
		require.EqualValues(t, -1, fetched.CurrentLeader.LeaderID)

		leader.SetFrozen(true)
		defer leader.SetFrozen(false)
		time.Sleep(1500 * time.Millisecond)
		for _, node := range c.ListOthers(leader) {
			current := connectBroker(t, c, node).getMetadata(topicName).Topics[0].Partitions[0]
			require.NotEqual(t, former.Leader, current.Leader)
			require.Greater(t, current.LeaderEpoch, former.LeaderEpoch)
		}
	})
}

// librdkafka retries at the new leader only once the frozen one is unlisted, or its requests have timed out.
func TestFrozenNodeIsUnlistedOnceItLeadsNothing(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		time.Sleep(2 * time.Second)
		b := connectBroker(t, c, c.ListOthers(leader)[0])
		formerLeader := b.getMetadata(topicName).Topics[0].Partitions[0].Leader
		leader.SetFrozen(true)
		defer leader.SetFrozen(false)
		time.Sleep(time.Second)
		metadata := b.getMetadata(topicName)
		require.Equal(t, []int32{formerLeader}, metadata.Topics[0].Partitions[0].OfflineReplicas)
		require.Len(t, metadata.Brokers, 2)
	})
}

// Clients repeat Metadata while a partition has no leader, and each request delays the responses behind it.
func TestFrozenReplicaOfALeaderlessLogDoesNotDelayMetadata(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		c.CreateLogs(1, "single")
		frozen := c.FindLeader("single")
		frozen.SetFrozen(true)
		defer frozen.SetFrozen(false)
		time.Sleep(time.Second)
		b := connectBroker(t, c, c.ListOthers(frozen)[0])
		startTime := time.Now()
		requireCode(t, kerr.LeaderNotAvailable, b.getMetadata("single").Topics[0].Partitions[0].ErrorCode)
		require.Less(t, time.Since(startTime), 10*time.Millisecond)
	})
}

// Unlike Kafka, a log never accepts a producer's second batch before its first.
func TestGapIsReportedOnlyIfTheRetryMeetsIt(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		second := newSequencedBatch(0, 1, "b")
		requireCode(t, kerr.NotEnoughReplicas, b.produceBatch(second).ErrorCode)
		corrupt := encodeBatch(newSequencedBatch(0, 0, "a"))
		corrupt[len(corrupt)-2]++
		requireCode(t, kerr.CorruptMessage, b.produce(newProduceRequest(topicName, 0, corrupt)).ErrorCode)
		requireCode(t, kerr.NotEnoughReplicas, b.produceBatch(second).ErrorCode)
		requireCode(t, kerr.NotEnoughReplicas, b.produceBatch(newSequencedBatch(0, 2, "c")).ErrorCode)
		requireCode(t, kerr.OutOfOrderSequenceNumber, b.produceBatch(second).ErrorCode)
	})
}
