package sequencer

import (
	"fmt"
	"time"
)

// AppliedState is the sequencer at the applied index, without the idempotency keys. The zero value is
// the state of an empty log.
type AppliedState struct {
	logState
}

// Effect is what the store must do for one entry.
type Effect struct {
	// Records holds the encoded records to store at Result.Offset, or nil. It aliases the entry's data.
	Records []byte
	// IsCompressed is that of Header. It implies IsUpgraded.
	IsCompressed bool
	// Key must be stored with the records if HasKey is true.
	Key    Key
	HasKey bool
	// BodyHash is the xxh3 of Records if HasBodyHash is true.
	BodyHash    uint64
	HasBodyHash bool
	// IsUpgraded selects frame version 2, which the remaining fields concern.
	IsUpgraded bool
	// BeginsSegment asks for a segment header before Records. SealsSegment asks for a seal after them, or by itself if
	// the entry has none. The state that Encode returns next is that of the seal.
	BeginsSegment, SealsSegment bool
	// HistoryNonce is that of the segment that the entry writes to or seals.
	HistoryNonce uint64
	// LogTime and TotalBytes are those after the entry.
	LogTime    time.Duration
	TotalBytes uint64
}

// DecodeAppliedState is the inverse of Encode. Empty data is an empty log.
func DecodeAppliedState(data []byte) (*AppliedState, error) {
	state := &AppliedState{}
	if err := state.decode(data); err != nil {
		return nil, err
	}
	return state, nil
}

// Encode appends the state's encoding to destination. Equal states have equal encodings.
func (s *AppliedState) Encode(destination []byte) []byte { return s.encode(destination) }

// LogTime returns the log time after the last entry.
func (s *AppliedState) LogTime() time.Duration { return s.logTime }

// Apply advances the state over one committed entry and the result that State.Sequence gave for it. It
// ignores entries with OutcomeNone. It panics if result does not follow from the entries applied before.
func (s *AppliedState) Apply(index, term uint64, data []byte, result Result) (effect Effect) {
	var payload Payload
	if result.Outcome == OutcomeNone || payload.Decode(data) != nil {
		if result.Outcome != OutcomeNone && result.Outcome != OutcomeInvalid {
			panic(fmt.Sprintf("apply of a malformed payload: index=%d outcome=%q bytes=%d",
				index, result.Outcome, len(data)))
		}
		return Effect{}
	}
	s.recordEntry(index, term)
	s.advanceTime(term, payload.stamp)
	wasOpen := s.IsSegmentOpen()
	effect.HistoryNonce = s.history.nonce
	switch payload.Command {
	case CommandAppend:
		s.applyAppend(index, &payload, result, &effect)
	case CommandSetCursor, CommandDeleteCursor:
		s.sequenceCursorCommand(index, &payload)
	case CommandTrim:
		s.executeTrim(&payload, result.Offset)
	default:
		s.executeControl(term, &payload)
	}
	effect.IsUpgraded, effect.LogTime, effect.TotalBytes = s.isUpgraded, s.logTime, s.end.bytes
	effect.BeginsSegment = s.isUpgraded && !wasOpen && result.Outcome == OutcomeStored
	effect.SealsSegment = (wasOpen || effect.BeginsSegment) && !s.IsSegmentOpen()
	return effect
}

func (s *AppliedState) applyAppend(index uint64, payload *Payload, result Result, effect *Effect) {
	var owner *producerState
	expected := Result{Outcome: OutcomeKeyNotSearched}
	if !s.lacksKeySearch(payload) {
		owner, expected = s.producers.check(payload, index, s.logTime)
	}
	if expected.Outcome == OutcomeNone {
		expected = result
		if result.Outcome == OutcomeStored {
			expected = s.storeRecords(payload)
			effect.Records = payload.Body
			effect.IsCompressed = payload.IsCompressed
			if payload.HasKey() {
				effect.Key = s.createKey(payload, result.Offset)
				effect.HasKey = true
			}
			if payload.HasKey() && !payload.IsCompressed {
				effect.BodyHash, effect.HasBodyHash = payload.payloadHash, true
			}
		}
		s.producers.recordResult(owner, payload, result, s.stampTerm, s.logTime)
	}
	if expected != result {
		panic(fmt.Sprintf("applied state diverged from commit state: index=%d result=%+v expected=%+v",
			index, result, expected))
	}
}
