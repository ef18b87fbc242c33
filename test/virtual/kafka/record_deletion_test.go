package kafka

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func newDeleteRecordsRequest(offset int64) *kmsg.DeleteRecordsRequest {
	return &kmsg.DeleteRecordsRequest{Version: 2, TimeoutMillis: 30_000, Topics: []kmsg.DeleteRecordsRequestTopic{
		{Topic: topicName, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: offset}}},
	}}
}

func (b broker) requireDeletion(offset int64, expectedErr error, expectedWatermark int64) {
	b.t.Helper()
	result := b.call(newDeleteRecordsRequest(offset)).(*kmsg.DeleteRecordsResponse).Topics[0].Partitions[0]
	requireCode(b.t, expectedErr, result.ErrorCode)
	require.Equal(b.t, expectedWatermark, result.LowWatermark)
}

// requireFirstEvent requires that no interface returns an event before offset, which must not be the first of its key.
func requireFirstEvent(t *testing.T, c *virtual.Cluster, offset int) {
	t.Helper()
	b := connectBroker(t, c, c.FindLeader(topicName))
	require.EqualValues(t, offset, b.listOffset(topicName, earliestTimestamp).Offset)
	require.EqualValues(t, offset, b.listOffset(topicName, 0).Offset)
	requireCode(t, kerr.OffsetOutOfRange, b.fetch(newFetchRequest(topicName, int64(offset-1))).ErrorCode)
	require.Equal(t, createEvent(offset).Value, consumeRecords(t, c, topicName, 1)[0].Value)

	_, err := c.Client.Read(t.Context(), topicName, client.AtOffset(uint64(offset-1)), 1)
	require.ErrorIs(t, err, client.ErrOffsetOutOfRange)
	page, err := c.Client.Read(t.Context(), topicName, client.AtTime(time.Unix(1, 0)), 1)
	require.NoError(t, err)
	require.EqualValues(t, offset, page.Records[0].Offset)
	matches, err := c.Client.LookupKeyBefore(t.Context(), topicName, createEvent(offset).Key, uint64(offset+1), 3)
	require.NoError(t, err)
	require.Len(t, matches, 1)
	require.EqualValues(t, offset, matches[0].Offset)
}

func TestDeleteRecordsCutsBatchesAtAnyOffset(t *testing.T) {
	runWithTopic(t, virtual.Options{NodeCount: 4}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, leader)
		requireCode(t, nil, b.produceBatch(newEventBatch(0, 10)).ErrorCode)
		requireCode(t, nil, b.produceBatch(compressBatch(t, newEventBatch(10, 10), kgo.ZstdCompression())).ErrorCode)
		b.requireDeletion(21, kerr.OffsetOutOfRange, -1)
		b.requireDeletion(-2, kerr.OffsetOutOfRange, -1)
		connectBroker(t, c, c.FindReplicas(topicName)[1]).requireDeletion(4, kerr.NotLeaderForPartition, -1)
		b.requireDeletion(0, nil, 0)
		for _, offset := range []int{4, 13} {
			b.requireDeletion(int64(offset), nil, int64(offset))
			b.requireDeletion(2, nil, int64(offset))
			requireFirstEvent(t, c, offset)
		}

		replicas := c.FindReplicas(topicName)
		added := c.ListOthers(replicas...)[0]
		_, err := c.Admin().MoveReplica(t.Context(), &weirv1.MoveReplicaRequest{Log: topicName, FromNode: leader.Name, ToNode: added.Name})
		require.NoError(t, err)
		c.WaitUntil("the added replica leads", func(ctx context.Context) error {
			_, err := c.Admin().TransferLeader(ctx, &weirv1.TransferLeaderRequest{Log: topicName, ToNode: added.Name})
			return err
		})
		require.Same(t, added, c.FindLeader(topicName))
		requireFirstEvent(t, c, 13)
		for _, node := range c.Nodes {
			node.LosePower()
		}
		for _, node := range c.Nodes {
			node.Start()
		}
		c.WaitUntilHealthy()
		c.VerifyReplicas()
		requireFirstEvent(t, c, 13)

		b = connectBroker(t, c, c.FindLeader(topicName))
		b.requireDeletion(-1, nil, 20)
		require.EqualValues(t, 20, b.produceBatch(newEventBatch(20, 1)).BaseOffset)
		require.Equal(t, createEvent(20).Value, consumeRecords(t, c, topicName, 1)[0].Value)
	})
}

func TestRefusedDeleteRecordsRemovesNothing(t *testing.T) {
	runWithTopic(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		admin := connectWithRight(t, c, leader, weirv1.Right_RIGHT_ADMIN)
		requireCode(t, nil, admin.produceBatch(newBatch("a", "b")).ErrorCode)
		_, err := c.Client.AppendBatch(t.Context(), topicName, client.Batch{Records: make([]client.Record, 1), IdempotencyKey: "key"})
		require.NoError(t, err)
		admin.requireDeletion(3, kerr.PolicyViolation, -1)
		connectWithRight(t, c, leader, weirv1.Right_RIGHT_APPEND).requireDeletion(1, kerr.TopicAuthorizationFailed, -1)

		requireCode(t, nil, admin.setConfig("weir.protected", "true"))
		admin.requireDeletion(1, kerr.PolicyViolation, -1)
		requireCode(t, kerr.PolicyViolation, admin.deleteTopic(topicName))
		requireCode(t, kerr.PolicyViolation, admin.setConfig("retention.ms", "1"))
		requireCode(t, kerr.PolicyViolation, admin.replaceConfigs(topicName, map[string]string{"retention.bytes": "0"}))
		requireCode(t, kerr.TopicAuthorizationFailed, admin.setConfig("weir.protected", "false"))
		requireCode(t, nil, admin.replaceConfigs(topicName, nil))
		admin.requireDeletion(1, kerr.PolicyViolation, -1)
		require.Zero(t, admin.listOffset(topicName, earliestTimestamp).Offset)

		_, err = c.Admin().UpdateLog(t.Context(), &weirv1.UpdateLogRequest{Name: topicName, Protected: new(false)})
		require.NoError(t, err)
		requireCode(t, nil, admin.replaceConfigs(topicName, admin.describeConfigs(topicName, true)))
		admin.requireDeletion(2, nil, 2)
	})
}

func TestDeleteRecordsThatWaitedForItsTimeoutRemovesNothing(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		requireCode(t, nil, b.produceBatch(newBatch("a")).ErrorCode)
		poll, request := newFetchRequest(topicName, 1), newDeleteRecordsRequest(-1)
		poll.MaxWaitMillis, request.TimeoutMillis = 5000, 4000
		b.sendRequest(poll)
		b.sendRequest(request)
		_, err := b.receiveResponse(poll)
		require.NoError(t, err)
		response, err := b.receiveResponse(request)
		require.NoError(t, err)
		requireCode(t, kerr.RequestTimedOut, response.(*kmsg.DeleteRecordsResponse).Topics[0].Partitions[0].ErrorCode)
		require.Zero(t, b.listOffset(topicName, earliestTimestamp).Offset)
	})
}

// The request's timeout passes after the check of its catalog, while the leader confirms the partition's end.
func TestDeleteRecordsThatIsLateAfterItsPlanRemovesNothing(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		const delay = 20 * time.Millisecond
		b := connectBroker(t, c, leader)
		requireCode(t, nil, b.produceBatch(newBatch("a")).ErrorCode)
		names := []string{c.Nodes[0].Name, c.Nodes[1].Name, c.Nodes[2].Name}
		c.Network.SetLinks(names, names, network.Conditions{Delay: delay})
		deleteAfterPoll := func(offset int64, timeout time.Duration) (errorCode int16) {
			poll, request := newFetchRequest(topicName, 1), newDeleteRecordsRequest(offset)
			poll.MaxWaitMillis, request.TimeoutMillis = 2000, int32(timeout.Milliseconds())
			b.sendRequest(poll)
			b.sendRequest(request)
			_, err := b.receiveResponse(poll)
			require.NoError(t, err)
			response, err := b.receiveResponse(request)
			require.NoError(t, err)
			return response.(*kmsg.DeleteRecordsResponse).Topics[0].Partitions[0].ErrorCode
		}
		startTime := time.Now()
		requireCode(t, nil, deleteAfterPoll(0, time.Minute))
		timeout := time.Since(startTime) - delay
		requireCode(t, nil, deleteAfterPoll(0, timeout)) // The check of the catalog passes.

		requireCode(t, kerr.RequestTimedOut, deleteAfterPoll(-1, timeout))
		require.Zero(t, b.listOffset(topicName, earliestTimestamp).Offset)
		trims, err := c.Admin().ListAuditEvents(t.Context(), &weirv1.ListAuditEventsRequest{Kinds: []string{"trim"}})
		require.NoError(t, err)
		require.Empty(t, trims.Events, "a trim was attempted")
	})
}

func TestDeleteRecordsNeedsClusterVersion4(t *testing.T) {
	runWithTopic(t, version3Options, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, leader)
		requireCode(t, nil, b.produceBatch(newBatch("a")).ErrorCode)
		b.requireDeletion(-1, kerr.PolicyViolation, -1)
	})
}
