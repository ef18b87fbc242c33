package fetcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/test/virtual/network"
)

// useSegmentPieces makes each segment a piece.
func useSegmentPieces(_ ids.NodeID, config *Config) { config.PieceBytes = 1 }

func TestFillCombinesSourcesWithMissingRanges(t *testing.T) {
	runCluster(t, 3, nil, func(t *testing.T, c *testCluster) {
		h := newHistory(testLog, 1, 200, 1000)
		_, _, receiver := c.splitHistory(h)
		time.Sleep(time.Minute)
		require.Zero(t, receiver.Stats().ReceivedBytes, "a lent replica has fetched history")
		receiver.isDeferred.Store(false)
		receiver.requireHistory(h)
		require.Equal(t, testLog, <-receiver.completedLogs)
	})
}

// Both sources have damage in the one piece, so each must continue where the other has stopped.
func TestFillPassesTheDamageOfItsSources(t *testing.T) {
	runCluster(t, 3, nil, func(t *testing.T, c *testCluster) {
		h := newHistory(testLog, 1, 100, 10_000)
		for index, source := range c.nodes[:2] {
			source.applyEntries(h, len(h.entries))
			source.damageSegment(testLog, 1+index)
			source.damageSegment(testLog, 5+index)
		}
		receiver := c.nodes[2]
		receiver.installTail(testLog, c.nodes[0])
		missing := receiver.engine.ListMissingRanges(testLog)[0]
		receiver.isDeferred.Store(false)
		receiver.requireHistory(h)
		require.Equal(t, missing.End.Byte, receiver.Stats().ReceivedBytes)
	})
}

func TestFillTakesNoFrameOfAnotherHistory(t *testing.T) {
	runCluster(t, 3, nil, func(t *testing.T, c *testCluster) {
		h, other := newHistory(testLog, 1, 100, 1000), newHistory(testLog, 2, 200, 1000)
		diverged, source, receiver := c.nodes[0], c.nodes[1], c.nodes[2]
		diverged.applyEntries(other, len(other.entries))
		source.applyEntries(h, len(h.entries))
		receiver.installTail(testLog, source)
		c.suspected.Store(source.id, true)
		receiver.isDeferred.Store(false)
		time.Sleep(time.Minute)
		require.Zero(t, receiver.Stats().ReceivedBytes)
		c.suspected.Clear()
		receiver.requireHistory(h)
	})
}

func TestFillUsesAllSourcesButASlowOne(t *testing.T) {
	const bytesPerSecond = 1 << 20
	runCluster(t, 4, useSegmentPieces, func(t *testing.T, c *testCluster) {
		h := newHistory(testLog, 1, 400, 80_000)
		sources, receiver := c.nodes[:3], c.nodes[3]
		for _, source := range sources {
			source.applyEntries(h, len(h.entries))
			c.setLink(source, network.Conditions{BytesPerSecond: bytesPerSecond})
		}
		c.setLink(sources[0], network.Conditions{BytesPerSecond: bytesPerSecond / 10})
		receiver.installTail(testLog, sources[0])
		sizeBytes := receiver.engine.ListMissingRanges(testLog)[0].End.Byte
		receiver.isDeferred.Store(false)
		startTime := time.Now()
		receiver.requireHistory(h)
		require.Less(t, time.Since(startTime).Seconds(), float64(sizeBytes)/bytesPerSecond, "one fast source alone takes that long")
		require.Less(t, sources[0].Stats().SentBytes, sizeBytes/5)
		for _, source := range sources[1:] {
			require.Greater(t, source.Stats().SentBytes, sizeBytes/4)
		}
	})
}

func TestFillResumesAtAnotherSource(t *testing.T) {
	runCluster(t, 3, nil, func(t *testing.T, c *testCluster) {
		h := newHistory(testLog, 1, 100, 100_000)
		first, second, receiver := c.nodes[0], c.nodes[1], c.nodes[2]
		first.applyEntries(h, len(h.entries))
		second.applyEntries(h, len(h.entries))
		receiver.installTail(testLog, first)
		sizeBytes := receiver.engine.ListMissingRanges(testLog)[0].End.Byte
		c.suspected.Store(second.id, true)
		c.setLink(first, network.Conditions{BytesPerSecond: 1 << 20})
		receiver.isDeferred.Store(false)
		receiver.waitUntil("a part has arrived", func() bool { return receiver.Stats().ReceivedBytes > 0 })
		c.setLink(first, network.Conditions{IsDropping: true})
		time.Sleep(time.Minute)
		require.True(t, receiver.engine.LacksHistory(testLog))
		c.suspected.Clear()
		receiver.requireHistory(h)
		require.Equal(t, sizeBytes, receiver.Stats().ReceivedBytes)
	})
}

// A source that waits for its disk scheduler sends notices, so its stream never times out.
func TestFillLeavesAStalledSourceUnlessItIsTheOnlyHolder(t *testing.T) {
	const stallDuration = time.Minute
	for name, isOnlyHolder := range map[string]bool{"two holders": false, "one holder": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, nil, func(t *testing.T, c *testCluster) {
				h := newHistory(testLog, 1, 100, 1000)
				stalled, other, receiver := c.nodes[0], c.nodes[1], c.nodes[2]
				stalled.applyEntries(h, len(h.entries))
				if !isOnlyHolder {
					other.applyEntries(h, len(h.entries))
				}
				receiver.installTail(testLog, stalled)
				// One request spends the minimum share, and another fills the window.
				stalled.config.Scheduler.Submit(iosched.Snapshot, 128<<20).Finish()
				stallEnd := time.AfterFunc(stallDuration, stalled.config.Scheduler.Submit(iosched.Snapshot, 128<<20).Finish)
				defer stallEnd.Stop()
				c.suspected.Store(other.id, true)
				time.AfterFunc(time.Second, func() {
					c.suspected.Clear()
					c.stalled.Store(stalled.id, true)
				})
				startTime := time.Now()
				require.NoError(t, receiver.FillLog(t.Context(), testLog))
				require.Equal(t, isOnlyHolder, time.Since(startTime) > stallDuration/10, "duration=%v", time.Since(startTime))
				receiver.requireHistory(h)
			})
		})
	}
}

// The logs with one copy are the larger ones, and have the higher IDs.
func TestLogsWithTheFewestCopiesAreFilledFirst(t *testing.T) {
	const logCount = 2 * maxFillTurns
	runCluster(t, 3, nil, func(t *testing.T, c *testCluster) {
		receiver := c.nodes[2]
		for log := testLog; log < testLog+logCount; log++ {
			hasOneCopy := log >= testLog+logCount/2
			h := newHistory(log, 1, 20, 1000)
			if hasOneCopy {
				h = newHistory(log, 1, 20, 1200)
			} else {
				c.nodes[1].applyEntries(h, len(h.entries))
			}
			c.nodes[0].applyEntries(h, len(h.entries))
			receiver.installTail(log, c.nodes[0])
		}
		c.network.SetInterface(receiver.name, network.Conditions{}, network.Conditions{BytesPerSecond: 100_000})
		receiver.isDeferred.Store(false)
		twoCopyCount := 0
		for range logCount / 2 {
			if <-receiver.completedLogs < testLog+logCount/2 {
				twoCopyCount++
			}
		}
		require.LessOrEqual(t, twoCopyCount, 2*minFillTurns)
	})
}

func TestFillLogFetchesWhatIsReachableForALentReplica(t *testing.T) {
	runCluster(t, 3, useSegmentPieces, func(t *testing.T, c *testCluster) {
		h := newHistory(testLog, 1, 200, 1000)
		early, late, receiver := c.splitHistory(h)
		c.suspected.Store(early.id, true)
		require.ErrorIs(t, receiver.FillLog(t.Context(), testLog), ErrUnavailable)
		require.Equal(t, late.engine.ListMissingRanges(testLog), receiver.engine.ListMissingRanges(testLog))
		c.suspected.Clear()
		require.NoError(t, receiver.FillLog(t.Context(), testLog))
		receiver.requireHistory(h)
	})
}

func TestOnlyAFillThatRestoresNoRedundancyIsPaced(t *testing.T) {
	const bytesPerSecond = 100_000
	limitMoves := func(_ ids.NodeID, config *Config) { config.GetMoveRateLimit = func() float64 { return bytesPerSecond } }
	for name, copyCount := range map[string]int{"repair": 2, "move": 3} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, limitMoves, func(t *testing.T, c *testCluster) {
				h := newHistory(testLog, 1, 100, 100_000)
				for _, source := range c.nodes[:copyCount] {
					source.applyEntries(h, len(h.entries))
				}
				receiver := c.nodes[3]
				receiver.installTail(testLog, c.nodes[0])
				receiver.isDeferred.Store(false)
				startTime := time.Now()
				receiver.requireHistory(h)
				actualRate := float64(receiver.Stats().ReceivedBytes) / time.Since(startTime).Seconds()
				require.Equal(t, name == "move", actualRate < 1.2*3*bytesPerSecond, "actualRate=%f", actualRate)
			})
		})
	}
}
