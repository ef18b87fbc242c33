package kafka

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/test/virtual"
)

func TestSaramaGetsNotCoordinatorForEachPartition(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		lookup := &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: topicName}
		coordinator := connectBroker(t, c, leader).call(lookup).(*kmsg.FindCoordinatorResponse)
		requireCode(t, nil, coordinator.ErrorCode)
		otherIndex := slices.IndexFunc(c.Nodes, func(node *virtual.Node) bool { return node.Name != coordinator.Host })
		for _, expected := range []struct {
			// softwareName is empty for a client that sends no ApiVersions request.
			softwareName string
			errorCode    int16
			offset       int64
		}{
			{"sarama", kerr.NotCoordinator.Code, -1},
			{"", kerr.NotCoordinator.Code, -1},
			{"librdkafka", kerr.UnstableOffsetCommit.Code, -1000},
			{"confluent-kafka-python", kerr.UnstableOffsetCommit.Code, -1000},
		} {
			b := connectBroker(t, c, c.Nodes[otherIndex])
			if expected.softwareName != "" {
				b.call(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: expected.softwareName})
			}
			for _, requiresStable := range []bool{false, true} {
				response := b.call(&kmsg.OffsetFetchRequest{
					Version: 7, Group: topicName, RequireStable: requiresStable,
					Topics: []kmsg.OffsetFetchRequestTopic{{Topic: topicName, Partitions: []int32{0}}},
				}).(*kmsg.OffsetFetchResponse)
				requireCode(t, kerr.NotCoordinator, response.ErrorCode)
				partition := response.Topics[0].Partitions[0]
				require.Equal(t, expected.errorCode, partition.ErrorCode,
					"softwareName=%q requiresStable=%t", expected.softwareName, requiresStable)
				require.Equal(t, expected.offset, partition.Offset)
			}
		}
	})
}
