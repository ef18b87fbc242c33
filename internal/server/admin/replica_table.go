package admin

// This file is the compact form in which a node reports its replicas for the status of the cluster. Nearly all of them
// differ only in their log and its positions, so each takes a few bytes instead of a message.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// replicaTableBuilder takes statuses in the order of their log IDs.
type replicaTableBuilder struct {
	table     weirv1.ReplicaTable
	lastLogID uint64
	// indexes maps the encoding of each of table.Statuses to its index.
	indexes map[string]uint32
	buffer  []byte
}

// tryAdd takes ownership of status if it reports true. It refuses a replica whose positions may explain a problem.
func (b *replicaTableBuilder) tryAdd(status *weirv1.ReplicaStatus) bool {
	if status.State != string(replica.StateReplicating) || status.Leader == "" || status.Recovery != nil ||
		status.AppliedBytes != status.CommittedBytes || status.ApplyBehindMs != 0 || ids.LogID(status.LogId) == ids.CatalogLog {
		return false
	}
	table := &b.table
	table.LogIdIncrements = append(table.LogIdIncrements, status.LogId-b.lastLogID)
	table.CommitIndexes = append(table.CommitIndexes, status.CommitIndex)
	table.CommittedBytes = append(table.CommittedBytes, status.CommittedBytes)
	b.lastLogID = status.LogId

	clearPositions(status)
	b.buffer = slices.Grow(b.buffer[:0], status.SizeVT())[:status.SizeVT()]
	_, _ = status.MarshalToSizedBufferVT(b.buffer) // The buffer has the exact size.
	index, exists := b.indexes[string(b.buffer)]
	if !exists {
		index = uint32(len(table.Statuses))
		b.indexes[string(b.buffer)] = index
		table.Statuses = append(table.Statuses, status)
	}
	table.StatusIndexes = append(table.StatusIndexes, index)
	return true
}

// clearPositions clears the fields that differ between healthy logs. Any other field is part of the shared status.
func clearPositions(status *weirv1.ReplicaStatus) {
	status.LogId, status.Term, status.LastTerm = 0, 0, 0
	status.LastIndex, status.CommitIndex, status.AppliedIndex, status.UploadedIndex = 0, 0, 0, 0
	status.FirstOffset, status.NextOffset, status.AppliedOffset, status.UploadedOffset = 0, 0, 0, 0
	status.StoredBytes, status.CommittedBytes, status.AppliedBytes, status.StreamEndByte = 0, 0, 0, 0
	status.BacklogBytes, status.BacklogEntries, status.RetainedBytes, status.EvictedOffsetCount = 0, 0, 0, 0
	status.Limits, status.Gaps = nil, nil
}

// replicaTable is a received weirv1.ReplicaTable. A nil one is empty.
type replicaTable struct {
	*weirv1.ReplicaTable
	// logIDs is sorted, and has the row of each replica.
	logIDs []uint64
}

// parseReplicaTable returns nil for a table that is absent or malformed. It overwrites table.LogIdIncrements.
func parseReplicaTable(table *weirv1.ReplicaTable) *replicaTable {
	rowCount := len(table.GetLogIdIncrements())
	if rowCount == 0 || len(table.StatusIndexes) != rowCount || len(table.CommitIndexes) != rowCount ||
		len(table.CommittedBytes) != rowCount || int(slices.Max(table.StatusIndexes)) >= len(table.Statuses) {
		return nil
	}
	logIDs := table.LogIdIncrements
	for row := 1; row < rowCount; row++ {
		logIDs[row] += logIDs[row-1]
	}
	return &replicaTable{ReplicaTable: table, logIDs: logIDs}
}

// findRow returns the row of the replica, and its shared status, which is nil if the table lacks the replica.
func (t *replicaTable) findRow(key replicaKey) (row int, shared *weirv1.ReplicaStatus) {
	if t == nil {
		return 0, nil
	}
	row, isFound := slices.BinarySearch(t.logIDs, uint64(key.log))
	if !isFound || t.Statuses[t.StatusIndexes[row]].GetReplicaId() != uint64(key.replica) {
		return 0, nil
	}
	return row, t.Statuses[t.StatusIndexes[row]]
}

// buildStatus returns nil if the table lacks the replica. Of the result's positions, only those that give its lag are set.
func (t *replicaTable) buildStatus(key replicaKey) *weirv1.ReplicaStatus {
	row, shared := t.findRow(key)
	if shared == nil {
		return nil
	}
	status := proto.CloneOf(shared)
	status.LogId, status.CommitIndex, status.AppliedIndex = uint64(key.log), t.CommitIndexes[row], t.CommitIndexes[row]
	status.CommittedBytes, status.AppliedBytes = t.CommittedBytes[row], t.CommittedBytes[row]
	return status
}
