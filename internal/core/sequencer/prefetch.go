package sequencer

import "github.com/saltmarsh/weir/internal/sys/prefetch"

// PrefetchProducer starts to load what the next append of the latest producer touches outside the State struct.
func (s *State) PrefetchProducer() {
	prefetch.Object(s.producers.newest)
	if len(s.marks) > 0 {
		prefetch.Object(&s.marks[0])
		prefetch.Object(&s.marks[len(s.marks)-1])
	}
}

// PrefetchResults starts to load the latest producer's newest results. It follows PrefetchProducer.
func (s *State) PrefetchResults() {
	if p := s.producers.newest; p != nil && len(p.runs) > 0 {
		prefetch.Object(&p.runs[len(p.runs)-1])
	}
}
