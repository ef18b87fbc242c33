package iosched

import (
	"context"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// unlimitedShare is the demand of a consumer that takes all that it gets.
const unlimitedShare = 100

func TestSnapshotTakesWhatBusyDiskCanSpare(t *testing.T) {
	simulateDisks(t, func(t *testing.T, s *simulation) {
		s.startAppends(0.85)
		s.startConsumer(Snapshot, 16, unlimitedShare)
		// The second period would show a baseline that creeps upwards.
		for _, duration := range []time.Duration{2 * time.Second, 15 * time.Second} {
			m := s.measurePeriod(t, duration)
			require.Greater(t, m.diskShares[Snapshot], 0.12)
			require.InDelta(t, 0.425, m.diskShares[Apply], 0.01)
			require.Less(t, m.longest, 40*time.Millisecond)
		}
	})
}

func TestClassesDivideWindowByWeightWhateverTheirConcurrency(t *testing.T) {
	simulateDisks(t, func(t *testing.T, s *simulation) {
		s.startAppends(0.3)
		workerCounts := map[Class]int{CatchUp: 8, Snapshot: 16, ClientRead: 100, Maintenance: 50}
		for class, workerCount := range workerCounts {
			s.startConsumer(class, workerCount, unlimitedShare)
		}
		m := s.measurePeriod(t, 5*time.Second)
		var totalShare, totalWeight float64
		for class := range workerCounts {
			totalShare += m.diskShares[class]
			totalWeight += policies[class].weight
		}
		for class := range workerCounts {
			expectedShare, share := policies[class].weight/totalWeight, m.diskShares[class]/totalShare
			require.InDelta(t, expectedShare, share, 0.06, "class=%v", class)
			require.Greater(t, share, 0.8*expectedShare, "class=%v", class)
		}
		require.Greater(t, totalShare, 0.55)
		require.Less(t, m.p99, 30*time.Millisecond)
	})
}

func TestLatencyWithAnotherCauseStarvesNoClass(t *testing.T) {
	for name, newDelays := range map[string]func() func() time.Duration{
		"constant": func() func() time.Duration {
			return func() time.Duration { return 200 * time.Millisecond }
		},
		"random": func() func() time.Duration {
			random := rand.New(rand.NewPCG(1, 1))
			return func() time.Duration {
				return time.Duration(float64(5*time.Millisecond) * math.Exp(random.NormFloat64()))
			}
		},
		"short stalls": func() func() time.Duration { return newStalls(300*time.Millisecond, time.Second) },
		"long stalls":  func() func() time.Duration { return newStalls(time.Second, 3*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateDisks(t, func(t *testing.T, s *simulation) {
				s.startAppends(0.3)
				s.startConsumer(Snapshot, 16, unlimitedShare)
				s.drawFsyncDelay.Store(new(newDelays()))
				time.Sleep(13 * time.Second)
				m := s.measurePeriod(t, 12*time.Second)
				require.Greater(t, m.diskShares[Snapshot], m.diskShares[WAL], "a snapshot must gain on the appends")
			})
		})
	}
}

func TestSnapshotSourceGainsOnAppendsWhileItsFsyncsKeepStalling(t *testing.T) {
	simulateDisks(t, func(t *testing.T, s *simulation) {
		s.startAppends(0.08)
		s.startSnapshotSource(1)
		startTime := time.Now()
		s.drawFsyncDelay.Store(new(func() time.Duration {
			if time.Since(startTime)%(1250*time.Millisecond) < time.Second {
				return 200 * time.Millisecond
			}
			return 0
		}))
		time.Sleep(5 * time.Second)
		m := s.measurePeriod(t, 10*time.Second)
		require.Greater(t, m.diskShares[Snapshot], m.diskShares[WAL], "a snapshot must gain on the appends")
		require.Less(t, m.longest, 250*time.Millisecond)
	})
}

func TestSnapshotSourceKeepsTheCommitsOfBusyDiskShort(t *testing.T) {
	simulateDisks(t, func(t *testing.T, s *simulation) {
		s.startAppends(0.85)
		s.startSnapshotSource(16)
		m := s.measurePeriod(t, 15*time.Second)
		require.InDelta(t, 0.425, m.diskShares[Apply], 0.01)
		require.Less(t, m.longest, 40*time.Millisecond)
	})
}

func newStalls(duration, period time.Duration) func() time.Duration {
	startTime := time.Now()
	return func() time.Duration {
		if time.Since(startTime) < period {
			return 0
		}
		startTime = time.Now()
		return duration
	}
}

func TestBaselineFallsUnderLoadOnceDiskRecovers(t *testing.T) {
	simulateDisks(t, func(t *testing.T, s *simulation) {
		s.drawFsyncDelay.Store(new(func() time.Duration { return 200 * time.Millisecond }))
		s.startAppends(0.3)
		s.startConsumer(Snapshot, 16, unlimitedShare)
		time.Sleep(5 * time.Second)
		s.drawFsyncDelay.Store(nil)
		time.Sleep(3 * probeInterval)
		require.Less(t, s.measurePeriod(t, 2*time.Second).p99, 30*time.Millisecond)
	})
}

func TestApplyWithFullBacklogGainsOnWALOfOverloadedDisk(t *testing.T) {
	simulateDisks(t, func(t *testing.T, s *simulation) {
		s.startAppends(0.3)
		require.Zero(t, s.PressurePercent())
		s.SetApplyBacklog(1)
		s.startConsumer(Apply, 64, unlimitedShare)
		s.startConsumer(ClientRead, 64, unlimitedShare)
		m := s.measurePeriod(t, 3*time.Second)
		require.Greater(t, m.diskShares[Apply], 3*m.diskShares[WAL])
		require.Greater(t, m.diskShares[ClientRead], policies[ClientRead].minShare*m.diskShares[WAL])
		require.Zero(t, s.PressurePercent(), "a backlog that drains is no reason to refuse appends")
	})
}

func TestPressureReportsApplyThatFallsBehindWAL(t *testing.T) {
	simulateDisks(t, func(t *testing.T, s *simulation) {
		s.SetApplyBacklog(1)
		s.startWAL(0.6)
		// The writes of one log run one at a time.
		s.startConsumer(Apply, 1, unlimitedShare)
		time.Sleep(3 * time.Second)
		require.Greater(t, s.PressurePercent(), int64(90))
	})
}

var verySlowDisk = diskModel{bytesPerSecond: 3 * megabyte, latency: time.Millisecond}

func TestWindowFloorFitsVerySlowDisk(t *testing.T) {
	simulateDisk(t, verySlowDisk, func(t *testing.T, s *simulation) {
		s.startAppends(0.85)
		s.startConsumer(Maintenance, 4, unlimitedShare)
		time.Sleep(10 * time.Second)
		m := s.measurePeriod(t, 30*time.Second)
		require.InDelta(t, 0.425, m.diskShares[Apply], 0.02)
		// The spare 15% of this disk need 580 ms for a single request.
		require.Less(t, m.longest, 700*time.Millisecond)
	})
}

func TestFirstCommitAfterIdlePeriodFindsShortQueue(t *testing.T) {
	simulateDisk(t, verySlowDisk, func(t *testing.T, s *simulation) {
		s.startConsumer(Apply, 64, unlimitedShare)
		require.Greater(t, s.measurePeriod(t, 5*time.Second).diskShares[Apply], 0.95)
		s.startWAL(0.1)
		require.Less(t, s.measurePeriod(t, 10*time.Second).longest, 300*time.Millisecond)
	})
}

func TestHolderOfFullWindowCanWaitForApply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		require.NoError(t, s.Run(t.Context(), Snapshot, 2*maxWindowBytes, func() error {
			return s.Run(t.Context(), Apply, 1, func() error { return nil })
		}))
	})
}

func TestHungHolderOfFullWindowBlocksNoOtherClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		defer s.Submit(Snapshot, restWindowBytes).Finish()
		startTime := time.Now()
		for range 100 {
			require.NoError(t, s.Run(t.Context(), ClientRead, 1, func() error { return nil }))
		}
		require.LessOrEqual(t, time.Since(startTime), 2*controlInterval, "the dispatch timer adds up to one interval")
	})
}

func TestWithdrawnRequestDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		first := s.Submit(ClientRead, maxWindowBytes)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, s.Run(ctx, ClientRead, maxWindowBytes, nil), context.DeadlineExceeded)
		require.True(t, s.Submit(WAL, maxWindowBytes).IsGranted())

		third := s.Submit(ClientRead, 1)
		time.Sleep(time.Second)
		require.False(t, third.IsGranted())
		first.Finish()
		require.True(t, third.IsGranted())
		expected := ClassStats{RequestCount: 2, SizeBytes: maxWindowBytes + 1, QueueTime: time.Second}
		require.Equal(t, expected, s.Stats().Classes[ClientRead])
	})
}

func TestSyncLatencyExcludesTheWaitForBandwidth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		const syncDuration = 200 * time.Millisecond
		newOperation := func(duration time.Duration) func() error {
			return func() error {
				time.Sleep(duration)
				return nil
			}
		}
		require.NoError(t, s.RunCommit(1, newOperation(0), newOperation(syncDuration)))
		require.Equal(t, syncDuration, s.SyncLatency())
		require.NoError(t, s.RunCommit(1, newOperation(syncDuration/2), newOperation(syncDuration)))
		require.Zero(t, s.SyncLatency())
	})
}

func TestWriteOfApplyIsShortOnASlowDiskThatIsNotSaturated(t *testing.T) {
	for bytesPerSecond, expectedBytes := range map[int64]uint64{megabyte: minRequestBytes, 1000 * megabyte: 8 << 20} {
		synctest.Test(t, func(t *testing.T) {
			s := New()
			const commitDuration = 10 * time.Millisecond
			require.NoError(t, s.RunCommit(bytesPerSecond/int64(time.Second/commitDuration), func() error {
				time.Sleep(commitDuration)
				return nil
			}, func() error { return nil }))
			require.False(t, s.IsSaturated())
			require.Equal(t, expectedBytes, s.LimitWriteBytes(8<<20), "bytesPerSecond=%d", bytesPerSecond)
		})
	}
}

func TestUnusedWindowStaysAtRestWindowBytes(t *testing.T) {
	c := windowController{windowBytes: minWindowBytes}
	for range 100 {
		c.adjustWindow(observation{duration: controlInterval, latency: time.Millisecond})
	}
	require.InDelta(t, restWindowBytes, c.windowBytes, 0)
}

func TestShortBurstsLeaveNoLargeWindowToNewConsumer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		const burstRequestCount = 4
		runOperation := func() error {
			time.Sleep(time.Millisecond / 2)
			return nil
		}
		for range 100 {
			// An empty commit earns no minimum share, so every request enters the window.
			require.NoError(t, s.RunCommit(0, runOperation, runOperation))
			var requests []*Request
			for range burstRequestCount {
				requests = append(requests, s.Submit(Apply, minRequestBytes))
			}
			time.Sleep(time.Millisecond)
			for _, request := range requests {
				<-request.Granted()
				request.Finish()
			}
			time.Sleep(controlInterval - 2*time.Millisecond)
		}
		grantedCount := 0
		for range 16 {
			request := s.Submit(ClientRead, minRequestBytes)
			defer request.Finish()
			if request.IsGranted() {
				grantedCount++
			}
		}
		require.Positive(t, grantedCount)
		require.Less(t, grantedCount, burstRequestCount, "the disk has never sustained burstRequestCount requests")
	})
}

func TestLatencyOfBusyDiskStaysNearTargetAfterProbes(t *testing.T) {
	const bytesPerSecond, appendShare, baseline = 250 * megabyte, 0.85, 15 * time.Millisecond
	c := windowController{windowBytes: restWindowBytes, baseline: baseline}
	latency, longest := baseline, baseline
	for elapsed := time.Duration(0); elapsed < 4*probeInterval; elapsed += latency {
		// A commit waits for one window, and for the appends that arrived during the previous commit.
		seconds := appendShare*latency.Seconds() + c.windowBytes/bytesPerSecond
		latency = max(time.Duration(seconds*float64(time.Second)), baseline)
		longest = max(longest, latency)
		c.adjustWindow(observation{duration: latency, latency: latency, usedBytes: c.windowBytes})
	}
	require.GreaterOrEqual(t, longest, c.computeTarget())
	require.Less(t, longest, c.computeTarget()*115/100)
}

func TestClassKeepsAShortQueueOnADegradedDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		write := func() error {
			time.Sleep(100 * time.Millisecond)
			return nil
		}
		require.NoError(t, s.RunCommit(100_000, write, func() error { return nil }))
		s.SetYield(Yield{IsDegraded: true})
		first, second := s.Submit(Snapshot, 128<<10), s.Submit(Snapshot, 128<<10)
		defer first.Finish()
		defer second.Finish()
		time.Sleep(queueTimeout / 2)
		require.True(t, first.IsGranted())
		require.False(t, second.IsGranted())
		time.Sleep(queueTimeout)
		require.True(t, second.IsGranted(), "a hung request must not block its class")
	})
}
