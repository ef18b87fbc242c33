// Package recordtest builds compressed batches for tests.
package recordtest

import (
	"github.com/klauspost/compress/snappy"

	"github.com/saltmarsh/weir/internal/record"
)

// Compress returns the encoding of a record.Compressed with records, which must agree in HasProducerTime.
func Compress(records []record.Record) []byte {
	compressed := record.Compressed{
		Codec: record.CodecSnappy, HasProducerTimes: records[0].HasProducerTime, BaseTime: records[0].ProducerTime,
	}
	var expanded []byte
	var summarizer record.Summarizer
	for index := range records {
		deltas := record.KafkaDeltas{Offset: int32(index), Timestamp: records[index].ProducerTime - compressed.BaseTime}
		expanded = record.AppendKafkaRecord(expanded, &records[index], deltas)
		summarizer.Add(&records[index])
	}
	compressed.Data = snappy.Encode(nil, expanded)
	compressed.ExpandedBytes = len(expanded)
	summarizer.Complete(&compressed)
	return compressed.Append(nil)
}
