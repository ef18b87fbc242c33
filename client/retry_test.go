package client_test

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/client/clienttest"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

var seedCount = flag.Int("seeds", 8, "number of seeds for TestRandomFaults")

func appendWithTimeout(t *testing.T, c *client.Client, batch client.Batch) error {
	ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
	defer cancel()
	_, err := c.AppendBatch(ctx, testLog, batch)
	return err
}

func TestRetryAfterEachTemporaryFault(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]clienttest.Fault{
		"busy":           busyFault,
		"unknown result": unknownFault,
		"lost request":   {Skip: true},
		"lost result":    {DropResult: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.RunParallel(t, func(t *testing.T) {
				cluster, c := startCluster(t)
				injectFaults(cluster, clienttest.Fault{}, fault, clienttest.Fault{}, fault, clienttest.Fault{})
				requireStoredInOrder(t, cluster, submitNumbers(t, c, 100)())
			})
		})
	}
}

func TestFailover(t *testing.T) {
	t.Parallel()
	for name, failLeader := range map[string]func(*testCluster){
		"stopped": func(cluster *testCluster) { cluster.StopNode(0) },
		"frozen":  func(cluster *testCluster) { cluster.SetFrozen(0, true) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.RunParallel(t, func(t *testing.T) {
				cluster, c := startCluster(t)
				injectFaults(cluster, clienttest.Fault{DropResult: true})
				waitForOutcomes := submitNumbers(t, c, 500)
				require.Eventually(t, func() bool { return len(cluster.ListValues(testLog)) > 0 }, longTimeout, time.Millisecond)
				failLeader(cluster)
				cluster.SetInterceptor(nil)
				cluster.SetLeader(testLog, 2)
				requireStoredInOrder(t, cluster, waitForOutcomes())
				require.EqualValues(t, 500,
					appendValue(t, connectClient(t, cluster), "a new client starts without the first server"))
			})
		})
	}
}

func TestBusyOnlyIfEveryAttemptWasRefused(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		injectFaults(cluster, busyFault)
		waitForBusy := func() bool { return errors.Is(appendWithTimeout(t, c, newBatch("refused")), client.ErrBusy) }
		require.Eventually(t, waitForBusy, longTimeout, time.Millisecond)
		require.Empty(t, cluster.ListValues(testLog))

		cluster.SetInterceptor(nil)
		appendValue(t, c, "accepted")
		injectFaults(cluster, unknownFault, busyFault)
		err := appendWithTimeout(t, c, newBatch("stored"))
		require.ErrorIs(t, err, client.ErrTimeout)
		require.NotErrorIs(t, err, client.ErrBusy)
	})
}

func TestRefusalAfterUnknownResultIsTimeout(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		for _, code := range []weirv1.ErrorCode{
			weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, weirv1.ErrorCode_ERROR_CODE_PRODUCER_EXPIRED,
		} {
			cluster, c := startCluster(t)
			injectFaults(cluster, unknownFault, clienttest.Fault{
				Skip: true, Error: &weirv1.Error{Code: code},
			}, clienttest.Fault{})
			_, err := c.AppendBatch(t.Context(), testLog, newBatch("first"))
			require.ErrorIs(t, err, client.ErrTimeout)
			require.NotErrorIs(t, err, client.ErrPermissionDenied)
			appendValue(t, c, "second")
			require.Equal(t, []string{"first", "second"}, cluster.ListValues(testLog))
		}
	})
}

func TestAbandonedAppendIsFenced(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		injectFaults(cluster, clienttest.Fault{Delay: true})
		require.ErrorIs(t, appendWithTimeout(t, c, newBatch("abandoned")), client.ErrTimeout)
		cluster.SetInterceptor(func(_ string, request *weirv1.StreamAppend) clienttest.Fault {
			return clienttest.Fault{Delay: string(request.Records[0].Value) == "abandoned"}
		})
		batch := newBatch("later")
		batch.ExpectedOffset = new(uint64(0))
		_, err := c.AppendBatch(t.Context(), testLog, batch)
		require.NoError(t, err)
		cluster.DeliverDelayed()
		require.Equal(t, []string{"later"}, cluster.ListValues(testLog))
	})
}

// An append that may be stored keeps its sequence number, so that of the expired append before it must still be
// filled. The expired append itself is not sent again.
func TestExpiredAppendDoesNotFailItsSuccessor(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		appendValue(t, c, "first")
		injectFaults(cluster, clienttest.Fault{Skip: true, DropResult: true})
		ctx, cancel := context.WithTimeout(t.Context(), shortTimeout)
		defer cancel()
		expiring := newBatch("expired")
		errs := make(chan error, 2)
		c.AppendAsync(ctx, testLog, expiring, func(_ client.AppendResult, err error) {
			clear(expiring.Records[0].Value)
			errs <- err
		})
		c.AppendAsync(t.Context(), testLog, newBatch("successor"), func(_ client.AppendResult, err error) { errs <- err })
		require.ErrorIs(t, <-errs, client.ErrTimeout)
		cluster.SetInterceptor(nil)
		require.NoError(t, <-errs)
		require.Equal(t, []string{"first", "successor"}, cluster.ListValues(testLog))
	})
}

// An append that expires before it is sent has no sequence number. It must not be taken for a gap, which
// would give its uncertain successor a new number and store it twice.
func TestUnsentExpiredAppendLeavesNoGap(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		cluster.SetLeader(testLog, -1)
		injectFaults(cluster, clienttest.Fault{}, clienttest.Fault{DropResult: true}, clienttest.Fault{DropResult: true}, clienttest.Fault{})
		errs := make(chan error, 4)
		callback := func(_ client.AppendResult, err error) { errs <- err }
		require.ErrorIs(t, appendWithTimeout(t, c, newBatch("makes the producer probe")), client.ErrTimeout)
		c.AppendAsync(t.Context(), testLog, newBatch("probe"), callback)
		c.AppendAsync(t.Context(), testLog, newBatch("before"), callback)
		unsentContext, cancelUnsent := context.WithTimeout(t.Context(), shortTimeout)
		defer cancelUnsent()
		c.AppendAsync(unsentContext, testLog, newBatch("unsent"), callback)
		c.AppendAsync(t.Context(), testLog, newBatch("after"), callback)
		require.ErrorIs(t, <-errs, client.ErrTimeout)
		cluster.SetLeader(testLog, 0)
		require.NoError(t, errors.Join(<-errs, <-errs, <-errs))
		require.Equal(t, []string{"probe", "before", "after"}, cluster.ListValues(testLog))
	})
}

// evictProducers stores sequencer.MaxProducersWithoutQuota records, each from another producer.
func evictProducers(t *testing.T, cluster *testCluster) {
	producerID := uint64(0)
	cluster.SetInterceptor(func(_ string, request *weirv1.StreamAppend) clienttest.Fault {
		producerID += 2 // The client's own IDs are odd.
		request.Producer = &weirv1.Producer{Id: producerID}
		return clienttest.Fault{}
	})
	submitNumbers(t, connectClient(t, cluster), sequencer.MaxProducersWithoutQuota)()
	cluster.SetInterceptor(nil)
}

func TestEvictedProducerStartsAgain(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		appendValue(t, c, "before")
		evictProducers(t, cluster)
		require.EqualValues(t, 1+sequencer.MaxProducersWithoutQuota, appendValue(t, c, "after"))
	})
}

func TestClientThatSawAnEvictionRegistersSooner(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t)
		appendValue(t, c, "before")
		evictProducers(t, cluster)
		appendValue(t, c, "after")

		client.AddIdleTime(c, testLog, sequencer.MinProducerRetention-weirv1.DefaultAppendTimeout)
		var sequences []uint64
		cluster.SetInterceptor(func(_ string, request *weirv1.StreamAppend) clienttest.Fault {
			sequences = append(sequences, request.Producer.Sequence)
			return clienttest.Fault{}
		})
		appendValue(t, c, "idle")
		cluster.SetInterceptor(nil)
		require.Equal(t, []uint64{weirv1.FirstSequence + 1, weirv1.FirstSequence}, slices.Compact(sequences))
	})
}

func TestUnknownProducerSurvivesUncertainAttempts(t *testing.T) {
	t.Parallel()
	passed := clienttest.Fault{}
	lost := clienttest.Fault{Skip: true}
	for name, faults := range map[string][]clienttest.Fault{
		"lost registration":    {lost, passed},
		"unknown registration": {unknownFault, passed},
		"lost append":          {passed, lost, passed},
		"unknown append":       {passed, unknownFault, passed},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.RunParallel(t, func(t *testing.T) {
				cluster, idleClient := startCluster(t)
				evictProducers(t, cluster)
				client.ExpireRegistration(idleClient, testLog)
				for index, c := range []*client.Client{idleClient, connectClient(t, cluster)} {
					injectFaults(cluster, faults...)
					require.EqualValues(t, sequencer.MaxProducersWithoutQuota+index, appendValue(t, c, "value"))
				}
				require.Len(t, cluster.ListValues(testLog), sequencer.MaxProducersWithoutQuota+2)
			})
		})
	}
}

func TestWithoutRetries(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, c := startCluster(t, client.WithoutRetries())
		cluster.SetLeader(testLog, 1)
		injectFaults(cluster, busyFault, unknownFault, clienttest.Fault{})
		for _, expected := range []error{client.ErrBusy, client.ErrTimeout, nil} {
			_, err := c.AppendBatch(t.Context(), testLog, newBatch("value"))
			require.ErrorIs(t, err, expected)
		}
		require.Len(t, cluster.ListValues(testLog), 2)
	})
}

// TestRandomFaults submits appends with mixed deadlines while attempts are refused, lost, delayed and
// redirected, and then compares each reported outcome with the log. The seed fixes the mix of faults, but
// not the goroutine schedule.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) {
		t.Run("seed="+strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			cluster, outcomes := runRandomFaults(t, seed)
			offsets := map[int]uint64{}
			previousNumber := -1
			for offset, value := range cluster.ListValues(testLog) {
				number, err := strconv.Atoi(value)
				require.NoError(t, err)
				require.Greater(t, number, previousNumber, "duplicated or reordered at offset=%d", offset)
				offsets[number] = uint64(offset)
				previousNumber = number
			}
			require.NotEmpty(t, offsets)
			for number, outcome := range outcomes {
				offset, isStored := offsets[number]
				if outcome.err == nil {
					require.True(t, isStored, "acknowledged number=%d is lost", number)
					require.Equal(t, offset, outcome.Offset, "number=%d", number)
				} else if !errors.Is(outcome.err, client.ErrTimeout) {
					require.False(t, isStored, "number=%d is stored after %v", number, outcome.err)
				}
			}
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64) (*testCluster, []appendOutcome) {
	cluster, c := startCluster(t, client.WithSilenceTimeout(200*time.Millisecond))
	random := rand.New(rand.NewPCG(seed, 1))
	faultRandom := rand.New(rand.NewPCG(seed, 2))
	faults := []clienttest.Fault{
		busyFault, busyFault, busyFault, unknownFault, unknownFault, {Skip: true}, {Delay: true}, {Delay: true},
		{Skip: true, Error: &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_INVALID}},
		{DropResult: true}, {Delay: true, DropResult: true},
	}[:9+seed%3]
	faultInterval := 4 << (seed % 5)
	cluster.SetInterceptor(func(string, *weirv1.StreamAppend) clienttest.Fault {
		if faultRandom.IntN(faultInterval) > 0 {
			return clienttest.Fault{}
		}
		return faults[faultRandom.IntN(len(faults))]
	})
	outcomes := make([]appendOutcome, 3000)
	var completed sync.WaitGroup
	completed.Add(len(outcomes))
	for number := range outcomes {
		timeout := time.Millisecond << random.IntN(11)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		batch := newBatch(strconv.Itoa(number))
		c.AppendAsync(ctx, testLog, batch, func(result client.AppendResult, err error) {
			outcomes[number] = appendOutcome{result, err}
			clear(batch.Records[0].Value)
			cancel()
			completed.Done()
		})
		if number%250 == 0 {
			client.ExpireRegistration(c, testLog)
		}
		switch choice := random.IntN(200); {
		case choice == 0:
			cluster.SetLeader(testLog, random.IntN(3))
		case choice < 10:
			cluster.DeliverDelayed()
		case choice < 60:
			time.Sleep(time.Millisecond)
		}
	}
	completed.Wait()
	cluster.DeliverDelayed()
	return cluster, outcomes
}

// Every result arrives after the stall timeout of 1 s, when the client has already sent the next attempt.
func TestNewProducerAcceptsLateResults(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		cluster, _ := startCluster(t)
		injectFaults(cluster, clienttest.Fault{ResultDelay: 1200 * time.Millisecond})
		require.Zero(t, appendValue(t, connectClient(t, cluster), "value"))
		require.Equal(t, []string{"value"}, cluster.ListValues(testLog))
	})
}
