package goruntime

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapGoalRisesAtOnceAndFallsSlowly(t *testing.T) {
	const unit = 100 << 20
	p := pacer{goalLimitBytes: 20 * unit}
	require.Equal(t, growthPercent, p.computeGrowthPercent(2*unit, 0))
	require.Equal(t, 900, p.computeGrowthPercent(unit, 0))
	require.Equal(t, 900, p.computeGrowthPercent(unit/2, goalHalfLife))
	require.Equal(t, growthPercent, p.computeGrowthPercent(unit/2, 10*goalHalfLife))
	require.Equal(t, 300, p.computeGrowthPercent(5*unit, 0))
	require.Equal(t, minGrowthPercent, p.computeGrowthPercent(30*unit, 0))
}
