package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestApplyLagNeedsAFullCacheAndARecentDiskWait(t *testing.T) {
	const limitBytes = 100
	var meter applyLagMeter
	require.Zero(t, meter.measurePercent(time.Second, 0, limitBytes, limitBytes))
	require.Zero(t, meter.measurePercent(2*time.Second, 1, lagStartCachePercent, limitBytes))
	require.EqualValues(t, 100, meter.measurePercent(2*time.Second+diskWaitTimeout/2, 1, lagEndCachePercent, limitBytes))
	require.Zero(t, meter.measurePercent(2*time.Second+diskWaitTimeout, 1, lagEndCachePercent, limitBytes))
}
