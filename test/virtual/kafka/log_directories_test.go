package kafka

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestLogDirectoryHasTheSizeOfEachPermittedReplica(t *testing.T) {
	runWithTopic(t, virtual.Options{IsSecure: true}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		c.CreateLogs(3, "secret", "payouts")
		const valueBytes = 50_000
		writer := connectWithRight(t, c, leader, weirv1.Right_RIGHT_APPEND)
		requireCode(t, nil, writer.produceBatch(newBatch(strings.Repeat("v", valueBytes))).ErrorCode)
		time.Sleep(5 * time.Second)
		follower := connectWithRight(t, c, c.ListOthers(leader)[0], weirv1.Right_RIGHT_READ)
		listSizes := func(topics ...kmsg.DescribeLogDirsRequestTopic) map[string]int64 {
			sizes := map[string]int64{}
			response := follower.call(&kmsg.DescribeLogDirsRequest{Version: 3, Topics: topics}).(*kmsg.DescribeLogDirsResponse)
			for _, topic := range response.Dirs[0].Topics {
				require.Len(t, topic.Partitions, 1)
				sizes[topic.Topic] = topic.Partitions[0].Size
			}
			return sizes
		}
		require.InDeltaMapValues(t, map[string]int64{topicName: valueBytes, "payouts": 0}, listSizes(), 500)
		require.Equal(t, map[string]int64{"payouts": 0}, listSizes(
			kmsg.DescribeLogDirsRequestTopic{Topic: "payouts", Partitions: []int32{0, 0, 1}},
			kmsg.DescribeLogDirsRequestTopic{Topic: "secret", Partitions: []int32{0}},
		))
	})
}
