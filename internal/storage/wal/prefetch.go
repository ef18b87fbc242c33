package wal

import (
	"slices"

	"github.com/saltmarsh/weir/internal/sys/prefetch"
)

// prefetchedLogCount is the number of logs whose cache misses overlap. See journal/batch-periods.md.
const prefetchedLogCount = 32

// prefetchLogs starts to load what apply touches for records, one level for many of them at a time.
func (x *index) prefetchLogs(records []record) {
	for chunk := range slices.Chunk(records, prefetchedLogCount) {
		var logs [prefetchedLogCount]*logIndex
		for i := range chunk {
			logs[i] = x.logs[chunk[i].log]
			prefetch.Object(logs[i])
		}
		for _, log := range logs[:len(chunk)] {
			if log != nil && len(log.spans) > 0 {
				prefetch.Object(&log.spans[0])
				prefetch.Object(&log.spans[len(log.spans)-1])
			}
		}
	}
}
