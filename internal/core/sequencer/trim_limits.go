package sequencer

// TrimLimits has the offsets that bound a trim which an operator requests.
type TrimLimits struct {
	FirstOffset, NextOffset uint64
	// RecentKeyOffset is that of the oldest record that a recent idempotency key needs, or NextOffset.
	RecentKeyOffset uint64
	// UploadedOffset is the end of what the backup needs no longer, or NextOffset without a backup.
	UploadedOffset uint64
}

// FindTrimLimits uses the fields of policy that concern uploads.
func (s *State) FindTrimLimits(policy Policy) TrimLimits {
	return TrimLimits{
		FirstOffset: s.firstOffset, NextOffset: s.end.offset, RecentKeyOffset: s.getTrimLimit(),
		UploadedOffset: s.limitToUploads(s.end.offset, policy),
	}
}
