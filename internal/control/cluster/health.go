package cluster

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/flow"
)

// lowDiskBytes is the free space below which a node is reported, and receives no more replicas.
const lowDiskBytes = 256 << 20

// Cause is a reason for which a node is degraded.
type Cause string

// The causes that a node can measure by itself.
const (
	CauseFsync     Cause = "fsync"
	CauseApply     Cause = "apply"
	CauseDiskSpace Cause = "disk-space"
	CauseNetwork   Cause = "network"
)

// DiagnoseNode returns why a node with the given measurements is degraded, or nothing. The delays are judged
// by the thresholds at which replicas give up leadership, so the controller never works against them.
func DiagnoseNode(fsyncDelay, applyDelay time.Duration, diskFreeBytes uint64, packetLossPercent int) []Cause {
	var causes []Cause
	if (flow.Health{FsyncDelay: fsyncDelay}).IsDegraded() {
		causes = append(causes, CauseFsync)
	}
	if (flow.Health{ApplyDelay: applyDelay}).IsDegraded() {
		causes = append(causes, CauseApply)
	}
	if diskFreeBytes < lowDiskBytes {
		causes = append(causes, CauseDiskSpace)
	}
	if (flow.Health{PacketLossPercent: packetLossPercent}).IsDegraded() {
		causes = append(causes, CauseNetwork)
	}
	return causes
}
