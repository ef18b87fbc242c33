package sim

import "time"

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || (e.time == other.time && e.sequence < other.sequence)
}

// scheduler is the simulated clock: a binary heap of events, which run in order of time, then of creation.
type scheduler struct {
	now      time.Duration
	sequence uint64
	events   []event
}

func (s *scheduler) schedule(delay time.Duration, run func()) {
	s.sequence++
	s.events = append(s.events, event{s.now + max(delay, 0), s.sequence, run})
	for child := len(s.events) - 1; child > 0; {
		parent := (child - 1) / 2
		if !s.events[child].isBefore(&s.events[parent]) {
			break
		}
		s.events[child], s.events[parent] = s.events[parent], s.events[child]
		child = parent
	}
}

// runNext runs the earliest event. It returns false if there is none at or before limit.
func (s *scheduler) runNext(limit time.Duration) bool {
	if len(s.events) == 0 || s.events[0].time > limit {
		return false
	}
	next := s.events[0]
	last := len(s.events) - 1
	s.events[0], s.events = s.events[last], s.events[:last]
	for parent, child := 0, 1; child < last; parent, child = child, 2*child+1 {
		if child+1 < last && s.events[child+1].isBefore(&s.events[child]) {
			child++
		}
		if !s.events[child].isBefore(&s.events[parent]) {
			break
		}
		s.events[child], s.events[parent] = s.events[parent], s.events[child]
	}
	s.now = next.time
	next.run()
	return true
}
