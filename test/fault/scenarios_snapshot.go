package fault

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func init() {
	Register("s2", "a replica catches up on 20 GB through 100 MB/s, with three interruptions", runInterruptedCatchUp)
	Register("s2-second-fault", "the leader dies while a replica fetches its history on standby", runFaultBesideStandby)
	Register("s2-lag", "s2 with R <= W, where the replica lags (the default policy)", func(r *Run) { runDivergingCatchUp(r, false) })
	Register("s2-throttle", "s2 with R <= W and --throttle-writers", func(r *Run) { runDivergingCatchUp(r, true) })
	Register("snapshot-starves-leader", "the leader has a slow disk and is the only source of a snapshot",
		runSnapshotStarvesLeader)
}

const (
	metricFetchSentBytes = "weir_fetch_sent_bytes_total"
	metricAppliedBytes   = "weir_applied_bytes_total"
	metricMissingBytes   = "weir_missing_history_bytes"
)

// catchUp is a log whose follower C has been stopped since the log was empty.
type catchUp struct {
	log     *Log
	a, b, c *Node
	load    *Load
	// loadBytes is W, the payload bytes per second of load.
	loadBytes int
	// initialBytes is S, the size of the log when C starts.
	initialBytes uint64
}

// fillLog appends at least sizeBytes to log, faster than the main load would.
func (r *Run) fillLog(log *Log, sizeBytes int64) {
	options := LoadOptions{Logs: []*Log{log}, Rate: Select(r, 500, 120_000), ValueBytes: Select(r, 16*KiB, RecordBytes)}
	load := r.StartLoad(options)
	load.WaitForAcknowledgements(int(sizeBytes / int64(options.ValueBytes)))
	load.Stop()
}

// prepareCatchUp stops C, stores what the main load would append in fillTime, and starts that load.
func prepareCatchUp(r *Run, fillTime time.Duration, nodeArguments ...string) *catchUp {
	r.StartCluster(Settings{BacklogLimitBytes: r.getBacklogLimit(), Arguments: nodeArguments})
	u := &catchUp{log: r.CreateLogs(1, 3)[0], loadBytes: r.getMainRate() * RecordBytes}
	u.a, u.b, u.c = r.FindRoles(u.log)
	r.Kill(u.c)
	r.fillLog(u.log, int64(fillTime.Seconds()*float64(u.loadBytes)))
	u.load = r.StartMainLoad(r.Logs)
	return u
}

// startReceiver starts C with its disk limited to diskBytes per second, and returns S/(R - W).
func (u *catchUp) startReceiver(r *Run, diskBytes int) time.Duration {
	u.initialBytes = r.FetchReplica(u.a, u.log).GetCommittedBytes()
	r.RestartWithFaults(u.c, NewDiskLimit(diskBytes))
	r.Note("catch-up begins", "S=%.3f GB R=%.1f MB/s W=%.1f MB/s",
		float64(u.initialBytes)/1e9, float64(diskBytes)/1e6, float64(u.loadBytes)/1e6)
	return time.Duration(float64(u.initialBytes) / float64(diskBytes-u.loadBytes) * float64(time.Second))
}

// hasSpare returns that field of `weir log describe`.
func (u *catchUp) hasSpare(r *Run) bool {
	description, err := Call(r, r.GetAdminService(u.a).DescribeLog, &weirv1.DescribeLogRequest{Name: u.log.Name})
	r.CheckError(err, "describe the log")
	return description.HasSpare
}

// waitForTail waits until C is a spare again.
func (u *catchUp) waitForTail(r *Run) {
	startTime := r.Now()
	r.WaitUntil(r.getRecoveryTimeout(), u.c.Name+" has a tail", func() error {
		if replica := r.FetchReplica(u.c, u.log); replica.GetAppliedBytes() < u.initialBytes || !u.hasSpare(r) {
			return fmt.Errorf("replica=%v", replica)
		}
		return nil
	})
	r.Target(r.Now()-startTime <= resumeLimit, "the log has a spare within 5 s", "%.1f s", (r.Now() - startTime).Seconds())
}

// waitForHistory waits until C lacks no record, and compares the bytes that it received with those that it did not get as
// entries. It has applied up to reappliedBytes twice. Indexes are rebuilt by the receiver, so they add to neither.
func (u *catchUp) waitForHistory(r *Run, idealTime time.Duration, reappliedBytes int64) (completionTime time.Duration) {
	r.WaitUntil(max(r.getRecoveryTimeout(), 2*idealTime), u.c.Name+" has the history", func() error {
		if replica := r.FetchReplica(u.c, u.log); replica.GetState() != "replicating" || replica.GetLacksHistory() {
			return fmt.Errorf("replica=%v", replica)
		}
		return nil
	})
	completionTime = r.Now()
	receivedBytes, appliedBytes := r.FetchCounter(MetricSnapshotBytes, u.c), r.FetchCounter(metricAppliedBytes, u.c)
	neededBytes := int64(r.FetchReplica(u.c, u.log).GetStreamEndByte()) - appliedBytes + reappliedBytes
	excessPercent := 100 * float64(receivedBytes-neededBytes) / float64(neededBytes)
	// A large deficit would mean that the counter misses bytes.
	r.Require(excessPercent >= -10 && excessPercent <= 2, "bytes received exceed bytes needed by <= 2% (I7)",
		"%+.2f%%: %s received, %s needed, %s applied", excessPercent, formatMiB(receivedBytes), formatMiB(neededBytes), formatMiB(appliedBytes))
	return completionTime
}

// fetchLagBytes returns the lag of C and its missing history, as `weir log describe` reports them.
func (u *catchUp) fetchLagBytes(r *Run) int64 {
	description, err := Call(r, r.GetAdminService(u.a).DescribeLog, &weirv1.DescribeLogRequest{Name: u.log.Name})
	r.CheckError(err, "describe the log")
	index := slices.IndexFunc(description.Replicas, func(replica *weirv1.ReplicaStatus) bool { return replica.Node == u.c.Name })
	return int64(description.Replicas[index].LagBytes + description.Replicas[index].MissingHistoryBytes)
}

// checkLagFalls compares what C lacks with S, in the API and in the metrics of the leader and of C.
func (u *catchUp) checkLagFalls(r *Run, report func(isMet bool, expectation, format string, arguments ...any)) {
	describedLag := u.fetchLagBytes(r)
	metricLag := r.fetchGauge(metricFollowerLagBytes, r.FindLeader(u.log, u.a, u.b)) + r.fetchGauge(metricMissingBytes, u.c)
	report(max(describedLag, metricLag) < int64(u.initialBytes), "the reported lag falls during the transfer",
		"%s in the API and %s in the metrics, from %s", formatMiB(describedLag), formatMiB(metricLag), formatMiB(int64(u.initialBytes)))
}

// getDiskLimit returns the transfer rate R of the s2 scenarios: 100 MB/s at full size.
func getDiskLimit(r *Run) int { return cmp.Or(r.DiskBytesPerSecond, r.getMainRate()*2500) }

// changeLeader transfers the leadership between A and B.
func (u *catchUp) changeLeader(r *Run) {
	nextLeader := u.b
	if r.FindLeader(u.log) == u.b {
		nextLeader = u.a
	}
	r.TransferLeader(u.log, nextLeader)
	r.Note("leader changed", "%s", nextLeader.Name)
}

func runInterruptedCatchUp(r *Run) {
	u := prepareCatchUp(r, r.SelectDuration(12*time.Second, 489*time.Second))
	diskBytes := getDiskLimit(r)
	startTime := r.Now()
	idealTime := u.startReceiver(r, diskBytes)
	sleepUntil := func(percent time.Duration) { r.Sleep(startTime + idealTime*percent/100 - r.Now()) }
	u.waitForTail(r)

	sleepUntil(30)
	r.Target(u.hasSpare(r), "the log still has a spare", "%s is %s", u.c.Name, r.FetchReplica(u.c, u.log).GetState())
	// At the small size, C has followed the log for most of this time.
	u.checkLagFalls(r, r.ExpectAtFullSize)
	// A restart applies the backlog again.
	reappliedBytes := int64(r.FetchReplica(u.c, u.log).GetBacklogBytes())
	r.Kill(u.c)
	r.RestartWithFaults(u.c, NewDiskLimit(diskBytes))

	sleepUntil(50)
	source := u.a
	if r.FetchCounter(metricFetchSentBytes, u.b) > r.FetchCounter(metricFetchSentBytes, u.a) {
		source = u.b
	}
	r.SetFaults(&Faults{DropFrom: ListNames(u.c), DropTo: ListNames(u.c)}, source)
	sleepUntil(65)
	r.ClearFaults(source)

	sleepUntil(70)
	u.changeLeader(r)
	if !r.IsFullSize {
		sleepUntil(150)
		u.checkLagFalls(r, r.Target)
	}

	elapsed := u.waitForHistory(r, idealTime, reappliedBytes) - startTime
	pauseCount := r.TrackCounter(MetricPauses, u.c)
	r.Sleep(Select(r, 0, 10*time.Second))
	r.StopLoads()
	r.ExpectAtFullSize(elapsed <= idealTime*13/10, "the history converges within 1.3 x S/(R - W)", "%.1f s = %.2f x %.1f s",
		elapsed.Seconds(), elapsed.Seconds()/idealTime.Seconds(), idealTime.Seconds())
	r.Note("pauses after it converged", "%d", pauseCount())
	r.ExpectNoMiss(u.load, Window{})
	r.ExpectLatency(Summarize(Window{From: startTime}, u.load), 20*time.Millisecond, "during the catch-up")
	r.ClearFaults(u.c)
}

func runFaultBesideStandby(r *Run) {
	u := prepareCatchUp(r, r.SelectDuration(12*time.Second, time.Minute))
	// At the small size, the padding of the WAL needs more.
	u.startReceiver(r, getDiskLimit(r)+Select(r, u.loadBytes/2, 0))
	r.WaitUntil(r.getRecoveryTimeout(), u.c.Name+" is on standby", func() error {
		if replica := r.FetchReplica(u.c, u.log); replica.GetState() != "standby" {
			return fmt.Errorf("replica=%v", replica)
		}
		return nil
	})
	r.Sleep(time.Second)
	leader, faultTime := r.FindLeader(u.log, u.a, u.b), r.Now()
	r.Kill(leader)
	r.Sleep(Select(r, 3*time.Second, 10*time.Second))
	r.StopLoads()
	r.ExpectNoMiss(u.load, Window{})
	r.Note("after the fault", "%s", Summarize(Window{From: faultTime}, u.load).FormatLatency())
	r.ClearFaults(u.c)
	r.Restart(leader)
}

func runDivergingCatchUp(r *Run, isThrottled bool) {
	u := prepareCatchUp(r, Select(r, 10*time.Second, 50*time.Second), fmt.Sprint("--throttle-writers=", isThrottled))
	u.startReceiver(r, u.loadBytes*3/4)
	r.RequireProblem(func(cause, _ string) bool { return cause == "no-spare-replica" }, "weir status reports no spare replica")
	if isThrottled {
		r.Sleep(Select(r, 4*time.Second, 10*time.Second))
	} else {
		r.WaitUntil(CallTimeout, "weir status reports that the transfer is not gaining", func() error {
			status, err := Call(r, r.Client.Admin().GetStatus, &weirv1.GetStatusRequest{})
			if err == nil && !slices.ContainsFunc(status.Recoveries, func(recovery *weirv1.Recovery) bool {
				return recovery.RemainingSeconds < 0 && recovery.BytesPerSecond > 0 && recovery.ReceivedBytes > 0
			}) {
				return fmt.Errorf("recoveries=%v", status.Recoveries)
			}
			return err
		})
	}
	window := Window{From: r.Now()}
	initialLag := u.fetchLagBytes(r)
	countReceivedBytes := r.TrackCounter(MetricSnapshotBytes, u.c)
	r.Sleep(r.SelectDuration(4*time.Second, 90*time.Second))
	window.To = r.Now()
	finalLag := u.fetchLagBytes(r)
	transferRate := float64(countReceivedBytes()) / (window.To - window.From).Seconds()
	status, _ := r.RunCommand("status") // The exit code may reflect the degraded state.
	r.Note("weir status", "\n%s", status)
	r.ClearFaults(u.c)
	r.Note("converges once the limit is removed", "in %.1f s",
		r.WaitUntilCaughtUp(r.getRecoveryTimeout(), u.c).Seconds())
	r.StopLoads()

	statistics := Summarize(window, u.load)
	goodput := MeasureGoodput(window.From, window.To, u.load)
	share := goodput * RecordBytes / transferRate
	r.Note("writers", "%.0f of %d appends/s; %s", goodput, u.load.Rate, statistics.FormatLatency())
	lagChange := fmt.Sprintf("%s to %s in %.0f s",
		formatMiB(initialLag), formatMiB(finalLag), (window.To - window.From).Seconds())
	if isThrottled {
		r.ExpectAtFullSize(share >= 0.65 && share <= 0.85, "the writers get about 0.75 R", "%.2f x %.1f MB/s",
			share, transferRate/1e6)
		r.ExpectAtFullSize(finalLag < initialLag, "the lag shrinks", "%s", lagChange)
		r.Require(Summarize(Window{}, u.load).Busy > 0, "the writers get busy", "%s", statistics.FormatOutcomes())
	} else {
		r.Note("the lag grows", "%s", lagChange)
		r.ExpectNoMiss(u.load, Window{})
	}
}

func runSnapshotStarvesLeader(r *Run) {
	u := prepareCatchUp(r, r.SelectDuration(10*time.Second, time.Minute))
	leader := u.a
	follower := u.b
	if r.FindLeader(u.log) == u.b {
		leader = u.b
		follower = u.a
	}
	initialTerm := r.FetchReplica(leader, u.log).GetTerm()
	// The leader's own WAL and store take 2 W, which leaves 3 W for the transfer.
	r.SetFaults(NewDiskLimit(5*u.loadBytes), leader)
	r.SetFaults(&Faults{DropFrom: ListNames(u.c), DropTo: ListNames(u.c)}, follower)
	startTime := r.Now()
	r.Restart(u.c)
	r.Require(true, "the transfer completes", "in %.1f s", r.WaitUntilCaughtUp(r.getRecoveryTimeout(), u.c).Seconds())
	finalTerm := r.FetchReplica(leader, u.log).GetTerm()
	r.StopLoads()
	r.Require(finalTerm == initialTerm, "the term does not change", "%d to %d", initialTerm, finalTerm)
	r.ExpectNoMiss(u.load, Window{})
	r.Note("during the transfer", "%s", Summarize(Window{From: startTime}, u.load).FormatLatency())
	r.ClearFaults(leader, follower)
}
