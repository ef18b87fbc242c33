package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/wakeup"
)

var (
	// ErrCorrupt means that data which was durable is damaged or missing. The node has lost state.
	ErrCorrupt = errors.New("WAL is corrupt")
	// ErrVersion means that the WAL has a format version which this program does not know.
	ErrVersion = errors.New("unknown WAL format version")
	// ErrUnavailable means that the first requested entry is released, discarded or not yet durable.
	ErrUnavailable = errors.New("entry is not in the WAL")
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("WAL is closed")
)

// WAL is a node's write-ahead log. Its methods are safe for concurrent use.
type WAL struct {
	options Options
	index   index
	pool    segmentPool
	// marker is nil until recovery has written its frames.
	marker *endMarkerFile

	queueMutex sync.Mutex
	queue      []*Batch
	// stopErr is ErrClosed or the fatal error. stop is closed when it is first set.
	stopErr error
	stop    chan struct{}

	wakeWriter    *wakeup.Event
	wakeReclaimer chan struct{}
	goroutines    sync.WaitGroup
	closeOnce     sync.Once
	closeErr      error

	pendingBytes      atomic.Int64
	position          atomic.Uint64
	isWaitingForSpace atomic.Bool
	syncTimer         syncTimer
}

// Open opens or creates the WAL and returns its durable contents, with what they may lack. The error
// matches ErrCorrupt if durable data is lost, and ErrVersion for an unknown format. The caller must ensure
// that no other process uses the directory.
func Open(options Options) (*WAL, *Recovered, error) {
	w := &WAL{
		options:       options.withDefaults(),
		index:         index{logs: map[ids.LogID]*logIndex{}, values: map[string]location{}},
		stop:          make(chan struct{}),
		wakeWriter:    wakeup.NewEvent(),
		wakeReclaimer: make(chan struct{}, 1),
		syncTimer:     syncTimer{origin: time.Now()},
	}
	w.pool = segmentPool{options: &w.options, wake: make(chan struct{}, 1)}
	frameWriter := &writer{WAL: w}
	recovered, err := frameWriter.recoverOrCreate()
	if err != nil {
		return nil, nil, fmt.Errorf("open WAL in %s: %w", options.Directory, err)
	}
	w.goroutines.Go(frameWriter.run)
	w.goroutines.Go(func() { w.fail(w.pool.runAllocator(w.stop)) })
	w.goroutines.Go(func() { w.fail((&reclaimer{WAL: w}).run()) })
	return w, recovered, nil
}

// Submit queues batch, takes ownership of it and never blocks; callers bound the queue through PendingBytes.
// Batches become durable in the order of submission. onDurable, which may be nil, then runs on the writer's
// goroutine, in the same order, and must not block. A non-nil err means that the WAL is closed or has failed
// and that the batch may or may not be durable; in that case onDurable may run before Submit returns.
func (w *WAL) Submit(batch *Batch, onDurable func(err error)) {
	batch.onDurable = onDurable
	w.queueMutex.Lock()
	err := w.stopErr
	if err == nil {
		w.pendingBytes.Add(batch.size.payloadBytes)
		w.queue = append(w.queue, batch)
	}
	w.queueMutex.Unlock()
	if err != nil {
		batch.complete(err)
		return
	}
	w.wakeWriter.Set()
}

// Write submits batch and waits until it is durable.
func (w *WAL) Write(batch *Batch) error {
	result := make(chan error, 1)
	w.Submit(batch, func(err error) { result <- err })
	return <-result
}

// Release allows the WAL to drop the entries of log up to index. It keeps those that no durable checkpoint
// covers until one does. It does no I/O.
func (w *WAL) Release(log ids.LogID, index uint64) {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	if state := w.index.logs[log]; state != nil && index > state.releasedIndex {
		state.releasedIndex = index
		w.index.dropReleasedSpans(state)
	}
}

// PendingBytes returns the size of the batches that are submitted but not yet durable.
func (w *WAL) PendingBytes() int64 { return w.pendingBytes.Load() }

// DurablePosition returns the number of group commits that changed a log since the WAL was created. It
// increases before their callbacks run, and is lower after a restart only if durable data was lost. Values do
// not count: nodes store each other's positions as values, and would otherwise never become idle.
func (w *WAL) DurablePosition() uint64 { return w.position.Load() }

// SyncDelay returns the average duration of recent group commits, or the age of the one in progress if that
// is greater, so that a hung fsync is visible.
func (w *WAL) SyncDelay() time.Duration { return w.syncTimer.computeDelay() }

// SizeBytes returns the disk space of all segments, including spares.
func (w *WAL) SizeBytes() int64 { return w.pool.totalBytes.Load() }

// IsFull reports whether the disk is full and the WAL is using its reserved space. The node must then refuse
// client entries, so that the reserve remains for votes, deletions and checkpoints. When the reserve is used
// up, batches wait for space.
func (w *WAL) IsFull() bool { return w.pool.isFull.Load() || w.isWaitingForSpace.Load() }

// stopWith makes Submit refuse batches with err, and reports whether err is the first fatal error.
func (w *WAL) stopWith(err error) bool {
	w.queueMutex.Lock()
	defer w.queueMutex.Unlock()
	if w.stopErr == nil {
		close(w.stop)
	} else if !errors.Is(w.stopErr, ErrClosed) {
		return false
	}
	w.stopErr = err
	w.wakeWriter.Set()
	return !errors.Is(err, ErrClosed)
}

// fail stops the WAL for good, unless err is nil.
func (w *WAL) fail(err error) {
	if err == nil {
		return
	}
	err = fmt.Errorf("WAL in %s failed: %w", w.options.Directory, err)
	if w.stopWith(err) && w.options.OnFatal != nil {
		w.options.OnFatal(err)
	}
}

// Close writes the pending batches and closes the files. It returns the fatal error, if there was one.
func (w *WAL) Close() error {
	w.closeOnce.Do(func() {
		w.stopWith(ErrClosed)
		w.goroutines.Wait()
		w.queueMutex.Lock()
		if !errors.Is(w.stopErr, ErrClosed) {
			w.closeErr = w.stopErr
		}
		w.queueMutex.Unlock()
		w.closeErr = errors.Join(w.closeErr, w.marker.file.Close())
		for _, s := range slices.Concat(w.index.segments, w.pool.spares, w.pool.unscannedSpares) {
			w.closeErr = errors.Join(w.closeErr, s.close())
		}
	})
	return w.closeErr
}
