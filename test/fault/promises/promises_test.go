package promises

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/fault"
	"github.com/saltmarsh/weir/test/fault/history"
	"github.com/saltmarsh/weir/test/machine"
)

var (
	isFullSize    = flag.Bool("full", false, "run for minutes against SeaweedFS, which needs weed in PATH, and enforce the promised times")
	seed          = flag.Uint64("seed", 0, "seed of the nodes' faults")
	faultDuration = flag.Duration("duration", 0, "duration of the faults before the restore (default with -full: 5m); a third of it follows")
	loadFactor    = flag.Float64("load", 1, "with -full, a factor for the rate of all calls")
	keepsHistory  = flag.Bool("keep-history", false, "give the nodes the default --local-history-bytes in place of 0")
	basePort      = flag.Int("base-port", 0, "first of 56 ports (default: free ones, and 24900 on for SeaweedFS)")
	keptDirectory = flag.String("keep", "", "directory that keeps the nodes' data and diagnostic logs")
	plantedDefect = flag.String("plant", "", "with -full, a defect that the check must report: lost-range or forgotten-key")
)

func TestMain(m *testing.M) { os.Exit(machine.RunExclusive(m.Run)) }

func TestPromises(t *testing.T) {
	machine.SkipLongTest(t)
	binary, err := devcluster.BuildBinary(t.Context(), t.TempDir(), listBuildFlags(t)...)
	require.NoError(t, err)
	s := &scenario{t: t, store: startStore(t)}
	failures := fault.Execute(t.Context(), fault.Scenario{Execute: s.execute}, fault.Options{
		Binary: binary, Directories: []string{cmp.Or(*keptDirectory, t.TempDir())}, KeepData: *keptDirectory != "",
		IsFullSize: *isFullSize, Duration: *faultDuration, Seed: *seed, Logf: t.Logf,
	})
	if *plantedDefect != "" {
		require.Contains(t, strings.Join(failures, "\n"), expectedReports[*plantedDefect])
		return
	}
	require.Empty(t, failures)
	t.Run("PlantedInTheTranscript", func(t *testing.T) { checkAlteredTranscripts(t, s.transcript) })
}

// scenario is the sequence of one run.
type scenario struct {
	*workload
	t     *testing.T
	store *store
	// singleFaultTimes has the onsets of the faults through which every log keeps a healthy majority.
	singleFaultTimes []time.Duration
}

func (s *scenario) execute(r *fault.Run) {
	s.startCluster(r, 0)
	s.workload = &workload{
		transcript: &transcript{logs: createLogs(r), originMillis: time.Now().UnixMilli()}, clients: newClients(r, r.AdminToken),
		loadFactor: fault.Select(r, 0.5, *loadFactor), samples: map[*logSpec][]observation{},
	}
	s.start()
	r.AddCleanup(s.stop)
	validToken := createToken(r, "valid", 0)
	invalidTokens := checkTokens(r)
	duration := r.SelectDuration(10*time.Second, 5*time.Minute)
	s.injectFaults(r.Seed, duration)
	s.loseTwoNodes()
	s.stop()
	if *plantedDefect == "lost-range" {
		s.removeEvictedRange()
	}
	s.checkTranscript(history.Period{})
	if *plantedDefect != "" {
		r.Logs = nil
		return
	}

	s.loseAndRestoreCluster()
	users := newClients(r, validToken)
	r.WaitUntil(fault.CallTimeout, "a restored token appends", func() error { return users.appendToTokenLog(r.Context(), viaGo) })
	for _, token := range invalidTokens {
		checkTokenEnd(r, "a restore revives no token", token, func() {})
	}
	s.start()
	s.injectFaults(r.Seed+1<<32, duration/3)
	s.stop()
	s.checkTranscript(history.Period{StartTime: s.restore.endTime})
	r.Logs = nil // The run's own history is empty.
}

// startCluster starts the source for clusterIndex 0, and the target of the restore for 1.
func (s *scenario) startCluster(r *fault.Run, clusterIndex int) {
	settings := fault.Settings{
		NodeCount: fault.RandomNodeCount, Zones: []string{"a", "b", "c"}, Secure: true, Kafka: true,
		BacklogLimitBytes: 2 * fault.MiB, BacklogLimitEntries: 1000, MemoryLimitBytes: 512 * fault.MiB,
		Arguments: append(s.store.listNodeArguments(), "--segment-bytes=64KiB", "--lend-after=3s", "--repair-after=20s"),
	}
	if !*keepsHistory {
		settings.Arguments = append(settings.Arguments, "--local-history-bytes=0")
	}
	if *basePort != 0 {
		settings.BasePort = *basePort + storePortCount + clusterIndex*4*fault.RandomNodeCount
	}
	r.StartCluster(settings)
}

// createLogs returns the partitions of groupTopic first.
func createLogs(r *fault.Run) (logs []*logSpec) {
	const partitionCount = 3
	topic := &weirv1.CreateLogsRequest{PartitionCount: partitionCount}
	for partition := range int32(partitionCount) {
		logs = append(logs, &logSpec{name: fmt.Sprint(groupTopic, "-", partition), topic: groupTopic, partition: partition})
		topic.Names = append(topic.Names, logs[partition].name)
	}
	r.CreateNamedLogs(topic)
	for _, log := range []*logSpec{
		{name: "five"},
		{name: "protected", settings: &weirv1.LogSettings{Protected: true}},
		{name: "conditional", isConditional: true},
		{name: "sized", settings: &weirv1.LogSettings{RetentionBytes: fault.Select[uint64](r, 128, 512) * fault.KiB}},
		{name: "aged", settings: &weirv1.LogSettings{RetentionMs: fault.Select[uint64](r, 5_000, 30_000)}},
		{name: "undeleted", isUndeleted: true},
		{name: "recreated", isRecreated: true},
	} {
		log.topic = log.name
		logs = append(logs, log)
		request := &weirv1.CreateLogsRequest{Names: []string{log.name}, Settings: log.settings}
		if log.name == "five" {
			request.ReplicaCount = 5
		}
		r.CreateNamedLogs(request)
	}
	r.CreateNamedLogs(&weirv1.CreateLogsRequest{Names: []string{tokenLog}})
	for index, log := range logs {
		log.index = uint32(index)
	}
	return logs
}

func (s *scenario) injectFaults(seed uint64, duration time.Duration) {
	r := s.run
	r.WaitUntilHealthy(fault.HealthTimeout)
	stopOperator := s.startOperator(s.store.proxy)
	s.singleFaultTimes = append(s.singleFaultTimes, r.InjectRandomFaults(seed, duration)...)
	stopOperator()
	r.Sleep(fault.Select(r, time.Second, resumeLimit))
	r.WaitUntilHealthy(fault.HealthTimeout)
}

// loseTwoNodes kills a node, and one of another zone once every log has a spare again.
func (s *scenario) loseTwoNodes() {
	r := s.run
	first := r.Cluster.Nodes[r.Seed%fault.RandomNodeCount]
	second := r.Cluster.Nodes[(r.Seed+1)%fault.RandomNodeCount]
	lossTime := r.Now()
	r.Kill(first)
	r.WaitUntil(fault.HealthTimeout, "every log has a spare", func() error {
		status, err := fault.Call(r, r.Client.Admin().GetStatus, &weirv1.GetStatusRequest{})
		if err == nil && status.NoSpareLogCount+status.UnavailableLogCount > 0 {
			err = fmt.Errorf("problems=%v", status.Problems)
		}
		return err
	})
	spareTime := r.Now()
	r.ExpectAtFullSize(spareTime-lossTime <= 30*time.Second, "every log has a spare within 30 s", "%v", spareTime-lossTime)
	r.Kill(second)
	s.singleFaultTimes = append(s.singleFaultTimes, lossTime, spareTime)
	r.Sleep(fault.Select(r, 2*time.Second, 2*resumeLimit))
	r.Restart(first, second)
	r.WaitUntilHealthy(fault.HealthTimeout)
}

func (s *scenario) describeLog(log *logSpec) *weirv1.DescribeLogResponse {
	description, err := fault.Call(s.run, s.run.Client.Admin().DescribeLog, &weirv1.DescribeLogRequest{Name: log.name})
	s.run.CheckError(err, "describe "+log.name)
	return description
}

// checkTranscript reads all logs, and checks all calls so far. The workload must have stopped.
func (s *scenario) checkTranscript(period history.Period) {
	r := s.run
	s.readAllRecords()
	c := checkCalls(s.logs, s.calls)
	verdict := s.history.Check(c.listContents(period))
	for _, checked := range []history.Verdict{verdict, c.Verdict} {
		r.Require(len(checked.Counts) == 0, "the transcript keeps the promises", "%v\n%s", checked.Counts, strings.Join(checked.Examples, "\n"))
	}
	r.Note("checked for order and durability", "%d acknowledged records, %d reads", verdict.AcknowledgedCount, verdict.ReadCount)
	for _, name := range slices.Sorted(maps.Keys(c.checkedCounts)) {
		r.Note("checked "+name, "%v", c.checkedCounts[name])
	}
	s.checkResumeTimes()
	if s.restore != nil {
		loss, recordCount := c.measureRestoreLoss()
		r.ExpectAtFullSize(loss <= 10*time.Second, "a lost cluster loses at most 10 s", "%v, %d records", loss, recordCount)
	}
	if evictedCount := s.countEvictedOffsets(s.logs[0]); !*keepsHistory {
		r.ExpectAtFullSize(evictedCount > 0, "every replica has evicted records", "%d offsets of %s", evictedCount, s.logs[0].name)
	}
	if *plantedDefect != "" {
		return
	}
	if s.restore == nil {
		s.checkRestoreToTime(c)
	}
	r.WaitUntilRepaired(fault.HealthTimeout)
	r.WaitUntil(fault.HealthTimeout, "weir backup verify succeeds", func() error {
		if output, err := r.RunCommand("backup", "verify"); err != nil {
			r.Note("weir backup verify", "%s", output)
			r.Sleep(5 * time.Second)
			return err
		}
		return nil
	})
}

// countEvictedOffsets returns the lowest count among the replicas of log.
func (s *scenario) countEvictedOffsets(log *logSpec) (evictedCount uint64) {
	evictedCount = math.MaxUint64
	for _, replica := range s.describeLog(log).Replicas {
		evictedCount = min(evictedCount, replica.EvictedOffsetCount)
	}
	return evictedCount
}

const resumeLimit = 5 * time.Second

// checkResumeTimes checks that each log that is never deleted acknowledges a new append soon after each single fault.
func (s *scenario) checkResumeTimes() {
	var slowest time.Duration
	var slowestCall call
	for _, onsetTime := range s.singleFaultTimes {
		resumed := map[*logSpec]bool{}
		for _, attempt := range s.appends {
			if attempt.failure != nil || attempt.startTime < onsetTime || resumed[attempt.log] || attempt.log.isUndeleted || attempt.log.isRecreated {
				continue
			}
			resumed[attempt.log] = true
			if attempt.endTime-onsetTime > slowest {
				slowest = attempt.endTime - onsetTime
				slowestCall = attempt.call
			}
		}
	}
	s.run.ExpectAtFullSize(slowest <= resumeLimit, "appends resume within 5 s (P5)", "%v after the worst of %d faults: %s",
		slowest, len(s.singleFaultTimes), slowestCall.describe())
}
