package server

import (
	"bytes"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/record"
)

func drawRecords(t *rapid.T) []record.Stored {
	field := rapid.SliceOfN(rapid.Byte(), 0, 300)
	header := rapid.Custom(func(t *rapid.T) record.Header {
		return record.Header{Name: []byte(rapid.String().Draw(t, "name")), Value: field.Draw(t, "value")}
	})
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) record.Stored {
		return record.Stored{
			Record: record.Record{Key: field.Draw(t, "key"), Value: field.Draw(t, "value"), Headers: rapid.SliceOfN(header, 0, 3).Draw(t, "headers")},
			Offset: rapid.Uint64().Draw(t, "offset"), Timestamp: rapid.Int64().Draw(t, "timestamp"),
		}
	}), 0, 5).Draw(t, "records")
}

func TestDirectEncodingsMatchTheLibraries(t *testing.T) {
	marshaler := newJSONMarshaler()
	rapid.Check(t, func(t *rapid.T) {
		records, offset := drawRecords(t), rapid.Uint64().Draw(t, "offset")
		if len(records) > 1 {
			records[1].Timestamp = records[0].Timestamp
			records[0].Value = bytes.Repeat(records[0].Value, rapid.SampledFrom([]int{1, 1, 1, 5000}).Draw(t, "repeatCount"))
		}
		converted := convertRecords(records)
		expectedWire, err := proto.Marshal(&weirv1.TailResponse{Records: converted, NextOffset: offset, EndOffset: offset / 2})
		require.NoError(t, err)
		wire, err := weirv1.Codec{}.Marshal(&tailResponse{records: records, nextOffset: offset, endOffset: offset / 2})
		require.NoError(t, err)
		require.Equal(t, string(expectedWire), string(wire.Materialize()))

		for _, response := range []proto.Message{
			&weirv1.ReadResponse{Records: converted, NextOffset: offset, EndOffset: offset / 2, FirstOffset: offset / 3},
			&weirv1.LookupKeyResponse{Records: converted},
		} {
			expected, err := marshaler.JSONPb.Marshal(response)
			require.NoError(t, err)
			actual, budget := httptest.NewRecorder(), &responseBudget{}
			require.NoError(t, budget.writeRecordsJSON(t.Context(), actual, response))
			require.JSONEq(t, string(expected), actual.Body.String())
			require.Zero(t, budget.usedBytes.Load())
		}
	})
}
