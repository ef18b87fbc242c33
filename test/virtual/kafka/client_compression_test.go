package kafka

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/test/virtual"
)

func createClientRecords(count int) (records []client.Record) {
	for index := range count {
		event := createEvent(index)
		records = append(records, client.Record{
			Key: event.Key, Value: event.Value, Headers: []client.Header{{Key: "index", Value: fmt.Append(nil, index)}},
		})
	}
	return append(records, client.Record{NullValue: true})
}

func TestGoClientCompressesFromClusterVersion4(t *testing.T) {
	for _, version := range []ids.ClusterVersion{ids.ClusterVersion3, ids.ClusterVersion4} {
		options := virtual.Options{GetVersionLimit: func() ids.ClusterVersion { return version }}
		runWithTopic(t, options, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
			compressing := c.NewClient(virtual.ClientHost, client.WithCompression(true))
			batch := client.Batch{Records: createClientRecords(50), IdempotencyKey: "key"}
			_, err := compressing.AppendBatch(t.Context(), topicName, batch)
			require.NoError(t, err)
			require.Equal(t, version == ids.ClusterVersion4, getStoredBytes(t, c) < 10_000)

			page, err := c.Client.Read(t.Context(), topicName, client.AtOffset(0), 100)
			require.NoError(t, err)
			require.Len(t, page.Records, len(batch.Records))
			fetched := consumeRecords(t, c, topicName, len(batch.Records))
			for index, expected := range batch.Records {
				require.Equal(t, expected, page.Records[index].Record)
				require.Equal(t, expected.Value, fetched[index].Value)
				require.Equal(t, page.Records[index].Timestamp.UnixMilli(), fetched[index].Timestamp.UnixMilli())
				require.Zero(t, fetched[index].Attrs.CompressionType(), "the application has chosen no codec for its consumers")
			}

			// Neither a key nor the size limit depends on compression.
			repeated, err := c.Client.AppendBatch(t.Context(), topicName, batch)
			require.NoError(t, err)
			require.Equal(t, client.AppendResult{Duplicate: true}, repeated)
			batch.Records = createClientRecords(51)
			_, err = compressing.AppendBatch(t.Context(), topicName, batch)
			require.ErrorIs(t, err, client.ErrIdempotencyConflict)
			_, err = compressing.Append(t.Context(), topicName, createClientRecords(110)...)
			require.ErrorIs(t, err, client.ErrInvalid)
		})
	}
}

func TestInvalidCompressedRecordsAreRefused(t *testing.T) {
	compressValue := func(valueBytes int) []byte {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
		require.NoError(t, err)
		return encoder.EncodeAll(record.AppendKafkaRecord(nil, &record.Record{Value: bytes.Repeat([]byte("v"), valueBytes)}, record.KafkaDeltas{}), nil)
	}
	runWithTopic(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster, leader *virtual.Node) {
		routes, err := leader.Logs.GetRoutes(t.Context(), &weirv1.GetRoutesRequest{Logs: []string{topicName}})
		require.NoError(t, err)
		stream, err := leader.Logs.AppendStream(t.Context())
		require.NoError(t, err)
		valid := compressValue(100)
		for message, request := range map[string]*weirv1.StreamAppend{
			"":                    {CompressedRecords: valid, CompressedRecordCount: 1},
			"1 records, expected": {CompressedRecords: valid, CompressedRecordCount: 2},
			"at least one record": {CompressedRecords: valid},
			"both":                {CompressedRecords: valid, CompressedRecordCount: 1, Records: []*weirv1.Record{{}}},
			"decompress":          {CompressedRecords: valid[:len(valid)-5], CompressedRecordCount: 1},
			"the limit is":        {CompressedRecords: compressValue(1 << 20), CompressedRecordCount: 1},
			"exceed their limit":  {CompressedRecords: compressValue(9 << 20), CompressedRecordCount: 1},
		} {
			request.LogId = routes.Routes[0].LogId
			require.NoError(t, stream.Send(&weirv1.AppendStreamRequest{Appends: []*weirv1.StreamAppend{request}}))
			var response *weirv1.AppendStreamResponse
			for len(response.GetResults()) == 0 {
				response, err = stream.Recv()
				require.NoError(t, err)
			}
			failure := response.Results[0].Error
			require.Equal(t, message != "", failure.GetCode() == weirv1.ErrorCode_ERROR_CODE_INVALID, "message=%s error=%v", message, failure)
			require.Contains(t, failure.GetMessage(), message)
		}
		page, err := c.Client.Read(t.Context(), topicName, client.AtOffset(0), 100)
		require.NoError(t, err)
		require.Len(t, page.Records, 1)
	})
}
