package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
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
	// TermGeneration is computeTermGeneration, or 0 from a node before v0.3.0.
	TermGeneration uint32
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
	var digests []ReplicaDigest
	var configurations []raft.Configuration
	n.VisitStatuses(logs, func(log ids.LogID, status replica.Status) {
		digests, configurations = append(digests, describeReplica(log, &status)), append(configurations, status.Configuration)
	})
	for index, digest := range digests {
		var err error
		digest.Digest, err = n.engine.GetDigest(digest.Log)
		if err != nil {
			continue // The replica has stopped meanwhile.
		}
		if digest.IsDiverged {
			n.saveDivergenceMark(digest.Log)
		}
		for _, member := range configurations[index].Members() {
			if member != digest.Replica {
				digestsByNode[member.Node()] = append(digestsByNode[member.Node()], digest)
			}
		}
	}
	return digestsByNode
}

func (n *Node) getDigest(status *ReplicaStatus) (digest ReplicaDigest, err error) {
	digest = describeReplica(status.Log, &status.Status)
	digest.Digest, err = n.engine.GetDigest(status.Log)
	return digest, err
}

// describeReplica returns a digest without the part of the store.
func describeReplica(log ids.LogID, status *replica.Status) ReplicaDigest {
	return ReplicaDigest{Log: log, Replica: status.ID, IsDiverged: status.Diverged, TermGeneration: computeTermGeneration(status.Term)}
}

// computeTermGeneration returns 1 more than the number of forced recoveries before term.
func computeTermGeneration(term uint64) uint32 {
	forceCount, _ := raft.SplitCompactTerm(raft.CompactTerm(term))
	return forceCount + 1
}

// isComparable reports whether d must have the history of the replica with status. After a forced recovery, the former
// members and any other copy of the survivor have another history by design.
func (d ReplicaDigest) isComparable(status replica.Status) bool {
	return slices.Contains(status.Configuration.Members(), d.Replica) &&
		(d.TermGeneration == 0 || d.TermGeneration == computeTermGeneration(status.Term))
}

// CompareDigests checks the digests of another node against the local replicas, and durably stops each replica whose log
// has diverged. It returns the logs whose digest is part of the local history, and the local digests of the others.
// It ignores a digest without isComparable.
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
		if !other.isComparable(status.Status) {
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
		if other.isComparable(r.Status()) {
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
		} else {
			n.writeDivergenceMark(log, status.ID)
		}
	}
}

// MarkDiverged durably stops the hosted replicas of logs until their next forced recovery, even if they have yet to start.
func (n *Node) MarkDiverged(logs []ids.LogID) {
	n.lifecycleMutex.Lock()
	defer n.lifecycleMutex.Unlock()
	for _, log := range logs {
		id := n.findHostedID(log)
		if n.divergenceMarks[log] == id {
			continue
		}
		n.config.Logger.Error("a forced recovery separates a log from its only replica; it is stopped until 'weir log recover'",
			"log", log, "replica", id)
		// A replica that does not run starts with the mark.
		_ = n.ModifyReplica(log, (*replica.Replica).MarkDiverged)
		n.writeDivergenceMark(log, id)
	}
}

// writeDivergenceMark requires lifecycleMutex. A failed write stops the node.
func (n *Node) writeDivergenceMark(log ids.LogID, id ids.ReplicaID) {
	if n.divergenceMarks[log] == id {
		return
	}
	n.removeDivergenceMark(log)
	batch := wal.NewBatch()
	batch.SetValue(fmt.Sprintf(divergenceKeyFormat, uint64(log), uint64(id)), nil)
	_ = n.wal.Write(batch)
	n.divergenceMarks[log] = id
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
