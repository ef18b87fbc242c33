package fetcher

import (
	"fmt"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// queryHeader precedes the key.
type queryHeader struct {
	Kind                 query.Kind
	From, Until          uint64
	MaxRecords, MaxBytes int64
	Time                 int64
	Trim                 sequencer.TrimSearchFields
	// End is that of the sender's applied stream.
	End store.Position
}

// answerHeader precedes RecordCount times a recordHeader, and then the records as one batch.
type answerHeader struct {
	IsFinal     bool
	Offset      uint64
	Last, Next  sequencer.Boundary
	End         store.Position
	RecordCount uint32
}

type recordHeader struct {
	Offset    uint64
	Timestamp int64
}

func encodeQuery(q query.Query, end store.Position) []byte {
	return append(transfer.Encode(queryHeader{
		Kind: q.Kind, From: q.From, Until: q.Until, MaxRecords: int64(q.MaxRecords), MaxBytes: int64(q.MaxBytes), Time: q.Time,
		Trim: q.Trim.Fields(), End: end,
	}), q.Key...)
}

// decodeQuery returns a query whose key aliases encoded.
func decodeQuery(encoded []byte) (q query.Query, end store.Position, err error) {
	var header queryHeader
	key, err := transfer.Decode(encoded, &header)
	if err != nil || header.From >= header.Until || header.MaxRecords < 0 || header.MaxBytes < 0 ||
		header.MaxBytes > transport.MaxFrameBytes/2 {
		return q, end, fmt.Errorf("%w: query has bodyBytes=%d and %+v", transport.ErrMalformed, len(encoded), header)
	}
	return query.Query{
		Kind: header.Kind, From: header.From, Until: header.Until, MaxRecords: int(header.MaxRecords), MaxBytes: int(header.MaxBytes),
		Time: header.Time, Key: key, Trim: header.Trim.Search(),
	}, header.End, nil
}

func encodeAnswer(answer query.Answer, end store.Position) []byte {
	headers := make([]recordHeader, len(answer.Records))
	records := make([]record.Record, len(answer.Records))
	for index, stored := range answer.Records {
		headers[index], records[index] = recordHeader{Offset: stored.Offset, Timestamp: stored.Timestamp}, stored.Record
	}
	encoded := transfer.Encode(answerHeader{
		IsFinal: answer.IsFinal, Offset: answer.Offset, Last: answer.Last, Next: answer.Next, End: end, RecordCount: uint32(len(records)),
	})
	return record.AppendBatch(append(encoded, transfer.Encode(headers)...), records)
}

// decodeAnswer returns an answer whose records alias encoded.
func decodeAnswer(encoded []byte) (answer query.Answer, end store.Position, err error) {
	var header answerHeader
	rest, err := transfer.Decode(encoded, &header)
	if err != nil || int(header.RecordCount) > len(rest) {
		return answer, end, fmt.Errorf("%w: answer has bodyBytes=%d recordCount=%d", transport.ErrMalformed, len(encoded), header.RecordCount)
	}
	headers := make([]recordHeader, header.RecordCount)
	rest, err = transfer.Decode(rest, headers)
	if err != nil {
		return answer, end, err
	}
	records, err := record.DecodeBatch(rest)
	if err != nil || len(records) != len(headers) {
		return answer, end, fmt.Errorf("%w: answer has %d valid records, expected %d", transport.ErrMalformed, len(records), len(headers))
	}
	answer = query.Answer{IsFinal: header.IsFinal, Offset: header.Offset, Last: header.Last, Next: header.Next}
	for index, current := range headers {
		answer.Records = append(answer.Records, record.Stored{Record: records[index], Offset: current.Offset, Timestamp: current.Timestamp})
	}
	return answer, header.End, nil
}
