package client_test

// In these tests, several consumers share one client while their log is recreated.

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

// runWithRecords runs test with a log of three records.
func runWithRecords(t *testing.T, test func(*testing.T, *testCluster, *client.Client)) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster := startNodes(t, 3)
		cluster.CreateLogs(testLog)
		appendKeyedRecords(t, cluster, 3)
		test(t, cluster, connectClient(t, cluster))
	})
}

// readPage reads up to three records.
func readPage(t *testing.T, c *client.Client, offset uint64) error {
	_, err := c.Read(t.Context(), testLog, client.AtOffset(offset), 3)
	return err
}

func TestEveryHolderOfAnOffsetLearnsOfTheRecreation(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		openReader(t, c, client.Position{}).Close()
		for range 3 {
			require.NoError(t, readPage(t, c, 0))
		}
		recreateLog(t, cluster, 100)
		reader := c.NewReader(testLog, client.AtOffset(3))
		for range 4 {
			_, err := reader.Next(t.Context())
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		reader.Close()
		require.ErrorIs(t, readPage(t, c, 3), client.ErrNotFound)
		require.ErrorIs(t, readPage(t, c, 3), client.ErrNotFound)

		// One consumer starts again, and passes the offset of the last holder.
		for offset := uint64(0); offset < 100; offset += 3 {
			require.NoError(t, readPage(t, c, offset))
		}
		require.ErrorIs(t, readPage(t, c, 3), client.ErrNotFound)
		require.NoError(t, readPage(t, c, 3), "all four holders have been told")
		require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", 2), client.ErrNotFound)
	})
}

func TestEveryKeyLookupLearnsOfTheRecreation(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		for range 2 {
			_, err := c.LookupKey(t.Context(), testLog, testKey, 1)
			require.NoError(t, err)
		}
		recreateLog(t, cluster, 5)
		for range 2 {
			_, err := c.LookupKeyBefore(t.Context(), testLog, testKey, 2, 0)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
	})
}

func TestRepeatedReadDoesNotContinueInRecreatedLog(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		appendKeyedRecords(t, cluster, 3)
		require.NoError(t, readPage(t, c, 0))
		require.NoError(t, readPage(t, c, 3))
		recreateLog(t, cluster, 5)
		require.ErrorIs(t, readPage(t, c, 3), client.ErrNotFound)
	})
}

func TestEveryCursorLearnsOfTheRecreation(t *testing.T) {
	for name, readNewLog := range map[string]func(*testing.T, *client.Client){
		"no read":       func(*testing.T, *client.Client) {},
		"page":          func(t *testing.T, c *client.Client) { require.NoError(t, readPage(t, c, 0)) },
		"open reader":   func(t *testing.T, c *client.Client) { openReader(t, c, client.Position{}) },
		"closed reader": func(t *testing.T, c *client.Client) { openReader(t, c, client.Position{}).Close() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
				offsets := map[string]uint64{"ledger": 2, "audit": 3, "billing": 3}
				for range offsets {
					openReader(t, c, client.Position{}).Close()
				}
				recreateLog(t, cluster, 3)
				readNewLog(t, c)
				for cursor, offset := range offsets {
					require.ErrorIs(t, c.SetCursor(t.Context(), testLog, cursor, offset), client.ErrNotFound, cursor)
					require.NoError(t, c.SetCursor(t.Context(), testLog, cursor, offset), "%s is told once", cursor)
				}
			})
		})
	}
}

func TestRefusalOfOneCursorEndsNoReaderOfAnother(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		openReader(t, c, client.Position{})
		recreateLog(t, cluster, 3)
		other := openReader(t, c, client.Position{})
		require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "audit", 2), client.ErrNotFound)
		other.Close()
		openReader(t, c, client.Position{})
		require.NoError(t, c.SetCursor(t.Context(), testLog, "audit", 2))
		for range 3 {
			require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", 3), client.ErrNotFound)
		}
	})
}

func TestRestOfABatchIsRefusedAfterTheFirstRefusal(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		require.NoError(t, readPage(t, c, 0))
		recreateLog(t, cluster, 5)
		for _, offset := range []uint64{1, 2, 3} {
			require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", offset), client.ErrNotFound, "offset=%d", offset)
		}
		require.NoError(t, readPage(t, c, 0))
		require.NoError(t, c.SetCursor(t.Context(), testLog, "ledger", 1))
	})
}

func TestCursorLearnsOfTheFirstOfManyRecreations(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		openReader(t, c, client.Position{}).Close()
		for _, recordCount := range []int{1, 1, 1, 1, 1, 1, 5} {
			recreateLog(t, cluster, recordCount)
			openReader(t, c, client.Position{}).Close()
		}
		require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", 2), client.ErrNotFound)
		require.NoError(t, c.SetCursor(t.Context(), testLog, "ledger", 2))
	})
}

func TestConsumerThatBeginsWithGetCursorIsNotRefused(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		for range 6 {
			for _, cursor := range []string{"ledger", "audit"} {
				_, err := c.GetCursor(t.Context(), testLog, cursor)
				require.ErrorIs(t, err, client.ErrNotFound)
				reader := openReader(t, c, client.Position{})
				for offset := range uint64(4) {
					require.NoError(t, c.SetCursor(t.Context(), testLog, cursor, offset))
				}
				reader.Close()
			}
			recreateLog(t, cluster, 3)
		}
	})
}

func TestOnlyConsumerIsNotToldAgainAtItsNewPosition(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		reader := openReader(t, c, client.Position{})
		recreateLog(t, cluster, 3)
		_, err := reader.Next(t.Context())
		require.ErrorIs(t, err, client.ErrNotFound)
		reader.Close()
		openReader(t, c, client.Position{})
		require.NoError(t, c.SetCursor(t.Context(), testLog, "ledger", 3))
	})
}

func TestOffsetWithHoldersInBothLogsIsRefused(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		require.NoError(t, readPage(t, c, 0))
		recreateLog(t, cluster, 5)
		require.NoError(t, readPage(t, c, 0))
		err := readPage(t, c, 3) // It is meant as the continuation of the first page.
		knownbug.ExpectFailure(t, "callers-5", func(t require.TestingT) { require.ErrorIs(t, err, client.ErrNotFound) })
	})
}

func TestWriterThatBeginsWithGetCursorIsNotRefusedAgain(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		require.NoError(t, readPage(t, c, 0))
		recreateLog(t, cluster, 1)
		require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", 3), client.ErrNotFound)
		requireNoCursor(t, c, "ledger")
		require.NoError(t, readPage(t, c, 0))
		appendKeyedRecords(t, cluster, 1)
		require.NoError(t, c.SetCursor(t.Context(), testLog, "ledger", 2))
	})
}

func TestRestOfABatchIsRefusedUnlessAReadFollowsGetCursor(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		readBeyondBatch := func() { require.NoError(t, readPage(t, c, 4)) }
		requireNoCursor(t, c, "ledger")
		require.NoError(t, readPage(t, c, 0))
		recreateLog(t, cluster, 5)
		require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", 1), client.ErrNotFound)
		readBeyondBatch()
		require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", 2), client.ErrNotFound)
		readBeyondBatch()
		requireNoCursor(t, c, "ledger")
		require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", 3), client.ErrNotFound)
	})
}

func TestLateFirstBatchOfADeletedLogVoidsNoLaterLog(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		reader := c.NewReader(testLog, client.Position{})
		expiredCtx, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		_, err := reader.Next(expiredCtx)
		require.ErrorIs(t, err, client.ErrTimeout)
		time.Sleep(time.Second)
		recreateLog(t, cluster, 2)
		openReader(t, c, client.Position{}).Close()
		records, err := reader.Next(t.Context())
		require.NoError(t, err)
		require.Len(t, records, 3)
		require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", 3), client.ErrNotFound)
		reader.Close()
		require.NoError(t, c.SetCursor(t.Context(), testLog, "ledger", 1))

		recreateLog(t, cluster, 3)
		require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", 2), client.ErrNotFound)
	})
}

func requireNoCursor(t *testing.T, c *client.Client, name string) {
	t.Helper()
	_, err := c.GetCursor(t.Context(), testLog, name)
	require.ErrorIs(t, err, client.ErrNotFound)
}
