package replica

import "github.com/saltmarsh/weir/internal/sys/prefetch"

// PrefetchDepth is the length of the longest chain of pointers from a Replica to state that an append touches.
const PrefetchDepth = 3

// payloadPrefetchDistance is how many entries ahead of the sequencer the payloads are prefetched.
const payloadPrefetchDistance = 4

// Prefetch starts to load the state that an append touches and that is depth pointers away from the Replica. It
// reads the state at the lower depths, so a host calls it for a batch of replicas at depth 0, then at depth 1, and
// so on below PrefetchDepth. It affects only speed.
func (r *Replica) Prefetch(depth int) {
	switch depth {
	case 0:
		prefetch.Object(r)
	case 1:
		r.core.PrefetchLog(r.apply.appliedIndex)
		r.state.PrefetchProducer()
		r.decisions.prefetchEnds()
		r.proposals.pending.prefetchEnds()
		prefetch.Object(r.cache)
	case 2:
		for distance := range uint64(payloadPrefetchDistance) {
			r.core.PrefetchPayload(r.sequencedIndex + 1 + distance)
		}
	}
}
