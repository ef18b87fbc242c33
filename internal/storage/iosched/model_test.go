package iosched

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

const megabyte = 1e6

// diskModel is a disk in virtual time.
type diskModel struct {
	bytesPerSecond float64
	// burst is how long a throttled volume saves up unused bandwidth.
	burst time.Duration
	// sliceBytes is the unit in which concurrent requests take turns. With 0 they are served in order of arrival.
	sliceBytes int
	latency    time.Duration
}

var diskModels = map[string]diskModel{
	"local SSD": {bytesPerSecond: 1000 * megabyte, latency: 200 * time.Microsecond},
	"in order":  {bytesPerSecond: 100 * megabyte, latency: 500 * time.Microsecond},
	"in turns": {
		bytesPerSecond: 100 * megabyte, latency: 200 * time.Microsecond, sliceBytes: 200_000,
		burst: 20 * time.Millisecond,
	},
	"throttled volume": {
		bytesPerSecond: 100 * megabyte, latency: 500 * time.Microsecond, burst: 100 * time.Millisecond,
	},
	"distant volume": {bytesPerSecond: 250 * megabyte, latency: 10 * time.Millisecond},
}

// simulation runs a WAL and other consumers on a Scheduler and a diskModel.
type simulation struct {
	*Scheduler
	diskModel
	ctx        context.Context
	goroutines sync.WaitGroup
	// drawFsyncDelay returns a delay that the next group commit has for a cause other than the scheduled I/O.
	drawFsyncDelay atomic.Pointer[func() time.Duration]

	stateMutex      sync.Mutex
	busyUntil       time.Time
	commitLatencies []time.Duration
}

// simulateDisks runs test in virtual time on each of diskModels.
func simulateDisks(t *testing.T, test func(*testing.T, *simulation)) {
	for name, model := range diskModels {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simulateDisk(t, model, test)
		})
	}
}

func simulateDisk(t *testing.T, model diskModel, test func(*testing.T, *simulation)) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{Scheduler: New(), diskModel: model, ctx: t.Context()}
		t.Cleanup(s.goroutines.Wait)
		test(t, s)
	})
}

func (s *simulation) transferBytes(sizeBytes int64) error {
	for sizeBytes > 0 {
		sliceBytes := sizeBytes
		if s.sliceBytes > 0 {
			sliceBytes = min(sizeBytes, int64(s.sliceBytes))
		}
		s.stateMutex.Lock()
		if earliest := time.Now().Add(-s.burst); s.busyUntil.Before(earliest) {
			s.busyUntil = earliest
		}
		s.busyUntil = s.busyUntil.Add(time.Duration(float64(sliceBytes) / s.bytesPerSecond * float64(time.Second)))
		delay := time.Until(s.busyUntil)
		s.stateMutex.Unlock()
		time.Sleep(delay)
		sizeBytes -= sliceBytes
	}
	time.Sleep(s.latency)
	return nil
}

// startWAL commits appends that arrive at diskShare of the disk's rate. A commit takes all that have arrived.
func (s *simulation) startWAL(diskShare float64) {
	s.goroutines.Go(func() {
		for previousTime := time.Now(); s.ctx.Err() == nil; {
			startTime := time.Now()
			sizeBytes := int64(startTime.Sub(previousTime).Seconds() * diskShare * s.bytesPerSecond)
			previousTime = startTime
			_ = s.RunCommit(sizeBytes, func() error { return nil }, func() error {
				if drawDelay := s.drawFsyncDelay.Load(); drawDelay != nil {
					time.Sleep((*drawDelay)())
				}
				return s.transferBytes(sizeBytes)
			})
			s.stateMutex.Lock()
			s.commitLatencies = append(s.commitLatencies, time.Since(startTime))
			s.stateMutex.Unlock()
		}
	})
}

// startConsumer issues requests of class on workerCount goroutines, at up to diskShare of the disk's rate in total.
func (s *simulation) startConsumer(class Class, workerCount int, diskShare float64) {
	// The burst lets a consumer make up for a delay. It is spent at the start.
	const burstBytes = 1 << 30
	arrivals := rate.NewLimiter(rate.Limit(diskShare*s.bytesPerSecond), burstBytes)
	arrivals.AllowN(time.Now(), burstBytes)
	for range workerCount {
		s.goroutines.Go(func() {
			for arrivals.WaitN(s.ctx, minRequestBytes) == nil {
				_ = s.Run(s.ctx, class, minRequestBytes, func() error { return s.transferBytes(minRequestBytes) })
			}
		})
	}
}

// startSnapshotSource issues reads of class Snapshot on workerCount goroutines, as fast as they are granted.
func (s *simulation) startSnapshotSource(workerCount int) {
	for range workerCount {
		s.goroutines.Go(func() {
			for s.ctx.Err() == nil {
				request := s.SubmitRead(Snapshot, minRequestBytes)
				<-request.Granted()
				_ = s.transferBytes(minRequestBytes)
				request.Finish()
			}
		})
	}
}

// startAppends starts a WAL and an apply that together take diskShare of the disk, and lets the baseline settle.
func (s *simulation) startAppends(diskShare float64) {
	s.startWAL(diskShare / 2)
	s.startConsumer(Apply, 64, diskShare/2)
	time.Sleep(3 * time.Second)
}

// measurement describes a period of a simulation.
type measurement struct {
	// diskShares has each class's part of the disk's rate.
	diskShares [ClassCount]float64
	// p99 is the duration of the group commits in which the slowest hundredth of the period passed.
	p99, longest time.Duration
}

func (s *simulation) measurePeriod(t *testing.T, duration time.Duration) (m measurement) {
	s.stateMutex.Lock()
	s.commitLatencies = nil
	s.stateMutex.Unlock()
	before := s.Stats()
	time.Sleep(duration)
	for class, after := range s.Stats().Classes {
		m.diskShares[class] = float64(after.SizeBytes-before.Classes[class].SizeBytes) / duration.Seconds() / s.bytesPerSecond
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	slices.Sort(s.commitLatencies)
	var total time.Duration
	for _, latency := range s.commitLatencies {
		if total < duration*99/100 {
			m.p99 = latency
		}
		m.longest = latency
		total += latency
	}
	t.Logf("diskShares=%.2f p99=%v longest=%v target=%v", m.diskShares, m.p99, m.longest, s.Stats().LatencyTarget)
	return m
}
