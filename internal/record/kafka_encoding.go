package record

// This file has the encoding of one record in Kafka's batches of magic 2, which compressed batches keep.

import (
	"slices"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kbin"
)

// kafkaAttributes are unused.
const kafkaAttributes = "\x00"

// KafkaDeltas are the distances of a record from the first offset and the base timestamp of its Kafka batch.
type KafkaDeltas struct {
	Offset    int32
	Timestamp int64
}

// ReadKafkaRecord sets target, whose memory for headers it reuses, to the next record of reader. It leaves the producer's time
// unchanged. A header name must be UTF-8.
func ReadKafkaRecord(reader *kbin.Reader, target *Record) (deltas KafkaDeltas, isValid bool) {
	fields := kbin.Reader{Src: reader.VarintBytes()}
	fields.Int8() // The attributes.
	deltas.Timestamp = fields.Varlong()
	deltas.Offset = fields.Varint()
	target.Key = fields.VarintBytes()
	target.HasEmptyKey = target.Key != nil && len(target.Key) == 0
	target.Value = fields.VarintBytes()
	target.HasNullValue = target.Value == nil
	target.Headers.Reset()
	headerCount := fields.Varint()
	for range headerCount {
		name := fields.VarintBytes()
		value := fields.VarintBytes()
		switch {
		case name == nil || !utf8.Valid(name):
			return deltas, false
		case value == nil:
			target.Headers.AddNull(string(name))
		default:
			target.Headers.Add(string(name), value)
		}
	}
	return deltas, headerCount >= 0 && fields.Ok() && len(fields.Src) == 0
}

// MeasureKafkaRecord returns the number of bytes that AppendKafkaRecord adds.
func MeasureKafkaRecord(source *Record, deltas KafkaDeltas) int {
	sizeBytes := measureKafkaFields(source, deltas)
	return kbin.VarintLen(int32(sizeBytes)) + sizeBytes
}

// AppendKafkaRecord is the inverse of ReadKafkaRecord.
func AppendKafkaRecord(output []byte, source *Record, deltas KafkaDeltas) []byte {
	key := makeNullable(source.Key, !source.HasEmptyKey)
	value := makeNullable(source.Value, source.HasNullValue)
	sizeBytes := measureKafkaFields(source, deltas)
	output = slices.Grow(kbin.AppendVarint(output, int32(sizeBytes)), sizeBytes)
	output = kbin.AppendVarint(kbin.AppendVarlong(append(output, kafkaAttributes...), deltas.Timestamp), deltas.Offset)
	output = kbin.AppendVarintBytes(kbin.AppendVarintBytes(output, key), value)
	output = kbin.AppendVarint(output, int32(source.Headers.Count()))
	for name, value := range source.Headers.All() {
		output = kbin.AppendVarintBytes(kbin.AppendVarintBytes(output, makeNullable(name, false)), value)
	}
	return output
}

// measureKafkaFields returns the encoded size of source without its length prefix.
func measureKafkaFields(source *Record, deltas KafkaDeltas) int {
	sizeBytes := len(kafkaAttributes) + kbin.VarlongLen(deltas.Timestamp) + kbin.VarintLen(deltas.Offset) +
		measureKafkaField(source.Key) + measureKafkaField(source.Value) + kbin.VarintLen(int32(source.Headers.Count()))
	for name, value := range source.Headers.All() {
		sizeBytes += measureKafkaField(name) + measureKafkaField(value)
	}
	return sizeBytes
}

// measureKafkaField also holds for null, whose length of -1 takes one byte.
func measureKafkaField(field []byte) int { return kbin.VarintLen(int32(len(field))) + len(field) }

// makeNullable returns nil if field is empty and isEmptyNull is set, and never otherwise.
func makeNullable(field []byte, isEmptyNull bool) []byte {
	switch {
	case len(field) > 0:
		return field
	case isEmptyNull:
		return nil
	default:
		return []byte{}
	}
}
