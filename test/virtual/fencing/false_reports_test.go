package fencing

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestRedundancyMetricsCountALogWithOneVoterLeft(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		survivor := f.Nodes[0]
		killNodes(f.ListOthers(survivor)...)
		time.Sleep(healTime)
		f.recoverLogs(survivor, catalogLog, testLog)
		f.appendValues(survivor, testLog, "later")
		require.Positive(t, f.fetchStatus().NoSpareLogCount)
		for _, metric := range []string{"weir_logs_without_spare", "weir_logs_with_one_history_copy"} {
			sample := f.fetchMetricSample(survivor, metric)
			knownbug.ExpectFailure(t, "runbooks-4", func(t require.TestingT) { require.NotEqual(t, metric+" 0", sample) })
		}
	})
}

func TestSpareMetricCountsIdleLogsWhoseFollowerHasAFullDisk(t *testing.T) {
	t.Parallel()
	const metric = "weir_logs_without_spare"
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		for index := range 12 {
			f.createLog(f.Nodes[0], fmt.Sprint("idle-", index), 3)
		}
		sumMetric := func() (sum int) {
			for _, node := range f.Nodes {
				value, err := strconv.Atoi(strings.TrimPrefix(f.fetchMetricSample(node, metric), metric+" "))
				require.NoError(t, err)
				sum += value
			}
			return sum
		}
		time.Sleep(time.Minute)
		require.Zero(t, sumMetric())
		f.Nodes[2].Disk.SetFull(true)
		time.Sleep(healTime)
		sum, logCount := sumMetric(), int(f.fetchStatus().NoSpareLogCount)
		require.Positive(t, logCount)
		knownbug.ExpectFailure(t, "runbooks-5", func(t require.TestingT) { require.GreaterOrEqual(t, sum, logCount) })
	})
}

func TestStatusReportsNoLostRecordsOfALogThatHasOnlyMoved(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		former := f.createUnreplicatedLog()
		holder := f.ListOthers(former)[0]
		backups := f.backUpNodes(backupSet{}, former)
		_, err := f.Admin().MoveReplica(t.Context(), &weirv1.MoveReplicaRequest{Log: unreplicatedLog, FromNode: former.Name, ToNode: holder.Name})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Equal(t, []string{holder.Name}, virtual.ListNames(f.FindReplicas(unreplicatedLog)...))
		holder.Stop()
		f.restoreNodes(backups, former)
		time.Sleep(time.Minute)
		holder.Start()
		time.Sleep(time.Minute)
		f.requireValues(unreplicatedLog, "only")
		problems := fmt.Sprint(f.fetchStatus().Problems)
		knownbug.ExpectFailure(t, "confirm-12", func(t require.TestingT) { require.NotContains(t, problems, "in no log") })
	})
}

// Without a free inode, only the creation of a file fails, and the free bytes stay high.
func TestStatusNamesADiskWithoutFreeInodes(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		for _, node := range f.Nodes {
			existingPaths := node.Disk.ListFiles("/")
			node.Disk.Files().SetHook(func(operation vfs.Operation, path string) error {
				if operation == vfs.OpCreate && !slices.Contains(existingPaths, path) {
					return vfs.ErrNoSpace
				}
				return nil
			})
		}
		f.createLog(f.Nodes[0], "orders", 3)
		time.Sleep(healTime)
		require.Error(t, f.tryAppend(f.Nodes[0], "orders", "first"))
		problems := fmt.Sprint(f.fetchStatus().Problems)
		knownbug.ExpectFailure(t, "inodes-exhausted", func(t require.TestingT) { require.Regexp(t, "disk-space|inode", problems) })
	})
}

// The verification waits for the voter of another log, and meanwhile retention passes the end that it has recorded.
func TestVerificationPassesAHealthyLogThatIsTrimmedMeanwhile(t *testing.T) {
	t.Parallel()
	options := virtual.Options{NodeCount: 4, Configure: func(settings *config.Node) { settings.SegmentBytes = 64 * config.KiB }}
	runFixtureWithSettings(t, options, &weirv1.LogSettings{RetentionBytes: 64 << 10, IdempotencyWindowMs: 1000}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		absent := f.ListOthers(replicas...)[0]
		require.Equal(t, absent.Name, f.createUnreplicatedLog().Name)
		absent.Stop()
		ctx, cancel := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		writer.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, _ = f.Client.Append(ctx, testLog, client.Record{Value: make([]byte, 32<<10)}) // The trim is asserted below.
			}
		})
		time.Sleep(healTime)
		request := &weirv1.VerifyRequest{Logs: []string{testLog, unreplicatedLog}}
		response, err := replicas[0].Admin.Verify(f.newContext(5*time.Minute), request)
		cancel()
		writer.Wait()
		require.NoError(t, err)
		require.Positive(t, f.describeLog(testLog).FirstOffset)
		failures := slices.DeleteFunc(response.Failures, func(failure *weirv1.VerifyFailure) bool { return failure.Log != testLog })
		knownbug.ExpectFailure(t, "record-2", func(t require.TestingT) { require.Empty(t, failures) })
	})
}

// The status page shows these rows of the usage.
func TestFirstConsumersIncludeTheOneWithTheHighestTotalLag(t *testing.T) {
	t.Parallel()
	const rowCount = 10
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		node := f.Nodes[0]
		setCursor := func(log, name string) {
			_, err := node.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: log, Name: name})
			require.NoError(t, err)
		}
		f.appendValues(node, testLog, "second")
		for index := range rowCount {
			setCursor(testLog, fmt.Sprint("other-", index))
			log := fmt.Sprint("orders-", index)
			f.createLog(node, log, 1)
			f.appendValues(node, log, "first")
			setCursor(log, "billing")
		}
		usage, err := node.Admin.GetUsage(t.Context(), &weirv1.GetUsageRequest{Limit: rowCount})
		require.NoError(t, err)
		require.EqualValues(t, 3*rowCount, usage.LagRecords)
		knownbug.ExpectFailure(t, "page-1", func(t require.TestingT) { require.Contains(t, fmt.Sprint(usage.Consumers), "billing") })
	})
}

func TestProblemOfASlowNodeNamesItsLoadedLog(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		for index := range 12 {
			f.createLog(f.Nodes[0], fmt.Sprint("idle-", index), 3)
		}
		load := loadgen.Config{Logs: 1, Rate: 20, RecordBytes: 100, Duration: 20 * time.Second}
		waitForResult := f.StartLoad(load)
		f.FindReplicas(load.FormatLogName(0))[2].Disk.SetSpeed(disk.Speed{SyncLatency: 300 * time.Millisecond})
		time.Sleep(15 * time.Second)
		problems := f.fetchStatus().Problems
		waitForResult()
		index := slices.IndexFunc(problems, func(problem *weirv1.Problem) bool { return problem.Cause == "fsync" })
		require.NotEqual(t, -1, index, "problems=%v", problems)
		knownbug.ExpectFailure(t, "page-2", func(t require.TestingT) { require.Contains(t, problems[index].Logs, load.FormatLogName(0)) })
	})
}

func TestConsumerLagOmitsRecordsThatRetentionHasRemoved(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		node := f.Nodes[0]
		_, err := node.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: testLog, Name: "billing"})
		require.NoError(t, err)
		f.setRetention(node, time.Second)
		time.Sleep(3 * time.Minute)
		require.EqualValues(t, 1, f.describeLog(testLog).FirstOffset)
		usage, err := node.Admin.GetUsage(t.Context(), &weirv1.GetUsageRequest{Limit: 1})
		require.NoError(t, err)
		require.Len(t, usage.Consumers, 1)
		knownbug.ExpectFailure(t, "page-5", func(t require.TestingT) { require.Zero(t, usage.Consumers[0].LagRecords) })
	})
}

func TestLagMetricNamesEveryConsumerOfALog(t *testing.T) {
	t.Parallel()
	const consumerCount = 51
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		leader := f.FindLeader(testLog)
		for index := range consumerCount {
			_, err := leader.Logs.SetCursor(t.Context(), &weirv1.SetCursorRequest{Log: testLog, Name: fmt.Sprint("consumer-", index)})
			require.NoError(t, err)
		}
		const unnamedLag = `weir_consumer_lag_records{consumer=""}`
		sample := f.fetchMetricSample(leader, regexp.QuoteMeta(unnamedLag))
		knownbug.ExpectFailure(t, "lag-metrics", func(t require.TestingT) { require.Equal(t, unnamedLag+" 0", sample) })
	})
}
