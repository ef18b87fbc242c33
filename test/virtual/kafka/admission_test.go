package kafka

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// measureConcurrentCalls sends request on 100 connections at once, and returns the latencies in ascending order.
func measureConcurrentCalls(t *testing.T, c *virtual.Cluster, node *virtual.Node, request kmsg.Request) []time.Duration {
	brokers := make([]broker, 100)
	for index := range brokers {
		brokers[index] = connectBroker(t, c, node)
	}
	latencies := make([]time.Duration, len(brokers))
	startTime := time.Now()
	var calls sync.WaitGroup
	for index, b := range brokers {
		b.sendRequest(request)
		calls.Go(func() {
			_, err := b.receiveResponse(request)
			latencies[index] = time.Since(startTime)
			assert.NoError(t, err)
			assert.NoError(t, b.Close())
		})
	}
	calls.Wait()
	slices.Sort(latencies)
	return latencies
}

// Each of the handlers waits for another node, so those that hold their memory together also end together.
func TestSmallRequestsWithLargeResponsesAreQueued(t *testing.T) {
	options := virtual.Options{Configure: func(settings *config.Node) { settings.MemoryLimit = 256 << 20 }}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		requireCode(t, nil, b.createTopic(topicName, 300, 1))
		requireCode(t, nil, commitOffset(t, c.NewKafkaClient("consumer"), 0, -1))
		found := b.call(&kmsg.FindCoordinatorRequest{CoordinatorKey: "ledger"}).(*kmsg.FindCoordinatorResponse)
		names := []string{"n1", "n2", "n3"}
		c.Network.SetLinks(names, names, network.Conditions{Delay: 10 * time.Millisecond})
		for _, request := range []kmsg.Request{
			&kmsg.OffsetFetchRequest{Version: 5, Group: "ledger"},
			&kmsg.ListGroupsRequest{},
			&kmsg.DescribeGroupsRequest{Groups: []string{"ledger"}},
			&kmsg.MetadataRequest{Version: 7},
			&kmsg.MetadataRequest{Version: 7, Topics: []kmsg.MetadataRequestTopic{{Topic: new(topicName)}}},
		} {
			latencies := measureConcurrentCalls(t, c, c.FindNode(found.Host), request)
			assert.Greater(t, slices.Max(latencies), 2*latencies[0], "request=%#v", request)
		}
	})
}

func TestOffsetFetchIsQueuedByTheSizeOfItsMetadata(t *testing.T) {
	const partitionCount = 100
	options := virtual.Options{Configure: func(settings *config.Node) { settings.MemoryLimit = 512 << 20 }}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		b := connectBroker(t, c, c.Nodes[0])
		requireCode(t, nil, b.createTopic(topicName, partitionCount, 1))
		found := b.call(&kmsg.FindCoordinatorRequest{CoordinatorKey: "ledger"}).(*kmsg.FindCoordinatorResponse)
		coordinator := c.FindNode(found.Host)
		b = connectBroker(t, c, coordinator)
		names := []string{"n1", "n2", "n3"}
		c.Network.SetLinks(names, names, network.Conditions{Delay: 10 * time.Millisecond})
		for _, step := range []struct {
			metadataBytes int
			isQueued      bool
		}{{100, false}, {4096, true}} {
			metadata := strings.Repeat("m", step.metadataBytes)
			fetched := kmsg.OffsetFetchRequestTopic{Topic: topicName}
			for partition := range int32(partitionCount) {
				response := b.call(&kmsg.OffsetCommitRequest{
					Version: 5, Group: "ledger", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{
						Topic:      topicName,
						Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: partition, Metadata: &metadata}},
					}},
				}).(*kmsg.OffsetCommitResponse)
				requireCode(t, nil, response.Topics[0].Partitions[0].ErrorCode)
				fetched.Partitions = append(fetched.Partitions, partition)
			}
			request := &kmsg.OffsetFetchRequest{Version: 5, Group: "ledger", Topics: []kmsg.OffsetFetchRequestTopic{fetched}}
			latencies := measureConcurrentCalls(t, c, coordinator, request)
			require.Equal(t, step.isQueued, slices.Max(latencies) > 2*latencies[0], "latencies=%v", latencies)
			partitions := b.call(request).(*kmsg.OffsetFetchResponse).Topics[0].Partitions
			require.Len(t, partitions, partitionCount)
			for _, partition := range partitions {
				require.Equal(t, metadata, *partition.Metadata, "partition %d", partition.Partition)
			}
		}
	})
}
