package sequencer

// sequenceCursorCommand executes a cursor command unless it repeats the sequence number of its producer, if it has one.
func (s *logState) sequenceCursorCommand(index uint64, payload *Payload) Result {
	owner, result := s.producers.check(payload, index, s.logTime)
	if result.Outcome == OutcomeNone {
		result = s.executeCursorCommand(index, payload)
		s.producers.recordResult(owner, payload, result, s.stampTerm, s.logTime)
	}
	return result
}
