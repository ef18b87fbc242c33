package catalog

import "github.com/saltmarsh/weir/internal/ids"

// Delta is an atomic change of the catalog. It is validated by its author against the version that it
// is committed on, so applying it cannot fail. A put inserts or replaces the whole value.
type Delta struct {
	// Nonce makes the encoding unique, so that an author can recognise its own delta after a timeout.
	Nonce       string       `json:"nonce,omitempty"`
	PutNodes    []Node       `json:"put_nodes,omitempty"`
	DeleteNodes []ids.NodeID `json:"delete_nodes,omitempty"`
	PutLogs     []Log        `json:"put_logs,omitempty"`
	DeleteLogs  []ids.LogID  `json:"delete_logs,omitempty"`
	PutTokens   []Token      `json:"put_tokens,omitempty"`
	// DeleteTokens lists token hashes.
	DeleteTokens []string `json:"delete_tokens,omitempty"`
}

// MaxLogsPerDelta bounds PutLogs so that an encoded delta stays well under the append size limit.
const MaxLogsPerDelta = 1000

// IsEmpty reports whether the delta changes nothing.
func (d *Delta) IsEmpty() bool {
	return len(d.PutNodes)+len(d.DeleteNodes)+len(d.PutLogs)+len(d.DeleteLogs)+len(d.PutTokens)+len(d.DeleteTokens) == 0
}

// Apply returns the state after deltas. It copies the maps once per call, so callers should batch.
func (s *State) Apply(deltas ...*Delta) *State {
	next := s.clone()
	for _, delta := range deltas {
		next.applyDelta(delta)
		next.Version++
	}
	return next
}

func (s *State) applyDelta(delta *Delta) {
	for _, id := range delta.DeleteNodes {
		delete(s.nodes, id)
	}
	for _, node := range delta.PutNodes {
		s.nodes[node.ID] = &node
		s.NextNodeID = max(s.NextNodeID, node.ID+1)
	}
	for _, id := range delta.DeleteLogs {
		if log := s.logs[id]; log != nil {
			delete(s.logs, id)
			delete(s.logsByName, log.Name)
		}
	}
	for _, log := range delta.PutLogs {
		s.logs[log.ID] = &log
		if log.ID != ids.CatalogLog {
			s.logsByName[log.Name] = &log
		}
		s.NextLogID = max(s.NextLogID, log.ID+1)
	}
	for _, hash := range delta.DeleteTokens {
		delete(s.tokensByHash, hash)
	}
	for _, token := range delta.PutTokens {
		s.tokensByHash[token.Hash] = &token
	}
}
