package kafka

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual"
)

var version3Options = virtual.Options{GetVersionLimit: func() ids.ClusterVersion { return ids.ClusterVersion3 }}

func TestTopicsAndGroupsHaveKafkasNames(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		producer := c.NewKafkaClient(virtual.ClientHost, kgo.RecordPartitioner(kgo.ManualPartitioner()))
		for _, test := range []struct {
			topic, group, log string
			partitionCount    int32
		}{
			{"_schemas", "orders:v1", "_schemas", 1},
			{"__debezium-heartbeat.x", "team/app", "__debezium-heartbeat.x-0", 2},
			{strings.Repeat("t", 249), strings.Repeat("g", 255), strings.Repeat("t", 249) + "-0", 11},
			{"events", "_internal", "events-0", 3},
			{"events-1", "my group é", "events-1-0", 1},
		} {
			requireCode(t, nil, b.createTopic(test.topic, test.partitionCount, 3))
			require.NoError(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: test.topic, Value: []byte(test.log)}).FirstErr())
			consumer := c.NewKafkaClient(virtual.ClientHost, kgo.ConsumeTopics(test.topic), kgo.ConsumerGroup(test.group))
			fetches := consumer.PollFetches(t.Context())
			require.NoError(t, fetches.Err())
			require.Equal(t, test.log, string(fetches.Records()[0].Value))
			require.NoError(t, consumer.CommitUncommittedOffsets(t.Context()))
			consumer.Close()
			stored, err := c.Nodes[1].Logs.GetCursor(t.Context(), &weirv1.GetCursorRequest{Log: test.log, Name: test.group})
			require.NoError(t, err)
			require.EqualValues(t, 1, stored.Cursor.Offset)
		}
		require.Len(t, b.getMetadata().Topics, 5)
		requireCode(t, nil, b.deleteTopic("events"))
		require.Len(t, b.getMetadata("events-1").Topics[0].Partitions, 1)
		for _, name := range []string{".", "..", "_catalog", "_kafka-groups", "_kafka-groups-0", strings.Repeat("t", 250)} {
			requireCode(t, kerr.InvalidTopicException, b.createTopic(name, 2, 3))
		}
	})
}

func TestClusterVersion3KeepsItsRulesForNames(t *testing.T) {
	runWithTopic(t, version3Options, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, leader)
		requireCode(t, kerr.InvalidTopicException, b.createTopic("_schemas", 1, 3))
		requireCode(t, kerr.InvalidTopicException, b.createTopic(strings.Repeat("t", 200), 2, 3))
		_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{"_schemas"}})
		require.ErrorContains(t, err, "need cluster version 4")
		_, err = leader.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: topicName, Name: "team/app"})
		require.ErrorContains(t, err, "need cluster version 4")
	})
}

func TestPrefixOfUnderscoreCoversNoInternalLog(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		token, err := c.Admin().CreateToken(t.Context(), &weirv1.CreateTokenRequest{
			Name: "registry", Grants: []*weirv1.Grant{{Right: weirv1.Right_RIGHT_ADMIN, LogPrefix: "_"}},
		})
		require.NoError(t, err)
		admin := c.NewClient(virtual.ClientHost, client.WithToken(token.Secret)).Admin()
		_, err = admin.CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{"_schemas"}})
		require.NoError(t, err)
		for _, name := range []string{"_catalog", "_kafka-groups-0"} {
			_, err = admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: name})
			require.ErrorContains(t, err, "lacks the admin right")
		}
	})
}
