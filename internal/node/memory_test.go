package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBudgetsFallAtOnceAndRecoverSlowly(t *testing.T) {
	require.EqualValues(t, 100, computeBudgetPercent(100, pressureStartPercent))
	require.EqualValues(t, 40, computeBudgetPercent(100, 90))
	require.EqualValues(t, 0, computeBudgetPercent(100, 130))
	require.EqualValues(t, budgetRecoveryPercent, computeBudgetPercent(0, 10))
}
