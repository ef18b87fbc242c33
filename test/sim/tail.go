package sim

import (
	"bytes"
	"slices"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
)

// checkTail compares the unapplied records that a read or a key lookup would get with the history.
func (h *host) checkTail() {
	position := h.replica.Position()
	fromOffset := position.AppliedOffset + h.random.Uint64N(position.NextOffset-position.AppliedOffset+1)
	key := h.drawRecordKey()
	candidates := listIndexes(h.replica.TailByKey(key, position.NextOffset, int(position.Index)))
	var expected []uint64
	for _, entry := range h.log.committed[:position.Index+1] {
		if entry.result.RecordCount == 0 || entry.result.Offset+uint64(entry.result.RecordCount) <= fromOffset {
			continue
		}
		expected = append(expected, entry.Index)
		if bytes.Equal(h.findRequest(entry.Data).key, key) && !slices.Contains(candidates, entry.Index) {
			h.failf("P2: replica=%v omits index=%d from the lookup of key=%q", h.member.id, entry.Index, key)
		}
	}
	actual := listIndexes(h.replica.Tail(nil, fromOffset, int(h.limits.NodeBacklog.Bytes)))
	if !slices.Equal(actual, expected) {
		h.failf("P2: replica=%v has indexes=%v from offset=%d, expected %v", h.member.id, actual, fromOffset, expected)
	}
}

func listIndexes(entries []checkpoint.CommittedEntry) (indexes []uint64) {
	for i := range entries {
		indexes = append(indexes, entries[i].Index)
	}
	return indexes
}
