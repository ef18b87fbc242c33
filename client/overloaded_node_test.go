package client_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/client/clienttest"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

// overloadedStream makes each response that of an overloaded entry node.
type overloadedStream struct{ grpc.ServerStream }

func (s overloadedStream) SendMsg(message any) error {
	response := message.(*weirv1.AppendStreamResponse)
	response.IsEntry, response.IsOverloaded, response.ClusterVersion = true, true, uint32(ids.ClusterVersion4)
	return s.ServerStream.SendMsg(response)
}

// startOverloadedEntry returns a client whose entry node leads testLog, and the number of its later entry streams.
func startOverloadedEntry(t *testing.T) (_ *testCluster, _ *client.Client, standbyCount *atomic.Int64) {
	standbyCount = new(atomic.Int64)
	markEntryStream := func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, next grpc.StreamHandler) error {
		requests := metadata.ValueFromIncomingContext(stream.Context(), weirv1.EntryHeader)
		if slices.Contains(requests, weirv1.EntryRequired) {
			standbyCount.Add(1)
		}
		if len(requests) > 0 {
			stream = overloadedStream{stream}
		}
		return next(service, stream)
	}
	cluster := startNodes(t, 2, grpc.StreamInterceptor(markEntryStream))
	cluster.CreateLogs(testLog)
	c, err := client.New(cluster.Addresses()[:1], client.WithDialer(cluster.dial), client.WithAppendTimeout(longTimeout))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	// The fake nodes resolve no names, so the client needs the route.
	_, err = c.Read(t.Context(), testLog, client.Position{}, 1)
	require.NoError(t, err)
	return cluster, c, standbyCount
}

func newKeyedBatch(key string) client.Batch {
	batch := newBatch(key)
	batch.IdempotencyKey = key
	return batch
}

func TestDelaysOfAnOverloadedEntryNodeCauseNoConnection(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		firstFault           clienttest.Fault
		silence              time.Duration
		expectedAttemptCount int64
	}{
		"late result":     {firstFault: clienttest.Fault{ResultDelay: 1500 * time.Millisecond}, expectedAttemptCount: 1},
		"late heartbeat":  {silence: 850 * time.Millisecond, expectedAttemptCount: 1},
		"unknown outcome": {firstFault: clienttest.Fault{Skip: true, Error: unknownFault.Error}, expectedAttemptCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.RunParallel(t, func(t *testing.T) {
				cluster, c, standbyCount := startOverloadedEntry(t)
				var attemptCount atomic.Int64
				cluster.SetInterceptor(func(string, *weirv1.StreamAppend) (fault clienttest.Fault) {
					if attemptCount.Add(1) == 1 {
						fault = testCase.firstFault
					}
					return fault
				})
				cluster.SetFrozen(0, true)
				time.AfterFunc(testCase.silence, func() { cluster.SetFrozen(0, false) })
				_, err := c.AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
				require.NoError(t, err)
				time.Sleep(50 * time.Millisecond)
				require.Equal(t, testCase.expectedAttemptCount, attemptCount.Load())
				require.Zero(t, standbyCount.Load())
			})
		})
	}
}

func TestFrozenEntryNodeIsLeftAlthoughItWasOverloaded(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c, _ := startOverloadedEntry(t)
		cluster.SetFrozen(0, true)
		cluster.SetLeader(testLog, 1)
		startTime := time.Now()
		_, err := c.AppendBatch(t.Context(), testLog, newKeyedBatch("first"))
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 1500*time.Millisecond)
	})
}

func TestOverloadedEntryNodeGetsARegistrationOnlyForThreeOverlappingAppends(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c, _ := startOverloadedEntry(t)
		var numberedCount atomic.Int64
		cluster.SetInterceptor(func(_ string, request *weirv1.StreamAppend) clienttest.Fault {
			if request.Producer.GetId() != 0 {
				numberedCount.Add(1)
			}
			return clienttest.Fault{ResultDelay: 10 * time.Millisecond}
		})
		appendTogether := func(keys ...string) {
			var pending sync.WaitGroup
			for _, key := range keys {
				pending.Add(1)
				c.AppendAsync(t.Context(), testLog, newKeyedBatch(key), func(_ client.AppendResult, err error) {
					assert.NoError(t, err)
					pending.Done()
				})
			}
			pending.Wait()
		}
		appendTogether("a", "b")
		require.Zero(t, numberedCount.Load())
		appendTogether("c", "d", "e")
		require.Positive(t, numberedCount.Load())
		require.Equal(t, []string{"a", "b", "c", "d", "e"}, cluster.ListValues(testLog))
	})
}

func TestRetriesOfBusyLookupsAreFewUntilTheNodeServesThem(t *testing.T) {
	const lookupCount, overloadDuration = 1000, 2 * time.Second
	bubble.RunParallel(t, func(t *testing.T) {
		endTime := time.Now().Add(overloadDuration)
		var refusalCount atomic.Int64
		refuseLookups := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
			if _, isLookup := request.(*weirv1.LookupKeyRequest); isLookup && time.Now().Before(endTime) {
				refusalCount.Add(1)
				return nil, &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_BUSY, RetryAfterMs: 100}
			}
			return next(ctx, request)
		}
		cluster := startNodes(t, 1, grpc.UnaryInterceptor(refuseLookups))
		cluster.CreateLogs(testLog)
		c := connectClient(t, cluster)
		var lookups sync.WaitGroup
		for range lookupCount {
			lookups.Go(func() {
				_, err := c.LookupKey(t.Context(), testLog, []byte("key"), 1)
				assert.NoError(t, err)
			})
		}
		lookups.Wait()
		require.Less(t, refusalCount.Load(), int64(lookupCount*3/2))
		require.Less(t, time.Since(endTime), 300*time.Millisecond)
	})
}

func TestBusyLookupsOfOneLogDelayNoRetryOfAnother(t *testing.T) {
	const lookupCount, otherLog = 300, "other"
	bubble.RunParallel(t, func(t *testing.T) {
		var otherAttemptCount atomic.Int64
		refuseLookups := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
			if lookup, isLookup := request.(*weirv1.LookupKeyRequest); isLookup && (lookup.Log == testLog || otherAttemptCount.Add(1) == 1) {
				return nil, &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_BUSY, RetryAfterMs: 100}
			}
			return next(ctx, request)
		}
		cluster := startNodes(t, 1, grpc.UnaryInterceptor(refuseLookups))
		cluster.CreateLogs(testLog, otherLog)
		c := connectClient(t, cluster)
		var lookups sync.WaitGroup
		defer lookups.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range lookupCount {
			lookups.Go(func() {
				_, err := c.LookupKey(ctx, testLog, []byte("key"), 1)
				assert.Error(t, err)
			})
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		_, err := c.LookupKey(ctx, otherLog, []byte("key"), 1)
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "shared-retries", func(t require.TestingT) { require.Less(t, time.Since(startTime), time.Second) })
	})
}
