package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
)

func (b broker) getOrCreateTopic(name string) kmsg.MetadataResponseTopic {
	b.t.Helper()
	request := &kmsg.MetadataRequest{Version: 12, AllowAutoTopicCreation: true, Topics: []kmsg.MetadataRequestTopic{{Topic: &name}}}
	return b.call(request).(*kmsg.MetadataResponse).Topics[0]
}

func TestNoTopicIsCreatedAutomaticallyByDefault(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		requireCode(t, kerr.UnknownTopicOrPartition, b.getOrCreateTopic("payouts").ErrorCode)
		require.Len(t, b.getMetadata().Topics, 1)
	})
}

func TestAutomaticCreationNeedsTheClientsRequestAndTheAdminRight(t *testing.T) {
	options := virtual.Options{IsSecure: true, Configure: func(node *config.Node) { node.KafkaAutomaticPartitions = 2 }}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		writer := connectWithRight(t, c, c.Nodes[0], weirv1.Right_RIGHT_APPEND)
		requireCode(t, kerr.TopicAuthorizationFailed, writer.getOrCreateTopic("payouts").ErrorCode)
		admin := connectWithRight(t, c, c.Nodes[1], weirv1.Right_RIGHT_ADMIN)
		requireCode(t, kerr.UnknownTopicOrPartition, admin.getMetadata("payouts").Topics[0].ErrorCode)
		requireCode(t, kerr.InvalidTopicException, admin.getOrCreateTopic("pay/outs").ErrorCode)
		require.Empty(t, admin.getMetadata().Topics)

		created := admin.getOrCreateTopic("payouts")
		requireCode(t, nil, created.ErrorCode)
		require.Len(t, created.Partitions, 2)
		require.Len(t, created.Partitions[1].Replicas, 3)

		results := make(chan error)
		const producerCount = 6
		for range producerCount {
			c.NewKafkaClient(virtual.ClientHost, kgo.AllowAutoTopicCreation()).Produce(t.Context(), &kgo.Record{Topic: "orders"},
				func(_ *kgo.Record, err error) { results <- err })
		}
		for range producerCount {
			require.NoError(t, <-results)
		}
		require.Len(t, consumeRecords(t, c, "orders", producerCount), producerCount)
	})
}
