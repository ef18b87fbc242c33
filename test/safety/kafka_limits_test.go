package safety

import (
	"bytes"
	"encoding/binary"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func encodeKafkaRequest(request kmsg.Request) []byte {
	return kmsg.NewRequestFormatter().AppendRequest(nil, request, 1)
}

func encodeProduceRequest(partitions []kmsg.ProduceRequestTopicPartition) []byte {
	topics := []kmsg.ProduceRequestTopic{{Topic: "payments", Partitions: partitions}}
	return encodeKafkaRequest(&kmsg.ProduceRequest{Version: 9, Acks: -1, Topics: topics})
}

func encodeFetchRequest(partitionCount int, offset int64) []byte {
	partition := kmsg.FetchRequestTopicPartition{FetchOffset: offset, PartitionMaxBytes: 1 << 30}
	partitions := slices.Repeat([]kmsg.FetchRequestTopicPartition{partition}, partitionCount)
	return encodeKafkaRequest(&kmsg.FetchRequest{
		Version: 4, MaxWaitMillis: 60_000, MinBytes: 1, MaxBytes: 1 << 30,
		Topics: []kmsg.FetchRequestTopic{{Topic: "payments", Partitions: partitions}},
	})
}

// Many connections send the same bytes, and read no response.
func TestKafkaRequestsKeepTheMemoryLimit(t *testing.T) {
	const connectionCount = 300
	large := encodeProduceRequest([]kmsg.ProduceRequestTopicPartition{{Records: make([]byte, 1<<20)}})
	manyTopics := encodeKafkaRequest(&kmsg.CreateTopicsRequest{Topics: make([]kmsg.CreateTopicsRequestTopic, 8000)})
	binary.BigEndian.PutUint32(manyTopics[14:], 120_000)
	resource := kmsg.DescribeConfigsRequestResource{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "payments",
	}
	resources := slices.Repeat([]kmsg.DescribeConfigsRequestResource{resource}, 8000)
	for name, data := range map[string][]byte{
		"incomplete request": large[:len(large)-1],
		"many partitions":    bytes.Repeat(encodeProduceRequest(make([]kmsg.ProduceRequestTopicPartition, 60_000)), 2),
		"pipelined failures": bytes.Repeat(encodeProduceRequest(make([]kmsg.ProduceRequestTopicPartition, 1000)), 200),
		"false list length":  manyTopics,
		"waiting fetches":    encodeFetchRequest(8000, 16),
		"unread records":     bytes.Repeat(encodeFetchRequest(10, 0), 50),
		"unread configs":     bytes.Repeat(encodeKafkaRequest(&kmsg.DescribeConfigsRequest{Resources: resources}), 4),
	} {
		t.Run(name, func(t *testing.T) {
			n := startSmallNode(t, false)
			for range 16 {
				_, err := n.appendValue(n.node, "payments", strings.Repeat("v", 500<<10), callTimeout)
				require.NoError(t, err)
			}
			var senders sync.WaitGroup
			for range connectionCount {
				connection, err := net.Dial("tcp", n.node.KafkaAddress)
				require.NoError(t, err)
				senders.Go(func() { _, _ = connection.Write(data) }) // The node may close the connection.
				senders.Go(func() {
					time.Sleep(1500 * time.Millisecond)
					_ = connection.Close()
				})
			}
			senders.Wait()
			producer, err := kgo.NewClient(kgo.SeedBrokers(n.node.KafkaAddress), kgo.DefaultProduceTopic("payments"))
			require.NoError(t, err)
			defer producer.Close()
			require.NoError(t, producer.ProduceSync(n.newAdminContext(callTimeout), kgo.StringRecord("v")).FirstErr())
		})
	}
}
