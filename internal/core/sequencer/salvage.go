package sequencer

import (
	"math"
	"slices"
	"time"
)

// StoredRecords describes the records of a log whose checkpoints are lost.
type StoredRecords struct {
	FirstOffset, NextOffset uint64
	// FirstBytes and TotalBytes are, or estimate, the size of the records before FirstOffset and NextOffset.
	FirstBytes, TotalBytes uint64
	// Timestamp is that of the last record, and LastKey the newest idempotency key, if any; see AddKey.
	Timestamp int64
	LastKey   Key
	// IsUpgraded means that the last frame has version 2. It then supplies LogTime, HistoryNonce and IsSegmentOpen.
	IsUpgraded, IsSegmentOpen bool
	LogTime                   time.Duration
	HistoryNonce              uint64
	// Gaps are those between the offsets of the frames.
	Gaps Gaps
	// Earlier is nil, or the state after some of the records. The result takes over its cursors and what it knows of keys.
	// After a rollback it also covers lost records, and the result limits its offsets to NextOffset.
	Earlier *AppliedState
	// CursorSource, unless it is nil, has the cursors in place of Earlier.
	CursorSource *AppliedState

	// lastLegacyKey is the newest key from before the upgrade entry, and followingKey the one after it.
	lastLegacyKey, followingKey Key
	// minLegacySeconds is the lowest stored expiry that AddKey has seen within a window of lastLegacyKey, and jumpSeconds the
	// sum of the steps of over a second between those expiries. Each step may be a raise of the window, whose extension of the
	// earlier keys was in the WAL. A busy log, whose keys need much memory, has no other steps.
	minLegacySeconds, jumpSeconds uint32
}

// AddKey takes the stored keys, newest first, for as long as it returns true. keyWindow is that of NewSalvagedState.
func (r *StoredRecords) AddKey(key Key, keyWindow time.Duration) (needsEarlierKey bool) {
	if r.LastKey == (Key{}) {
		r.LastKey = key
	}
	if key.HasCreationTime {
		r.followingKey = key
		return time.Duration(key.TimeSeconds)*time.Second > r.LogTime-keyWindow
	}
	if r.lastLegacyKey == (Key{}) {
		r.lastLegacyKey, r.minLegacySeconds = key, key.TimeSeconds
	}
	if key.TimeSeconds <= r.computeExpiredSeconds(keyWindow) {
		return false
	}
	r.jumpSeconds += subtractSaturating(r.minLegacySeconds, key.TimeSeconds+1)
	r.minLegacySeconds = min(r.minLegacySeconds, key.TimeSeconds)
	return true
}

// computeExpiredSeconds returns a key time that had passed at the creation of lastLegacyKey, provided that its window was
// at most keyWindow.
func (r *StoredRecords) computeExpiredSeconds(keyWindow time.Duration) uint32 {
	return subtractSaturating(r.lastLegacyKey.TimeSeconds, roundUpToSeconds(min(keyWindow, MaxDuration))+1)
}

// NewSalvagedState returns a state at index that continues after records, with keys that live for keyWindow. index must
// exceed every former index of the log: all producers that began earlier count as evicted, so that no retry is stored twice.
func NewSalvagedState(records StoredRecords, index uint64, keyWindow time.Duration) *AppliedState {
	state := &AppliedState{logState{
		timestamp: records.Timestamp, firstOffset: records.FirstOffset, firstBytes: min(records.FirstBytes, records.TotalBytes),
		end:       mark{offset: records.NextOffset, bytes: records.TotalBytes},
		producers: producerTable{evictedIndex: index},
	}}
	producers := &state.producers.recordProducers
	// The records have neither the producers' IDs nor their timestamps. The leader's clock is the only evidence.
	lastTime := time.Duration(records.Timestamp)
	producers.evictedID = CreateRecordProducerID(lastTime.Microseconds()+1, 0)
	producers.evictedTimestamp = uint64((lastTime + MaxTimestampLead).Milliseconds())
	earlier := &logState{}
	if records.Earlier != nil {
		earlier = &records.Earlier.logState
	}
	cursors := earlier.cursors
	if records.CursorSource != nil {
		cursors = records.CursorSource.cursors
	}
	for name, cursor := range cursors {
		cursor.offset = min(cursor.offset, records.NextOffset)
		state.setCursor(name, cursor)
	}
	// The cursors' revisions need state version 3.
	producers.isVersion3 = earlier.producers.recordProducers.isVersion3
	if records.IsUpgraded || earlier.isUpgraded {
		state.salvageUpgradedFields(&records, earlier, keyWindow)
	} else {
		state.salvageLegacyKeyTime(&records, earlier, keyWindow)
	}
	state.end.logTime = state.logTime
	return state
}

// salvageUpgradedFields resumes log time at the last frame. The next CommandBeginHistory replaces the settings, and seals
// the open segment.
func (s *logState) salvageUpgradedFields(records *StoredRecords, earlier *logState, keyWindow time.Duration) {
	s.isUpgraded, s.producers.recordProducers.isVersion3 = true, true
	s.producers.recordProducers.future = futureProducers{isEnabled: true, salvagedID: s.producers.recordProducers.evictedID}
	s.logTime = max(records.LogTime, earlier.logTime)
	s.settings = Settings{KeyWindow: keyWindow}.ApplyDefaults()
	gaps := slices.DeleteFunc(records.Gaps.Merge(earlier.history.gaps), func(gap Gap) bool { return gap.End > records.NextOffset })
	s.history = historyState{nonce: records.HistoryNonce, minOffset: earlier.history.minOffset, gaps: gaps}
	s.firstOffset = s.history.gaps.Skip(s.firstOffset)
	if records.IsSegmentOpen {
		s.segment = segmentState{firstOffset: records.NextOffset, sizeBytes: frameHeaderBytes, timestamp: records.Timestamp}
	}
	s.marks = slices.DeleteFunc(slices.Clone(earlier.marks), func(m mark) bool { return m.offset <= s.firstOffset || m.offset > records.NextOffset })
	s.keyCutoff.firstOffset = min(earlier.KeyFloor(), records.NextOffset)
	if earlier.isUpgraded {
		s.minKeySeconds, s.legacyKeys = earlier.computeMinKeySeconds(), earlier.legacyKeys
		s.salvageKeyFiles(earlier)
		return
	}
	// The upgrade entry is lost. The last key before it is no newer than the next, and the others keep their distance.
	creationSeconds := int64(roundUpToSeconds(s.logTime))
	if records.followingKey.HasCreationTime {
		creationSeconds = int64(records.followingKey.TimeSeconds)
	}
	s.minKeySeconds = math.MinInt64
	s.legacyKeys = legacyKeyConversion{
		expiredSeconds: max(uint32(earlier.getKeyTime()/time.Second), records.computeExpiredSeconds(keyWindow)),
		shiftSeconds:   creationSeconds - int64(records.lastLegacyKey.TimeSeconds) + int64(records.jumpSeconds),
		maxSeconds:     creationSeconds,
	}
}

// salvageLegacyKeyTime resumes key time no later than the creation of the newest key, provided that its window was at
// most keyWindow.
func (s *logState) salvageLegacyKeyTime(records *StoredRecords, earlier *logState, keyWindow time.Duration) {
	expiry := records.LastKey.TimeSeconds
	keyTime := (time.Duration(expiry) - time.Duration(roundUpToSeconds(min(keyWindow, MaxDuration))+1)) * time.Second
	var pauseTime time.Duration
	if earlier.keyExtension.delaySeconds > 0 {
		// The extension may have given the newest key more than keyWindow.
		keyTime = min(keyTime, earlier.getDelayedTime())
		pauseTime = min(earlier.getKeyTime(), time.Duration(expiry)*time.Second)
	}
	if records.jumpSeconds > 0 {
		pauseTime = max(pauseTime, keyTime)
		keyTime -= time.Duration(records.jumpSeconds) * time.Second
	}
	s.logTime, s.lastKeyExpiry = max(keyTime, pauseTime), expiry
	if expiry > 0 && keyTime < s.logTime {
		// An earlier key time would be negative or revive expired keys, so it pauses instead.
		s.keyExtension = keyExtension{pauseTime: pauseTime, delaySeconds: roundUpToSeconds(s.logTime - keyTime)}
		s.lastKeyExpiry = s.convertToLogSeconds(expiry)
		s.producers.recordProducers.isVersion3 = true
	}
}
