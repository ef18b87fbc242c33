package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
)

// applyPollInterval is how often ComputeHash checks whether apply has caught up.
const applyPollInterval = 20 * time.Millisecond

// ReplicaStatus describes one running replica.
type ReplicaStatus struct {
	replica.Status
	Log ids.LogID
	// StoredBytes is the size of the retained records, of which the replica lacks MissingHistoryBytes.
	StoredBytes, MissingHistoryBytes uint64
	// EvictedOffsetCount offsets from FirstOffset on are in the object store instead.
	EvictedOffsetCount uint64
	// StreamEndByte is the position at which the stored stream ends.
	StreamEndByte uint64
	// HasDamage means that retained records are corrupt, and that their repair has failed.
	HasDamage bool
	// Recovery is nil unless a snapshot transfer is running, or the replica fetches its history.
	Recovery *RecoveryStatus
}

// RecoveryStatus describes a snapshot transfer, or the fetch of missing history, which has no Source or PositionByte.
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
	if len(logs) == 0 {
		logs = slices.Collect(n.IterateLogs)
	}
	// The event loop must not wait for the array to grow.
	statuses := make([]ReplicaStatus, 0, len(logs))
	n.VisitStatuses(logs, func(log ids.LogID, status replica.Status) {
		statuses = append(statuses, ReplicaStatus{Status: status, Log: log})
	})
	for i := range statuses {
		status := &statuses[i]
		status.Recovery = n.findRecovery(status.Log)
		if applied, err := n.engine.Status(status.Log); err == nil {
			status.StoredBytes = applied.StoredBytes
			status.MissingHistoryBytes = n.engine.CountMissingBytes(status.Log)
			status.StreamEndByte = applied.EndByte
			status.EvictedOffsetCount = applied.EvictedEndOffset - min(status.FirstOffset, applied.EvictedEndOffset)
			status.HasDamage = applied.HasDamage
			if status.Recovery != nil {
				status.StoredBytes += applied.UnappliedBytes
			} else if status.MissingHistoryBytes > 0 && !status.DefersHistory {
				status.Recovery = n.fills.describeFill(status)
			}
		}
	}
	return statuses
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
			return nil, fmt.Errorf("replica has applied index=%d, expected %d: %w",
				applied.AppliedIndex, appliedIndex, ctx.Err())
		}
	}
	hash, err := n.engine.ComputeHash(ctx, log, endOffset)
	if err != nil {
		n.reportDamage(log, err)
		return nil, err
	}
	if err := n.verifyEvictedRecords(ctx, log); err != nil {
		return nil, err
	}
	if _, err := n.verifyKeyFiles(ctx, log, iosched.ClientRead); err != nil {
		return nil, err
	}
	return binary.BigEndian.AppendUint64(nil, hash), nil
}
