package engine

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"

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
	// ErrNotLocal is store.ErrNotLocal.
	ErrNotLocal = store.ErrNotLocal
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
	// The next five limits are those of store.Options. Zero selects the default.
	BufferBytes                          int64
	MaxOpenFiles                         int
	SegmentBytes, GroupBytes, BlockBytes uint64
	// OnFailure is called once, on a failed write or fsync or an unreadable WAL. The engine has then
	// stopped, and so must the node. It must not block or call Close.
	OnFailure func(error)
	// OnDamage is that of store.Options.
	OnDamage func(ids.LogID, error)
	// OnMissingRange, if not nil, receives a log that has a missing range after Open or an install. It must not block.
	OnMissingRange func(ids.LogID)
	// ShouldHold reports whether the voters of a log may lack records that only the object store has. It must not block. If it is nil, no
	// store is held; see held.go.
	ShouldHold func(ids.LogID) bool
	// IsDiskBusy, if not nil, reports whether transfers need the whole disk. Joins of segments and group filters then wait.
	IsDiskBusy func() bool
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
	OnSnapshotReady(log ids.LogID, checkpoint checkpoint.Checkpoint, keys sequencer.KeySuffix)
	// OnHistoryComplete reports that pieces or trims have durably ended the last missing range. Only an install adds one.
	OnHistoryComplete(log ids.LogID)
}

// Engine stores the committed entries of all replicas on a node. All methods are safe for concurrent use.
type Engine struct {
	*logTable
	*applier
	*checkpointer
	*importer
	openSlots chan struct{}
	// orphanMutex keeps RemoveOrphans from deleting the files of a log that is being opened.
	orphanMutex iolock.Mutex
}

// New starts an engine. It lists options.Directory and opens no log.
func New(options Options) (*Engine, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Scheduler = cmp.Or(options.Scheduler, iosched.New())
	options.Workers = cmp.Or(options.Workers, min(max(options.ThreadCount, minWorkers), maxWorkers))
	directory, err := store.OpenDirectory(store.Options{
		FS: options.FS, Scheduler: options.Scheduler, Path: options.Directory, BufferBytes: options.BufferBytes,
		MaxOpenFiles: options.MaxOpenFiles, SegmentBytes: options.SegmentBytes, BlockBytes: options.BlockBytes,
		GroupBytes: options.GroupBytes, OnDamage: options.OnDamage,
	})
	if err != nil {
		return nil, err
	}
	table := &logTable{options: options, directory: directory, logs: map[ids.LogID]*appliedLog{}}
	e := &Engine{logTable: table, openSlots: make(chan struct{}, maxConcurrentOpens)}
	e.checkpointer = &checkpointer{logTable: table}
	e.applier = &applier{logTable: table, checkpointer: e.checkpointer}
	e.importer = &importer{logTable: table, applier: e.applier, checkpointer: e.checkpointer}
	e.conditions = []*sync.Cond{&e.applyReady, &e.syncReady, &e.commitReady, &e.logChanged, &e.maintenanceReady}
	for _, condition := range e.conditions {
		condition.L = &e.mutex
	}
	var maintenanceContext context.Context
	maintenanceContext, table.cancelMaintenance = context.WithCancel(context.Background())
	e.goroutines.Go(func() { e.runMaintenanceWorker(maintenanceContext) })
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

// translateError reports a store that was closed under a call as an unknown log.
func translateError(err error) error {
	if errors.Is(err, store.ErrClosed) {
		return errors.Join(ErrUnknownLog, err)
	}
	return err
}
