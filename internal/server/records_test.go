package server

import (
	"bytes"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/encoding"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/record"
)

func drawRecords(t *rapid.T) []record.Stored {
	field := rapid.SliceOfN(rapid.Byte(), 0, 300)
	headers := rapid.Custom(func(t *rapid.T) (headers record.Headers) {
		for range rapid.IntRange(0, 3).Draw(t, "headerCount") {
			headers.Add(rapid.String().Draw(t, "name"), field.Draw(t, "value"))
		}
		return headers
	})
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) record.Stored {
		stored := record.Stored{
			Record: record.Record{
				Key: field.Draw(t, "key"), Value: field.Draw(t, "value"), Headers: headers.Draw(t, "headers"),
			},
			Offset: rapid.Uint64().Draw(t, "offset"), Timestamp: rapid.Int64().Draw(t, "timestamp"),
		}
		if rapid.Bool().Draw(t, "hasProducerTime") {
			stored.HasProducerTime, stored.ProducerTime = true, rapid.Int64().Draw(t, "producerTime")
		}
		return stored
	}), 0, 5).Draw(t, "records")
}

// convertFully is convertRecords with a message for each header.
func convertFully(records []record.Stored) (converted []*weirv1.StoredRecord) {
	for _, source := range records {
		target := &weirv1.StoredRecord{
			Offset: source.Offset, TimestampUnixNanos: source.Timestamp, Key: source.Key, Value: source.Value,
		}
		if source.HasProducerTime {
			target.ProducerTimestampUnixMillis = new(source.ProducerTime)
		}
		for name, value := range source.Headers.All() {
			target.Headers = append(target.Headers, &weirv1.Header{Key: string(name), Value: value})
		}
		converted = append(converted, target)
	}
	return converted
}

func buildResponses(records []*weirv1.StoredRecord, offset uint64) []proto.Message {
	return []proto.Message{
		&weirv1.ReadResponse{Records: records, NextOffset: offset, EndOffset: offset / 2, FirstOffset: offset / 3},
		&weirv1.LookupKeyResponse{Records: records},
	}
}

// transmit encodes response as a server does, and decodes it with codec.
func transmit(t *rapid.T, response proto.Message, codec encoding.CodecV2) proto.Message {
	wire, err := weirv1.Codec{}.Marshal(response)
	require.NoError(t, err)
	received := response.ProtoReflect().New().Interface()
	require.NoError(t, codec.Unmarshal(wire, received))
	return received
}

func TestDirectEncodingsMatchTheLibraries(t *testing.T) {
	marshaler := newJSONMarshaler()
	rapid.Check(t, func(t *rapid.T) {
		records := drawRecords(t)
		offset := rapid.Uint64().Draw(t, "offset")
		if len(records) > 1 {
			records[1].Timestamp = records[0].Timestamp
			records[0].Value = bytes.Repeat(records[0].Value, rapid.SampledFrom([]int{1, 1, 1, 5000}).Draw(t, "repeatCount"))
		}
		converted := convertFully(records)
		expectedWire, err := proto.Marshal(&weirv1.TailResponse{
			Records: converted, NextOffset: offset, EndOffset: offset / 2,
		})
		require.NoError(t, err)
		wire, err := weirv1.Codec{}.Marshal(&tailResponse{records: records, nextOffset: offset, endOffset: offset / 2})
		require.NoError(t, err)
		require.Equal(t, string(expectedWire), string(wire.Materialize()))

		for index, local := range buildResponses(convertRecords(records), offset) {
			expectedResponse := buildResponses(converted, offset)[index]
			response := transmit(t, local, forwardCodec{})
			require.True(t, proto.Equal(local, response))
			require.True(t, proto.Equal(expectedResponse, transmit(t, response, encoding.GetCodecV2("proto"))))
			expected, err := marshaler.JSONPb.Marshal(expectedResponse)
			require.NoError(t, err)
			actual := httptest.NewRecorder()
			budget := &responseBudget{}
			require.NoError(t, budget.writeRecordsJSON(t.Context(), actual, response))
			require.JSONEq(t, string(expected), actual.Body.String())
			require.Zero(t, budget.usedBytes.Load())
		}
	})
}

func TestStoredHeaderNameThatIsNotUTF8IsReadable(t *testing.T) {
	records := make([]record.Stored, 1)
	records[0].Headers.Add("caf\xe9", []byte("\xe9"))
	responses := []any{&weirv1.TailResponse{Records: convertRecords(records)}, &tailResponse{records: records}}
	for _, response := range responses {
		encoded, err := weirv1.Codec{}.Marshal(response)
		require.NoError(t, err)
		var decoded weirv1.TailResponse
		require.NoError(t, proto.Unmarshal(encoded.Materialize(), &decoded))
		require.Equal(t, "caf\uFFFD", decoded.Records[0].Headers[0].Key)
		require.Equal(t, []byte("\xe9"), decoded.Records[0].Headers[0].Value)
	}
}
