package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/knownbug"
)

func TestQueuedDiskDoesNotHideTheSyncLatencyOfAQuorum(t *testing.T) {
	const latency = 400 * time.Millisecond
	slow := Report{FsyncDelay: latency, SyncLatency: latency, State: Degraded, Cause: CauseFsync}
	queued := Report{FsyncDelay: 2 * latency, State: Degraded, Cause: CauseFsync}
	require.Equal(t, latency, Table{1: queued, 2: slow, 3: {}}.FindSyncLatency())
	require.Zero(t, Table{1: queued, 2: queued, 3: {}}.FindSyncLatency(), "less load would shorten both queues")
	require.Zero(t, Table{1: queued, 2: slow, 3: {}, 4: {}, 5: {}}.FindSyncLatency(), "a majority is fast")
}

func TestQueuedDiskHidesNoSyncLatencyBeforeItsVerdict(t *testing.T) {
	const latency = 400 * time.Millisecond
	table := Table{1: {FsyncDelay: 700 * time.Millisecond}, 2: {FsyncDelay: latency, SyncLatency: latency}, 3: {}}
	knownbug.ExpectFailure(t, "journal-23", func(t require.TestingT) { require.Equal(t, latency, table.FindSyncLatency()) })
}
