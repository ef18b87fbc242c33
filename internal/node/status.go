package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// applyPollInterval is how often ComputeHash checks whether apply has caught up.
const applyPollInterval = 20 * time.Millisecond

// statusChunkSize is the number of statuses that the event loop builds before it continues with other work.
const statusChunkSize = 2048

// ReplicaStatus describes one running replica.
type ReplicaStatus struct {
	replica.Status
	Log         ids.LogID
	StoredBytes uint64
	// StreamEndByte is the position at which the stored stream ends.
	StreamEndByte uint64
	// Recovery is nil unless a snapshot transfer is running.
	Recovery *RecoveryStatus
}

// RecoveryStatus describes a snapshot transfer.
type RecoveryStatus struct {
	Source                        ids.NodeID
	ReceivedBytes, RemainingBytes uint64
	PositionByte                  uint64
	BytesPerSecond                float64
	// RemainingTime is negative if no rate is measured yet, or if the transfer is not gaining on the writers.
	RemainingTime time.Duration
}

// ReplicaStatuses returns the statuses of the running replicas of logs, or of all logs without an argument.
func (n *Node) ReplicaStatuses(logs ...ids.LogID) []ReplicaStatus {
	var statuses []ReplicaStatus
	for _, s := range n.shards {
		for chunk := range slices.Chunk(s.selectLogs(logs), statusChunkSize) {
			statuses = slices.Grow(statuses, len(chunk))
			// A stopped shard has no running replica.
			_ = s.call(func() {
				for _, log := range chunk {
					if hosted := s.replicas[log]; hosted != nil {
						statuses = append(statuses, ReplicaStatus{Status: hosted.getStatus(), Log: log})
					}
				}
			})
		}
	}
	for i := range statuses {
		status := &statuses[i]
		if applied, err := n.engine.Status(status.Log); err == nil {
			status.StoredBytes, status.StreamEndByte = applied.StoredBytes, applied.EndByte
		}
		status.Recovery = n.findRecovery(status.Log)
	}
	return statuses
}

// selectLogs returns the distinct logs of requested that belong to the shard, or all of its logs if requested is
// empty. It runs on any goroutine.
func (s *shard) selectLogs(requested []ids.LogID) []ids.LogID {
	logs := slices.Clone(requested)
	if len(requested) == 0 {
		for log := range s.node.replicas.Range {
			logs = append(logs, log.(ids.LogID))
		}
	}
	logs = slices.DeleteFunc(logs, func(log ids.LogID) bool { return s.node.findShard(log) != s })
	slices.Sort(logs)
	return slices.Compact(logs)
}

// getStatus returns the replica's status, in which a follower's lag excludes what its snapshot transfer has copied.
func (h *hostedReplica) getStatus() replica.Status {
	status := h.replica.Status()
	for i := range status.Followers {
		follower := &status.Followers[i]
		if follower.ImportedByte == 0 {
			continue
		}
		if applied, err := h.shard.node.engine.Status(h.log); err == nil {
			importedBytes := replica.EstimateImportedBytes(follower.ImportedByte, status.AppliedBytes, applied.EndByte)
			follower.LagBytes = min(follower.LagBytes, status.CommittedBytes-min(importedBytes, status.CommittedBytes))
		}
	}
	return status
}

// ComputeHash waits until the replica has applied appliedIndex, verifies its retained bytes on disk, and returns
// the running hash of the records below endOffset. The hash does not depend on what retention has removed.
func (n *Node) ComputeHash(ctx context.Context, log ids.LogID, appliedIndex, endOffset uint64) ([]byte, error) {
	for {
		applied, err := n.engine.Status(log)
		if err != nil {
			return nil, err
		}
		if applied.AppliedIndex >= appliedIndex {
			break
		}
		select {
		case <-time.After(applyPollInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("replica has applied index=%d, expected %d: %w", applied.AppliedIndex, appliedIndex, ctx.Err())
		}
	}
	hash, err := n.engine.ComputeHash(ctx, log, endOffset)
	if err != nil {
		n.reportDamage(log, err)
		return nil, err
	}
	return binary.BigEndian.AppendUint64(nil, hash), nil
}
