package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Admission allows a queue on top of the sync latency, so a queue that counted as latency would raise its own limit.
func TestDiskQueueDoesNotCountAsSyncLatency(t *testing.T) {
	const latency = time.Millisecond
	fast := Report{FsyncDelay: latency, SyncLatency: latency}
	queued := Report{FsyncDelay: 800 * time.Millisecond, SyncLatency: latency, State: Degraded, Cause: CauseFsync}
	slow := Report{FsyncDelay: time.Second, SyncLatency: time.Second, State: Degraded, Cause: CauseFsync}
	require.Equal(t, latency, Table{1: fast, 2: queued, 3: slow}.FindSyncLatency())
	require.Equal(t, slow.SyncLatency, Table{1: fast, 2: slow, 3: slow}.FindSyncLatency())
}

func TestRunningSyncCountsUpToTheHighestReportedLatency(t *testing.T) {
	const fastLatency, slowLatency = time.Millisecond, 300 * time.Millisecond
	table := Table{1: {SyncLatency: fastLatency}, 2: {SyncLatency: slowLatency}, 3: {SyncLatency: fastLatency}}
	require.Equal(t, fastLatency, table.EstimateSyncLatency(fastLatency, 0))
	require.Equal(t, slowLatency, table.EstimateSyncLatency(fastLatency, time.Minute))
	table[2] = Report{SyncLatency: fastLatency, FsyncDelay: time.Minute}
	require.Equal(t, fastLatency, table.EstimateSyncLatency(fastLatency, time.Minute))
}
