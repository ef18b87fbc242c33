package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadCorrectsTheOrderOfLogsAfterADelayedPage(t *testing.T) {
	const deletedLogID, currentLogID = 1, 2
	var origins offsetOrigins
	receivePage := func(logID, requestTick uint64) {
		origins.recordLog(logID, requestTick)
		origins.recordPage(readHistory{logID: logID}, 3, 3)
	}
	delayedTicks := []uint64{origins.beginRead(), origins.beginRead()}
	receivePage(currentLogID, origins.beginRead())
	receivePage(deletedLogID, delayedTicks[0])
	_, isAmbiguous := origins.resolveCursorOrigin("ledger", 2)
	require.True(t, isAmbiguous)

	origins.recordCursorRestart("ledger")
	receivePage(currentLogID, origins.beginRead())
	origin, isAmbiguous := origins.resolveCursorOrigin("ledger", 1)
	require.False(t, isAmbiguous)
	require.EqualValues(t, currentLogID, origin.logID)

	receivePage(deletedLogID, delayedTicks[1])
	require.Less(t, origins.getFirstTick(deletedLogID), origins.getFirstTick(currentLogID))
}
