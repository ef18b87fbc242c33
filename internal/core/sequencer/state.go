package sequencer

import (
	"maps"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// MaxCursors is the number of named cursors that a log can have.
	MaxCursors = 256
	// MaxCursorNameBytes is the longest cursor name.
	MaxCursorNameBytes = 255
	// MaxCursorMetadataBytes is the longest metadata of a cursor. It is the default of Kafka's offset.metadata.max.bytes.
	MaxCursorMetadataBytes = 4096
	// cursorOverheadBytes is the memory of an element of logState.cursors without its name and its metadata.
	cursorOverheadBytes = 104
)

// logState is what State and AppliedState have in common: everything except the idempotency keys.
type logState struct {
	// stampTerm and stamp come from the latest entry with a payload.
	stampTerm uint64
	stamp     time.Duration
	logTime   time.Duration

	// end describes all records ever stored, and firstOffset and firstBytes those trimmed.
	end         mark
	firstOffset uint64
	firstBytes  uint64
	marks       []mark
	timestamp   int64

	// lastKeyExpiry keeps keys in expiry order when the window is shortened. It is in log time.
	lastKeyExpiry uint32
	keyCutoff     keyCutoff
	keyExtension  keyExtension
	producers     producerTable
	cursors       map[string]cursorState
	// cursorTextBytes is the total length of the names and the metadata of cursors.
	cursorTextBytes int

	// The remaining fields are zero until isUpgraded.
	isUpgraded bool
	segment    segmentState
	settings   Settings
	// minKeySeconds is the earliest creation time of a key that was live at the last change of settings.
	minKeySeconds int64
	history       historyState
	termEnds      termEnds
	legacyKeys    legacyKeyConversion
	keyFiles      keyFileState
	uploads       Uploads
	formerUploads UploadedHistory
	// cursorDeletionCount is the number of cursors that entries with Header.CountsDeletion have removed.
	cursorDeletionCount uint64
}

// NextOffset returns the offset that the next stored record gets.
func (s *logState) NextOffset() uint64 { return s.end.offset }

// FirstOffset returns the lowest offset that retention has not removed.
func (s *logState) FirstOffset() uint64 { return s.firstOffset }

// TotalBytes returns the encoded size of all records ever stored.
func (s *logState) TotalBytes() uint64 { return s.end.bytes }

// RetainedBytes returns the encoded size of the records from FirstOffset on.
func (s *logState) RetainedBytes() uint64 { return s.end.bytes - s.firstBytes }

// Cursor returns the offset of the cursor name.
func (s *logState) Cursor(name string) (offset uint64, found bool) {
	cursor, found := s.cursors[name]
	return cursor.offset, found
}

// Cursors returns the offsets of all cursors, or nil if there is none.
func (s *logState) Cursors() map[string]uint64 {
	if len(s.cursors) == 0 {
		return nil
	}
	offsets := make(map[string]uint64, len(s.cursors))
	for name, cursor := range s.cursors {
		offsets[name] = cursor.offset
	}
	return offsets
}

func (s *logState) advanceTime(term uint64, stamp time.Duration) {
	if term == s.stampTerm && stamp <= s.stamp {
		return
	}
	if term == s.stampTerm {
		s.logTime += stamp - s.stamp
	}
	s.stampTerm = term
	s.stamp = stamp
	s.producers.evictIdle(s.logTime)
	s.keyCutoff.advance(s.logTime)
	s.expireKeyMarks()
}

// storeRecords accounts for the records of an accepted append.
func (s *logState) storeRecords(payload *Payload) Result {
	if !s.isUpgraded {
		s.maybeAddMark()
	}
	s.skipToMinOffset()
	s.timestamp = max(s.timestamp, payload.Timestamp)
	result := Result{
		Outcome: OutcomeStored, Offset: s.end.offset, Timestamp: s.timestamp, RecordCount: payload.RecordCount,
	}
	s.end = mark{
		offset:  s.end.offset + uint64(payload.RecordCount),
		bytes:   s.end.bytes + uint64(len(payload.Body)),
		logTime: s.logTime,
	}
	if s.isUpgraded {
		s.addToSegment(payload, result.Offset)
	}
	return result
}

func (s *logState) executeCursorCommand(index uint64, payload *Payload) Result {
	encodedName, metadata := payload.SplitCursor()
	if len(encodedName) == 0 || len(encodedName) > MaxCursorNameBytes || len(metadata) > MaxCursorMetadataBytes ||
		payload.ExpectedOffset > s.end.offset || s.history.gaps.IsInside(payload.ExpectedOffset) || (len(metadata) > 0 && !s.isUpgraded) {
		return Result{Outcome: OutcomeInvalid, Offset: s.end.offset}
	}
	name := string(encodedName)
	former, exists := s.cursors[name]
	if payload.Command == CommandDeleteCursor {
		if exists {
			delete(s.cursors, name)
			s.cursors = maps.Collect(maps.All(s.cursors)) // A map never shrinks.
			s.cursorTextBytes -= len(name) + len(former.metadata)
			if payload.CountsDeletion && s.isUpgraded {
				s.cursorDeletionCount++
			}
		}
		return Result{Outcome: OutcomeExecuted}
	}
	if !exists && len(s.cursors) >= MaxCursors {
		return Result{Outcome: OutcomeCursorLimit}
	}
	cursor := cursorState{offset: payload.ExpectedOffset, metadata: string(metadata)}
	if payload.SetsRevision {
		cursor.revision = index
		s.producers.recordProducers.isVersion3 = true
	}
	s.setCursor(name, cursor)
	return Result{Outcome: OutcomeExecuted, Offset: payload.ExpectedOffset}
}

func (s *logState) setCursor(name string, cursor cursorState) {
	if s.cursors == nil {
		s.cursors = make(map[string]cursorState)
	}
	former, exists := s.cursors[name]
	if !exists {
		s.cursorTextBytes += len(name)
	}
	s.cursorTextBytes += len(cursor.metadata) - len(former.metadata)
	s.cursors[name] = cursor
}

// executeControl executes the commands that have no result.
func (s *logState) executeControl(term uint64, payload *Payload) {
	switch command := payload.Command; {
	case command == CommandSetProducerQuota:
		s.producers.setQuota(payload.ExpectedOffset, s.logTime)
	case command == CommandExpireKeys:
		s.keyCutoff.firstOffset = max(s.KeyFloor(), min(payload.ExpectedOffset, s.end.offset))
	case command == CommandBeginHistory:
		s.beginHistory(term, payload.Body)
	case !s.isUpgraded:
		s.executeLegacyControl(payload)
	case command == CommandSetSettings:
		s.executeSetSettings(payload.Body)
	case command == CommandSeal:
		s.sealSegment()
	case command == CommandFileKeys:
		s.executeFileKeys(payload)
	case command == CommandRecordUploads:
		s.recordUploads(payload)
	}
	s.expireKeyMarks()
}

// executeLegacyControl executes the commands that exist only before the upgrade entry.
func (s *logState) executeLegacyControl(payload *Payload) {
	switch payload.Command {
	case CommandShortenKeys:
		s.shortenKeys(payload.ExpectedOffset)
	case CommandExtendKeys:
		s.extendKeys(payload.ExpectedOffset)
	case CommandInsertMarks:
		s.insertMarks(payload.Body)
	default:
	}
}

// State is the sequencer at the commit index. The zero value is the state of an empty log.
type State struct {
	logState
	keys keyTable
	// pendingKeys follow keys, and wait for RestoreKeys.
	pendingKeys keyQueue
}

// KeyCount returns the number of recent idempotency keys, including those that wait for RestoreKeys.
func (s *State) KeyCount() int { return s.keys.count + s.pendingKeys.count }

// ProducerBytes returns the memory of the producers in this state and in the AppliedState that follows it.
func (s *State) ProducerBytes() int64 { return int64(s.producers.getMemoryBytes()) }

// HasRecordProducers reports whether the log remembers a producer with CountsRecords.
func (s *State) HasRecordProducers() bool { return s.producers.recordProducers.count > 0 }

// CursorBytes returns the memory of the cursors in this state and in the AppliedState that follows it.
func (s *State) CursorBytes() int64 {
	return 2 * int64(len(s.cursors)*cursorOverheadBytes+s.cursorTextBytes)
}

// MayAddProducerState reports whether an append of producer may increase ProducerBytes: the producer is unknown,
// or it has results that it does not acknowledge. A retry of a committed append adds nothing.
func (s *State) MayAddProducerState(producer *Producer) bool {
	if producer.ID == 0 {
		return false
	}
	if producer.CountsRecords {
		return s.producers.recordProducers.findSlot(producer.ID) == 0
	}
	state := s.producers.get(s.producers.findSlot(producer.ID))
	return state == nil || (producer.Epoch == state.epoch &&
		producer.FirstUnacknowledged < state.nextSequence && state.nextSequence <= producer.Sequence)
}

// NeedsBeginIndex reports whether producer is unknown, and cannot start in its present epoch: it may have been
// evicted, or it will not send the epoch's first sequence. A leader may then answer OutcomeProducerExpired without
// an entry, since that outcome claims nothing about other attempts.
func (s *State) NeedsBeginIndex(producer *Producer) bool {
	canStart := !s.producers.mayHaveEvicted(producer) && producer.FirstUnacknowledged <= ids.FirstSequence
	return producer.ID != 0 && !producer.CountsRecords && !canStart && s.producers.findSlot(producer.ID) == 0
}

// ContainsKey reports whether hash is a recent idempotency key.
func (s *State) ContainsKey(hash KeyHash) bool {
	_, found := s.keys.find(hash)
	return found
}

// GetKeyLifetime returns the log time from the last entry to the expiry of the key of payload, or 0 if that is not live.
func (s *State) GetKeyLifetime(payload *Payload) time.Duration {
	key, found := s.findKey(payload)
	if !found {
		return 0
	}
	return s.computeKeyExpiry(key) - s.logTime
}

// Sequence decides the committed client or control entry with the given index, term and data. The caller
// passes every such entry exactly once, in log order.
func (s *State) Sequence(index, term uint64, data []byte) Result {
	var payload Payload
	if payload.Decode(data) != nil {
		return Result{Outcome: OutcomeInvalid}
	}
	s.restoreAllKeys()
	s.recordEntry(index, term)
	s.advanceTime(term, payload.stamp)
	s.keys.expire(&s.logState)
	switch payload.Command {
	case CommandAppend:
		if s.lacksKeySearch(&payload) {
			return Result{Outcome: OutcomeKeyNotSearched}
		}
		owner, result := s.producers.check(&payload, index, s.logTime)
		if result.Outcome == OutcomeNone {
			result = s.decideAppend(&payload)
			s.producers.recordResult(owner, &payload, result, term, s.logTime)
		}
		return result
	case CommandSetCursor, CommandDeleteCursor:
		return s.sequenceCursorCommand(index, &payload)
	case CommandTrim:
		s.executeTrim(&payload, min(payload.ExpectedOffset, s.getTrimLimit()))
		return Result{Outcome: OutcomeTrimmed, Offset: s.firstOffset}
	default:
		s.executeControl(term, &payload)
		s.keys.expire(&s.logState)
		return Result{Outcome: OutcomeExecuted}
	}
}

// decideAppend checks the key before the condition, so that the retry of a conditional append that was
// stored returns its offset.
func (s *State) decideAppend(payload *Payload) Result {
	if payload.RecordCount == 0 || (payload.IsCompressed && !s.isUpgraded) {
		return Result{Outcome: OutcomeInvalid}
	}
	if payload.HasKey() {
		if key, found := s.findKey(payload); found {
			if key.PayloadHash != payload.payloadHash {
				return Result{Outcome: OutcomeKeyConflict, Offset: key.Offset}
			}
			return Result{Outcome: OutcomeDuplicate, Offset: key.Offset}
		}
	}
	if payload.HasExpectedOffset && payload.ExpectedOffset != s.end.offset {
		return Result{Outcome: OutcomeConditionFailed, Offset: s.end.offset}
	}
	result := s.storeRecords(payload)
	if payload.HasKey() {
		key := s.createKey(payload, result.Offset)
		s.keys.insert(&key)
	}
	return result
}
