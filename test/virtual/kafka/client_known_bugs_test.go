package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// When one partition of a request fails, KafkaJS also rewinds the sequences of the stored ones.
func TestProducerContinuesAfterRewindingItsSequence(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		requireCode(t, nil, b.produceBatch(newSequencedBatch(0, 0, "a")).ErrorCode)
		next := newSequencedBatch(0, 0, "b")
		next.FirstTimestamp++
		result := b.produceBatch(next)
		knownbug.ExpectFailure(t, "kafka-log-6", func(t require.TestingT) { require.EqualValues(t, 1, result.BaseOffset) })
	})
}

// librdkafka sends a failed asynchronous commit again, unchanged, behind the commits that it has sent since.
func TestRetriedCommitOverwritesNoLaterOne(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, topicName)
		leader := c.FindLeader(topicName)
		appendValues(c, leader, "a", "b")
		c.Isolate(leader)
		time.Sleep(4 * time.Second)
		bootstrap := connectBroker(t, c, c.ListOthers(leader)[0])
		found := bootstrap.call(&kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: topicName}).(*kmsg.FindCoordinatorResponse)
		requireCode(t, nil, found.ErrorCode)
		member := groupMember{broker: connectBroker(t, c, c.FindNode(found.Host))}
		joined := member.joinGroup("range", time.Minute)
		member.id, member.generation = joined.MemberID, joined.Generation
		requireCode(t, nil, member.syncGroup())
		sendCommit := func(offset int64) int16 {
			partitions := []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset, LeaderEpoch: -1}}
			return member.call(&kmsg.OffsetCommitRequest{
				Version: 8, Group: topicName, MemberID: member.id, Generation: member.generation,
				Topics: []kmsg.OffsetCommitRequestTopic{{Topic: topicName, Partitions: partitions}},
			}).(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode
		}

		requireCode(t, kerr.CoordinatorLoadInProgress, sendCommit(1))
		c.Network.Heal()
		time.Sleep(4 * time.Second)
		requireCode(t, nil, sendCommit(2))
		sendCommit(1) // A correct broker may accept or refuse the retry.

		fetched := member.call(&kmsg.OffsetFetchRequest{
			Version: 4, Group: topicName, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: topicName, Partitions: []int32{0}}},
		}).(*kmsg.OffsetFetchResponse).Topics[0].Partitions[0]
		requireCode(t, nil, fetched.ErrorCode)
		knownbug.ExpectFailure(t, "retried-commit", func(t require.TestingT) { require.EqualValues(t, 2, fetched.Offset) })
	})
}

// A KafkaJS consumer makes six attempts at each broker, and stops without a restart if none names a coordinator.
func TestKafkaJSFindsACoordinatorAfterALongSplit(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		findCoordinator := func(node *virtual.Node) int16 {
			response := connectBroker(t, c, node).call(&kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "billing"})
			return response.(*kmsg.FindCoordinatorResponse).ErrorCode
		}
		requireCode(t, nil, findCoordinator(c.Nodes[0]))
		for _, node := range c.Nodes {
			c.Isolate(node)
		}
		defer time.AfterFunc(150*time.Second, c.Network.Heal).Stop()
		time.Sleep(4 * time.Second)
		var codes []int16
		for _, node := range c.Nodes {
			for range 6 {
				codes = append(codes, findCoordinator(node))
			}
		}
		knownbug.ExpectFailure(t, "roster-2", func(t require.TestingT) { require.Contains(t, codes, int16(0)) })
	})
}
