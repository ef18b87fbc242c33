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
	// entries is oldest first, and has each offset of a log at most once.
	entries []returnedOffset
}

type returnedOffset struct {
	offset, logID uint64
	// holderCount is how often offset was returned and not passed back. At 0 the entry serves a repeated call.
	holderCount int
}

// add counts one more holder. It ignores offset 0, which is the start of every log.
func (r *returnedOffsets) add(offset, logID uint64) {
	if offset == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	added := returnedOffset{offset: offset, logID: logID, holderCount: 1}
	if index := r.findIndex(offset, logID); index >= 0 {
		added.holderCount += r.entries[index].holderCount
	}
	r.entries = slices.DeleteFunc(r.entries, func(entry returnedOffset) bool {
		return entry.offset == offset && (entry.logID == logID || entry.holderCount == 0)
	})
	if len(r.entries) == maxReturnedOffsets {
		evicted := max(0, slices.IndexFunc(r.entries, func(entry returnedOffset) bool { return entry.holderCount == 0 }))
		r.entries = slices.Delete(r.entries, evicted, evicted+1)
	}
	r.entries = append(r.entries, added)
}

// release counts one holder less. isDeleted means that this holder is told of the deletion of logID.
func (r *returnedOffsets) release(offset, logID uint64, isDeleted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := r.findIndex(offset, logID)
	if index < 0 {
		return
	}
	entry := &r.entries[index]
	entry.holderCount = max(0, entry.holderCount-1)
	if isDeleted && entry.holderCount == 0 {
		r.entries = slices.Delete(r.entries, index, index+1)
	}
}

func (r *returnedOffsets) findIndex(offset, logID uint64) int {
	return slices.IndexFunc(r.entries, func(entry returnedOffset) bool {
		return entry.offset == offset && entry.logID == logID
	})
}

// findLogID returns 0 if offset is nil or unknown. If offset has holders in two logs, the later one wins: a holder need
// never continue, so a refusal could stop every pass through the new log at offset.
func (r *returnedOffsets) findLogID(offset *uint64) (logID uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range slices.Backward(r.entries) {
		switch {
		case offset == nil || entry.offset != *offset:
		case entry.holderCount > 0:
			return entry.logID
		default:
			logID = entry.logID
		}
	}
	return logID
}

func (r *returnedOffsets) hasOffset(offset, logID uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.findIndex(offset, logID) >= 0
}

func (r *returnedOffsets) hasHolder(logID uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.entries, func(entry returnedOffset) bool {
		return entry.logID == logID && entry.holderCount > 0
	})
}
