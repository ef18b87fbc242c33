package cluster

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/control/forcedrecovery"
	"github.com/saltmarsh/weir/internal/control/membership"
	"github.com/saltmarsh/weir/internal/control/reconciler"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/internal/sys/wakeup"
)

const leaderPollInterval = 5 * time.Millisecond

// session is the life of the node under one node ID.
type session struct {
	*Cluster
	identity *datadir.Identity
	node     *node.Node
	// witnessedPosition is node.Config.WitnessedPosition.
	witnessedPosition uint64

	// reconciled is the newest catalog that the node's replicas reflect, and nil before the first.
	reconciled        atomic.Pointer[catalog.State]
	reconciledChanged wakeup.Signal
	// retentionCatalog is the newest catalog whose retention the replicas follow. It is set before reconciled.
	retentionCatalog atomic.Pointer[catalog.State]
	// isArchivePending is reconciler.Config.IsArchivePending.
	isArchivePending atomic.Bool
	// startCatalog has every replica that was placed before the session. See confirmReplicas.
	startCatalog atomic.Pointer[catalog.State]
	// replacedHistoryID is the history that the last forced recovery of the catalog in this session is to end, or nil.
	replacedHistoryID atomic.Pointer[uint64]
	// supersededStatuses has the last statuses with a SupersedingLeader, or is nil.
	supersededStatuses atomic.Pointer[map[ids.LogID]node.ReplicaStatus]
	// polledAt is when the node last found its catalog current.
	polledAt      atomic.Pointer[time.Time]
	verifications verifications
	// commitSlot is held from the read of the catalog's end until the append there. Its waiters form a queue.
	commitSlot  *semaphore.Weighted
	idleReports idleReports
	commitQueue commitQueue
	// controllerFailure is nil unless the controller runs here, and the last of its commits has failed.
	controllerFailure atomic.Pointer[controllerFailure]
	// lastReport is the last report to the controller.
	lastReport controller.ReportBaseline
	dryRuns    forcedrecovery.DryRunTable
}

// runSessions runs the node until ctx ends or it fails. It takes a new ID whenever its WAL is unusable. A WAL that is
// merely old is kept, with suspect replicas, because it may be the best copy of a log.
func (c *Cluster) runSessions(ctx context.Context) error {
	var dataLoss *transport.DataLossError
	for {
		if err := c.member.WaitForMembership(ctx); err != nil {
			return err
		}
		if err := c.migrateDirectory(ctx); err != nil {
			return err
		}
		err := c.runSession(ctx, dataLoss)
		dataLoss, _ = errors.AsType[*transport.DataLossError](err)
		if dataLoss != nil {
			continue
		}
		if !errors.Is(err, node.ErrStateLost) {
			return err
		}
		if err := c.handleStateLoss(ctx, err); err != nil {
			return err
		}
	}
}

// runSession opens the node and runs it. dataLoss is the error that ended the previous session, or nil.
func (c *Cluster) runSession(ctx context.Context, dataLoss *transport.DataLossError) error {
	s := &session{Cluster: c, identity: c.member.Identity(), commitSlot: semaphore.NewWeighted(1)}
	lossErr := s.directory.CheckNodeFiles(s.identity.DiskID)
	rollback, err := s.directory.CheckRollback(s.identity.DiskID)
	if err != nil {
		return err
	}
	if dataLoss != nil {
		rollback.Evidence = dataLoss
		s.witnessedPosition = dataLoss.WitnessedPosition
		// The peer may have witnessed a copy that runs at a newer address. Without an answer, announceAttributes finds it.
		s.trySyncCatalog(ctx)
	}
	if err := s.checkDuplicate(ctx); err != nil {
		return err
	}
	if rollback.Evidence != nil {
		c.suspectsNewReplicas.Store(true)
		s.logger.Warn("the data directory may be an old copy", "reason", rollback.Evidence)
		if err := s.checkSoleVoters(ctx); err != nil {
			return err
		}
	}
	if lossErr != nil {
		return fmt.Errorf("%w: %w", node.ErrStateLost, lossErr)
	}
	if err := s.openNode(rollback); err != nil {
		return err
	}
	c.suspectsNewReplicas.Store(s.node.IsRollbackPossible())
	// In this order, a crash at any point leaves a file that explains a chown after the last stop.
	hasStamp := s.renewStamp()
	if err := s.directory.RemoveCleanStop(); err != nil {
		return errors.Join(err, s.node.Close())
	}
	if err := s.dryRuns.Load(s.config.Node.FS, s.directory); err != nil {
		s.logger.Warn("ignoring the saved dry runs of recoveries", "file", forcedrecovery.DryRunsFileName, "error", err)
	}
	s.isArchivePending.Store(true) // The reconciler has not looked at the stores yet.
	c.session.Store(s)
	group, ctx := errgroup.WithContext(ctx)
	for _, job := range []func(context.Context) error{
		s.followCatalog, s.trimCatalogLog, s.reconcileReplicas, s.announceAttributes, s.runController,
		s.confirmReplicas, s.reinstateNode, s.finishDeletions, s.compareReplicas,
		s.watchOlderMembers, s.verifyLastReplicas, s.followPeerPorts, s.saveDryRuns, s.checkOwnPort,
	} {
		group.Go(func() error { return job(ctx) })
	}
	group.Go(func() error { return s.keepStampCurrent(ctx, hasStamp) })
	group.Go(func() (err error) {
		select {
		case err = <-s.node.Failed():
		case <-ctx.Done():
		}
		return err
	})
	// Closing the node first ends any call in which a job is blocked.
	<-ctx.Done()
	c.session.Store(nil)
	c.closeErr = s.node.Close()
	err = group.Wait()
	if err == nil && c.closeErr == nil {
		s.recordCleanStop()
	}
	return err
}

func (s *session) openNode(rollback datadir.RollbackCheck) (err error) {
	state := s.Catalog()
	config := s.config.Node
	if count, err := hex.Decode(config.ClusterID[:], []byte(fmt.Sprintf("%.32s", s.identity.ClusterID))); err != nil || count != membership.ClusterIDBytes {
		return fmt.Errorf("%s has the invalid cluster ID %q", datadir.IdentityFileName, s.identity.ClusterID)
	}
	config.NodeID, config.Directory = s.identity.NodeID, s.directory.GetNodePath(s.identity.DiskID)
	if recorded := state.Node(config.NodeID); recorded != nil && recorded.DiskID != s.identity.DiskID {
		return fmt.Errorf("%s has node ID %d, which belongs to node %s; delete the file to make this node join again as an empty one",
			datadir.IdentityFileName, config.NodeID, recorded.Name)
	}
	config.PeerAddress, config.AdvertisedPeerAddress = cmp.Or(config.PeerAddress,
		s.config.PeerAddress), s.config.PeerAddress
	config.Logger = cmp.Or(config.Logger, s.logger)
	config.Peers = s.listPeers(state)
	config.IsRollbackPossible = rollback.Evidence != nil
	config.WitnessedPosition = s.witnessedPosition
	config.CleanStopPosition = rollback.CleanStopPosition
	config.FormerDirectories = s.listFormerDirectories()
	config.GetZone = s.getZone
	config.GetClusterVersion = s.ClusterVersion
	config.EncodeNewerCatalog = s.encodeNewerCatalog
	s.node, err = node.Open(config)
	return err
}

func (s *session) saveDryRuns(ctx context.Context) error {
	s.dryRuns.SaveChanges(ctx, s.config.Node.FS, s.directory, s.logger)
	return nil
}

// listFormerDirectories returns the subdirectories of former node IDs, newest first. The newest has the store, even if
// only an older ID is still in the catalog.
func (s *session) listFormerDirectories() (directories []string) {
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(s.identity.FormerDisks))) {
		diskID := s.identity.FormerDisks[id]
		if catalog.ValidateName("disk", diskID) == nil && !s.directory.IsNodeMissing(diskID) {
			directories = append(directories, s.directory.GetNodePath(diskID))
		}
	}
	return directories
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

// HasPendingArchives reports whether this node may have records that it has yet to archive.
func (c *Cluster) HasPendingArchives() bool {
	s := c.session.Load()
	if s == nil {
		return true
	}
	examined := s.retentionCatalog.Load()
	return examined == nil || s.isArchivePending.Load() || s.Catalog().HasForcedOperationSince(examined)
}

// waitForPosition returns the reconciled catalog once it has reached expected, and fails if it is of a later history.
func (s *session) waitForPosition(ctx context.Context, expected catalog.Position) (*catalog.State, error) {
	var state *catalog.State
	err := s.reconciledChanged.WaitUntil(ctx, func() bool {
		state = s.reconciled.Load()
		return state != nil && !expected.IsAfter(state.Position())
	})
	if err == nil && state.HistoryID() != expected.HistoryID {
		return nil, catalogsync.ErrOtherHistory
	}
	return state, err
}

// waitForLeaders returns once the local replicas of the logs from firstLog on know a leader or are removed.
func (s *session) waitForLeaders(ctx context.Context, state *catalog.State, firstLog ids.LogID) error {
	for _, log := range slices.Backward(state.LogsOn(s.identity.NodeID)) {
		if log.ID < firstLog {
			break
		}
		replica := log.ReplicaOn(s.identity.NodeID)
		for s.node.Leader(log.ID) == 0 && !s.Catalog().IsReplicaRemoved(log.ID, replica) {
			if !timer.Wait(ctx, leaderPollInterval) {
				return ctx.Err()
			}
		}
	}
	return nil
}

func (s *session) reconcileReplicas(ctx context.Context) error {
	return reconciler.Run(ctx, reconciler.Config{
		Node:              s.node,
		Identity:          s.identity,
		Directory:         s.directory,
		Cache:             s.catalog,
		Client:            s.Client,
		Logger:            s.logger,
		PeerCount:         s.metrics.peerCount,
		DurableCopy:       s.durableCopy,
		FetchStartCatalog: s.fetchStartCatalog,
		CheckReplacement:  s.checkReplacement,
		IsNameReused:      s.isNameReused,
		IsArchivePending:  &s.isArchivePending,
		IsOutdated:        s.isOutdated,
		IsUnconfirmed:     s.isUnconfirmed,
		IsNewReplica:      s.isNewReplica,
		WasListedAtStart:  s.wasListedAtStart,
		ListPeers:         s.listPeers,
		FindLeaders: func(ctx context.Context, logs []*catalog.Log) map[ids.LogID]node.Leadership {
			return s.FindLeaders(ctx, s.node, logs, nil)
		},
		FindSupersedingLeader: s.findSupersedingLeader,
		OnReconciled: func(saved, newest *catalog.State) {
			s.retentionCatalog.Store(newest)
			s.reconciled.Store(saved)
			s.reconciledChanged.Broadcast()
		},
	})
}
