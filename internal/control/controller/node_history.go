package controller

import (
	"math"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// A node must be healthy for its hold-down time before balancing sends it anything. The time doubles
	// whenever the node fails by itself after having served it, so a node that is slow only under load, or only
	// now and then, is tried ever more rarely. It is reset by maxHoldDown of health.
	minHoldDown = 10 * time.Second
	maxHoldDown = 10 * time.Minute
	// minFailureDuration is how long a node that answers must be unhealthy to count as failed. On a busy cluster,
	// single slow fsyncs would otherwise keep every node in its hold-down.
	minFailureDuration = 500 * time.Millisecond
)

type nodeHistory struct {
	*catalog.Node
	// successor is the node that has joined under the name of this replaced one, or zero.
	successor ids.NodeID

	// isHealthy requires both the node's own report and working links to its peers.
	isReachable, isHealthy, hasFailed bool
	// isAvailable nodes may receive a replica that a log needs, and isStable nodes also those that balancing moves.
	// The replicas of isLost nodes must be replaced.
	isAvailable, isStable, isLost bool

	// hasNoArchives means that the node's last report of its archives had none, and that no forced operation or removal of its replica has
	// followed it. archivesReportedAt is the time of that report, or else that at which the controller learned of the node.
	hasNoArchives      bool
	archivesReportedAt time.Duration

	unreachableSince, unhealthySince, recoveredAt time.Duration
	holdDown                                      time.Duration

	// peerContactTime, if hasPeerContact, is the last time at which any peer that has reported did not suspect the node.
	hasPeerContact  bool
	peerContactTime time.Duration

	// wasCalled is set with the first answer or failure. reportID and reportedAt belong to the last one.
	wasCalled  bool
	reportID   uint64
	reportedAt time.Duration
	// reportEpoch increases whenever the node's earlier reports stop being valid.
	reportEpoch        uint64
	dormantLeaderCount int

	// The remaining fields belong to the planners of one round.
	incomingCount, outgoingCount, transferCount int
	leaderLoad                                  float64
	// diskRoomBytes and replicaRoom are what the node can take beyond the planned moves. They can be negative.
	diskRoomBytes int64
	replicaRoom   int
}

func (n *nodeHistory) isUnreachable() bool { return n.wasCalled && !n.isReachable }

// mayHaveDormantLogs equals isAvailable once the node has been called.
func (n *nodeHistory) mayHaveDormantLogs() bool {
	return n.Node != nil && n.State == catalog.NodeActive && !n.isUnreachable()
}

// getNode returns a lost node for an ID that the catalog lacks.
func (c *Controller) getNode(id ids.NodeID) *nodeHistory {
	if int(id) < len(c.nodesByID) && c.nodesByID[id] != nil {
		return c.nodesByID[id]
	}
	return &nodeHistory{isLost: true}
}

func (r *round) adoptNodes() {
	nodesByID := make([]*nodeHistory, r.state.NextNodeID)
	for _, node := range r.nodes {
		if r.state.Node(node.ID) == nil {
			r.wakeLogsOn(node.ID)
			node.reportEpoch++
		}
	}
	r.nodes = nil
	for _, entry := range r.state.Nodes() {
		node := r.getNode(entry.ID)
		if node.Node == nil {
			node = &nodeHistory{
				hasFailed: true, unreachableSince: r.now, unhealthySince: r.now, archivesReportedAt: r.now, holdDown: minHoldDown,
			}
		}
		node.Node = entry
		node.successor = 0
		if entry.State == catalog.NodeReplaced {
			if successor := r.state.NodeByName(entry.Name); successor != nil {
				node.successor = successor.ID
			}
		}
		nodesByID[entry.ID], r.nodes = node, append(r.nodes, node)
	}
	r.nodesByID = nodesByID
}

func (r *round) recordPeerContacts(report *clusterv1.ReconcileLeadersResponse) {
	for id, nanos := range report.GetPeerSuspicionNanos() {
		peer := r.getNode(ids.NodeID(id))
		if contactTime := r.now - time.Duration(nanos); !peer.hasPeerContact || contactTime > peer.peerContactTime {
			peer.hasPeerContact = true
			peer.peerContactTime = contactTime
		}
	}
}

// adoptPeerContacts lets a new controller count the time for which a node was gone before. Frequent changes of the
// catalog's leader would otherwise postpone every repair.
func (r *round) adoptPeerContacts(reports Reports) {
	for _, report := range reports {
		r.recordPeerContacts(report)
	}
	for _, node := range r.nodes {
		if node.hasPeerContact {
			node.unreachableSince = min(node.unreachableSince, node.peerContactTime)
		}
	}
}

func (r *round) recordNodes(reports Reports) {
	unhealthyCount := 0
	for _, report := range reports {
		if !report.Healthy {
			unhealthyCount++
		}
	}
	isDisconnected := findDisconnectedNodes(reports)
	for _, node := range r.nodes {
		report := reports[node.ID]
		if node.isReachable || report != nil {
			node.unreachableSince = r.now
		}
		if node.isHealthy {
			node.unhealthySince = r.now
		}
		node.isReachable, node.isHealthy = report != nil, report.GetHealthy() && !isDisconnected[node.ID]
		node.recordFailure(r.now, node.isReachable && 2*unhealthyCount >= len(reports))

		node.isAvailable = node.State == catalog.NodeActive && node.isReachable
		node.isStable = node.isAvailable && node.isHealthy && r.now-node.recoveredAt >= node.holdDown
		isDead := r.now-node.unreachableSince >= r.repairAfter
		node.isLost = node.IsLeaving() || isDead
		if report != nil && (report.HasArchives || !report.ArchivesOutdated) {
			node.hasNoArchives = !report.HasArchives
			node.archivesReportedAt = r.now
		}
		node.diskRoomBytes = math.MaxInt64
		if report != nil && report.DiskRoomBytes != nil {
			node.diskRoomBytes = int64(min(*report.DiskRoomBytes, math.MaxInt64))
		}
		node.incomingCount = 0
		node.outgoingCount = 0
		node.transferCount = 0
	}
}

// recordFailure updates the hold-down. isCommon means that most nodes are slow, which says nothing about this one.
func (n *nodeHistory) recordFailure(now time.Duration, isCommon bool) {
	healthyFor := now - n.recoveredAt
	switch {
	case n.hasFailed:
		n.hasFailed = !n.isHealthy
		n.recoveredAt = now
	case n.isHealthy || isCommon || (n.isReachable && now-n.unhealthySince < minFailureDuration):
	case healthyFor >= maxHoldDown:
		n.hasFailed = true
		n.holdDown = minHoldDown
	case healthyFor >= n.holdDown:
		n.hasFailed = true
		n.holdDown = min(2*n.holdDown, maxHoldDown)
	default:
		n.hasFailed = true
	}
}

// forgetArchiveReports concerns the nodes of the replicas of former, which may be nil, that state has removed. Each may now hold its store.
// An unreachable one could neither check nor report that.
func (r *round) forgetArchiveReports(former *catalog.Log, state *catalog.State) {
	if former == nil {
		return
	}
	for replica := range former.Replicas() {
		if node := r.getNode(replica.Node()); node.isReachable && state.IsReplicaRemoved(former.ID, replica) {
			node.hasNoArchives = false
		}
	}
}
