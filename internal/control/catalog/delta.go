package catalog

import (
	"cmp"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

// Delta is an atomic change of the catalog. It is validated by its author against the version that it
// is committed on, so applying it cannot fail. A put inserts or replaces the whole value.
type Delta struct {
	// Nonce makes the encoding unique, so that an author can recognise its own delta after a timeout.
	Nonce string
	// ClusterVersion, if it is above the present one, raises the cluster version.
	ClusterVersion ids.ClusterVersion
	PutNodes       []Node
	DeleteNodes    []ids.NodeID
	PutLogs        []Log
	DeleteLogs     []ids.LogID
	// EndOffsets has an upper bound of the end of each log in DeleteLogs, by ID, for which one is known.
	EndOffsets map[uint64]uint64
	PutTokens  []Token
	// DeleteTokens lists token hashes.
	DeleteTokens  []string
	PutTombstones []Tombstone
	// CatalogRecovery, if not nil, begins a new history of the catalog.
	CatalogRecovery *Recovery
	// ObjectStore, unless it is empty, becomes State.ObjectStore. If that was set, the store has lost objects, and from
	// ids.ClusterVersion5 on every user log gets NeedsReupload.
	ObjectStore string
	// MinFirstOffset is the lowest Log.FirstOffset of every later log that is not restored.
	MinFirstOffset uint64
}

// MaxLogsPerDelta bounds PutLogs so that an encoded delta stays well under the append size limit.
const MaxLogsPerDelta = 1000

// IsEmpty reports whether the delta changes nothing.
func (d *Delta) IsEmpty() bool {
	return d.ClusterVersion == 0 && d.CatalogRecovery == nil && len(d.PutTombstones) == 0 &&
		d.ObjectStore == "" && d.MinFirstOffset == 0 &&
		len(d.PutNodes)+len(d.DeleteNodes)+len(d.PutLogs)+len(d.DeleteLogs)+len(d.PutTokens)+len(d.DeleteTokens) == 0
}

// Apply returns the state after deltas. It copies the indexes of nodes and tokens once per call.
func (s *State) Apply(deltas ...*Delta) *State {
	next := &State{
		ClusterID: s.ClusterID, Version: s.Version, NextNodeID: s.NextNodeID, NextLogID: s.NextLogID,
		nodes: cloneMap(s.nodes), logs: s.logs, tokensByHash: cloneMap(s.tokensByHash),
		clusterVersion: s.clusterVersion,
		tombstones:     slices.Clip(s.tombstones),
		revokedTokens:  slices.Clip(s.revokedTokens),
		refusedTokens:  s.refusedTokens,
		usedOffsets:    s.usedOffsets,
		ObjectStore:    s.ObjectStore,
	}
	logs := newLogTableEditor(&next.logs)
	for _, delta := range deltas {
		next.Version++
		next.applyDelta(delta, logs)
	}
	return next
}

// setContents fills a state that is being decoded with the puts of contents.
func (s *State) setContents(contents *Delta) {
	s.nodes = map[ids.NodeID]*Node{}
	s.tokensByHash = map[string]*Token{}
	s.applyDelta(contents, newLogTableEditor(&s.logs))
}

func (s *State) applyDelta(delta *Delta, logs *logTableEditor) {
	if s.ClusterVersion() < ids.ClusterVersion4 && delta.ClusterVersion >= ids.ClusterVersion4 {
		s.recordEarlierDeletions()
	}
	s.clusterVersion = max(s.ClusterVersion(), delta.ClusterVersion)
	if delta.ObjectStore != "" && s.ObjectStore != "" && s.clusterVersion >= ids.ClusterVersion5 {
		s.requireReuploads(logs)
	}
	s.ObjectStore = cmp.Or(delta.ObjectStore, s.ObjectStore)
	s.usedOffsets.commonOffset = max(s.usedOffsets.commonOffset, delta.MinFirstOffset)
	for _, id := range delta.DeleteNodes {
		delete(s.nodes, id)
	}
	for _, node := range delta.PutNodes {
		s.nodes[node.ID] = &node
		s.NextNodeID = max(s.NextNodeID, node.ID+1)
	}
	for _, id := range delta.DeleteLogs {
		s.recordDeletion(s.Log(id), delta)
		logs.setLog(id, nil)
	}
	for _, log := range delta.PutLogs {
		former := s.Log(log.ID)
		if former != nil && former.Settings != log.Settings && s.clusterVersion >= ids.ClusterVersion2 {
			log.SettingsVersion = s.Version
		}
		if former == nil && log.Origin == nil {
			s.succeedPredecessors(&log)
		}
		logs.setLog(log.ID, &log)
		s.NextLogID = max(s.NextLogID, log.ID+1)
	}
	for _, hash := range delta.DeleteTokens {
		delete(s.tokensByHash, hash)
	}
	if s.clusterVersion >= ids.ClusterVersion2 {
		s.revokedTokens = append(s.revokedTokens, delta.DeleteTokens...)
	}
	for _, token := range delta.PutTokens {
		s.tokensByHash[token.Hash] = &token
	}
	s.tombstones = append(s.tombstones, delta.PutTombstones...)
	if delta.CatalogRecovery != nil {
		s.applyCatalogRecovery(*delta.CatalogRecovery, logs)
	}
}

func (s *State) requireReuploads(logs *logTableEditor) {
	for _, log := range s.logs.listLogs() {
		if log.ID != ids.CatalogLog && !log.Deleting {
			marked := *log
			marked.NeedsReupload = true
			logs.setLog(log.ID, &marked)
		}
	}
}
