package sequencer

// DropRecordsBefore raises the first offset of a restored state whose backup lacks earlier records. offset is at most NextOffset.
func (s *AppliedState) DropRecordsBefore(offset uint64) {
	s.trimToMark(offset)
	if s.firstOffset < offset {
		s.firstOffset, s.firstBytes = offset, s.estimateTotalBytes(offset)
	}
	s.firstOffset = s.history.gaps.Skip(s.firstOffset)
}

// ExpireKeysBefore ends the idempotency keys of the records that a restored state has lost, so that their repeats are stored again.
func (s *AppliedState) ExpireKeysBefore(offset uint64) {
	s.executeControl(0, &Payload{Command: CommandExpireKeys, Header: Header{ExpectedOffset: offset}})
}
