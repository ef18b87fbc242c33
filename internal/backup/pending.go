package backup

// This file finds how long a restore would have lacked a part of a log: records, cursors or idempotency keys (H10).

import (
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

// findPendingAge returns the age of the oldest change of log that a restore would not return.
func (s *Service) findPendingAge(local *node.Node, log ids.LogID, state ledLog) (age time.Duration, isPending bool) {
	if s.needsReupload(log) {
		return time.Since(s.pendingTimes.findTime(local, log, state.firstOffset, state.nextOffset)), true
	}
	progress := s.progress.getProgress(log)
	mark := progress.uploads.GetRestorableEnd()
	keyAge := measurePendingChange(&s.pendingTimes.keys, log, state.lacksKeyObjects(), 0)
	stateAge := measurePendingChange(&s.pendingTimes.states, log, progress.settledIndex != state.appliedIndex, mark.Index)
	if offset := max(state.uploadedOffset, mark.Offset); offset < state.nextOffset {
		return max(time.Since(s.pendingTimes.findTime(local, log, offset, state.nextOffset)), keyAge), true
	}
	// Each upload applies an entry too, so only a log that has been unsettled for a round is worth a capture.
	var isChanged bool
	if stateAge > tailInterval {
		c, _ := captureLog(local, log)
		isChanged = c != nil && !progress.isCovered(c, mark) && !progress.isCovered(c, c.committed.GetRestorableEnd())
		if !isChanged {
			s.pendingTimes.states.Delete(log)
		}
	}
	// The change may be younger than stateAge, so it counts only once it has missed a round.
	if measurePendingChange(&s.pendingTimes.changes, log, isChanged, mark.Index) > tailInterval+statusInterval {
		return max(stateAge, keyAge), true
	}
	return keyAge, state.lacksKeyObjects()
}

// pendingChange is when the status has first found a change of a log that follows the checkpoint at uploadedIndex.
type pendingChange struct {
	uploadedIndex uint64
	time          time.Time
}

// measurePendingChange returns for how long all calls for log have had isPending and uploadedIndex.
func measurePendingChange(table *sync.Map, log ids.LogID, isPending bool, uploadedIndex uint64) time.Duration {
	if !isPending {
		table.Delete(log)
		return 0
	}
	if first, found := table.Load(log); found && first.(pendingChange).uploadedIndex == uploadedIndex {
		return time.Since(first.(pendingChange).time)
	}
	table.Store(log, pendingChange{uploadedIndex, time.Now()})
	return 0
}

// pendingTimeCache has the timestamp of the first record of each log that is not uploaded.
type pendingTimeCache struct {
	records sync.Map
	// These have a pendingChange for each log that lacks key objects, that has entries after its upload, and whose state those have changed.
	keys, states, changes sync.Map
}

type pendingRecord struct {
	offset uint64
	time   time.Time
	// The log has ended at endOffset at endTime, which is monotonic. No record from there on is older, whatever its timestamp.
	endOffset uint64
	endTime   time.Time
}

// findTime returns the timestamp of the first record from offset on. For one that it cannot read, which is usually one that is
// not applied yet, it returns the time of the first call.
// nextOffset is the end of the log.
func (c *pendingTimeCache) findTime(local *node.Node, log ids.LogID, offset, nextOffset uint64) time.Time {
	cached, found := c.records.Load(log)
	former, _ := cached.(pendingRecord)
	if found && former.offset == offset {
		return former.time
	}
	pending := pendingRecord{offset: offset, time: time.Now(), endOffset: nextOffset, endTime: time.Now()}
	// The age then grows with the monotonic clock, whatever steps the wall clock makes.
	if timestamp, found := local.FindTimestamp(log, offset); found {
		pending.time = pending.time.Add(-max(time.Duration(local.ReadWallClock()-timestamp), 0))
	}
	earliestTime := former.endTime
	if found && offset < former.endOffset {
		earliestTime, pending.endOffset, pending.endTime = former.time, former.endOffset, former.endTime
	}
	if pending.time.Before(earliestTime) {
		pending.time = earliestTime
	}
	c.records.Store(log, pending)
	return pending.time
}

func (c *pendingTimeCache) keepOnly(led map[ids.LogID]ledLog) {
	for _, table := range []*sync.Map{&c.records, &c.keys, &c.states, &c.changes} {
		for log := range table.Range {
			if led[log.(ids.LogID)] == (ledLog{}) {
				table.Delete(log)
			}
		}
	}
}
