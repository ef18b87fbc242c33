package apply

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/storage/wal"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

const (
	minWorkers = 4
	maxWorkers = 8
	// maxConcurrentFsyncs applies where segments cannot share a sync. See journal/checkpoints.md.
	maxConcurrentFsyncs = 32
	// maxConcurrentOpens bounds the logs that recover their files at once.
	maxConcurrentOpens = 16
)

var (
	// ErrUnknownLog means that the log is not open on this node, or was closed during the call.
	ErrUnknownLog = errors.New("log is not open on this node")
	// ErrStaleSnapshot means that the replica has applied the snapshot's index already, or refused it.
	ErrStaleSnapshot = errors.New("snapshot is not ahead of the replica")
	// ErrIncompleteSnapshot means that the imported bytes do not cover the snapshot.
	ErrIncompleteSnapshot = errors.New("imported bytes do not cover the snapshot")
	// ErrNotApplied means that the requested offset is not an applied append boundary.
	ErrNotApplied = errors.New("offset is not an applied append boundary")
)

// Options configures an Engine.
type Options struct {
	FS vfs.FS
	// Directory holds the segment files of all logs. It is created if absent.
	Directory string
	WAL       *wal.WAL
	// Scheduler is that of the disk, and of WAL. By default the engine has its own.
	Scheduler *iosched.Scheduler
	// ThreadCount is the highest GOMAXPROCS that the process will have.
	ThreadCount int
	// Workers is the number of apply goroutines. The default is ThreadCount, within 4 to 8.
	Workers int
	// The next four limits are those of store.Options. Zero selects the default.
	BufferBytes              int64
	MaxOpenFiles             int
	SegmentBytes, BlockBytes uint64
	// OnFailure is called once, on a failed write or fsync or an unreadable WAL. The engine has then
	// stopped, and so must the node. It must not block or call Close.
	OnFailure func(error)
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Listener receives one log's completions on the engine's goroutines. Its methods must not block.
type Listener interface {
	// OnApplied reports that the submitted task, whose last entry has the given index, is applied.
	OnApplied(log ids.LogID, index uint64)
	// OnCheckpoint reports that the store and a WAL checkpoint record durably cover index. It may come
	// without a request. index is never beyond what OnApplied or a snapshot has reported.
	OnCheckpoint(log ids.LogID, index uint64)
	// OnSnapshotReady reports that the store durably covers checkpoint, and that apply and checkpoints are
	// suspended. The node writes the WAL snapshot record, and must then call Engine.FinishInstall.
	OnSnapshotReady(log ids.LogID, checkpoint checkpoint.Checkpoint, keys []sequencer.Key)
}

// Engine applies the committed entries of all replicas on a node. All methods are safe for concurrent use.
type Engine struct {
	options    Options
	directory  *store.Directory
	goroutines sync.WaitGroup
	openSlots  chan struct{}
	// orphanMutex keeps RemoveOrphans from deleting the files of a log that is being opened.
	orphanMutex iolock.Mutex

	// mutex guards the fields below and each log's scheduling state. It is never held across I/O.
	mutex     sync.Mutex
	logs      map[ids.LogID]*appliedLog
	isStopped bool
	scheduler scheduler
	delay     delayEstimator
	// syncQueues holds the logs that await a sync batch, and synced those that await the committer.
	syncQueues syncQueues
	synced     []*checkpointJob
	// batchTime is when the last batch of checkpoints began, and syncCount the number of batches in progress.
	batchTime time.Time
	syncCount int
	// Each condition variable uses mutex. logChanged wakes callers that wait for one log's state.
	applyReady, syncReady, commitReady, logChanged sync.Cond
}

// New starts an engine. It lists options.Directory and opens no log.
func New(options Options) (*Engine, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Scheduler = cmp.Or(options.Scheduler, iosched.New())
	options.Workers = cmp.Or(options.Workers, min(max(options.ThreadCount, minWorkers), maxWorkers))
	directory, err := store.OpenDirectory(store.Options{
		FS: options.FS, Scheduler: options.Scheduler, Path: options.Directory, BufferBytes: options.BufferBytes,
		MaxOpenFiles: options.MaxOpenFiles, SegmentBytes: options.SegmentBytes, BlockBytes: options.BlockBytes,
	})
	if err != nil {
		return nil, err
	}
	e := &Engine{
		options: options, directory: directory,
		openSlots: make(chan struct{}, maxConcurrentOpens),
		logs:      map[ids.LogID]*appliedLog{},
	}
	e.applyReady.L, e.syncReady.L, e.commitReady.L, e.logChanged.L = &e.mutex, &e.mutex, &e.mutex, &e.mutex
	for range options.Workers {
		e.goroutines.Go(e.runApplyWorker)
	}
	e.goroutines.Go(e.startSyncBatches)
	e.goroutines.Go(e.runCommitter)
	return e, nil
}

// Close stops the engine and waits for its goroutines. Call it before closing the WAL. It writes no
// checkpoint, so the next start replays the WAL as it would after a crash.
func (e *Engine) Close() error {
	e.stop()
	e.goroutines.Wait()
	e.mutex.Lock()
	logs := e.logs
	e.logs = nil
	e.mutex.Unlock()
	for _, log := range logs {
		log.closeStores()
	}
	e.directory.Close()
	return nil
}

// BufferedBytes returns about how much disk space the applied frames that are not written yet will take.
func (e *Engine) BufferedBytes() int64 { return e.directory.BufferedBytes() }

// SetBufferLimit replaces Options.BufferBytes. It does not block.
func (e *Engine) SetBufferLimit(limitBytes int64) { e.directory.SetBufferLimit(limitBytes) }

// Stop makes blocked and later calls fail, without waiting. A node calls it once it has stopped answering
// OnSnapshotReady, before it waits for the callers of Install. Close must still follow.
func (e *Engine) Stop() { e.stop() }

// stop ends all goroutines and waits, and reports whether the engine was running.
func (e *Engine) stop() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	wasRunning := !e.isStopped
	e.isStopped = true
	e.applyReady.Broadcast()
	e.syncReady.Broadcast()
	e.commitReady.Broadcast()
	e.logChanged.Broadcast()
	return wasRunning
}

// fail stops the engine after an error from which it cannot recover, and returns err.
func (e *Engine) fail(err error) error {
	if e.stop() && e.options.OnFailure != nil {
		e.options.OnFailure(err)
	}
	return err
}

// isClosed requires e.mutex.
func (e *Engine) isClosed(log *appliedLog) bool { return e.isStopped || log.isDeleted }

// waitUntil requires e.mutex. It returns once condition holds, ctx is done or log is closed.
func (e *Engine) waitUntil(ctx context.Context, log *appliedLog, condition func() bool) error {
	if !condition() {
		defer context.AfterFunc(ctx, func() {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.logChanged.Broadcast()
		})()
	}
	for ; !e.isClosed(log); e.logChanged.Wait() {
		if condition() {
			return nil
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return ErrUnknownLog
}

// getLog returns the log once its files are open.
func (e *Engine) getLog(id ids.LogID) (*appliedLog, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	log := e.logs[id]
	if log == nil {
		return nil, ErrUnknownLog
	}
	return log, e.waitUntil(context.Background(), log, func() bool { return log.isOpen })
}

// updateLog calls update under e.mutex, unless the log is unknown or closed.
func (e *Engine) updateLog(id ids.LogID, update func(*appliedLog)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if log := e.logs[id]; log != nil && !e.isClosed(log) {
		update(log)
	}
}

// translateError reports a store that was closed under a call as an unknown log.
func translateError(err error) error {
	if errors.Is(err, store.ErrClosed) {
		return errors.Join(ErrUnknownLog, err)
	}
	return err
}
