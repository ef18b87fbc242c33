package kafka

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/app/config"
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

// Together the batches have over twice the listener's budget of 16 MiB.
func TestProduceRequestsBehindLongPollsHoldNoMemory(t *testing.T) {
	const connectionCount, pollInterval = 40, time.Second
	options := virtual.Options{NodeCount: 1, Configure: func(settings *config.Node) { settings.MemoryLimit = 256 << 20 }}
	virtual.Run(t, options, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, topicName, "idle")
		leader := c.FindLeader(topicName)
		fetch, produce := newFetchRequest("idle", 0), newValueRequest(strings.Repeat("a", 900<<10))
		brokers := make([]broker, connectionCount)
		for index := range brokers {
			// The polls end one by one, so that the log has no reason to refuse an append.
			fetch.MaxWaitMillis = int32((5*time.Second + time.Duration(index)*pollInterval).Milliseconds())
			brokers[index] = connectBroker(t, c, leader)
			brokers[index].sendRequest(fetch)
			brokers[index].sendRequest(produce)
		}
		time.Sleep(2 * time.Second)
		requireCode(t, nil, connectBroker(t, c, leader).produce(produce).ErrorCode)
		for index, b := range brokers {
			_, err := b.receiveResponse(fetch)
			require.NoError(t, err, "connection %d", index)
			response, err := b.receiveResponse(produce)
			require.NoError(t, err, "connection %d", index)
			require.EqualValues(t, index+1, response.(*kmsg.ProduceResponse).Topics[0].Partitions[0].BaseOffset)
		}
	})
}
