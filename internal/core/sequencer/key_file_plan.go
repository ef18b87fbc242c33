package sequencer

// This file decides when a leader moves recent idempotency keys to key files. journal/key-files.md explains the constants.

import (
	"sort"
	"time"
)

const (
	// maxKeysPerFile bounds the keys that an event loop copies at once.
	maxKeysPerFile = 1 << 17
	// A quiet log files its keys after maxUnfiledKeyAge, unless they are fewer than minAgedKeyCount and hold back less than
	// minTrimmedSegmentBytes. A disk that is completely full can write no key file, so a lowered retention frees only what precedes them.
	maxUnfiledKeyAge = 2 * time.Minute
	minAgedKeyCount  = 32
)

// findKeyPosition returns the position in s.keys of the first live key from offset on.
func (s *State) findKeyPosition(offset uint64) int {
	table := &s.keys
	return table.expiredCount + sort.Search(table.count, func(index int) bool {
		return table.getByPosition(table.expiredCount+index).decode().Offset >= offset
	})
}

// ListKeysToFile returns a copy of the keys from RecentKeyFloor to KeyFileEnd, in offset order. IsRestoringKeys must be false.
func (s *State) ListKeysToFile() []Key {
	end := s.findKeyPosition(s.KeyFileEnd())
	keys := make([]Key, 0, end-s.keys.expiredCount)
	for position := s.keys.expiredCount; position < end; position++ {
		keys = append(keys, s.keys.getByPosition(position).decode())
	}
	return keys
}

// CountUnfiledKeys returns the number of keys from KeyFileEnd on.
func (s *State) CountUnfiledKeys() int { return s.keys.getLength() - s.findKeyPosition(s.KeyFileEnd()) }

// FindNextKeyFileEnd returns the KeyFileEnd of the next key file.
func (s *State) FindNextKeyFileEnd() uint64 {
	if position := s.findKeyPosition(s.KeyFileEnd()) + maxKeysPerFile; position < s.keys.getLength() {
		return s.keys.getByPosition(position).decode().Offset
	}
	return s.end.offset
}

// IsKeyFileDue reports whether the keys from KeyFileEnd on need a file, whatever the free memory: they are old, or they would hold
// records against retention, or make a restart or a snapshot read more than a segment. firstStoredOffset is that of Policy.
func (s *State) IsKeyFileDue(firstStoredOffset uint64) bool {
	position := s.findKeyPosition(s.KeyFileEnd())
	if position == s.keys.getLength() {
		return false
	}
	limitBytes := s.settings.SegmentBytes
	if maxBytes := s.settings.Retention.MaxBytes; maxBytes > 0 {
		limitBytes = min(limitBytes, maxBytes/2)
	}
	if s.end.bytes-s.keyFiles.firstKeyBytes >= limitBytes || s.keys.getByPosition(position).decode().Offset < firstStoredOffset {
		return true
	}
	dueTime, isPlanned := s.findKeyFileTime(position)
	return isPlanned && s.logTime >= dueTime
}

// findKeyFileTime returns the log time at which the keys from position on need a file for their age, unless the first expires earlier.
func (s *State) findKeyFileTime(position int) (dueTime time.Duration, isPlanned bool) {
	age := s.settings.KeyWindow
	if s.keys.getLength()-position >= minAgedKeyCount || s.end.bytes-s.keyFiles.firstKeyBytes >= minTrimmedSegmentBytes {
		age = min(age, maxUnfiledKeyAge)
	}
	if maxAge := s.settings.Retention.MaxAge; maxAge > 0 && maxAge < s.settings.KeyWindow {
		age = min(age, maxAge/2)
	}
	key := s.keys.getByPosition(position).decode()
	return time.Duration(s.getCreationSeconds(&key))*time.Second + age, age < s.settings.KeyWindow
}

// planKeyFiles advances the log time of an idle log to when its keys need a file, and to when its key files expire.
func (p *maintenancePlanner) planKeyFiles() {
	if marks := p.keyFiles.marks; len(marks) > 0 {
		p.scheduleEntry(p.computeKeyExpiry(Key{TimeSeconds: uint32(marks[0].creationSeconds), HasCreationTime: true}))
	}
	if position := p.findKeyPosition(p.KeyFileEnd()); p.isUpgraded && position < p.keys.getLength() {
		if dueTime, isPlanned := p.findKeyFileTime(position); isPlanned && dueTime > p.logTime {
			p.scheduleEntry(dueTime)
		}
	}
}
