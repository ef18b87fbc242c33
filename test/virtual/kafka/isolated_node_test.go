package kafka

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/test/knownbug"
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

func TestIsolatedNodeClosesAMetadataConnectionForUnknownTopics(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.Isolate(c.Nodes[0])
		time.Sleep(4 * time.Second)
		for _, topics := range [][]kmsg.MetadataRequestTopic{{{Topic: new(topicName)}}, nil} {
			connectBroker(t, c, c.Nodes[0]).requireClosure(&kmsg.MetadataRequest{Version: 12, Topics: topics})
		}
		response := connectBroker(t, c, c.Nodes[0]).call(&kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{}})
		require.Len(t, response.(*kmsg.MetadataResponse).Brokers, 3)
	})
}

// KafkaJS tries its next bootstrap server only if its ApiVersions request, of version 2, fails.
func TestIsolatedNodeWithoutLeadersRefusesToBootstrapKafkaJS(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		request := &kmsg.ApiVersionsRequest{Version: 2}
		connectBroker(t, c, c.Nodes[0]).call(request)
		c.Isolate(c.Nodes[0])
		time.Sleep(4 * time.Second)
		connectBroker(t, c, c.Nodes[0]).requireClosure(request)
		connectBroker(t, c, c.Nodes[0]).call(&kmsg.ApiVersionsRequest{})
	})
}

// The node must bootstrap the clients of its own log. KafkaJS then asks no other node until it gets metadata without errors.
func TestKafkaJSCanLeaveAnIsolatedNodeThatLeadsAnotherLog(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		c.CreateLogs(1, "single")
		isolated := c.FindLeader("single")
		c.Isolate(isolated)
		time.Sleep(4 * time.Second)
		b := connectBroker(t, c, isolated)
		b.call(&kmsg.ApiVersionsRequest{Version: 2})
		request := &kmsg.MetadataRequest{Version: 6, Topics: []kmsg.MetadataRequestTopic{{Topic: new(topicName)}}}
		b.sendRequest(request)
		response, err := b.receiveResponse(request)
		knownbug.ExpectFailure(t, "subscribers-5", func(t require.TestingT) {
			require.NoError(t, err)
			require.Zero(t, response.(*kmsg.MetadataResponse).Topics[0].Partitions[0].ErrorCode)
		})
	})
}

func TestClientIsDirectedToAMajorityOnTheSmallerSideOfANetworkPartition(t *testing.T) {
	runWithTopic(t, virtual.Options{NodeCount: 5}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		c.Isolate(slices.DeleteFunc(c.FindReplicas(topicName), func(node *virtual.Node) bool { return node == leader })...)
		time.Sleep(4 * time.Second)
		b := connectBroker(t, c, leader)
		metadata := b.getMetadata(topicName)
		requireCode(t, kerr.LeaderNotAvailable, metadata.Topics[0].Partitions[0].ErrorCode)
		require.Len(t, metadata.Brokers, 5)
		b.requireClosure(&kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: new(topicName)}}})
	})
}

func TestGroupFetchesOffsetsAcrossANetworkPartition(t *testing.T) {
	runWithTopic(t, virtual.Options{NodeCount: 5}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		found := connectBroker(t, c, leader).call(&kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: "billing"})
		coordinator := c.FindNode(found.(*kmsg.FindCoordinatorResponse).Host)
		b := connectBroker(t, c, coordinator)
		request := &kmsg.OffsetFetchRequest{
			Version: 4, Group: "billing", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: topicName, Partitions: []int32{0}}},
		}
		requireCode(t, nil, b.call(request).(*kmsg.OffsetFetchResponse).ErrorCode)
		c.Isolate(slices.DeleteFunc(c.FindReplicas(topicName), func(node *virtual.Node) bool { return node == coordinator })[:2]...)
		time.Sleep(4 * time.Second)
		response := b.call(request).(*kmsg.OffsetFetchResponse)
		knownbug.ExpectFailure(t, "subscribers-9", func(t require.TestingT) { require.Zero(t, response.ErrorCode) })
	})
}

func TestIsolatedNodeClosesAFindCoordinatorConnection(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.Isolate(c.Nodes[0])
		time.Sleep(4 * time.Second)
		b := connectBroker(t, c, c.Nodes[0])
		request := &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "billing"}
		b.sendRequest(request)
		_, err := b.receiveResponse(request)
		knownbug.ExpectFailure(t, "subscribers-5", func(t require.TestingT) { require.Error(t, err) })
	})
}
