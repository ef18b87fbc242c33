package sequencer

import "time"

// FindExpiredOffset returns the offset up to which a retention of maxAge trims the log, once no live idempotency key
// holds those records back. term and now are as for PlanMaintenance.
func (s *State) FindExpiredOffset(maxAge time.Duration, term uint64, now time.Duration) uint64 {
	cutoff := s.computeCurrentTime(term, now) - maxAge
	if s.end.logTime <= cutoff {
		return s.end.offset
	}
	offset := s.firstOffset
	for _, candidate := range s.marks {
		if candidate.logTime <= cutoff {
			offset = candidate.offset
		}
	}
	return offset
}

// computeCurrentTime returns the log time of an entry that the leader of term would stamp at now.
func (s *State) computeCurrentTime(term uint64, now time.Duration) time.Duration {
	if term != s.stampTerm {
		return s.logTime
	}
	return s.logTime + max(now-s.stamp, 0)
}
