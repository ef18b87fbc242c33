package server

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/segmentio/asm/base64"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// recordMessageBytes is about the memory of a record's message, without its bytes.
	recordMessageBytes = 160
	// jsonPieceBytes is the size from which a part of a response is written.
	jsonPieceBytes = 128 << 10
)

// recordsResponse is a weirv1.ReadResponse or a weirv1.LookupKeyResponse.
type recordsResponse interface {
	GetRecords() []*weirv1.StoredRecord
}

// jsonMarshaler is the gateway's marshaler. It leaves the responses that hold records to writeRecordsJSON: protojson
// uses reflection and escapes base64 text, which limits a reader to a few tens of MB/s.
type jsonMarshaler struct{ runtime.JSONPb }

// newJSONMarshaler keeps unknown fields as errors: a misspelled idempotencyKey must not be ignored.
func newJSONMarshaler() *jsonMarshaler {
	return &jsonMarshaler{runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{EmitUnpopulated: true}}}
}

// NewDecoder implements runtime.Marshaler. The gateway's own decoder parses a body twice.
func (m *jsonMarshaler) NewDecoder(body io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(message any) error {
		sizeBytes := int64(-1)
		if routed, isRouted := body.(*routedRequest); isRouted {
			sizeBytes = routed.request.ContentLength
		}
		content, err := readSizedBody(body, sizeBytes)
		if err != nil {
			return err
		}
		if len(bytes.TrimSpace(content)) == 0 {
			return io.EOF
		}
		if request, isAppend := message.(*weirv1.AppendRequest); isAppend && decodeUsualAppend(content, request) {
			return checkPathFields(body, request)
		}
		if err := m.UnmarshalOptions.Unmarshal(content, message.(proto.Message)); err != nil {
			return fmt.Errorf("%.1024s", err.Error()) // It quotes a token of any size.
		}
		return checkPathFields(body, message.(proto.Message))
	})
}

// Marshal implements runtime.Marshaler. It returns nothing for a response that writeRecordsJSON has written.
func (m *jsonMarshaler) Marshal(message any) ([]byte, error) {
	switch response := message.(type) {
	case recordsResponse:
		return nil, nil
	case *weirv1.AppendResponse:
		return encodeAppendResponse(response), nil
	default:
		return m.JSONPb.Marshal(message)
	}
}

// maxCopiedResponseBytes is the size below which a response gets its own copy of its records. They alias their whole
// append, which a client that does not read would keep in memory without a charge.
const maxCopiedResponseBytes = 256 << 10

// copyRecordData moves the keys and values of records, which have at most sizeBytes, to a new buffer.
func copyRecordData(records []*weirv1.StoredRecord, sizeBytes int) {
	buffer := make([]byte, 0, sizeBytes-recordMessageBytes*len(records))
	for _, stored := range records {
		for _, field := range []*[]byte{&stored.Key, &stored.Value} {
			if *field != nil {
				buffer = append(buffer, *field...)
				*field = buffer[len(buffer)-len(*field):]
			}
		}
	}
}

// writeRecordsJSON writes message if it holds records. It does so in pieces, which stay in the CPU's cache and which
// the client receives while the next is encoded.
func (b *responseBudget) writeRecordsJSON(_ context.Context, writer http.ResponseWriter, message proto.Message) error {
	response, hasRecords := message.(recordsResponse)
	if !hasRecords {
		return nil
	}
	records := response.GetRecords()
	heldBytes := recordMessageBytes * len(records)
	for _, stored := range records {
		heldBytes += len(stored.Key) + len(stored.Value) + 2*len(getHeaderFields(stored))
	}
	if heldBytes < maxCopiedResponseBytes {
		copyRecordData(records, heldBytes)
	}
	b.usedBytes.Add(int64(heldBytes))
	defer b.release(heldBytes)
	buffer := weirv1.BufferPool.Get(2 * min(heldBytes, jsonPieceBytes))
	defer weirv1.BufferPool.Put(buffer)
	output := append((*buffer)[:0], `{"records":[`...)
	encoder := recordEncoder{writer: writer}
	for index, stored := range records {
		if index > 0 {
			output = append(output, ',')
		}
		output = encoder.writePiece(encoder.appendRecord(output, stored))
		if encoder.writeError != nil {
			return nil //nolint:nilerr // The connection is lost, so the gateway cannot report an error either.
		}
	}
	output = append(output, ']')
	if page, isPage := response.(*weirv1.ReadResponse); isPage {
		output = fmt.Appendf(output, `,"nextOffset":"%d","endOffset":"%d","firstOffset":"%d"`, page.NextOffset,
			page.EndOffset, page.FirstOffset)
		output = fmt.Appendf(output, `,"recoveryGeneration":%d`, page.RecoveryGeneration)
	}
	output = append(output, '}')
	if !encoder.hasWritten {
		writer.Header().Set("Content-Length", strconv.Itoa(len(output)))
	}
	_, _ = writer.Write(output)
	return nil
}

// recordEncoder remembers the text of the last timestamp, which the records of one append share.
type recordEncoder struct {
	timestamp     int64
	timestampText []byte

	writer     io.Writer
	hasWritten bool
	// writeError is the first error of writer. Later pieces are dropped.
	writeError error
}

// writePiece writes output if it has reached jsonPieceBytes, and returns what is left of it.
func (e *recordEncoder) writePiece(output []byte) []byte {
	if len(output) < jsonPieceBytes {
		return output
	}
	if e.writeError == nil {
		_, e.writeError = e.writer.Write(output)
		e.hasWritten = true
	}
	return output[:0]
}

func (e *recordEncoder) appendRecord(output []byte, stored *weirv1.StoredRecord) []byte {
	output = strconv.AppendUint(append(output, `{"offset":"`...), stored.Offset, 10)
	output = appendBase64(append(output, `","key":"`...), stored.Key)
	output = appendBase64(append(output, `","value":"`...), stored.Value)
	output = append(output, `","headers":[`...)
	separator := ""
	for header := range iterateHeaders(stored) {
		key, _ := json.Marshal(header.Key) // Any string can be encoded.
		output = append(append(append(output, separator...), `{"key":`...), key...)
		output = append(appendBase64(append(output, `,"value":"`...), header.Value), `"}`...)
		output = e.writePiece(output)
		separator = ","
	}
	if e.timestampText == nil || stored.TimestampUnixNanos != e.timestamp {
		e.timestamp, e.timestampText = stored.TimestampUnixNanos, strconv.AppendInt(e.timestampText[:0],
			stored.TimestampUnixNanos, 10)
	}
	output = append(append(output, `],"timestampUnixNanos":"`...), e.timestampText...)
	output = append(output, '"')
	if stored.GetNullValue() {
		output = append(output, `,"nullValue":true`...)
	}
	if stored.ProducerTimestampUnixMillis != nil {
		output = append(output, `,"producerTimestampUnixMillis":"`...)
		output = append(strconv.AppendInt(output, *stored.ProducerTimestampUnixMillis, 10), '"')
	}
	return append(output, '}')
}

// appendBase64 uses vector instructions, which encoding/base64 does not.
func appendBase64(output, data []byte) []byte {
	start := len(output)
	sizeBytes := base64.StdEncoding.EncodedLen(len(data))
	output = slices.Grow(output, sizeBytes)[:start+sizeBytes]
	base64.StdEncoding.Encode(output[start:], data)
	return output
}
