package server

import (
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/api/weir/v1/wiretag"
)

// forwardCodec decodes the records of a forwarded response into the form that convertRecords returns.
type forwardCodec struct{ weirv1.Codec }

// Unmarshal implements encoding.CodecV2.
func (c forwardCodec) Unmarshal(data mem.BufferSlice, message any) error {
	switch response := message.(type) {
	case *weirv1.ReadResponse:
		return decodeRecords(weirv1.JoinBuffers(data), response, &response.Records)
	case *weirv1.LookupKeyResponse:
		return decodeRecords(weirv1.JoinBuffers(data), response, &response.Records)
	default:
		return c.Codec.Unmarshal(data, message)
	}
}

// fastUnmarshaler merges encoded fields into a message, which then aliases them.
type fastUnmarshaler interface {
	UnmarshalVTUnsafe(encoded []byte) error
}

// decodeRecords decodes a response whose records have the same tag as those of a weirv1.TailResponse.
func decodeRecords(encoded []byte, response fastUnmarshaler, records *[]*weirv1.StoredRecord) error {
	return decodeFieldsExcept(encoded, response, wiretag.TailRecords, func(field []byte) error {
		stored := &weirv1.StoredRecord{}
		*records = append(*records, stored)
		content, _ := protowire.ConsumeBytes(field[1:])
		var headerFields []byte
		err := decodeFieldsExcept(content, stored, wiretag.RecordHeaders, func(field []byte) error {
			headerFields = append(headerFields, field...)
			return nil
		})
		setHeaderFields(stored, headerFields)
		return err
	})
}

// decodeFieldsExcept decodes encoded into message, and passes the fields that have tag to handleField instead.
func decodeFieldsExcept(encoded []byte, message fastUnmarshaler, tag byte, handleField func([]byte) error) (err error) {
	for len(encoded) > 0 && err == nil {
		_, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if encoded[0] == tag {
			err = handleField(encoded[:length])
		} else {
			err = message.UnmarshalVTUnsafe(encoded[:length])
		}
		encoded = encoded[length:]
	}
	return err
}
