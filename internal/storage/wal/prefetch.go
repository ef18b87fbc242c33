package wal

import "github.com/saltmarsh/weir/internal/sys/prefetch"

// maxPrefetchBytes is how much of a payload is prefetched. The CPU continues from there by itself.
const maxPrefetchBytes = 2 << 10

// prefetchPayload starts to load the first entry's payload, which another core wrote.
func (r *record) prefetchPayload() {
	if len(r.entries) > 0 {
		data := r.entries[0].Data
		prefetch.Slice(data[:min(len(data), maxPrefetchBytes)])
	}
}

// prefetchLogs overlaps the cache misses of applying records, most of which belong to different logs.
func (x *index) prefetchLogs(records []record) {
	for i := range records {
		prefetch.Object(x.logs[records[i].log])
	}
	for i := range records {
		if log := x.logs[records[i].log]; log != nil && len(log.spans) > 0 {
			prefetch.Object(&log.spans[0])
			prefetch.Object(&log.spans[len(log.spans)-1])
		}
	}
}
