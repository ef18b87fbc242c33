package catalog

import (
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

// Tombstone names a deleted log whose unreachable replicas may have kept serving it. It is never removed.
// One with ID 0 only keeps the name of a deleted log until cluster version 4; see State.CheckNameReuse.
type Tombstone struct {
	ID   ids.LogID
	Name string
}

// FindTombstone returns the tombstone of the log with the given ID, or nil.
func (s *State) FindTombstone(id ids.LogID) *Tombstone {
	index := slices.IndexFunc(s.tombstones, func(tombstone Tombstone) bool { return tombstone.ID == id })
	if index < 0 {
		return nil
	}
	return &s.tombstones[index]
}

// MayHaveQuorumWithout reports whether the log could commit an entry without its replicas on stoppedNodes.
func (l *Log) MayHaveQuorumWithout(stoppedNodes map[ids.NodeID]bool) bool {
	remainingCount := 0
	for replica := range l.Replicas() {
		if !stoppedNodes[replica.Node()] {
			remainingCount++
		}
	}
	// During a move the catalog does not know the Raft configuration. Without MinVoterCount, any one replica may be its only voter.
	if l.Moving {
		return remainingCount > int(l.MinVoterCount)/2
	}
	return remainingCount > len(l.Voters)/2
}

// FindReplacedIDs returns the set of replaced nodes called name. The present node of that name may have their stores.
func (s *State) FindReplacedIDs(name string) map[ids.NodeID]bool {
	replacedIDs := map[ids.NodeID]bool{}
	for id, node := range s.nodes {
		if node.Name == name && node.State == NodeReplaced {
			replacedIDs[id] = true
		}
	}
	return replacedIDs
}
