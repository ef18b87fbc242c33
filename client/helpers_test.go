package client_test

import (
	"context"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/client/clienttest"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	testLog = "payments"
	// longTimeout is for operations that must succeed, however slow the machine is.
	longTimeout = 30 * time.Second
	// shortTimeout is for operations that must reach their deadline.
	shortTimeout = 300 * time.Millisecond
)

var (
	busyFault = clienttest.Fault{
		Skip: true, Error: &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_BUSY, RetryAfterMs: 2},
	}
	// unknownFault stores the append and hides that from the client.
	unknownFault = clienttest.Fault{Error: &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_TIMEOUT}}
)

// testCluster is a cluster and the function that connects to its nodes. A nil dial means TCP.
type testCluster struct {
	*clienttest.Cluster
	dial func(ctx context.Context, address string) (net.Conn, error)
}

// startNodes returns a cluster on a simulated network. It must be called in a bubble.
func startNodes(t testing.TB, nodeCount int, options ...grpc.ServerOption) *testCluster {
	const host = "127.0.0.1"
	simulatedNetwork := network.New(0)
	process := simulatedNetwork.StartProcess(host)
	listeners := make([]net.Listener, nodeCount)
	for index := range listeners {
		listener, err := process.Listen(net.JoinHostPort(host, strconv.Itoa(7400+index)))
		require.NoError(t, err)
		listeners[index] = listener
	}
	return &testCluster{
		Cluster: clienttest.StartOnListeners(t, listeners, options...),
		dial:    simulatedNetwork.StartProcess("client").Dial,
	}
}

func connectClient(t testing.TB, cluster *testCluster, options ...client.Option) *client.Client {
	defaults := []client.Option{
		client.WithAppendTimeout(longTimeout), client.WithRequestTimeout(longTimeout), client.WithDialer(cluster.dial),
	}
	c, err := client.New(cluster.Addresses(), append(defaults, options...)...)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

// startCluster returns three nodes that hold testLog, and a client that has connected to its leader.
func startCluster(t testing.TB, options ...client.Option) (*testCluster, *client.Client) {
	cluster := startNodes(t, 3)
	cluster.CreateLogs(testLog)
	c := connectClient(t, cluster, options...)
	_, err := c.Read(t.Context(), testLog, client.Position{}, 1)
	require.NoError(t, err)
	// This registers the producer and stores nothing, so that a test's first fault meets an attempt that can be stored.
	refused := newBatch("refused")
	refused.ExpectedOffset = new(uint64(1))
	_, err = c.AppendBatch(t.Context(), testLog, refused)
	require.ErrorIs(t, err, client.ErrConditionFailed)
	return cluster, c
}

func newBatch(value string) client.Batch {
	return client.Batch{Records: []client.Record{{Value: []byte(value)}}}
}

func appendValue(t *testing.T, c *client.Client, value string) uint64 {
	t.Helper()
	result, err := c.AppendBatch(t.Context(), testLog, newBatch(value))
	require.NoError(t, err)
	return result.Offset
}

// injectFaults applies faults to the first attempts, one each, and then repeats the last.
func injectFaults(cluster *testCluster, faults ...clienttest.Fault) {
	cluster.SetInterceptor(func(string, *weirv1.StreamAppend) clienttest.Fault {
		fault := faults[0]
		if len(faults) > 1 {
			faults = faults[1:]
		}
		return fault
	})
}

type appendOutcome struct {
	client.AppendResult
	err error
}

// submitNumbers appends "0", "1" and so on without waiting. The returned function waits for the outcomes.
func submitNumbers(t *testing.T, c *client.Client, count int) func() []appendOutcome {
	outcomes := make([]appendOutcome, count)
	var completed sync.WaitGroup
	completed.Add(count)
	for number := range count {
		c.AppendAsync(t.Context(), testLog, newBatch(strconv.Itoa(number)), func(result client.AppendResult, err error) {
			outcomes[number] = appendOutcome{result, err}
			completed.Done()
		})
	}
	return func() []appendOutcome {
		completed.Wait()
		return outcomes
	}
}

// requireStoredInOrder checks that submitNumbers stored each number once, at the offset equal to it.
func requireStoredInOrder(t *testing.T, cluster *testCluster, outcomes []appendOutcome) {
	t.Helper()
	values := cluster.ListValues(testLog)
	for number, outcome := range outcomes {
		require.NoError(t, outcome.err, "number=%d", number)
		require.EqualValues(t, number, outcome.Offset)
		require.Equal(t, strconv.Itoa(number), values[number])
	}
	require.Len(t, values, len(outcomes))
}
