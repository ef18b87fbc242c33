package shard

import (
	"errors"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// MarkUnstarted makes candidates of log wait for a replica that may yet start, unless their logs reach awaited. It must
// precede Connect.
func (set *Set) MarkUnstarted(log ids.LogID, awaited raft.Position) {
	set.findShard(log).unstartedLogs[log] = awaited
}

// ClearUnstarted undoes MarkUnstarted.
func (set *Set) ClearUnstarted(log ids.LogID) {
	s := set.findShard(log)
	s.inbox.addTask(func() { delete(s.unstartedLogs, log) })
}

// RegisterReplica lists a replica, which does not run until its Start.
func (set *Set) RegisterReplica(
	log ids.LogID, id ids.ReplicaID, otherReplicas []ids.ReplicaID, points []ids.RecoveryPoint,
) *HostedReplica {
	hosted := &HostedReplica{
		shard: set.findShard(log), log: log, id: id, otherReplicas: otherReplicas, timerIndex: notScheduled,
	}
	hosted.recoveryPoints.Store(&points)
	set.replicas.Store(log, hosted)
	return hosted
}

// UnregisterReplica forgets the stopped replica of log.
func (set *Set) UnregisterReplica(log ids.LogID) { set.replicas.Delete(log) }

// Start runs the replica on its shard, which then calls onStarted.
func (h *HostedReplica) Start(config replica.Config, onStarted func(error)) {
	s := h.shard
	h.isDamaged.Store(false)
	h.RestartConfig.Store(nil)
	config.Cache = s.cache
	config.DeltaBuffer = &s.deltaBuffer
	config.Scratch = &s.scratch
	s.inbox.addTask(func() { onStarted(s.runReplica(h, config)) })
}

// Update passes the catalog's current values to the replica.
func (h *HostedReplica) Update(otherReplicas []ids.ReplicaID, points []ids.RecoveryPoint, settings replica.Settings) {
	h.recoveryPoints.Store(&points)
	if config := h.RestartConfig.Load(); config != nil {
		config.Settings = settings
	}
	h.Post(func(r *replica.Replica) {
		h.otherReplicas = otherReplicas
		r.SetOtherReplicas(otherReplicas)
		r.SetSettings(settings)
	})
}

// MarkDamaged adds the replica to Set.ListDamagedLogs.
func (h *HostedReplica) MarkDamaged() { h.isDamaged.Store(true) }

// IterateLogs yields the log of each registered replica.
func (set *Set) IterateLogs(yield func(ids.LogID) bool) {
	set.replicas.Range(func(log, _ any) bool { return yield(log.(ids.LogID)) })
}

func (s *shard) runReplica(hosted *HostedReplica, config replica.Config) error {
	var err error
	hosted.replica, err = replica.New(config, hosted)
	if err != nil {
		return err
	}
	s.replicas[hosted.log] = hosted
	r := hosted.touch()
	r.SetOtherReplicas(hosted.otherReplicas)
	hosted.publishLeader(r.Leader().Node(), r.Term())
	hosted.updatePeers()
	return nil
}

func (s *shard) stopReplica(hosted *HostedReplica) {
	hosted.replica.Close()
	hosted.replica = nil
	hosted.setPeers(nil)
	hosted.publishLeader(0, 0)
	hosted.wakeOffsetWaiters()
	hosted.CancelRecovery()
	s.timers.cancel(hosted)
	delete(s.replicas, hosted.log)
}

// StopReplica stops the local replica of log for good, if there is one.
func (set *Set) StopReplica(log ids.LogID) error {
	hosted := set.FindReplica(log)
	if hosted == nil {
		return nil
	}
	hosted.RestartConfig.Store(nil)
	return hosted.shard.call(func() {
		if hosted.replica != nil {
			set.stoppedEnds.addEnd(hosted)
			hosted.shard.stopReplica(hosted)
		}
		// No record of the replica may follow the WAL's delete record.
		hosted.shard.submitWrites()
	})
}

// ListDamagedLogs returns the logs whose replica could not start. A replica that does not run cannot be repaired
// from its peers, so it must be replaced.
func (set *Set) ListDamagedLogs() (logs []ids.LogID) {
	for _, value := range set.replicas.Range {
		if hosted := value.(*HostedReplica); hosted.isDamaged.Load() {
			logs = append(logs, hosted.log)
		}
	}
	return logs
}

// FindReplicaID returns the ID of the started replica of log, or 0. It does not block.
func (set *Set) FindReplicaID(log ids.LogID) ids.ReplicaID {
	if hosted := set.FindReplica(log); hosted != nil {
		return hosted.id
	}
	return 0
}

// FindReplica returns the registered replica of log, or nil.
func (set *Set) FindReplica(log ids.LogID) *HostedReplica {
	value, _ := set.replicas.Load(log)
	hosted, _ := value.(*HostedReplica)
	return hosted
}

// Leader returns the leader that the local replica of log knows, or 0. It does not block.
func (set *Set) Leader(log ids.LogID) ids.NodeID {
	if hosted := set.FindReplica(log); hosted != nil {
		return hosted.leader.load().Node
	}
	return 0
}

// ChangeConfiguration makes the local replica, if it leads, move towards voters. It is idempotent and does not
// wait for the change.
func (set *Set) ChangeConfiguration(log ids.LogID, target replica.Target) error {
	return set.callReplica(log, func(hosted *HostedReplica) error {
		return hosted.convertLeaderError(hosted.touch().ChangeConfiguration(target))
	})
}

// TransferLeadership starts a transfer to the replica on target, or to the best follower if target is 0.
func (set *Set) TransferLeadership(log ids.LogID, target ids.NodeID) error {
	return set.callReplica(log, func(hosted *HostedReplica) error {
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

func (h *HostedReplica) convertLeaderError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, replica.ErrNotLeader):
		return &NotLeaderError{Leader: h.replica.Leader().Node()}
	default:
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION, "log=%d: %v", h.log, err)
	}
}
