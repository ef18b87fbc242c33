package kafka

import (
	"fmt"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
)

// produceAtTimes sends one batch with a record for each of unixMilliseconds.
func produceAtTimes(t *testing.T, c *virtual.Cluster, unixMilliseconds ...int64) {
	var records []*kgo.Record
	for _, timestamp := range unixMilliseconds {
		records = append(records, &kgo.Record{Topic: topicName, Key: []byte("k"), Timestamp: time.UnixMilli(timestamp)})
	}
	require.NoError(t, c.NewKafkaClient(virtual.ClientHost).ProduceSync(t.Context(), records...).FirstErr())
}

func (b broker) describeTimestampType(topic string) string {
	b.t.Helper()
	response := b.call(&kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{
		{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic, ConfigNames: []string{"message.timestamp.type"}},
	}})
	return *response.(*kmsg.DescribeConfigsResponse).Resources[0].Configs[0].Value
}

func TestProducerTimestampsReachEveryInterface(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		startTime := time.Now()
		expected := []int64{5000, 3000, startTime.Add(48 * time.Hour).UnixMilli()}
		produceAtTimes(t, c, expected...)
		appendValues(c, c.FindLeader(topicName), "native")

		fetched := consumeRecords(t, c, topicName, 4)
		page, err := c.Client.Read(t.Context(), topicName, client.AtOffset(0), 10)
		require.NoError(t, err)
		for index, timestamp := range expected {
			require.Equal(t, timestamp, fetched[index].Timestamp.UnixMilli())
			require.Zero(t, fetched[index].Attrs.TimestampType())
			require.Equal(t, timestamp, page.Records[index].ProducerTimestamp.UnixMilli())
			require.WithinRange(t, page.Records[index].Timestamp, startTime, time.Now())
		}
		require.Equal(t, page.Records[3].Timestamp.UnixMilli(), fetched[3].Timestamp.UnixMilli())
		require.EqualValues(t, 1, fetched[3].Attrs.TimestampType())
		require.Zero(t, page.Records[3].ProducerTimestamp)
		require.False(t, page.Records[3].HasProducerTimestamp)
		for _, node := range c.Nodes {
			response, err := c.NewHTTPClient(virtual.ClientHost).Get(
				fmt.Sprintf("http://%s/v1/logs/%s/records", node.Settings.HTTPAddress, topicName))
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Contains(t, string(body), `"producerTimestampUnixMillis":"3000"`)
		}
	})
}

func TestTimestampTypeAppliesToLaterRecords(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, c.ListOthers(leader)[0])
		producer := connectBroker(t, c, leader)
		require.Equal(t, "CreateTime", b.describeTimestampType(topicName))
		batch := newBatch("a")
		batch.FirstTimestamp = 5000
		require.EqualValues(t, -1, producer.produceBatch(batch).LogAppendTime)

		requireCode(t, kerr.InvalidConfig, b.setTimestampType("EventTime"))
		requireCode(t, nil, b.setTimestampType(" logappendtime"))
		require.Equal(t, "LogAppendTime", b.describeTimestampType(topicName))
		appendTime := producer.produceBatch(batch).LogAppendTime
		require.InDelta(t, time.Now().UnixMilli(), appendTime, 100)

		requireCode(t, nil, b.setTimestampType("CreateTime"))
		requireCode(t, nil, producer.produceBatch(batch).ErrorCode)
		var actual []int64
		for _, fetched := range consumeRecords(t, c, topicName, 3) {
			actual = append(actual, fetched.Timestamp.UnixMilli())
		}
		require.Equal(t, []int64{5000, appendTime, 5000}, actual)

		requireCode(t, nil, b.createTopic("audit", 1, 3, "message.timestamp.type", "LogAppendTime"))
		require.Equal(t, "LogAppendTime", b.describeTimestampType("audit"))
	})
}

// The first batches are in the store. The later ones wait for a slow apply, and take several pages.
func TestSearchByTimeFindsTheFirstRecordWithALaterProducerTimestamp(t *testing.T) {
	options := virtual.Options{Configure: func(settings *config.Node) { settings.FaultInjection = true }}
	runWithTopic(t, options, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, leader)
		produceAtTimes(t, c, 2000, 1000, 4000, 3000)
		time.Sleep(time.Second)
		for _, node := range c.Nodes {
			_, err := c.Admin().SetFaults(t.Context(), &weirv1.SetFaultsRequest{
				Node: node.Name, Faults: &weirv1.Faults{ApplyBytesPerSecond: new(uint64(1000))},
			})
			require.NoError(t, err)
		}
		for range 4 {
			requireCode(t, nil, b.produceBatch(newBatch(strings.Repeat("a", 900<<10))).ErrorCode)
		}
		produceAtTimes(t, c, 3500, 6000, 5000, 7000)
		for searched, expected := range map[int64][2]int64{
			0: {0, 2000}, 1500: {0, 2000}, 2001: {2, 4000}, 4000: {2, 4000}, 4500: {9, 6000}, 7000: {11, 7000}, 7001: {-1, -1},
		} {
			result := b.listOffset(topicName, searched)
			requireCode(t, nil, result.ErrorCode)
			require.Equal(t, expected, [2]int64{result.Offset, result.Timestamp}, "timestamp=%d", searched)
		}
		appendValues(c, leader, "native")
		require.EqualValues(t, 12, b.listOffset(topicName, 7001).Offset)
	})
}

func TestListOffsetsFindsTheFirstRecordWithTheHighestTimestamp(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		const maxTimestamp = -3
		require.EqualValues(t, -1, b.listOffset(topicName, maxTimestamp).Offset)
		for _, step := range []struct{ timestamp, expectedOffset, expectedTimestamp int64 }{
			{0, 0, 0}, {5000, 1, 5000}, {5001, 2, 5001}, {5001, 2, 5001}, {17, 2, 5001}, {math.MaxInt64, 5, math.MaxInt64},
		} {
			batch := newBatch("a")
			batch.FirstTimestamp = step.timestamp
			requireCode(t, nil, b.produceBatch(batch).ErrorCode)
			found := b.listOffset(topicName, maxTimestamp)
			require.Equal(t, []int64{step.expectedOffset, step.expectedTimestamp}, []int64{found.Offset, found.Timestamp})
		}
	})
}
