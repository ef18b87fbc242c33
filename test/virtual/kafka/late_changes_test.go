package kafka

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// The requests wait at a node that is cut off for less than the timeout of a catalog call.
func TestChangeThatWaitedForTheCatalogHasNoEffect(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		leader := c.FindLeader("_catalog")
		isolated := c.ListOthers(leader)[0]
		requireCode(t, nil, connectBroker(t, c, leader).createTopic("a", 1, 3, "retention.ms", "5000"))
		altering, deleting := connectBroker(t, c, isolated), connectBroker(t, c, isolated)
		update, deletion := newUnlimitedRetentionRequest("a"), &kmsg.DeleteTopicsRequest{TopicNames: []string{"a"}}
		c.Network.SetLinks(virtual.ListNames(isolated), virtual.ListNames(c.ListOthers(isolated)...),
			network.Conditions{IsHolding: true})
		altering.sendRequest(update)
		deleting.sendRequest(deletion)
		deleting.sendRequest(deletion)
		time.Sleep(3050 * time.Millisecond)
		c.Network.Heal()
		response, err := altering.receiveResponse(update)
		require.NoError(t, err)
		requireCode(t, kerr.RequestTimedOut, response.(*kmsg.IncrementalAlterConfigsResponse).Resources[0].ErrorCode)
		for range 2 {
			response, err = deleting.receiveResponse(deletion)
			require.NoError(t, err)
			requireCode(t, kerr.RequestTimedOut, response.(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode)
		}
		require.Equal(t, map[string]uint64{"a": 5000}, listRetentionsByLog(t, c))
	})
}

func TestWaitBehindALongPollEndsOnlyAShorterTimeout(t *testing.T) {
	runWithTopic(t, virtual.Options{NodeCount: 3}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		requireCode(t, nil, connectBroker(t, c, c.Nodes[0]).createTopic("a", 3, 3))
		request := &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: "ledger"}
		coordinator := c.FindNode(connectBroker(t, c, c.Nodes[0]).call(request).(*kmsg.FindCoordinatorResponse).Host)
		b := connectBroker(t, c, coordinator)
		poll := newFetchRequest("a", 0)
		poll.MinBytes, poll.MaxWaitMillis = 1, 5000
		for _, partition := range b.getMetadata("a").Topics[0].Partitions {
			if partition.Leader == b.getMetadata().ControllerID {
				poll.Topics[0].Partitions[0].Partition = partition.Partition
			}
		}
		commit := &kmsg.OffsetCommitRequest{Version: 8, Group: "ledger", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: "a", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{LeaderEpoch: -1}}},
		}}
		requests := []kmsg.Request{poll, commit, &kmsg.DeleteTopicsRequest{TopicNames: []string{"a"}, TimeoutMillis: 4000},
			&kmsg.DeleteTopicsRequest{TopicNames: []string{"a"}, TimeoutMillis: 30000}}
		for _, request := range requests {
			b.sendRequest(request)
		}
		var responses []kmsg.Response
		for _, request := range requests {
			response, err := b.receiveResponse(request)
			require.NoError(t, err)
			responses = append(responses, response)
		}
		requireCode(t, nil, responses[1].(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode)
		requireCode(t, kerr.RequestTimedOut, responses[2].(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode)
		requireCode(t, nil, responses[3].(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode)
	})
}

func TestChangesThatKeepProgressingDoNotExpire(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		names := virtual.ListNames(c.Nodes...)
		c.Network.SetLinks(names, names, network.Conditions{Delay: 20 * time.Millisecond})
		b := connectBroker(t, c, c.Nodes[0])
		creation, update := &kmsg.CreateTopicsRequest{}, &kmsg.IncrementalAlterConfigsRequest{}
		for index := range 60 {
			creation.Topics = []kmsg.CreateTopicsRequestTopic{{
				Topic: fmt.Sprint("topic", index), NumPartitions: 1, ReplicationFactor: 1,
				Configs: []kmsg.CreateTopicsRequestTopicConfig{{Name: "retention.ms", Value: new("5000")}},
			}}
			b.sendRequest(creation)
			update.Resources = append(update.Resources, newUnlimitedRetentionRequest(creation.Topics[0].Topic).Resources...)
		}
		startTime := time.Now()
		for range update.Resources {
			response, err := b.receiveResponse(creation)
			require.NoError(t, err)
			requireCode(t, nil, response.(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode)
		}
		require.Greater(t, time.Since(startTime), 4*time.Second)
		startTime = time.Now()
		for _, result := range b.call(update).(*kmsg.IncrementalAlterConfigsResponse).Resources {
			requireCode(t, nil, result.ErrorCode)
		}
		require.Greater(t, time.Since(startTime), 4*time.Second)
	})
}
