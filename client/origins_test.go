package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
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

func TestSetCursorChecksTheReaderThatSuppliedItsOffset(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		appendKeyedRecords(t, cluster, 3)
		openReader(t, c, client.Position{})
		openReader(t, c, client.Position{}).Close()
		recreateLog(t, cluster, 5)
		openReader(t, c, client.Position{})
		for _, offset := range []uint64{3, 3, 2} {
			require.ErrorIs(t, c.SetCursor(t.Context(), testLog, "ledger", offset), client.ErrNotFound, "offset=%d", offset)
		}
		require.NoError(t, c.SetCursor(t.Context(), testLog, "audit", 5))

		// The application has been told, and replaces the first reader without closing it.
		openReader(t, c, client.Position{})
		require.NoError(t, c.SetCursor(t.Context(), testLog, "ledger", 3))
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
					require.NoError(t, useOffset(t.Context(), c), "the deletion is reported once")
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
		page, err := c.Read(t.Context(), testLog, client.AtOffset(4), 0)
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
				require.NoError(t, c.SetCursor(t.Context(), testLog, "ledger", 2), "the deletion is reported once")
			})
		})
	}
}

// The GetCursorResponse of v0.2.0 has no log_id.
func TestCursorWithoutLogIDIsNotAttributedToAStaleRoute(t *testing.T) {
	removeLogID := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		response, err := handler(ctx, request)
		if cursor, isCursor := response.(*weirv1.GetCursorResponse); isCursor && err == nil {
			cursor.LogId = 0
		}
		return response, err
	}
	bubble.RunParallel(t, func(t *testing.T) {
		cluster := startNodes(t, 1, grpc.ChainUnaryInterceptor(removeLogID))
		cluster.CreateLogs(testLog)
		c := connectClient(t, cluster)
		_, err := c.ListCursors(t.Context(), testLog)
		require.NoError(t, err)
		recreateLog(t, cluster, 5)
		require.NoError(t, connectClient(t, cluster).SetCursor(t.Context(), testLog, "ledger", 2))
		cursor, err := c.GetCursor(t.Context(), testLog, "ledger")
		require.NoError(t, err)
		openReader(t, c, client.AtOffset(cursor.Offset))
	})
}
