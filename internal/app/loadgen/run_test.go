package loadgen

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/client/clienttest"
)

const testDeadline = 30 * time.Second

func startCluster(t *testing.T, options ...client.Option) (*clienttest.Cluster, *client.Client) {
	cluster := clienttest.Start(t, 3)
	c, err := client.New(cluster.Addresses(), append(options, client.WithAppendTimeout(testDeadline))...)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return cluster, c
}

func newTestConfig() Config {
	return Config{
		Logs: 1, Rate: 1000, Duration: 100 * time.Millisecond, RecordBytes: 64, Deadline: testDeadline, Verify: true,
	}
}

func TestRunWithEveryFeature(t *testing.T) {
	t.Parallel()
	cluster, c := startCluster(t)
	cluster.CreateLogs("bench-0")
	cluster.SetLeader("bench-0", 1)
	_, err := c.Append(t.Context(), "bench-0", client.Record{Value: []byte("from before the run")})
	require.NoError(t, err)
	config := newTestConfig()
	config.Logs = 5
	config.Zipf = 0.8
	config.Duration = 1500 * time.Millisecond
	config.Keys = 10
	config.IdempotencyKeys = true
	config.TailReaders = 5
	config.ReadRate = 100
	config.GroupByLeader = true
	var events []int64
	config.OnStart = func() { events = append(events, 0) }
	config.OnSecond = func(interval Interval) { events = append(events, interval.Offered) }

	result, err := Run(t.Context(), c, config)
	require.NoError(t, err)
	require.NoError(t, result.CheckCorrectness())
	require.Equal(t, []int64{0, 1000, 500}, events)
	require.Equal(t, []int64{1500, 1500, 150}, []int64{
		result.Acknowledged, result.Tail.Acknowledged, result.Reads.Acknowledged,
	})
	require.Equal(t, &Verification{Checked: 1500}, result.Verify)
	require.EqualValues(t, len(cluster.ListValues("bench-0"))-1, result.Groups["n2"].Offered)
	require.EqualValues(t, 1500, result.Groups["n1"].Offered+result.Groups["n2"].Offered)
}

func TestClosedLoopOverSeparateConnections(t *testing.T) {
	t.Parallel()
	cluster, c := startCluster(t)
	config := newTestConfig()
	config.Logs = 5
	config.Zipf = 0.8
	config.Rate = 0
	config.Publishers = 3
	config.Connections = 7
	config.Duration = 1100 * time.Millisecond
	appenderCount := 0
	config.NewAppender = func() (Appender, error) {
		appenderCount++
		separate, err := client.New(cluster.Addresses(), client.WithAppendTimeout(testDeadline))
		return StreamAppender{separate}, err
	}
	result, err := Run(t.Context(), c, config)
	require.NoError(t, err)
	require.Equal(t, 7, appenderCount)
	require.Len(t, result.Seconds, 2)
	require.Positive(t, result.Offered)
	require.Equal(t, &Verification{Checked: result.Offered}, result.Verify)
}

func TestFiveReplicaShare(t *testing.T) {
	config := Config{Replicas: 3, FiveReplicaShare: 0.2}
	var replicaCounts []int
	for index := range 10 {
		replicaCounts = append(replicaCounts, config.getReplicaCount(index))
	}
	require.Equal(t, []int{3, 3, 3, 3, 5, 3, 3, 3, 3, 5}, replicaCounts)
}

func TestLatencyCountsFromDueTime(t *testing.T) {
	t.Parallel()
	cluster, c := startCluster(t)
	const outage = 400 * time.Millisecond
	config := newTestConfig()
	config.OnStart = func() {
		cluster.SetLeader("bench-0", -1)
		time.AfterFunc(outage, func() { cluster.SetLeader("bench-0", 0) })
	}
	result, err := Run(t.Context(), c, config)
	require.NoError(t, err)
	require.EqualValues(t, 100, result.Acknowledged)
	require.Greater(t, result.P50Ms, float64(outage.Milliseconds())/4)
}

// Each case makes the server misbehave at the tenth append. Without retries, the client hides nothing.
func TestVerificationFindsWrongAnswers(t *testing.T) {
	t.Parallel()
	busy := &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_BUSY}
	for name, test := range map[string]struct {
		misbehave func(*weirv1.StreamAppend) clienttest.Fault
		expected  Verification
	}{
		"busy": {
			func(*weirv1.StreamAppend) clienttest.Fault { return clienttest.Fault{Skip: true, Error: busy} },
			Verification{Checked: 99},
		},
		"stored after busy": {
			func(*weirv1.StreamAppend) clienttest.Fault { return clienttest.Fault{Error: busy} },
			Verification{Checked: 99, Misplaced: 1},
		},
		"lost": {
			func(request *weirv1.StreamAppend) clienttest.Fault {
				request.Records[0].Value = nil
				return clienttest.Fault{}
			},
			Verification{Checked: 100, Lost: 1},
		},
		"altered": {
			func(request *weirv1.StreamAppend) clienttest.Fault {
				request.Records[0].Value[63]++
				return clienttest.Fault{}
			},
			Verification{Checked: 100, Lost: 1, Misplaced: 1},
		},
		"duplicated": {
			func(request *weirv1.StreamAppend) clienttest.Fault {
				request.Records = append(request.Records, request.Records[0])
				return clienttest.Fault{}
			},
			Verification{Checked: 100, Duplicated: 1},
		},
		"wrong offset": {
			func(request *weirv1.StreamAppend) clienttest.Fault {
				request.Records = []*weirv1.Record{{}, request.Records[0]}
				return clienttest.Fault{}
			},
			Verification{Checked: 100, Misplaced: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, c := startCluster(t, client.WithoutRetries(), client.WithSilenceTimeout(testDeadline))
			attemptCount := 0
			cluster.SetInterceptor(func(_ string, request *weirv1.StreamAppend) clienttest.Fault {
				attemptCount++
				if attemptCount == 10 {
					return test.misbehave(request)
				}
				return clienttest.Fault{}
			})
			result, err := Run(t.Context(), c, newTestConfig())
			require.NoError(t, err)
			require.Equal(t, &test.expected, result.Verify)
			require.Equal(t, []int64{100, 100 - test.expected.Checked}, []int64{result.Offered, result.Busy})
			require.Equal(t, name == "busy", result.CheckCorrectness() == nil)
		})
	}
}

func TestVerificationSkipsTrimmedRecords(t *testing.T) {
	t.Parallel()
	cluster, c := startCluster(t)
	config := newTestConfig()
	config.OnSecond = func(Interval) { cluster.Trim("bench-0", 30) }
	result, err := Run(t.Context(), c, config)
	require.NoError(t, err)
	require.Equal(t, &Verification{Checked: 70, Trimmed: 30}, result.Verify)
}

func TestCancellationEndsRun(t *testing.T) {
	t.Parallel()
	_, c := startCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := newTestConfig()
	config.Duration = time.Hour
	config.TailReaders = 1
	config.ReadRate = 10
	config.OnSecond = func(Interval) { cancel() }
	_, err := Run(ctx, c, config)
	require.ErrorIs(t, err, context.Canceled)
}

func TestInvalidConfig(t *testing.T) {
	for expected, change := range map[string]func(*Config){
		"logs=0":         func(c *Config) { c.Logs = 0 },
		"rate=-1":        func(c *Config) { c.Rate = -1 },
		"record bytes=8": func(c *Config) { c.RecordBytes = 8 },
		"zipf=NaN":       func(c *Config) { c.Zipf = math.NaN() },
		"can verify": func(c *Config) {
			c.Rate = 1_000_000
			c.Duration = time.Hour
		},
	} {
		config := newTestConfig()
		change(&config)
		_, err := Run(t.Context(), nil, config)
		require.ErrorContains(t, err, expected)
	}
}

// clienttest refuses ListLogs and answers DescribeLog, as does a node without the catalog's leader.
func TestLogsAreGroupedByNodesWithoutAListing(t *testing.T) {
	t.Parallel()
	_, c := startCluster(t)
	config := newTestConfig()
	config.GroupByNodes = []string{"n2"}
	result, err := Run(t.Context(), c, config)
	require.NoError(t, err)
	require.EqualValues(t, 100, result.Groups[groupUnaffected].Offered)
}
