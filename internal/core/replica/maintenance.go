package replica

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// maintenanceInterval is the least time between a leader's control entries. They bypass credit, so this
// and the single outstanding entry are what bounds them.
const maintenanceInterval = time.Second

// versionPollInterval is how often an idle leader checks for a rise of the cluster version, which causes no input.
const versionPollInterval = 10 * time.Second

// memoryPollInterval is how often an idle leader checks whether other logs need the memory that it has borrowed.
const memoryPollInterval = 10 * time.Second

// maintenanceState is reset with each term. The zero value plans at once.
type maintenanceState struct {
	termStartTime, planTime time.Duration
	// proposedIndex is the last control entry of this leader.
	proposedIndex uint64
	// hasRefusedKey means that an append got CauseKeys since that entry.
	hasRefusedKey bool
	// formerWindowIndex is the last entry that this leader may have stamped with a shorter Settings.KeyWindow.
	formerWindowIndex uint64
	// windowStartTime is the start of the term or its last raise of Settings.KeyWindow. Earlier keys may have any window.
	windowStartTime time.Duration
	markRequest     markRequestState
}

// requestMaintenancePlan is called when the sequencer has advanced, which may have made a trim due.
func (r *Replica) requestMaintenancePlan(now time.Duration) {
	if r.hasExpiringState() || r.HasRetention() {
		r.maintenance.planTime = min(r.maintenance.planTime, now+maintenanceInterval)
	}
}

// HasRetention reports whether the log has a limit of size or age.
func (r *Replica) HasRetention() bool { return r.settings.Retention != (sequencer.Retention{}) }

func (r *Replica) hasExpiringState() bool {
	return r.state.KeyCount() > 0 || r.state.ProducerBytes() > minProducerQuotaBytes/2
}

// runMaintenance proposes the entries that enforce retention and quotas, and free the state of an idle log.
func (r *Replica) runMaintenance(now time.Duration) {
	m := &r.maintenance
	if r.sequencedIndex < max(m.proposedIndex, r.core.CommitIndex()) || !r.core.HasCommittedInTerm() ||
		!r.isDue(now, m.planTime) {
		return
	}
	plan := r.state.PlanMaintenance(r.buildPolicy(), r.core.Term(), now)
	dependsOnSettings := plan.Command == sequencer.CommandTrim || plan.Command == sequencer.CommandShortenKeys
	configuration, _ := r.core.Configuration()
	switch {
	case plan.Command == 0:
		m.planTime = NoDeadline
	case plan.Delay > 0:
		m.planTime = now + plan.Delay
	case dependsOnSettings && !r.host.AreSettingsCurrent(configuration):
		m.planTime = now + maintenanceInterval
	default:
		m.planTime = now + maintenanceInterval
		r.proposeControl(now, plan.EncodePayload())
	}
	if (r.hasExpiringState() && !r.canEnforceQuotas()) || r.host.GetFirstStoredOffset() > r.state.FirstOffset() {
		m.planTime = min(m.planTime, now+versionPollInterval)
	}
	if r.isBorrowingProducerMemory() {
		m.planTime = min(m.planTime, now+memoryPollInterval)
	}
	r.requestMarks(now)
	r.scheduleTick(m.planTime)
}

func (r *Replica) buildPolicy() sequencer.Policy {
	policy := sequencer.Policy{
		Retention: r.settings.Retention, NeedsKeyMemory: r.maintenance.hasRefusedKey, TermStartTime: r.maintenance.termStartTime,
	}
	if r.host.ClusterVersion() >= ids.ClusterVersion3 {
		policy.FirstStoredOffset = r.host.GetFirstStoredOffset()
		policy.NeedsKeyExtension = r.isKeyWindowRaised && r.sequencedIndex >= r.maintenance.formerWindowIndex
	}
	if r.canEnforceQuotas() {
		policy.KeyWindow = r.settings.KeyWindow
		policy.ProducerQuotaBytes = r.computeProducerQuota()
	}
	return policy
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
func (r *Replica) FindExpiredOffset(maxAge time.Duration) uint64 {
	return r.state.FindExpiredOffset(maxAge, r.core.Term(), r.host.Now())
}

// ExtendKeys makes a leader apply a raised Settings.KeyWindow to the live keys, and reports whether that is committed.
// It also works on a replica that has started since the raise.
func (r *Replica) ExtendKeys() (isCommitted bool) {
	if !r.isKeyWindowRaised {
		r.isKeyWindowRaised = true
		r.maintenance.planTime = 0
		r.scheduleTick(r.host.Now())
	}
	return r.isKeyWindowApplied()
}

// isKeyWindowApplied reports whether a leader's live keys, and those of its unsequenced entries, are known to have
// at least Settings.KeyWindow.
func (r *Replica) isKeyWindowApplied() bool {
	return r.core.HasCommittedInTerm() && r.sequencedIndex >= max(r.core.CommitIndex(), r.maintenance.formerWindowIndex) &&
		r.state.HasKeyWindow(r.settings.KeyWindow)
}

// HasPendingMaintenance reports whether a control entry that this leader has proposed is not committed yet.
func (r *Replica) HasPendingMaintenance() bool {
	return r.maintenance.proposedIndex > r.core.CommitIndex()
}
