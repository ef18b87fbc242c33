package iosched

import (
	"slices"
	"sync"
	"time"
)

const (
	// minRequestBytes is the size below which a disk charges more for each byte.
	minRequestBytes = 256 << 10
	// requestsPerWindow keeps the disk busy while a finished request is replaced.
	requestsPerWindow = 4
	// maxSavedBytes limits the unused minimum share that a class keeps, which a slow disk must write before a commit.
	maxSavedBytes = 2 * minRequestBytes
	// LimitFlushBytes causes at most flushesPerSecond writes, of at least minFlushBytes.
	flushesPerSecond, minFlushBytes = 20, 128 << 10
	// slowCommitLatency is far above what any optional I/O can save a group commit.
	slowCommitLatency = 10 * time.Millisecond
	// burstBytes is what the pacing saves up while the window is unused, so that an occasional read is not paced.
	burstBytes = 2 << 20
	// A sync is stalled once it has lasted slowCommitLatency, and stalledSyncRatio times as long as the last read.
	stalledSyncRatio = 8
	// pressureTimeConstant is that of the pressure's moving average.
	pressureTimeConstant = 100 * time.Millisecond
)

// Scheduler schedules the I/O of one disk.
type Scheduler struct {
	// mutex guards all fields. It is never held across I/O.
	mutex      sync.Mutex
	now        time.Time
	classes    [ClassCount]classState
	controller windowController
	interval   intervalCounters
	// timer is pending while any request waits.
	timer *time.Timer

	// virtualTime is the highest classState.virtualTime at which a request has entered the window.
	virtualTime float64
	// inFlightBytes is the sum of classState.inFlightBytes.
	inFlightBytes int64
	// turnoverTime is when a request last entered a window that had room for it.
	turnoverTime time.Time
	// pacedBytes rises with each grant in the window, and falls by one window in each pacingInterval, down to
	// -burstBytes.
	pacedBytes float64

	// commitLatency is that of the last control interval that had a group commit.
	commitLatency time.Duration
	// syncLatency is that of the last group commit.
	syncLatency time.Duration
	// commitStartTime is zero unless a group commit is in progress.
	commitStartTime, commitEndTime time.Time
	// syncStartTime is zero unless a group commit is in its sync.
	syncStartTime time.Time
	// readDuration is that of the last request of SubmitRead. hasReadBesideSync is true while one is in stateBesideSync.
	readDuration      time.Duration
	hasReadBesideSync bool
	// commitBytes is the size of the running or last group commit.
	commitBytes int64
	transfer    transferMeter
	yield       Yield
	// applyBacklog and pressure are within [0, 1].
	applyBacklog, pressure float64
}

type classState struct {
	ClassStats
	queue []*Request
	// creditBytes is the unused minimum share. The last request may have made it negative.
	creditBytes float64
	// virtualTime advances by the size of each request in the window, divided by the class's weight.
	virtualTime float64
	// inFlightBytes is the size of the class's unfinished requests in the window.
	inFlightBytes int64
	// unfinishedBytes also includes those that have started otherwise.
	unfinishedBytes int64
	// grantTime is that of the class's latest request to start.
	grantTime time.Time
}

// intervalCounters accumulates the current control interval.
type intervalCounters struct {
	startTime time.Time
	// These are the sums of the durations of the group commits, and of their squares.
	commitSeconds, squaredCommitSeconds float64
	committedBytes                      int64
	startedBytes                        [ClassCount]int64
	// drainedBytes is the fall of Scheduler.pacedBytes.
	drainedBytes float64
	// inFlightByteSeconds is the integral of Scheduler.inFlightBytes over time.
	inFlightByteSeconds float64
}

// ClassStats holds the totals of a class's granted requests.
type ClassStats struct {
	RequestCount, SizeBytes int64
	QueueTime               time.Duration
}

// Stats describes a Scheduler.
type Stats struct {
	Classes       [ClassCount]ClassStats
	WindowBytes   int64
	LatencyTarget time.Duration
}

// New returns a Scheduler.
func New() *Scheduler {
	now := time.Now()
	return &Scheduler{
		now:        now,
		controller: windowController{windowBytes: restWindowBytes},
		interval:   intervalCounters{startTime: now},
	}
}

// RunCommit calls write and then sync at once, which commit sizeBytes of the WAL, and returns the first error. Calls
// must not overlap.
func (s *Scheduler) RunCommit(sizeBytes int64, write, sync func() error) error {
	s.beginCommit(sizeBytes)
	err := write()
	s.beginSync()
	defer s.endCommit()
	if err != nil {
		return err
	}
	return sync()
}

// SyncLatency returns the part of the last group commit that a smaller one would take too.
func (s *Scheduler) SyncLatency() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.syncLatency
}

// RunningSyncLatency returns what SyncLatency would become if the running sync ended now, or 0 if none is running.
func (s *Scheduler) RunningSyncLatency() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.syncStartTime.IsZero() {
		return 0
	}
	return s.computeSyncLatency(time.Now())
}

func (s *Scheduler) computeSyncLatency(endTime time.Time) time.Duration {
	// On a disk that lacks bandwidth, the sync waits for the shares that the write has earned the other classes.
	return max(endTime.Sub(s.syncStartTime)-fullBacklogFactor*s.syncStartTime.Sub(s.commitStartTime), 0)
}

func (s *Scheduler) beginCommit(sizeBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commitStartTime = s.advanceClock()
	s.commitBytes = sizeBytes
	s.interval.committedBytes += sizeBytes
	s.classes[WAL].RequestCount++
	s.classes[WAL].SizeBytes += sizeBytes
	for class := range ClassCount {
		// The limit bounds the burst of a class that was idle.
		share := policies[class].minShare * s.computeBacklogFactor(class)
		if s.classes[class].creditBytes < min(share*requestsPerWindow*minRequestBytes, maxSavedBytes) {
			s.classes[class].creditBytes += policies[class].minShare * s.computeShareFactor(class) * float64(sizeBytes)
		}
	}
	s.dispatchRequests()
}

func (s *Scheduler) beginSync() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.syncStartTime = time.Now()
}

func (s *Scheduler) endCommit() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commitEndTime = s.advanceClock()
	seconds := s.commitEndTime.Sub(s.commitStartTime).Seconds()
	s.syncLatency = s.computeSyncLatency(s.commitEndTime)
	s.transfer.recordCommit(s.now, s.commitBytes, s.now.Sub(s.commitStartTime)-s.syncLatency)
	s.commitStartTime, s.syncStartTime = time.Time{}, time.Time{}
	s.interval.commitSeconds += seconds
	s.interval.squaredCommitSeconds += seconds * seconds
	s.maybeEndInterval()
}

// SetApplyBacklog reports how much of the memory for unwritten segment data is in use: 0 for the normal amount or
// less, and 1 when apply has to wait.
func (s *Scheduler) SetApplyBacklog(fraction float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyBacklog = min(max(fraction, 0), 1)
}

// PressurePercent is 0 while the disk keeps up with the appends. It is the apply backlog, smoothed, while the disk
// does not even complete the minimum share of Apply. Only fewer appends can then lower it.
func (s *Scheduler) PressurePercent() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceClock()
	return int64(100*s.pressure + 0.5)
}

// IsDiskSlow reports whether group commits take far longer than any optional I/O could save them.
func (s *Scheduler) IsDiskSlow() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.commitLatency > slowCommitLatency
}

// RequestBytes returns the size into which callers should split large I/O, because a group commit may queue behind it.
func (s *Scheduler) RequestBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.advanceClock()
	if s.commitStartTime.IsZero() && now.Sub(s.commitEndTime) >= idleTimeout {
		return maxWindowBytes / requestsPerWindow
	}
	return max(int(s.controller.windowBytes)/requestsPerWindow/minRequestBytes, 1) * minRequestBytes
}

// LimitFlushBytes lowers maxBytes, the size at which a caller writes its buffer, if group commits are slow and the load
// is low. A few large buffers would then take as long to write as an append may wait.
func (s *Scheduler) LimitFlushBytes(maxBytes int64) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.controller.computeTarget() == minTargetLatency {
		return maxBytes
	}
	return min(max(int64(s.controller.walRate)/flushesPerSecond, minFlushBytes), maxBytes)
}

// Stats returns the current state and totals.
func (s *Scheduler) Stats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceClock()
	stats := Stats{WindowBytes: int64(s.controller.windowBytes), LatencyTarget: s.controller.computeTarget()}
	for class := range ClassCount {
		stats.Classes[class] = s.classes[class].ClassStats
	}
	return stats
}

func (s *Scheduler) computeBacklogFactor(class Class) float64 {
	if class != Apply {
		return 1
	}
	return 1 + (fullBacklogFactor-1)*s.applyBacklog
}

// advanceClock brings the pacing and the window up to date, and returns the time.
func (s *Scheduler) advanceClock() time.Time {
	now := time.Now()
	drainedBytes := min(s.pacedBytes+burstBytes, s.controller.windowBytes*float64(now.Sub(s.now))/float64(pacingInterval))
	s.pacedBytes -= drainedBytes
	s.interval.drainedBytes += drainedBytes
	s.interval.inFlightByteSeconds += float64(s.inFlightBytes) * now.Sub(s.now).Seconds()
	for class := range ClassCount {
		state := &s.classes[class]
		earnedBytes := s.computeMinRate(class) * now.Sub(s.now).Seconds()
		state.creditBytes = max(state.creditBytes, min(state.creditBytes+earnedBytes, minRequestBytes))
	}
	s.now = now
	s.maybeEndInterval()
	return now
}

// maybeEndInterval adjusts the window at most once for each group commit, because only the next one shows the effect.
func (s *Scheduler) maybeEndInterval() {
	o := observation{duration: s.now.Sub(s.interval.startTime), idleDuration: s.now.Sub(s.commitEndTime)}
	if o.duration < controlInterval || !s.commitStartTime.IsZero() {
		return
	}
	if s.interval.commitSeconds > 0 {
		o.latency = time.Duration(s.interval.squaredCommitSeconds / s.interval.commitSeconds * float64(time.Second))
		s.commitLatency = o.latency
	}
	o.walRate = float64(s.interval.committedBytes) / o.duration.Seconds()
	o.windowRate = s.interval.drainedBytes / o.duration.Seconds()
	o.usedBytes = max(o.windowRate*pacingInterval.Seconds(), s.interval.inFlightByteSeconds/o.duration.Seconds())
	s.controller.adjustWindow(o)

	pressure := 0.0
	if float64(s.interval.startedBytes[Apply]) < policies[Apply].minShare*float64(s.interval.committedBytes) {
		pressure = s.applyBacklog
	}
	s.pressure += computeGain(o.duration, pressureTimeConstant) * (pressure - s.pressure)
	s.interval = intervalCounters{startTime: s.now}
}

// dispatchRequests grants every request that may start, and sets the timer if any remains.
func (s *Scheduler) dispatchRequests() {
	for class := range ClassCount {
		state := &s.classes[class]
		for len(state.queue) > 0 && (class == WAL || (state.creditBytes > 0 && !s.hasLongQueue(class))) {
			state.creditBytes -= float64(state.queue[0].sizeBytes)
			s.grantRequest(state, 0, stateOnMinShare)
		}
	}
	for s.pacedBytes < s.controller.windowBytes {
		class, isFound := s.selectClass()
		if !isFound {
			break
		}
		s.grantInWindow(class)
	}
	s.grantReadBesideSync()
	if slices.ContainsFunc(s.classes[:], func(state classState) bool { return len(state.queue) > 0 }) {
		s.setTimer()
	}
}

// grantReadBesideSync starts one read at a time while a sync is stalled. Reads that end so much sooner show that the
// sync does not wait in a queue with them, so the window, which such a sync closes, need not stop them.
func (s *Scheduler) grantReadBesideSync() {
	if s.hasReadBesideSync || s.syncStartTime.IsZero() ||
		s.now.Sub(s.syncStartTime) < max(slowCommitLatency, stalledSyncRatio*s.readDuration) {
		return
	}
	for class := range ClassCount {
		state := &s.classes[class]
		if position := slices.IndexFunc(state.queue, func(r *Request) bool { return r.isRead }); position >= 0 {
			s.hasReadBesideSync = true
			s.grantRequest(state, position, stateBesideSync)
			return
		}
	}
}

// selectClass returns the waiting class that is furthest behind its part of the window, of those for which it has room.
func (s *Scheduler) selectClass() (selected Class, isFound bool) {
	isFull := float64(s.inFlightBytes) >= s.controller.windowBytes
	// While the window turns over, an exemption would give each class one request of it, whatever its weight.
	isBlocked := s.now.Sub(s.turnoverTime) >= controlInterval
	for class := range ClassCount {
		state := &s.classes[class]
		isExempt := state.inFlightBytes == 0 && (class == Apply || isBlocked)
		if len(state.queue) == 0 || (isFull && !isExempt) || s.isYielding(class) || s.isWindowClosed() || s.hasLongQueue(class) {
			continue
		}
		if !isFound || state.virtualTime < s.classes[selected].virtualTime {
			selected = class
			isFound = true
		}
	}
	return selected, isFound
}

func (s *Scheduler) grantInWindow(class Class) {
	state := &s.classes[class]
	sizeBytes := state.queue[0].sizeBytes
	if float64(s.inFlightBytes) < s.controller.windowBytes {
		s.turnoverTime = s.now
	}
	s.virtualTime = max(s.virtualTime, state.virtualTime)
	state.virtualTime = s.virtualTime + float64(sizeBytes)/(policies[class].weight*s.computeBacklogFactor(class))
	state.inFlightBytes += sizeBytes
	s.inFlightBytes += sizeBytes
	s.pacedBytes += float64(sizeBytes)
	s.grantRequest(state, 0, stateInWindow)
}

func (s *Scheduler) grantRequest(state *classState, position int, grantedState requestState) {
	request := state.queue[position]
	state.queue = slices.Delete(state.queue, position, position+1)
	s.interval.startedBytes[request.class] += request.sizeBytes
	if request.class == Snapshot {
		s.transfer.snapshotBytes += float64(request.sizeBytes)
	}
	state.unfinishedBytes += request.sizeBytes
	state.grantTime = s.now
	state.RequestCount++
	state.SizeBytes += request.sizeBytes
	state.QueueTime += s.now.Sub(request.submitTime)
	request.state, request.grantTime = grantedState, s.now
	close(request.granted)
}

// setTimer schedules a dispatch for when the pacing allows a grant or the window may have changed.
func (s *Scheduler) setTimer() {
	delay := controlInterval
	if excess := s.pacedBytes/s.controller.windowBytes - 1; excess >= 0 {
		delay = min(delay, time.Duration((excess+1.0/requestsPerWindow)*float64(pacingInterval)))
	}
	if s.timer != nil {
		s.timer.Reset(delay)
		return
	}
	s.timer = time.AfterFunc(delay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.advanceClock()
		s.dispatchRequests()
	})
}
