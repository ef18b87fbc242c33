package keyfiles

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

// Log is the key files of one replica.
type Log struct {
	manager *Manager
	log     ids.LogID
	id      ids.ReplicaID
	host    Host
	jobs    sync.WaitGroup
	// set is nil until the replica has named a nonce, and the directory has been listed. openMutex serialises that.
	set       atomic.Pointer[keyindex.Set]
	openMutex iolock.Mutex
	// fillMutex is held while missing ranges are added.
	fillMutex iolock.Mutex
	// isUsed means that the replica has needed the filters since the last evictIdleFilters.
	isUsed atomic.Bool

	// mutex guards the rest, and is never held during I/O.
	mutex    sync.Mutex
	ctx      context.Context
	cancel   context.CancelFunc
	isClosed bool
	state    replica.KeyFileState
	// queue has the files to write, oldest first. The first stays until it is durable.
	queue                                             []*replica.KeyFile
	writeJob, expiryJob, mergeJob, fillJob, verifyJob job
	filters                                           filterState
	usage                                             diskUsage
}

func getQueuedBytes(file *replica.KeyFile) int64 {
	return int64(len(file.Keys)) * int64(unsafe.Sizeof(sequencer.Key{}))
}

// Update implements replica.KeyFiles.
func (l *Log) Update(state replica.KeyFileState, file *replica.KeyFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	former := l.state
	l.state = state
	if former.IsLeader && !state.IsLeader {
		l.filters.loadTime, l.filters.isShort = time.Time{}, false
	}
	if file != nil {
		l.usage.addKeys(len(file.Keys), state.Window)
		if l.manager.queueBudget.TryAcquire(getQueuedBytes(file)) {
			l.queue = append(l.queue, file)
		}
	}
	if former.Nonce == 0 || state.End != former.End {
		l.requestJob(&l.writeJob, "write", l.manager.writeSlots, l.writeQueuedFiles)
	}
	if former.Nonce == 0 || state.Floor != former.Floor {
		l.requestJob(&l.expiryJob, "expire", l.manager.writeSlots, l.removeExpiredFiles)
	}
}

func (l *Log) getState() replica.KeyFileState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state
}

// GetCoverage implements replica.KeyFiles.
func (l *Log) GetCoverage() replica.KeyCoverage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	coverage := replica.KeyCoverage{End: l.state.Floor, QueuedEnd: l.state.End}
	set := l.set.Load()
	if set != nil {
		coverage.End = set.GetCoveredEnd(l.state.Floor)
	}
	if missing := l.listMissingRanges(set, l.state); len(missing) > 0 {
		coverage.QueuedEnd = missing[0].Start
	}
	return coverage
}

// listMissingRanges returns the ranges that state requires, and that neither set, which may be nil, nor the queue has.
// It requires l.mutex.
func (l *Log) listMissingRanges(set *keyindex.Set, state replica.KeyFileState) (missing []keyindex.Range) {
	var present []keyindex.Range
	if set != nil {
		present = set.ListRanges()
	}
	for _, file := range l.queue {
		present = append(present, keyindex.Range{Start: file.Start, End: file.End})
	}
	return keyindex.SubtractRanges(keyindex.Range{Start: state.Floor, End: state.End}, present)
}

// openSet returns the files with nonce. A replica's nonce never changes.
func (l *Log) openSet(ctx context.Context, nonce uint64) (*keyindex.Set, error) {
	l.openMutex.Lock()
	defer l.openMutex.Unlock()
	if set := l.set.Load(); set != nil {
		return set, nil
	}
	m := l.manager
	if err := m.createRoot(); err != nil {
		return nil, err
	}
	set, err := keyindex.Open(keyindex.Options{
		FS: m.config.FS, Scheduler: m.config.Scheduler, MemoryBudget: m.filterBudget, Path: m.getPath(l.log, l.id), Log: l.log, Nonce: nonce,
		CreateParent: m.createRoot,
	})
	if err != nil {
		return nil, err
	}
	// The coverage counts for the majority that lets a leader raise the floor.
	if _, err := set.SyncCoveredEnd(ctx, iosched.WAL, 0); err != nil {
		return nil, err
	}
	l.set.Store(set)
	l.reportChange()
	return set, nil
}

// reportChange follows whatever may have changed the coverage. A replica on loan fetches its missing files too, because
// the floor of the recent keys and the log's retention advance only with the files of a majority.
func (l *Log) reportChange() {
	l.host.Post((*replica.Replica).OnKeyFilesChanged)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.listMissingRanges(l.set.Load(), l.state)) > 0 {
		l.requestJob(&l.fillJob, "fetch", l.manager.fillSlots, func(ctx context.Context, failureCount int) error {
			// A first failure may be that of a replay, whose floor is about to rise.
			return l.fillMissingRanges(ctx, failureCount > 0, math.MaxUint64)
		})
	}
}

func (l *Log) writeQueuedFiles(ctx context.Context, _ int) error {
	set, err := l.openSet(ctx, l.getState().Nonce)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	queue, floor := slices.Clone(l.queue), l.state.Floor
	l.mutex.Unlock()
	if len(queue) > 0 {
		defer l.updateFollowerFilters(set)
	}
	defer l.recordRequiredRange(set)
	defer l.measureFiles()
	defer l.reportChange()
	for _, file := range queue {
		if start := max(file.Start, floor); set.GetCoveredEnd(start) < file.End {
			// The log stops unless this keeps up. In iosched.Apply, the keys of small records would take the share of the segments.
			if err := l.writeFile(ctx, iosched.WAL, keyindex.Range{Start: file.Start, End: file.End}, keyindex.SortKeys(file.Keys)); err != nil {
				return err
			}
		}
		l.mutex.Lock()
		l.queue = slices.Delete(l.queue, 0, 1)
		l.mutex.Unlock()
		l.manager.queueBudget.Release(getQueuedBytes(file))
	}
	return nil
}

func (l *Log) writeFile(ctx context.Context, class iosched.Class, offsets keyindex.Range, keys keyindex.KeySequence) error {
	err := l.set.Load().WriteFile(ctx, class, offsets, keys)
	if err == nil {
		l.requestMerge()
	}
	return err
}

func (l *Log) requestMerge() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requestJob(&l.mergeJob, "merge", l.manager.mergeSlots, l.mergeFiles)
}

// mergeFiles performs one merge, so that the logs take turns.
func (l *Log) mergeFiles(ctx context.Context, _ int) error {
	set := l.set.Load()
	defer l.measureFiles()
	// The next write requests it again.
	if l.manager.config.IsDiskFull() {
		return nil
	}
	// A busy disk would give iosched.Maintenance less than the merges need, and each further file slows each append.
	isRepeatNeeded, err := set.Compact(ctx, iosched.Snapshot, l.getState().Window)
	if errors.Is(err, keyindex.ErrCorrupt) {
		l.reportDamage(err)
	}
	if isRepeatNeeded {
		l.requestMerge()
	}
	return err
}

// removeExpiredFiles uses a floor that is committed, but maybe not checkpointed. A restart then lacks files until its replay reaches it.
func (l *Log) removeExpiredFiles(ctx context.Context, _ int) error {
	state := l.getState()
	set, err := l.openSet(ctx, state.Nonce)
	if err != nil {
		return err
	}
	defer l.measureFiles()
	l.recordRequiredRange(set)
	if err := set.RemoveExpiredFiles(ctx, iosched.Apply, state.Floor); err != nil || set.GetCoveredEnd(state.Floor) < state.End {
		return err
	}
	return l.manager.removeStoredReplicas(l.log, l.id)
}

// recordRequiredRange only logs a failure, after which a forced recovery may report expired keys as lost. The next change repeats it.
func (l *Log) recordRequiredRange(set *keyindex.Set) {
	err := set.RecordRequiredRange(func() keyindex.Range {
		state := l.getState()
		return keyindex.Range{Start: state.Floor, End: state.End}
	})
	if err != nil {
		l.manager.config.Logger.Debug("cannot record the required range of key files", "log", l.log, "error", err)
	}
}

// Verify reads all files of l, and replaces the damaged ones in the background. It returns their size, and an error if a file
// is damaged or a range is missing.
func (l *Log) Verify(ctx context.Context, class iosched.Class) (sizeBytes int64, err error) {
	nonce := l.getState().Nonce
	if nonce == 0 {
		return 0, nil
	}
	set, err := l.openSet(ctx, nonce)
	if err != nil {
		return 0, err
	}
	err = set.Verify(ctx, class)
	if errors.Is(err, keyindex.ErrCorrupt) {
		l.reportDamage(err)
	} else {
		l.reportChange()
	}
	if missing := l.findMissingRanges(); len(missing) > 0 {
		err = errors.Join(fmt.Errorf("%w: missing=%v", keyindex.ErrNotCovered, missing), err)
	}
	return set.MeasureFileBytes(), err
}

func (l *Log) reportDamage(err error) {
	l.manager.config.Logger.Warn("a key file is damaged; it is replaced from a peer or from the records", "log", l.log, "error", err)
	l.reportChange()
	// Other files may have its range already.
	l.requestMerge()
}

// releaseMemory returns the budgets of a closed log, and reports whether that may have a directory.
func (l *Log) releaseMemory() (hasDirectory bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, file := range l.queue {
		l.manager.queueBudget.Release(getQueuedBytes(file))
	}
	l.queue = nil
	l.releaseFilters()
	return l.set.Load() != nil
}
