package sequencer

import (
	"cmp"
	"time"
)

// firstStampInterval is the result of computeStampInterval in a new term, unless the retention age is short.
const firstStampInterval = time.Minute

// stampsPerRetention divides a short retention age into the first stamp interval.
const stampsPerRetention = 16

// Policy is what a leader adds to the log's settings when it plans control entries.
type Policy struct {
	// NeedsKeyMemory asks for an entry as soon as the oldest key can expire, because refused appends expire none.
	NeedsKeyMemory bool
	// ProducerQuotaBytes is the operand of CommandSetProducerQuota. Zero sets none.
	ProducerQuotaBytes uint64
	// TermStartTime is the leader's monotonic clock at its election.
	TermStartTime time.Duration
	// WallClock is the leader's present time in Unix nanoseconds.
	WallClock int64
	// FirstStoredOffset is where the leader's records begin. It exceeds the state's first offset if a forced recovery has
	// lost the entry of a committed trim that a snapshot's source had announced.
	FirstStoredOffset uint64
	// WaitsForUploads keeps retention from removing the records that no segment object has yet.
	WaitsForUploads bool
	// NeedsReupload means that the store may lack what the upload marks name, so no record counts as uploaded.
	NeedsReupload bool
	// LastSearch is nil, or the result of an earlier Maintenance.Search.
	LastSearch *TrimSearchResult
}

// Maintenance is the next control entry that a leader must propose.
type Maintenance struct {
	// Command is zero if nothing will become due without another append.
	Command Command
	Operand uint64
	// TotalBytes is the size of the records below the offset Operand of a trim or a mark, or 0 if it is unknown.
	TotalBytes uint64
	// Delay is the time until the entry is due. The leader then plans again.
	Delay time.Duration
	// Search, if not nil, is due now. Its result belongs in Policy.LastSearch.
	Search *TrimSearch
}

// EncodePayload returns the payload of the planned entry.
func (m Maintenance) EncodePayload() []byte {
	switch {
	case m.Command == CommandInsertMarks:
		return encodeInsertMark(m.Operand, m.TotalBytes)
	case m.TotalBytes != 0:
		return EncodeMeasuredTrim(m.Operand, m.TotalBytes)
	default:
		return EncodeControl(m.Command, m.Operand)
	}
}

// maintenancePlanner selects the earliest of the control entries that a state needs.
type maintenancePlanner struct {
	*State
	// currentTime is the log time that an entry proposed now would have.
	currentTime   time.Duration
	stampInterval time.Duration
	plan          Maintenance
	search        *TrimSearch
}

// PlanMaintenance returns what the leader of term must propose to enforce policy and to free expired state.
// now is that leader's monotonic clock.
func (s *State) PlanMaintenance(policy Policy, term uint64, now time.Duration) Maintenance {
	planner := maintenancePlanner{State: s, currentTime: s.computeCurrentTime(term, now), stampInterval: s.computeStampInterval(policy)}
	// Of the commands that are due, the last one planned wins. Trims come first, because they can be due every time.
	planner.planTrim(policy)
	if policy.NeedsKeyMemory {
		planner.planOldestKeyExpiry()
	}
	planner.planNewestKeyExpiry()
	planner.planKeyFiles()
	planner.planProducers(policy.ProducerQuotaBytes)
	if term != s.stampTerm {
		// Log time stands still until this term has a stamped entry.
		planner.plan.Delay = 0
	}
	planner.planSeal(policy.WallClock)
	planner.plan.Search = planner.search
	return planner.plan
}

// computeStampInterval returns the longest time without an entry while something waits to expire. Log time loses the part
// of a term after its last entry, so one is due whenever the length of the term has doubled.
func (s *State) computeStampInterval(policy Policy) time.Duration {
	interval := firstStampInterval
	if maxAge := s.settings.Retention.MaxAge; maxAge > 0 {
		interval = min(interval, max(maxAge/stampsPerRetention, time.Second))
	}
	return max(interval, s.stamp-policy.TermStartTime)
}

// computeCurrentTime returns the log time of an entry that the leader of term would stamp at now.
func (s *State) computeCurrentTime(term uint64, now time.Duration) time.Duration {
	if term != s.stampTerm {
		return s.logTime
	}
	return s.logTime + max(now-s.stamp, 0)
}

// scheduleEntry plans an entry that advances log time to dueTime, unless an earlier one is planned.
func (p *maintenancePlanner) scheduleEntry(dueTime time.Duration) {
	dueTime = min(dueTime, p.logTime+p.stampInterval)
	if delay := max(dueTime-p.currentTime, 0); p.plan.Command == 0 || delay < p.plan.Delay {
		p.plan = Maintenance{Command: CommandAdvanceTime, Delay: delay}
	}
}

func (p *maintenancePlanner) planOldestKeyExpiry() {
	if p.keys.count == 0 {
		return
	}
	p.scheduleEntry(p.computeKeyExpiry(p.keys.getOldest()))
}

// planNewestKeyExpiry plans the one entry with which an idle log frees its keys. Appends expire them as they arrive.
func (p *maintenancePlanner) planNewestKeyExpiry() {
	if p.keys.count > 0 {
		p.scheduleEntry(p.computeKeyExpiry(p.keys.getNewest()))
	}
}

func (p *maintenancePlanner) planSeal(wallClock int64) {
	if !p.IsSegmentOpen() {
		return
	}
	if delay := p.computeSealDelay(wallClock); p.plan.Command == 0 || delay <= p.plan.Delay {
		p.plan = Maintenance{Command: CommandSeal, Delay: delay}
	}
}

func (p *maintenancePlanner) planProducers(quotaBytes uint64) {
	table := &p.producers
	// Appends evict producers as they arrive. An idle log needs one entry per list, when all in it may be evicted.
	if newest := table.get(table.newest); newest != nil && table.quotaBytes != 0 {
		p.scheduleEntry(newest.lastTime + table.limitIdleTimeout(ProducerIdleTimeout))
	}
	if newest := table.recordProducers.get(table.recordProducers.newest); newest != nil && table.quotaBytes != 0 {
		p.scheduleEntry(newest.lastTime + table.limitIdleTimeout(RecordProducerIdleTimeout))
	}
	// quotaBytes can follow the nodes' free memory, so a decrease waits until the log exceeds it.
	if quotaBytes < table.quotaBytes && table.getMemoryBytes() <= quotaBytes {
		return
	}
	// A log that is far below both quotas needs no entry.
	presentBytes := cmp.Or(table.quotaBytes, MaxProducersWithoutQuota*producerMemoryBytes)
	if quotaBytes != 0 && quotaBytes != table.quotaBytes && table.getMemoryBytes() > min(quotaBytes, presentBytes)/2 {
		p.plan = Maintenance{Command: CommandSetProducerQuota, Operand: quotaBytes}
	}
}
