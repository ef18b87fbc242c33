package replica

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
)

// coreHost is a Replica in its roles of raft.Host and entrycache.Evictor, which are not part of its API.
type coreHost Replica

func (h *coreHost) Send(message *raft.Message) { h.host.Send(message) }

func (h *coreHost) IsCongested(node ids.NodeID, isCatchUp bool) bool {
	return h.host.IsCongested(node, isCatchUp)
}

func (h *coreHost) WriteEntries(entries []raft.Entry) uint64 {
	h.recovery.isPaused = false
	h.recovery.rateHint = 0
	return h.host.WriteEntries(entries)
}

func (h *coreHost) WriteHardState(state raft.HardState) uint64 { return h.host.WriteHardState(state) }

func (h *coreHost) WriteSnapshot(snapshot raft.Snapshot, keepSuffix bool) uint64 {
	return (*Replica)(h).writeSnapshot(snapshot, keepSuffix)
}

func (h *coreHost) LoadEntries(low, high uint64, maxBytes int) {
	h.loads.requests.push(loadRequest{low: low, high: high, maxBytes: maxBytes, isForCore: true})
}

func (h *coreHost) AvailableCredit(useReserve bool) raft.LogSize {
	return (*Replica)(h).advertiseCredit(useReserve)
}

func (h *coreHost) LocalStatus() raft.LocalStatus {
	return raft.LocalStatus{
		Applied: h.apply.appliedIndex, Checkpointed: h.apply.checkpointIndex, ImportedByte: h.recovery.importedByte,
		Health: (*Replica)(h).getHealthHint(), LacksHistory: (*Replica)(h).lacksHistory(),
		KeyFileEnd: h.keyFiles.coverage.End, RequiredKeyFileEnd: (*Replica)(h).computeRequiredKeyFileEnd(),
	}
}

func (h *coreHost) FindCommittedEntry(maxTerm uint64) raft.Position {
	return h.state.FindTermEnd(maxTerm, h.core.Term())
}

func (h *coreHost) IsSuspected(node ids.NodeID) bool { return slices.Contains(h.suspectedNodes, node) }

func (h *coreHost) HasFailed(node ids.NodeID) bool {
	return h.host.GetHealth(node).State == health.Failed
}

func (h *coreHost) IsStalled(node ids.NodeID) bool {
	report := h.host.GetHealth(node)
	return report.State == health.Degraded && max(h.FsyncDelay(node), report.ApplyDelay) >= stepDownStallDuration
}

func (h *coreHost) IsDiskFull(node ids.NodeID) bool { return h.host.GetHealth(node).IsDiskFull }

// QueueDelay includes a slow link only once a peer is lost. Until then, a peer behind one had better count as unresponsive.
func (h *coreHost) QueueDelay(node ids.NodeID) time.Duration {
	delay := h.host.GetHealth(node).QueueDelay
	if len(h.suspectedNodes) > 0 {
		delay = max(delay, h.host.GetLinkDelay(node))
	}
	return delay
}

func (h *coreHost) GetDistance(node ids.NodeID) time.Duration { return h.host.GetDistance(node) }

func (h *coreHost) FsyncDelay(node ids.NodeID) time.Duration {
	return (*Replica)(h).getFsyncDelay(node)
}

func (h *coreHost) EvictPayloads(byteCount int64, force bool) int64 {
	if force {
		return (*Replica)(h).evictPayloads(h.core.LastIndex(), byteCount)
	}
	return (*Replica)(h).evictPayloads(h.sequencedIndex, byteCount)
}
