package sequencer

import "github.com/saltmarsh/weir/internal/sys/prefetch"

// PrefetchProducer starts to load what the next append of the latest producer touches outside the State struct.
func (s *State) PrefetchProducer() {
	prefetch.Object(s.producers.get(s.producers.newest))
	prefetch.Object(s.producers.recordProducers.get(s.producers.recordProducers.newest))
	if !s.isUpgraded && len(s.marks) > 0 {
		prefetch.Object(&s.marks[0])
		prefetch.Object(&s.marks[len(s.marks)-1])
	}
}
