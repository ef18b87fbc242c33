package kafka

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestDeletionBesideAnExtensionLeavesNoLog(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		deleting, extending := connectBroker(t, c, c.Nodes[0]), connectBroker(t, c, c.Nodes[1])
		for step := range 12 {
			requireCode(t, nil, deleting.createTopic("a", 4, 3))
			request := &kmsg.CreatePartitionsRequest{Version: 3, Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "a", Count: 8}}}
			time.AfterFunc(time.Duration(step)*500*time.Microsecond, func() { extending.sendRequest(request) })
			time.Sleep(2 * time.Millisecond)
			requireCode(t, nil, deleting.deleteTopic("a"))
			_, err := extending.receiveResponse(request)
			require.NoError(t, err)
			require.Empty(t, listRetentionsByLog(t, c))
		}
	})
}

// runWithUnavailablePartition runs test while one partition of the topic "a" has lost its only replica.
func runWithUnavailablePartition(t *testing.T, test func(*testing.T, *virtual.Cluster, broker)) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		requireCode(t, nil, connectBroker(t, c, c.Nodes[0]).createTopic("a", 3, 1, "retention.ms", "5000"))
		lost := c.FindLeader("a-1")
		lost.Kill()
		time.Sleep(3 * time.Second)
		test(t, c, connectBroker(t, c, c.ListOthers(lost)[0]))
	})
}

func TestRefusedDeletionKeepsEveryPartition(t *testing.T) {
	runWithUnavailablePartition(t, func(t *testing.T, c *virtual.Cluster, b broker) {
		requireCode(t, kerr.PolicyViolation, b.deleteTopic("a"))
		require.Len(t, listRetentionsByLog(t, c), 3)
	})
}

func TestUnconfirmedChangeOfRetentionIsNoRefusal(t *testing.T) {
	runWithUnavailablePartition(t, func(t *testing.T, _ *virtual.Cluster, b broker) {
		requireCode(t, kerr.RequestTimedOut, b.removeRetention("a"))
	})
}

func TestNewTopicAdoptsNoLeftoverLog(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{"a-2"}, PartitionCount: 3})
		require.NoError(t, err)
		b := connectBroker(t, c, c.Nodes[0])
		requireCode(t, kerr.InvalidTopicException, b.createTopic("a", 3, 3))
		requireCode(t, kerr.PolicyViolation, b.createTopic("a", 2, 3))
		requireCode(t, nil, b.createTopic("a", 1, 3))
		requireCode(t, nil, b.deleteTopic("a"))
		require.Equal(t, map[string]uint64{"a-2": 0}, listRetentionsByLog(t, c))
	})
}

func TestFetchByIDReachesNoLaterTopic(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		versions := b.call(&kmsg.ApiVersionsRequest{}).(*kmsg.ApiVersionsResponse).ApiKeys
		index := slices.IndexFunc(versions, func(key kmsg.ApiVersionsResponseApiKey) bool { return key.ApiKey == kmsg.Fetch.Int16() })
		request := newFetchRequest(topicName, 0)
		request.Version = versions[index].MaxVersion
		request.Topics[0].TopicID = b.getMetadata(topicName).Topics[0].TopicID
		requireCode(t, nil, b.produceBatch(newBatch("a")).ErrorCode)
		require.EqualValues(t, 1, b.fetch(request).HighWatermark)

		requireCode(t, nil, b.deleteTopic(topicName))
		requireCode(t, nil, b.createTopic(topicName, 1, 3))
		requireCode(t, kerr.UnknownTopicID, b.fetch(request).ErrorCode)
	})
}

func TestTopicThatIsBeingDeletedCannotBeUpdated(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		requireCode(t, nil, connectBroker(t, c, c.Nodes[0]).createTopic("a", 1, 1))
		holder := c.FindLeader("a")
		holder.Disk.SetSpeed(disk.Speed{SyncLatency: time.Hour})
		defer holder.Disk.SetSpeed(disk.DefaultSpeed)
		admin := c.ListOthers(holder)[0].Admin
		_, err := admin.DeleteLog(t.Context(), &weirv1.DeleteLogRequest{Name: "a", KafkaTopic: "a"})
		require.ErrorContains(t, err, "has begun")

		request := &weirv1.UpdateLogRequest{Name: "a", KafkaTopic: "a", Confirm: true, RetentionBytes: new(uint64(1 << 30))}
		_, err = admin.UpdateLog(t.Context(), request)
		require.Equal(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, weirv1.ExtractError(err).GetCode(), "err=%v", err)
	})
}
