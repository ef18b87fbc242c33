package catalog

// This file keeps what each node hosts, so that neither placement nor a node's own work visits the logs of others.

import (
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/saltmarsh/weir/internal/ids"
)

// Copyset counts the logs whose voters are on the same nodes.
type Copyset struct {
	// Nodes begins with the node of the first voter. The others are sorted.
	Nodes    []ids.NodeID
	LogCount int
}

type peerCount struct {
	node           ids.NodeID
	sharedLogCount int
}

// nodeLogs describes the logs of which one node hosts a replica. Two versions share it exactly if none of those logs has
// been put or deleted between them.
type nodeLogs struct {
	// The node hosts the logs that are in exactly one of these sorted lists. A version copies only the short toggledIDs.
	baseIDs, toggledIDs []ids.LogID
	// replicaCount is the number of those logs. It is positive.
	replicaCount, voterCount int
	peers                    []peerCount
	// copysets has, sorted by Nodes, those that begin with this node.
	copysets []Copyset
}

// listIDs returns a new, sorted list of the hosted logs.
func (n *nodeLogs) listIDs() []ids.LogID {
	hosted, rest := make([]ids.LogID, 0, n.replicaCount), n.baseIDs
	for _, id := range n.toggledIDs {
		index, isRemoved := slices.BinarySearch(rest, id)
		hosted, rest = append(hosted, rest[:index]...), rest[index:]
		if isRemoved {
			rest = rest[1:]
		} else {
			hosted = append(hosted, id)
		}
	}
	return append(hosted, rest...)
}

// noLogs stands for a node that hosts nothing.
var noLogs nodeLogs

func (t *logTable) getNodeLogs(node ids.NodeID) *nodeLogs {
	if hosted := t.byNode[node]; hosted != nil {
		return hosted
	}
	return &noLogs
}

// LogsOn returns the logs of which node hosts a replica, in ID order. They may include the catalog's own.
func (s *State) LogsOn(node ids.NodeID) []*Log {
	sortedIDs := s.logs.getNodeLogs(node).listIDs()
	logs := make([]*Log, len(sortedIDs))
	for i, id := range sortedIDs {
		logs[i] = s.Log(id)
	}
	return logs
}

// CountReplicasOn returns the number of user logs of which node hosts a replica.
func (s *State) CountReplicasOn(node ids.NodeID) int {
	count := s.logs.getNodeLogs(node).replicaCount
	if log := s.Log(ids.CatalogLog); log != nil && log.ReplicaOn(node) != 0 {
		count--
	}
	return count
}

// CountVotersOn returns the number of user logs that have one of their Voters on node.
func (s *State) CountVotersOn(node ids.NodeID) int {
	count := s.logs.getNodeLogs(node).voterCount
	if log := s.Log(ids.CatalogLog); log != nil && slices.Contains(log.Voters, log.ReplicaOn(node)) {
		count--
	}
	return count
}

// ListPeers returns the set of nodes that share a log with node.
func (s *State) ListPeers(node ids.NodeID) map[ids.NodeID]bool {
	peers := map[ids.NodeID]bool{}
	for _, peer := range s.logs.getNodeLogs(node).peers {
		peers[peer.node] = true
	}
	return peers
}

// ListCopysets yields the copysets of all logs, the catalog's own included, ordered by Nodes. Their number follows that
// of the nodes, and not that of the logs.
func (s *State) ListCopysets() iter.Seq[Copyset] {
	return func(yield func(Copyset) bool) {
		for _, node := range slices.Sorted(maps.Keys(s.logs.byNode)) {
			for _, copyset := range s.logs.byNode[node].copysets {
				if !yield(copyset) {
					return
				}
			}
		}
	}
}

// editedNodeLogs is an editor's own copy of a nodeLogs. It shares baseIDs until ownsBase is set.
type editedNodeLogs struct {
	*nodeLogs
	ownsBase bool
}

func (e *logTableEditor) editNodeLogs(node ids.NodeID) *editedNodeLogs {
	edited := e.ownedNodes[node]
	if edited == nil {
		edited = &editedNodeLogs{nodeLogs: new(*e.getNodeLogs(node))}
		edited.peers, edited.copysets = slices.Clone(edited.peers), slices.Clone(edited.copysets)
		edited.toggledIDs = slices.Clone(edited.toggledIDs)
		e.ownedNodes[node], e.byNode[node] = edited, edited.nodeLogs
	}
	return edited
}

// updateNodes replaces previous by log in the entries of their nodes. Either may be nil.
func (e *logTableEditor) updateNodes(previous, log *Log) {
	// In this order, a node that keeps its replica keeps its entry.
	if log != nil {
		e.countReplicas(log, previous, 1)
	}
	if previous != nil {
		e.countReplicas(previous, log, -1)
	}
}

// countReplicas adds increment, which is 1 or -1, to the counts of each node of log. counterpart is the entry that log
// replaces or is replaced by, or nil.
func (e *logTableEditor) countReplicas(log, counterpart *Log, increment int) {
	index := 0
	for replica := range log.Replicas() {
		node := replica.Node()
		edited := e.editNodeLogs(node)
		if log.ReplicaOn(node) == replica && (counterpart == nil || counterpart.ReplicaOn(node) == 0) {
			edited.toggleLog(log.ID, increment)
		}
		if edited.replicaCount == 0 {
			delete(e.byNode, node)
			delete(e.ownedNodes, node)
		}
		if index < len(log.Voters) {
			edited.voterCount += increment
		}
		if index == 0 && len(log.Voters) > 0 {
			edited.countCopyset(log.Voters, increment)
		}
		for other := range log.Replicas() {
			if other.Node() != node {
				edited.countPeer(other.Node(), increment)
			}
		}
		index++
	}
}

// toggleLog adds a log that the node does not host if increment is 1, and removes one that it hosts if it is -1.
func (n *editedNodeLogs) toggleLog(id ids.LogID, increment int) {
	const maxToggledIDs = 64
	n.replicaCount += increment
	if n.ownsBase && len(n.toggledIDs) == 0 && len(n.baseIDs) > 0 && id > n.baseIDs[len(n.baseIDs)-1] {
		n.baseIDs = append(n.baseIDs, id)
		return
	}
	if index, wasToggled := slices.BinarySearch(n.toggledIDs, id); wasToggled {
		n.toggledIDs = slices.Delete(n.toggledIDs, index, index+1)
	} else {
		n.toggledIDs = slices.Insert(n.toggledIDs, index, id)
	}
	if len(n.toggledIDs) > maxToggledIDs {
		n.baseIDs, n.toggledIDs, n.ownsBase = n.listIDs(), nil, true
	}
}

func (n *editedNodeLogs) countPeer(node ids.NodeID, increment int) {
	index := slices.IndexFunc(n.peers, func(peer peerCount) bool { return peer.node == node })
	if index < 0 {
		n.peers = append(n.peers, peerCount{node: node, sharedLogCount: increment})
		return
	}
	n.peers[index].sharedLogCount += increment
	if n.peers[index].sharedLogCount == 0 {
		n.peers = slices.Delete(n.peers, index, index+1)
	}
}

func (n *editedNodeLogs) countCopyset(voters []ids.ReplicaID, increment int) {
	const typicalMaxVoterCount = 5
	nodes := make([]ids.NodeID, 0, typicalMaxVoterCount)
	for _, voter := range voters {
		nodes = append(nodes, voter.Node())
	}
	slices.Sort(nodes[1:])
	index := sort.Search(len(n.copysets), func(i int) bool { return slices.Compare(n.copysets[i].Nodes, nodes) >= 0 })
	if index == len(n.copysets) || !slices.Equal(n.copysets[index].Nodes, nodes) {
		n.copysets = slices.Insert(n.copysets, index, Copyset{Nodes: append([]ids.NodeID(nil), nodes...)})
	}
	n.copysets[index].LogCount += increment
	if n.copysets[index].LogCount == 0 {
		n.copysets = slices.Delete(n.copysets, index, index+1)
	}
}
