package sequencer

import "fmt"

// Outcome classifies what a committed entry did. Only OutcomeStored adds records.
type Outcome uint8

const (
	// OutcomeNone belongs to entries without a payload: no-ops and configurations.
	OutcomeNone Outcome = iota
	// OutcomeStored means that the records were stored from Result.Offset.
	OutcomeStored
	// OutcomeDuplicate means that an earlier attempt stored the records from Result.Offset.
	OutcomeDuplicate
	// OutcomeConditionFailed means that the expected offset was not Result.Offset, the log's next offset.
	OutcomeConditionFailed
	// OutcomeKeyConflict means that the idempotency key stored another payload at Result.Offset.
	OutcomeKeyConflict
	// OutcomeSequenceGap means that an earlier append of the producer is missing. This attempt stored
	// nothing and may be sent again after the missing one.
	OutcomeSequenceGap
	// OutcomeProducerFenced means that the producer has started a later epoch.
	OutcomeProducerFenced
	// OutcomeProducerExpired means that the log no longer remembers the producer or this sequence. This
	// attempt stored nothing; whether an earlier attempt did is unknown.
	OutcomeProducerExpired
	// OutcomeExecuted means that a cursor or time command took effect.
	OutcomeExecuted
	// OutcomeTrimmed means that Result.Offset is now the log's first offset.
	OutcomeTrimmed
	// OutcomeCursorLimit means that the log already has MaxCursors cursors.
	OutcomeCursorLimit
	// OutcomeInvalid means a malformed payload, an empty batch, a bad cursor name, or a cursor offset
	// beyond Result.Offset, the log's next offset.
	OutcomeInvalid
	// OutcomePossibleDuplicate means that the log cannot tell the append of a producer with CountsRecords from one that
	// it has stored. This attempt stored nothing, and neither would a retry.
	OutcomePossibleDuplicate
	// OutcomeRetried replaces OutcomeDuplicate if an attempt with the same sequence number and Producer.KeepsOutcome
	// stored the records.
	OutcomeRetried
	// OutcomeKeyNotSearched means that the append's KeySearch ends below RecentKeyFloor. This attempt stored nothing, and consumed no
	// sequence number.
	OutcomeKeyNotSearched
)

var outcomeNames = [...]string{
	"none", "stored", "duplicate", "condition failed", "key conflict", "sequence gap", "producer fenced",
	"producer expired", "executed", "trimmed", "cursor limit", "invalid", "possible duplicate", "retried",
	"key not searched",
}

// String returns the outcome in words.
func (o Outcome) String() string {
	if int(o) < len(outcomeNames) {
		return outcomeNames[o]
	}
	return fmt.Sprintf("outcome(%d)", uint8(o))
}

// Result is the decision about one committed entry.
type Result struct {
	// Offset depends on Outcome.
	Offset uint64
	// Timestamp is the records' time in Unix nanoseconds, which never decreases within a log. It is
	// set only for OutcomeStored, and for the OutcomeDuplicate of an append with BatchIdentity.HasBatchHash.
	Timestamp int64
	// RecordCount is the number of records stored by this entry.
	RecordCount uint32
	Outcome     Outcome
}
