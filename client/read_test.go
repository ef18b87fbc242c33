package client_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

func TestReadPositions(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		records := []client.Record{
			{Key: []byte("a"), Value: []byte("0"), Headers: []client.Header{{Key: "trace", Value: []byte{0xff}}}},
			{Key: []byte("b"), Value: []byte("1")},
			{Key: []byte("a"), Value: []byte("2")},
		}
		_, err := c.Append(t.Context(), testLog, records...)
		require.NoError(t, err)

		page, err := c.Read(t.Context(), testLog, client.Position{}, 2)
		require.NoError(t, err)
		require.Equal(t, records[:2], []client.Record{page.Records[0].Record, page.Records[1].Record})
		require.Equal(t, []uint64{2, 3}, []uint64{page.NextOffset, page.EndOffset})
		for start, expectedCount := range map[time.Time]int{
			{}: 3, page.Records[0].Timestamp: 3, time.Now().AddDate(500, 0, 0): 0,
		} {
			page, err := c.Read(t.Context(), testLog, client.AtTime(start), 0)
			require.NoError(t, err)
			require.Len(t, page.Records, expectedCount, "start=%v", start)
		}

		matches, err := c.LookupKey(t.Context(), testLog, []byte("a"), 1)
		require.NoError(t, err)
		require.Equal(t, records[2], matches[0].Record)
		matches, err = c.LookupKeyBefore(t.Context(), testLog, []byte("a"), matches[0].Offset, 0)
		require.NoError(t, err)
		require.Equal(t, records[0], matches[0].Record)

		cluster.Trim(testLog, 2)
		_, err = c.Read(t.Context(), testLog, client.AtOffset(1), 0)
		var refusal *client.Error
		require.ErrorAs(t, err, &refusal)
		require.ErrorIs(t, err, client.ErrOffsetOutOfRange)
		require.EqualValues(t, 2, refusal.FirstOffset)
	})
}

func TestCursors(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		_, c := startCluster(t)
		submitNumbers(t, c, 5)()
		require.NoError(t, c.SetCursor(t.Context(), testLog, "ledger", 2))
		expected := client.Cursor{Name: "ledger", Offset: 2, LagRecords: 3}
		cursor, err := c.GetCursor(t.Context(), testLog, "ledger")
		require.NoError(t, err)
		require.Equal(t, expected, cursor)
		cursors, err := c.ListCursors(t.Context(), testLog)
		require.NoError(t, err)
		require.Equal(t, []client.Cursor{expected}, cursors)
		require.NoError(t, c.DeleteCursor(t.Context(), testLog, "ledger"))
		_, err = c.GetCursor(t.Context(), testLog, "ledger")
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}

func TestReaderResumes(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		reader := c.NewReader(testLog, client.Position{})
		defer reader.Close()
		for number, disrupt := range []func(){
			func() {},
			func() { cluster.SetLeader(testLog, 1) },
			func() { cluster.SetFrozen(1, true); cluster.SetLeader(testLog, 2) },
			func() { cluster.StopNode(2); cluster.SetLeader(testLog, 0) },
			func() {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
				defer cancel()
				_, err := reader.Next(ctx)
				require.ErrorIs(t, err, client.ErrTimeout)
			},
		} {
			disrupt()
			appendValue(t, c, strconv.Itoa(number))
			records, err := reader.Next(t.Context())
			require.NoError(t, err)
			require.Len(t, records, 1)
			require.Equal(t, strconv.Itoa(number), string(records[0].Value))
		}
	})
}

func TestReaderDoesNotContinueInRecreatedLog(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		appendValue(t, c, "old")
		reader := c.NewReader(testLog, client.Position{})
		defer reader.Close()
		_, err := reader.Next(t.Context())
		require.NoError(t, err)
		cluster.DeleteLog(testLog)
		cluster.CreateLogs(testLog)
		submitNumbers(t, connectClient(t, cluster), 3)()
		_, err = reader.Next(t.Context())
		require.ErrorIs(t, err, client.ErrNotFound)

		newReader := c.NewReader(testLog, client.AtOffset(4)) // The new log begins at offset 2.
		defer newReader.Close()
		records, err := newReader.Next(t.Context())
		require.NoError(t, err)
		require.Equal(t, "2", string(records[0].Value))
	})
}

func TestEndedContextStopsAReaderWithBufferedRecords(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		reader := openReader(t, c, client.Position{})
		appendKeyedRecords(t, cluster, 1)
		time.Sleep(time.Second)
		_, err := pollReader(t, reader, 0)
		require.ErrorIs(t, err, client.ErrTimeout)
		records, err := reader.Next(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 3, records[0].Offset)
	})
}

func TestCloseInterruptsNext(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		_, c := startCluster(t)
		reader := c.NewReader(testLog, client.Position{})
		time.AfterFunc(20*time.Millisecond, reader.Close)
		_, err := reader.Next(t.Context())
		require.ErrorIs(t, err, client.ErrClosed)
	})
}

func TestReaderWithoutARecordReportsWhatRetentionRemoved(t *testing.T) {
	for name, getStart := range map[string]func() client.Position{
		"oldest": func() client.Position { return client.Position{} },
		"time":   func() client.Position { return client.AtTime(time.Now()) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.RunParallel(t, func(t *testing.T) {
				cluster, c := startCluster(t)
				reader := c.NewReader(testLog, getStart())
				defer reader.Close()
				_, err := pollReader(t, reader, shortTimeout)
				require.ErrorIs(t, err, client.ErrTimeout)
				cluster.SetLeader(testLog, 1)
				submitNumbers(t, c, 5)()
				cluster.Trim(testLog, 3)
				_, err = reader.Next(t.Context())
				require.ErrorIs(t, err, client.ErrOffsetOutOfRange)
			})
		})
	}
}

func TestReaderKeepsItsStartTimeAcrossAFailover(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		reader := c.NewReader(testLog, client.AtTime(time.Now().Add(time.Minute)))
		defer reader.Close()
		_, err := pollReader(t, reader, shortTimeout)
		require.ErrorIs(t, err, client.ErrTimeout)
		cluster.SetLeader(testLog, 1)
		appendValue(t, c, "early")
		time.Sleep(time.Minute)
		appendValue(t, c, "expected")
		records, err := reader.Next(t.Context())
		require.NoError(t, err)
		require.Len(t, records, 1)
		require.Equal(t, "expected", string(records[0].Value))
	})
}

func TestReaderFindsLogCreatedBetweenPolls(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster := startNodes(t, 3)
		c := connectClient(t, cluster)
		reader := c.NewReader(testLog, client.Position{})
		defer reader.Close()
		for _, expectedErr := range []error{client.ErrTimeout, client.ErrNotFound} {
			_, err := pollReader(t, reader, 0)
			require.ErrorIs(t, err, expectedErr)
			time.Sleep(time.Second)
		}
		cluster.CreateLogs(testLog)
		appendValue(t, c, "created")
		_, err := reader.Next(t.Context())
		require.NoError(t, err)
	})
}

func TestReturnedSlicesHaveNoSpareCapacity(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		_, c := startCluster(t)
		header := client.Header{Key: "trace", Value: []byte("1")}
		_, err := c.Append(t.Context(), testLog, client.Record{Key: testKey, Value: []byte("0"), Headers: []client.Header{header}})
		require.NoError(t, err)
		page, err := c.Read(t.Context(), testLog, client.Position{}, 0)
		require.NoError(t, err)
		matches, err := c.LookupKey(t.Context(), testLog, testKey, 0)
		require.NoError(t, err)
		reader := c.NewReader(testLog, client.Position{})
		defer reader.Close()
		followed, err := reader.Next(t.Context())
		require.NoError(t, err)
		for _, stored := range []client.StoredRecord{page.Records[0], matches[0], followed[0]} {
			for _, field := range [][]byte{stored.Key, stored.Value, stored.Headers[0].Value} {
				require.Equal(t, len(field), cap(field))
			}
		}
	})
}
