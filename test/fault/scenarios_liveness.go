package fault

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/fault/history"
)

func init() {
	Register("pause-cancels-catch-up", "a paused follower may apply 1.5 times the append rate", runPauseCancelsCatchUp)
	Register("slow-volume", "200 ms on each fsync of one node, then of all, under a memory limit", runSlowVolume)
	Register("mass-wake-up", "appends to all idle logs at once during a snapshot", runMassWakeUp)
	Register("hung-disk", "the leader's fsync never returns", runHungDisk)
	Register("hung-and-isolated", "reads from a deposed leader whose disk hangs, then from one that was stopped",
		runHungAndIsolated)
	Register("one-way-partition", "inbound traffic is dropped, then a single link", runOneWayPartition)
	Register("full-window-at-failover",
		"the leader dies with a large uncommitted suffix and a follower's node budget full", runFullWindowAtFailover)
}

// hungFsyncDelay outlasts any run.
const hungFsyncDelay = 24 * time.Hour

func runPauseCancelsCatchUp(r *Run) {
	r.StartCluster(Settings{BacklogLimitBytes: r.getBacklogLimit()})
	log := r.CreateLogs(1, 3)[0]
	load := r.StartMainLoad(r.Logs)
	a, _, c := r.FindRoles(log)
	countElections := r.TrackCounter(MetricElections)
	loadBytes := load.Rate * RecordBytes
	var appliedOffset uint64
	checkFollower := func() {
		status, err := Call(r, r.GetAdminService(a).GetNodeStatus, &weirv1.GetNodeStatusRequest{OmitReplicas: true})
		r.CheckError(err, "fetch the leader's status")
		replica := r.FetchReplica(c, log)
		if slices.Contains(status.Status.SuspectedNodes, c.Name) || replica.GetAppliedOffset() < appliedOffset {
			r.Fatalf("I4, I7: suspectedNodes=%v, previous appliedOffset=%d, replica=%v",
				status.Status.SuspectedNodes, appliedOffset, replica)
		}
		appliedOffset = replica.GetAppliedOffset()
	}
	// With slow apply alone, the follower would import frames instead of pausing.
	r.SetFaults(&Faults{ApplyBytesPerSecond: new(uint64(loadBytes / 10)), DiskBytesPerSecond: new(uint64(loadBytes / 5))}, c)
	r.WaitUntil(2*CallTimeout, c.Name+" pauses", func() error {
		checkFollower()
		if r.FetchCounter(MetricPauses, c) == 0 {
			return fmt.Errorf("%s is 0", MetricPauses)
		}
		return nil
	})
	r.SetFaults(&Faults{ApplyBytesPerSecond: new(uint64(loadBytes * 3 / 2)), DiskBytesPerSecond: new(uint64(0))}, c)
	r.Require(true, "the follower converges", "in %.1f s", r.WaitUntilCaughtUp(r.getRecoveryTimeout(), c).Seconds())
	countPauses := r.TrackCounter(MetricPauses, c)
	for endTime := r.Now() + r.SelectDuration(3*time.Second, time.Minute); r.Now() < endTime; r.Sleep(100 * time.Millisecond) {
		checkFollower()
	}
	r.StopLoads()
	pauseCount := countPauses()
	r.Target(pauseCount == 0, "it does not pause again", "%d pauses", pauseCount)
	r.ExpectNoMiss(load, Window{})
	r.RequireNoElection(countElections)
}

func runSlowVolume(r *Run) {
	r.StartCluster(Settings{
		BacklogLimitBytes: r.getBacklogLimit(), MemoryLimitBytes: Select[int64](r, 256*MiB, 512*MiB),
	})
	logs := r.CreateLogs(r.getMainLogCount(), 3)
	load := r.StartMainLoad(logs)
	countElections := r.TrackCounter(MetricElections)
	duration := r.SelectDuration(4*time.Second, 5*time.Minute)
	r.SetFaults(NewFsyncDelay(fsyncStall), r.FindLeader(logs[0]))
	r.Sleep(duration)
	allSlowTime := r.Now()
	measureTermGrowth := r.TrackTerms()
	r.SetFaults(NewFsyncDelay(fsyncStall), r.Cluster.Nodes...)
	r.Sleep(duration)
	termGrowth := measureTermGrowth()
	r.StopLoads()
	r.ClearFaults(r.Cluster.Nodes...)
	r.ExpectNoMiss(load, Window{To: allSlowTime - time.Second})
	allSlow := Summarize(Window{From: allSlowTime}, load)
	r.Require(allSlow.Acknowledged > 0 && allSlow.Refused == 0, "all slow: appends commit or fail explicitly (P3)",
		"%s; %s", allSlow.FormatOutcomes(), allSlow.FormatLatency())
	r.Require(termGrowth <= 2, "all slow: leaders do not flap", "at most %d leader changes of one log", termGrowth)
	r.RequireNoElection(countElections)
}

func runMassWakeUp(r *Run) {
	r.StartCluster(Settings{BacklogLimitBytes: r.getBacklogLimit()})
	largeLog := r.CreateLogs(1, 3)[0]
	logs := r.CreateLogs(Select(r, 500, 2000), 3)
	_, _, c := r.FindRoles(largeLog)
	r.Kill(c)
	r.fillLog(largeLog, Select[int64](r, 24*MiB, 4*GiB))
	// Without a limit, a test's small transfer would end before the first append.
	r.RestartWithFaults(c, NewDiskLimit(Select(r, 8*MiB, 0)))
	r.WaitUntil(2*CallTimeout, c.Name+" fetches the history", func() error {
		if replica := r.FetchReplica(c, largeLog); !replica.GetLacksHistory() {
			return fmt.Errorf("replica=%v", replica)
		}
		return nil
	})
	countElections := r.TrackCounter(MetricElections)
	load := r.NewLoad(LoadOptions{Logs: logs})
	for range 3 {
		dueTime := r.Now()
		for _, log := range logs {
			load.SubmitAppend(log, dueTime)
		}
		r.Note("burst of appends", "%d logs; the transfer has %s left",
			len(logs), formatMiB(int64(r.FetchReplica(c, largeLog).GetMissingHistoryBytes())))
		r.Sleep(time.Second)
	}
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), c)
	r.StopLoads()
	r.RequireNoElection(countElections)
	r.ExpectNoMiss(load, Window{})
	r.Note("latency", "%s", Summarize(Window{}, load).FormatLatency())
	r.ClearFaults(c)
}

func runHungDisk(r *Run) {
	r.StartCluster(Settings{BacklogLimitBytes: r.getBacklogLimit()})
	logs := r.CreateLogs(r.getMainLogCount(), 3)
	load := r.StartMainLoad(logs)
	a := r.FindLeader(logs[0])
	ledLogs := r.ListLedLogs(a)
	r.SetFaults(NewFsyncDelay(hungFsyncDelay), a)
	failureTime := r.Now()
	r.Sleep(r.SelectDuration(resumeLimit, time.Minute))
	ledCount := len(r.ListLedLogs(a))
	r.StopLoads()
	r.Require(ledCount == 0, "leadership moves", "%s leads %d logs", a.Name, ledCount)
	r.RequireResume(load, failureTime)
	r.ExpectNoMiss(load, Window{})
	r.Note("latency", "%s", Summarize(Window{From: failureTime}, load).FormatLatency())
	r.Note("the logs that the node led", "%s", Summarize(Window{From: failureTime, Logs: ledLogs}, load).FormatLatency())
	r.CutPower(a)
	r.Restart(a)
}

// startDirectReads sends overlapping reads of log to node, past the client's routing, and records those that
// succeed. The returned function ends them and reports their number.
func startDirectReads(r *Run, node *Node, log *Log) (stop func()) {
	service := r.GetLogService(node)
	var calls errgroup.Group
	var isStopped atomic.Bool
	var callCount, successCount atomic.Int64
	read := func() error {
		ctx, cancel := context.WithTimeout(r.ctx, Deadline)
		defer cancel()
		startTime := r.Now()
		response, err := service.Read(ctx, &weirv1.ReadRequest{Log: log.Name, Limit: 1})
		callCount.Add(1)
		if err == nil {
			successCount.Add(1)
			r.History.AddRead(history.Read{
				Log: log.Index, StartTime: startTime, EndTime: r.Now(), EndOffset: response.EndOffset,
			})
		}
		return nil
	}
	calls.Go(func() error {
		for ; !isStopped.Load() && r.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			calls.Go(read)
		}
		return nil
	})
	return func() {
		isStopped.Store(true)
		_ = calls.Wait() // No call returns an error.
		r.Note("reads sent to "+node.Name, "%d, of which %d succeeded and are checked for staleness",
			callCount.Load(), successCount.Load())
	}
}

func runHungAndIsolated(r *Run) {
	r.StartCluster(Settings{})
	log := r.CreateLogs(1, 3)[0]
	load := r.StartMainLoad(r.Logs)
	a, b, c := r.FindRoles(log)
	stopReads := startDirectReads(r, a, log)
	r.SetFaults(&Faults{
		FsyncDelayNanos: new(int64(hungFsyncDelay)), DropFrom: ListNames(b, c), DropTo: ListNames(b, c),
	}, a)
	isolationTime := r.Now()
	r.FindLeader(log, b, c)
	load.WaitForAcknowledgements(2 * load.Rate)
	stopReads()
	r.Kill(a)
	r.Restart(a)
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), a)

	// A leader that was stopped finds reads in its socket before it learns that it was deposed.
	a, b, c = r.FindRoles(log)
	stopReads = startDirectReads(r, a, log)
	r.Isolate(a)
	r.Suspend(a)
	suspensionTime := r.Now()
	r.FindLeader(log, b, c)
	load.WaitForAcknowledgements(load.Rate)
	r.Resume(a)
	r.Sleep(time.Second)
	stopReads()
	r.ClearFaults(a)
	r.StopLoads()
	r.RequireResume(load, isolationTime)
	r.RequireResume(load, suspensionTime)
	r.ExpectNoMiss(load, Window{})
}

func runOneWayPartition(r *Run) {
	r.StartCluster(Settings{})
	log := r.CreateLogs(1, 3)[0]
	load := r.StartMainLoad(r.Logs)
	var onsetTimes []time.Duration
	for _, partition := range []struct {
		name string
		// maxTermGrowth allows one election and one split vote where the leader has to change.
		maxTermGrowth uint64
		inject        func(a, b, c *Node)
	}{
		{"to C", 0, func(a, b, c *Node) { r.SetFaults(&Faults{DropFrom: ListNames(a, b)}, c) }},
		{"to A", 2, func(a, b, c *Node) { r.SetFaults(&Faults{DropFrom: ListNames(b, c)}, a) }},
		{"from A to B", 0, func(a, b, _ *Node) { r.SetFaults(&Faults{DropTo: ListNames(b)}, a) }},
	} {
		measureTermGrowth := r.TrackTerms()
		partition.inject(r.FindRoles(log))
		onsetTimes = append(onsetTimes, r.Now())
		r.Sleep(r.SelectDuration(resumeLimit, 30*time.Second))
		termGrowth := measureTermGrowth()
		r.Require(termGrowth <= partition.maxTermGrowth, "no repeated elections without traffic "+partition.name,
			"the term grew by %d", termGrowth)
		r.ClearFaults(r.Cluster.Nodes...)
		r.WaitUntilCaughtUp(r.getRecoveryTimeout(), r.Cluster.Nodes...)
	}
	r.StopLoads()
	for _, onsetTime := range onsetTimes {
		r.RequireResume(load, onsetTime)
	}
	r.ExpectNoMiss(load, Window{})
}

func runFullWindowAtFailover(r *Run) {
	// The node's entry budget follows from its memory limit, and small records reach it soonest. No single log
	// reaches the limit of a replica, so the first pause or import means that the node's budget is exhausted.
	r.StartCluster(Settings{MemoryLimitBytes: Select[int64](r, 128*MiB, 0), BacklogLimitEntries: 1_000_000})
	logs := r.CreateLogs(Select(r, 30, 2000), 3)
	a, b, c := r.FindRoles(logs[0])
	r.SetFaults(NewApplyLimit(1), c)
	filler := r.StartLoad(LoadOptions{Logs: logs, Rate: Select(r, 20_000, 80_000), ValueBytes: 16})
	r.WaitUntil(4*CallTimeout, "the budget of "+c.Name+" is full", func() error {
		r.Sleep(200 * time.Millisecond)
		if r.FetchCounter(MetricPauses, c)+r.FetchCounter(MetricSnapshotsInstalled, c) == 0 {
			return fmt.Errorf("%s and %s are 0", MetricPauses, MetricSnapshotsInstalled)
		}
		return nil
	})
	r.Note("node budget full", "after %d appends", filler.AcknowledgedCount())
	r.TransferLeader(logs[0], a)

	// A goes on sending to B but hears no acknowledgement, so what it accepts from now on stays uncommitted.
	flood := r.NewLoad(LoadOptions{Logs: logs[:1], ValueBytes: 128 * KiB})
	r.SetFaults(&Faults{DropFrom: ListNames(b, c), DropTo: ListNames(c)}, a)
	for range Select(r, 100, 600) {
		flood.SubmitAppend(logs[0], r.Now())
	}
	r.Sleep(250 * time.Millisecond)
	replica := r.FetchReplica(b, logs[0])
	r.Kill(a)
	failureTime := r.Now()
	r.Note("uncommitted suffix on "+b.Name, "%d entries", replica.GetLastIndex()-replica.GetCommitIndex())
	filler.isStopped.Store(true)

	// A linearizable read needs an entry that is committed in the new leader's term.
	r.CheckError(r.forEachLog(logs, 64, func(ctx context.Context, log *Log) error {
		_, err := r.Client.Read(ctx, log.Name, client.Position{}, 1)
		return err
	}), "read while the budget is full")
	r.Require(true, "every log commits again while apply is stopped", "in %.1f s", (r.Now() - failureTime).Seconds())
	r.ClearFaults(c)
	healthyTime := r.Now()
	load := r.StartMainLoad(logs)
	load.WaitForAcknowledgements(2 * load.Rate)
	r.StopLoads()
	r.RequireResume(load, healthyTime)
	r.Restart(a)
}
