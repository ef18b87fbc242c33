package sequencer

import (
	"slices"

	"github.com/saltmarsh/weir/internal/core/raft"
)

// historyState describes the latest CommandBeginHistory of an upgraded log.
type historyState struct {
	nonce uint64
	// term is that of the entry, or 0 in a salvaged state, which needs another.
	term uint64
	// minOffset is the lowest offset that the next stored append can get.
	minOffset uint64
	// gaps are in offset order, and an element never changes. A trim keeps them, because a cursor may be older. There is at
	// most one for the log's creation, and one for each forced recovery.
	gaps Gaps
}

// Gap is a range [Start, End) of offsets that no record has, between the records of two histories.
type Gap struct{ Start, End uint64 }

// EncodeBeginHistory returns the payload that upgrades a log, or begins its history after a forced recovery. nonce must be
// random. Later records get at least minOffset. It needs ids.ClusterVersion4.
func EncodeBeginHistory(nonce, minOffset uint64, settings Settings) []byte {
	data := appendVarints(appendHeader(nil, CommandBeginHistory, &Header{}), nonce, minOffset)
	return appendSettings(data, settings.ApplyDefaults())
}

// IsUpgraded reports whether the log has had its upgrade entry, the first CommandBeginHistory.
func (s *logState) IsUpgraded() bool { return s.isUpgraded }

// HasHistory reports whether the log has had a CommandBeginHistory since the last forced recovery before term.
func (s *logState) HasHistory(term uint64) bool {
	return s.history.term != 0 && raft.IsSameTermGeneration(s.history.term, term)
}

// HistoryNonce returns the nonce of the present history, or 0 before the upgrade entry.
func (s *logState) HistoryNonce() uint64 { return s.history.nonce }

// MinOffset returns the highest minOffset of any CommandBeginHistory. NextOffset follows it only with the next records.
func (s *logState) MinOffset() uint64 { return s.history.minOffset }

// Gaps returns the log's gaps in offset order. The caller may keep the slice, but not modify it.
func (s *logState) Gaps() Gaps { return s.history.gaps }

// beginHistory executes CommandBeginHistory. A leader whose sequencer lags may repeat it, which begins no further history.
func (s *logState) beginHistory(term uint64, body []byte) {
	decoder := stateDecoder{data: body}
	nonce, minOffset, settings := decoder.readUint(), decoder.readUint(), decoder.readSettings()
	if decoder.failed {
		return
	}
	switch {
	case !s.isUpgraded:
		s.upgrade(settings)
	case s.history.term == 0:
		s.replaceSettings(settings)
	default:
		s.replaceSettings(s.settings.Merge(settings))
	}
	s.history.minOffset = max(s.history.minOffset, minOffset)
	if !s.HasHistory(term) {
		s.termEnds, s.formerUploads = termEnds{}, s.selectLongestUploads()
		s.uploads = s.selectFirstUploads()
		s.history.nonce, s.history.term = nonce, term
		s.sealSegment()
	}
}

// upgrade converts the state of a log of cluster version 3.
func (s *logState) upgrade(settings Settings) {
	s.convertLegacyKeys(settings)
	if s.end.offset > s.firstOffset && !slices.Contains(s.marks, s.end) {
		s.addMark()
	}
	s.isUpgraded, s.settings = true, settings
	s.producers.recordProducers.isVersion3 = true
	s.producers.recordProducers.future.isEnabled = true
}

// skipToMinOffset precedes each stored append.
func (s *logState) skipToMinOffset() {
	gap := Gap{Start: s.end.offset, End: s.history.minOffset}
	if gap.End <= gap.Start {
		return
	}
	if s.firstOffset == gap.Start {
		s.firstOffset = gap.End
	}
	s.history.gaps = append(slices.Clip(s.history.gaps), gap)
	s.end.offset = gap.End
}
