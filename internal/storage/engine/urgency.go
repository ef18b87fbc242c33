package engine

import (
	"math"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// maxBatchDuration is about the time for which the logs of one sync batch may occupy a saturated disk. An install waits
// for the whole batch that its log is in.
const maxBatchDuration = 250 * time.Millisecond

// SetUrgent reports whether a log has no quorum before this replica has installed a snapshot. The writes and syncs of its
// store then wait neither for the disk scheduler nor for other checkpoints, and neither does its sync batch. It does not block.
func (c *checkpointer) SetUrgent(id ids.LogID, isUrgent bool) {
	c.updateLog(id, func(log *appliedLog) {
		if current := log.view.Load(); current != nil {
			current.store.SetUrgent(isUrgent)
		}
		if isUrgent && !log.isUrgent && log.isInSyncQueue {
			c.syncQueues.remove(log)
			log.isInSyncQueue = false
		}
		if isUrgent && log.batch != nil {
			log.batch.Expedite()
		}
		log.isUrgent = isUrgent
		c.scheduleCheckpoint(log)
	})
}

// setSyncBatch records the batch that log waits for, or nil. It is expedited once any of its logs is urgent.
func (t *logTable) setSyncBatch(log *appliedLog, batch *store.SyncBatch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	log.batch = batch
	if batch != nil && log.isUrgent {
		batch.Expedite()
	}
}

// joinSyncBatch is setSyncBatch for a checkpoint of all stores of log.
func (t *logTable) joinSyncBatch(log *appliedLog, batch *store.SyncBatch) {
	if current := log.view.Load(); current != nil {
		batch.Track(current.store)
	}
	if staged := log.staged.Load(); staged != nil {
		batch.Track(staged)
	}
	t.setSyncBatch(log, batch)
}

// syncForInstall is syncStore for a store of log, which is suspended.
func (t *logTable) syncForInstall(log *appliedLog, target *store.Store) error {
	batch := t.directory.NewSyncBatch()
	defer batch.Release()
	batch.Track(target)
	t.setSyncBatch(log, batch)
	defer t.setSyncBatch(log, nil)
	return t.syncInBatch(batch, target)
}

// selectReplayClass returns the class of the next read of the unapplied entries of log id. They can be a whole backlog
// limit, which must not take a saturated disk from the replicas that quorums need.
func (e *Engine) selectReplayClass(id ids.LogID) iosched.Class {
	class := iosched.WAL
	if e.options.Scheduler.IsSaturated() {
		e.updateLog(id, func(log *appliedLog) {
			if !log.isUrgent {
				class = iosched.Snapshot
			}
		})
	}
	return class
}

func (q *syncQueues) remove(log *appliedLog) {
	for _, queue := range []*logQueue{&q.urgent, &q.large, &q.small} {
		*queue = slices.DeleteFunc(*queue, func(other *appliedLog) bool { return other == log })
	}
}

// canStartUrgentBatch gives urgent logs as many batches again as the others have. It requires c.mutex.
func (c *checkpointer) canStartUrgentBatch() bool {
	return len(c.syncQueues.urgent) > 0 && c.syncCount < 2*c.computeBatchLimit()
}

// computeBatchBytes returns the most that the logs of a sync batch may have to write, unless it has only one.
func (c *checkpointer) computeBatchBytes() int64 {
	if !c.options.Scheduler.IsSaturated() {
		return math.MaxInt64
	}
	return int64(c.options.Scheduler.WALRate() * maxBatchDuration.Seconds())
}

func (l *appliedLog) getBufferedBytes() int64 {
	if current := l.view.Load(); current != nil {
		return current.store.BufferedBytes()
	}
	return 0
}
