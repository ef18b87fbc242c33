package kafka

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// pipelineLargeRequests sends more than a node admits at once, on disks of the given speed. Each request has a large batch and
// then a small one for the same partition. sendDuration ends when the node has read nearly all requests.
func pipelineLargeRequests(t *testing.T, speed disk.Speed) (results []kmsg.ProduceResponseTopicPartition, sendDuration time.Duration) {
	const requestCount = 60
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, leader)
		for _, node := range c.Nodes {
			node.Disk.SetSpeed(speed)
			defer node.Disk.SetSpeed(disk.DefaultSpeed)
		}
		request := newProduceRequest(topicName, 0, encodeBatch(newBatch(strings.Repeat("a", 400<<10))))
		request.TimeoutMillis = 5000
		partitions := &request.Topics[0].Partitions
		*partitions = append(*partitions, kmsg.ProduceRequestTopicPartition{Records: encodeBatch(newBatch("b"))})
		startTime := time.Now()
		for range requestCount {
			b.sendRequest(request)
		}
		sendDuration = time.Since(startTime)
		for range requestCount {
			response, err := b.receiveResponse(request)
			require.NoError(t, err)
			results = append(results, response.(*kmsg.ProduceResponse).Topics[0].Partitions...)
		}
	})
	return results, sendDuration
}

func TestLargeProduceRequestsWaitForAdmissionInOrder(t *testing.T) {
	results, _ := pipelineLargeRequests(t, disk.Speed{SyncLatency: time.Millisecond, BytesPerSecond: 20e6})
	for index, result := range results {
		requireCode(t, nil, result.ErrorCode)
		require.EqualValues(t, index, result.BaseOffset)
	}
}

func TestStalledNodeRefusesLargeProduceRequestsAfterOneWait(t *testing.T) {
	results, sendDuration := pipelineLargeRequests(t, disk.Speed{SyncLatency: time.Minute})
	requireCode(t, kerr.NotEnoughReplicas, results[len(results)-2].ErrorCode)
	require.Less(t, sendDuration, 2*time.Second)
}
