package sequencer

import "time"

// keyExtension keeps keys beyond the expiry that is stored with them, after their log's window was raised.
type keyExtension struct {
	// The keys that were live at the log time startTime do not expire before endSeconds, which is at most
	// logState.lastKeyExpiry.
	startTime  time.Duration
	endSeconds uint32
	// windowSeconds is a window that every live key has at least. It is zero until the first CommandExtendKeys.
	windowSeconds uint32
}

// getKeyTime returns the log time with which the stored expiries of keys are compared. It never decreases, so an
// expired key stays expired.
func (s *logState) getKeyTime() time.Duration {
	if hasExpired(s.keyExtension.endSeconds, s.logTime) {
		return s.logTime
	}
	return s.keyExtension.startTime
}

// HasKeyWindow reports whether a CommandExtendKeys has ensured that every live key has at least window.
func (s *logState) HasKeyWindow(window time.Duration) bool {
	return s.keyExtension.windowSeconds >= roundUpToSeconds(window)
}

// extendKeys keeps all live keys for at least windowSeconds from now, because a key does not record its creation.
func (s *logState) extendKeys(windowSeconds uint32) {
	endSeconds := max(s.keyExtension.endSeconds, roundUpToSeconds(s.logTime)+windowSeconds)
	s.keyExtension = keyExtension{startTime: s.getKeyTime(), endSeconds: endSeconds, windowSeconds: windowSeconds}
	s.lastKeyExpiry = max(s.lastKeyExpiry, endSeconds)
	if s.keyCutoff.pendingSeconds != 0 {
		s.keyCutoff.pendingSeconds = max(s.keyCutoff.pendingSeconds, endSeconds)
	}
	s.producers.recordProducers.isVersion3 = true
}
