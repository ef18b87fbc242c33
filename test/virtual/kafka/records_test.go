package kafka

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRecordsSurviveEachCompression(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		var expected []*kgo.Record
		for codecIndex, codec := range []kgo.CompressionCodec{
			kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(),
			kgo.ZstdCompression(),
		} {
			records := []*kgo.Record{
				{Key: []byte("key"), Value: bytes.Repeat([]byte("value"), 20_000)},
				{Key: []byte{}, Value: nil},
				{Key: nil, Value: []byte{}},
				{Headers: []kgo.RecordHeader{{Key: "a", Value: []byte("b")}, {Key: "a"}, {Value: []byte{}}}},
			}
			producer := c.NewKafkaClient(virtual.ClientHost,
				kgo.DefaultProduceTopic(topicName), kgo.ProducerBatchCompression(codec))
			require.NoError(t, producer.ProduceSync(t.Context(), records...).FirstErr())
			require.EqualValues(t, codecIndex, records[0].Attrs.CompressionType())
			expected = append(expected, records...)
		}
		for index, actual := range consumeRecords(t, c, topicName, len(expected)) {
			require.Equal(t, expected[index].Offset, actual.Offset)
			require.Equal(t, expected[index].Key, actual.Key)
			require.Equal(t, expected[index].Value, actual.Value)
			require.ElementsMatch(t, expected[index].Headers, actual.Headers)
		}
	})
}

func TestNullValuesCrossInterfaces(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, _ *virtual.Node) {
		produced := &kgo.Record{Topic: topicName, Key: []byte("k"), Headers: []kgo.RecordHeader{{Key: "h"}}}
		require.NoError(t, c.NewKafkaClient(virtual.ClientHost).ProduceSync(t.Context(), produced).FirstErr())
		_, err := c.Client.Append(t.Context(), topicName, client.Record{NullValue: true}, client.Record{})
		require.NoError(t, err)
		_, err = c.Client.Append(t.Context(), topicName, client.Record{NullValue: true, Value: []byte("v")})
		require.ErrorContains(t, err, "null_value")
		_, err = c.Nodes[0].Logs.Append(t.Context(),
			&weirv1.AppendRequest{Log: topicName, Records: []*weirv1.Record{{NullValue: true, Value: []byte("v")}}})
		require.ErrorContains(t, err, "null_value")

		records := consumeRecords(t, c, topicName, 3)
		require.Nil(t, records[1].Value)
		require.Equal(t, []byte{}, records[2].Value)
		for _, node := range c.Nodes {
			stream, err := node.Logs.Tail(t.Context(), &weirv1.TailRequest{Log: topicName})
			require.NoError(t, err)
			page, err := stream.Recv()
			require.NoError(t, err)
			require.Equal(t, produced.Key, page.Records[0].Key)
			require.Equal(t, "h", page.Records[0].Headers[0].Key)
			require.True(t, page.Records[0].GetNullValue())
			require.False(t, page.Records[2].GetNullValue())

			url := "http://" + node.Settings.HTTPAddress + "/v1/logs/" + topicName + "/records"
			response, err := c.NewHTTPClient(virtual.ClientHost).Get(url)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, 2, bytes.Count(body, []byte(`"nullValue":true`)))
		}
	})
}

func TestFetchWaitsForMinBytes(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		consumer := connectBroker(t, c, leader)
		producer := connectBroker(t, c, leader)
		requireCode(t, nil, producer.setTimestampType("LogAppendTime"))
		request := newFetchRequest(topicName, 0)
		request.MaxWaitMillis = 5000
		startTime := time.Now()
		require.Empty(t, consumer.fetch(request).RecordBatches)
		require.InDelta(t, 5, time.Since(startTime).Seconds(), 0.1)

		request.MinBytes = int32(2 * len(encodeBatch(newBatch("a"))))
		consumer.sendRequest(request)
		producer.produceBatch(newBatch("a"))
		time.Sleep(time.Second)
		second := producer.produceBatch(newBatch("b"))
		response, err := consumer.receiveResponse(request)
		require.NoError(t, err)
		require.Len(t, response.(*kmsg.FetchResponse).Topics[0].Partitions[0].RecordBatches, int(request.MinBytes))
		require.InDelta(t, 6, time.Since(startTime).Seconds(), 0.1)
		require.EqualValues(t, 1, consumer.listOffset(topicName, second.LogAppendTime).Offset)
	})
}
