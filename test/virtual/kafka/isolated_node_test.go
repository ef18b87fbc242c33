package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func TestIsolatedNodeWithoutLeadersClosesAMetadataConnection(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		c.Isolate(leader)
		time.Sleep(4 * time.Second)
		request := &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: new(topicName)}}}
		connectBroker(t, c, leader).requireClosure(request)
	})
}

func TestFollowerWithoutALinkToTheLeaderNamesIt(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		follower := c.ListOthers(leader)[0]
		c.Network.SetLink(leader.Name, follower.Name, network.Conditions{IsDropping: true})
		c.Network.SetLink(follower.Name, leader.Name, network.Conditions{IsDropping: true})
		time.Sleep(4 * time.Second)
		partition := connectBroker(t, c, follower).getMetadata(topicName).Topics[0].Partitions[0]
		requireCode(t, nil, partition.ErrorCode)
		require.Equal(t, connectBroker(t, c, leader).getMetadata(topicName).Topics[0].Partitions[0].Leader, partition.Leader)
	})
}

// The writer chooses at random between a ready response and the connection's end, so the test uses many connections.
func TestNoResponseFollowsAnUnansweredRequest(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		c.Isolate(leader)
		time.Sleep(4 * time.Second)
		for range 100 {
			b := connectBroker(t, c, leader)
			b.sendRequest(&kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: new(topicName)}}})
			b.requireClosure(newProduceRequest(topicName, 0, encodeBatch(newBatch("a"))))
		}
	})
}
