package sequencer

// This file decides which idempotency keys the backup needs in key objects. The frames in the backup have the others.

import "math"

// KeyUpload asks for key objects with the filed keys of the offsets [Start, End) of the history HistoryNonce.
type KeyUpload struct{ HistoryNonce, Start, End uint64 }

// FindFirstUnsavedKeyOffset returns the offset from which key files may have a live key that no key object has, or math.MaxUint64.
func (s *logState) FindFirstUnsavedKeyOffset() uint64 {
	if start := max(s.uploads.KeyOffset, s.KeyFloor()); start < s.keyFiles.recentFloor {
		return start
	}
	return math.MaxUint64
}

// PlanKeyUpload returns the zero value until a segment object or a trim has passed an unsaved key. An object for each key file would
// cost more requests than all other objects.
func (s *logState) PlanKeyUpload() KeyUpload {
	if start := s.FindFirstUnsavedKeyOffset(); start < max(s.uploads.Segment.Offset, s.formerUploads.EndOffset, s.firstOffset) {
		return KeyUpload{HistoryNonce: s.history.nonce, Start: start, End: s.keyFiles.recentFloor}
	}
	return KeyUpload{}
}

// FileRecentKeys makes a restored state rely on key files for all its keys, of which lastKey is the newest. It does nothing before the
// upgrade entry.
func (s *AppliedState) FileRecentKeys(lastKey *Key) {
	if s.isUpgraded && s.IsKeyRecent(lastKey) {
		s.assignKeyFileNonce()
		s.raiseKeyFileEnd(s.end.offset)
		s.raiseRecentKeyFloor()
	}
}
