package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// FuzzResponseDecoders compares the client's decoders with the generated code.
func FuzzResponseDecoders(f *testing.F) {
	for _, message := range []proto.Message{
		&weirv1.TailResponse{NextOffset: 9, Records: []*weirv1.StoredRecord{
			{
				Offset: 7, Key: []byte("k"), Value: []byte("v"), TimestampUnixNanos: 5,
				Headers: []*weirv1.Header{{Key: "h"}},
			}, {Offset: 8},
		}},
		&weirv1.AppendStreamResponse{
			Results: []*weirv1.AppendResult{
				{RequestId: 1, Error: &weirv1.Error{Message: "m"}}, {Offset: 2, Duplicate: true},
			},
		},
	} {
		seed, err := proto.Marshal(message)
		require.NoError(f, err)
		f.Add(seed)
		f.Add(seed[:len(seed)/2])
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		var records recordBatch
		var tail weirv1.TailResponse
		if records.decode(wire) == nil && tail.UnmarshalVTUnsafe(wire) == nil && len(tail.Records) > 0 {
			require.Equal(t, convertRecords(tail.Records), records.records)
		}
		var results resultBatch
		var response weirv1.AppendStreamResponse
		if results.decode(wire) == nil && response.UnmarshalVT(wire) == nil {
			require.Len(t, results.results, len(response.Results))
			for index := range results.results {
				require.True(t, proto.Equal(response.Results[index], &results.results[index]))
			}
		}
	})
}

func TestReusedBatchKeepsNothingOfEarlierResponses(t *testing.T) {
	var batch recordBatch
	for _, records := range [][]*weirv1.StoredRecord{
		{
			{
				Key: []byte("key"), Value: make([]byte, 300), TimestampUnixNanos: 5,
				Headers: []*weirv1.Header{{Key: "h"}},
			},
			{Offset: 1, TimestampUnixNanos: 5},
		},
		{{Offset: 2, Value: []byte("v"), TimestampUnixNanos: 6}},
		{
			{Offset: 3, TimestampUnixNanos: 6}, {Offset: 4, Key: []byte("k"), TimestampUnixNanos: 6},
			{Offset: 5, TimestampUnixNanos: -7},
		},
		{
			{Offset: 6, TimestampUnixNanos: 8, ProducerTimestampUnixMillis: new(int64(0))},
			{Offset: 7, TimestampUnixNanos: 8, ProducerTimestampUnixMillis: new(int64(-1))},
			{Offset: 8, TimestampUnixNanos: 8, ProducerTimestampUnixMillis: new(int64(9)), NullValue: new(true)},
		},
		{{Offset: 9, TimestampUnixNanos: 8}},
	} {
		wire, err := weirv1.Codec{}.Marshal(&weirv1.TailResponse{Records: records})
		require.NoError(t, err)
		require.NoError(t, batch.unmarshal(wire))
		require.Equal(t, convertRecords(records), batch.records)
	}
}
