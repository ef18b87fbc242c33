package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/sys/pace"
)

const (
	reconcileRetryDelay = time.Second
	// maxSaveDelay is how long the durable copy may lack changes of logs that other nodes host.
	maxSaveDelay = 10 * time.Second
	// saveIdleFactor times the duration of a save passes before the next, up to maxSaveIdleTime. It batches
	// the versions of a large catalog.
	saveIdleFactor     = 4
	maxSaveIdleTime    = 200 * time.Millisecond
	leaderPollInterval = 5 * time.Millisecond
)

// reconciler makes the node's replicas and peers match the catalog. One goroutine owns it.
type reconciler struct {
	*session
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

func (s *session) reconcileReplicas(ctx context.Context) error {
	r := &reconciler{session: s, started: map[ids.LogID]*catalog.Log{}}
	// A node whose disk is full must still start the replicas that its durable copy has.
	if saved, err := s.loadCatalog(); err == nil {
		if r.saved = s.Catalog(); r.saved.Position() != saved.Position() {
			r.saved = saved
		}
	}
	s.fetchStartCatalog(ctx)
	for {
		changed := s.catalog.changed.next()
		state := s.Catalog()
		r.archiveReplicas(state)
		if err := r.checkMembership(state); err != nil && len(r.archiveErrors) == 0 {
			return err
		}
		var retry <-chan time.Time
		if err := r.reconcileState(ctx, state); err != nil && ctx.Err() == nil {
			s.logger.Error("cannot bring the replicas in line with the catalog; retrying", "version", state.Version, "error", err)
			retry = time.After(reconcileRetryDelay)
		} else if !r.saveDeadline.IsZero() {
			retry = time.After(time.Until(r.saveDeadline))
		}
		pace.Wait(ctx, r.saveIdleTime)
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
	if err := cmp.Or(r.checkReplacement(state), r.checkUnreportedArchives(state)); err != nil {
		return err
	}
	self := state.Node(r.identity.NodeID)
	if previous := r.reconciled.Load(); self == nil && (previous == nil || previous.Node(r.identity.NodeID) != nil) {
		r.logger.Warn("this node has been decommissioned; stop it, or erase its data directory to join again")
	}
	return nil
}

// saveCatalog advances r.saved to state. It postpones the write if that is harmless, because the whole catalog
// is written, and a repair changes it many times a second. A replica of the catalog never does; see trimCatalogLog.
func (r *reconciler) saveCatalog(state *catalog.State) error {
	r.saveIdleTime = 0
	if r.saved != nil && r.saved.Position() == state.Position() && r.saveDeadline.IsZero() {
		return nil
	}
	startTime, self := time.Now(), r.identity.NodeID
	if r.saveDeadline.IsZero() {
		r.saveDeadline = startTime.Add(maxSaveDelay)
	}
	isDue := r.saved == nil || !startTime.Before(r.saveDeadline)
	if isDue || state.Log(ids.CatalogLog).ReplicaOn(self) != 0 || !state.IsSameFor(self, r.saved) {
		if err := r.directory.SaveCatalog(state.Encode()); err != nil {
			return err
		}
		r.node.RecordCatalogPosition(node.CatalogPosition(state.Position()))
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
	if peers := r.listPeers(state); !maps.Equal(peers, r.peers) {
		r.node.SetPeers(peers)
		r.peers = peers
		r.metrics.peerCount.Set(float64(len(peers)))
	}
	hosted := r.node.HostedReplicas()
	isOutdated := r.isOutdated(r.saved)
	if err := r.startReplicas(state, hosted, isOutdated); err != nil {
		return err
	}
	if isOutdated {
		return saveErr
	}
	for log, replica := range r.node.HostedReplicas() {
		// A deleted log need not wait for the durable copy, and deleting it may be what frees the disk.
		isRemoved := r.saved.IsReplicaRemoved(log, replica) || state.IsLogDeleted(log)
		if isRemoved && r.archiveErrors[log] == nil {
			if err := r.node.DeleteReplica(log); err != nil {
				return fmt.Errorf("delete replica %v of log %d: %w", replica, log, err)
			}
			delete(r.started, log)
		}
	}
	r.reconciled.Store(r.saved)
	r.reconciledChanged.broadcast()
	if err := errors.Join(saveErr, archiveErr); err != nil {
		return err
	}
	return r.removeUnusedFiles()
}

// startReplicas starts or updates the replicas that the durable catalog assigns to this node.
func (r *reconciler) startReplicas(newest *catalog.State, hosted map[ids.LogID]ids.ReplicaID, isOutdated bool) error {
	var specs []node.ReplicaSpec
	for _, log := range r.saved.LogsOn(r.identity.NodeID) {
		replica := log.ReplicaOn(r.identity.NodeID)
		if r.started[log.ID] == log || newest.IsLogDeleted(log.ID) || hosted[log.ID].Generation() > replica.Generation() {
			continue
		}
		if r.archiveErrors[log.ID] != nil {
			continue
		}
		// An existing replica of the catalog may be needed for the majority that has a newer version.
		if isOutdated && (log.ID != ids.CatalogLog || hosted[log.ID] != replica) {
			continue
		}
		spec := node.ReplicaSpec{Log: log.ID, Replica: replica, Settings: ConvertSettings(log.Settings), IsNew: r.isNewReplica(log.ID, replica)}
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
	if err := r.node.CreateReplicas(specs); err != nil {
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
	for id, diskID := range r.identity.FormerDisks {
		if r.saved.Node(id) == nil && catalog.ValidateName("disk", diskID) == nil {
			if err := r.directory.RemoveNode(diskID); err != nil {
				return err
			}
		}
	}
	if r.hasRemovedOrphans || len(r.listFormerDirectories(r.saved)) > 0 {
		return nil
	}
	r.hasRemovedOrphans = true
	return r.node.RemoveOrphans()
}

// listPeers returns the peer addresses of the nodes that share a log with this one.
func (s *session) listPeers(state *catalog.State) map[ids.NodeID]string {
	peers := map[ids.NodeID]string{}
	for id := range state.ListPeers(s.identity.NodeID) {
		if peer := s.lookUpNode(state, id); peer != nil {
			peers[id] = peer.PeerAddress
		}
	}
	return peers
}

// ConvertSettings returns a log's settings in their API form.
func ConvertSettings(settings catalog.Settings) *weirv1.LogSettings {
	return &weirv1.LogSettings{
		RetentionBytes:      settings.RetentionBytes,
		RetentionMs:         uint64(settings.RetentionAge.Milliseconds()),
		IdempotencyWindowMs: uint64(settings.IdempotencyWindow.Milliseconds()),
	}
}

// waitForPosition returns the reconciled catalog once it has reached expected, and fails if it is of a later history.
func (s *session) waitForPosition(ctx context.Context, expected catalog.Position) (*catalog.State, error) {
	var state *catalog.State
	err := s.reconciledChanged.waitUntil(ctx, func() bool {
		state = s.reconciled.Load()
		return state != nil && !expected.IsAfter(state.Position())
	})
	if err == nil && state.HistoryID() != expected.HistoryID {
		return nil, errOtherHistory
	}
	return state, err
}

// waitForLeaders returns once the local replicas of the logs from firstLog on know a leader or are removed.
func (s *session) waitForLeaders(ctx context.Context, state *catalog.State, firstLog ids.LogID) error {
	for _, log := range state.LogsOn(s.identity.NodeID) {
		replica := log.ReplicaOn(s.identity.NodeID)
		for log.ID >= firstLog && s.node.Leader(log.ID) == 0 && !s.Catalog().IsReplicaRemoved(log.ID, replica) {
			if !pace.Wait(ctx, leaderPollInterval) {
				return ctx.Err()
			}
		}
	}
	return nil
}
