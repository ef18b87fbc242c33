package sequencer

import "time"

// A trim is exact, but costs a read of the store and an entry. A leader therefore waits until the log exceeds a limit by
// 1/trimsPerRetention, or an age by maxTrimInterval.
const (
	trimsPerRetention = 64
	maxTrimInterval   = time.Minute
)

// Boundary is the end of a stored frame of version 2. The zero value means that there is none.
type Boundary struct {
	Offset, TotalBytes uint64
	LogTime            time.Duration
}

func (b Boundary) convertToMark() mark {
	return mark{offset: b.Offset, bytes: b.TotalBytes, logTime: b.LogTime}
}

// TrimSearch asks a leader's store how far a retention reaches.
type TrimSearch struct {
	retention             Retention
	maxOffset, totalBytes uint64
	logTime               time.Duration
}

// MustKeep reports whether the log must keep a record before boundary. It is false for a prefix of the frames.
func (s *TrimSearch) MustKeep(boundary Boundary) bool {
	return boundary.Offset > s.maxOffset || !s.retention.isBeyond(boundary.convertToMark(), s.totalBytes, s.logTime)
}

// TrimSearchResult has the last boundary for which Search.MustKeep is false, and the one after it.
type TrimSearchResult struct {
	Search     TrimSearch
	Last, Next Boundary
}

// FindExpiredOffset tells how far a retention of maxAge trims the log, once no recent idempotency key holds those records
// back: to offset, or to the result of search if that is higher. term and now are as for PlanMaintenance.
func (s *State) FindExpiredOffset(maxAge time.Duration, term uint64, now time.Duration) (offset uint64, search TrimSearch) {
	search = TrimSearch{retention: Retention{MaxAge: maxAge}, maxOffset: s.end.offset, logTime: s.computeCurrentTime(term, now)}
	offset = s.firstOffset
	for index := range len(s.marks) + 1 {
		if candidate := s.getMark(index); search.retention.isBeyond(candidate, 0, search.logTime) {
			offset = candidate.offset
		}
	}
	return offset, search
}

func (p *maintenancePlanner) planTrim(policy Policy) {
	trimLimit := p.getTrimLimit()
	switch storedOffset := min(policy.FirstStoredOffset, trimLimit); {
	case p.keys.count > 0 && trimLimit < policy.FirstStoredOffset && !p.isUpgraded:
		// The lost trim had passed these keys, so their window has ended. No snapshot could supply them.
		// An upgraded log moves them to a key file instead, because its trims pass live keys.
		p.plan = Maintenance{Command: CommandExpireKeys, Operand: policy.FirstStoredOffset}
	case storedOffset > p.firstOffset && !p.isUpgraded:
		p.planTrimToMark(storedOffset)
	case storedOffset > p.firstOffset:
		p.plan = Maintenance{Command: CommandTrim, Operand: storedOffset}
	case p.settings.Retention != Retention{} && p.limitToUploads(trimLimit, policy) > p.firstOffset:
		p.planRetention(p.limitToUploads(trimLimit, policy), policy.LastSearch)
	}
}

func (p *maintenancePlanner) isBeyondRetention(candidate mark) bool {
	return p.settings.Retention.isBeyond(candidate, p.end.bytes, p.currentTime)
}

func (p *maintenancePlanner) planMeasuredTrim(end mark) {
	p.plan = Maintenance{Command: CommandTrim, Operand: end.offset, TotalBytes: end.bytes}
}

func (p *maintenancePlanner) planRetention(trimLimit uint64, previous *TrimSearchResult) {
	if trimLimit == p.end.offset && p.isBeyondRetention(p.end) {
		p.planMeasuredTrim(p.end)
		return
	}
	for _, candidate := range p.marks {
		if candidate.offset > trimLimit {
			return
		}
		if !p.isBeyondRetention(candidate) {
			if maxAge := p.settings.Retention.MaxAge; maxAge > 0 {
				p.scheduleEntry(candidate.logTime + maxAge)
			}
			return
		}
		p.planMeasuredTrim(candidate)
	}
	if len(p.marks) > 0 {
		return
	}
	if previous != nil {
		// The search may have followed other settings, or the log time of a term that ended before its next entry.
		if last := previous.Last.convertToMark(); last.offset > p.firstOffset && last.offset <= trimLimit && p.isBeyondRetention(last) {
			p.planMeasuredTrim(last)
			return
		}
	}
	if previous == nil || previous.Search.retention != p.settings.Retention {
		// No frame ends earlier than this one, and no search is too recent.
		previous = &TrimSearchResult{Search: TrimSearch{logTime: -maxTrimInterval}}
	}
	if previous.Next.Offset <= trimLimit {
		p.planSearch(trimLimit, previous)
	}
}

// planSearch plans a search for when the first frame that previous has kept is beyond the retention.
func (p *maintenancePlanner) planSearch(trimLimit uint64, previous *TrimSearchResult) {
	retention := p.settings.Retention
	search := TrimSearch{retention: retention, maxOffset: trimLimit, totalBytes: p.end.bytes, logTime: p.currentTime}
	laterBytes := p.end.bytes - min(max(previous.Next.TotalBytes, p.firstBytes), p.end.bytes)
	isBeyondSize := retention.MaxBytes > 0 && laterBytes >= retention.MaxBytes+retention.MaxBytes/trimsPerRetention
	interval := min(retention.MaxAge/trimsPerRetention, maxTrimInterval)
	dueTime := max(previous.Next.LogTime+retention.MaxAge, previous.Search.logTime+interval)
	if isBeyondSize || (retention.MaxAge > 0 && dueTime <= p.currentTime) {
		p.search = new(search)
	} else if retention.MaxAge > 0 {
		p.scheduleEntry(dueTime)
	}
}
