package catalog

// This file encodes and decodes the field logs of a catalogv1.State one log at a time. The messages of a large catalog
// would take eight times the memory of their encoding.

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	catalogv1 "github.com/saltmarsh/weir/api/weir/catalog/v1"
	"github.com/saltmarsh/weir/internal/ids"
)

// TypicalLogBytes is about what one log adds to the result of State.Encode.
const TypicalLogBytes = 56

func getLogsFieldNumber() protowire.Number {
	return (&catalogv1.State{}).ProtoReflect().Descriptor().Fields().ByName("logs").Number()
}

// appendLogs appends the field logs to an encoded catalogv1.State.
func (s *State) appendLogs(data []byte) []byte {
	number := getLogsFieldNumber()
	data = slices.Grow(data, len(s.AllLogs())*TypicalLogBytes)
	message := &catalogv1.Log{}
	for _, log := range s.AllLogs() {
		log.fillMessage(message)
		data = protowire.AppendTag(data, number, protowire.BytesType)
		data = protowire.AppendVarint(data, uint64(message.SizeVT()))
		data = appendMessage(data, message)
	}
	return data
}

// decodeLogs adds the logs in body, an encoded catalogv1.State, to table. It returns the other fields. A log that is
// equal in older is shared with it.
func decodeLogs(body []byte, table *logTable, older *State) (otherFields []byte, err error) {
	logsNumber, editor := getLogsFieldNumber(), newLogTableEditor(table)
	message, olderMessage := &catalogv1.Log{}, &catalogv1.Log{}
	var olderEncoded []byte
	for len(body) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(body)
		if fieldBytes < 0 {
			return nil, fmt.Errorf("%w: a field of the state is malformed: %w", ErrCorrupt, protowire.ParseError(fieldBytes))
		}
		field := body[:fieldBytes]
		body = body[fieldBytes:]
		if number != logsNumber || wireType != protowire.BytesType {
			otherFields = append(otherFields, field...)
			continue
		}
		_, _, tagBytes := protowire.ConsumeTag(field)
		encoded, _ := protowire.ConsumeBytes(field[tagBytes:])
		*message = catalogv1.Log{InitialVoters: message.InitialVoters[:0], Voters: message.Voters[:0]}
		if err := message.UnmarshalVT(encoded); err != nil {
			return nil, fmt.Errorf("%w: a log of %d bytes is malformed: %w", ErrCorrupt, len(encoded), err)
		}
		log := older.Log(ids.LogID(message.Id))
		if log != nil {
			log.fillMessage(olderMessage)
			olderEncoded = appendMessage(olderEncoded[:0], olderMessage)
		}
		if log == nil || !bytes.Equal(encoded, olderEncoded) {
			log = new(parseLog(message))
		}
		editor.setLog(log.ID, log)
	}
	return otherFields, nil
}
