package fetcher

// This file decides which logs fetch their missing ranges. piece.go fetches them.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// maxFillTurns logs with the fewest copies fetch at once. Logs with more copies start only while fewer than
	// minFillTurns run, so that one slow source does not stop them.
	maxFillTurns = 16
	minFillTurns = 2
	// maxParallelPieces are divided among the logs, so that a single log uses several sources.
	maxParallelPieces = 4
	// placementInterval is how often the logs with missing ranges read their Placement.
	placementInterval = 500 * time.Millisecond
	// countInterval is how long a log relies on its list of holders. A suspected one stops counting at once.
	countInterval = 30 * time.Second
	minFillDelay  = 50 * time.Millisecond
	maxFillDelay  = 2 * time.Second
	// uncountedRank precedes the ranks of all numbers of copies.
	uncountedRank = -1
)

// fillRequests holds the logs that have gained a missing range since the filler last looked.
type fillRequests struct {
	mutex  sync.Mutex
	logs   []ids.LogID
	signal chan struct{}
}

// fillJob is a log with missing ranges. Its turn owns it while isRunning, and otherwise the filler.
type fillJob struct {
	log ids.LogID
	// holders are the nodes that had the newest missing range at countTime.
	holders    []ids.NodeID
	countTime  time.Time
	retryTime  time.Time
	retryDelay time.Duration

	// Only the filler uses the next fields.
	placement Placement
	isEnabled bool
	isRunning bool
	// cancelTurn is set while isRunning.
	cancelTurn context.CancelFunc
	// rank is the number of reachable copies, or uncountedRank.
	rank         int
	missingBytes uint64
}

// filler is the state of FillMissingRanges.
type filler struct {
	fetcher  *Fetcher
	jobs     map[ids.LogID]*fillJob
	running  []*fillJob
	finished chan *fillJob
	warnings rate.Sometimes
}

// RequestFill says that log has a missing range. It does not block.
func (f *Fetcher) RequestFill(log ids.LogID) {
	f.requests.mutex.Lock()
	defer f.requests.mutex.Unlock()
	f.requests.logs = append(f.requests.logs, log)
	select {
	case f.requests.signal <- struct{}{}:
	default:
	}
}

func (r *fillRequests) takeLogs() []ids.LogID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	logs := r.logs
	r.logs = nil
	return logs
}

// FillMissingRanges fetches the missing ranges of the logs of RequestFill until ctx ends. Those with the fewest reachable copies
// go first, and of those the ones that lack least. It is called once.
func (f *Fetcher) FillMissingRanges(ctx context.Context) {
	state := &filler{
		fetcher: f, jobs: map[ids.LogID]*fillJob{}, finished: make(chan *fillJob, maxFillTurns),
		warnings: rate.Sometimes{First: 1, Interval: time.Minute},
	}
	var tick <-chan time.Time
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
			continue
		case <-f.requests.signal:
			state.refreshJobs(f.requests.takeLogs())
		case <-tick:
			tick = nil
			state.refreshJobs(slices.Collect(maps.Keys(state.jobs)))
		case job := <-state.finished:
			state.finishTurn(job)
			for range len(state.finished) {
				state.finishTurn(<-state.finished)
			}
		}
		state.startTurns(ctx)
		if tick == nil && len(state.jobs) > 0 {
			tick = timer.AfterAligned(placementInterval)
		}
	}
	for range state.running {
		<-state.finished
	}
}

// refreshJobs adds, updates or removes the jobs of logs.
func (s *filler) refreshJobs(logs []ids.LogID) {
	if len(logs) == 0 {
		return
	}
	placements := s.fetcher.config.FindPlacements(logs...)
	for _, log := range logs {
		if s.jobs[log] == nil {
			s.jobs[log] = &fillJob{log: log}
		}
		job := s.jobs[log]
		var hasReplica bool
		job.placement, hasReplica = placements[log]
		job.isEnabled = hasReplica && !job.placement.DefersHistory
		if !job.isRunning {
			s.rankJob(job)
		} else if !job.isEnabled {
			job.cancelTurn()
		}
	}
}

func (s *filler) finishTurn(job *fillJob) {
	job.cancelTurn()
	job.isRunning = false
	s.running = slices.DeleteFunc(s.running, func(other *fillJob) bool { return other == job })
	s.rankJob(job)
}

// rankJob removes job if its log lacks nothing.
func (s *filler) rankJob(job *fillJob) {
	config := &s.fetcher.config
	job.missingBytes = 0
	for _, missing := range config.Store.ListMissingRanges(job.log) {
		job.missingBytes += missing.End.Byte - missing.Start.Byte
	}
	if job.missingBytes == 0 {
		delete(s.jobs, job.log)
		return
	}
	job.rank = uncountedRank
	if time.Since(job.countTime) < countInterval {
		job.rank = len(slices.DeleteFunc(slices.Clone(job.holders), config.Endpoint.IsSuspected))
	}
}

func compareJobs(a, b *fillJob) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.missingBytes, b.missingBytes), cmp.Compare(a.log, b.log))
}

func (s *filler) startTurns(ctx context.Context) {
	var waiting []*fillJob
	now := time.Now()
	for _, job := range s.jobs {
		if job.isEnabled && !job.isRunning && !now.Before(job.retryTime) {
			waiting = append(waiting, job)
		}
	}
	pieceCount := max(maxParallelPieces/max(len(waiting)+len(s.running), 1), 1)
	for len(waiting) > 0 {
		job := slices.MinFunc(waiting, compareJobs)
		if !s.canStartTurn(job) {
			return
		}
		waiting = slices.DeleteFunc(waiting, func(other *fillJob) bool { return other == job })
		job.isRunning = true
		s.running = append(s.running, job)
		job.placement.isMove = job.placement.VoterCount > 1 && job.rank >= job.placement.VoterCount
		turnContext, cancel := context.WithCancel(ctx)
		job.cancelTurn = cancel
		go s.runTurn(turnContext, job, job.placement, job.rank == uncountedRank, pieceCount)
	}
}

// canStartTurn ignores the turns of logs with more copies than job, which end after their current pieces.
func (s *filler) canStartTurn(job *fillJob) bool {
	limit, turnCount := maxFillTurns, 0
	for _, other := range s.running {
		if other.rank <= job.rank {
			turnCount++
		}
		if other.rank < job.rank {
			limit = minFillTurns
		}
	}
	return turnCount < limit
}

// runTurn counts the copies of job, or fetches pieceCount of its pieces.
func (s *filler) runTurn(ctx context.Context, job *fillJob, placement Placement, mustCount bool, pieceCount int) {
	defer func() { s.finished <- job }()
	if mustCount {
		job.holders, job.countTime = s.fetcher.findHolders(ctx, job.log, placement), time.Now()
		return
	}
	err := s.fetcher.fillPieces(ctx, job.log, placement, pieceCount)
	if err == nil || ctx.Err() != nil {
		job.retryDelay = 0
		return
	}
	job.retryDelay = min(max(2*job.retryDelay, minFillDelay), maxFillDelay)
	job.retryTime = time.Now().Add(job.retryDelay)
	if job.retryDelay == maxFillDelay {
		s.warnings.Do(func() { s.fetcher.config.Logger.Warn("cannot fetch missing records", "log", job.log, "error", err) })
	}
}
