package cluster

// This file finds where a deleted log has ended, so that the next log of its name can continue after it.

import (
	"slices"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// findReplicaEnd returns the end of the local replica of the log id, which is being deleted, or nil if it is unknown.
func (s *session) findReplicaEnd(id ids.LogID) *clusterv1.ReplicaEnd {
	log := s.Catalog().Log(id)
	if log == nil || !log.Deleting {
		return nil
	}
	end, isFound := s.node.FindStoppedEnd(id, log.ReplicaOn(s.identity.NodeID))
	if !isFound {
		return nil
	}
	return &clusterv1.ReplicaEnd{NextOffset: end.NextOffset, MaxPendingRecords: end.MaxPendingRecords}
}

// replicaEnds holds the known ends of one log's stopped replicas.
type replicaEnds map[ids.NodeID]*clusterv1.ReplicaEnd

// computeEndOffset returns an offset that no committed record of log has reached. It is known if the replicas without
// an end have no quorum, because each committed entry is then on a replica with one.
func (ends replicaEnds) computeEndOffset(log *catalog.Log) (endOffset uint64, isKnown bool) {
	reported := map[ids.NodeID]bool{}
	for id, end := range ends {
		reported[id] = true
		endOffset = max(endOffset, max(end.NextOffset, log.MinOffset())+end.MaxPendingRecords)
	}
	// Consumers may hold the offsets of records that such a recovery has lost.
	hasReusedOffsets := slices.ContainsFunc(log.Recoveries, func(recovery catalog.Recovery) bool {
		return recovery.ResumeOffset == 0
	})
	return endOffset, !hasReusedOffsets && !log.MayHaveQuorumWithout(reported)
}
