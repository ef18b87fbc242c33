package node

import (
	"errors"
	"fmt"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/archive"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// ReplicaSpec describes a replica that the catalog has placed on this node.
type ReplicaSpec struct {
	Log     ids.LogID
	Replica ids.ReplicaID
	// InitialVoters is nil for a replica that is added to an existing log.
	InitialVoters []ids.ReplicaID
	// OtherReplicas are the snapshot sources of a replica without a configuration; see also raft.Raft.SetOtherReplicas.
	OtherReplicas []ids.ReplicaID
	Settings      catalog.Settings
	// IsNew means that the replica was placed after the node's start, so it has no state to lose.
	IsNew bool
	// RecoveryPoints lists the forced recoveries of the log, oldest first.
	RecoveryPoints []ids.RecoveryPoint
}

func convertSettings(settings catalog.Settings) replica.Settings {
	return replica.Settings{
		Retention: sequencer.Retention{
			MaxBytes: settings.RetentionBytes,
			MaxAge:   settings.RetentionAge,
		},
		KeyWindow: settings.IdempotencyWindow,
	}
}

// CreateReplicas starts replicas, from their recovered state if there is any, and updates the settings of those
// that are running. A recovered replica does not run until it is named here. Another replica of the same log is
// deleted first.
func (n *Node) CreateReplicas(specs []ReplicaSpec) error {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	var errs []error
	started, startCount := make(chan error, len(specs)), 0
	for _, spec := range specs {
		if id := n.findHostedID(spec.Log); id != 0 && id != spec.Replica {
			if err := n.deleteReplica(spec.Log); err != nil {
				errs = append(errs, err)
				continue
			}
		}
		if hosted := n.findReplica(spec.Log); hosted != nil {
			hosted.recoveryPoints.Store(&spec.RecoveryPoints)
			settings := convertSettings(spec.Settings)
			hosted.post(func(r *replica.Replica) {
				hosted.otherReplicas = spec.OtherReplicas
				r.SetOtherReplicas(spec.OtherReplicas)
				r.SetSettings(settings)
			})
			continue
		}
		n.startReplica(spec, started)
		startCount++
	}
	for range startCount {
		select {
		case err := <-started:
			errs = append(errs, err)
		case <-n.ctx.Done():
			return errClosed
		}
	}
	return errors.Join(errs...)
}

// startReplica opens the store of spec.Log, starts the replica, and sends one result to started. A replica whose
// store is too damaged to start stays stopped; see ListDamagedLogs. Any other error is a failure of the node.
func (n *Node) startReplica(spec ReplicaSpec, started chan<- error) {
	s := n.findShard(spec.Log)
	hosted := &hostedReplica{shard: s, log: spec.Log, id: spec.Replica, otherReplicas: spec.OtherReplicas, timerIndex: notScheduled}
	hosted.recoveryPoints.Store(&spec.RecoveryPoints)
	finish := func(err error) {
		if errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrDiverged) || errors.Is(err, errArchived) {
			n.config.Logger.Error("a replica cannot start from its stored records; it is replaced if the log has a majority without it",
				"log", spec.Log, "replica", spec.Replica, "error", err)
			hosted.isDamaged.Store(true)
			err = nil
		}
		if err != nil {
			err = fmt.Errorf("start replica=%v of log=%d: %w", spec.Replica, spec.Log, err)
			n.reportFailure(err)
		}
		s.inbox.addTask(func() { delete(s.unstartedLogs, spec.Log) })
		started <- err
	}
	config, err := n.buildReplicaConfig(spec)
	if err != nil {
		finish(err)
		return
	}
	delete(n.recovered, spec.Log)
	n.replicas.Store(spec.Log, hosted)
	if n.archives.Contains(archive.FormatID(spec.Log, spec.Replica)) {
		finish(errArchived)
		return
	}
	n.engine.Open(spec.Log, spec.Replica, config.Checkpoint, hosted, func(keys []sequencer.Key, err error) {
		if err != nil {
			finish(err)
			return
		}
		config.Keys = keys
		s.inbox.addTask(func() { finish(s.runReplica(hosted, config)) })
	})
}

func (n *Node) buildReplicaConfig(spec ReplicaSpec) (replica.Config, error) {
	s := n.findShard(spec.Log)
	config := replica.Config{
		Log: spec.Log, ID: spec.Replica, Settings: convertSettings(spec.Settings),
		Pool: n.pool, Cache: s.cache, Ledger: &s.ledger, Scratch: &s.scratch, Seed: n.replicaSeeds.Uint64(),
		Checkpoint: checkpoint.Checkpoint{Configuration: raft.Configuration{Voters: slices.Clone(spec.InitialVoters)}},
	}
	config.Diverged = n.divergenceMarks[spec.Log] == spec.Replica
	state := n.recovered[spec.Log]
	// A replica without state may have lost all of it, if the directory is a copy from before its creation.
	config.IsRollbackPossible = n.isRollbackPossible.Load() && !spec.IsNew
	if state == nil {
		return config, nil
	}
	config.HardState, config.Entries = state.HardState, state.Entries
	config.VoteFloor = raft.Position{Term: state.VoteFloor.Term, Index: state.VoteFloor.Index}
	var err error
	if state.Checkpoint != nil {
		config.Checkpoint, err = checkpoint.Decode(state.Checkpoint)
	}
	return config, err
}

func (s *shard) runReplica(hosted *hostedReplica, config replica.Config) error {
	var err error
	if hosted.replica, err = replica.New(config, hosted); err != nil {
		return err
	}
	s.replicas[hosted.log] = hosted
	r := hosted.touch()
	r.SetOtherReplicas(hosted.otherReplicas)
	hosted.leader.store(r.Leader().Node(), r.Term())
	hosted.updatePeers()
	return nil
}

func (s *shard) stopReplica(hosted *hostedReplica) {
	hosted.replica.Close()
	hosted.replica = nil
	hosted.setPeers(nil)
	hosted.leader.store(0, 0)
	hosted.wakeOffsetWaiters()
	hosted.CancelRecovery()
	s.timers.cancel(hosted)
	delete(s.replicas, hosted.log)
}

// stopReplica stops the local replica of log for good, if there is one. It requires lifecycleMutex.
func (n *Node) stopReplica(log ids.LogID) error {
	hosted := n.findReplica(log)
	if hosted == nil {
		return nil
	}
	return hosted.shard.call(func() {
		if hosted.replica != nil {
			hosted.shard.stopReplica(hosted)
		}
		// No record of the replica may follow the WAL's delete record.
		hosted.shard.submitWrites()
	})
}

// DeleteReplica stops the local replica of log, if there is one, and removes its data.
func (n *Node) DeleteReplica(log ids.LogID) error {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	return n.deleteReplica(log)
}

func (n *Node) deleteReplica(log ids.LogID) error {
	id := n.findHostedID(log)
	if id == 0 {
		return nil
	}
	if err := n.stopReplica(log); err != nil {
		return err
	}
	// A crash may have left some files of the replica's archive in its store.
	if n.archives.Contains(archive.FormatID(log, id)) {
		if err := n.archives.Create(archive.Origin{Log: log, Replica: id}, n.engine); err != nil {
			return err
		}
	}
	s := n.findShard(log)
	s.inbox.addTask(func() { delete(s.unstartedLogs, log) })
	delete(n.recovered, log)
	n.replicas.Delete(log)
	deleted := make(chan error, 1)
	n.engine.Delete(log, id, func(err error) { deleted <- err })
	select {
	case err := <-deleted:
		if err == nil {
			n.removeDivergenceMark(log)
		}
		return err
	case <-n.ctx.Done():
		return errClosed
	}
}

// RemoveOrphans removes the files of logs that have no running replica. It does nothing while a recovered
// or damaged replica is neither started nor deleted.
func (n *Node) RemoveOrphans() error {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	if n.hasStoppedReplicas() {
		return nil
	}
	n.hasRemovedOrphans.Store(true)
	return n.engine.RemoveOrphans()
}

// hasStoppedReplicas requires lifecycleMutex.
func (n *Node) hasStoppedReplicas() bool { return len(n.recovered) > 0 || len(n.ListDamagedLogs()) > 0 }

// ListDamagedLogs returns the logs whose replica could not start. A replica that does not run cannot be repaired
// from its peers, so it must be replaced.
func (n *Node) ListDamagedLogs() (logs []ids.LogID) {
	for _, value := range n.replicas.Range {
		if hosted := value.(*hostedReplica); hosted.isDamaged.Load() {
			logs = append(logs, hosted.log)
		}
	}
	return logs
}

// HostedReplicas returns the node's replicas, including the recovered ones that were not started.
func (n *Node) HostedReplicas() map[ids.LogID]ids.ReplicaID {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	hostedIDs := make(map[ids.LogID]ids.ReplicaID)
	for log, state := range n.recovered {
		hostedIDs[log] = state.Replica
	}
	for _, value := range n.replicas.Range {
		hosted := value.(*hostedReplica)
		hostedIDs[hosted.log] = hosted.id
	}
	return hostedIDs
}

// findHostedID returns the ID of the running or recovered replica of log, or 0.
func (n *Node) findHostedID(log ids.LogID) ids.ReplicaID {
	if state := n.recovered[log]; state != nil {
		return state.Replica
	}
	return n.FindReplicaID(log)
}

// FindReplicaID returns the ID of the started replica of log, or 0. It does not block.
func (n *Node) FindReplicaID(log ids.LogID) ids.ReplicaID {
	if hosted := n.findReplica(log); hosted != nil {
		return hosted.id
	}
	return 0
}

func (n *Node) findReplica(log ids.LogID) *hostedReplica {
	value, _ := n.replicas.Load(log)
	hosted, _ := value.(*hostedReplica)
	return hosted
}

// Leader returns the leader that the local replica of log knows, or 0. It does not block.
func (n *Node) Leader(log ids.LogID) ids.NodeID {
	if hosted := n.findReplica(log); hosted != nil {
		return hosted.leader.load().Node
	}
	return 0
}

// RecordAbstention is raft.Raft.RecordAbstention for the local replica of log, if there is one.
func (n *Node) RecordAbstention(log ids.LogID, peer ids.NodeID) {
	if hosted := n.findReplica(log); hosted != nil {
		hosted.post(func(r *replica.Replica) { r.RecordAbstention(peer) })
	}
}

// ChangeConfiguration makes the local replica, if it leads, move towards voters. It is idempotent and does not
// wait for the change.
func (n *Node) ChangeConfiguration(log ids.LogID, voters []ids.ReplicaID) error {
	return n.callReplica(log, func(hosted *hostedReplica) error {
		return hosted.convertLeaderError(hosted.touch().ChangeConfiguration(voters))
	})
}

// TransferLeadership starts a transfer to the replica on target, or to the best follower if target is 0.
func (n *Node) TransferLeadership(log ids.LogID, target ids.NodeID) error {
	return n.callReplica(log, func(hosted *hostedReplica) error {
		var transferee ids.ReplicaID
		if target != 0 {
			voters := hosted.replica.Status().Configuration.Voters
			index := slices.IndexFunc(voters, func(voter ids.ReplicaID) bool { return voter.Node() == target })
			if index < 0 {
				return newInvalidError("node=%d hosts no voter of log=%d", target, log)
			}
			transferee = voters[index]
		}
		return hosted.convertLeaderError(hosted.touch().TransferLeadership(transferee))
	})
}

func (h *hostedReplica) convertLeaderError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, replica.ErrNotLeader):
		return &NotLeaderError{Leader: h.replica.Leader().Node()}
	default:
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, "log=%d: %v", h.log, err)
	}
}
