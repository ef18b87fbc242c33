package kafka

import (
	"context"
	"errors"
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
		for _, log := range []string{"_catalog", topicName} {
			_, err := survivor.Admin.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: log, Confirm: true})
			require.NoError(t, err)
		}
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
		requireCode(t, nil, commitOffset(t, committer, 2, records[2].LeaderEpoch))
	})
}
