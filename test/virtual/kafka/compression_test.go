package kafka

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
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
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/test/virtual"
)

// largeBatchCount records take about 3 MB, which is three times --max-append-bytes.
const largeBatchCount = 300

var codecs = []kgo.CompressionCodec{kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()}

func compressBatch(t *testing.T, batch kmsg.RecordBatch, codec kgo.CompressionCodec) kmsg.RecordBatch {
	compressor, err := kgo.DefaultCompressor(codec)
	require.NoError(t, err)
	compressed, selected := compressor.Compress(new(bytes.Buffer), batch.Records)
	batch.Records = compressed
	batch.Attributes |= int16(selected)
	return batch
}

// createEvent returns the record for offset. Each key has three consecutive ones.
func createEvent(offset int) record.Record {
	event := record.Record{
		Key: fmt.Appendf(nil, "key-%d", offset/3), Value: fmt.Appendf(nil, "%d%s", offset, strings.Repeat("v", 10_000)),
		ProducerTime: int64(1000 + 10*offset),
	}
	event.Headers.Add("offset", fmt.Append(nil, offset))
	return event
}

func newEventBatch(firstOffset, count int) kmsg.RecordBatch {
	batch := newBatch(make([]string, count)...)
	batch.FirstTimestamp, batch.Records = createEvent(firstOffset).ProducerTime, nil
	for index := range count {
		deltas := record.KafkaDeltas{Offset: int32(index), Timestamp: int64(10 * index)}
		batch.Records = record.AppendKafkaRecord(batch.Records, new(createEvent(firstOffset+index)), deltas)
	}
	return batch
}

// requireEvent reads, seeks and looks up the event at offset through every interface.
func requireEvent(t *testing.T, c *virtual.Cluster, b broker, offset int) {
	t.Helper()
	expected := createEvent(offset)
	page, err := c.Client.Read(t.Context(), topicName, client.AtOffset(uint64(offset)), 1)
	require.NoError(t, err)
	require.Len(t, page.Records, 1)
	actual := page.Records[0]
	require.EqualValues(t, offset, actual.Offset)
	require.Equal(t, client.Record{
		Key: expected.Key, Value: expected.Value, Headers: []client.Header{{Key: "offset", Value: fmt.Append(nil, offset)}},
	}, actual.Record)
	require.Equal(t, expected.ProducerTime, actual.ProducerTimestamp.UnixMilli())

	matches, err := c.Client.LookupKeyBefore(t.Context(), topicName, expected.Key, uint64(offset+1), 3)
	require.NoError(t, err)
	require.Len(t, matches, offset%3+1)
	require.Equal(t, actual, matches[0])
	_, body := getPath(t, c, c.Nodes[0], "records?from=%d&limit=1", offset)
	require.Contains(t, body, base64.StdEncoding.EncodeToString(expected.Value))
	listed := b.listOffset(topicName, expected.ProducerTime-5)
	require.Equal(t, [2]int64{int64(offset), expected.ProducerTime}, [2]int64{listed.Offset, listed.Timestamp})

	fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: int64(offset)},
		new(b.fetch(newFetchRequest(topicName, int64(offset)))), kgo.DefaultDecompressor(), nil)
	require.NoError(t, fetched.Err)
	require.EqualValues(t, offset, fetched.Records[0].Offset)
	require.Equal(t, expected.Value, fetched.Records[0].Value)
	require.Equal(t, expected.ProducerTime, fetched.Records[0].Timestamp.UnixMilli())
}

// requireEvents checks the events in [0, count).
func requireEvents(t *testing.T, c *virtual.Cluster, count int) {
	t.Helper()
	b := connectBroker(t, c, c.FindLeader(topicName))
	for offset := 0; offset < count; offset += largeBatchCount {
		for _, index := range []int{0, 151, largeBatchCount - 1} {
			requireEvent(t, c, b, offset+index)
		}
	}
	reader := c.Client.NewReader(topicName, client.AtOffset(0))
	defer reader.Close()
	for offset := 0; offset < count; {
		records, err := reader.Next(t.Context())
		require.NoError(t, err)
		for _, actual := range records {
			require.EqualValues(t, offset, actual.Offset)
			require.True(t, bytes.Equal(createEvent(offset).Value, actual.Value), "offset=%d", offset)
			offset++
		}
	}
	for offset, actual := range consumeRecords(t, c, topicName, count) {
		require.EqualValues(t, offset, actual.Offset)
		require.True(t, bytes.Equal(createEvent(offset).Value, actual.Value), "offset=%d", offset)
	}
}

func getStoredBytes(t *testing.T, c *virtual.Cluster) uint64 {
	time.Sleep(time.Second) // Apply follows the acknowledgement.
	description, err := c.Admin().DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: topicName})
	require.NoError(t, err)
	return description.GetReplicas()[0].GetStoredBytes()
}

func TestCompressedRecordsReachEveryInterface(t *testing.T) {
	options := virtual.Options{Configure: func(settings *config.Node) { settings.FaultInjection = true }}
	runWithTopic(t, options, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, leader)
		sentBytes := 0
		for index, codec := range codecs {
			if index == 2 {
				// The later batches are read from their entries.
				require.InDelta(t, sentBytes, getStoredBytes(t, c), 2000)
				for _, node := range c.Nodes {
					_, err := c.Admin().SetFaults(t.Context(), &weirv1.SetFaultsRequest{
						Node: node.Name, Faults: &weirv1.Faults{ApplyBytesPerSecond: new(uint64(100))},
					})
					require.NoError(t, err)
				}
			}
			batch := compressBatch(t, newEventBatch(index*largeBatchCount, largeBatchCount), codec)
			requireCode(t, nil, b.produceBatch(batch).ErrorCode)
			sentBytes += len(batch.Records)
		}
		requireEvents(t, c, len(codecs)*largeBatchCount)

		for _, node := range c.Nodes {
			node.Kill()
		}
		for _, node := range c.Nodes {
			node.Start()
		}
		c.WaitUntilHealthy()
		c.VerifyReplicas()
		requireEvents(t, c, len(codecs)*largeBatchCount)
	})
}

func TestRetentionKeepsWholeCompressedBatches(t *testing.T) {
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, leader)
		var batch kmsg.RecordBatch
		for index := range 10 {
			batch = compressBatch(t, newEventBatch(index*largeBatchCount, largeBatchCount), kgo.SnappyCompression())
			requireCode(t, nil, b.produceBatch(batch).ErrorCode)
		}
		_, err := leader.Admin.UpdateLog(t.Context(), &weirv1.UpdateLogRequest{
			Name: topicName, RetentionBytes: new(uint64(len(batch.Records) * 15 / 2)), Confirm: true,
		})
		require.NoError(t, err)
		c.WaitUntil("retention has removed two batches", func(ctx context.Context) error {
			page, err := c.Client.Read(ctx, topicName, client.Position{}, 1)
			if err == nil && page.FirstOffset != 2*largeBatchCount {
				err = fmt.Errorf("firstOffset=%d", page.FirstOffset)
			}
			return err
		})
		requireEvent(t, c, b, 2*largeBatchCount)
	})
}

func TestRetryMatchesWhateverItsCompression(t *testing.T) {
	runWithLeader(t, func(t *testing.T, b broker) {
		values := []string{strings.Repeat("a", 1000), strings.Repeat("b", 1000)}
		first := newSequencedBatch(0, 0, values...)
		requireCode(t, nil, b.produceBatch(compressBatch(t, first, kgo.ZstdCompression())).ErrorCode)
		for _, retry := range []kmsg.RecordBatch{first, compressBatch(t, first, kgo.GzipCompression())} {
			result := b.produceBatch(retry)
			requireCode(t, nil, result.ErrorCode)
			require.Zero(t, result.BaseOffset)
		}
		// One has other records under a used sequence, and one has stored records in a new epoch.
		for _, batch := range []kmsg.RecordBatch{
			newSequencedBatch(0, 0, "other", values[1]), newSequencedBatch(1, 0, values[1], values[0]),
		} {
			requireCode(t, kerr.UnknownServerError, b.produceBatch(compressBatch(t, batch, kgo.ZstdCompression())).ErrorCode)
		}
	})
}

func TestClusterVersion3StoresRecordsUncompressed(t *testing.T) {
	options := virtual.Options{GetVersionLimit: func() ids.ClusterVersion { return ids.ClusterVersion3 }}
	runWithTopic(t, options, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		b := connectBroker(t, c, leader)
		requireCode(t, kerr.MessageTooLarge, b.produceBatch(compressBatch(t, newEventBatch(0, largeBatchCount), kgo.ZstdCompression())).ErrorCode)
		requireCode(t, nil, b.produceBatch(compressBatch(t, newEventBatch(0, 10), kgo.ZstdCompression())).ErrorCode)
		require.Greater(t, getStoredBytes(t, c), uint64(100_000))
	})
}

func TestFetchReturnsTheProducersBytesToClientsThatKnowTheCodec(t *testing.T) {
	runWithAppendTimeLeader(t, func(t *testing.T, b broker) {
		sent := compressBatch(t, newEventBatch(0, 10), kgo.ZstdCompression())
		appendTime := b.produceBatch(sent).LogAppendTime
		for _, version := range []int16{9, 10} {
			request := newFetchRequest(topicName, 4)
			request.Version = version
			response := b.fetch(request)
			require.Equal(t, version == 10, bytes.HasSuffix(response.RecordBatches, sent.Records))
			fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: 4}, &response, kgo.DefaultDecompressor(), nil)
			require.NoError(t, fetched.Err)
			require.Len(t, fetched.Records, 6)
			for index, actual := range fetched.Records {
				require.Equal(t, createEvent(4+index).Value, actual.Value)
				require.Equal(t, appendTime, actual.Timestamp.UnixMilli())
			}
		}
	})
}
