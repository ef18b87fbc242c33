package node

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/core/admission"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node/keyfiles"
	"github.com/saltmarsh/weir/internal/node/memory"
	"github.com/saltmarsh/weir/internal/node/reader"
	"github.com/saltmarsh/weir/internal/node/shard"
	"github.com/saltmarsh/weir/internal/peer/fetcher"
	"github.com/saltmarsh/weir/internal/peer/liveness"
	"github.com/saltmarsh/weir/internal/peer/snapshot"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/archive"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/storage/wal"
	"github.com/saltmarsh/weir/internal/sys/iolock"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// ErrStateLost means that the directory lacks state that this node once made durable. The node must not run
// under its NodeID again.
var ErrStateLost = errors.New("data directory has lost durable state")

// Node hosts the replicas of one machine.
type Node struct {
	// Set serves the requests to running replicas, and Reader the reads of records.
	*shard.Set
	*reader.Reader

	config Config
	// startTime is the zero of the node's monotonic clock. It lies before Open, so the clock never reads 0.
	startTime time.Time
	// ctx ends when Close begins. background tracks the node's goroutines.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	failures   chan error

	fileSystem vfs.FS
	disk       *iosched.Scheduler
	pool       *credit.Pool
	admission  *admission.Shared
	wal        *wal.WAL
	engine     *engine.Engine
	keyFiles   *keyfiles.Manager
	archives   *archive.Directory
	transport  *transport.Transport
	peers      peerSets
	monitor    atomic.Pointer[liveness.Monitor]
	// suspicionTimes maps the ID of a peer to the time.Time from which it is suspected.
	suspicionTimes sync.Map
	transfers      *transfer.Endpoint
	fetcher        *fetcher.Fetcher
	snapshots      *snapshot.Manager
	metrics        *metrics
	fills          fillTracker
	// recoveryWriteRate sums the write rates of the recovering logs between two calls of reportRecoveryProgress.
	recoveryWriteRate atomic.Int64

	// confirmedReplicas are exempt from the rollback mark. lifecycleMutex guards it.
	confirmedReplicas map[ids.LogID]ids.ReplicaID
	// positionBase is constant after Open; see computeAnnouncedPosition.
	positionBase uint64
	// recoveredCatalogPosition is constant after Open.
	recoveredCatalogPosition CatalogPosition
	deletionMarks            atomic.Pointer[map[ids.LogID]ids.ReplicaID]
	// recoveryMarks maps the key of a WAL value to its RecoveryMark. Changes require lifecycleMutex.
	recoveryMarks sync.Map

	damagedFrames      chan damagedFrame
	damagedLogs        chan ids.LogID
	conversionRequests chan struct{}
	trimSearches       chan trimSearch
	diskShare          diskShare
	// budgetPercent is below 100 while memory is short; see resizeBudgets.
	budgetPercent atomic.Int64

	// lifecycleMutex serialises the creation and deletion of replicas, and guards the next four fields.
	lifecycleMutex iolock.Mutex
	hasAllReplicas bool
	replicaSeeds   rand.PCG
	// recovered has the state of the replicas that the WAL holds and that have not been started.
	recovered map[ids.LogID]*wal.LogState
	// divergenceMarks has the replicas that the WAL marks as diverged.
	divergenceMarks                       map[ids.LogID]ids.ReplicaID
	isRollbackPossible, hasRemovedOrphans atomic.Bool

	health            atomic.Pointer[health.Table]
	diskFreeBytes     atomic.Int64
	packetLossPercent atomic.Int64
	clientDelays      delayMean

	// faultFS is nil without Config.FaultInjection. faultMutex guards applyThrottle.
	faultFS       *vfs.FaultFS
	faultMutex    sync.Mutex
	applyThrottle engine.Throttle

	closeOnce sync.Once
	closeErr  error
}

// Open recovers config.Directory and starts a node without running replicas; see CreateReplicas. The error wraps
// ErrStateLost if the WAL is corrupt or missing.
func Open(config Config) (*Node, error) {
	config = config.withDefaults()
	n := &Node{
		config:             config,
		startTime:          time.Now().Add(-time.Second),
		failures:           make(chan error, 1),
		fileSystem:         config.FS,
		disk:               iosched.New(),
		damagedFrames:      make(chan damagedFrame, repairQueueLength),
		damagedLogs:        make(chan ids.LogID, repairQueueLength),
		conversionRequests: make(chan struct{}, 1),
		trimSearches:       make(chan trimSearch, trimQueueLength),
		pool:               credit.NewPool(config.deriveLimits()),
		admission:          admission.NewShared(config.deriveLimits().UncommittedBytes),
	}
	if config.FaultInjection {
		n.faultFS = config.FS.(*vfs.FaultFS)
	}
	n.replicaSeeds.Seed(config.Seed, uint64(config.NodeID))
	n.budgetPercent.Store(100)
	n.resizeKeyBudget()
	n.Set = n.newShardSet()
	n.metrics = newMetrics(n)
	// Archives outlast the node's ID, so they are beside its directory.
	archivePath := filepath.Join(filepath.Dir(config.Directory), archive.DirectoryName)
	archives, err := archive.OpenDirectory(n.fileSystem, archivePath)
	if err != nil {
		return nil, fmt.Errorf("open the archives: %w", err)
	}
	n.archives = archives
	witnesses, err := n.openStorage()
	if err != nil {
		return nil, err
	}
	if err := n.openTransport(witnesses); err != nil {
		return nil, errors.Join(err, n.engine.Close(), n.wal.Close())
	}
	n.start()
	return n, nil
}

func (n *Node) openStorage() (witnesses []byte, err error) {
	walDirectory := filepath.Join(n.config.Directory, "wal")
	storeDirectory := filepath.Join(n.config.Directory, "store")
	// The WAL is durable before the store's directory is created. wal.Open would start an empty one.
	if _, err := n.fileSystem.Stat(storeDirectory); err == nil {
		if files, err := n.fileSystem.List(walDirectory); errors.Is(err, fs.ErrNotExist) || (err == nil && len(files) == 0) {
			return nil, fmt.Errorf("%w: %s is missing or empty", ErrStateLost, walDirectory)
		}
	}
	var recovered *wal.Recovered
	n.wal, recovered, err = wal.Open(wal.Options{
		FS:                 n.fileSystem,
		Scheduler:          n.disk,
		Directory:          walDirectory,
		MaxSegmentBytes:    min(budget.WALFrame.ComputeBytes(n.config.MemoryLimit), wal.DefaultMaxSegmentBytes),
		OnCheckpointNeeded: n.requestCheckpoints,
		OnSync:             n.handleGroupCommit,
		OnFatal:            n.reportFailure,
	})
	if err != nil {
		return nil, markStateLoss(fmt.Errorf("open the WAL: %w", err))
	}
	if err := errors.Join(n.openKeyFiles(), n.inheritStore(storeDirectory)); err != nil {
		return nil, errors.Join(err, n.wal.Close())
	}
	n.config.Logger.Info("opened the WAL", "clean_stop", recovered.IsCleanStop,
		"invalid_last_write", recovered.HasTornTail, "bad_end_marker", recovered.HasBadEndMarker)
	n.recovered = recovered.Logs
	n.divergenceMarks = decodeDivergenceMarks(recovered.Values)
	n.recoveredCatalogPosition = decodeCatalogPosition(recovered)
	n.loadRecoveryMarks(recovered.Values)
	n.loadDeletionMarks(recovered.Values[deletionMarksKey])
	if err := n.recordRollbackMark(recovered); err != nil {
		return nil, errors.Join(err, n.wal.Close())
	}
	n.loadPositionBase(recovered)
	n.engine, err = engine.New(engine.Options{
		FS:             n.fileSystem,
		Directory:      storeDirectory,
		WAL:            n.wal,
		Scheduler:      n.disk,
		ThreadCount:    n.config.ThreadCount,
		MaxOpenFiles:   n.config.MaxStoreFiles,
		BufferBytes:    memory.ComputeWriteBufferBytes(n.config.MemoryLimit, 100, n.pool.Limits().EntryCacheBytes),
		GroupBytes:     store.SegmentsPerGroup * n.config.SegmentBytes,
		OnFailure:      n.reportFailure,
		OnDamage:       n.reportDamage,
		OnMissingRange: n.trackMissingRange,
		ShouldHold:     n.getHoldPredicate(),
		IsDiskBusy:     n.fills.isDiskBusy,
		Logger:         n.config.Logger,
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the store: %w", err), n.wal.Close())
	}
	n.keepFrames()
	return recovered.Values[witnessKey], nil
}

func (n *Node) openTransport(witnesses []byte) error {
	listener, err := n.config.Network.Listen(n.config.PeerAddress)
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	n.transport, err = transport.New(transport.Config{
		ClusterID:            hex.EncodeToString(n.config.ClusterID[:]),
		Node:                 n.config.NodeID,
		Listener:             listener,
		Network:              n.config.Network,
		AdvertisedAddress:    n.config.AdvertisedPeerAddress,
		ServerTLS:            n.config.PeerTLS,
		ClientTLS:            n.config.PeerTLS,
		Handler:              peerHandler{n},
		DurablePosition:      n.computeAnnouncedPosition,
		TotalQueueLimitBytes: int(budget.PeerQueues.ComputeBytes(n.config.MemoryLimit)),
		Witnesses:            witnesses,
		RefusesOlderPrograms: func() bool { return n.config.GetClusterVersion().GetRequiredSupport() >= ids.ClusterVersion4 },
		Logger:               n.config.Logger,
	})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	return nil
}

func (n *Node) start() {
	n.ctx, n.cancel = context.WithCancel(context.Background())
	for log, state := range n.recovered {
		n.MarkUnstarted(log, n.findAwaitedPosition(log, state))
	}
	n.measureDiskSpace()
	n.health.Store(&health.Table{}) // measureHealth reads it.
	n.health.Store(&health.Table{n.config.NodeID: n.measureHealth()})
	n.monitor.Store(liveness.Start(liveness.Config{
		Node: n.config.NodeID, Transport: n.transport, LocalHealth: n.takeHealthReport,
		OnHealth: n.publishHealth, OnChange: n.handlePeerChange, GetZone: n.config.GetZone, Logger: n.config.Logger,
	}))
	n.transfers = n.newTransferEndpoint()
	n.fetcher = n.newFetcher()
	n.Reader = n.newReader()
	n.snapshots = snapshot.New(snapshot.Config{
		Endpoint: n.transfers, Fetcher: n.fetcher, Store: snapshotStore{n.engine, n}, PeerStatus: n.monitor.Load().Peer,
		Node: n.config.NodeID, GetMoveRateLimit: n.getMoveRateLimit, Logger: n.config.Logger,
		EncodeNewerCatalog: n.config.EncodeNewerCatalog, SegmentBytes: n.config.SegmentBytes,
	})
	n.connectShards()
	n.transfers.Start()
	n.background.Go(n.RunLoop)
	n.SetPeers(n.config.Peers)
	n.background.Go(n.monitorLinks)
	n.background.Go(n.persistWitnesses)
	n.background.Go(func() { n.repeat(diskSpaceInterval, n.measureDiskSpace) })
	n.background.Go(func() { n.repeat(progressInterval, n.reportRecoveryProgress) })
	n.background.Go(func() { n.repeat(fillInterval, n.reportFillProgress) })
	n.background.Go(func() { n.fetcher.FillMissingRanges(n.ctx) })
	n.background.Go(n.scrubReplicas)
	n.background.Go(n.convertStores)
	n.background.Go(n.repairDamagedFrames)
	n.background.Go(n.repairDamagedLogs)
	n.background.Go(n.retryFailedRepairs)
	n.background.Go(n.serveTrimSearches)
	n.background.Go(func() { n.repeat(healthInterval, n.resizeBudgets) })
	if len(n.config.FormerDirectories) > 0 {
		n.background.Go(n.scrubInheritedReplicas)
	}
	if n.IsRollbackPossible() {
		n.background.Go(func() { n.repeat(progressInterval, n.maybeClearRollbackMark) })
	}
}

// Close answers all pending requests, stops the node and releases its files and its peer address.
func (n *Node) Close() error {
	n.closeOnce.Do(func() {
		n.cancel()
		n.monitor.Load().Close()
		n.StopLoop()
		n.transport.Close()
		// An install waits for an answer from a shard, which only the engine's stop can replace.
		n.engine.Stop()
		n.snapshots.Close()
		n.transfers.Close()
		n.keyFiles.Close()
		engineErr := n.engine.Close()
		n.background.Wait()
		n.closeErr = errors.Join(engineErr, n.wal.Close())
	})
	return n.closeErr
}

// Failed delivers the first fatal error. If it wraps ErrStateLost, the caller closes the node and rejoins under
// a new NodeID. After a transport.DataLossError, it opens the node again with Config.WitnessedPosition. After any other
// error, such as a failed fsync, the process must exit.
func (n *Node) Failed() <-chan error { return n.failures }

func (n *Node) reportFailure(err error) {
	select {
	case n.failures <- markStateLoss(err):
	default:
	}
}

func markStateLoss(err error) error {
	if errors.Is(err, wal.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrStateLost, err)
	}
	return err
}

// handleGroupCommit runs on the WAL's writer, after the callbacks of the batches have filled the inboxes.
func (n *Node) handleGroupCommit(duration time.Duration, _ int) {
	n.metrics.fsyncSeconds.Observe(duration.Seconds())
	n.FinishGroupCommit()
}

// requestCheckpoints frees the oldest WAL segments.
func (n *Node) requestCheckpoints(logs []ids.LogID) {
	for _, log := range logs {
		if hosted := n.FindReplica(log); hosted != nil {
			hosted.RequestCheckpoint(false)
		}
	}
}

func (n *Node) now() time.Duration { return time.Since(n.startTime) }

// repeat calls action every interval until the node closes.
func (n *Node) repeat(interval time.Duration, action func()) {
	for {
		select {
		case <-timer.AfterAligned(interval):
			action()
		case <-n.ctx.Done():
			return
		}
	}
}
