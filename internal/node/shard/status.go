package shard

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
)

// One iteration builds statuses for as long as the visit has waited for it, so that it at most doubles the wait of the
// appends beside it, and so that a visit of an overloaded loop still needs few iterations. It builds them in chunks of
// statusChunkSize, which take about 50 µs.
const (
	statusChunkSize         = 32
	maxStatusesPerIteration = 2048
)

// VisitStatuses calls visit, on the shards, for the running replicas of logs, or of all logs if it is empty.
func (set *Set) VisitStatuses(logs []ids.LogID, visit func(log ids.LogID, status replica.Status)) {
	for index, remaining := range set.groupLogsByShard(logs) {
		for len(remaining) > 0 {
			remaining = set.shards[index].visitNextStatuses(remaining, visit)
		}
	}
}

// visitNextStatuses visits a prefix of logs in one iteration. It returns the rest, or nil if the shard has stopped.
func (s *shard) visitNextStatuses(logs []ids.LogID, visit func(ids.LogID, replica.Status)) (remaining []ids.LogID) {
	requestTime := time.Now()
	_ = s.call(func() {
		deadline := time.Now().Add(time.Since(requestTime))
		remaining = logs
		for chunk := range slices.Chunk(logs, statusChunkSize) {
			for _, log := range chunk {
				if hosted := s.replicas[log]; hosted != nil {
					visit(log, hosted.getStatus())
				}
			}
			remaining = remaining[len(chunk):]
			if time.Now().After(deadline) || len(logs)-len(remaining) >= maxStatusesPerIteration {
				return
			}
		}
	})
	return remaining
}

// groupLogsByShard returns, for each shard, its distinct logs of requested, or all of its logs if requested is empty.
func (set *Set) groupLogsByShard(requested []ids.LogID) [][]ids.LogID {
	logs := slices.Clone(requested)
	if len(requested) == 0 {
		for log := range set.replicas.Range {
			logs = append(logs, log.(ids.LogID))
		}
	}
	slices.Sort(logs)
	groups := make([][]ids.LogID, len(set.shards))
	for _, log := range slices.Compact(logs) {
		index := set.findShardIndex(log)
		groups[index] = append(groups[index], log)
	}
	return groups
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

// ReplicaVersion is comparable. It changes after each input of a replica.
type ReplicaVersion struct {
	hosted   *HostedReplica
	runCount uint32
}

// GetReplicaVersion returns the zero value without a replica of log. It does not block.
func (set *Set) GetReplicaVersion(log ids.LogID) ReplicaVersion {
	if hosted := set.FindReplica(log); hosted != nil {
		return ReplicaVersion{hosted: hosted, runCount: hosted.runCount.Load()}
	}
	return ReplicaVersion{}
}
