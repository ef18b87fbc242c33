package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// callPipelined sends all requests before it reads a response.
func (b broker) callPipelined(requests ...kmsg.Request) (responses []kmsg.Response) {
	b.t.Helper()
	for _, request := range requests {
		b.sendRequest(request)
	}
	for _, request := range requests {
		response, err := b.receiveResponse(request)
		require.NoError(b.t, err)
		responses = append(responses, response)
	}
	return responses
}

func newValueRequest(value string) *kmsg.ProduceRequest {
	return newProduceRequest(topicName, 0, encodeBatch(newBatch(value)))
}

func TestProduceBehindARecreationReachesTheNewTopic(t *testing.T) {
	virtual.Run(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, topicName)
		responses := connectBroker(t, c, c.FindLeader(topicName)).callPipelined(
			&kmsg.DeleteTopicsRequest{Version: 5, TimeoutMillis: 5000, TopicNames: []string{topicName}},
			&kmsg.CreateTopicsRequest{Version: 7, TimeoutMillis: 5000, Topics: []kmsg.CreateTopicsRequestTopic{
				{Topic: topicName, NumPartitions: 1, ReplicationFactor: 1},
			}},
			newValueRequest("new"),
		)
		requireCode(t, nil, responses[0].(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode)
		requireCode(t, nil, responses[1].(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode)
		requireCode(t, nil, responses[2].(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode)
		require.Equal(t, "new", string(consumeRecords(t, c, topicName, 1)[0].Value))
	})
}

func TestReadsSeeOnlyTheEarlierAppendsOfTheirConnection(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		fetch := newFetchRequest(topicName, 1)
		fetch.MaxWaitMillis = 500
		responses := b.callPipelined(newValueRequest("a"), fetch, newListOffsetsRequest(topicName, -1), newValueRequest("b"))
		require.Empty(t, responses[1].(*kmsg.FetchResponse).Topics[0].Partitions[0].RecordBatches)
		require.EqualValues(t, 1, responses[2].(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0].Offset)
		require.EqualValues(t, 1, responses[3].(*kmsg.ProduceResponse).Topics[0].Partitions[0].BaseOffset)
	})
}

func TestAppendsBetweenMetadataRequestsShareTheirRoundTrips(t *testing.T) {
	const delay, appendCount = 20 * time.Millisecond, 20
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		for _, follower := range c.ListOthers(leader) {
			c.Network.SetLink(leader.Name, follower.Name, network.Conditions{Delay: delay})
		}
		var requests []kmsg.Request
		for range appendCount {
			requests = append(requests, newValueRequest("a"), &kmsg.MetadataRequest{Version: 12})
		}
		startTime := time.Now()
		responses := connectBroker(t, c, leader).callPipelined(requests...)
		require.Less(t, time.Since(startTime), 5*delay)
		for index := range appendCount {
			require.EqualValues(t, index, responses[2*index].(*kmsg.ProduceResponse).Topics[0].Partitions[0].BaseOffset)
		}
	})
}
