package catalog

// This file decides whether a change that was built on an earlier version may be committed on the newest.

import (
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

// Condition is what Rebase needs to know about the version on which a delta was built.
type Condition struct {
	// NextLogID is that of the version. The delta creates the logs from this ID on.
	NextLogID ids.LogID
	// TokenHash, unless it is empty, names the token that authorises the change.
	TokenHash string
}

// Rebase returns delta as it is to be committed on s, which the deltas of concurrent have produced from the version on
// which it was built. It reports false if they have changed something on which delta depends:
//
//   - a log or token that it names, or a node that hosts such a log;
//   - a Kafka topic, if either side adds or deletes a partition of it;
//   - any node, if delta changes a node or is a forced operation;
//   - the cluster version, the object store, the lowest first offset, or the token of condition;
//   - the room that delta needs below a limit.
//
// The logs that delta creates get the next free IDs.
func (s *State) Rebase(delta Delta, condition Condition, concurrent []*Delta) (rebased Delta, isValid bool) {
	if len(concurrent) == 0 {
		return delta, true
	}
	if condition.TokenHash != "" && s.tokensByHash[condition.TokenHash] == nil {
		return delta, false
	}
	own, others := collectNames(condition.NextLogID, &delta), collectNames(condition.NextLogID, concurrent...)
	if own.changesAll || others.changesAll || own.conflictsWith(&others) || (len(others.nodes) > 0 && s.isForced(&delta)) {
		return delta, false
	}
	delta.PutLogs = slices.Clone(delta.PutLogs)
	for index := range delta.PutLogs {
		if log := &delta.PutLogs[index]; log.ID >= condition.NextLogID {
			log.ID += s.NextLogID - condition.NextLogID
		}
	}
	return delta, s.hasRoomFor(&delta, concurrent)
}

type set[T comparable] map[T]bool

func (s set[T]) intersects(other set[T]) bool {
	for element := range s {
		if other[element] {
			return true
		}
	}
	return false
}

// deltaNames has what some deltas name.
type deltaNames struct {
	// logs omits the created logs, whose IDs are not final.
	logs     set[ids.LogID]
	logNames set[string]
	// topics has the topic of each log, and resizedTopics that of each log that is created or marked as deleted.
	topics, resizedTopics set[string]
	// nodes has the changed nodes, and hosts those of the logs' replicas.
	nodes, hosts set[ids.NodeID]
	// tokens has names and hashes.
	tokens                     set[string]
	hasInternalLog, changesAll bool
}

func collectNames(nextLogID ids.LogID, deltas ...*Delta) deltaNames {
	names := deltaNames{
		logs: set[ids.LogID]{}, logNames: set[string]{}, topics: set[string]{}, resizedTopics: set[string]{},
		nodes: set[ids.NodeID]{}, hosts: set[ids.NodeID]{}, tokens: set[string]{},
	}
	for _, delta := range deltas {
		names.changesAll = names.changesAll || delta.ClusterVersion != 0 || delta.CatalogRecovery != nil ||
			delta.ObjectStore != "" || delta.MinFirstOffset != 0
		for index := range delta.PutLogs {
			log := &delta.PutLogs[index]
			names.addLog(log, log.ID >= nextLogID)
		}
		for _, id := range delta.DeleteLogs {
			names.logs[id] = true
		}
		for _, tombstone := range delta.PutTombstones {
			names.logs[tombstone.ID] = true
		}
		for _, node := range delta.PutNodes {
			names.nodes[node.ID] = true
		}
		for _, id := range delta.DeleteNodes {
			names.nodes[id] = true
		}
		for _, token := range delta.PutTokens {
			names.tokens[token.Name] = true
			names.tokens[token.Hash] = true
		}
		for _, hash := range delta.DeleteTokens {
			names.tokens[hash] = true
		}
	}
	return names
}

func (n *deltaNames) addLog(log *Log, isCreated bool) {
	if !isCreated {
		n.logs[log.ID] = true
	}
	n.logNames[log.Name] = true
	n.hasInternalLog = n.hasInternalLog || IsInternalLog(log.Name)
	topic, _ := log.Partition()
	n.topics[topic] = true
	if isCreated || log.Deleting || log.Closing {
		n.resizedTopics[topic] = true
	}
	for replica := range log.Replicas() {
		n.hosts[replica.Node()] = true
	}
}

// conflictsWith reports whether the deltas of earlier change something that those of n have read.
func (n *deltaNames) conflictsWith(earlier *deltaNames) bool {
	changesNodes, followsNodeChange := len(n.nodes) > 0, len(earlier.nodes) > 0
	switch {
	case n.logs.intersects(earlier.logs), n.logNames.intersects(earlier.logNames), n.tokens.intersects(earlier.tokens):
		return true
	case n.topics.intersects(earlier.resizedTopics), n.resizedTopics.intersects(earlier.topics):
		return true
	case n.hosts.intersects(earlier.nodes), changesNodes && followsNodeChange:
		return true
	}
	// The number of nodes decides the replica count of an internal log.
	return (changesNodes && earlier.hasInternalLog) || (followsNodeChange && n.hasInternalLog)
}

// isForced reports whether delta has a forced deletion or recovery. Any node may have inherited the records of its log.
func (s *State) isForced(delta *Delta) bool {
	return len(delta.PutTombstones) > 0 ||
		slices.ContainsFunc(delta.PutLogs, func(log Log) bool { return len(log.Recoveries) > s.CountRecoveries(log.ID) })
}

// hasRoomFor repeats on s the checks that count other entries than those which delta names.
func (s *State) hasRoomFor(delta *Delta, concurrent []*Delta) bool {
	next := s.Apply(delta)
	return s.hasRoomForTokens(delta, next) && s.hasRoomForReplicas(delta, next, concurrent)
}

func (s *State) hasRoomForTokens(delta *Delta, next *State) bool {
	if len(delta.PutTokens) > 0 && next.CheckGrantCapacity(0) != nil {
		return false
	}
	return len(delta.DeleteTokens) == 0 || slices.ContainsFunc(next.Tokens(), (*Token).IsClusterAdmin) ||
		!slices.ContainsFunc(s.Tokens(), (*Token).IsClusterAdmin)
}

func (s *State) hasRoomForReplicas(delta *Delta, next *State, concurrent []*Delta) bool {
	nodeCount := next.CountStayingNodes()
	losesNode := nodeCount < s.CountStayingNodes()
	var createdCount int
	var destinations []ids.NodeID
	raisesReplicaCount := false
	for index := range delta.PutLogs {
		log := &delta.PutLogs[index]
		former := s.Log(log.ID)
		if former == nil {
			former = &Log{}
			createdCount++
		} else if log.ReplicaCount > former.ReplicaCount {
			raisesReplicaCount = true
		}
		if log.ReplicaCount > max(former.ReplicaCount, nodeCount) {
			return false
		}
		for _, voter := range log.Voters {
			if !slices.Contains(former.Voters, voter) && len(log.Recoveries) == len(former.Recoveries) {
				destinations = append(destinations, voter.Node())
			}
		}
	}
	needsMoreNodes := func(log Log) bool { return log.ID != ids.CatalogLog && log.ReplicaCount > nodeCount }
	switch {
	case losesNode && slices.ContainsFunc(concurrent, func(other *Delta) bool { return slices.ContainsFunc(other.PutLogs, needsMoreNodes) }):
		return false
	case (losesNode || raisesReplicaCount) && next.CheckTotalCapacity(0, 0) != nil:
		return false
	}
	return len(destinations) == 0 || s.CheckCapacity(createdCount, destinations) == nil
}
