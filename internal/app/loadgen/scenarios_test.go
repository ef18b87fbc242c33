package loadgen

// These tests run in virtual time, on logs in memory.

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

// memoryTarget is a Target whose appenders acknowledge after latency.
type memoryTarget struct {
	latency time.Duration
	// alter, if set, changes each record that is read.
	alter func(*client.StoredRecord)

	mutex     sync.Mutex
	logs      map[string][]client.StoredRecord
	appenders []*memoryAppender
	// readCounts has the number of records read from each log.
	readCounts map[string]int
}

type memoryAppender struct {
	target      *memoryTarget
	appendCount int
	isClosed    bool
}

func newMemoryTarget() (*memoryTarget, Config) {
	target := &memoryTarget{logs: map[string][]client.StoredRecord{}, readCounts: map[string]int{}}
	config := newTestConfig()
	config.Target = target
	config.NewAppender = func() (Appender, error) {
		target.mutex.Lock()
		defer target.mutex.Unlock()
		appender := &memoryAppender{target: target}
		target.appenders = append(target.appenders, appender)
		return appender, nil
	}
	return target, config
}

func (*memoryTarget) CreateLogs(context.Context, []string, int, *weirv1.LogSettings) error {
	return nil
}

func (t *memoryTarget) FetchEndOffset(_ context.Context, log string) (uint64, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return uint64(len(t.logs[log])), nil
}

func (t *memoryTarget) ReadPage(_ context.Context, log string, offset uint64) (client.Page, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	page := client.Page{Records: slices.Clone(t.logs[log][offset:]), EndOffset: uint64(len(t.logs[log]))}
	t.readCounts[log] += len(page.Records)
	for index := 0; t.alter != nil && index < len(page.Records); index++ {
		t.alter(&page.Records[index])
	}
	return page, nil
}

func (*memoryAppender) Connect(context.Context, string) error { return nil }

func (a *memoryAppender) AppendAsync(
	_ context.Context, log string, batch client.Batch, callback func(client.AppendResult, error),
) {
	a.target.mutex.Lock()
	defer a.target.mutex.Unlock()
	a.appendCount++
	offset := uint64(len(a.target.logs[log]))
	record := client.Record{Value: bytes.Clone(batch.Records[0].Value)}
	a.target.logs[log] = append(a.target.logs[log], client.StoredRecord{Record: record, Offset: offset})
	time.AfterFunc(a.target.latency, func() { callback(client.AppendResult{Offset: offset}, nil) })
}

func (a *memoryAppender) Close() error {
	a.isClosed = true
	return nil
}

// runShards runs the first runningCount of three generators, and merges their results.
func runShards(ctx context.Context, config Config, runningCount int) (*Result, error) {
	config.Logs = 9
	config.Histograms = true
	config.StartTime = time.Now().Add(time.Second)
	results := make([]*Result, runningCount)
	var runs errgroup.Group
	for index := range results {
		shardConfig := config
		shardConfig.Shard = Shard{Index: index, Count: 3}
		runs.Go(func() (err error) {
			results[index], err = Run(ctx, nil, shardConfig)
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return nil, err
	}
	return MergeResults(results...)
}

func TestShardsReadEachRecordOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, config := newMemoryTarget()
		// The first log gets nearly all appends, so its outcomes take several messages.
		config.Zipf = 5
		config.Steps = []Step{{Rate: 20_000, Duration: time.Second}}
		result, err := runShards(t.Context(), config, 3)
		require.NoError(t, err)
		require.Equal(t, &Verification{Checked: 60_000}, result.Verify)
		require.Greater(t, len(target.logs["bench-0"]), 3*outcomesPerMessage)
		require.Equal(t, len(target.logs["bench-0"]), target.readCounts["bench-0"])
		require.Equal(t, 60_000, result.Steps[0].Rate)
		require.EqualValues(t, 60_000, result.Steps[0].SendLag.Offered)
	})
}

func TestShardsFindWrongAnswersToOtherGenerators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, config := newMemoryTarget()
		target.alter = func(record *client.StoredRecord) {
			if _, number := parseIdentity(record.Value); number < 10 {
				record.Value = nil
			}
		}
		result, err := runShards(t.Context(), config, 3)
		require.NoError(t, err)
		require.Equal(t, &Verification{Checked: 300, Lost: 30}, result.Verify)
	})
}

func TestShardsFailWithoutAllOutcomes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, config := newMemoryTarget()
		_, err := runShards(t.Context(), config, 2)
		require.ErrorContains(t, err, "the outcomes of 2 of 3 generators")
	})
}

func TestStepsEndAtStopLatency(t *testing.T) {
	for stopLatency, expectedCount := range map[time.Duration]int64{20 * time.Millisecond: 300, 5 * time.Millisecond: 0} {
		synctest.Test(t, func(t *testing.T) {
			target, config := newMemoryTarget()
			target.latency = 10 * time.Millisecond
			config.Steps = []Step{{100, 2 * time.Second}, {70, time.Second}, {300, time.Second}}
			config.StopLatency = stopLatency
			result, err := Run(t.Context(), nil, config)
			require.NoError(t, err)
			require.Equal(t, []int64{200, expectedCount}, []int64{result.Steps[0].Offered, result.Steps[2].Offered})
			require.InDelta(t, 10, result.Steps[0].P99Ms, 0.1)
			require.Equal(t, &Verification{Checked: result.Offered}, result.Verify)
		})
	}
}

func TestRestartReplacesAllAppenders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, config := newMemoryTarget()
		config.Logs = 4
		config.SharesLogs = true
		config.RestartAfter = 29_500 * time.Microsecond
		result, err := Run(t.Context(), nil, config)
		require.NoError(t, err)
		require.Equal(t, &Verification{Checked: 100}, result.Verify)
		require.Equal(t, []*memoryAppender{
			{target: target, appendCount: config.Logs + 30, isClosed: true},
			{target: target, appendCount: 70, isClosed: true},
		}, target.appenders)
	})
}

func TestMixedSizesOnAMovingHotSpot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, config := newMemoryTarget()
		config.Logs = 10
		config.Zipf = 50
		config.Duration = 3 * time.Second
		config.HotSpotInterval = time.Second
		config.MaxRecordBytes = 4096
		result, err := Run(t.Context(), nil, config)
		require.NoError(t, err)
		require.Equal(t, &Verification{Checked: 3000}, result.Verify)
		var sizes []int
		for _, log := range []string{"bench-0", "bench-6", "bench-2"} {
			require.Len(t, target.logs[log], 1000)
			for _, record := range target.logs[log] {
				sizes = append(sizes, len(record.Value))
			}
		}
		slices.Sort(sizes)
		require.InEpsilonSlice(t, []int{64, 512, 4096}, []int{sizes[0], sizes[1500], sizes[2999]}, 0.4)
	})
}
