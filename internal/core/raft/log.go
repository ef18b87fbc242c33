package raft

import (
	"fmt"
	"slices"
)

const minRingSlots = 8

// slot holds one entry and the running total of client entries up to and including it.
type slot struct {
	Entry
	total LogSize
}

type indexedConfiguration struct {
	index         uint64
	configuration Configuration
}

// entryLog holds the entries after base in a ring whose length is a power of two.
type entryLog struct {
	ring      []slot
	base      uint64
	baseTerm  uint64
	baseTotal LogSize
	last      uint64
	// configurations[0] is in effect at base; the others belong to entries in the ring. newest is a copy of the last.
	configurations []indexedConfiguration
	newest         indexedConfiguration
	// hasNewConfiguration is cleared by Raft.TakeChangedPeers.
	hasNewConfiguration bool
	// cachedBytes counts the client payloads in memory, none of which is at or below evictedThrough.
	cachedBytes    int64
	evictedThrough uint64
}

func (l *entryLog) reset(snapshot Snapshot) {
	*l = entryLog{
		base: snapshot.Index, baseTerm: snapshot.Term, last: snapshot.Index, evictedThrough: snapshot.Index,
	}
	l.setConfigurations([]indexedConfiguration{{snapshot.Index, snapshot.Configuration}})
}

func (l *entryLog) setConfigurations(configurations []indexedConfiguration) {
	l.configurations = configurations
	l.newest = configurations[len(configurations)-1]
	l.hasNewConfiguration = true
}

// getSlot requires a ring, but not that the log holds index.
func (l *entryLog) getSlot(index uint64) *slot { return &l.ring[index&uint64(len(l.ring)-1)] }

// indexError is the panic value for an index outside the log. Formatting it later keeps entryLog.at inlinable.
type indexError struct{ index, base, last uint64 }

func (e indexError) Error() string {
	return fmt.Sprintf("raft: index=%d is outside the log: base=%d last=%d", e.index, e.base, e.last)
}

func (l *entryLog) at(index uint64) *slot {
	if index <= l.base || index > l.last {
		panic(indexError{index, l.base, l.last})
	}
	return l.getSlot(index)
}

// termAt requires base <= index <= last.
func (l *entryLog) termAt(index uint64) uint64 {
	if index == l.base {
		return l.baseTerm
	}
	return l.at(index).Term
}

func (l *entryLog) lastTerm() uint64 { return l.termAt(l.last) }

func (l *entryLog) lastPosition() Position { return Position{Term: l.lastTerm(), Index: l.last} }

func (l *entryLog) contains(index, term uint64) bool {
	return index >= l.base && index <= l.last && l.termAt(index) == term
}

// totalAt returns the running total at index, clamped to the log.
func (l *entryLog) totalAt(index uint64) LogSize {
	index = min(index, l.last)
	if index <= l.base {
		return l.baseTotal
	}
	return l.getSlot(index).total
}

func (l *entryLog) clientSize(after, through uint64) LogSize {
	return l.totalAt(max(after, through)).Subtract(l.totalAt(after))
}

// findMatchCandidate returns the highest index, at most index, whose term is at most term. A result
// below base means that the log cannot tell.
func (l *entryLog) findMatchCandidate(index, term uint64) uint64 {
	index = min(index, l.last)
	for index > 0 && index >= l.base && l.termAt(index) > term {
		index--
	}
	return index
}

func (l *entryLog) append(entry Entry) {
	if int(l.last-l.base) == len(l.ring) {
		l.resize(max(minRingSlots, 2*len(l.ring)))
	}
	total := l.totalAt(l.last)
	switch entry.Kind {
	case EntryClient:
		total = total.Add(LogSize{int64(entry.Size), 1})
		l.cachedBytes += int64(len(entry.Data))
	case EntryConfig:
		configuration, _, err := DecodeConfiguration(entry.Data)
		if err != nil {
			panic(fmt.Sprintf("raft: unvalidated configuration at index=%d: %v", entry.Index, err))
		}
		l.setConfigurations(append(l.configurations, indexedConfiguration{entry.Index, configuration}))
	}
	l.last++
	*l.at(entry.Index) = slot{entry, total}
}

func (l *entryLog) resize(slotCount int) {
	ring := make([]slot, slotCount)
	for index := l.base + 1; index <= l.last; index++ {
		ring[index&uint64(slotCount-1)] = *l.at(index)
	}
	l.ring = ring
}

func (l *entryLog) clearSlots(after, through uint64) {
	for index := after + 1; index <= through; index++ {
		s := l.at(index)
		if s.Kind == EntryClient {
			l.cachedBytes -= int64(len(s.Data))
		}
		*s = slot{}
	}
}

// truncateAfter drops the entries above index.
func (l *entryLog) truncateAfter(index uint64) {
	if index == l.last {
		return
	}
	l.clearSlots(index, l.last)
	l.last = index
	l.evictedThrough = min(l.evictedThrough, index)
	l.setConfigurations(l.configurations[:l.findConfiguration(index)+1])
}

// compactThrough drops the entries up to and including index.
func (l *entryLog) compactThrough(index uint64) {
	term := l.termAt(index)
	total := l.totalAt(index)
	l.clearSlots(l.base, index)
	l.base = index
	l.baseTerm = term
	l.baseTotal = total
	l.evictedThrough = max(l.evictedThrough, index)
	l.configurations = slices.Delete(l.configurations, 0, l.findConfiguration(index))
	if len(l.ring) > minRingSlots && int(l.last-l.base) < len(l.ring)/4 {
		slotCount := minRingSlots
		for slotCount < 2*int(l.last-l.base) {
			slotCount *= 2
		}
		l.resize(slotCount)
	}
}

func (l *entryLog) evictPayloads(maxIndex uint64, byteCount int64) (freedBytes int64) {
	for freedBytes < byteCount && l.evictedThrough < maxIndex {
		l.evictedThrough++
		if s := l.at(l.evictedThrough); s.Kind == EntryClient {
			freedBytes += int64(len(s.Data))
			s.Data = nil
		}
	}
	l.cachedBytes -= freedBytes
	return freedBytes
}

// findConfiguration returns the position in configurations of the one in effect at index.
func (l *entryLog) findConfiguration(index uint64) int {
	position := len(l.configurations) - 1
	for position > 0 && l.configurations[position].index > index {
		position--
	}
	return position
}
