package sequencer

// This file executes the entries from before a log's upgrade entry exactly as v0.3.0 does, in which a key stores its expiry.

import (
	"cmp"
	"math"
	"time"
)

// keyExtension keeps keys longer after their log's window was raised. Their stored expiries are in key time, which
// follows log time, but pauses for as long as each raise has added to the window.
type keyExtension struct {
	// pauseTime is the key time of the latest pause, and delaySeconds the total length of all pauses.
	pauseTime    time.Duration
	delaySeconds uint32
	// windowSeconds is a window that every live key has at least. It is zero until the first CommandExtendKeys or
	// flagRecordsKeyWindow.
	windowSeconds uint32
}

// getKeyTime returns the time with which the stored expiries of keys are compared. It never decreases, so an
// expired key stays expired.
func (s *logState) getKeyTime() time.Duration {
	return max(s.keyExtension.pauseTime, s.getDelayedTime())
}

// getDelayedTime returns the key time from which the window of a new key counts. It precedes getKeyTime during a pause.
func (s *logState) getDelayedTime() time.Duration {
	return s.logTime - time.Duration(s.keyExtension.delaySeconds)*time.Second
}

// convertToLogSeconds returns the log time at which key time reaches keySeconds, which must be in the future.
func (s *logState) convertToLogSeconds(keySeconds uint32) uint32 {
	return addSaturating(keySeconds, s.keyExtension.delaySeconds)
}

// getEarliestKeyExpiry returns the log time, in seconds, before which no stored expiry of a live key is reached.
func (s *logState) getEarliestKeyExpiry() uint32 {
	return s.convertToLogSeconds(uint32(s.getKeyTime()/time.Second) + 1)
}

// extendKeys executes CommandExtendKeys: it delays the expiry of all live keys by the growth of the window.
func (s *logState) extendKeys(operand uint64) {
	formerSeconds, windowSeconds := uint32(operand>>32), uint32(operand)
	growthSeconds := subtractSaturating(windowSeconds, max(formerSeconds, s.keyExtension.windowSeconds))
	// No key needs to outlive one that is created now.
	limitSeconds := addSaturating(roundUpToSeconds(s.logTime), windowSeconds)
	if cutoff := &s.keyCutoff; cutoff.pendingSeconds != 0 {
		cutoff.pendingSeconds += min(growthSeconds, subtractSaturating(limitSeconds, cutoff.pendingSeconds))
	}
	pauseSeconds := min(growthSeconds, subtractSaturating(limitSeconds, s.getEarliestKeyExpiry()))
	s.lastKeyExpiry = addSaturating(s.lastKeyExpiry, pauseSeconds)
	s.keyExtension = keyExtension{
		pauseTime: s.getKeyTime(), delaySeconds: s.keyExtension.delaySeconds + pauseSeconds, windowSeconds: windowSeconds,
	}
	s.producers.recordProducers.isVersion3 = true
}

// raiseRecordedKeyWindow precedes the creation of the key of payload. The first key with a raised window extends the
// earlier ones. A later CommandExtendKeys would extend that key too, which NewSalvagedState could not tell.
func (s *logState) raiseRecordedKeyWindow(payload *Payload) {
	switch {
	case s.keyExtension.windowSeconds == 0:
		if payload.recordsKeyWindow {
			s.keyExtension.windowSeconds = payload.keyWindowSeconds
			s.producers.recordProducers.isVersion3 = true
		}
	case hasExpired(s.lastKeyExpiry, s.logTime):
		s.keyExtension.windowSeconds = payload.keyWindowSeconds
	case payload.keyWindowSeconds > s.keyExtension.windowSeconds:
		s.extendKeys(uint64(payload.keyWindowSeconds))
	}
}

// RecordKeyWindow makes the keyed append in data state that every live key has at least its window. It needs
// ids.ClusterVersion3.
func RecordKeyWindow(data []byte) { setFlag(data, flagRecordsKeyWindow) }

// CanRecordKeyWindow reports whether the log has neither its upgrade entry, nor a recorded window, nor a live key.
func (s *State) CanRecordKeyWindow() bool {
	return !s.isUpgraded && s.keyExtension.windowSeconds == 0 && s.KeyCount() == 0
}

// keyCutoff ends keys before the expiry that is stored with them, after their log's window was shortened or their
// records were removed.
type keyCutoff struct {
	// firstOffset is the lowest offset that a live key can have.
	firstOffset uint64
	// pendingOffset becomes firstOffset at the log time pendingSeconds. Both are zero if no cutoff is pending.
	pendingOffset  uint64
	pendingSeconds uint32
}

func (c *keyCutoff) advance(logTime time.Duration) {
	if c.pendingSeconds != 0 && hasExpired(c.pendingSeconds, logTime) {
		*c = keyCutoff{firstOffset: max(c.firstOffset, c.pendingOffset)}
	}
}

// hasKeyBeyond reports whether a key outlives one that is created at logTime with a window of windowSeconds.
func (s *logState) hasKeyBeyond(logTime time.Duration, windowSeconds uint64) bool {
	nowSeconds := roundUpToSeconds(logTime)
	return s.lastKeyExpiry > nowSeconds && uint64(s.lastKeyExpiry-nowSeconds) > windowSeconds
}

// shortenKeys makes all present keys expire within windowSeconds. It does nothing while an earlier cutoff is
// pending, because replacing that would take the keys out of expiry order.
func (s *logState) shortenKeys(windowSeconds uint64) {
	if windowSeconds == 0 || !s.hasKeyBeyond(s.logTime, windowSeconds) {
		return
	}
	expirySeconds := roundUpToSeconds(s.logTime) + uint32(windowSeconds)
	if s.keyCutoff.pendingSeconds == 0 || expirySeconds <= s.keyCutoff.pendingSeconds {
		s.keyCutoff.pendingOffset = s.end.offset
		s.keyCutoff.pendingSeconds = expirySeconds
		s.lastKeyExpiry = expirySeconds
		// A pause of key time ends with the keys that it has extended.
		s.keyExtension.delaySeconds -= subtractSaturating(s.getEarliestKeyExpiry(), expirySeconds)
		s.keyExtension.windowSeconds = min(s.keyExtension.windowSeconds, uint32(windowSeconds))
	}
}

// assignLegacyExpiry returns the stored expiry of the key of payload.
func (s *logState) assignLegacyExpiry(payload *Payload) uint32 {
	s.raiseRecordedKeyWindow(payload)
	s.lastKeyExpiry = max(s.lastKeyExpiry, roundUpToSeconds(s.logTime)+max(payload.keyWindowSeconds, 1), s.getEarliestKeyExpiry())
	s.keyExtension.windowSeconds = min(s.keyExtension.windowSeconds, payload.keyWindowSeconds)
	return s.lastKeyExpiry - s.keyExtension.delaySeconds
}

// computeLegacyExpirySeconds returns the log time at which the live key expires.
func (s *logState) computeLegacyExpirySeconds(key *Key) uint32 {
	expirySeconds := s.convertToLogSeconds(key.TimeSeconds)
	if key.Offset < s.keyCutoff.pendingOffset {
		return min(expirySeconds, s.keyCutoff.pendingSeconds)
	}
	return expirySeconds
}

// legacyKeyConversion gives creation times to the keys from before a log's upgrade entry, which store their expiry.
type legacyKeyConversion struct {
	// expiredSeconds is the highest stored expiry that had passed at the upgrade entry.
	expiredSeconds uint32
	// A creation time is the stored expiry plus shiftSeconds, but at most maxSeconds.
	shiftSeconds, maxSeconds int64
}

func (c *legacyKeyConversion) estimateCreationSeconds(expirySeconds uint32) int64 {
	return min(int64(expirySeconds)+c.shiftSeconds, c.maxSeconds)
}

// MayHaveLegacyKeys reports whether the log is upgraded, and a key from before that may be live.
func (s *logState) MayHaveLegacyKeys() bool {
	return s.isUpgraded && s.legacyKeys.expiredSeconds < math.MaxUint32 && s.legacyKeys.maxSeconds >= s.computeMinKeySeconds()
}

// convertLegacyKeys is the part of the upgrade entry that concerns keys. With an unchanged window, each live key keeps its
// expiry. If the keys had a shorter window than that of settings, they gain the difference.
func (s *logState) convertLegacyKeys(settings Settings) {
	windowSeconds := roundUpToSeconds(settings.KeyWindow)
	formerSeconds := cmp.Or(s.keyExtension.windowSeconds, windowSeconds)
	if s.keyExtension.windowSeconds == 0 && settings.Revision != (Revision{}) {
		// The window may have been raised. The newest key is no later than the last append, which bounds its window.
		formerSeconds = subtractSaturating(s.lastKeyExpiry, roundUpToSeconds(s.end.logTime))
	}
	formerSeconds = min(formerSeconds, windowSeconds)
	s.legacyKeys = legacyKeyConversion{
		expiredSeconds: uint32(s.getKeyTime() / time.Second),
		shiftSeconds:   int64(s.keyExtension.delaySeconds) - int64(formerSeconds),
		maxSeconds:     int64(roundUpToSeconds(s.logTime)),
	}
	if s.lastKeyExpiry == 0 {
		s.legacyKeys.expiredSeconds = math.MaxUint32 // The log has never had a key.
	}
	if s.keyCutoff.pendingSeconds != 0 {
		// The stored expiries are out of order at the cutoff, so all keys count as new.
		s.legacyKeys.shiftSeconds = s.legacyKeys.maxSeconds
	}
	s.minKeySeconds = int64(s.logTime/time.Second) - int64(windowSeconds) + 1
	s.lastKeyExpiry, s.keyExtension, s.keyCutoff = 0, keyExtension{}, keyCutoff{firstOffset: s.KeyFloor()}
}

func addSaturating(a, b uint32) uint32 { return a + min(b, math.MaxUint32-a) }

func subtractSaturating(a, b uint32) uint32 { return a - min(a, b) }
