package engine

// This file lets a committed trim free a full disk, on which earlier records can be neither applied nor written.

import (
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// stalledTrim is the input of removeTrimmedSegments.
type stalledTrim struct {
	firstOffset, durableIndex uint64
}

// AnnounceTrim reports, without blocking, a committed and locally durable trim to firstOffset that is yet to be submitted.
func (a *applier) AnnounceTrim(id ids.LogID, firstOffset uint64) {
	a.updateLog(id, func(log *appliedLog) { log.committedFirstOffset, log.sourceTrimTerm = firstOffset, 0 })
}

// requestStalledTrim makes the next checkpoint of l call removeTrimmedSegments, unless an earlier one had the same input.
// It requires logTable.mutex.
func (l *appliedLog) requestStalledTrim() {
	l.dropStaleSourceTrim()
	requested := stalledTrim{firstOffset: l.committedFirstOffset, durableIndex: l.durableIndex}
	if requested.firstOffset > 0 && requested != l.stalledTrim {
		l.stalledTrim = requested
		l.needsStalledTrim = true
		l.needsCheckpoint = true
	}
}

// takeStalledTrimOffset returns the first offset of a new request, or 0. It requires logTable.mutex.
func (l *appliedLog) takeStalledTrimOffset() uint64 {
	if !l.needsStalledTrim {
		return 0
	}
	l.needsStalledTrim = false
	return l.stalledTrim.firstOffset
}

// removeTrimmedSegments removes the segments below firstOffset that a restart from the durable checkpoint of log does not
// need. It first writes that checkpoint again with a later start. It runs while log.isCheckpointing is set.
func (c *checkpointer) removeTrimmedSegments(log *appliedLog, firstOffset uint64) error {
	durable, err := c.loadDurableState(log.id)
	if err != nil {
		return err
	}
	primary := log.view.Load().store
	// The later entries are sequenced again after a restart, which needs the keys that were live at the checkpoint.
	keys, err := durable.loadKeys(primary)
	if err != nil {
		c.logRemovalError(log, err)
		return nil
	}
	firstOffset = min(firstOffset, durable.extent.End.Offset)
	if len(keys) > 0 {
		firstOffset = min(firstOffset, keys[0].Offset)
	}
	start := primary.PlanTrim(firstOffset)
	if start.Byte <= durable.extent.Start.Byte {
		return nil
	}
	durable.extent.Start = start
	if err := c.directory.Sync(); err != nil {
		return err
	}
	if _, err := c.rewriteCheckpoint(log.id, log.replica, &durable); err != nil {
		return err
	}
	if log.publishStart(start) {
		c.logRemovalError(log, primary.RemoveBefore(start))
	}
	return nil
}

// publishStart hides the frames before start from readers. It returns false if the log was closed in the middle of a slice.
func (l *appliedLog) publishStart(start store.Position) bool {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	if l.isAhead {
		return false
	}
	l.state.advanceStart(start)
	l.publishView(l.primary, &l.state)
	return true
}
