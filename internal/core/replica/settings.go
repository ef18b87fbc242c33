package replica

// This file turns the settings that a leader has from its catalog and its node into entries of the log.

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// upgradeSpread is the time over which the idle logs of a node propose their upgrade entries.
const upgradeSpread = 10 * time.Second

// Settings are what a replica proposes when it leads. They may be outdated, so only the log's own take effect.
type Settings struct {
	// These fields are those of sequencer.Settings. Zero selects the default.
	Retention    sequencer.Retention
	KeyWindow    time.Duration
	Revision     sequencer.Revision
	SegmentBytes uint64
	SegmentAge   time.Duration
	// MinOffset is the lowest offset that new records may get.
	MinOffset uint64
	// LostPrefixEnd is 0, or the offset before which forced recoveries have lost the records.
	LostPrefixEnd uint64
	// IsBackedUp is sequencer.Policy.WaitsForUploads.
	IsBackedUp bool
	// NeedsReupload is sequencer.Policy.NeedsReupload.
	NeedsReupload bool
	// IsClosing means that the catalog has begun the log's deletion.
	IsClosing bool
	// IsFromVersion3 means that the catalog preceded ids.ClusterVersion4. It may lack a confirmed change that no entry of
	// the log has, so it must not supply the upgrade entry.
	IsFromVersion3 bool
	// History concerns this replica alone, and is not proposed.
	History HistoryPolicy
}

func (s *Settings) buildReplicated() sequencer.Settings {
	return sequencer.Settings{
		Retention: s.Retention, KeyWindow: s.KeyWindow, Revision: s.Revision, SegmentBytes: s.SegmentBytes,
		SegmentAge: s.SegmentAge, MinOpenHistoryID: s.computeMinOpenHistoryID(),
	}.ApplyDefaults()
}

// SetSettings replaces the settings that the replica proposes.
func (r *Replica) SetSettings(settings Settings) {
	settings.KeyWindow = settings.buildReplicated().KeyWindow
	if settings == r.settings {
		return
	}
	if settings.KeyWindow > r.settings.KeyWindow {
		r.maintenance.windowStartTime, r.maintenance.formerWindowIndex = r.host.Now(), r.core.LastIndex()
	}
	r.settings = settings
	r.maintenance.planTime = 0
	r.maintenance.hasProposedSettings = false
}

// HasCommittedSettings reports whether the log has the retention and the window of SetSettings, or those of a later change
// in the same history of the catalog.
func (r *Replica) HasCommittedSettings() bool {
	return r.canUpgrade() && !r.hasNewerSettings() && r.state.Settings().Revision.HistoryID <= r.settings.Revision.HistoryID
}

// hasNewerSettings reports whether an entry with r.settings would change the log's retention or window, or their revision.
func (r *Replica) hasNewerSettings() bool {
	if !r.state.IsUpgraded() {
		// No replica has other settings for a log whose settings were never changed.
		return r.settings.Revision.Version != 0 || r.settings.IsClosing
	}
	current, proposed := r.state.Settings(), r.settings.buildReplicated()
	proposed.SegmentBytes, proposed.SegmentAge = current.SegmentBytes, current.SegmentAge
	return current.Merge(proposed) != current
}

// canUpgrade reports whether the leader may propose the entries of ids.ClusterVersion4.
func (r *Replica) canUpgrade() bool {
	return r.state.IsUpgraded() || (r.host.ClusterVersion() >= ids.ClusterVersion4 && !r.settings.IsFromVersion3)
}

func (r *Replica) needsHistory() bool {
	return !r.state.HasHistory(r.core.Term()) || r.settings.MinOffset > r.state.MinOffset()
}

// proposeSettings precedes each proposal of a leader, and reports whether that may follow. It adds an entry at most once
// for each term and each change of r.settings. The proposal does not wait for its commit.
func (r *Replica) proposeSettings(now time.Duration) (canPropose bool) {
	m := &r.maintenance
	if m.hasProposedSettings || !r.canUpgrade() {
		return true
	}
	proposed := r.settings.buildReplicated()
	current := r.state.Settings()
	var data []byte
	switch {
	case r.needsHistory():
		// The repeat of a lost record must be stored again, and not be acknowledged as a duplicate.
		if r.settings.LostPrefixEnd > r.state.KeyFloor() &&
			!r.proposeControl(now, sequencer.EncodeControl(sequencer.CommandExpireKeys, r.settings.LostPrefixEnd)) {
			return false
		}
		data = sequencer.EncodeBeginHistory(r.createHistoryNonce(now), r.settings.MinOffset, proposed)
	case current.Merge(proposed) != current:
		data = sequencer.EncodeSettings(proposed)
	}
	if data != nil {
		if !r.proposeControl(now, data) {
			return false
		}
		if r.sequencedIndex >= m.settingsIndex || proposed.KeyWindow < m.minProposedWindow {
			m.minProposedWindow = proposed.KeyWindow
		}
		if current.Merge(proposed).KeyWindow < current.KeyWindow {
			r.admission.windowLoweringTime = now
		}
		m.settingsIndex = m.proposedIndex
		m.planTime = 0
	}
	m.hasProposedSettings = true
	return true
}

// createHistoryNonce also differs between two copies of a replica that are recovered with the same Config.Seed.
func (r *Replica) createHistoryNonce(now time.Duration) uint64 {
	return xxh3.HashSeed(fmt.Append(nil, r.id, r.core.Term(), r.host.WallClock(), now), r.seed)
}

// findSettingsTime returns when a leader without other proposals must call proposeSettings. Another segment size waits
// for the next append, so that elections cost an idle log no entry.
func (r *Replica) findSettingsTime(now time.Duration) time.Duration {
	m := &r.maintenance
	switch {
	case m.hasProposedSettings || !r.canUpgrade():
		return NoDeadline
	case r.hasNewerSettings(), r.state.IsUpgraded() && r.needsHistory():
		return now
	case r.state.IsUpgraded() || (r.state.NextOffset() == 0 && r.state.CursorBytes() == 0):
		return NoDeadline
	}
	if m.upgradeTime == 0 {
		m.upgradeTime = now + time.Duration(r.seed%uint64(upgradeSpread))
	}
	return m.upgradeTime
}

// canRecordKeyWindow reports whether no key with a shorter window precedes the next proposal of a leader. The upgrade entry
// needs the recorded window to apply a raise to the live keys.
func (r *Replica) canRecordKeyWindow() bool {
	return r.state.CanRecordKeyWindow() && r.host.ClusterVersion() >= ids.ClusterVersion3 && !r.canUpgrade() &&
		r.core.HasCommittedInTerm() && r.sequencedIndex >= max(r.core.CommitIndex(), r.maintenance.formerWindowIndex)
}

// computeKeyWindow returns the shortest window that the next proposal of a leader can meet.
func (r *Replica) computeKeyWindow() time.Duration {
	m := &r.maintenance
	window := r.settings.KeyWindow
	if r.state.IsUpgraded() {
		window = min(window, r.state.Settings().KeyWindow)
	}
	if r.sequencedIndex < m.settingsIndex {
		window = min(window, m.minProposedWindow)
	}
	return window
}
