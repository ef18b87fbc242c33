package engine

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

const (
	// largeCheckpointBytes separates the logs that need credit back soon from those that only hold old WAL.
	largeCheckpointBytes = 512 << 10
	// entryOverheadBytes makes many small entries count as a large checkpoint too.
	entryOverheadBytes = 64
	// commitInterval is the shortest time between two batches of checkpoint records.
	commitInterval = 5 * time.Millisecond
	// checkpointRetryInterval is the wait after a checkpoint that found the disk full.
	checkpointRetryInterval = 500 * time.Millisecond
	// maxBatchLogs is the most logs that share one sync. It bounds the burst of metadata writes.
	maxBatchLogs = 64
	// Requests gather into a batch for gatherDelayPerLog times the number of logs, up to maxGatherDelay. A large
	// checkpoint waits for only one of the gatherStepCount steps.
	gatherDelayPerLog = 100 * time.Microsecond
	maxGatherDelay    = 100 * time.Millisecond
	gatherStepCount   = 16
	// maxSharedBatches bounds the running batches that share a sync. With more, a busy log would wait for a whole
	// round of quiet ones.
	maxSharedBatches = 8
	// On a fast disk, such a batch first waits up to batchStagger for the end of the previous one. A burst of batches
	// would delay the group commits; see journal/speed-regressions.md.
	batchStagger = 50 * time.Millisecond
)

// syncQueues alternates between two queues, so that a busy log's checkpoint does not wait behind those of
// thousands of quiet logs, and neither kind starves.
type syncQueues struct {
	large, small logQueue
	// wasSmall means that the last log came from small.
	wasSmall bool
	// urgent logs have batches of their own; see SetUrgent.
	urgent logQueue
}

// selectQueue returns the queue of the next log, which is empty if there is none.
func (q *syncQueues) selectQueue(isUrgent bool) *logQueue {
	if isUrgent {
		return &q.urgent
	}
	if len(q.small) > 0 && (!q.wasSmall || len(q.large) == 0) {
		return &q.small
	}
	return &q.large
}

// checkpointJob is one log's checkpoint on its way through a sync batch and the committer.
type checkpointJob struct {
	log           *appliedLog
	durableIndex  uint64
	importedBytes uint64
	hasPriority   bool
	// stalledTrim is zero, or the argument of removeTrimmedSegments.
	stalledTrim stalledTrim

	primary *store.Store
	index   uint64
	start   store.Position
	end     store.Position
	// firstOffset is the log's, and precedes start after an eviction.
	firstOffset uint64
	// checkpoint is nil if the WAL has a checkpoint of index already.
	checkpoint *checkpoint.Checkpoint
	// isKeyFileObsolete means that the log has a key file that checkpoint does not need.
	isKeyFileObsolete bool
}

// checkpointer syncs the stores in batches, and then records their checkpoints in the WAL.
type checkpointer struct {
	*logTable
	// syncQueues holds the logs that await a sync batch, and synced those that await the committer.
	syncQueues syncQueues
	synced     []*checkpointJob
	// batchTime is when the last batch of checkpoints began, and syncCount the number of batches in progress.
	batchTime              time.Time
	syncCount              int
	syncReady, commitReady sync.Cond
}

// RequestCheckpoint schedules a checkpoint of the applied index without blocking. Listener.OnCheckpoint
// always follows, once for any number of requests that are made before the checkpoint begins.
func (c *checkpointer) RequestCheckpoint(id ids.LogID) {
	c.updateLog(id, func(log *appliedLog) {
		log.needsCheckpoint = true
		c.scheduleCheckpoint(log)
	})
}

// RequestPriorityCheckpoint is RequestCheckpoint for a log that needs its credit back soon. The checkpoint is
// scheduled like a large one, whatever its size, and its sync does not wait for the disk scheduler.
func (c *checkpointer) RequestPriorityCheckpoint(id ids.LogID) {
	c.updateLog(id, func(log *appliedLog) {
		log.needsCheckpoint = true
		log.hasPriority = true
		c.scheduleCheckpoint(log)
	})
}

func (l *appliedLog) canCheckpoint() bool {
	return l.needsCheckpoint && !l.isSuspended && !l.isCheckpointing && !l.isDeleted
}

// scheduleCheckpoint requires c.mutex.
func (c *checkpointer) scheduleCheckpoint(log *appliedLog) {
	if log.isInSyncQueue || !log.canCheckpoint() {
		return
	}
	log.isInSyncQueue = true
	switch {
	case log.isUrgent:
		c.syncQueues.urgent.push(log)
	case log.hasPriority || log.dirtyBytes+log.importedBytes-log.syncedImportBytes >= largeCheckpointBytes:
		c.syncQueues.large.push(log)
	default:
		c.syncQueues.small.push(log)
	}
	c.syncReady.Signal()
}

func (c *checkpointer) computeBatchLimit() int {
	if c.directory.CanShareSync() {
		return maxSharedBatches
	}
	return maxConcurrentFsyncs
}

// gatherRequests waits until another batch may run, and is worth its sync or due. It requires c.mutex.
func (c *checkpointer) gatherRequests() {
	queues := &c.syncQueues
	for (len(queues.small)+len(queues.large) == 0 || c.syncCount >= c.computeBatchLimit()) && !c.isStopped &&
		!c.canStartUrgentBatch() {
		c.syncReady.Wait()
	}
	for !c.isStopped && c.directory.CanShareSync() && len(queues.small)+len(queues.large) < maxBatchLogs &&
		len(queues.urgent) == 0 {
		delay := min(time.Duration(len(c.logs))*gatherDelayPerLog, maxGatherDelay)
		step := delay / gatherStepCount
		if len(queues.large) > 0 {
			delay = step
		}
		remaining := delay - time.Since(c.batchTime)
		if remaining <= 0 {
			return
		}
		c.mutex.Unlock()
		time.Sleep(min(step, remaining))
		c.mutex.Lock()
	}
}

// takeCheckpointJobs waits for work. It returns nil once the engine has stopped.
func (c *checkpointer) takeCheckpointJobs() (jobs []*checkpointJob) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(jobs) == 0 {
		c.gatherRequests()
		if c.isStopped {
			return nil
		}
		maxLogs := 1
		if c.directory.CanShareSync() {
			maxLogs = maxBatchLogs
		}
		isUrgent := len(c.syncQueues.urgent) > 0
		freeBytes := c.computeBatchBytes()
		for len(jobs) < maxLogs {
			queue := c.syncQueues.selectQueue(isUrgent)
			if len(*queue) == 0 || (len(jobs) > 0 && (*queue)[0].getBufferedBytes() > freeBytes) {
				break
			}
			log := queue.pop()
			c.syncQueues.wasSmall = queue == &c.syncQueues.small
			log.isInSyncQueue = false
			if log.canCheckpoint() {
				freeBytes -= log.getBufferedBytes()
				jobs = append(jobs, &checkpointJob{
					log: log, durableIndex: log.durableIndex, importedBytes: log.importedBytes, hasPriority: log.hasPriority,
					stalledTrim: log.takeStalledTrim(),
				})
				log.needsCheckpoint = false
				log.hasPriority = false
				log.isCheckpointing = true
				log.dirtyBytes = 0
			}
		}
	}
	c.batchTime = time.Now()
	c.syncCount++
	return jobs
}

func (c *checkpointer) startSyncBatches() {
	for jobs := c.takeCheckpointJobs(); jobs != nil; jobs = c.takeCheckpointJobs() {
		finished := make(chan struct{})
		c.goroutines.Go(func() {
			defer close(finished)
			if err := c.syncJobs(jobs); err != nil {
				_ = c.fail(fmt.Errorf("checkpoint %d logs: %w", len(jobs), err))
			}
		})
		if c.directory.CanShareSync() && !c.options.Scheduler.IsDiskSlow() {
			select {
			case <-finished:
			case <-time.After(batchStagger):
			}
		}
	}
}

// syncJobs writes and syncs the segments of jobs and hands them to the committer.
func (c *checkpointer) syncJobs(jobs []*checkpointJob) error {
	batch := c.directory.NewSyncBatch()
	defer batch.Release()
	for _, job := range jobs {
		c.joinSyncBatch(job.log, batch)
	}
	synced := jobs[:0]
	for _, job := range jobs {
		if job.hasPriority {
			batch.PrioritizeSyncs()
		}
		if job.stalledTrim.firstOffset > 0 {
			if err := c.removeTrimmedSegments(job.log, job.stalledTrim); err != nil {
				return err
			}
		}
		if !job.captureState() {
			c.finishCheckpoint(job)
		} else if err := c.addStores(job, batch); isOutOfResources(err) {
			c.retryCheckpoint(job, err)
		} else if err != nil {
			return err
		} else {
			synced = append(synced, job)
		}
	}
	if err := batch.Sync(); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.syncCount--
	c.syncReady.Signal()
	c.synced = append(c.synced, synced...)
	c.commitReady.Signal()
	return nil
}

// retryCheckpoint abandons job, so that its log can be deleted meanwhile, and requests it again later.
func (c *checkpointer) retryCheckpoint(job *checkpointJob, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	job.log.isCheckpointing, job.log.batch = false, nil
	job.log.checkpointErr = cause
	job.log.requestStalledTrim()
	c.logChanged.Broadcast()
	time.AfterFunc(checkpointRetryInterval, func() { c.RequestCheckpoint(job.log.id) })
}

// captureState returns false if the log was closed in the middle of a slice.
func (j *checkpointJob) captureState() bool {
	log := j.log
	log.stateMutex.Lock()
	defer log.stateMutex.Unlock()
	if log.isAhead {
		return false
	}
	j.primary = log.primary
	j.index = log.state.Index
	j.start, j.firstOffset = log.state.Extent.Start, log.state.GetFirstOffset()
	// A scrub can advance the start without an entry.
	if j.index > j.durableIndex || j.start.Byte > j.primary.Extent().Start.Byte {
		j.checkpoint = new(log.state.CreateCheckpoint())
		j.end = log.state.Extent.End
		j.isKeyFileObsolete = j.primary.Directory().HasKeyFile(log.id) && !log.state.NeedsKeyFile()
	}
	return true
}

func (c *checkpointer) addStores(j *checkpointJob, batch *store.SyncBatch) error {
	if j.checkpoint != nil {
		if err := apply.AttachLocalState(j.checkpoint, j.primary, store.Extent{Start: j.start, End: j.end}); err != nil {
			return err
		}
	}
	if staged := j.log.staged.Load(); staged != nil {
		// Import closes a staged store when it replaces it.
		if err := batch.Add(staged); err != nil && !errors.Is(err, store.ErrClosed) {
			return err
		}
	}
	err := batch.Add(j.primary)
	if isOutOfResources(err) && j.checkpoint != nil && j.start == j.end {
		return nil // The checkpoint vouches for no frame, and those that cannot be written go with their segments.
	}
	return err
}

// takeSyncedJobs waits for work. It returns nil once the engine has stopped.
func (c *checkpointer) takeSyncedJobs() (jobs []*checkpointJob) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.synced) == 0 && !c.isStopped {
		c.commitReady.Wait()
	}
	if !c.isStopped {
		jobs = c.synced
		c.synced = nil
	}
	return jobs
}

func (c *checkpointer) runCommitter() {
	for jobs := c.takeSyncedJobs(); jobs != nil; jobs = c.takeSyncedJobs() {
		if err := c.commitCheckpoints(jobs); err != nil {
			_ = c.fail(fmt.Errorf("commit %d checkpoints: %w", len(jobs), err))
			return
		}
		for _, job := range jobs {
			job.log.reportCheckpoint(job.index)
			if job.primary.Extent().Start == job.start && job.log.staged.Load() == nil && !job.isKeyFileObsolete {
				c.finishCheckpoint(job)
				continue
			}
			// Unlinking large files is slow, so it must not delay the next batch.
			c.goroutines.Go(func() {
				c.removeObsoleteFiles(job)
				c.finishCheckpoint(job)
			})
		}
		// Paced fsyncs end one at a time. Without a pause, each would get its own directory and WAL fsync.
		time.Sleep(commitInterval)
	}
}

// commitCheckpoints costs at most one directory fsync and one WAL fsync, whatever the number of jobs.
func (c *checkpointer) commitCheckpoints(jobs []*checkpointJob) error {
	if err := c.directory.Sync(); err != nil {
		return err
	}
	batch := wal.NewBatch()
	for _, job := range jobs {
		if job.checkpoint != nil {
			batch.AddCheckpoint(job.log.id, job.log.replica, job.index, checkpoint.Append(nil, job.checkpoint))
		}
	}
	if batch.IsEmpty() {
		return nil
	}
	return c.options.WAL.Write(batch)
}

// rewriteCheckpoint durably replaces the checkpoint from which state was decoded, and returns the new one.
func (t *logTable) rewriteCheckpoint(id ids.LogID, replicaID ids.ReplicaID, state *apply.State) (checkpoint.Checkpoint, error) {
	saved := state.RecreateLocalCheckpoint()
	batch := wal.NewBatch()
	batch.AddCheckpoint(id, replicaID, saved.Index, checkpoint.Append(nil, &saved))
	return saved, t.options.WAL.Write(batch)
}

// removeObsoleteFiles removes trimmed segments, obsolete pieces and key files, and a staged store that apply has overtaken.
func (c *checkpointer) removeObsoleteFiles(job *checkpointJob) {
	log := job.log
	err := job.primary.EvictBefore(job.start, job.firstOffset)
	if job.isKeyFileObsolete {
		err = errors.Join(err, c.directory.RemoveKeyFile(log.id))
	}
	// An install that holds importMutex is waiting for this checkpoint.
	if log.importMutex.TryLock() {
		err = errors.Join(err, c.removeObsoletePieces(log))
		if log.getImportStore() == job.primary {
			err = errors.Join(err, c.replaceStaged(log, nil))
		}
		log.importMutex.Unlock()
	}
	c.logRemovalError(log, err)
}

func (c *checkpointer) finishCheckpoint(job *checkpointJob) {
	needsMaintenance := job.primary != nil && mayNeedMaintenance(job.primary)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	log := job.log
	log.isCheckpointing, log.batch = false, nil
	log.durableIndex = max(log.durableIndex, job.index)
	log.syncedImportBytes = job.importedBytes
	if job.checkpoint != nil {
		log.durableEnd = job.end
	}
	if needsMaintenance {
		c.scheduleMaintenance(log)
	}
	c.scheduleCheckpoint(log)
	c.logChanged.Broadcast()
}
