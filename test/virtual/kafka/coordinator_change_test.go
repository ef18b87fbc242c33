package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/test/virtual"
)

// librdkafka waits for a frozen coordinator until its session has ended, and then joins as a new member.
func TestSessionEndsAtANewCoordinatorThatHasHadNoRequest(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		const sessionTimeout = 20 * time.Second
		findCoordinator := func(node *virtual.Node) *virtual.Node {
			found := connectBroker(t, c, node).call(&kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: "ledger"}).(*kmsg.FindCoordinatorResponse)
			requireCode(t, nil, found.ErrorCode)
			return c.FindNode(found.Host)
		}
		joinGroup := func(coordinator *virtual.Node) {
			b := connectBroker(t, c, coordinator)
			subscription := kmsg.ConsumerMemberMetadata{Topics: []string{topicName}}
			joined := b.call(&kmsg.JoinGroupRequest{
				Version: 3, Group: "ledger", ProtocolType: "consumer", SessionTimeoutMillis: int32(sessionTimeout.Milliseconds()),
				RebalanceTimeoutMillis: 300_000, Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: subscription.AppendTo(nil)}},
			}).(*kmsg.JoinGroupResponse)
			requireCode(t, nil, joined.ErrorCode)
			synced := b.call(&kmsg.SyncGroupRequest{Group: "ledger", MemberID: joined.MemberID, Generation: joined.Generation})
			requireCode(t, nil, synced.(*kmsg.SyncGroupResponse).ErrorCode)
		}
		former := findCoordinator(c.Nodes[0])
		joinGroup(former)
		former.Kill()
		time.Sleep(sessionTimeout)
		startTime := time.Now()
		joinGroup(findCoordinator(c.ListOthers(former)[0]))
		require.Less(t, time.Since(startTime), 5*time.Second)
	})
}
