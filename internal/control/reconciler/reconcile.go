package reconciler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

const (
	reconcileRetryDelay = time.Second
	// maxSaveDelay is how long the durable copy may lack changes of logs that other nodes host.
	maxSaveDelay = 10 * time.Second
	// saveIdleFactor times the duration of a save passes before the next, up to maxSaveIdleTime. It batches
	// the versions of a large catalog.
	saveIdleFactor  = 4
	maxSaveIdleTime = 200 * time.Millisecond
)

// reconciler makes the node's replicas and peers match the catalog. One goroutine owns it.
type reconciler struct {
	Config
	// reconciled is the last argument of OnReconciled, or nil.
	reconciled *catalog.State
	// saved is a catalog that is durable, apart from changes that do not concern this node.
	saved *catalog.State
	// saveDeadline is when those changes are to be saved, or zero if there are none.
	saveDeadline time.Time
	// saveIdleTime is the pause that the last save has caused.
	saveIdleTime time.Duration
	peers        map[ids.NodeID]string
	// started has the arguments with which each replica was last started or updated.
	started           map[ids.LogID]startedReplica
	hasRemovedOrphans bool
	// savedPosition is the catalog position of the durable copy, and recordedPosition that in the WAL.
	savedPosition, recordedPosition catalog.Position
	// replicaHistoryID is the catalog history that the hosted replicas belong to.
	replicaHistoryID uint64
	// inheritedHistoryIDs has the last catalog history in which each log had a replica on a former node ID.
	inheritedHistoryIDs map[ids.LogID]uint64
	// archiveErrors has the logs whose records could not be archived yet. Their files must not be reused or removed.
	archiveErrors map[ids.LogID]error
	// keptGenerations has the recovery generation of each log that had no leader when a restored copy of its survivor returned.
	keptGenerations map[ids.LogID]uint32
	// initial is the durable copy at the start of Run, or nil.
	initial *catalog.State
	// isMoveDeferred means that the last archiveReplicas has not decided on the moved replicas, so none may be deleted.
	isMoveDeferred bool
}

type startedReplica struct {
	log      *catalog.Log
	settings catalog.ReplicaSettings
}

// Run reconciles until ctx ends. It returns node.ErrStateLost if the node's ID has no further use.
func Run(ctx context.Context, config Config) error {
	position := catalog.Position(config.Node.RecoveredCatalogPosition())
	r := &reconciler{
		Config: config, started: map[ids.LogID]startedReplica{}, inheritedHistoryIDs: map[ids.LogID]uint64{},
		recordedPosition: position, replicaHistoryID: position.HistoryID, keptGenerations: map[ids.LogID]uint32{},
	}
	// A node whose disk is full must still start the replicas that its durable copy has.
	if saved, err := r.DurableCopy.Load(); err == nil {
		r.saved, r.savedPosition = r.Cache.State(), saved.Position()
		if r.saved.Position() != saved.Position() {
			r.saved = saved
		}
	}
	r.initial = r.saved
	r.FetchStartCatalog(ctx)
	isSettled, settledEventCount := false, uint64(0)
	for {
		changed := r.Cache.Changed.Next()
		eventCount := r.Cache.CountLocalEvents()
		state := r.Cache.State()
		var err error
		if !isSettled || eventCount != settledEventCount || !r.adoptUnrelatedChanges(state) {
			r.archiveReplicas(ctx, state)
			if err := r.checkMembership(state); err != nil && len(r.archiveErrors) == 0 {
				return err
			}
			err = r.reconcileState(ctx, state)
			isSettled, settledEventCount = err == nil && r.isSettledAt(state), eventCount
		}
		var retry <-chan time.Time
		if err != nil && ctx.Err() == nil {
			r.Logger.Error("cannot bring the replicas in line with the catalog; retrying", "version", state.Version,
				"error", err)
			retry = time.After(reconcileRetryDelay)
		} else if !r.saveDeadline.IsZero() {
			retry = time.After(time.Until(r.saveDeadline))
		}
		r.pauseAfterSave(ctx)
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
			return nil
		}
	}
}

// pauseAfterSave waits for r.saveIdleTime, or until the catalog has a new log for this node, whose creation waits for its replica.
func (r *reconciler) pauseAfterSave(ctx context.Context) {
	if r.saveIdleTime == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.saveIdleTime)
	defer cancel()
	// The error is the end of the pause.
	_ = r.Cache.Changed.WaitUntil(ctx, func() bool {
		state := r.Cache.State()
		// The bound is for the IDs that a recovery of the catalog skips.
		for id := r.saved.NextLogID; id < min(state.NextLogID, r.saved.NextLogID+catalog.MaxLogsPerDelta); id++ {
			if log := state.Log(id); log != nil && log.ReplicaOn(r.Identity.NodeID) != 0 {
				return true
			}
		}
		return false
	})
}

// checkMembership returns node.ErrStateLost if this node's ID has no further use; see checkReplacement.
// A removed node whose name another machine has stays idle instead.
func (r *reconciler) checkMembership(state *catalog.State) error {
	self := state.Node(r.Identity.NodeID)
	if self != nil && self.DiskID != r.Identity.DiskID {
		return fmt.Errorf("%w: another history of the catalog has given node ID %d to %s", node.ErrStateLost, self.ID, self.Name)
	}
	if err := cmp.Or(r.CheckReplacement(state), r.checkUnreportedArchives(state)); err != nil && !r.IsNameReused(state) {
		return err
	}
	if previous := r.reconciled; self == nil && (previous == nil || previous.Node(r.Identity.NodeID) != nil) {
		r.Logger.Warn("this node has been decommissioned; stop it, or erase its data directory to join again")
	}
	return nil
}

// saveCatalog advances r.saved to state. It postpones the write if that is harmless, because a repair
// changes the catalog many times a second. A replica of the catalog never does; see trimCatalogLog.
func (r *reconciler) saveCatalog(state *catalog.State) error {
	r.saveIdleTime = 0
	if r.saved != nil && r.saved.Position() == state.Position() && r.saveDeadline.IsZero() {
		return nil
	}
	startTime := time.Now()
	self := r.Identity.NodeID
	if r.saveDeadline.IsZero() {
		r.saveDeadline = startTime.Add(maxSaveDelay)
	}
	isDue := r.saved == nil || !startTime.Before(r.saveDeadline)
	if isDue || state.Log(ids.CatalogLog).ReplicaOn(self) != 0 || !state.IsSameFor(self, r.saved) {
		if err := r.DurableCopy.Save(state); err != nil {
			return err
		}
		r.savedPosition = state.Position()
		r.saveDeadline, r.saveIdleTime = time.Time{}, min(saveIdleFactor*time.Since(startTime), maxSaveIdleTime)
	}
	r.saved = state
	return nil
}

func (r *reconciler) reconcileState(ctx context.Context, state *catalog.State) error {
	state, err := r.carryOverChanges(ctx, state)
	if err != nil {
		return errors.Join(err, r.startSharedReplicas(r.Cache.State()))
	}
	archiveErr := errors.Join(slices.Collect(maps.Values(r.archiveErrors))...)
	if archiveErr != nil && r.isHistoryReplaced(state) {
		return archiveErr // Only the durable copy tells which replicas belong to the replaced history.
	}
	var saveErr error
	// At cluster version 1, the retry of an archive needs the durable copy from before the removal.
	if archiveErr == nil || r.saved == nil || r.saved.ClusterVersion() >= ids.ClusterVersion2 {
		saveErr = r.saveCatalog(state)
	}
	if r.saved == nil {
		return saveErr
	}
	r.updatePeers(state)
	hosted := r.Node.HostedReplicas()
	// No catalog may remove a replica of another history before archiveReplicas has seen it.
	isOutdated := r.IsOutdated(r.saved) || r.replicaHistoryID != state.HistoryID()
	if !isOutdated {
		r.recordSavedPosition()
	}
	if err := r.startReplicas(r.saved.LogsOn(r.Identity.NodeID), state, hosted, isOutdated); err != nil {
		return err
	}
	if isOutdated {
		return errors.Join(saveErr, archiveErr)
	}
	if err := r.markDeletedReplicas(state); err != nil {
		return err
	}
	for log, replica := range r.Node.HostedReplicas() {
		// A marked replica need not wait for the durable copy, and deleting it may be what frees the disk.
		// After a restore of the cluster, the target of a move may lack the records. Its recovery archives them.
		isRemoved := (r.saved.IsReplicaRemoved(log, replica) && !r.isMoveDeferred) || state.IsLogDeleted(log) ||
			r.Node.DeletionMarks()[log] == replica
		if isRemoved && r.archiveErrors[log] == nil {
			if err := r.Node.DeleteReplica(log); err != nil {
				return fmt.Errorf("delete replica %v of log %d: %w", replica, log, err)
			}
			delete(r.started, log)
		}
	}
	r.reconciled = r.saved
	r.OnReconciled(r.saved, state)
	if err := errors.Join(saveErr, archiveErr); err != nil {
		return err
	}
	return r.removeUnusedFiles(ctx)
}

func (r *reconciler) updatePeers(state *catalog.State) {
	if peers := r.ListPeers(state); !maps.Equal(peers, r.peers) {
		r.Node.SetPeers(peers)
		r.peers = peers
		r.PeerCount.Set(float64(len(peers)))
	}
}

// startSharedReplicas starts the hosted replicas that both state and the durable copy, of a replaced history, list.
// Without a restart they would have kept running during the carry-over, with the settings of that copy.
func (r *reconciler) startSharedReplicas(state *catalog.State) error {
	if r.reconciled != nil || r.IsOutdated(r.saved) {
		return nil
	}
	self, hosted := r.Identity.NodeID, r.Node.HostedReplicas()
	logs := slices.DeleteFunc(slices.Clone(r.saved.LogsOn(self)), func(log *catalog.Log) bool {
		current := state.Log(log.ID)
		return current == nil || current.Deleting || current.ReplicaOn(self) != log.ReplicaOn(self) ||
			hosted[log.ID] != log.ReplicaOn(self)
	})
	r.updatePeers(state)
	if err := r.startReplicas(logs, r.saved, hosted, false); err != nil {
		return err
	}
	r.reconciled = r.saved
	r.OnReconciled(r.saved, r.saved)
	return nil
}

// startReplicas starts or updates the replicas of logs, which the durable catalog assigns to this node.
func (r *reconciler) startReplicas(
	logs []*catalog.Log, newest *catalog.State, hosted map[ids.LogID]ids.ReplicaID, isOutdated bool,
) error {
	var specs []node.ReplicaSpec
	for _, log := range logs {
		replica := log.ReplicaOn(r.Identity.NodeID)
		settings := r.saved.SelectSettings(log.ID, newest)
		if r.started[log.ID] == (startedReplica{log: log, settings: settings}) || newest.IsLogDeleted(log.ID) ||
			hosted[log.ID].Generation() > replica.Generation() {
			continue
		}
		if r.archiveErrors[log.ID] != nil {
			continue
		}
		// An existing replica of the catalog may be needed for the majority that has a newer version.
		if isOutdated && (log.ID != ids.CatalogLog || hosted[log.ID] != replica) {
			continue
		}
		spec := node.ReplicaSpec{
			Log: log.ID, Replica: replica, Settings: settings, IsNew: r.IsNewReplica(log.ID, replica),
		}
		spec.AllowsTail = log.ID != ids.CatalogLog && !catalog.IsInternalLog(log.Name)
		spec.DefersHistory = log.IsHistoryDeferred(replica)
		spec.IsRestored = log.Origin != nil && slices.Contains(log.Origin.Voters, replica)
		spec.RecoveryPoints = log.ListRecoveryPoints()
		if slices.Contains(log.InitialVoters, replica) {
			spec.InitialVoters = log.InitialVoters
		}
		for other := range log.Replicas() {
			if other != replica {
				spec.OtherReplicas = append(spec.OtherReplicas, other)
			}
		}
		specs = append(specs, spec)
	}
	if len(specs) == 0 {
		return nil
	}
	if err := r.Node.CreateReplicas(specs); err != nil {
		return fmt.Errorf("start %d replicas: %w", len(specs), err)
	}
	for _, spec := range specs {
		log := r.saved.Log(spec.Log)
		r.started[spec.Log] = startedReplica{log: log, settings: spec.Settings}
		r.Node.RecordListedGeneration(spec.Log, spec.Replica, log.ComputeRecoveryGeneration())
	}
	return nil
}

// markDeletedReplicas makes the deletions of logs, and the ends of moves, durable that state has and the durable copy lacks. A mark lasts until the
// durable copy has the replica's removal.
func (r *reconciler) markDeletedReplicas(state *catalog.State) error {
	marks := maps.Clone(r.Node.DeletionMarks())
	if r.saved.Position() != state.Position() {
		self := r.Identity.NodeID
		for _, log := range slices.Concat(r.saved.LogsOn(self), state.LogsOn(self)) {
			if (state.IsLogDeleted(log.ID) && marks[log.ID] == 0) || r.hasMovedAway(state, log) {
				marks[log.ID] = log.ReplicaOn(self)
			}
		}
	}
	maps.DeleteFunc(marks, r.saved.IsReplicaRemoved)
	return r.Node.SaveDeletionMarks(marks)
}
