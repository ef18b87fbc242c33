package admin

import (
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// slowLogApplyDelay is the time behind at which one replica's apply is reported.
	slowLogApplyDelay = 3 * time.Second
	// These delays are reported even if the node is no slower than its peers.
	reportedFsyncDelay = 100 * time.Millisecond
	reportedApplyDelay = 2 * time.Second
)

// canWrite reports whether a replica's disk can store an append within the default deadline.
func (v *survey) canWrite(replica *weirv1.ReplicaStatus) bool {
	if slices.Contains(v.confirmedFollowers[ids.LogID(replica.LogId)], replica.ReplicaId) {
		return true
	}
	host := v.nodes[ids.ReplicaID(replica.ReplicaId).Node()]
	return host.GetDiskFreeBytes() >= health.ReservedDiskBytes &&
		fromMilliseconds(host.GetFsyncDelayMs()) < weirv1.DefaultAppendTimeout
}

// hasSlowApply reports whether a node's apply is slow over all its logs. status may be nil.
func hasSlowApply(status *weirv1.NodeStatus) bool {
	return status.GetDegradedCause() == health.CauseApply.String() || fromMilliseconds(status.GetApplyDelayMs()) >= reportedApplyDelay
}

// isApplyLagging reports whether a replica's apply has long been behind, or waits on a node whose apply is slow.
func (v *survey) isApplyLagging(replica *weirv1.ReplicaStatus) bool {
	behind := fromMilliseconds(replica.ApplyBehindMs)
	return behind >= slowLogApplyDelay || (behind > 0 && hasSlowApply(v.nodes[ids.ReplicaID(replica.ReplicaId).Node()]))
}

// diagnoseNode adds the problems of a reachable node, causes before their effects.
func (b *statusBuilder) diagnoseNode(name string, status *weirv1.NodeStatus, findings *nodeFindings) {
	fsyncDelay := fromMilliseconds(status.FsyncDelayMs)
	applyDelay := fromMilliseconds(status.ApplyDelayMs)
	if status.DiskFreeBytes < cluster.LowDiskBytes {
		b.addProblem(severityWarning, health.CauseDiskSpace.String(), name, findings.hosted,
			"%s has %s of disk space left", name, humanize.IBytes(status.DiskFreeBytes))
	}
	b.diagnoseKeyFiles(name, status)
	if status.DegradedCause == health.CauseFsync.String() || fsyncDelay >= reportedFsyncDelay {
		b.addProblem(severityWarning, health.CauseFsync.String(), name, findings.hosted,
			"%s is slow: an fsync takes %v", name, fsyncDelay.Round(time.Millisecond))
	}
	switch {
	case status.DiskFreeBytes < health.ReservedDiskBytes:
		// Apply waits for disk space, which is reported above.
	case hasSlowApply(status):
		affected := findings.hosted
		if findings.behind.count > 0 {
			affected = findings.behind
		}
		b.addProblem(severityWarning, health.CauseApply.String(), name, affected,
			"%s is slow: committed entries wait %v for apply", name, applyDelay.Round(time.Millisecond))
	case findings.slowApply.count > 0:
		// The node's delay is a mean over its logs, which hides a few slow ones.
		b.addProblem(severityWarning, health.CauseApply.String(), name, findings.slowApply,
			"%s is slow on %d of its %d logs: apply has been behind for more than %v", name, findings.slowApply.count, findings.hosted.count, slowLogApplyDelay)
	}
	if peers := b.listUnheardPeers(name, status); len(peers) > 0 {
		b.addProblem(severityWarning, health.CauseNetwork.String(), name, findings.hosted,
			"%s has no working link with %s", name, strings.Join(peers, ", "))
	} else if status.DegradedCause == health.CauseNetwork.String() {
		b.addProblem(severityWarning, health.CauseNetwork.String(), name, findings.hosted,
			"%s is slow: a round trip to its peers or clients takes %v, and it retransmits %d%% of its packets; check its network and CPU",
			name, fromMilliseconds(status.RoundTripMs).Round(time.Millisecond), status.PacketLossPercent)
	}
	if findings.damaged.count > 0 {
		b.addProblem(severityWarning, "damaged-records", name, findings.damaged,
			"%s has damaged records in %d logs, and no other replica has supplied them; 'weir verify' tells where", name, findings.damaged.count)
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

// listUnheardPeers returns the peers that a node suspects, less those that have a problem of their own: a peer
// that is down, or that reports this link among more broken links than this node does.
func (b *statusBuilder) listUnheardPeers(name string, status *weirv1.NodeStatus) []string {
	return slices.DeleteFunc(slices.Clone(status.SuspectedNodes), func(peerName string) bool {
		member := b.state.NodeByName(peerName)
		if member == nil {
			return true
		}
		peer := b.nodes[member.ID]
		return peer == nil ||
			(len(peer.SuspectedNodes) > len(status.SuspectedNodes) && slices.Contains(peer.SuspectedNodes, name))
	})
}
