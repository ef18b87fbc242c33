package replica

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// maintenanceInterval is the least time between a leader's control entries. They bypass credit, so this
// and the single outstanding entry are what bounds them.
const maintenanceInterval = time.Second

// maintenancePollInterval is how often an idle leader checks what causes no input: whether other logs need the memory that
// it has borrowed, whether its store begins after the log, and whether its object store is back.
const maintenancePollInterval = 10 * time.Second

// searchTimeout is the time after which a leader repeats a Host.SearchTrim.
const searchTimeout = 5 * time.Second

// maintenanceState is reset with each term. The zero value plans at once.
type maintenanceState struct {
	termStartTime, planTime time.Duration
	// termStartIndex is at least the last entry of the earlier terms.
	termStartIndex uint64
	// legacyKeyIndex is at least this leader's last entry with a legacy hash.
	legacyKeyIndex uint64
	// proposedIndex is the last control entry of this leader.
	proposedIndex uint64
	// proposedKeyFloor is the last floor of the recent keys that this leader has proposed.
	proposedKeyFloor uint64
	// hasRefusedKey means that an append got CauseKeys since that entry.
	hasRefusedKey bool
	// hasProposedSettings means that the log has, or is getting, what it needs of the present Replica.settings.
	hasProposedSettings bool
	// settingsIndex is the last entry of proposeSettings, and minProposedWindow the shortest window of those that are
	// not sequenced.
	settingsIndex     uint64
	minProposedWindow time.Duration
	// upgradeTime is when an idle log proposes its upgrade entry, or 0.
	upgradeTime time.Duration
	// windowStartTime is the start of the term or its last raise of the key window. Earlier keys may have any window.
	windowStartTime time.Duration
	// formerWindowIndex is the last entry before that raise.
	formerWindowIndex uint64
	// lastSearch is the latest answer to Host.SearchTrim, and searchTime the earliest time of the next call.
	lastSearch *sequencer.TrimSearchResult
	searchTime time.Duration
}

// requestMaintenancePlan is called when the sequencer has advanced, which may have made a trim due.
func (r *Replica) requestMaintenancePlan(now time.Duration) {
	m := &r.maintenance
	switch settings := r.state.Settings(); {
	case r.hasExpiringState() || settings.Retention != (sequencer.Retention{}):
		m.planTime = min(m.planTime, now+maintenanceInterval)
	case r.state.IsSegmentOpen():
		m.planTime = min(m.planTime, now+settings.SegmentAge)
	}
}

// HasRetention reports whether the settings of SetSettings have a limit of size or age.
func (r *Replica) HasRetention() bool { return r.settings.Retention != (sequencer.Retention{}) }

func (r *Replica) hasExpiringState() bool {
	return r.state.KeyCount() > 0 || r.state.HasFiledKeys() || r.state.ProducerBytes() > minProducerQuotaBytes/2
}

// runMaintenance proposes the entries that enforce retention and quotas, and free the state of an idle log.
func (r *Replica) runMaintenance(now time.Duration) {
	m := &r.maintenance
	if r.sequencedIndex < max(m.proposedIndex, r.core.CommitIndex()) || !r.core.HasCommittedInTerm() ||
		!r.isDue(now, m.planTime) {
		return
	}
	settingsTime := r.findSettingsTime(now)
	policy := r.buildPolicy()
	plan := r.state.PlanMaintenance(policy, r.core.Term(), now)
	switch {
	case settingsTime <= now:
		// The plan depends on the settings, so it is made again after their commit.
		m.planTime = now + maintenanceInterval
		r.proposeSettings(now)
	case plan.Command == 0:
		m.planTime = settingsTime
	case plan.Delay > 0:
		m.planTime = min(now+plan.Delay, settingsTime)
	default:
		m.planTime = now + maintenanceInterval
		if !r.state.IsUpgraded() && r.canUpgrade() {
			r.proposeSettings(now)
		} else {
			r.proposeControl(now, plan.EncodePayload())
		}
	}
	awaitsStore := policy.WaitsForUploads && policy.NeedsReupload && r.state.Settings().Retention != sequencer.Retention{}
	if r.host.GetFirstStoredOffset() > r.state.FirstOffset() || r.isBorrowingProducerMemory() || awaitsStore {
		m.planTime = min(m.planTime, now+maintenancePollInterval)
	}
	if plan.Search != nil {
		if now >= m.searchTime {
			m.searchTime = now + searchTimeout
			r.host.SearchTrim(*plan.Search)
		}
		m.planTime = min(m.planTime, m.searchTime)
	}
	if r.sequencedIndex >= m.proposedIndex {
		r.scheduleTick(m.planTime)
	}
}

// OnTrimSearched answers Host.SearchTrim.
func (r *Replica) OnTrimSearched(result sequencer.TrimSearchResult) {
	m := &r.maintenance
	m.lastSearch, m.searchTime, m.planTime = &result, r.host.Now()+maintenanceInterval, 0
}

func (r *Replica) buildPolicy() sequencer.Policy {
	return sequencer.Policy{
		NeedsKeyMemory: r.maintenance.hasRefusedKey, ProducerQuotaBytes: r.computeProducerQuota(),
		TermStartTime: r.maintenance.termStartTime, WallClock: r.host.WallClock(),
		FirstStoredOffset: r.host.GetFirstStoredOffset(), LastSearch: r.maintenance.lastSearch,
		WaitsForUploads: r.settings.IsBackedUp, NeedsReupload: r.settings.NeedsReupload || r.host.IsStoreLost(),
	}
}

func (r *Replica) proposeControl(now time.Duration, data []byte) (isProposed bool) {
	var payload sequencer.Payload
	_ = payload.Decode(data) // It was just encoded.
	payload.Stamp(data, r.host.WallClock(), now, 0)
	// The core refuses during a transfer. The next plan tries again.
	index, err := r.core.Propose(raft.EntryControl, data)
	if err != nil {
		return false
	}
	r.maintenance.proposedIndex = index
	r.maintenance.hasRefusedKey = false
	r.needsCoreFlush = true
	return true
}

// FindExpiredOffset is sequencer.State.FindExpiredOffset on a leader.
func (r *Replica) FindExpiredOffset(maxAge time.Duration) (offset uint64, search sequencer.TrimSearch) {
	return r.state.FindExpiredOffset(maxAge, r.core.Term(), r.host.Now())
}

// HasPendingMaintenance reports whether a control entry that this leader has proposed is not committed yet.
func (r *Replica) HasPendingMaintenance() bool {
	return r.maintenance.proposedIndex > r.core.CommitIndex()
}
