package catalog

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/budget"
)

func measureLiveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestLogTakesAtMostItsBudgetedMemory(t *testing.T) {
	const logCount = 100_000
	encoded := createLargeState(logCount).Encode()
	before := measureLiveBytes()
	state, err := DecodeState(encoded)
	require.NoError(t, err)
	require.Len(t, state.Logs(), logCount)
	require.LessOrEqual(t, (measureLiveBytes()-before)/logCount, int64(budget.CatalogEntryBytes))
	runtime.KeepAlive(state)
	runtime.KeepAlive(encoded)
}
