package server

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// recordJSONBytes is about the size of a record's JSON without its key, value and headers.
const recordJSONBytes = 128

// jsonMarshaler is the gateway's marshaler, with a direct encoding of the responses that hold records. protojson
// uses reflection and escapes base64 text, which limits a reader to a few tens of MB/s.
type jsonMarshaler struct{ runtime.JSONPb }

// newJSONMarshaler keeps unknown fields as errors: a misspelled idempotencyKey must not be ignored.
func newJSONMarshaler() *jsonMarshaler {
	return &jsonMarshaler{runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{EmitUnpopulated: true}}}
}

// NewDecoder implements runtime.Marshaler. The gateway's own decoder parses a body twice.
func (m *jsonMarshaler) NewDecoder(body io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(message any) error {
		content, err := io.ReadAll(body)
		if err != nil {
			return err
		}
		if len(bytes.TrimSpace(content)) == 0 {
			return io.EOF
		}
		return m.UnmarshalOptions.Unmarshal(content, message.(proto.Message))
	})
}

// Marshal implements runtime.Marshaler.
func (m *jsonMarshaler) Marshal(message any) ([]byte, error) {
	switch response := message.(type) {
	case *weirv1.ReadResponse:
		return fmt.Appendf(encodeRecordsJSON(response.Records), `,"nextOffset":"%d","endOffset":"%d","firstOffset":"%d"}`,
			response.NextOffset, response.EndOffset, response.FirstOffset), nil
	case *weirv1.LookupKeyResponse:
		return append(encodeRecordsJSON(response.Records), '}'), nil
	default:
		return m.JSONPb.Marshal(message)
	}
}

// encodeRecordsJSON returns the start of an object whose first field is records.
func encodeRecordsJSON(records []*weirv1.StoredRecord) []byte {
	capacity := recordJSONBytes
	for _, stored := range records {
		capacity += recordJSONBytes + base64.StdEncoding.EncodedLen(len(stored.Key)+len(stored.Value))
	}
	output := append(make([]byte, 0, capacity), `{"records":[`...)
	for index, stored := range records {
		if index > 0 {
			output = append(output, ',')
		}
		output = strconv.AppendUint(append(output, `{"offset":"`...), stored.Offset, 10)
		output = base64.StdEncoding.AppendEncode(append(output, `","key":"`...), stored.Key)
		output = base64.StdEncoding.AppendEncode(append(output, `","value":"`...), stored.Value)
		output = append(output, `","headers":[`...)
		for headerIndex, header := range stored.Headers {
			if headerIndex > 0 {
				output = append(output, ',')
			}
			key, _ := json.Marshal(header.Key) // Any string can be encoded.
			output = append(append(output, `{"key":`...), key...)
			output = append(base64.StdEncoding.AppendEncode(append(output, `,"value":"`...), header.Value), `"}`...)
		}
		output = append(strconv.AppendInt(append(output, `],"timestampUnixNanos":"`...), stored.TimestampUnixNanos, 10), `"}`...)
	}
	return append(output, ']')
}
