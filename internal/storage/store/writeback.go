package store

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// See journal/direct-segments.md for the measurements behind these limits.
const (
	// flushBytes is the largest size from which a store's buffer is written although memory is free.
	flushBytes = 1 << 20
	// behindBytes in one buffer, or above the low watermark, means that the disk does not keep up.
	behindBytes = 2 * flushBytes
	// maxStoreBufferBytes makes the writer of one store wait, so that it cannot take the whole budget.
	maxStoreBufferBytes = 16 << 20
	// minRequestBytes is the size of a write while the disk keeps up. A WAL write may queue behind it.
	minRequestBytes = 256 << 10
	// maxFlushers bounds the writes that wait for the disk scheduler or the disk. They must be able to outweigh the
	// WAL's group commits, which grow with their latency.
	maxFlushers = 64
	// yieldingFlusherCount is enough while apply yields the disk. A checkpoint or an import then waits behind each.
	yieldingFlusherCount = 2
	// victimDivisor is the inverse of the share of the stores that one ranking selects.
	victimDivisor = 16
	// flushRetryInterval is the wait after a failed write.
	flushRetryInterval = 50 * time.Millisecond
)

// writeback bounds the buffers of all stores and chooses the ones to write. Flushers are goroutines that exist
// while there is work: up to one for each store that must be written to return to three quarters of the budget.
type writeback struct {
	scheduler             *iosched.Scheduler
	limitBytes, usedBytes atomic.Int64
	// hasError means that err is not nil.
	hasError atomic.Bool

	// mutex is acquired after Store.mutex. It guards the fields below and Store.writebackState.
	mutex sync.Mutex
	// changed signals freed pages and errors.
	changed sync.Cond
	// buffered holds the stores that have pages. Those in requested are written regardless of the budget, and
	// those in victims while memory is short, the last one first.
	buffered, requested, victims []*Store
	rankTime                     time.Time
	flusherCount                 int
	// flushingBytes is the sum of writebackState.flushingBytes.
	flushingBytes int64
	// reportedBacklog is the last argument of Scheduler.SetApplyBacklog.
	reportedBacklog float64
	// err is the result of the last flush, which was that of failed.
	err    error
	failed *Store
}

// writebackState is the part of a Store that belongs to writeback.
type writebackState struct {
	// sizeBytes may be read without the mutex.
	sizeBytes atomic.Int64
	// isUrgent is the argument of SetUrgent. It needs no mutex either.
	isUrgent atomic.Bool
	// expeditedBatchCount is the number of expedited batches that track the store.
	expeditedBatchCount atomic.Int32
	// request is that of the running write, or nil.
	request atomic.Pointer[iosched.Request]
	// bufferedIndex is the index in writeback.buffered, and flushTime when pages were first added or last freed.
	bufferedIndex           int
	flushTime               time.Time
	isRequested, isFlushing bool
	// flushingBytes is sizeBytes as of the start of the running flush, or 0.
	flushingBytes int64
}

func (w *writeback) getLowWatermark() int64 { return w.limitBytes.Load() / 4 * 3 }

// computeBacklog returns the part of the budget above the low watermark that is in use, from 0 to 1.
func (w *writeback) computeBacklog() float64 {
	return min(max(4*float64(w.usedBytes.Load())/float64(w.limitBytes.Load())-3, 0), 1)
}

// reportBacklog requires mutex.
func (w *writeback) reportBacklog() {
	if backlog := w.computeBacklog(); backlog != w.reportedBacklog {
		w.reportedBacklog = backlog
		w.scheduler.SetApplyBacklog(backlog)
	}
}

// isBehind reports whether the disk falls behind. Writes then grow, because large ones cost less per byte.
func (w *writeback) isBehind(s *Store) bool {
	return max(s.BufferedBytes(), w.usedBytes.Load()-w.getLowWatermark()) >= behindBytes
}

// addPages accounts for pages that s has allocated or, if pageCount is negative, freed.
func (w *writeback) addPages(s *Store, pageCount int) {
	if pageCount == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	state := &s.writebackState
	deltaBytes := int64(pageCount) * pageBytes
	w.usedBytes.Add(deltaBytes)
	w.reportBacklog()
	switch sizeBytes := state.sizeBytes.Add(deltaBytes); {
	case sizeBytes == deltaBytes:
		state.bufferedIndex = len(w.buffered)
		state.flushTime = time.Now()
		w.buffered = append(w.buffered, s)
	case sizeBytes == 0:
		lastIndex := len(w.buffered) - 1
		last := w.buffered[lastIndex]
		w.buffered[state.bufferedIndex], last.writebackState.bufferedIndex = last, state.bufferedIndex
		w.buffered = slices.Delete(w.buffered, lastIndex, lastIndex+1)
	case pageCount < 0:
		state.flushTime = time.Now()
	}
	if pageCount < 0 {
		w.changed.Broadcast()
	} else {
		w.schedule(s)
	}
}

// schedule requests a flush of s if it has enough data, and starts a flusher if there is work. It requires mutex.
func (w *writeback) schedule(s *Store) {
	state := &s.writebackState
	if !state.isRequested && state.sizeBytes.Load() >= w.scheduler.LimitFlushBytes(flushBytes) {
		state.isRequested = true
		w.requested = append(w.requested, s)
	}
	w.startFlushers(s.BufferedBytes() >= behindBytes)
}

// needsFlusher reports whether another write should be in flight. A fast disk that keeps up gets one at a time: a burst
// would delay a group commit, and occupy every thread. It requires mutex.
func (w *writeback) needsFlusher(isStoreBehind bool) bool {
	if w.flusherCount == maxFlushers || w.err != nil {
		return false
	}
	if w.flusherCount >= yieldingFlusherCount && w.scheduler.IsApplyYielding() {
		return float64(w.flusherCount) <= w.computeBacklog()*maxFlushers
	}
	return isStoreBehind || float64(w.flusherCount) <= w.computeBacklog()*maxFlushers || w.scheduler.IsDiskSlow()
}

// startFlushers requires mutex.
func (w *writeback) startFlushers(isStoreBehind bool) {
	for ; w.needsFlusher(isStoreBehind); w.flusherCount++ {
		next := w.takeStore()
		if next == nil {
			return
		}
		go w.runFlusher(next)
	}
}

// takeStore returns the next store to flush, or nil. It requires mutex.
func (w *writeback) takeStore() (next *Store) {
	if index := slices.IndexFunc(w.requested, (*Store).canFlush); index >= 0 {
		next = w.requested[index]
		next.writebackState.isRequested, w.requested = false, slices.Delete(w.requested, index, index+1)
	}
	for hasRanked := false; next == nil && w.usedBytes.Load()-w.flushingBytes > w.getLowWatermark(); {
		if lastIndex := len(w.victims) - 1; lastIndex >= 0 {
			// A checkpoint may have flushed the store since it was ranked.
			if victim := w.victims[lastIndex]; victim.canFlush() && victim.writebackState.sizeBytes.Load() > 0 &&
				(hasRanked || victim.writebackState.flushTime.Before(w.rankTime)) {
				next = victim
			}
			w.victims = slices.Delete(w.victims, lastIndex, lastIndex+1)
		} else if hasRanked {
			break
		} else {
			w.rankVictims()
			hasRanked = true
		}
	}
	if next != nil {
		next.writebackState.isFlushing = true
		next.writebackState.flushingBytes = next.BufferedBytes()
		w.flushingBytes += next.writebackState.flushingBytes
	}
	return next
}

func (s *Store) canFlush() bool { return !s.writebackState.isFlushing }

// rankVictims selects the stores with the highest product of size and age. A log's writes then grow with the
// square root of its rate, which minimises the number of writes for a given amount of memory.
func (w *writeback) rankVictims() {
	type candidate struct {
		store *Store
		score float64
	}
	w.rankTime = time.Now()
	candidates := make([]candidate, 0, len(w.buffered))
	for _, s := range w.buffered {
		if state := &s.writebackState; s.canFlush() {
			candidates = append(candidates, candidate{
				s, float64(state.sizeBytes.Load()) * float64(w.rankTime.Sub(state.flushTime)+1),
			})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
	for _, selected := range candidates[max(len(candidates)-len(candidates)/victimDivisor-1, 0):] {
		w.victims = append(w.victims, selected.store)
	}
}

func (w *writeback) runFlusher(s *Store) {
	for s != nil {
		err := s.Flush()
		if errors.Is(err, ErrClosed) {
			err = nil
		}
		w.setResult(s, err)
		if err != nil {
			time.Sleep(flushRetryInterval)
			continue
		}
		s = w.replaceStore(s)
	}
}

// setResult makes writers fail from a failed flush until the same store's flush succeeds.
func (w *writeback) setResult(s *Store, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil || w.failed == s {
		w.err = err
		w.failed = s
		w.hasError.Store(err != nil)
		w.changed.Broadcast()
	}
}

// replaceStore returns the store that a flusher writes after finished, or nil if the flusher is to end.
func (w *writeback) replaceStore(finished *Store) (next *Store) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	finished.writebackState.isFlushing = false
	w.flushingBytes -= finished.writebackState.flushingBytes
	finished.writebackState.flushingBytes = 0
	next = w.takeStore()
	if next == nil {
		w.flusherCount--
	}
	return next
}

// WaitForSpace returns once s may buffer more frames, or with the error that keeps buffers from being written.
func (s *Store) WaitForSpace() error {
	w := &s.directory.writeback
	if !w.isFull(s) && !w.hasError.Load() {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.isFull(s) && w.err == nil {
		w.schedule(s)
		w.changed.Wait()
	}
	return w.err
}

// IsBufferFull reports whether s has reached its own limit of buffered bytes, or all stores theirs.
func (s *Store) IsBufferFull() bool { return s.directory.writeback.isFull(s) }

func (w *writeback) isFull(s *Store) bool {
	return w.usedBytes.Load() >= w.limitBytes.Load() || s.BufferedBytes() >= maxStoreBufferBytes
}

// BufferedBytes returns the memory that the unwritten frames of s occupy.
func (s *Store) BufferedBytes() int64 { return s.writebackState.sizeBytes.Load() }

// BufferedBytes returns the memory that unwritten frames occupy, which is about the disk space that they need.
func (d *Directory) BufferedBytes() int64 { return d.writeback.usedBytes.Load() }

// SetBufferLimit replaces Options.BufferBytes, and starts to write what exceeds it. limitBytes is positive.
func (d *Directory) SetBufferLimit(limitBytes int64) {
	w := &d.writeback
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.limitBytes.Store(limitBytes)
	w.reportBacklog()
	w.startFlushers(false)
	w.changed.Broadcast()
}
