package sequencer

import "time"

// StoredRecords describes the records of a log whose checkpoints are lost.
type StoredRecords struct {
	FirstOffset, NextOffset uint64
	// FirstBytes and TotalBytes estimate the size of the records before FirstOffset and NextOffset.
	FirstBytes, TotalBytes uint64
	// Timestamp is that of the last record, and LastKey the newest idempotency key, if any.
	Timestamp int64
	LastKey   Key
	// MayHaveRecordProducers means that producers with CountsRecords may have appended. It needs state version 2.
	MayHaveRecordProducers bool
	// MayHaveKeyExtension means that a CommandExtendKeys may have been executed. It needs state version 3.
	MayHaveKeyExtension bool
	// Earlier is nil, or the state after some of the records. The result takes over its cursors and its key extension.
	Earlier *AppliedState
}

// NewSalvagedState returns a state at index that continues after records. index must exceed
// every former index of the log: all producers that began earlier count as evicted, so that no retry is stored twice.
// Key time resumes no later than the creation of the newest key, provided that its window was at most keyWindow.
func NewSalvagedState(records StoredRecords, index uint64, keyWindow time.Duration) *AppliedState {
	expiry := records.LastKey.ExpirySeconds
	keyTime := (time.Duration(expiry) - time.Duration(roundUpToSeconds(min(keyWindow, MaxDuration))+1)) * time.Second
	var pauseTime time.Duration
	if earlier := records.Earlier; earlier != nil && earlier.keyExtension.delaySeconds > 0 {
		// The extension may have given the newest key more than keyWindow.
		keyTime = min(keyTime, earlier.getDelayedTime())
		pauseTime = min(earlier.getKeyTime(), time.Duration(expiry)*time.Second)
	}
	logTime := max(keyTime, pauseTime)
	producers := producerTable{evictedIndex: index}
	if records.MayHaveRecordProducers {
		// The records have neither the producers' IDs nor their timestamps. The leader's clock is the only evidence.
		lastTime := time.Duration(records.Timestamp)
		producers.recordProducers.evictedID = CreateRecordProducerID(lastTime.Microseconds()+1, 0)
		producers.recordProducers.evictedTimestamp = uint64((lastTime + MaxTimestampLead).Milliseconds())
	}
	state := &AppliedState{logState{
		logTime: logTime, timestamp: records.Timestamp, lastKeyExpiry: expiry,
		firstOffset: records.FirstOffset, firstBytes: records.FirstBytes,
		end:       mark{offset: records.NextOffset, bytes: records.TotalBytes, logTime: logTime},
		producers: producers,
	}}
	if earlier := records.Earlier; earlier != nil {
		state.cursors, state.cursorNameBytes = earlier.cursors, earlier.cursorNameBytes
		// Only state version 3 encodes the cursors' revisions.
		state.producers.recordProducers.isVersion3 = earlier.producers.recordProducers.isVersion3
	}
	if records.MayHaveKeyExtension && expiry > 0 && keyTime < logTime {
		// An earlier key time would be negative or revive expired keys, so it pauses instead.
		state.keyExtension = keyExtension{pauseTime: pauseTime, delaySeconds: roundUpToSeconds(logTime - keyTime)}
		state.lastKeyExpiry = state.convertToLogSeconds(expiry)
		state.producers.recordProducers.isVersion3 = true
	}
	return state
}
