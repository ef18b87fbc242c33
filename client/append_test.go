package client_test

import (
	"context"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/client/clienttest"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

func TestPipelinedAppendsKeepOrder(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		cluster.SetLeader(testLog, 2)
		requireStoredInOrder(t, cluster, submitNumbers(t, c, 20_000)())
	})
}

func requireInvalidAppendsAreRefused(t *testing.T, c *client.Client) {
	for name, batch := range map[string]client.Batch{
		"empty":               {},
		"above server limit":  {Records: []client.Record{{Value: make([]byte, weirv1.DefaultMaxAppendBytes+1)}}},
		"above message limit": {Records: []client.Record{{Value: make([]byte, weirv1.MaxMessageBytes)}}},
		"above element limit": {Records: make([]client.Record, weirv1.MaxRequestElements+1)},
		"binary header key":   {Records: []client.Record{{Headers: []client.Header{{Key: "\xff"}}}}},
		"null with a value":   {Records: []client.Record{{Value: []byte("a"), NullValue: true}}},
	} {
		_, err := c.AppendBatch(t.Context(), testLog, batch)
		require.ErrorIs(t, err, client.ErrInvalid, name)
	}
}

func TestInvalidAppendsDoNotAffectOthers(t *testing.T) {
	t.Parallel()
	cluster := &testCluster{Cluster: clienttest.Start(t, 3)}
	cluster.CreateLogs(testLog)
	c := connectClient(t, cluster)
	requireInvalidAppendsAreRefused(t, c)
	requireStoredInOrder(t, cluster, submitNumbers(t, c, 10)())
}

func TestInvalidAppendIsRefusedAlthoughAResultIsLost(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		isLost := false
		cluster.SetInterceptor(func(string, *weirv1.StreamAppend) clienttest.Fault {
			isLost = !isLost
			return clienttest.Fault{DropResult: isLost}
		})
		requireInvalidAppendsAreRefused(t, c)
	})
}

func TestLongestAppendTimeoutDoesNotOverflow(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		_, c := startCluster(t, client.WithAppendTimeout(math.MaxInt64))
		appendValue(t, c, "stored")
	})
}

func TestLogLifecycle(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster := startNodes(t, 3)
		c := connectClient(t, cluster)
		for round := range 2 {
			_, err := c.AppendBatch(t.Context(), testLog, newBatch("absent"))
			require.ErrorIs(t, err, client.ErrNotFound)
			cluster.CreateLogs(testLog)
			require.EqualValues(t, 4*round, appendValue(t, c, "created"))
			cluster.DeleteLog(testLog)
			cluster.CreateLogs(testLog)
			require.EqualValues(t, 4*round+2, appendValue(t, c, "created again"))
			cluster.DeleteLog(testLog)
		}
	})
}

func TestExpectedOffset(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		batch := newBatch("first")
		batch.ExpectedOffset = new(uint64(0))
		injectFaults(cluster, unknownFault, clienttest.Fault{})
		result, err := c.AppendBatch(t.Context(), testLog, batch)
		require.NoError(t, err, "the retry of a stored append must not fail its own condition")
		require.Equal(t, client.AppendResult{Offset: 0, Duplicate: true}, result)

		_, err = c.AppendBatch(t.Context(), testLog, batch)
		require.ErrorIs(t, err, client.ErrConditionFailed)
		var refusal *client.Error
		require.ErrorAs(t, err, &refusal)
		require.EqualValues(t, 1, refusal.NextOffset)
		require.EqualValues(t, 1, appendValue(t, c, "second"))
	})
}

func TestIdempotencyKeyAcrossClients(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, first := startCluster(t)
		batch := newBatch("payment")
		batch.IdempotencyKey = "order-1"
		for index, c := range []*client.Client{first, connectClient(t, cluster)} {
			result, err := c.AppendBatch(t.Context(), testLog, batch)
			require.NoError(t, err)
			require.Equal(t, client.AppendResult{Offset: 0, Duplicate: index > 0}, result)
		}
		batch.Records[0].Value = []byte("another payment")
		_, err := first.AppendBatch(t.Context(), testLog, batch)
		require.ErrorIs(t, err, client.ErrIdempotencyConflict)
	})
}

func TestBufferLimitLeavesRoomForOtherLogs(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t, client.WithBufferBytes(64<<10))
		cluster.CreateLogs("other")
		cluster.SetLeader(testLog, -1)
		waitForOutcomes := submitNumbers(t, c, 1000)
		_, err := c.AppendBatch(t.Context(), "other", newBatch("value"))
		require.NoError(t, err)

		cluster.SetLeader(testLog, 1)
		outcomes := waitForOutcomes()
		storedCount := len(cluster.ListValues(testLog))
		require.InDelta(t, 120, storedCount, 10)
		requireStoredInOrder(t, cluster, outcomes[:storedCount])
		for _, outcome := range outcomes[storedCount:] {
			require.ErrorIs(t, outcome.err, client.ErrBusy)
		}
		appendValue(t, c, "the buffer was released")
	})
}

func TestCancellationEndsAppend(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		ctx, cancel := context.WithCancel(t.Context())
		cluster.SetInterceptor(func(string, *weirv1.StreamAppend) clienttest.Fault {
			cancel()
			return clienttest.Fault{DropResult: true}
		})
		_, err := c.AppendBatch(ctx, testLog, newBatch("value"))
		require.ErrorIs(t, err, client.ErrTimeout)
		require.ErrorIs(t, err, context.Canceled)
	})
}

func TestCloseTellsSentFromUnsent(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		injectFaults(cluster, clienttest.Fault{DropResult: true})
		waitForOutcomes := submitNumbers(t, c, 1)
		require.NoError(t, c.Close())
		require.ErrorIs(t, waitForOutcomes()[0].err, client.ErrTimeout)
		_, err := c.AppendBatch(t.Context(), "other", newBatch("value"))
		require.ErrorIs(t, err, client.ErrClosed)
		_, err = c.Read(t.Context(), testLog, client.Position{}, 1)
		require.ErrorIs(t, err, client.ErrClosed)
	})
}

// BenchmarkAppendAsync includes the cost of the in-memory server, which skips every append.
func BenchmarkAppendAsync(b *testing.B) {
	cluster := &testCluster{Cluster: clienttest.Start(b, 3)}
	c := connectClient(b, cluster)
	logs := make([]string, 2000)
	for index := range logs {
		logs[index] = fmt.Sprint("log-", index)
	}
	cluster.CreateLogs(logs...)
	injectFaults(cluster, clienttest.Fault{
		Skip: true, Error: &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_CONDITION_FAILED},
	})
	batch := client.Batch{Records: []client.Record{{Value: make([]byte, 1024)}}}
	var completed sync.WaitGroup
	callback := func(client.AppendResult, error) { completed.Done() }
	for index := 0; b.Loop(); index++ {
		completed.Add(1)
		c.AppendAsync(b.Context(), logs[index%len(logs)], batch, callback)
		if index%10_000 == 0 {
			completed.Wait()
		}
	}
	completed.Wait()
}

func TestQueuedAppendsExpireInAnyOrder(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		injectFaults(cluster, clienttest.Fault{
			Skip: true, Error: &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE},
		})
		submitNumbers(t, c, 100)
		expired := make(chan time.Duration, 3)
		for _, timeout := range []time.Duration{3 * shortTimeout, shortTimeout, 2 * shortTimeout} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			c.AppendAsync(ctx, testLog, newBatch("late"), func(client.AppendResult, error) { expired <- timeout })
		}
		for factor := range time.Duration(3) {
			select {
			case timeout := <-expired:
				require.Equal(t, (factor+1)*shortTimeout, timeout)
			case <-time.After(longTimeout / 2):
				require.FailNow(t, "an append waited for the deadline of an earlier one")
			}
		}
	})
}
