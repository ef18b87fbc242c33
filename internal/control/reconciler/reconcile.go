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
	"github.com/saltmarsh/weir/internal/sys/timer"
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
	// started has the catalog entry with which each replica was last started or updated.
	started           map[ids.LogID]*catalog.Log
	hasRemovedOrphans bool
	// archiveErrors has the logs whose records could not be archived yet. Their files must not be reused or removed.
	archiveErrors map[ids.LogID]error
}

// Run reconciles until ctx ends. It returns node.ErrStateLost if the node's ID has no further use.
func Run(ctx context.Context, config Config) error {
	r := &reconciler{Config: config, started: map[ids.LogID]*catalog.Log{}}
	// A node whose disk is full must still start the replicas that its durable copy has.
	if saved, err := r.DurableCopy.Load(); err == nil {
		r.saved = r.Cache.State()
		if r.saved.Position() != saved.Position() {
			r.saved = saved
		}
	}
	r.FetchStartCatalog(ctx)
	for {
		changed := r.Cache.Changed.Next()
		state := r.Cache.State()
		r.archiveReplicas(state)
		if err := r.checkMembership(state); err != nil && len(r.archiveErrors) == 0 {
			return err
		}
		var retry <-chan time.Time
		if err := r.reconcileState(ctx, state); err != nil && ctx.Err() == nil {
			r.Logger.Error("cannot bring the replicas in line with the catalog; retrying", "version", state.Version,
				"error", err)
			retry = time.After(reconcileRetryDelay)
		} else if !r.saveDeadline.IsZero() {
			retry = time.After(time.Until(r.saveDeadline))
		}
		timer.Wait(ctx, r.saveIdleTime)
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
			return nil
		}
	}
}

// checkMembership returns node.ErrStateLost if this node's ID has no further use; see checkReplacement.
func (r *reconciler) checkMembership(state *catalog.State) error {
	if err := cmp.Or(r.CheckReplacement(state), r.checkUnreportedArchives(state)); err != nil {
		return err
	}
	self := state.Node(r.Identity.NodeID)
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
		r.Node.RecordCatalogPosition(node.CatalogPosition(state.Position()))
		r.saveDeadline, r.saveIdleTime = time.Time{}, min(saveIdleFactor*time.Since(startTime), maxSaveIdleTime)
	}
	r.saved = state
	return nil
}

func (r *reconciler) reconcileState(ctx context.Context, state *catalog.State) error {
	state, err := r.carryOverChanges(ctx, state)
	if err != nil {
		return err
	}
	archiveErr := errors.Join(slices.Collect(maps.Values(r.archiveErrors))...)
	if archiveErr != nil && r.isHistoryReplaced(state) {
		return archiveErr // Only the durable copy tells which replicas belong to the replaced history.
	}
	saveErr := r.saveCatalog(state)
	if r.saved == nil {
		return saveErr
	}
	if peers := r.ListPeers(state); !maps.Equal(peers, r.peers) {
		r.Node.SetPeers(peers)
		r.peers = peers
		r.PeerCount.Set(float64(len(peers)))
	}
	hosted := r.Node.HostedReplicas()
	isOutdated := r.IsOutdated(r.saved)
	if err := r.startReplicas(state, hosted, isOutdated); err != nil {
		return err
	}
	if isOutdated {
		return saveErr
	}
	for log, replica := range r.Node.HostedReplicas() {
		// A deleted log need not wait for the durable copy, and deleting it may be what frees the disk.
		isRemoved := r.saved.IsReplicaRemoved(log, replica) || state.IsLogDeleted(log)
		if isRemoved && r.archiveErrors[log] == nil {
			if err := r.Node.DeleteReplica(log); err != nil {
				return fmt.Errorf("delete replica %v of log %d: %w", replica, log, err)
			}
			delete(r.started, log)
		}
	}
	r.reconciled = r.saved
	r.OnReconciled(r.saved)
	if err := errors.Join(saveErr, archiveErr); err != nil {
		return err
	}
	return r.removeUnusedFiles()
}

// startReplicas starts or updates the replicas that the durable catalog assigns to this node.
func (r *reconciler) startReplicas(newest *catalog.State, hosted map[ids.LogID]ids.ReplicaID, isOutdated bool) error {
	var specs []node.ReplicaSpec
	for _, log := range r.saved.LogsOn(r.Identity.NodeID) {
		replica := log.ReplicaOn(r.Identity.NodeID)
		if r.started[log.ID] == log || newest.IsLogDeleted(log.ID) ||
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
			Log: log.ID, Replica: replica, Settings: log.Settings, IsNew: r.IsNewReplica(log.ID, replica),
		}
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
		r.started[spec.Log] = r.saved.Log(spec.Log)
	}
	return nil
}

// removeUnusedFiles deletes the subdirectories of former node IDs that no log refers to any more and,
// once per session, the files of replicas whose deletion a crash interrupted, or that no new replica inherited.
func (r *reconciler) removeUnusedFiles() error {
	for id, diskID := range r.Identity.FormerDisks {
		if r.saved.Node(id) == nil && catalog.ValidateName("disk", diskID) == nil {
			if err := r.Directory.RemoveNode(diskID); err != nil {
				return err
			}
		}
	}
	if r.hasRemovedOrphans || len(r.ListFormerDirectories(r.saved)) > 0 {
		return nil
	}
	r.hasRemovedOrphans = true
	return r.Node.RemoveOrphans()
}
