package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/ids"
)

// State is one version of the catalog. Neither it nor the values that it returns may be modified.
// The zero State is the catalog of a node that belongs to no cluster.
type State struct {
	ClusterID string
	// Version is the number of deltas applied since the cluster was initialised.
	Version    uint64
	NextNodeID ids.NodeID
	NextLogID  ids.LogID
	// ObjectStore is the identity of the store that has the cluster's backup, or empty.
	ObjectStore string

	clusterVersion ids.ClusterVersion
	nodes          map[ids.NodeID]*Node
	logs           logTable
	tokensByHash   map[string]*Token
	tombstones     []Tombstone
	usedOffsets    usedOffsets
	// revokedTokens has the hashes of the tokens that were deleted at cluster version 2 or later. It only grows.
	revokedTokens []string
	// refusedTokens has the hashes that a replaced history has revoked. It is local to a node, and is not encoded.
	refusedTokens []string

	sortOnce   sync.Once
	sortedLogs []*Log
}

// NewState returns version 0 of a new cluster, in which founder is node 1 and the catalog's only voter.
func NewState(clusterID string, founder Node, tokens ...Token) *State {
	return NewStateAtVersion(ids.MaxClusterVersion, clusterID, founder, tokens...)
}

// NewStateAtVersion is NewState for a cluster that starts at clusterVersion.
func NewStateAtVersion(clusterVersion ids.ClusterVersion, clusterID string, founder Node, tokens ...Token) *State {
	founder.ID = 1
	founder.State = NodeActive
	state := (&State{ClusterID: clusterID}).Apply(&Delta{
		ClusterVersion: clusterVersion,
		PutNodes:       []Node{founder},
		PutLogs:        []Log{NewLog(ids.CatalogLog, CatalogLogName, []ids.NodeID{founder.ID})},
		PutTokens:      tokens,
	})
	state.Version = 0
	return state
}

// Node returns the node with the given ID, or nil.
func (s *State) Node(id ids.NodeID) *Node { return s.nodes[id] }

// NodeName returns the node's name, "" for zero, or a placeholder for a node that is not in the catalog.
func (s *State) NodeName(id ids.NodeID) string {
	if node := s.nodes[id]; node != nil {
		return node.Name
	}
	if id == 0 {
		return ""
	}
	return fmt.Sprintf("#%d", id)
}

// NodeByName returns the node that has the name and has not been replaced, or nil.
func (s *State) NodeByName(name string) *Node {
	for _, node := range s.nodes {
		if node.Name == name && node.State != NodeReplaced {
			return node
		}
	}
	return nil
}

// NodeByDisk returns the node that has the given disk ID, or nil.
func (s *State) NodeByDisk(diskID string) *Node {
	for _, node := range s.nodes {
		if node.DiskID == diskID {
			return node
		}
	}
	return nil
}

// Nodes returns all nodes in ID order, including replaced ones that logs still refer to.
func (s *State) Nodes() []*Node {
	return slices.SortedFunc(maps.Values(s.nodes), func(a, b *Node) int { return cmp.Compare(a.ID, b.ID) })
}

// Log returns the log with the given ID, which may be ids.CatalogLog, or nil.
func (s *State) Log(id ids.LogID) *Log { return s.logs.getLog(id) }

// LogByName returns the user log with the given name, or nil.
func (s *State) LogByName(name string) *Log { return s.logs.getLogByName(name) }

// FindLog is LogByName with an error that names the log.
func (s *State) FindLog(name string) (*Log, error) {
	if log := s.LogByName(name); log != nil {
		return log, nil
	}
	if err := ValidateLogName("log", name); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %q", ErrLogNotFound, name)
}

// FindNode is NodeByName with an error that names the node.
func (s *State) FindNode(name string) (*Node, error) {
	if node := s.NodeByName(name); node != nil {
		return node, nil
	}
	return nil, fmt.Errorf("%w: %q", ErrNodeNotFound, name)
}

// NodeIDs returns the IDs of all nodes in increasing order.
func (s *State) NodeIDs() []ids.NodeID { return slices.Sorted(maps.Keys(s.nodes)) }

// AllLogs returns the catalog's own log followed by the user logs, in ID order.
func (s *State) AllLogs() []*Log {
	s.sortOnce.Do(func() { s.sortedLogs = s.logs.listLogs() })
	return s.sortedLogs
}

// Logs returns the user logs in ID order.
func (s *State) Logs() []*Log {
	logs := s.AllLogs()
	if len(logs) > 0 && logs[0].ID == ids.CatalogLog {
		return logs[1:]
	}
	return logs
}

// CountLogs returns the number of user logs.
func (s *State) CountLogs() int { return s.logs.logCount }

// HasDeletingLogs reports whether any user log has Deleting.
func (s *State) HasDeletingLogs() bool { return s.logs.deletingCount > 0 }

// IsSameFor reports whether s, which was derived from older, differs from it only by the creation or change of user
// logs that node does not host. It may report false for equal states that were decoded separately.
func (s *State) IsSameFor(node ids.NodeID, older *State) bool {
	return s.logs.byNode[node] == older.logs.byNode[node] && s.differsOnlyInUserLogs(older)
}

// differsOnlyInUserLogs reports whether s, which was derived from older, has at most created and changed user logs.
func (s *State) differsOnlyInUserLogs(older *State) bool {
	return s.clusterVersion == older.clusterVersion && s.ObjectStore == older.ObjectStore &&
		s.CountLogs()-older.CountLogs() == int(s.NextLogID-older.NextLogID) &&
		maps.Equal(s.nodes, older.nodes) && maps.Equal(s.tokensByHash, older.tokensByHash) &&
		s.Log(ids.CatalogLog) == older.Log(ids.CatalogLog)
}

// ListCreatedLogsOn returns the logs on node that s has created since older. isOtherwiseSame means that none of them is
// being deleted, and that IsSameFor would hold without them.
func (s *State) ListCreatedLogsOn(node ids.NodeID, older *State) (created []*Log, isOtherwiseSame bool) {
	if !s.differsOnlyInUserLogs(older) {
		return nil, false
	}
	if s.logs.byNode[node] == older.logs.byNode[node] {
		return nil, true
	}
	for id := range s.ListChangedLogs(older) {
		log, former := s.Log(id), older.Log(id)
		isHosted := log != nil && log.ReplicaOn(node) != 0
		switch {
		case former != nil && (isHosted || former.ReplicaOn(node) != 0), isHosted && log.Deleting:
			return nil, false
		case isHosted:
			created = append(created, log)
		}
	}
	slices.SortFunc(created, func(a, b *Log) int { return cmp.Compare(a.ID, b.ID) })
	return created, true
}

// HasOnlyCreationsSince reports whether s, which was derived from older, has the same nodes and only more logs.
func (s *State) HasOnlyCreationsSince(older *State) bool {
	for id := range s.ListChangedLogs(older) {
		if older.Log(id) != nil {
			return false
		}
	}
	return s.clusterVersion == older.clusterVersion && maps.Equal(s.nodes, older.nodes)
}

// IsLogDeleted reports whether the log was or is being deleted, as opposed to existing or being newer than s.
func (s *State) IsLogDeleted(id ids.LogID) bool {
	if log := s.Log(id); log != nil {
		return log.Deleting
	}
	return id < s.NextLogID
}

// IsReplicaRemoved reports whether s proves that the replica's data may be deleted. It is false for a
// replica that was added after s, so it is safe to call on an outdated State.
func (s *State) IsReplicaRemoved(id ids.LogID, replica ids.ReplicaID) bool {
	log := s.Log(id)
	if log == nil || log.Deleting {
		return s.IsLogDeleted(id)
	}
	return replica.Generation() < log.NextGeneration && log.ReplicaOn(replica.Node()) != replica
}

// HashSecret returns the form in which a token's secret is stored. Secrets are random, so a fast hash suffices.
func HashSecret(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
}

// TokenByHash returns the token whose secret has the given HashSecret, or nil.
func (s *State) TokenByHash(hash string) *Token {
	if s.IsTokenRefused(hash) {
		return nil
	}
	return s.tokensByHash[hash]
}

// TokenByName returns the token with the given name, or nil.
func (s *State) TokenByName(name string) *Token {
	for _, token := range s.tokensByHash {
		if token.Name == name {
			return token
		}
	}
	return nil
}

// Tokens returns all tokens in name order.
func (s *State) Tokens() []*Token {
	return slices.SortedFunc(maps.Values(s.tokensByHash), func(a, b *Token) int { return cmp.Compare(a.Name, b.Name) })
}

// cloneMap is maps.Clone, except that the result is never nil.
func cloneMap[K comparable, V any](source map[K]V) map[K]V {
	if source == nil {
		return map[K]V{}
	}
	return maps.Clone(source)
}

// CompareNodeNames orders nodes by name, shorter names first, so that "n2" precedes "n10".
func CompareNodeNames(a, b *Node) int {
	return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
}

// CountStayingNodes returns the number of nodes that are neither being decommissioned nor replaced.
func (s *State) CountStayingNodes() int {
	count := 0
	for _, node := range s.nodes {
		if !node.IsLeaving() {
			count++
		}
	}
	return count
}
