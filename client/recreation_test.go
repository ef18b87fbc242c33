package client_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

var testKey = []byte("key")

// appendKeyedRecords appends with another client, so that it changes no route.
func appendKeyedRecords(t *testing.T, cluster *testCluster, count int) {
	publisher := connectClient(t, cluster)
	for range count {
		_, err := publisher.Append(t.Context(), testLog, client.Record{Key: testKey})
		require.NoError(t, err)
	}
}

func recreateLog(t *testing.T, cluster *testCluster, recordCount int) {
	cluster.DeleteLog(testLog)
	cluster.CreateLogs(testLog)
	appendKeyedRecords(t, cluster, recordCount)
}

// openReader returns a reader that has returned the records from start.
func openReader(t *testing.T, c *client.Client, start client.Position) *client.Reader {
	reader := c.NewReader(testLog, start)
	t.Cleanup(reader.Close)
	_, err := reader.Next(t.Context())
	require.NoError(t, err)
	return reader
}

func pollReader(t *testing.T, reader *client.Reader, timeout time.Duration) ([]client.StoredRecord, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return reader.Next(ctx)
}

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

// startConsumer begins as the consumer of docs/client.md does if its cursor "ledger" does not exist.
func startConsumer(t *testing.T, c *client.Client) (*client.Reader, []client.StoredRecord) {
	_, err := c.GetCursor(t.Context(), testLog, "ledger")
	require.ErrorIs(t, err, client.ErrNotFound)
	reader := c.NewReader(testLog, client.Position{})
	t.Cleanup(reader.Close)
	records, err := reader.Next(t.Context())
	require.NoError(t, err)
	return reader, records
}

func TestOffsetWithHoldersInBothLogsIsRefused(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		require.NoError(t, readPage(t, c, 0))
		recreateLog(t, cluster, 5)
		require.NoError(t, readPage(t, c, 0))
		require.ErrorIs(t, readPage(t, c, 3), client.ErrNotFound, "it continues the first page")
	})
}

func TestRestartedConsumerStoresAnOffsetThatAnOpenReaderHasReturned(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		reader, formerRecords := startConsumer(t, c)
		openReader(t, c, client.Position{})
		require.NoError(t, c.SetCursor(t.Context(), testLog, "ledger", formerRecords[1].Offset+1))
		recreateLog(t, cluster, 5)
		_, err := reader.Next(t.Context())
		require.ErrorIs(t, err, client.ErrNotFound)
		reader.Close()
		_, records := startConsumer(t, c)

		require.NoError(t, c.SetCursor(t.Context(), testLog, "ledger", records[2].Offset+1))
		require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", formerRecords[2].Offset+1), client.ErrNotFound)
	})
}

// Consumers share a client, and make random calls with offsets from any log that has had the name.
func TestOffsetIsRefusedExactlyIfItsLogWasDeleted(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		type heldOffset struct {
			offset   uint64
			logIndex int
		}
		random := rand.New(rand.NewPCG(1, 0))
		var heldOffsets []heldOffset
		logIndex, refusalCount, successCount := 0, 0, 0
		for range 1000 {
			if random.IntN(10) == 0 {
				recreateLog(t, cluster, 1+random.IntN(5))
				logIndex++
			}
			if len(heldOffsets) == 0 || random.IntN(3) == 0 {
				page, err := c.Read(t.Context(), testLog, client.AtOffset(0), 1+random.IntN(5))
				require.NoError(t, err)
				require.Equal(t, page.FirstOffset, page.Records[0].Offset)
				heldOffsets = append(heldOffsets, heldOffset{page.NextOffset, logIndex})
			}
			held := heldOffsets[max(len(heldOffsets)-1-random.IntN(8), 0)]
			var err error
			switch random.IntN(3) {
			case 0:
				err = readPage(t, c, held.offset)
			case 1:
				err = c.SetCursor(t.Context(), testLog, "ledger", held.offset)
			default:
				_, err = c.LookupKeyBefore(t.Context(), testLog, testKey, held.offset, 0)
			}
			if held.logIndex == logIndex {
				require.NoError(t, err, "held=%+v", held)
				successCount++
			} else {
				require.ErrorIs(t, err, client.ErrNotFound, "held=%+v", held)
				refusalCount++
			}
		}
		require.Greater(t, min(refusalCount, successCount), 200)
	})
}

func TestReturnedOffsetDoesNotContinueInRecreatedLog(t *testing.T) {
	// Each source returns offset 2.
	sources := map[string]func(*testing.T, *client.Client){
		"page": func(t *testing.T, c *client.Client) {
			_, err := c.Read(t.Context(), testLog, client.Position{}, 0)
			require.NoError(t, err)
		},
		"cursor": func(t *testing.T, c *client.Client) {
			require.NoError(t, c.SetCursor(t.Context(), testLog, "ledger", 2))
			_, err := c.GetCursor(t.Context(), testLog, "ledger")
			require.NoError(t, err)
		},
		"closed reader": func(t *testing.T, c *client.Client) { openReader(t, c, client.Position{}).Close() },
	}
	uses := map[string]func(context.Context, *client.Client) error{
		"Read": func(ctx context.Context, c *client.Client) error {
			_, err := c.Read(ctx, testLog, client.AtOffset(2), 0)
			return err
		},
		"NewReader": func(ctx context.Context, c *client.Client) error {
			reader := c.NewReader(testLog, client.AtOffset(2))
			defer reader.Close()
			_, err := reader.Next(ctx)
			return err
		},
		"SetCursor": func(ctx context.Context, c *client.Client) error { return c.SetCursor(ctx, testLog, "ledger", 2) },
	}
	for sourceName, obtainOffset := range sources {
		for useName, useOffset := range uses {
			t.Run(sourceName+"/"+useName, func(t *testing.T) {
				bubble.RunParallel(t, func(t *testing.T) {
					cluster := startNodes(t, 3)
					cluster.CreateLogs(testLog)
					c := connectClient(t, cluster)
					appendKeyedRecords(t, cluster, 2)
					obtainOffset(t, c)
					recreateLog(t, cluster, 5)
					require.ErrorIs(t, useOffset(t.Context(), c), client.ErrNotFound)
					require.ErrorIs(t, useOffset(t.Context(), c), client.ErrNotFound, "a repeat")
					require.ErrorIs(t, useOffset(t.Context(), connectClient(t, cluster)), client.ErrNotFound, "another client")
				})
			})
		}
	}
}

func TestOtherOffsetsBelongToRecreatedLog(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		appendKeyedRecords(t, cluster, 2)
		_, err := c.Read(t.Context(), testLog, client.Position{}, 0)
		require.NoError(t, err)
		recreateLog(t, cluster, 5)
		page, err := c.Read(t.Context(), testLog, client.AtOffset(7), 0)
		require.NoError(t, err)
		require.Len(t, page.Records, 1)
	})
}

func TestKeyLookupDoesNotContinueInRecreatedLog(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		appendKeyedRecords(t, cluster, 3)
		records, err := c.LookupKey(t.Context(), testLog, testKey, 1)
		require.NoError(t, err)
		recreateLog(t, cluster, 5)
		_, err = c.LookupKeyBefore(t.Context(), testLog, testKey, records[0].Offset, 0)
		require.ErrorIs(t, err, client.ErrNotFound)
		records, err = c.LookupKey(t.Context(), testLog, testKey, 0)
		require.NoError(t, err)
		require.Len(t, records, 5)
	})
}

func TestSetCursorChecksAClosedOrReplacedReader(t *testing.T) {
	closeReader := func(_ *client.Client, reader *client.Reader) { reader.Close() }
	replaceReader := func(c *client.Client, _ *client.Reader) { c.NewReader(testLog, client.Position{}) }
	for name, testCase := range map[string]struct {
		receivesError bool
		removeReader  func(*client.Client, *client.Reader)
	}{
		"closed":               {false, closeReader},
		"closed after error":   {true, closeReader},
		"replaced after error": {true, replaceReader},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.RunParallel(t, func(t *testing.T) {
				cluster := startNodes(t, 3)
				cluster.CreateLogs(testLog)
				c := connectClient(t, cluster)
				appendKeyedRecords(t, cluster, 3)
				reader := openReader(t, c, client.Position{})
				recreateLog(t, cluster, 5)
				if testCase.receivesError {
					_, err := reader.Next(t.Context())
					require.ErrorIs(t, err, client.ErrNotFound)
				}
				testCase.removeReader(c, reader)
				require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", 2), client.ErrNotFound)
				require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", 2), client.ErrNotFound, "a repeat")
			})
		})
	}
}
