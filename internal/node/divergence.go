package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

// divergenceKeyFormat is the key of the empty WAL value that marks a diverged replica, by log ID and replica ID.
const divergenceKeyFormat = "diverged.%d.%d"

// digestDiskTimeout is how long one comparison waits for the disk. The next one repeats the digests that it skipped.
const digestDiskTimeout = time.Second

// ReplicaDigest identifies everything that a replica has applied.
type ReplicaDigest struct {
	engine.Digest
	Log     ids.LogID
	Replica ids.ReplicaID
	// IsDiverged means that the replica has stopped because its log has two histories.
	IsDiverged bool
}

func decodeDivergenceMarks(values map[string][]byte) map[ids.LogID]ids.ReplicaID {
	marks := map[ids.LogID]ids.ReplicaID{}
	for key := range values {
		var log, replica uint64
		if _, err := fmt.Sscanf(key, divergenceKeyFormat, &log, &replica); err == nil {
			marks[ids.LogID(log)] = ids.ReplicaID(replica)
		}
	}
	return marks
}

// ListDigests returns, for each node, the digests of the running replicas whose configuration has a member there.
// It covers logs, or all logs without an argument.
func (n *Node) ListDigests(logs ...ids.LogID) map[ids.NodeID][]ReplicaDigest {
	digestsByNode := map[ids.NodeID][]ReplicaDigest{}
	for _, status := range n.ReplicaStatuses(logs...) {
		digest, err := n.getDigest(&status)
		if err != nil {
			continue // The replica has stopped meanwhile.
		}
		if digest.IsDiverged {
			n.saveDivergenceMark(status.Log)
		}
		for _, member := range status.Configuration.Members() {
			if member != status.ID {
				digestsByNode[member.Node()] = append(digestsByNode[member.Node()], digest)
			}
		}
	}
	return digestsByNode
}

func (n *Node) getDigest(status *ReplicaStatus) (ReplicaDigest, error) {
	digest, err := n.engine.GetDigest(status.Log)
	return ReplicaDigest{Digest: digest, Log: status.Log, Replica: status.ID, IsDiverged: status.Diverged}, err
}

// CompareDigests checks the digests of another node against the local replicas, and durably stops each replica whose log
// has diverged. It returns the logs whose digest is part of the local history, and the local digests of the others.
//
// It ignores a replica outside the local configuration, because after a forced recovery the former members have another
// history by design.
func (n *Node) CompareDigests(digests []ReplicaDigest) (matchingLogs []ids.LogID, localDigests []ReplicaDigest) {
	if len(digests) == 0 {
		return nil, nil
	}
	logs := make([]ids.LogID, len(digests))
	digestsByLog := make(map[ids.LogID]ReplicaDigest, len(digests))
	for i, digest := range digests {
		logs[i] = digest.Log
		digestsByLog[digest.Log] = digest
	}
	ctx, cancel := context.WithTimeout(n.ctx, digestDiskTimeout)
	defer cancel()
	for _, status := range n.ReplicaStatuses(logs...) {
		other := digestsByLog[status.Log]
		if !slices.Contains(status.Configuration.Members(), other.Replica) {
			continue
		}
		err := n.engine.CheckDigest(ctx, status.Log, other.Digest)
		n.reportDamage(status.Log, err)
		if other.IsDiverged {
			err = fmt.Errorf("%w, as the other replica has found", store.ErrDiverged)
		}
		if err == nil && !status.Diverged {
			matchingLogs = append(matchingLogs, status.Log)
			continue
		}
		// Damaged frames prove nothing about the history, and are repaired.
		isDiverged := errors.Is(err, store.ErrDiverged) && !errors.Is(err, store.ErrCorrupt)
		if isDiverged && !status.Diverged {
			n.stopDivergedReplica(other, err)
		}
		if local, err := n.getDigest(&status); err == nil {
			local.IsDiverged = local.IsDiverged || isDiverged
			localDigests = append(localDigests, local)
		}
	}
	return matchingLogs, localDigests
}

func (n *Node) stopDivergedReplica(other ReplicaDigest, cause error) {
	// A replica that no longer runs needs no stop.
	_ = n.ModifyReplica(other.Log, func(r *replica.Replica) {
		// A forced recovery may have removed the other replica during the comparison.
		if slices.Contains(r.Status().Configuration.Members(), other.Replica) {
			n.config.Logger.Error("the replicas of a log have diverged; it is stopped until 'weir log recover'",
				"log", other.Log, "other_replica", other.Replica, "error", cause)
			r.MarkDiverged()
		}
	})
	n.saveDivergenceMark(other.Log)
}

// saveDivergenceMark makes the WAL record whether the running replica of log has diverged. A failed write stops the node.
func (n *Node) saveDivergenceMark(log ids.LogID) {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	for _, status := range n.ReplicaStatuses(log) {
		if !status.Diverged {
			n.removeDivergenceMark(log)
		} else if n.divergenceMarks[log] != status.ID {
			n.removeDivergenceMark(log)
			batch := wal.NewBatch()
			batch.SetValue(fmt.Sprintf(divergenceKeyFormat, uint64(log), uint64(status.ID)), nil)
			_ = n.wal.Write(batch)
			n.divergenceMarks[log] = status.ID
		}
	}
}

// removeDivergenceMark requires lifecycleMutex.
func (n *Node) removeDivergenceMark(log ids.LogID) {
	replica, isMarked := n.divergenceMarks[log]
	if !isMarked {
		return
	}
	batch := wal.NewBatch()
	batch.DeleteValue(fmt.Sprintf(divergenceKeyFormat, uint64(log), uint64(replica)))
	_ = n.wal.Write(batch)
	delete(n.divergenceMarks, log)
}
