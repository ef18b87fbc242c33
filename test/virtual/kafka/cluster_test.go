package kafka

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/test/virtual"
)

func connectBroker(t *testing.T, c *virtual.Cluster, node *virtual.Node) broker {
	connection, err := c.NewKafkaDialer(virtual.ClientHost)(t.Context(), "tcp", node.Settings.KafkaAddress)
	require.NoError(t, err)
	return broker{Conn: connection, t: t}
}

// runWithTopic runs test on a cluster that has the empty topic topicName.
func runWithTopic(t *testing.T, options virtual.Options, test func(*testing.T, *virtual.Cluster, *virtual.Node)) {
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, topicName)
		test(t, c, c.FindLeader(topicName))
	})
}

func runWithLeader(t *testing.T, test func(*testing.T, broker)) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		test(t, connectBroker(t, c, leader))
	})
}

// runWithAppendTimeLeader is runWithLeader for a topic with LogAppendTime.
func runWithAppendTimeLeader(t *testing.T, test func(*testing.T, broker)) {
	runWithLeader(t, func(t *testing.T, b broker) {
		requireCode(t, nil, b.setTimestampType("LogAppendTime"))
		test(t, b)
	})
}

// runWithCoordinator runs test with the coordinator of the group topicName.
func runWithCoordinator(t *testing.T, test func(*testing.T, broker)) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		request := &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: topicName}
		response := connectBroker(t, c, leader).call(request).(*kmsg.FindCoordinatorResponse)
		requireCode(t, nil, response.ErrorCode)
		index := slices.IndexFunc(c.Nodes, func(node *virtual.Node) bool { return node.Name == response.Host })
		test(t, connectBroker(t, c, c.Nodes[index]))
	})
}

// consumeRecords returns at least the first count records of a topic.
func consumeRecords(t *testing.T, c *virtual.Cluster, topic string, count int) (records []*kgo.Record) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	consumer := c.NewKafkaClient(virtual.ClientHost, kgo.ConsumeTopics(topic))
	for len(records) < count {
		fetches := consumer.PollFetches(ctx)
		require.NoError(t, fetches.Err())
		records = append(records, fetches.Records()...)
	}
	return records
}
