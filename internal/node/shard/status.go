package shard

import (
	"slices"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// statusChunkSize is the number of statuses that the event loop builds before it continues with other work.
const statusChunkSize = 2048

// VisitStatuses calls visit, on the shards, for the running replicas of logs, or of all logs if it is empty.
func (set *Set) VisitStatuses(logs []ids.LogID, visit func(log ids.LogID, status replica.Status)) {
	for _, s := range set.shards {
		for chunk := range slices.Chunk(s.selectLogs(logs), statusChunkSize) {
			// A stopped shard has no running replica.
			_ = s.call(func() {
				for _, log := range chunk {
					if hosted := s.replicas[log]; hosted != nil {
						visit(log, hosted.getStatus())
					}
				}
			})
		}
	}
}

// selectLogs returns the distinct logs of requested that belong to the shard, or all of its logs if requested is
// empty. It runs on any goroutine.
func (s *shard) selectLogs(requested []ids.LogID) []ids.LogID {
	logs := slices.Clone(requested)
	if len(requested) == 0 {
		for log := range s.set.replicas.Range {
			logs = append(logs, log.(ids.LogID))
		}
	}
	logs = slices.DeleteFunc(logs, func(log ids.LogID) bool { return s.set.findShard(log) != s })
	slices.Sort(logs)
	return slices.Compact(logs)
}

// getStatus returns the replica's status, in which a follower's lag excludes what its snapshot transfer has copied.
func (h *HostedReplica) getStatus() replica.Status {
	status := h.replica.Status()
	for i := range status.Followers {
		follower := &status.Followers[i]
		if follower.ImportedByte == 0 {
			continue
		}
		if applied, err := h.shard.set.services.Engine.Status(h.log); err == nil {
			importedBytes := replica.EstimateImportedBytes(follower.ImportedByte, status.AppliedBytes, applied.EndByte)
			follower.LagBytes = min(follower.LagBytes, status.CommittedBytes-min(importedBytes, status.CommittedBytes))
		}
	}
	return status
}
