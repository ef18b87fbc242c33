package client

import (
	"slices"
	"sync"
)

// maxReturnedOffsets is the number of different offsets of one log name that a client follows at one time.
const maxReturnedOffsets = 16

// returnedOffsets holds the latest offsets that the application has received in order to continue from them.
type returnedOffsets struct {
	mutex sync.Mutex
	// entries is oldest first, and has each offset of a history at most once.
	entries []returnedOffset
}

type returnedOffset struct {
	offset uint64
	readHistory
	// holderCount is how often offset was returned and not passed back. At 0 the entry serves a repeated call.
	holderCount int
}

// add counts one more holder. It ignores offset 0, which is the start of every log.
func (r *returnedOffsets) add(offset uint64, history readHistory) {
	if offset == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	added := returnedOffset{offset: offset, readHistory: history, holderCount: 1}
	if index := r.findIndex(offset, history); index >= 0 {
		added.holderCount += r.entries[index].holderCount
	}
	r.entries = slices.DeleteFunc(r.entries, func(entry returnedOffset) bool {
		return entry.offset == offset && (entry.readHistory == history || entry.holderCount == 0)
	})
	if len(r.entries) == maxReturnedOffsets {
		evicted := max(0, slices.IndexFunc(r.entries, func(entry returnedOffset) bool { return entry.holderCount == 0 }))
		r.entries = slices.Delete(r.entries, evicted, evicted+1)
	}
	r.entries = append(r.entries, added)
}

// release counts one holder less. isVoid means that this holder is told of a deletion or recovery.
func (r *returnedOffsets) release(held returnedOffset, isVoid bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := r.findIndex(held.offset, held.readHistory)
	if index < 0 {
		return
	}
	entry := &r.entries[index]
	entry.holderCount = max(0, entry.holderCount-1)
	if isVoid && entry.holderCount == 0 {
		r.entries = slices.Delete(r.entries, index, index+1)
	}
}

func (r *returnedOffsets) findIndex(offset uint64, history readHistory) int {
	return slices.IndexFunc(r.entries, func(entry returnedOffset) bool {
		return entry.offset == offset && entry.readHistory == history
	})
}

// findEntry returns zero if offset is nil or unknown. If offset has holders in two histories, the later one wins: a
// holder need never continue, so a refusal could stop every pass through the new log at offset.
func (r *returnedOffsets) findEntry(offset *uint64) (found returnedOffset) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range slices.Backward(r.entries) {
		switch {
		case offset == nil || entry.offset != *offset:
		case entry.holderCount > 0:
			return entry
		default:
			found = entry
		}
	}
	return found
}

func (r *returnedOffsets) containsEntry(isMatch func(returnedOffset) bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.entries, isMatch)
}
