package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// callerModel sends an append every batchedInterval while the node batches, and otherwise every unbatchedInterval.
type callerModel struct {
	batchedInterval, unbatchedInterval time.Duration
	callCount                          int64
}

// measureBatchedShare advances now by duration, and returns the share of that in which the node has batched.
func measureBatchedShare(detector *openLoopDetector, now *time.Time, callers callerModel, duration time.Duration) float64 {
	var batchedTime time.Duration
	for endTime := now.Add(duration); now.Before(endTime); {
		interval := callers.unbatchedInterval
		if detector.recordAppend(*now, callers.callCount) {
			interval = callers.batchedInterval
			batchedTime += interval
		}
		*now = now.Add(interval)
	}
	return batchedTime.Seconds() / duration.Seconds()
}

func TestOnlyCallersThatKeepTheirRateAreBatched(t *testing.T) {
	const interval = 500 * time.Microsecond
	openLoop, closedLoop, loneCaller := callerModel{interval, interval, 8}, callerModel{2 * interval, interval, 8}, callerModel{interval, interval, 1}
	var detector openLoopDetector
	now := time.Unix(1_800_000_001, 0)
	for _, phase := range []struct {
		name               string
		callers            callerModel
		adaptationTime     time.Duration
		minShare, maxShare float64
	}{
		{"open loop", openLoop, 1500 * time.Millisecond, 0.94, 1},
		{"closed loop after an open one", closedLoop, 10 * time.Second, 0, 0.015},
		{"open loop after a closed one", openLoop, 33 * time.Second, 0.94, 1},
		{"lone caller", loneCaller, time.Second, 0, 0},
		{"closed loop", closedLoop, 2500 * time.Millisecond, 0, 0.015},
	} {
		measureBatchedShare(&detector, &now, phase.callers, phase.adaptationTime)
		share := measureBatchedShare(&detector, &now, phase.callers, 64*time.Second)
		require.GreaterOrEqual(t, share, phase.minShare, phase.name)
		require.LessOrEqual(t, share, phase.maxShare, phase.name)
	}
}

func TestStepOfTheWallClockEndsATrial(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		var detector openLoopDetector
		now := time.Unix(1_800_000_000, 0)
		measureBatchedShare(&detector, &now, callerModel{time.Millisecond, time.Millisecond, 8}, 1100*time.Millisecond)
		require.True(t, detector.recordAppend(now, 8))
		require.False(t, detector.recordAppend(now.Add(step), 8))
	}
}
