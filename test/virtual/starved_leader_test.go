package virtual_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/test/virtual"
)

// throttleCPU lets victim run for 5 ms of every 100 ms, as a cgroup with 5% of a core does to a busy process.
func throttleCPU(_ *testing.T, _ *virtual.Cluster, victim *virtual.Node) {
	const period, quota = 100 * time.Millisecond, 5 * time.Millisecond
	for start := time.Duration(0); start < (faultEndSecond-faultOnsetSecond)*time.Second; start += period {
		time.AfterFunc(start, func() { victim.SetFrozen(true) })
		time.AfterFunc(start+period-quota, func() { victim.SetFrozen(false) })
	}
}

func TestLeaderWithoutCPUTimeIsReplacedAndNamed(t *testing.T) {
	t.Parallel()
	checkStarvedLeaderIsReplaced(t, throttleCPU)
}

func TestLeaderThatRunsOnlyAtTheAlignedTimersIsReplacedAndNamed(t *testing.T) {
	t.Parallel()
	// A monitor with aligned steps would send its probes at every other multiple of 50 ms.
	for _, phase := range []time.Duration{3 * time.Millisecond, 53 * time.Millisecond} {
		t.Run(phase.String(), func(t *testing.T) {
			checkStarvedLeaderIsReplaced(t, func(t *testing.T, c *virtual.Cluster, victim *virtual.Node) {
				<-timer.AfterAligned(100 * time.Millisecond)
				time.Sleep(phase)
				throttleCPU(t, c, victim)
			})
		})
	}
}

func checkStarvedLeaderIsReplaced(t *testing.T, fault nodeFault) {
	virtual.Run(t, slowNodeOptions, func(t *testing.T, c *virtual.Cluster) {
		outcome := runNodeFault(t, c, newSlowNodeLoad(3), 0, fault)
		assert.Zero(t, outcome.CountMissed(), "missed appends")
		assert.LessOrEqual(t, outcome.after.P99Ms, 1.5*outcome.before.P99Ms, "p99 of the victim's logs")
		assert.True(t, outcome.isNamed, "the status names the victim")
		assert.Zero(t, outcome.movedCount)
	})
}
