package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func newUnlimitedRetentionRequest(topic string) *kmsg.IncrementalAlterConfigsRequest {
	return &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic,
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: new("-1")}},
	}}}
}

func (b broker) removeRetention(topic string) int16 {
	return b.call(newUnlimitedRetentionRequest(topic)).(*kmsg.IncrementalAlterConfigsResponse).Resources[0].ErrorCode
}

func listRetentionsByLog(t *testing.T, c *virtual.Cluster) map[string]uint64 {
	response, err := c.Admin().ListLogs(t.Context(), &weirv1.ListLogsRequest{})
	require.NoError(t, err)
	retentions := map[string]uint64{}
	for _, log := range response.Logs {
		retentions[log.Name] = log.Settings.RetentionMs
	}
	return retentions
}

func TestNameOfAPartitionIsNoTopic(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		requireCode(t, nil, b.createTopic("a", 2, 3, "retention.ms", "5000"))
		requireCode(t, kerr.UnknownTopicOrPartition, b.removeRetention("a-1"))
		requireCode(t, kerr.UnknownTopicOrPartition, b.deleteTopic("a-1"))
		requireCode(t, nil, b.createTopic("a-1", 1, 3, "retention.ms", "7000"))
		require.Equal(t, map[string]uint64{"a-0": 5000, "a-1": 5000, "a-1-0": 7000}, listRetentionsByLog(t, c))
		requireCode(t, nil, b.removeRetention("a-1"))
		requireCode(t, nil, b.deleteTopic("a-1"))
		require.Equal(t, map[string]uint64{"a-0": 5000, "a-1": 5000}, listRetentionsByLog(t, c))
	})
}

func TestRetentionReachesConcurrentlyAddedPartitions(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		altering, extending := connectBroker(t, c, c.Nodes[0]), connectBroker(t, c, c.Nodes[1])
		requireCode(t, nil, altering.createTopic("a", 2, 3, "retention.ms", "5000"))
		request := newUnlimitedRetentionRequest("a")
		altering.sendRequest(request)
		requireCode(t, nil, extending.extendTopic("a", 3))
		response, err := altering.receiveResponse(request)
		require.NoError(t, err)
		requireCode(t, nil, response.(*kmsg.IncrementalAlterConfigsResponse).Resources[0].ErrorCode)
		require.Equal(t, map[string]uint64{"a-0": 0, "a-1": 0, "a-2": 0}, listRetentionsByLog(t, c))
	})
}

// runWithStaleBroker runs test on a node that has missed the third partition of the topic "a", and is cut off for 1 s.
func runWithStaleBroker(t *testing.T, test func(*testing.T, *virtual.Cluster, broker)) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		leader := c.FindLeader("_catalog")
		stale := c.ListOthers(leader)[0]
		b := connectBroker(t, c, leader)
		requireCode(t, nil, b.createTopic("a", 2, 3, "retention.ms", "5000"))
		c.Isolate(stale)
		requireCode(t, nil, b.extendTopic("a", 3))
		time.AfterFunc(time.Second, c.Network.Heal)
		test(t, c, connectBroker(t, c, stale))
	})
}

// retryChange repeats change while it fails with a retriable error, as clients do.
func retryChange(t *testing.T, change func() int16) {
	code := change()
	for attempt := 0; attempt < 20 && kerr.IsRetriable(kerr.ErrorForCode(code)); attempt++ {
		code = change()
	}
	requireCode(t, nil, code)
}

func TestStaleNodeAltersEveryPartition(t *testing.T) {
	runWithStaleBroker(t, func(t *testing.T, c *virtual.Cluster, b broker) {
		retryChange(t, func() int16 { return b.removeRetention("a") })
		require.Equal(t, map[string]uint64{"a-0": 0, "a-1": 0, "a-2": 0}, listRetentionsByLog(t, c))
	})
}

func TestStaleNodeDeletesEveryPartition(t *testing.T) {
	runWithStaleBroker(t, func(t *testing.T, c *virtual.Cluster, b broker) {
		retryChange(t, func() int16 { return b.deleteTopic("a") })
		require.Empty(t, listRetentionsByLog(t, c))
	})
}

func TestDeletionOfALogHidesNoPartition(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		requireCode(t, nil, b.createTopic("a", 2, 3))
		requireCode(t, nil, b.extendTopic("a", 4))
		for _, name := range []string{"a-0", "a-2"} {
			_, err := c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: name})
			require.ErrorContains(t, err, `would hide the partition "a-3"`)
		}
		require.Len(t, b.getMetadata("a").Topics[0].Partitions, 4)
		requireCode(t, nil, b.deleteTopic("a"))
		require.Empty(t, listRetentionsByLog(t, c))
	})
}

func TestAddedPartitionNeedsTheAdminRightOnItsTopic(t *testing.T) {
	virtual.Run(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "a")
		token, err := c.Admin().CreateToken(t.Context(), &weirv1.CreateTokenRequest{Name: "other", Grants: []*weirv1.Grant{
			{Right: weirv1.Right_RIGHT_ADMIN, LogPrefix: "a-"}, {Right: weirv1.Right_RIGHT_APPEND, LogPrefix: "a"},
		}})
		require.NoError(t, err)
		b := connectBroker(t, c, c.Nodes[0])
		requireCode(t, nil, b.authenticate(token.Secret))
		requireCode(t, kerr.TopicAuthorizationFailed, b.extendTopic("a", 2))
	})
}

func TestCommitForADeletedPartitionReachesNoOtherTopic(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		requireCode(t, nil, b.createTopic("a", 3, 3))
		_, err := c.Admin().DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "a-1"})
		require.NoError(t, err)
		c.CreateLogs(3, "a-1")
		found := b.call(&kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: "ledger"}).(*kmsg.FindCoordinatorResponse)
		response := connectBroker(t, c, c.FindNode(found.Host)).call(&kmsg.OffsetCommitRequest{
			Version: 8, Group: "ledger", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
				{Topic: "a", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: 1, LeaderEpoch: -1}}},
			},
		}).(*kmsg.OffsetCommitResponse)
		requireCode(t, kerr.UnknownTopicOrPartition, response.Topics[0].Partitions[0].ErrorCode)
	})
}
