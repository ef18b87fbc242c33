package fault

import (
	"fmt"
	"time"
)

func init() {
	Register("s1-one-log", "200 ms on each fsync of the leader of one log", func(r *Run) { runFsyncStall(r, 1) })
	Register("s1-many-logs", "200 ms on each fsync of one node, with 2,000 logs", func(r *Run) { runFsyncStall(r, r.getMainLogCount()) })
	Register("s1-worst", "one node applies nothing and cannot take snapshots; one log", func(r *Run) { runStoppedApply(r, 1) })
	Register("s1-worst-many-logs", "the same with 2,000 logs", func(r *Run) { runStoppedApply(r, r.getMainLogCount()) })
	Register("s3", "one node applies a tenth of the load", func(r *Run) { runSlowApply(r, Settings{BacklogLimitBytes: r.getBacklogLimit()}) })
	Register("s3-small-limits",
		"the same with small limits and, for a while, a slow disk, so that hundreds of replicas pause together", runSlowApplyWithSmallLimits)
	Register("paused-follower-needed", "the other follower dies while one is paused", runPausedFollowerNeeded)
}

const fsyncStall = 200 * time.Millisecond

// degradation is a period in which one node had faults under the main load.
type degradation struct {
	load    *Load
	node    *Node
	ledLogs []*Log
	// window runs from 3 s after the onset to the end of the fault.
	window   Window
	lagBytes int64
}

// degradeLeader gives the leader of the busiest log each of phases for an equal part of duration, waits under load
// until it has recovered, and reports the outcomes.
func degradeLeader(r *Run, logCount int, duration time.Duration, phases ...*Faults) *degradation {
	logs := r.CreateLogs(logCount, 3)
	d := &degradation{load: r.StartMainLoad(logs), node: r.FindLeader(logs[0])}
	d.ledLogs = r.ListLedLogs(d.node)
	countElections := r.TrackCounter(MetricElections)
	onsetTime := r.Now()
	for _, faults := range phases {
		r.SetFaults(faults, d.node)
		r.Sleep(duration / time.Duration(len(phases)))
	}
	d.window, d.lagBytes = Window{From: onsetTime + onsetAllowance, To: r.Now()}, r.MeasureLagBytes(d.node)
	r.Note("end of the fault", "%s is %.2f GB behind and leads %d logs, %d before",
		d.node.Name, float64(d.lagBytes)/1e9, len(r.ListLedLogs(d.node)), len(d.ledLogs))
	r.ClearFaults(d.node)
	recoveryTime := r.WaitUntilCaughtUp(r.getRecoveryTimeout(), d.node)
	r.StopLoads()
	r.ExpectNoMiss(d.load, Window{})
	r.RequireNoElection(countElections)
	r.Note("before the fault", "%s", Summarize(Window{To: onsetTime}, d.load).FormatLatency())
	r.Note("first 3 s", "%s", Summarize(Window{From: onsetTime, To: d.window.From}, d.load).FormatLatency())
	r.Require(true, "recovers under load", "in %.1f s; %s", recoveryTime.Seconds(), Summarize(Window{From: d.window.To}, d.load).FormatLatency())
	return d
}

func (d *degradation) summarizeLedLogs() *Statistics {
	return Summarize(Window{From: d.window.From, To: d.window.To, Logs: d.ledLogs}, d.load)
}

func (d *degradation) expectLatency(r *Run) {
	r.ExpectLatency(Summarize(d.window, d.load), latencyLimit, "all logs, from 3 s after onset")
	r.ExpectLatency(d.summarizeLedLogs(), latencyLimit,
		fmt.Sprintf("the %d logs that %s led", len(d.ledLogs), d.node.Name))
}

func runFsyncStall(r *Run, logCount int) {
	r.StartCluster(Settings{BacklogLimitBytes: r.getBacklogLimit()})
	d := degradeLeader(r, logCount, r.SelectDuration(4*time.Second, 5*time.Minute), NewFsyncDelay(fsyncStall))
	d.expectLatency(r)
	r.ExpectLongestWait(Summarize(Window{
		From: d.window.From - onsetAllowance - Deadline,
	}, d.load), stallWaitLimit, "recovery included")
	r.Note("pauses on the slow node", "%d", r.FetchCounter(MetricPauses, d.node))
}

func runStoppedApply(r *Run, logCount int) {
	// In a test, the entry limit makes the quieter logs pause too.
	r.StartCluster(Settings{
		BacklogLimitBytes:   r.getBacklogLimit(),
		BacklogLimitEntries: Select[int64](r, int64(max(400, 2000/logCount)), 0),
	})
	duration := r.SelectDuration(6*time.Second, 5*time.Minute)
	d := degradeLeader(r, logCount, duration, &Faults{
		FsyncDelayNanos: new(int64(fsyncStall)), ApplyBytesPerSecond: new(uint64(1)), DiskBytesPerSecond: new(uint64(r.getMainRate() * RecordBytes / 50)),
	})
	offeredBytes := duration.Seconds() * float64(r.getMainRate()*RecordBytes)
	r.Require(float64(d.lagBytes) >= Select(r, 0.5, 0.9)*offeredBytes, "the node really falls behind",
		"%.3f GB of %.3f GB", float64(d.lagBytes)/1e9, offeredBytes/1e9)
	snapshotCount := r.FetchCounter(MetricSnapshotsInstalled, d.node)
	r.Require(snapshotCount > 0, "it recovers by snapshot (P4)", "%d installed", snapshotCount)
	r.Note("all logs, from 3 s after onset", "%s", Summarize(d.window, d.load).FormatLatency())
	r.Note("the logs that the node led", "%s", d.summarizeLedLogs().FormatLatency())
}

func runSlowApply(r *Run, settings Settings, laterPhases ...*Faults) *degradation {
	r.StartCluster(settings)
	phases := append([]*Faults{NewApplyLimit(r.getMainRate() * RecordBytes / 10)}, laterPhases...)
	d := degradeLeader(r, r.getMainLogCount(),
		r.SelectDuration(time.Duration(len(phases))*6*time.Second, 2*time.Minute), phases...)
	d.expectLatency(r)
	reads := d.load.SummarizeReads(d.window)
	r.ExpectLatency(reads, 20*time.Millisecond, "leader reads")
	r.Target(reads.CountMissed() == 0, "no failed read", "%s", reads.FormatOutcomes())
	r.Note("pauses on the slow node", "%d, at most %d replicas at one time",
		r.FetchCounter(MetricPauses, d.node), r.getPeak(metricRecovering, d.node))
	return d
}

// runSlowApplyWithSmallLimits also limits the slow node's disk in the middle third. A snapshot of a small log
// otherwise ends within milliseconds, so that thousands of pauses hardly overlap. In the last third, all the paused
// replicas recover together, through a disk of four times the load, while apply is still slow.
func runSlowApplyWithSmallLimits(r *Run) {
	settings := Settings{BacklogLimitBytes: 2 * MiB, BacklogLimitEntries: Select[int64](r, 200, 1000)}
	loadBytes := r.getMainRate() * RecordBytes
	d := runSlowApply(r, settings, NewDiskLimit(loadBytes/Select(r, 10, 2)), NewDiskLimit(4*loadBytes))
	pausedCount := r.getPeak(metricRecovering, d.node)
	expectedCount := Select[int64](r, 3, 200)
	r.Require(pausedCount >= expectedCount, fmt.Sprintf(">= %d replicas are paused together (P4)", expectedCount), "%d",
		pausedCount)
}

func runPausedFollowerNeeded(r *Run) {
	r.StartCluster(Settings{BacklogLimitBytes: r.getBacklogLimit()})
	log := r.CreateLogs(1, 3)[0]
	load := r.StartMainLoad(r.Logs)
	_, b, c := r.FindRoles(log)
	loadBytes := load.Rate * RecordBytes
	r.SetFaults(&Faults{ApplyBytesPerSecond: new(uint64(1)), DiskBytesPerSecond: new(uint64(loadBytes / 5))}, c)
	r.WaitUntilPaused(c, log)
	r.Sleep(r.SelectDuration(2*time.Second, 20*time.Second))
	r.RequireProblem(func(cause, _ string) bool { return cause == "no-spare-replica" }, "weir status reports no spare replica")

	r.Kill(b)
	failureTime := r.Now()
	lagBytes := r.MeasureLagBytes(c)
	diskBytes := loadBytes * 5 / 2
	r.SetFaults(&Faults{DiskBytesPerSecond: new(uint64(diskBytes)), ApplyBytesPerSecond: new(uint64(0))}, c)
	r.Sleep(100 * time.Millisecond)
	load.WaitForAcknowledgements(load.Rate / 10)
	outage := r.Now() - failureTime
	transferTime := time.Duration(float64(lagBytes) / float64(diskBytes) * float64(time.Second))
	r.ExpectAtFullSize(outage <= transferTime*13/10+time.Second, "resumes within 1.3 x S/R + 1 s", "%.1f s; S/R is %.1f s for %s",
		outage.Seconds(), transferTime.Seconds(), formatMiB(lagBytes))
	r.Sleep(Select(r, time.Second, 5*time.Second))
	r.ClearFaults(c)
	r.Restart(b)
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), b, c)
	r.StopLoads()
	r.ExpectNoMiss(load, Window{To: failureTime - Deadline})
	outcomes := Summarize(Window{From: failureTime - Deadline}, load)
	r.Require(outcomes.Refused == 0, "errors are explicit (P3)", "%s", outcomes.FormatOutcomes())
}
