package raft

import "github.com/saltmarsh/weir/internal/sys/prefetch"

const (
	// payloadHeaderBytes is how much of a payload PrefetchPayload loads.
	payloadHeaderBytes = 64
	// maxPrefetchedEntries limits the uncommitted entries whose slots PrefetchLog loads.
	maxPrefetchedEntries = 4
)

// PrefetchLog starts to load what the next append touches outside the Raft struct, and the log's slot at index.
func (r *Raft) PrefetchLog(index uint64) {
	prefetch.Slice(r.leading.followers)
	prefetch.Slice(r.writes.pending[:min(cap(r.writes.pending), len(r.writes.pending)+1)])
	prefetch.Slice(r.configuration().Voters)
	if len(r.log.ring) > 0 {
		prefetch.Object(r.log.getSlot(index))
		first := min(r.commit, r.writes.durable)
		for index := first; index <= min(r.log.last, first+maxPrefetchedEntries); index++ {
			prefetch.Object(r.log.getSlot(index))
		}
		prefetch.Object(r.log.getSlot(r.log.last + 1))
	}
}

// PrefetchPayload starts to load the beginning of the payload at index, if the log has one.
func (r *Raft) PrefetchPayload(index uint64) {
	if index > r.log.base && index <= r.log.last {
		data := r.log.at(index).Data
		prefetch.Slice(data[:min(len(data), payloadHeaderBytes)])
	}
}
