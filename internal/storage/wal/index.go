package wal

import (
	"slices"
	"sort"
	"sync"

	"github.com/saltmarsh/weir/internal/ids"
)

// location is where a record is stored. The zero value means no record.
type location struct {
	address
	sizeBytes uint32
}

// span says that entries [first, first+count) are in the record at location, which may hold others too.
type span struct {
	first uint64
	location
	count uint32
}

func (s span) end() uint64 { return s.first + uint64(s.count) }

// logIndex locates the live records of one log.
type logIndex struct {
	id      ids.LogID
	replica ids.ReplicaID
	// spans are sorted and disjoint. They have gaps only during recovery, until it reaches the copies of
	// the missing entries.
	spans                 []span
	hardState, checkpoint location
	checkpointIndex       uint64
	releasedIndex         uint64
	// truncationCount invalidates copies that were read before a suffix was discarded.
	truncationCount uint64
	// voteFloor is stored at voteFloorRecord. Both are zero if there is none.
	voteFloor       VoteFloor
	voteFloorRecord location
	// recovered accumulates the result of Open, and is nil afterwards.
	recovered *LogState
}

// findSpan returns the position of the first span that ends after entryIndex.
func (l *logIndex) findSpan(entryIndex uint64) int {
	return sort.Search(len(l.spans), func(i int) bool { return l.spans[i].end() > entryIndex })
}

// endIndex returns the index after the last entry, or 0 if there is none.
func (l *logIndex) endIndex() uint64 {
	if len(l.spans) == 0 {
		return 0
	}
	return l.spans[len(l.spans)-1].end()
}

// index locates every live, durable record and counts the live bytes of each segment. The same method, apply,
// maintains it at run time and rebuilds it in recovery. Every method requires mutex.
type index struct {
	mutex  sync.Mutex
	logs   map[ids.LogID]*logIndex
	values map[string]location
	// segments have consecutive sequence numbers. The last is the active one.
	segments  []*segment
	liveBytes int64
}

func (x *index) findSegment(sequence uint32) *segment {
	return x.segments[sequence-x.segments[0].sequence]
}

// findOldestLiveSequence returns the first segment that recovery would need now.
func (x *index) findOldestLiveSequence() uint32 {
	i := 0
	for i < len(x.segments)-1 && x.segments[i].liveBytes == 0 {
		i++
	}
	return x.segments[i].sequence
}

// countLive adds (sign 1) or subtracts (sign -1) a record from the live bytes.
func (x *index) countLive(record location, sign int64) {
	if record != (location{}) {
		x.findSegment(record.sequence).liveBytes += sign * int64(record.sizeBytes)
		x.liveBytes += sign * int64(record.sizeBytes)
	}
}

func (x *index) countSpans(spans []span, sign int64) {
	for _, s := range spans {
		x.countLive(s.location, sign)
		x.findSegment(s.sequence).spanCount += sign
	}
}

func (x *index) replaceLocation(target *location, replacement location) {
	x.countLive(*target, -1)
	x.countLive(replacement, 1)
	*target = replacement
}

// apply takes a durable record into account. It returns the record's log, or nil if it has none, was
// deleted or the record is ignored.
func (x *index) apply(r *record) *logIndex {
	if r.kind.isValue() {
		x.countLive(x.values[r.key], -1)
		delete(x.values, r.key)
		if r.kind == kindSetValue {
			x.values[r.key] = r.location
			x.countLive(r.location, 1)
		}
		return nil
	}
	log := x.logs[r.log]
	if log != nil && r.replica.Generation() < log.replica.Generation() {
		return nil
	}
	if log != nil && (r.replica != log.replica || r.kind == kindDeleteLog) {
		x.deleteLog(log)
		log = nil
	}
	if r.kind == kindDeleteLog {
		return nil
	}
	if log == nil {
		log = &logIndex{id: r.log, replica: r.replica}
		x.logs[r.log] = log
	}
	switch r.kind {
	case kindEntries:
		x.truncateSuffix(log, r.index)
		fallthrough
	case kindCopiedEntries:
		x.insertSpan(log, span{r.index, r.location, uint32(len(r.entries))})
	case kindHardState:
		x.replaceLocation(&log.hardState, r.location)
	case kindVoteFloor:
		log.voteFloor = r.decodeVoteFloor()
		x.replaceLocation(&log.voteFloorRecord, r.location)
	default:
		if r.kind == kindSnapshotDiscardSuffix {
			x.truncateSuffix(log, 0)
			log.releasedIndex = 0
		} else if r.index < log.checkpointIndex {
			return nil
		}
		x.replaceLocation(&log.checkpoint, r.location)
		log.checkpointIndex = r.index
		if r.kind != kindCheckpoint {
			log.releasedIndex = max(log.releasedIndex, r.index)
		}
	}
	x.maybeEndVoteFloor(log, r)
	x.dropReleasedSpans(log)
	return log
}

func (x *index) deleteLog(log *logIndex) {
	x.truncateSuffix(log, 0)
	x.replaceLocation(&log.hardState, location{})
	x.replaceLocation(&log.checkpoint, location{})
	x.replaceLocation(&log.voteFloorRecord, location{})
	delete(x.logs, log.id)
}

// truncateSuffix discards the entries from entryIndex on.
func (x *index) truncateSuffix(log *logIndex, entryIndex uint64) {
	if entryIndex >= log.endIndex() {
		return
	}
	log.truncationCount++
	i := log.findSpan(entryIndex)
	if s := &log.spans[i]; s.first < entryIndex {
		s.count = uint32(entryIndex - s.first)
		i++
	}
	x.countSpans(log.spans[i:], -1)
	log.spans = log.spans[:i]
}

// insertSpan adds inserted and trims the spans that it overlaps.
func (x *index) insertSpan(log *logIndex, inserted span) {
	replacements := append(make([]span, 0, 3), inserted)
	lo := len(log.spans)
	hi := len(log.spans)
	if inserted.first < log.endIndex() {
		lo = log.findSpan(inserted.first)
		for hi = lo; hi < len(log.spans) && log.spans[hi].first < inserted.end(); {
			hi++
		}
	}
	if lo < hi {
		if left := log.spans[lo]; left.first < inserted.first {
			left.count = uint32(inserted.first - left.first)
			replacements = append(replacements[:0], left, inserted)
		}
		if right := log.spans[hi-1]; right.end() > inserted.end() {
			right.first, right.count = inserted.end(), uint32(right.end()-inserted.end())
			replacements = append(replacements, right)
		}
	}
	x.countSpans(log.spans[lo:hi], -1)
	x.countSpans(replacements, 1)
	log.spans = slices.Replace(log.spans, lo, hi, replacements...)
}

// dropReleasedSpans drops the spans that are both released and covered by the checkpoint.
func (x *index) dropReleasedSpans(log *logIndex) {
	firstNeeded := min(log.releasedIndex, log.checkpointIndex) + 1
	if len(log.spans) == 0 || log.spans[0].end() > firstNeeded {
		return
	}
	count := log.findSpan(firstNeeded)
	x.countSpans(log.spans[:count], -1)
	log.spans = log.spans[count:]
	if len(log.spans) < count {
		// Free the dropped part of the array, which an idle log would keep for ever.
		log.spans = append([]span(nil), log.spans...)
	}
}

// listLogs returns the logs, so that a long scan can hold mutex for one log at a time. It acquires mutex.
func (x *index) listLogs() []*logIndex {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	logs := make([]*logIndex, 0, len(x.logs))
	for _, log := range x.logs {
		logs = append(logs, log)
	}
	return logs
}
