package clienttest

import (
	"cmp"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/record"
)

// logState is one log. The cluster's mutex guards it.
type logState struct {
	name        string
	id          uint64
	leaderIndex int
	sequencer   sequencer.State
	lastIndex   uint64
	// records[0] has startOffset, and those below trimmedOffset are unreadable.
	startOffset, trimmedOffset uint64
	records                    []*weirv1.StoredRecord
	payload                    []byte
}

func newLogState(name string, id, startOffset uint64) *logState {
	log := &logState{name: name, id: id, startOffset: startOffset}
	if startOffset > 0 {
		_, _ = log.commitPayload(sequencer.EncodeBeginHistory(id, startOffset, sequencer.Settings{})) // It cannot fail.
	}
	return log
}

var outcomeCodes = map[sequencer.Outcome]weirv1.ErrorCode{
	sequencer.OutcomeConditionFailed: weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
	sequencer.OutcomeKeyConflict:     weirv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_CONFLICT,
	sequencer.OutcomeSequenceGap:     weirv1.ErrorCode_ERROR_CODE_SEQUENCE_GAP,
	sequencer.OutcomeProducerFenced:  weirv1.ErrorCode_ERROR_CODE_PRODUCER_FENCED,
	sequencer.OutcomeProducerExpired: weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED,
	sequencer.OutcomeCursorLimit:     weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION,
	sequencer.OutcomeInvalid:         weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE,
}

func (l *logState) commitPayload(payload []byte) (sequencer.Result, *weirv1.Error) {
	const term, idempotencyWindow = 1, 24 * time.Hour
	var decoded sequencer.Payload
	if decoded.Decode(payload) == nil {
		decoded.Stamp(payload, time.Now().UnixNano(), 0, idempotencyWindow)
	}
	l.lastIndex++
	result := l.sequencer.Sequence(l.lastIndex, term, payload)
	if code, failed := outcomeCodes[result.Outcome]; failed {
		failure := &weirv1.Error{Code: code, Message: result.Outcome.String(), CommitIndex: l.lastIndex}
		if result.Outcome == sequencer.OutcomeKeyConflict {
			failure.OriginalOffset = result.Offset
		} else {
			failure.NextOffset = result.Offset
		}
		return result, failure
	}
	return result, nil
}

func (l *logState) storeAppend(request *weirv1.StreamAppend) *weirv1.AppendResult {
	producer := request.Producer
	l.payload = sequencer.AppendHeader(l.payload[:0], &sequencer.Header{
		RecordCount: uint32(len(request.Records)),
		Producer: sequencer.Producer{
			ID: producer.GetId(), Epoch: producer.GetEpoch(), Sequence: producer.GetSequence(),
			FirstUnacknowledged: producer.GetFirstUnacknowledged(), BeginIndex: producer.GetBeginIndex(),
		},
		Key:               sequencer.HashKey(request.IdempotencyKey),
		HasExpectedOffset: request.ExpectedOffset != nil,
		ExpectedOffset:    request.GetExpectedOffset(),
	})
	headerBytes := len(l.payload)
	for _, source := range request.Records {
		l.payload = record.Append(l.payload, record.Record{Key: source.Key, Value: source.Value})
	}
	if size := len(l.payload) - headerBytes; size > weirv1.DefaultMaxAppendBytes {
		return &weirv1.AppendResult{
			Error: weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID, "the append's %d bytes exceed the limit", size),
		}
	}
	result, failure := l.commitPayload(l.payload)
	if result.Outcome == sequencer.OutcomeStored {
		for _, source := range request.Records {
			l.records = append(l.records, &weirv1.StoredRecord{
				Offset: l.startOffset + uint64(len(l.records)), TimestampUnixNanos: result.Timestamp,
				Key: source.Key, Value: source.Value, Headers: source.Headers,
			})
		}
	}
	return &weirv1.AppendResult{
		Offset: result.Offset, Duplicate: result.Outcome == sequencer.OutcomeDuplicate, Error: failure,
	}
}

func (l *logState) getEndOffset() uint64 { return l.sequencer.NextOffset() }

func (l *logState) getFirstOffset() uint64 { return max(l.trimmedOffset, l.sequencer.FirstOffset()) }

// checkOffsetLog fails if offset is from a deleted log of the same name.
func (l *logState) checkOffsetLog(offset uint64) error {
	if 0 < offset && offset < l.startOffset {
		return &weirv1.Error{
			Code: weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, Message: "the offset is from a deleted log", FirstOffset: l.startOffset,
		}
	}
	return nil
}

func (l *logState) readRecords(request *weirv1.ReadRequest) (*weirv1.ReadResponse, error) {
	if err := l.checkOffsetLog(request.GetFrom()); err != nil {
		return nil, err
	}
	start := l.getFirstOffset()
	if request.From != nil {
		start = cmp.Or(*request.From, l.sequencer.FirstOffset())
	} else if request.FromTimeUnixNanos != nil {
		index, _ := slices.BinarySearchFunc(l.records, *request.FromTimeUnixNanos, func(stored *weirv1.StoredRecord, unixNanos int64) int {
			return cmp.Compare(stored.TimestampUnixNanos, unixNanos)
		})
		start = max(start, l.sequencer.FirstOffset()+uint64(index))
	}
	if start < l.getFirstOffset() || start > l.getEndOffset() {
		return nil, &weirv1.Error{
			Code: weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE, Message: "the log does not have the offset",
			FirstOffset: l.getFirstOffset(), NextOffset: l.getEndOffset(),
		}
	}
	response := &weirv1.ReadResponse{NextOffset: start, EndOffset: l.getEndOffset(), FirstOffset: l.getFirstOffset()}
	for size := 0; response.NextOffset < response.EndOffset && size < 1<<20 &&
		len(response.Records) < int(cmp.Or(request.Limit, 1000)); response.NextOffset++ {
		stored := l.records[response.NextOffset-l.startOffset]
		response.Records, size = append(response.Records, stored), size+stored.SizeVT()
	}
	return response, nil
}

func (l *logState) describeCursor(name string) *weirv1.Cursor {
	offset, found := l.sequencer.Cursor(name)
	if !found {
		return nil
	}
	return &weirv1.Cursor{Name: name, Offset: offset, LagRecords: l.sequencer.Gaps().CountRecords(offset, l.getEndOffset())}
}
