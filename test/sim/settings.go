package sim

// This file stands in for the catalog's settings and cluster version, and checks the entries that follow from them.

import (
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// segmentAge is short enough for the last seal to precede the check of quiescence.
	segmentAge = 10 * time.Second
	// lastVersion3Payload is the highest payload version that v0.3.0 reads.
	lastVersion3Payload = 3
)

// storedFrame is the end of one committed append.
type storedFrame struct {
	sequencer.Boundary
	index      uint64
	isVersion2 bool
}

// addRevision gives log new settings in the catalog, which no replica knows yet.
func (s *simulation) addRevision(log *logState) {
	log.revisions = append(log.revisions, replica.Settings{
		Retention: choose(s, sequencer.Retention{}, sequencer.Retention{}, sequencer.Retention{MaxBytes: 1 << 10},
			sequencer.Retention{MaxBytes: 4 << 10}, sequencer.Retention{MaxAge: 2 * time.Second}),
		KeyWindow: choose(s, time.Second, 5*time.Second), SegmentAge: segmentAge,
		Revision: sequencer.Revision{Version: uint64(len(log.revisions))},
	})
}

// fetchSettings gives m the catalog's newest settings, and the segment size of its node.
func (m *member) fetchSettings() {
	m.settings = m.log.revisions[len(m.log.revisions)-1]
	m.settings.SegmentBytes = sequencer.MinSegmentBytes + uint64(m.node.id%2)
	m.settings.History.AllowsTail = !m.log.isInternal
	m.settings.IsFromVersion3 = m.node.simulation.clusterVersion < ids.ClusterVersion4
}

// propagateSettings lets each replica of log fetch its settings after a delay of its own, but before the cluster settles.
func (s *simulation) propagateSettings(log *logState) {
	for _, m := range log.members {
		s.scheduleRepair(func() {
			m.fetchSettings()
			if h := m.host; h != nil {
				h.scheduleInput(0, func() { h.replica.SetSettings(m.settings) })
			}
		})
	}
}

// changeSettings also reaches victim's replicas at once, so that a leader often commits what its successor lacks.
func changeSettings(s *simulation, victim *node) {
	if s.clusterVersion < ids.ClusterVersion4 {
		return
	}
	for _, m := range victim.members {
		s.addRevision(m.log)
		s.record("change of settings", m.log.id)
		m.fetchSettings()
		if h := m.host; h != nil {
			h.scheduleInput(0, func() { h.replica.SetSettings(m.settings) })
		}
		s.propagateSettings(m.log)
	}
}

// scheduleUpgrade begins some runs at cluster version 3.
func (s *simulation) scheduleUpgrade() {
	s.clusterVersion = choose(s, ids.ClusterVersion3, ids.ClusterVersion4, ids.ClusterVersion4)
	if s.clusterVersion == ids.ClusterVersion4 {
		return
	}
	s.schedule(s.drawDuration(s.faultDuration), func() {
		s.clusterVersion = ids.ClusterVersion4
		s.record("cluster upgrade", s.clusterVersion)
		for _, log := range s.logs {
			s.propagateSettings(log)
		}
	})
}

func (h *host) ClusterVersion() ids.ClusterVersion { return h.clusterVersion }

func (h *host) SearchTrim(search sequencer.TrimSearch) {
	h.scheduleStoreWork(h.drawDuration(choose(h.simulation, applyDuration, time.Second)), func() {
		result := sequencer.TrimSearchResult{Search: search}
		for _, frame := range h.log.frames {
			if frame.index > h.store.applied.Index || !frame.isVersion2 || result.Next.Offset != 0 {
				continue
			}
			if search.MustKeep(frame.Boundary) {
				result.Next = frame.Boundary
			} else {
				result.Last = frame.Boundary
			}
		}
		h.replica.OnTrimSearched(result)
	})
}

// checkPayloadVersions requires that v0.3.0 could read entries, unless the cluster version has risen.
func (h *host) checkPayloadVersions(entries []raft.Entry) {
	for _, entry := range entries {
		hasPayload := entry.Kind == raft.EntryClient || entry.Kind == raft.EntryControl
		if hasPayload && h.clusterVersion < ids.ClusterVersion4 && entry.Data[0] > lastVersion3Payload {
			h.failf("H8: replica=%v writes index=%d with payload version %d at cluster version %d",
				h.member.id, entry.Index, entry.Data[0], h.clusterVersion)
		}
	}
}

// checkSettings follows the commit of an entry of log, before which its first offset was formerFirstOffset. The log must have
// the newest settings that it has ever committed, and a trim must stay within them.
func (s *simulation) checkSettings(log *logState, formerFirstOffset uint64) {
	entry, settings := log.getNewest(), log.state.Settings()
	log.newestRevision = max(log.newestRevision, settings.Revision.Version)
	expected := log.revisions[log.newestRevision]
	if log.state.IsUpgraded() && (settings.Retention != expected.Retention || settings.KeyWindow != expected.KeyWindow) {
		s.failf("settings: log=%d index=%d has %+v, expected %+v", log.id, entry.Index, settings, expected)
	}
	if entry.result.Outcome == sequencer.OutcomeStored && log.state.IsUpgraded() && !log.state.HasHistory(entry.Term) {
		s.failf("history: log=%d stores index=%d of term=%d in the history before a forced recovery", log.id, entry.Index, entry.Term)
	}
	firstOffset := log.state.FirstOffset()
	if firstOffset == formerFirstOffset {
		return
	}
	s.counters["trim"]++
	position := slices.IndexFunc(log.frames, func(frame storedFrame) bool { return frame.Offset == firstOffset })
	if position < 0 {
		s.failf("retention: log=%d index=%d trims inside an append, to offset=%d", log.id, entry.Index, firstOffset)
	}
	last, retention := log.frames[position], expected.Retention
	isBeyondSize := retention.MaxBytes > 0 && log.state.TotalBytes()-last.TotalBytes >= retention.MaxBytes
	isBeyondAge := retention.MaxAge > 0 && log.applied.LogTime()-last.LogTime >= retention.MaxAge
	if !isBeyondSize && !isBeyondAge {
		s.failf("retention: log=%d index=%d trims to %+v, within %+v", log.id, entry.Index, last, retention)
	}
}
