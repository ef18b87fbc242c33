package fault

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/saltmarsh/weir/test/fault/history"
)

// newFinishedRun returns a run of one minute without a cluster.
func newFinishedRun(t *testing.T, isFullSize bool, stalls ...Window) *Run {
	r := &Run{Options: Options{IsFullSize: isFullSize, Logf: t.Logf}, Logs: []*Log{{}}, startTime: time.Now().Add(-time.Minute)}
	r.stalls.stalls = stalls
	return r
}

func TestOneMissFailsUnlessTheMachineStalledNearIt(t *testing.T) {
	stall := Window{From: 20 * time.Second, To: 21 * time.Second}
	for name, test := range map[string]struct {
		outcome                history.Outcome
		dueSecond              time.Duration
		isFullSize, shouldFail bool
	}{
		"no miss":                        {history.Acknowledged, 10, false, false},
		"timeout long before the stall":  {history.TimedOut, 17, false, true},
		"timeout whose deadline is near": {history.TimedOut, 19, false, false},
		"timeout behind the stall":       {history.TimedOut, 22, false, false},
		"timeout long after the stall":   {history.TimedOut, 24, false, true},
		"busy in the stall":              {history.Busy, 20, false, true},
		"timeout at the full size":       {history.TimedOut, 20, true, true},
	} {
		r := newFinishedRun(t, test.isFullSize, stall)
		load := r.NewLoad(LoadOptions{})
		load.firstBusy.Store(new(errors.New("busy")))
		for second := range time.Duration(50) {
			dueTime := second * time.Second
			operation := load.writer.AddAppend(0, dueTime, dueTime, make([]byte, RecordBytes))
			operation.EndTime, operation.Outcome = dueTime+time.Millisecond, history.Acknowledged
			if second == test.dueSecond {
				operation.Outcome = test.outcome
			}
		}
		r.ExpectNoMiss(load, Window{})
		assert.Equal(t, test.shouldFail, len(r.failures) > 0, name)
	}
}

func TestMissedTargetFailsUnlessTheMachineStalledInASmallRun(t *testing.T) {
	stall := Window{From: time.Second, To: 2 * time.Second}
	for r, expectedCount := range map[*Run]int{
		newFinishedRun(t, false): 1, newFinishedRun(t, false, stall): 0, newFinishedRun(t, true, stall): 1,
	} {
		r.Target(false, "target", "missed")
		assert.Len(t, r.failures, expectedCount, "isFullSize=%v stalls=%v", r.IsFullSize, r.stalls.stalls)
	}
}

func TestOnlyASlowProbeIsAStall(t *testing.T) {
	var detector stallDetector
	const secondProbeTime = time.Second + minStallDuration - 1
	detector.beginProbe(time.Second)
	detector.beginProbe(secondProbeTime)
	assert.False(t, detector.hasStall(secondProbeTime, 0, time.Minute))
	assert.True(t, detector.hasStall(3*time.Second, 2*time.Second, time.Minute), "the probe is in progress")
	detector.beginProbe(3 * time.Second)
	assert.Equal(t, []Window{{From: secondProbeTime, To: 3 * time.Second}}, detector.stalls)
}
