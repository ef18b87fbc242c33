package goruntime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessIsStarvedOnlyWhileItMostlyWaitsForACore(t *testing.T) {
	var meter starvationMeter
	var total threadTimes
	for _, phase := range []struct {
		name                 string
		runningMs, waitingMs int64
		expected             bool
	}{
		{"idle", 2, 20, false},
		{"beside busy loops", 120, 800, true},
		{"under its own load", 380, 900, false},
	} {
		for range 4 {
			total.running += time.Duration(phase.runningMs) * time.Millisecond
			total.waiting += time.Duration(phase.waitingMs) * time.Millisecond
			meter.addSample(total)
		}
		require.Equal(t, phase.expected, meter.isStarved.Load(), phase.name)
	}
}
