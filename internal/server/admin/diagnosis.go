package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

const (
	// slowLogApplyDelay is the time behind at which one replica's apply is reported.
	slowLogApplyDelay = 3 * time.Second
	// An fsync below the threshold of a degraded node is still reported if it takes at least minOutlierFsyncDelay,
	// and outlierFsyncFactor times as long as that of the median node.
	minOutlierFsyncDelay = 20 * time.Millisecond
	outlierFsyncFactor   = 5
)

// canWrite reports whether a replica's disk can store an append within the default deadline.
func (b *statusBuilder) canWrite(replica *weirv1.ReplicaStatus) bool {
	host := b.nodes[ids.ReplicaID(replica.ReplicaId).Node()]
	return host.GetDiskFreeBytes() >= node.ReservedDiskBytes && fromMilliseconds(host.GetFsyncDelayMs()) < weirv1.DefaultAppendTimeout
}

// diagnoseNode adds the problems of a reachable node, causes before their effects.
func (b *statusBuilder) diagnoseNode(name string, status *weirv1.NodeStatus, findings *nodeFindings) {
	fsyncDelay, applyDelay := fromMilliseconds(status.FsyncDelayMs), fromMilliseconds(status.ApplyDelayMs)
	causes := cluster.DiagnoseNode(fsyncDelay, applyDelay, status.DiskFreeBytes, int(status.PacketLossPercent))
	if slices.Contains(causes, cluster.CauseDiskSpace) {
		b.addProblem(severityWarning, string(cluster.CauseDiskSpace), name, findings.hosted,
			"%s has %s of disk space left", name, humanize.IBytes(status.DiskFreeBytes))
	}
	fsyncSymptom := fmt.Sprintf("%s is slow: an fsync takes %v", name, fsyncDelay.Round(time.Millisecond))
	if slices.Contains(causes, cluster.CauseFsync) {
		b.addProblem(severityWarning, string(cluster.CauseFsync), name, findings.hosted, "%s", fsyncSymptom)
	} else if fsyncDelay >= minOutlierFsyncDelay {
		if median := b.computeMedianFsyncDelay(); fsyncDelay >= outlierFsyncFactor*median {
			b.addProblem(severityInfo, string(cluster.CauseFsync), name, findings.hosted,
				"%s, and %v on the median node", fsyncSymptom, median.Round(100*time.Microsecond))
		}
	}
	switch {
	case status.DiskFreeBytes < node.ReservedDiskBytes:
		// Apply waits for disk space, which is reported above.
	case slices.Contains(causes, cluster.CauseApply):
		affected := findings.hosted
		if findings.behind.count > 0 {
			affected = findings.behind
		}
		b.addProblem(severityWarning, string(cluster.CauseApply), name, affected,
			"%s is slow: committed entries wait %v for apply", name, applyDelay.Round(time.Millisecond))
	case findings.slowApply.count > 0:
		// The node's delay is a mean over its logs, which hides a few slow ones.
		b.addProblem(severityWarning, string(cluster.CauseApply), name, findings.slowApply,
			"%s is slow on %d of its %d logs: apply has been behind for more than %v", name, findings.slowApply.count, findings.hosted.count, slowLogApplyDelay)
	}
	if peers := b.listUnheardPeers(name, status); len(peers) > 0 {
		b.addProblem(severityWarning, string(cluster.CauseNetwork), name, findings.hosted, "%s has no working link with %s", name, strings.Join(peers, ", "))
	} else if slices.Contains(causes, cluster.CauseNetwork) {
		b.addProblem(severityWarning, string(cluster.CauseNetwork), name, findings.hosted, "%s retransmits %d%% of its packets", name, status.PacketLossPercent)
	}
	if findings.suspect.count > 0 {
		b.addProblem(severityWarning, "suspect-disk", name, findings.suspect,
			"the data directory of %s was copied or overwritten, so %d replicas wait to be replaced or confirmed", name, findings.suspect.count)
	} else if status.RollbackPossible {
		b.addProblem(severityWarning, "suspect-disk", name, findings.hosted,
			"the data directory of %s was copied or overwritten, and its confirmation is not durable yet", name)
	}
	if findings.behind.count > 0 {
		b.addProblem(severityWarning, "lag", name, findings.behind, "%s has %d paused or recovering replicas and lags by %s",
			name, findings.behind.count, humanize.IBytes(findings.lagBytes))
	}
}

func (b *statusBuilder) computeMedianFsyncDelay() time.Duration {
	var delaysMs []float64
	for _, status := range b.nodes {
		delaysMs = append(delaysMs, status.FsyncDelayMs)
	}
	slices.Sort(delaysMs)
	return fromMilliseconds(delaysMs[(len(delaysMs)-1)/2])
}

// listUnheardPeers returns the peers that a node suspects, less those that have a problem of their own: a peer
// that is down, whose disk hangs, or that reports this link among more broken links than this node does.
func (b *statusBuilder) listUnheardPeers(name string, status *weirv1.NodeStatus) []string {
	return slices.DeleteFunc(slices.Clone(status.SuspectedNodes), func(peerName string) bool {
		member := b.state.NodeByName(peerName)
		if member == nil {
			return true
		}
		peer := b.nodes[member.ID]
		return peer == nil || peer.FsyncDelayMs >= 1000 ||
			len(peer.SuspectedNodes) > len(status.SuspectedNodes) && slices.Contains(peer.SuspectedNodes, name)
	})
}
