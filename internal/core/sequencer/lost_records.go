package sequencer

// DropRecordsBefore raises the first offset of a restored state whose backup lacks earlier records. offset is at most NextOffset.
func (s *AppliedState) DropRecordsBefore(offset uint64) {
	s.trimToMark(offset)
	if s.firstOffset < offset {
		s.firstOffset, s.firstBytes = offset, s.estimateTotalBytes(offset)
	}
	s.firstOffset = s.history.gaps.Skip(s.firstOffset)
}
