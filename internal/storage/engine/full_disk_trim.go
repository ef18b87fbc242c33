package engine

// This file lets a committed trim free a full disk, on which earlier records can be neither applied nor written.

import (
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// stalledTrim is the input of removeTrimmedSegments.
type stalledTrim struct {
	firstOffset, durableIndex uint64
	// isSourceTrim allows a key file.
	isSourceTrim bool
}

// AnnounceTrim reports, without blocking, a committed and locally durable trim to firstOffset that is yet to be submitted.
func (a *applier) AnnounceTrim(id ids.LogID, firstOffset uint64) {
	a.updateLog(id, func(log *appliedLog) { log.committedFirstOffset, log.sourceTrimTerm = firstOffset, 0 })
}

// requestStalledTrim makes the next checkpoint of l call removeTrimmedSegments, unless an earlier one had the same input.
// It requires logTable.mutex.
func (l *appliedLog) requestStalledTrim() {
	l.dropStaleSourceTrim()
	requested := stalledTrim{firstOffset: l.committedFirstOffset, durableIndex: l.durableIndex, isSourceTrim: l.sourceTrimTerm != 0}
	if requested.firstOffset > 0 && requested != l.stalledTrim {
		l.stalledTrim = requested
		l.needsStalledTrim = true
		l.needsCheckpoint = true
	}
}

// takeStalledTrim returns a new request, or the zero value. It requires logTable.mutex.
func (l *appliedLog) takeStalledTrim() stalledTrim {
	if !l.needsStalledTrim {
		return stalledTrim{}
	}
	l.needsStalledTrim = false
	return l.stalledTrim
}

// resetStalledTrim lets requestStalledTrim repeat the last input. It requires logTable.mutex.
func (l *appliedLog) resetStalledTrim() {
	if !l.needsStalledTrim {
		l.stalledTrim = stalledTrim{}
	}
}

// removeTrimmedSegments removes the segments below trim.firstOffset that a restart from the durable checkpoint of log does not
// need. It first writes that checkpoint again with a later start. It runs while log.isCheckpointing is set.
func (c *checkpointer) removeTrimmedSegments(log *appliedLog, trim stalledTrim) error {
	durable, err := c.loadDurableState(log.id)
	if err != nil {
		return err
	}
	primary := log.view.Load().store
	// The later entries are sequenced again after a restart, which needs the keys that were live at the checkpoint.
	keys, err := durable.LoadKeys(primary)
	if err != nil {
		c.logRemovalError(log, err)
		return nil
	}
	firstKeyOffset := durable.Extent.End.Offset
	if len(keys) > 0 {
		firstKeyOffset = keys[0].Offset
	}
	firstOffset := min(trim.firstOffset, durable.Extent.End.Offset)
	if !trim.isSourceTrim {
		firstOffset = min(firstOffset, firstKeyOffset)
	}
	start := apply.PlanTrim(primary, firstOffset, durable.Extent.End)
	if start.Byte > durable.Extent.Start.Byte && start.Offset > firstKeyOffset {
		if err := c.directory.WriteKeyFile(log.id, durable.EncodeKeyFile(keys, start.Offset)); err != nil {
			if !isOutOfResources(err) {
				c.logRemovalError(log, err)
			}
			// The segments before the first key may free the space for the next attempt.
			c.updateLog(log.id, (*appliedLog).resetStalledTrim)
			start = apply.PlanTrim(primary, firstKeyOffset, durable.Extent.End)
		}
	}
	if start.Byte <= durable.Extent.Start.Byte {
		return nil
	}
	durable.Extent.Start, durable.TrimmedOffset = start, start.Offset
	durable.AdvanceFirstKeyOffset(firstKeyOffset)
	if err := c.directory.Sync(); err != nil {
		return err
	}
	if _, err := c.rewriteCheckpoint(log.id, log.replica, &durable); err != nil {
		return err
	}
	if log.publishStart(start, firstKeyOffset) {
		log.maybeCompleteHistory()
		c.logRemovalError(log, primary.RemoveBefore(start))
	}
	return nil
}

// publishStart hides the frames before start, which a committed trim has expired, from readers. No live key is below
// firstKeyOffset. It returns false if the log was closed in the middle of a slice.
func (l *appliedLog) publishStart(start store.Position, firstKeyOffset uint64) bool {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	if l.isAhead {
		return false
	}
	l.state.AdvanceStart(start)
	l.state.TrimmedOffset = max(l.state.TrimmedOffset, start.Offset)
	l.state.AdvanceFirstKeyOffset(firstKeyOffset)
	l.publishView(l.primary, &l.state)
	return true
}
