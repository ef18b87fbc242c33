package admin

import (
	"github.com/dustin/go-humanize"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/node/keyfiles"
)

// convertKeyFileStats returns nil for a node without key files.
func convertKeyFileStats(state *catalog.State, stats keyfiles.Stats) *weirv1.KeyFileStatus {
	if stats == (keyfiles.Stats{}) {
		return nil
	}
	status := &weirv1.KeyFileStatus{
		StoredBytes: uint64(stats.StoredBytes), GrowthBytes: uint64(stats.GrowthBytes),
		UnfilteredLogCount: uint32(stats.UnfilteredLogCount), FailingLogCount: uint32(stats.FailingLogCount),
	}
	if log := state.Log(stats.FastestLog); log != nil && stats.GrowthBytes > 0 {
		status.FastestLog = log.Name
	}
	if log := state.Log(stats.FailingLog); log != nil && stats.FailingLogCount > 0 {
		status.FailingLog = log.Name
	}
	return status
}

// diagnoseKeyFiles adds the problems of the key files of a reachable node.
func (b *statusBuilder) diagnoseKeyFiles(name string, node *weirv1.NodeStatus) {
	status := node.KeyFiles
	if status.GetGrowthBytes() > node.DiskFreeBytes {
		b.addProblem(severityWarning, "key-disk-space", name, logList{},
			"the idempotency keys on %s will grow by %s at their present rate, most of all in log %q, and its disk has %s left; "+
				"lower --idempotency-window, or add disk space or nodes",
			name, humanize.IBytes(status.GrowthBytes), status.FastestLog, humanize.IBytes(node.DiskFreeBytes))
	}
	if count := status.GetUnfilteredLogCount(); count > 0 {
		b.addProblem(severityWarning, "key-filters", name, logList{},
			"%d logs on %s read the disk for each new idempotency key, because their filters do not fit in memory; "+
				"raise --memory-limit, or lower --idempotency-window", count, name)
	}
	if count := status.GetFailingLogCount(); count > 0 {
		b.addProblem(severityWarning, "key-files", name, logList{},
			"%s can neither write, fetch nor rebuild the key files of %d logs, such as %q; the node's log names the cause",
			name, count, status.FailingLog)
	}
}
