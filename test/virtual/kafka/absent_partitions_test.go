package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/test/virtual"
)

// A consumer that gets "no offset" starts at the end of the partition once that is back.
func TestPartitionThatIsNotUndeletedYetHasAnUnknownOffset(t *testing.T) {
	virtual.Run(t, virtual.Options{NodeCount: 1, HasBackup: true}, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		requireCode(t, nil, b.createTopic(topicName, 2, 1))
		commit := &kmsg.OffsetCommitRequest{Group: "ledger", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: topicName}}}
		for index := range int32(2) {
			requireCode(t, nil, b.produce(newProduceRequest(topicName, index, encodeBatch(newBatch("read", "unread")))).ErrorCode)
			commit.Topics[0].Partitions = append(commit.Topics[0].Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: index, Offset: 1})
		}
		_, err := commit.RequestWith(t.Context(), c.NewKafkaClient("consumer"))
		require.NoError(t, err)
		requireOffset := func(topic string, index int32, expectedErr error, expectedOffset int64) {
			t.Helper()
			topics := []kmsg.OffsetFetchRequestTopic{{Topic: topic, Partitions: []int32{index}}}
			fetched := b.call(&kmsg.OffsetFetchRequest{Version: 5, Group: "ledger", Topics: topics}).(*kmsg.OffsetFetchResponse).Topics[0].Partitions[0]
			requireCode(t, expectedErr, fetched.ErrorCode)
			require.Equal(t, expectedOffset, fetched.Offset)
		}
		requireCode(t, nil, b.deleteTopic(topicName))
		requireOffset("unused", 0, nil, -1)
		for index := range 2 {
			requireOffset(topicName, int32(index), kerr.CoordinatorLoadInProgress, -1)
			_, err := c.Admin().UndeleteLog(t.Context(), &weirv1.UndeleteLogRequest{Name: catalog.FormatPartitionName(topicName, index)})
			require.NoError(t, err)
			requireOffset(topicName, int32(index), nil, 1)
		}
	})
}
