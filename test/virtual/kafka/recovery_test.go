package kafka

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func appendValues(c *virtual.Cluster, node *virtual.Node, values ...string) {
	for _, value := range values {
		c.WaitUntil("the value is appended", func(ctx context.Context) error {
			records := []*weirv1.Record{{Value: []byte(value)}}
			_, err := node.Logs.Append(ctx, &weirv1.AppendRequest{
				Log: topicName, Records: records, IdempotencyKey: value,
			})
			return err
		})
	}
}

func commitOffset(t *testing.T, sender *kgo.Client, offset int64, leaderEpoch int32) int16 {
	request := &kmsg.OffsetCommitRequest{Group: "ledger", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{
		Topic:      topicName,
		Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset, LeaderEpoch: leaderEpoch}},
	}}}
	response, err := request.RequestWith(t.Context(), sender)
	require.NoError(t, err)
	return response.Topics[0].Partitions[0].ErrorCode
}

func TestConsumerOfALostHistorySeesTheTruncationAfterTheLogHasGrown(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, survivor *virtual.Node) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		majority := c.ListOthers(survivor)
		appendValues(c, survivor, "shared")
		c.Isolate(survivor)
		c.Network.SetLink("consumer", survivor.Name, network.Conditions{IsRefusing: true})
		time.Sleep(2 * time.Second)
		appendValues(c, majority[0], "lost")
		consumer := c.NewKafkaClient("consumer", kgo.ConsumeTopics(topicName))
		var records []*kgo.Record
		var losses []error
		pollUntil := func(value string) {
			for len(records) == 0 || string(records[len(records)-1].Value) != value {
				fetches := consumer.PollFetches(ctx)
				require.NoError(t, ctx.Err())
				losses = append(losses, fetches.Err())
				records = append(records, fetches.Records()...)
			}
		}
		pollUntil("lost")

		for _, node := range majority {
			node.Kill()
		}
		recoverTopic(t, survivor)
		appendValues(c, survivor, "new 1", "new 2")
		c.Network.Heal()
		pollUntil("new 2")
		require.Equal(t, "new 1", string(records[2].Value))
		var loss *kgo.ErrDataLoss
		require.ErrorAs(t, errors.Join(losses...), &loss)
		require.EqualValues(t, 1, loss.ResetTo)

		for range majority {
			c.AddNode().Start() // The log of the consumer groups needs a majority.
		}
		time.Sleep(5 * time.Second)
		committer := c.NewKafkaClient("consumer")
		requireCode(t, kerr.OffsetOutOfRange, commitOffset(t, committer, 2, records[1].LeaderEpoch))
		requireCode(t, nil, commitOffset(t, committer, 1, records[0].LeaderEpoch))
		requireCode(t, nil, commitOffset(t, committer, records[2].Offset+1, records[2].LeaderEpoch))
	})
}

// recoverTopic makes survivor, which must have lost its majority, the only replica of the catalog and the topic.
func recoverTopic(t *testing.T, survivor *virtual.Node) {
	for _, log := range []string{"_catalog", topicName} {
		_, err := survivor.Admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: log, Confirm: true})
		require.NoError(t, err)
	}
}

func TestRecoveredLogRefusesClientsWithoutEpochsUntilTheyWereStopped(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, survivor *virtual.Node) {
		appendValues(c, survivor, "shared")
		for _, node := range c.ListOthers(survivor) {
			node.Kill()
		}
		time.Sleep(2 * time.Second)
		recoverTopic(t, survivor)
		appendValues(c, survivor, "new 1", "new 2")
		for range 2 {
			c.AddNode().Start() // The log of the consumer groups needs a majority.
		}
		time.Sleep(5 * time.Second)
		committer := c.NewKafkaClient("consumer")
		page, err := survivor.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: topicName, Limit: 2})
		require.NoError(t, err)
		requireResult := func(expected error) {
			// Only the new history has that offset, and both have 1. A lost record may have ended at 2.
			requireCode(t, nil, commitOffset(t, committer, int64(page.NextOffset), -1))
			require.EqualValues(t, page.NextOffset, fetchGroupOffset(t, committer))
			requireCode(t, nil, commitOffset(t, committer, 1, -1))
			requireCode(t, cmp.Or[error](expected, kerr.OffsetOutOfRange), commitOffset(t, committer, 2, -1))
			leader := connectBroker(t, c, c.FindLeader(topicName))
			requireCode(t, expected, leader.fetch(newFetchRequest(topicName, int64(page.NextOffset))).ErrorCode)
			status, err := survivor.Admin.GetStatus(t.Context(), &weirv1.GetStatusRequest{})
			require.NoError(t, err)
			require.Equal(t, expected != nil, strings.Contains(status.String(), "--kafka-consumers-stopped"))
		}
		requireResult(kerr.PolicyViolation)

		release := &weirv1.UpdateLogRequest{Name: topicName, KafkaConsumersStopped: true}
		_, err = survivor.Admin.UpdateLog(t.Context(), release)
		require.NoError(t, err)
		time.Sleep(time.Second)
		requireResult(nil)
	})
}

func TestConsumerLearnsThatAnotherRecoveryReplacedItsHistory(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		appendValues(c, leader, "shared")
		time.Sleep(time.Second)
		var brokers [2]broker
		var leaderEpochs, recordEpochs [2]int32
		var endOffsets [2]int64
		fetchAt := func(side int, leaderEpoch int32) kmsg.FetchResponseTopicPartition {
			request := newFetchRequest(topicName, 1)
			request.Topics[0].Partitions[0].CurrentLeaderEpoch = leaderEpoch
			return brokers[side].fetch(request)
		}
		for side, node := range c.Nodes[:2] {
			c.Isolate(node)
			time.Sleep(2 * time.Second)
			recoverTopic(t, node)
			appendValues(c, node, node.Name)
			brokers[side] = connectBroker(t, c, node)
			leaderEpochs[side] = brokers[side].getMetadata(topicName).Topics[0].Partitions[0].LeaderEpoch
			var batch kmsg.RecordBatch
			require.NoError(t, batch.ReadFrom(fetchAt(side, leaderEpochs[side]).RecordBatches))
			recordEpochs[side] = batch.PartitionLeaderEpoch
			endOffsets[side] = batch.FirstOffset + 1
		}
		for side, b := range brokers {
			var expected error = kerr.FencedLeaderEpoch
			if leaderEpochs[1-side] > leaderEpochs[side] {
				expected = kerr.PolicyViolation
			}
			requireCode(t, expected, fetchAt(side, leaderEpochs[1-side]).ErrorCode)
			topic := kmsg.OffsetForLeaderEpochRequestTopic{Topic: topicName}
			topic.Partitions = []kmsg.OffsetForLeaderEpochRequestTopicPartition{
				{CurrentLeaderEpoch: leaderEpochs[side], LeaderEpoch: recordEpochs[side]},
				{CurrentLeaderEpoch: leaderEpochs[side], LeaderEpoch: recordEpochs[1-side]},
			}
			request := &kmsg.OffsetForLeaderEpochRequest{Version: 4}
			request.Topics = append(request.Topics, topic)
			results := b.call(request).(*kmsg.OffsetForLeaderEpochResponse).Topics[0].Partitions
			require.Equal(t, []int64{endOffsets[side], 0}, []int64{results[0].EndOffset, results[1].EndOffset})
		}
	})
}

func TestCommitOfANegativeOffsetDeletesTheCursor(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		committer := c.NewKafkaClient("consumer")
		for _, offset := range []int64{-1, -3} {
			requireCode(t, nil, commitOffset(t, committer, 0, -1))
			requireCode(t, nil, commitOffset(t, committer, offset, -1))
			list, err := leader.Logs.ListCursors(t.Context(), &weirv1.ListCursorsRequest{Log: topicName})
			require.NoError(t, err)
			require.Empty(t, list.Cursors, "offset=%d", offset)
		}
	})
}

// findEpochEnd returns the offset to which a consumer with records of recordEpoch truncates.
func (b broker) findEpochEnd(recordEpoch int32) int64 {
	b.t.Helper()
	partitions := []kmsg.OffsetForLeaderEpochRequestTopicPartition{{CurrentLeaderEpoch: -1, LeaderEpoch: recordEpoch}}
	request := &kmsg.OffsetForLeaderEpochRequest{Version: 4, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{{Topic: topicName, Partitions: partitions}}}
	result := b.call(request).(*kmsg.OffsetForLeaderEpochResponse).Topics[0].Partitions[0]
	requireCode(b.t, nil, result.ErrorCode)
	return result.EndOffset
}

func TestConsumerIsNeverTruncatedToARemovedRecord(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, survivor *virtual.Node) {
		b := connectBroker(t, c, survivor)
		requireCode(t, nil, b.produceBatch(newBatch("removed", "kept")).ErrorCode)
		b.requireDeletion(1, nil, 1)
		for _, node := range c.ListOthers(survivor) {
			node.Kill()
		}
		time.Sleep(2 * time.Second)
		recoverTopic(t, survivor)
		b = connectBroker(t, c, survivor)
		const foreignEpoch = 1<<26 | 1<<11 // No history has it, so the log shares no record with it.
		require.EqualValues(t, 1, b.findEpochEnd(foreignEpoch))
		require.EqualValues(t, 2, b.findEpochEnd(0))

		resumeOffset := b.produceBatch(newBatch("new 1", "new 2")).BaseOffset
		b.requireDeletion(resumeOffset, nil, resumeOffset)
		require.EqualValues(t, 2, b.findEpochEnd(0), "a Fetch from the start of the gap succeeds")
		b.requireDeletion(resumeOffset+1, nil, resumeOffset+1)
		require.Equal(t, resumeOffset+1, b.findEpochEnd(0))
	})
}
