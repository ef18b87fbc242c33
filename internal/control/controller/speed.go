package controller

// This file finds the nodes that are healthy, but clearly slower than the others. A quorum hides a slow follower, but
// every append passes through its leader. The duration of a WAL fsync is the measure, because every replica has it, and
// because it rises with contention for the CPU as well as for the disk. See journal/scale.md.

import (
	"slices"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
)

const (
	fsyncTimeConstant = 2 * time.Second
	// minFsyncCount is the decayed number of fsyncs from which their mean counts.
	minFsyncCount = 200
	// A node becomes slow at slowPercent of the median node's mean fsync, and stays so down to recoveredPercent.
	slowPercent, recoveredPercent = 150, 125
	// minSlowExcess is the difference from the median below which a transfer gains nothing.
	minSlowExcess = 100 * time.Microsecond
	// minComparedNodes keeps a small cluster from putting one node's load on few others.
	minComparedNodes = 8
)

// fsyncMeter averages the fsyncs of one node.
type fsyncMeter struct {
	sampledAt                time.Duration
	totalCount, totalNanos   uint64
	recentCount, recentNanos float64
}

func (m *fsyncMeter) recordSample(now time.Duration, report *clusterv1.ReconcileLeadersResponse) {
	weight := fsyncTimeConstant.Seconds() / (fsyncTimeConstant + now - m.sampledAt).Seconds()
	m.recentCount, m.recentNanos = weight*m.recentCount, weight*m.recentNanos
	// The totals begin again when the node restarts.
	if m.totalCount > 0 && report.GetFsyncCount() >= m.totalCount && report.FsyncNanos >= m.totalNanos {
		m.recentCount += float64(report.FsyncCount - m.totalCount)
		m.recentNanos += float64(report.FsyncNanos - m.totalNanos)
	}
	m.sampledAt, m.totalCount, m.totalNanos = now, report.GetFsyncCount(), report.GetFsyncNanos()
}

// getMean returns 0 for a node that writes too rarely.
func (m *fsyncMeter) getMean() time.Duration {
	if m.recentCount < minFsyncCount {
		return 0
	}
	return time.Duration(m.recentNanos / m.recentCount)
}

func (n *nodeHistory) isPreferredLeader() bool { return n.isStable && !n.isSlow }

// markSlowNodes sets isSlow.
func (r *round) markSlowNodes(reports Reports) {
	var means []time.Duration
	for _, node := range r.nodes {
		node.fsyncs.recordSample(r.now, reports[node.ID])
		if mean := node.fsyncs.getMean(); mean > 0 {
			means = append(means, mean)
		}
	}
	slices.Sort(means)
	for _, node := range r.nodes {
		percent := time.Duration(slowPercent)
		if node.isSlow {
			percent = recoveredPercent
		}
		node.isSlow = len(means) >= minComparedNodes &&
			node.fsyncs.getMean() > max(means[len(means)/2]*percent/100, means[len(means)/2]+minSlowExcess)
	}
}
