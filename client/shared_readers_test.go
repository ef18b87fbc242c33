package client_test

// In these tests, a reader of a deleted log stays open while a consumer with the same client starts in the new log.

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/knownbug"
)

// startConsumer begins as the consumer of docs/client.md does if its cursor "ledger" does not exist.
func startConsumer(t *testing.T, c *client.Client) *client.Reader {
	requireNoCursor(t, c, "ledger")
	return openReader(t, c, client.Position{})
}

func storeOffset(t *testing.T, c *client.Client, offset uint64) error {
	return c.SetCursor(t.Context(), testLog, "ledger", offset)
}

func TestReaderThatPrecedesTheFirstGetCursorMayBeTheConsumers(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		openReader(t, c, client.Position{})
		requireNoCursor(t, c, "ledger")
		recreateLog(t, cluster, 3)
		openReader(t, c, client.Position{})
		require.ErrorIs(t, storeOffset(t, c, 3), client.ErrNotFound)
	})
}

func TestConsumerIsRefusedOnceBesideManyReadersOfADeletedLog(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		reader := startConsumer(t, c)
		for range 3 {
			openReader(t, c, client.Position{})
		}
		recreateLog(t, cluster, 3)
		require.ErrorIs(t, storeOffset(t, c, 3), client.ErrNotFound)
		reader.Close()
		startConsumer(t, c)
		require.NoError(t, storeOffset(t, c, 3))
	})
}

// runAfterRestart runs test once the consumer has stored offset 2 of 3, and has started again in a new log of 5 records.
func runAfterRestart(t *testing.T, test func(*testing.T, *client.Client)) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		reader := startConsumer(t, c)
		openReader(t, c, client.Position{})
		require.NoError(t, storeOffset(t, c, 2))
		recreateLog(t, cluster, 5)
		_, err := reader.Next(t.Context())
		require.ErrorIs(t, err, client.ErrNotFound)
		reader.Close()
		startConsumer(t, c)
		test(t, c)
	})
}

func TestRestartedConsumerContinuesFromBelowItsFormerCursor(t *testing.T) {
	runAfterRestart(t, func(t *testing.T, c *client.Client) {
		for offset := uint64(1); offset <= 5; offset++ {
			require.NoError(t, storeOffset(t, c, offset), "offset=%d", offset)
		}
	})
}

func TestRestartedConsumerStoresAnOffsetBeyondTheDeletedLog(t *testing.T) {
	runAfterRestart(t, func(t *testing.T, c *client.Client) { require.NoError(t, storeOffset(t, c, 4)) })
}

// The same calls come from a consumer that owns the open reader, if other goroutines make those of startConsumer.
func TestRestartedConsumerStoresAnOffsetThatAnOpenReaderHasReturned(t *testing.T) {
	runAfterRestart(t, func(t *testing.T, c *client.Client) {
		err := storeOffset(t, c, 3)
		knownbug.ExpectFailure(t, "callers-6", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestCallsOfOtherGoroutinesDoNotReplaceAnOpenReader(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		startConsumer(t, c)
		require.NoError(t, storeOffset(t, c, 2))
		recreateLog(t, cluster, 5)
		startConsumer(t, c)
		for _, offset := range []uint64{2, 2, 3} {
			require.ErrorIs(t, storeOffset(t, c, offset), client.ErrNotFound, "offset=%d", offset)
		}
	})
}

func TestGetCursorBeforeAnUpdateInTheDeletedLogIsNoRestart(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		openReader(t, c, client.Position{})
		requireNoCursor(t, c, "ledger")
		require.NoError(t, storeOffset(t, c, 1))
		recreateLog(t, cluster, 2)
		openReader(t, c, client.Position{})
		require.ErrorIs(t, storeOffset(t, c, 2), client.ErrNotFound)
	})
}
