package sequencer

// This file remembers where the latest terms end. A leader that has compacted its log can then tell a returning follower
// which of its entries have committed, which may be the only reachable copy of their records.

import (
	"slices"

	"github.com/saltmarsh/weir/internal/core/raft"
)

// maxFormerTermEnds limits termEnds.former.
const maxFormerTermEnds = 8

// termEnds has the last entry with a payload of each term, since the log's last CommandBeginHistory.
type termEnds struct {
	// former is in term order, and immutable. latest is the zero value if there is no such entry.
	former []raft.Position
	latest raft.Position
}

// recordEntry precedes the execution of an entry.
func (s *logState) recordEntry(index, term uint64) {
	if !s.isUpgraded {
		return
	}
	ends := &s.termEnds
	if ends.latest.Term != term && ends.latest.Term != 0 {
		ends.former = append(slices.Clip(ends.former[max(len(ends.former)+1-maxFormerTermEnds, 0):]), ends.latest)
	}
	ends.latest = raft.Position{Term: term, Index: index}
}

// FindTermEnd returns the last known entry whose term is at most maxTerm, or the zero value. leaderTerm selects the history.
func (s *logState) FindTermEnd(maxTerm, leaderTerm uint64) raft.Position {
	if !s.HasHistory(leaderTerm) {
		return raft.Position{}
	}
	for _, end := range slices.Backward(append(slices.Clip(s.termEnds.former), s.termEnds.latest)) {
		if end.Term <= maxTerm {
			return end
		}
	}
	return raft.Position{}
}

func (e *termEnds) encode(data []byte) []byte {
	data = appendVarints(data, e.latest.Term, e.latest.Index, uint64(len(e.former)))
	for _, end := range e.former {
		data = appendVarints(data, end.Term, end.Index)
	}
	return data
}

func (d *stateDecoder) readTermEnds() (ends termEnds) {
	ends.latest = raft.Position{Term: d.readUint(), Index: d.readUint()}
	for range d.readCount(maxFormerTermEnds) {
		ends.former = append(ends.former, raft.Position{Term: d.readUint(), Index: d.readUint()})
	}
	return ends
}
