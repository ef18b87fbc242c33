package server

// This file decodes the usual JSON form of an append without reflection. protojson remains the definition: it gets every
// other body, and so reports every error. See journal/unary-appends.md.

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/go-faster/jx"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

var errUnusualJSON = errors.New("the body needs protojson")

var (
	appendFieldNames = []string{"records", "idempotencyKey", "log"}
	recordFieldNames = []string{"key", "value", "headers"}
	headerFieldNames = []string{"key", "value"}
)

// decodeUsualAppend reports whether it has decoded body as protojson would. Otherwise request is undefined.
func decodeUsualAppend(body []byte, request *weirv1.AppendRequest) (isDecoded bool) {
	// The two libraries differ on invalid escapes and invalid UTF-8.
	if bytes.IndexByte(body, '\\') >= 0 || !utf8.Valid(body) {
		return false
	}
	decoder := jx.GetDecoder()
	defer jx.PutDecoder(decoder)
	decoder.ResetBytes(body)
	err := decodeObject(decoder, appendFieldNames, func(name string) (err error) {
		switch name {
		case "records":
			err = decodeList(decoder, &request.Records, decodeRecord)
		case "idempotencyKey":
			request.IdempotencyKey, err = decoder.Str()
		default:
			request.Log, err = decoder.Str()
		}
		return err
	})
	// Only the end of the body makes this fail with io.EOF.
	return err == nil && decoder.Skip() == io.EOF //nolint:errorlint // A wrapped io.EOF is that of an incomplete value.
}

func decodeRecord(decoder *jx.Decoder, record *weirv1.Record) error {
	return decodeObject(decoder, recordFieldNames, func(name string) (err error) {
		switch name {
		case "key":
			record.Key, err = decoder.Base64()
		case "value":
			record.Value, err = decoder.Base64()
		default:
			err = decodeList(decoder, &record.Headers, decodeHeader)
		}
		return err
	})
}

func decodeHeader(decoder *jx.Decoder, header *weirv1.Header) error {
	return decodeObject(decoder, headerFieldNames, func(name string) (err error) {
		if name == "key" {
			header.Key, err = decoder.Str()
		} else {
			header.Value, err = decoder.Base64()
		}
		return err
	})
}

// decodeObject fails for a field that is repeated or not in names.
func decodeObject(decoder *jx.Decoder, names []string, decodeField func(name string) error) error {
	seenFields := 0
	return decoder.ObjBytes(func(_ *jx.Decoder, key []byte) error {
		index := slices.IndexFunc(names, func(name string) bool { return name == string(key) })
		if index < 0 || seenFields&(1<<index) != 0 {
			return errUnusualJSON
		}
		seenFields |= 1 << index
		return decodeField(names[index])
	})
}

func decodeList[Message any](decoder *jx.Decoder, list *[]*Message, decodeElement func(*jx.Decoder, *Message) error) error {
	return decoder.Arr(func(*jx.Decoder) error {
		element := new(Message)
		*list = append(*list, element)
		return decodeElement(decoder, element)
	})
}

func encodeAppendResponse(response *weirv1.AppendResponse) []byte {
	output := strconv.AppendUint(append(make([]byte, 0, 64), `{"offset":"`...), response.Offset, 10)
	return append(strconv.AppendBool(append(output, `","duplicate":`...), response.Duplicate), '}')
}
