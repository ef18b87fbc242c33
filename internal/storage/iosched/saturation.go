package iosched

import "time"

const (
	// saturationDelay is the transfer time of a group commit from which the disk lacks bandwidth for all classes.
	saturationDelay = 50 * time.Millisecond
	// minShareFactor is the part of its minimum share that a class keeps while it yields.
	minShareFactor = 0.1
	// maxWriteDuration is about the longest that a group commit waits behind one write of Apply.
	maxWriteDuration = 200 * time.Millisecond
	// maxQueueDuration is for Yield.IsDegraded. A class exceeds it after queueTimeout, so a hung request blocks no other.
	maxQueueDuration = 100 * time.Millisecond
	queueTimeout     = time.Second
	// neededDiskShare is for Yield.IsNeeded.
	neededDiskShare = 0.1
	// transferTimeConstant is that of the decay in transferMeter.
	transferTimeConstant = 500 * time.Millisecond
)

// transferMeter measures the transfer time of group commits: their duration without the sync latency. It is the part
// that grows with their size, and with the I/O of the other classes.
type transferMeter struct {
	// endTime is that of the last group commit.
	endTime time.Time
	// sizeBytes and seconds are exponentially decaying sums over the group commits.
	sizeBytes, seconds float64
	// snapshotBytes is such a sum over the requests of class Snapshot.
	snapshotBytes float64
	// duration is an exponentially decaying maximum.
	duration time.Duration
}

func (m *transferMeter) computeRetention(now time.Time) float64 {
	return 1 - computeGain(now.Sub(m.endTime), transferTimeConstant)
}

func (m *transferMeter) recordCommit(now time.Time, sizeBytes int64, duration time.Duration) {
	retention := m.computeRetention(now)
	m.sizeBytes = retention*m.sizeBytes + float64(sizeBytes)
	m.seconds = retention*m.seconds + duration.Seconds()
	m.snapshotBytes *= retention
	m.duration = max(time.Duration(retention*float64(m.duration)), duration)
	m.endTime = now
}

// computeRate returns 0 before the first group commit that has a transfer time.
func (m *transferMeter) computeRate() float64 {
	if m.seconds == 0 {
		return 0
	}
	return m.sizeBytes/m.seconds + m.snapshotBytes/transferTimeConstant.Seconds()
}

// Yield says which minimum shares a saturated disk lowers in favour of the WAL. The zero value lowers none.
type Yield struct {
	// ApplySlack is the degree, from 0 to 1, to which that of Apply is lowered.
	ApplySlack float64
	// IncludesOthers lowers those of the remaining classes, and keeps them out of the window.
	IncludesOthers bool
	// IsNeeded means that quorums wait for the WAL of a disk that lacks bandwidth. The window then stays closed between two
	// bursts too, and Snapshot earns neededDiskShare of the disk in place of its minimum rate, which may exceed all of it.
	IsNeeded bool
	// IsDegraded means that the disk has less bandwidth than its node needs. Each class then has at most maxQueueDuration of
	// it in flight, or one request, because every step of an election or an install waits for the disk's whole queue.
	IsDegraded bool
}

// SetYield replaces the Yield.
func (s *Scheduler) SetYield(yield Yield) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.yield = yield
}

// IsSaturated reports whether group commits take long for lack of bandwidth, or Yield.IsDegraded says that they will again.
func (s *Scheduler) IsSaturated() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceClock()
	return s.yield.IsDegraded || s.computeTransferTime() > saturationDelay
}

// IsApplyYielding reports whether the requests of Apply wait for the WAL. More of them would only lengthen that wait.
func (s *Scheduler) IsApplyYielding() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.yield != Yield{} && s.isYielding(Apply)
}

// WALRate returns the bytes per second that group commits have recently achieved apart from their sync latency, plus
// those of snapshots, which can yield. It is 0 if it is unknown.
func (s *Scheduler) WALRate() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.transfer.computeRate()
}

// LimitWriteBytes lowers sizeBytes, the size of a write of Apply, to about what a group commit earns while Apply yields,
// and otherwise to maxWriteDuration of the disk. A slow disk is not saturated between two bursts, and has large buffers then.
func (s *Scheduler) LimitWriteBytes(sizeBytes uint64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limitBytes := s.transfer.computeRate() * maxWriteDuration.Seconds()
	if s.isYielding(Apply) {
		limitBytes = policies[Apply].minShare * s.computeShareFactor(Apply) * float64(s.commitBytes)
	} else if limitBytes == 0 || limitBytes >= float64(sizeBytes) {
		return sizeBytes
	}
	return min(sizeBytes, (uint64(limitBytes)/minRequestBytes+1)*minRequestBytes)
}

// computeTransferTime returns transferMeter.duration, which decays while no group commit runs.
func (s *Scheduler) computeTransferTime() time.Duration {
	if s.transfer.duration <= saturationDelay || !s.commitStartTime.IsZero() {
		return s.transfer.duration
	}
	return time.Duration(s.transfer.computeRetention(s.now) * float64(s.transfer.duration))
}

// isYielding reports whether class gets only its minimum share. That of Apply covers all that the WAL writes, and anything
// beyond it would delay commits only to empty buffers sooner. It does not cover the writes and syncs of snapshots.
func (s *Scheduler) isYielding(class Class) bool {
	mayYield := s.yield.IncludesOthers || (class == Apply && s.transfer.sizeBytes > s.transfer.snapshotBytes)
	return mayYield && s.computeTransferTime() > saturationDelay
}

// computeShareFactor returns the factor for the minimum share and the minimum rate of class. With constant shares, each
// group commit on a saturated disk earns the I/O that makes the next one longer.
func (s *Scheduler) computeShareFactor(class Class) float64 {
	factor := 1.0
	if s.isYielding(class) {
		ratio := float64(saturationDelay) / float64(s.computeTransferTime())
		factor = max(ratio*ratio, minShareFactor)
	}
	if class == Apply {
		return (1 - s.yield.ApplySlack*(1-factor)) * s.computeBacklogFactor(class)
	}
	return factor
}

// computeMinRate returns the bytes that class earns in a second. Even a lowered policy may be much of a degraded disk.
func (s *Scheduler) computeMinRate(class Class) float64 {
	rate := policies[class].minRate * s.computeShareFactor(class)
	shareRate := neededDiskShare * s.transfer.computeRate()
	if s.yield.IsDegraded && s.isYielding(class) {
		return min(rate, shareRate/2)
	} else if s.yield.IsNeeded && class == Snapshot && !s.isYielding(class) {
		return shareRate
	}
	return rate
}

// hasLongQueue reports whether the unfinished requests of class keep its next one from starting.
func (s *Scheduler) hasLongQueue(class Class) bool {
	state := &s.classes[class]
	return s.yield.IsDegraded && s.now.Sub(state.grantTime) < queueTimeout &&
		float64(state.unfinishedBytes) > s.transfer.computeRate()*maxQueueDuration.Seconds()
}

// isWindowClosed is false on an idle disk, where no group commit earns a minimum share.
func (s *Scheduler) isWindowClosed() bool {
	return s.yield.IsNeeded && (!s.commitStartTime.IsZero() || s.now.Sub(s.commitEndTime) < idleTimeout)
}
