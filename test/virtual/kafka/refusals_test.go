package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// test/acceptance shows that each real client stops at these codes, and that the node logs them.
func TestAbsentFeaturesGetErrorsThatClientsDoNotRetry(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		for _, test := range []struct {
			software string
			version  int16
			expected error
		}{
			{"confluent-kafka-python", 2, kerr.TransactionalIDAuthorizationFailed},
			{"apache-kafka-java", 3, kerr.UnsupportedVersion},
			{"sarama", 2, kerr.UnsupportedVersion},
		} {
			b.call(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: test.software})
			request := &kmsg.FindCoordinatorRequest{Version: test.version, CoordinatorKey: "ledger", CoordinatorType: 1}
			response := b.call(request).(*kmsg.FindCoordinatorResponse)
			requireCode(t, test.expected, response.ErrorCode)
			require.Contains(t, *response.ErrorMessage, "weir does not support transactions")
		}
		heartbeat := b.call(&kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: "ledger"})
		requireCode(t, kerr.UnsupportedVersion, heartbeat.(*kmsg.ConsumerGroupHeartbeatResponse).ErrorCode)
		requireCode(t, kerr.SecurityDisabled, b.call(&kmsg.DescribeACLsRequest{Version: 3}).(*kmsg.DescribeACLsResponse).ErrorCode)
		requireCode(t, kerr.InvalidConfig, b.createTopic("changelog", 1, 3, "cleanup.policy", "compact"))
		requireCode(t, kerr.TopicAlreadyExists, b.createTopic(topicName, 1, 3, "cleanup.policy", "compact"))
	})
}
