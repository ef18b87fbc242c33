package health

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/ids"
)

// ReservedDiskBytes is the free space below which a node takes no more client entries, so that apply, votes and
// deletes can still write.
const ReservedDiskBytes = 64 << 20

// State is the verdict on a node. The values are part of the wire format.
type State uint8

// The states.
const (
	Healthy State = iota
	Degraded
	Failed
)

// Cause names the result in which a node is worse than its peers. The values are part of the wire format.
type Cause uint8

// The causes. CauseNetwork includes a lack of CPU time, which delays a round trip just as a link does.
const (
	CauseNone Cause = iota
	CauseNetwork
	CauseFsync
	CauseApply
	CauseDiskSpace
)

var causeNames = map[Cause]string{
	CauseNetwork: "network", CauseFsync: "fsync", CauseApply: "apply", CauseDiskSpace: "disk-space",
}

// String returns the name by which the status reports the cause. It is empty for CauseNone.
func (c Cause) String() string { return causeNames[c] }

// Report holds a node's measurements and the verdict on it. Heartbeats carry its fields in this order, so each has a
// fixed size and new ones go last.
type Report struct {
	// FsyncDelay is the recent duration of a WAL fsync, or the age of the running one if that is greater.
	FsyncDelay time.Duration
	// ApplyDelay is how long committed entries have recently waited for apply.
	ApplyDelay time.Duration
	// ShardStall is the time for which the running iteration of the event loop has made no progress.
	ShardStall time.Duration
	// QueueDelay is how long messages may wait for the event loop. It is 0 while the iterations are short.
	QueueDelay time.Duration
	// BacklogBytes is the node's unapplied backlog, and BacklogLimitBytes its limit.
	BacklogBytes, BacklogLimitBytes int64
	// DiskFreeBytes is the free space of the data directory.
	DiskFreeBytes int64
	// PacketLossPercent is the share of retransmissions towards most peers.
	PacketLossPercent uint8
	// Rooms is the node's memory for replicated state.
	Rooms credit.Rooms
	// RoundTrip is the time within which half of the peers answer on the replication connections. 0 means unknown.
	RoundTrip time.Duration
	// IsDiskFull means that DiskFreeBytes is below ReservedDiskBytes.
	IsDiskFull bool

	State State
	// Cause is CauseNone while State is Healthy.
	Cause Cause

	// IsRefusing means that the node has recently refused appends for their load.
	IsRefusing bool
	// IsStarved means that other processes keep the node from the CPU.
	IsStarved bool
	// ClientDelay is the mean time that recent appends took from their publishers to the node.
	ClientDelay time.Duration
	// SyncLatency is the part of the last group commit that a smaller one would have taken too; see
	// Table.EstimateSyncLatency.
	SyncLatency time.Duration
}

// Table holds the reports of a node and its peers at one instant. It is immutable once published.
type Table map[ids.NodeID]Report

// Find returns the report of node. An unknown node has failed.
func (t Table) Find(node ids.NodeID) Report {
	if report, found := t[node]; found {
		return report
	}
	return Report{State: Failed, Cause: CauseNetwork}
}

// EstimateSyncLatency returns the SyncLatency that the local node reports, given those of its last and its running group
// commit. A hung disk would otherwise count as fast, and hide the slow one that a quorum then needs. runningLatency
// counts only up to the highest reported latency, so that a majority whose disks hang admits no more than before.
func (t Table) EstimateSyncLatency(lastLatency, runningLatency time.Duration) time.Duration {
	latency := lastLatency
	for _, report := range t {
		latency = max(latency, min(runningLatency, report.SyncLatency))
	}
	return latency
}

// FindSyncLatency returns the SyncLatency of the median node, which is what a typical quorum waits for.
func (t Table) FindSyncLatency() time.Duration {
	latencies := make([]time.Duration, 0, len(t))
	for _, report := range t {
		latencies = append(latencies, report.SyncLatency)
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}
