// Package wiretag has the protobuf tags of the API messages that the server encodes, or the client decodes, without
// the generated code. Each tag is one byte. The tests of both compare their results with the generated code's.
package wiretag

import "google.golang.org/protobuf/encoding/protowire"

// The tags of TailResponse.records, and of the fields of StoredRecord and Header.
const (
	TailRecords             = 1<<3 | byte(protowire.BytesType)
	RecordOffset            = 1<<3 | byte(protowire.VarintType)
	RecordKey               = 2<<3 | byte(protowire.BytesType)
	RecordValue             = 3<<3 | byte(protowire.BytesType)
	RecordHeaders           = 4<<3 | byte(protowire.BytesType)
	RecordTimestamp         = 5<<3 | byte(protowire.VarintType)
	RecordNullValue         = 6<<3 | byte(protowire.VarintType)
	RecordProducerTimestamp = 7<<3 | byte(protowire.VarintType)
	HeaderKey               = 1<<3 | byte(protowire.BytesType)
	HeaderValue             = 2<<3 | byte(protowire.BytesType)
)
