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
	// sortedIDs is never empty.
	sortedIDs  []ids.LogID
	voterCount int
	peers      []peerCount
	// copysets has, sorted by Nodes, those that begin with this node.
	copysets []Copyset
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
	sortedIDs := s.logs.getNodeLogs(node).sortedIDs
	logs := make([]*Log, len(sortedIDs))
	for i, id := range sortedIDs {
		logs[i] = s.Log(id)
	}
	return logs
}

// CountReplicasOn returns the number of user logs of which node hosts a replica.
func (s *State) CountReplicasOn(node ids.NodeID) int {
	count := len(s.logs.getNodeLogs(node).sortedIDs)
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

// editedNodeLogs is an editor's own copy of a nodeLogs. It shares sortedIDs until ownsIDs is set.
type editedNodeLogs struct {
	*nodeLogs
	ownsIDs bool
}

func (e *logTableEditor) editNodeLogs(node ids.NodeID) *editedNodeLogs {
	edited := e.ownedNodes[node]
	if edited == nil {
		edited = &editedNodeLogs{nodeLogs: new(*e.getNodeLogs(node))}
		edited.peers, edited.copysets = slices.Clone(edited.peers), slices.Clone(edited.copysets)
		e.ownedNodes[node], e.byNode[node] = edited, edited.nodeLogs
	}
	return edited
}

// updateNodes replaces previous by log in the entries of their nodes. Either may be nil.
func (e *logTableEditor) updateNodes(previous, log *Log) {
	if log != nil {
		e.countReplicas(log, 1)
	}
	if previous == nil {
		return
	}
	e.countReplicas(previous, -1)
	for replica := range previous.Replicas() {
		if node := replica.Node(); log == nil || log.ReplicaOn(node) == 0 {
			edited := e.editNodeLogs(node)
			edited.setHosted(previous.ID, false)
			if len(edited.sortedIDs) == 0 {
				delete(e.byNode, node)
				delete(e.ownedNodes, node)
			}
		}
	}
}

// countReplicas adds increment, which is 1 or -1, to the counts of each node of log. Only 1 changes sortedIDs.
func (e *logTableEditor) countReplicas(log *Log, increment int) {
	index := 0
	for replica := range log.Replicas() {
		edited := e.editNodeLogs(replica.Node())
		if increment > 0 {
			edited.setHosted(log.ID, true)
		}
		if index < len(log.Voters) {
			edited.voterCount += increment
		}
		if index == 0 && len(log.Voters) > 0 {
			edited.countCopyset(log.Voters, increment)
		}
		for other := range log.Replicas() {
			if other.Node() != replica.Node() {
				edited.countPeer(other.Node(), increment)
			}
		}
		index++
	}
}

func (n *editedNodeLogs) setHosted(id ids.LogID, isHosted bool) {
	index, wasHosted := len(n.sortedIDs), false
	if index > 0 && id <= n.sortedIDs[index-1] {
		index, wasHosted = slices.BinarySearch(n.sortedIDs, id)
	}
	if wasHosted == isHosted {
		return
	}
	if !n.ownsIDs {
		n.sortedIDs = append(make([]ids.LogID, 0, len(n.sortedIDs)+1), n.sortedIDs...)
		n.ownsIDs = true
	}
	if isHosted {
		n.sortedIDs = slices.Insert(n.sortedIDs, index, id)
	} else {
		n.sortedIDs = slices.Delete(n.sortedIDs, index, index+1)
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
