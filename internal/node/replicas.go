package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node/shard"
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
	Settings      catalog.ReplicaSettings
	// IsNew means that the replica was placed after the node's start, so it has no state to lose.
	IsNew bool
	// AllowsTail, DefersHistory and IsRestored are the fields of replica.HistoryPolicy.
	AllowsTail, DefersHistory, IsRestored bool
	// RecoveryPoints lists the forced recoveries of the log, oldest first.
	RecoveryPoints []ids.RecoveryPoint
}

func (n *Node) convertSettings(spec *ReplicaSpec) replica.Settings {
	settings := &spec.Settings
	return replica.Settings{
		History: replica.HistoryPolicy{AllowsTail: spec.AllowsTail, IsDeferred: spec.DefersHistory, IsRestored: spec.IsRestored},
		Retention: sequencer.Retention{
			MaxBytes: settings.RetentionBytes,
			MaxAge:   settings.RetentionAge,
		},
		KeyWindow:      settings.IdempotencyWindow,
		Revision:       settings.Revision,
		SegmentBytes:   n.config.SegmentBytes,
		IsFromVersion3: settings.IsFromVersion3,
		MinOffset:      settings.MinOffset,
		LostPrefixEnd:  settings.LostPrefixEnd,
		IsClosing:      settings.IsClosing,
		IsBackedUp:     settings.HasObjectStore && !n.config.IgnoresBackup,
		NeedsReupload:  settings.NeedsReupload,
	}
}

// CreateReplicas starts replicas, from their recovered state if there is any, and updates the settings of those
// that are running. A recovered replica does not run until it is named here. Another replica of the same log is
// deleted first.
func (n *Node) CreateReplicas(specs []ReplicaSpec) error {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	var errs []error
	started := make(chan error, len(specs))
	startCount := 0
	for _, spec := range specs {
		if id := n.findHostedID(spec.Log); id != 0 && id != spec.Replica {
			if err := n.deleteReplica(spec.Log); err != nil {
				errs = append(errs, err)
				continue
			}
		}
		if hosted := n.FindReplica(spec.Log); hosted != nil {
			hosted.Update(spec.OtherReplicas, spec.RecoveryPoints, n.convertSettings(&spec))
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
			return shard.ErrClosed
		}
	}
	return errors.Join(errs...)
}

// startReplica opens the store of spec.Log, starts the replica, and sends one result to started. A replica whose
// store is too damaged to start stays stopped; see ListDamagedLogs. Any other error is a failure of the node.
func (n *Node) startReplica(spec ReplicaSpec, started chan<- error) {
	var hosted *shard.HostedReplica
	finish := func(err error) {
		if errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrDiverged) || errors.Is(err, errArchived) ||
			errors.Is(err, errDeleted) {
			n.config.Logger.Error("a replica cannot start from its stored records; it is replaced if the log has a majority without it",
				"log", spec.Log, "replica", spec.Replica, "error", err)
			hosted.MarkDamaged()
			err = nil
		}
		if err != nil {
			err = fmt.Errorf("start replica=%v of log=%d: %w", spec.Replica, spec.Log, err)
			n.reportFailure(err)
		}
		n.ClearUnstarted(spec.Log)
		started <- err
	}
	config, err := n.buildReplicaConfig(spec)
	if err != nil {
		finish(err)
		return
	}
	delete(n.recovered, spec.Log)
	hosted = n.RegisterReplica(spec.Log, spec.Replica, spec.OtherReplicas, spec.RecoveryPoints)
	config.KeyFiles = n.keyFiles.OpenLog(spec.Log, spec.Replica, hosted)
	if n.archives.Contains(archive.FormatID(spec.Log, spec.Replica)) {
		finish(errArchived)
		return
	}
	if n.DeletionMarks()[spec.Log] == spec.Replica {
		finish(errDeleted)
		return
	}
	n.engine.Open(spec.Log, spec.Replica, config.Checkpoint, hosted, func(keys []sequencer.Key, err error) {
		if err != nil {
			hosted.RestartConfig.Store(&config)
			finish(err)
			return
		}
		config.Keys, config.Checkpoint.LacksHistory = keys, n.engine.LacksHistory(spec.Log)
		hosted.Start(config, finish)
	})
}

func (n *Node) buildReplicaConfig(spec ReplicaSpec) (replica.Config, error) {
	config := replica.Config{
		Log: spec.Log, ID: spec.Replica, Settings: n.convertSettings(&spec),
		Pool: n.pool, Seed: n.replicaSeeds.Uint64(),
		Checkpoint: checkpoint.Checkpoint{Configuration: raft.Configuration{Voters: slices.Clone(spec.InitialVoters)}},
	}
	config.Diverged = n.divergenceMarks[spec.Log] == spec.Replica
	state := n.recovered[spec.Log]
	// A replica without state may have lost all of it, if the directory is a copy from before its creation.
	config.IsRollbackPossible = n.isRollbackPossible.Load() && !spec.IsNew && n.confirmedReplicas[spec.Log] != spec.Replica
	if state == nil {
		return config, nil
	}
	config.HardState = state.HardState
	config.Entries = state.Entries
	config.VoteFloor = raft.Position{Term: state.VoteFloor.Term, Index: state.VoteFloor.Index}
	var err error
	if state.Checkpoint != nil {
		config.Checkpoint, err = checkpoint.Decode(state.Checkpoint)
	}
	return config, err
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
	if err := n.StopReplica(log); err != nil {
		return err
	}
	// A crash may have left some files of the replica's archive in its store.
	if n.archives.Contains(archive.FormatID(log, id)) {
		if err := n.archives.Create(archive.Origin{Log: log, Replica: id}, n.engine); err != nil {
			return err
		}
	}
	n.ClearUnstarted(log)
	delete(n.recovered, log)
	n.UnregisterReplica(log)
	deleted := make(chan error, 1)
	n.engine.Delete(log, id, func(err error) { deleted <- err })
	select {
	case err := <-deleted:
		if err == nil {
			n.removeDivergenceMark(log)
			n.removeRecoveryMark(log, id)
			err = n.keyFiles.DeleteLog(log)
		}
		return err
	case <-n.ctx.Done():
		return shard.ErrClosed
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
	return errors.Join(n.engine.RemoveOrphans(), n.keyFiles.RemoveOrphans())
}

// hasStoppedReplicas requires lifecycleMutex.
func (n *Node) hasStoppedReplicas() bool { return len(n.recovered) > 0 || len(n.ListDamagedLogs()) > 0 }

// HostedReplicas returns the node's replicas, including the recovered ones that were not started.
func (n *Node) HostedReplicas() map[ids.LogID]ids.ReplicaID {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	hostedIDs := make(map[ids.LogID]ids.ReplicaID)
	for log, state := range n.recovered {
		hostedIDs[log] = state.Replica
	}
	for log := range n.IterateLogs {
		hostedIDs[log] = n.FindReplicaID(log)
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
