package server

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

var usualAppend = `{"log": "payments", "idempotencyKey": "é-1", "records": [{}, {"key": "YQ==", "value": "` +
	strings.Repeat("YW+/", 40) + `YWI=", "headers": [{"key": "trace", "value": ""}]}]}`

func requireEqualDecoding(t *testing.T, body string) {
	var expected, actual weirv1.AppendRequest
	if decodeUsualAppend([]byte(body), &actual) {
		require.NoError(t, protojson.Unmarshal([]byte(body), &expected), "body=%q", body)
		require.True(t, proto.Equal(&expected, &actual), "body=%q", body)
	}
}

func FuzzUsualAppendIsDecodedAsByProtojson(f *testing.F) {
	for _, body := range []string{
		usualAppend, `{"records":[],"records":[]}`, `{"records":[null]}`, `{"records":[{"value":null}]}`, `{"records":[{},]}`,
		`{"log":"\ud800"}`, `{"records":[{"value":"YR=="}]}`, `{"records":[{"value":"YQ"}]}`, `{}{}`, `{} "`, `{} [`, "{}\x00",
	} {
		f.Add(body)
	}
	f.Fuzz(requireEqualDecoding)
}

func TestEachEditOfAUsualAppendIsDecodedAsByProtojson(t *testing.T) {
	require.True(t, decodeUsualAppend([]byte(usualAppend), new(weirv1.AppendRequest)))
	for index := range len(usualAppend) {
		for value := range 256 {
			inserted := usualAppend[:index] + string([]byte{byte(value)})
			requireEqualDecoding(t, inserted+usualAppend[index:])
			requireEqualDecoding(t, inserted+usualAppend[index+1:])
		}
		requireEqualDecoding(t, usualAppend[:index]+usualAppend[index+1:])
	}
}

func TestAppendResponseIsEncodedAsByProtojson(t *testing.T) {
	for _, response := range []*weirv1.AppendResponse{{}, {Offset: math.MaxUint64, Duplicate: true}} {
		expected, err := protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(response)
		require.NoError(t, err)
		require.JSONEq(t, string(expected), string(encodeAppendResponse(response)))
	}
}
