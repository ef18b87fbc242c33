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

// connectKafkaJS returns a connection that has begun like the first one of a KafkaJS client.
func connectKafkaJS(t *testing.T, c *virtual.Cluster, node *virtual.Node) broker {
	b := connectBroker(t, c, node)
	const correlationID = 0
	request := &kmsg.ApiVersionsRequest{Version: 2}
	_, err := b.Write(kmsg.NewRequestFormatter().AppendRequest(nil, request, correlationID))
	require.NoError(t, err)
	_, err = b.receiveResponse(request)
	require.NoError(t, err)
	return b
}

// newKafkaJSMetadataRequest lists all topics if topics is empty.
func newKafkaJSMetadataRequest(topics ...string) *kmsg.MetadataRequest {
	request := &kmsg.MetadataRequest{Version: 6}
	for _, topic := range topics {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &topic})
	}
	return request
}

// runWithIsolatedLeader runs test with an isolated node that has the only replica of the log "single".
func runWithIsolatedLeader(t *testing.T, test func(*testing.T, *virtual.Cluster, *virtual.Node)) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		c.CreateLogs(1, "single")
		isolated := c.FindLeader("single")
		c.Isolate(isolated)
		time.Sleep(4 * time.Second)
		test(t, c, isolated)
	})
}

// The node must bootstrap the clients of its own log. KafkaJS then asks no other node until it gets metadata without errors.
func TestKafkaJSCanLeaveAnIsolatedNodeThatLeadsAnotherLog(t *testing.T) {
	runWithIsolatedLeader(t, func(t *testing.T, c *virtual.Cluster, isolated *virtual.Node) {
		requireRedirect := func(topics ...string) []kmsg.MetadataResponseTopic {
			response := connectKafkaJS(t, c, isolated).call(newKafkaJSMetadataRequest(topics...)).(*kmsg.MetadataResponse)
			var listedNodes []string
			for _, listed := range response.Brokers {
				listedNodes = append(listedNodes, listed.Host)
			}
			others := c.ListOthers(isolated)
			require.ElementsMatch(t, []string{others[0].Name, others[1].Name}, listedNodes)
			require.Equal(t, response.Brokers[0].NodeID, response.ControllerID)
			return response.Topics
		}
		require.Empty(t, requireRedirect(topicName))
		require.Empty(t, requireRedirect("unknown"))
		require.Empty(t, requireRedirect("single", topicName))
		listing := requireRedirect()
		require.Len(t, listing, 2)
		for _, topic := range listing {
			requireCode(t, nil, topic.Partitions[0].ErrorCode)
			require.Equal(t, *topic.Topic == topicName, topic.Partitions[0].Leader == -1)
		}
	})
}

func TestOnlyAFailedBootstrapOfKafkaJSIsRedirected(t *testing.T) {
	runWithIsolatedLeader(t, func(t *testing.T, c *virtual.Cluster, isolated *virtual.Node) {
		b := connectKafkaJS(t, c, isolated)
		response := b.call(newKafkaJSMetadataRequest("single")).(*kmsg.MetadataResponse)
		require.Len(t, response.Brokers, 3)
		requireCode(t, nil, response.Topics[0].Partitions[0].ErrorCode)
		request := newKafkaJSMetadataRequest(topicName)
		b.requireClosure(request)
		javaConnection := connectBroker(t, c, isolated)
		javaConnection.call(&kmsg.ApiVersionsRequest{Version: 2}) // Its correlation ID is not 0.
		javaConnection.requireClosure(request)
		request.Version = 7
		connectKafkaJS(t, c, isolated).requireClosure(request)
	})
}

func TestNodeOfTheMajorityReportsAMissingLeaderToKafkaJS(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "single")
		isolated := c.FindLeader("single")
		c.Isolate(isolated)
		time.Sleep(4 * time.Second)
		response := connectKafkaJS(t, c, c.ListOthers(isolated)[0]).call(newKafkaJSMetadataRequest("single"))
		requireCode(t, kerr.LeaderNotAvailable, response.(*kmsg.MetadataResponse).Topics[0].Partitions[0].ErrorCode)
	})
}

// After disconnect(), KafkaJS knows only its bootstrap server, and connects to it without an ApiVersions request.
func TestReconnectedKafkaJSCanLeaveAnIsolatedNode(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		c.Isolate(c.Nodes[0])
		time.Sleep(4 * time.Second)
		b := connectBroker(t, c, c.Nodes[0])
		request := newKafkaJSMetadataRequest(topicName)
		b.sendRequest(request)
		response, err := b.receiveResponse(request)
		knownbug.ExpectFailure(t, "subscribers-5", func(t require.TestingT) {
			require.NoError(t, err)
			for _, topic := range response.(*kmsg.MetadataResponse).Topics {
				require.Zero(t, topic.Partitions[0].ErrorCode)
			}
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

// connectLibrdkafka returns a connection that has begun like one of librdkafka.
func connectLibrdkafka(t *testing.T, c *virtual.Cluster, node *virtual.Node) broker {
	b := connectBroker(t, c, node)
	b.call(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "librdkafka", ClientSoftwareVersion: "2.17.0"})
	return b
}

func TestIsolatedNodeClosesAFindCoordinatorConnection(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		c.Isolate(c.Nodes[0])
		time.Sleep(4 * time.Second)
		connectLibrdkafka(t, c, c.Nodes[0]).requireClosure(&kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "billing"})
		batched := &kmsg.FindCoordinatorRequest{Version: 4, CoordinatorKeys: []string{"billing", "ledger"}}
		connectLibrdkafka(t, c, c.Nodes[0]).requireClosure(batched)

		const transactionKeyType = 1
		batched.CoordinatorType = transactionKeyType
		response := connectLibrdkafka(t, c, c.Nodes[0]).call(batched).(*kmsg.FindCoordinatorResponse)
		requireCode(t, kerr.UnsupportedVersion, response.Coordinators[0].ErrorCode)
	})
}

// KafkaJS retries COORDINATOR_NOT_AVAILABLE, but its consumer stops without a restart once every broker has closed the connection.
func TestIsolatedNodeAnswersFindCoordinatorOfKafkaJS(t *testing.T) {
	runWithIsolatedLeader(t, func(t *testing.T, c *virtual.Cluster, isolated *virtual.Node) {
		// KafkaJS sends ApiVersions only to its bootstrap server.
		for _, b := range []broker{connectKafkaJS(t, c, isolated), connectBroker(t, c, isolated)} {
			response := b.call(&kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "billing"})
			requireCode(t, kerr.CoordinatorNotAvailable, response.(*kmsg.FindCoordinatorResponse).ErrorCode)
		}
	})
}

// KafkaJS retries a listing that lacks a leader for about 10 s, but fails at once if the controller refuses its connection.
func TestNewKafkaJSClientIsNotRedirectedToStoppedNodes(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		c.CreateLogs(1, "single")
		survivor := c.FindLeader("single")
		for _, node := range c.ListOthers(survivor) {
			node.Kill()
		}
		time.Sleep(4 * time.Second)
		response := connectKafkaJS(t, c, survivor).call(newKafkaJSMetadataRequest()).(*kmsg.MetadataResponse)
		index := slices.IndexFunc(response.Brokers, func(listed kmsg.MetadataResponseBroker) bool {
			return listed.NodeID == response.ControllerID
		})
		require.NotEqual(t, -1, index)
		for _, node := range c.ListOthers(survivor) {
			node.Start()
		}
		c.WaitUntilHealthy()
		knownbug.ExpectFailure(t, "connect-3", func(t require.TestingT) {
			require.Equal(t, survivor.Name, response.Brokers[index].Host)
		})
	})
}

// librdkafka makes three attempts at the Metadata request of a join, and then waits for its periodic refresh.
func TestMetadataRequestOfAJoinSurvivesTheEndOfAnIsolation(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		c.Isolate(c.Nodes[0])
		time.Sleep(4 * time.Second)
		time.AfterFunc(2*time.Second, c.Network.Heal)
		request := &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: new(topicName)}}}
		var err error
		for range 3 {
			b := connectBroker(t, c, c.Nodes[0])
			b.sendRequest(request)
			_, err = b.receiveResponse(request)
			if err == nil {
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
		knownbug.ExpectFailure(t, "connect-4", func(t require.TestingT) { require.NoError(t, err) })
	})
}

// librdkafka asks every second for the metadata of only its unavailable topic.
func TestLogWithoutAMajorityInterruptsNoConnectionThatServesAnother(t *testing.T) {
	runWithTopic(t, virtual.Options{NodeCount: 5}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		c.CreateLogs(5, "a")
		replicas := c.FindReplicas(topicName)
		replicas[0].Kill()
		replicas[1].Kill()
		time.Sleep(5 * time.Second)
		for _, useConnection := range []func(broker) int16{
			func(b broker) int16 {
				return b.produce(newProduceRequest("a", 0, encodeBatch(newBatch("value")))).ErrorCode
			},
			func(b broker) int16 { return b.fetch(newFetchRequest("a", 0)).ErrorCode },
		} {
			b := connectBroker(t, c, c.FindLeader("a"))
			requireCode(t, nil, useConnection(b))
			for range 3 {
				requireCode(t, kerr.LeaderNotAvailable, b.getMetadata(topicName).Topics[0].Partitions[0].ErrorCode)
			}
		}
	})
}
