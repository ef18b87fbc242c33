package fault

import (
	"cmp"
	"time"
)

func init() {
	Register("steady-3", "the main job on 3 nodes with 3 replicas; creation time and idle CPU", func(r *Run) { runSteadyLoad(r, 3) })
	Register("steady-5", "the main job on 5 nodes with 5 replicas", func(r *Run) { runSteadyLoad(r, 5) })
	Register("sigkill", "SIGKILL of a node, which returns a minute later", func(r *Run) {
		runNodeOutage(r, killWaitLimit, r.Kill, func(node *Node) { r.Restart(node) })
	})
	Register("sigstop", "SIGSTOP of a node, which returns a minute later", func(r *Run) { runNodeOutage(r, stallWaitLimit, r.Suspend, r.Resume) })
	Register("power-loss-all", "power loss on all nodes at once", runPowerLossOnAllNodes)
}

// latencyLimit is the p99 target of the main job.
const latencyLimit = 10 * time.Millisecond

// getMainRate returns the appends per second of the main job.
func (r *Run) getMainRate() int { return cmp.Or(r.Rate, Select(r, 1000, 40_000)) }

// getMainLogCount returns the number of logs of the main job.
func (r *Run) getMainLogCount() int { return Select(r, 30, 2000) }

// getBacklogLimit returns the default limit at full size, and a limit that a test's load reaches in 2 s.
func (r *Run) getBacklogLimit() int64 { return Select[int64](r, 2*MiB, 64*MiB) }

// getRecoveryTimeout bounds the wait for a node that is behind.
func (r *Run) getRecoveryTimeout() time.Duration { return Select(r, time.Minute, 15*time.Minute) }

// StartMainLoad starts the main job's appends and some leader reads on logs, and lets them warm up.
func (r *Run) StartMainLoad(logs []*Log) *Load {
	load := r.StartLoad(LoadOptions{
		Logs: logs, Rate: r.getMainRate(), ReadRate: Select(r, 50, 200), HasIdempotencyKeys: r.HasIdempotencyKeys,
	})
	r.Sleep(Select(r, 500*time.Millisecond, 5*time.Second))
	return load
}

// RequireNoElection checks a function from TrackCounter(MetricElections).
func (r *Run) RequireNoElection(countElections func() int64) {
	electionCount := countElections()
	r.Require(electionCount == 0, "no election (I4)", "%d", electionCount)
}

// measureCPUPercent returns the highest CPU use of any node over duration, without metrics scrapes.
func measureCPUPercent(r *Run, duration time.Duration) (percent float64) {
	r.monitor.isPaused.Store(true)
	defer r.monitor.isPaused.Store(false)
	initialSeconds := map[*Node]float64{}
	for _, node := range r.Cluster.Nodes {
		initialSeconds[node] = readCPUSeconds(node.PID())
	}
	r.Sleep(duration)
	for node, initial := range initialSeconds {
		percent = max(percent, 100*(readCPUSeconds(node.PID())-initial)/duration.Seconds())
	}
	return percent
}

func runSteadyLoad(r *Run, nodeCount int) {
	r.StartCluster(Settings{NodeCount: nodeCount})
	startTime := r.Now()
	logs := r.CreateLogs(r.getMainLogCount(), nodeCount)
	elapsed := r.Now() - startTime
	r.Target(elapsed <= 5*time.Second, "logs created and readable in <= 5 s", "%d logs in %.2f s",
		len(logs), elapsed.Seconds())

	// The first period includes the checkpoint of each new log, so the node is not idle yet.
	r.Note("CPU after the creation", "%.1f%% on the busiest node",
		measureCPUPercent(r, Select(r, 250*time.Millisecond, 15*time.Second)))
	idlePercent := measureCPUPercent(r, Select(r, 250*time.Millisecond, 15*time.Second))
	r.ExpectAtFullSize(idlePercent <= 2, "idle CPU <= 2% of a core", "%.1f%% on the busiest node", idlePercent)

	countElections := r.TrackCounter(MetricElections)
	load := r.StartLoad(LoadOptions{
		Logs: logs, Rate: r.getMainRate(), ReadRate: Select(r, 50, 200), HasIdempotencyKeys: r.HasIdempotencyKeys,
	})
	r.Sleep(r.SelectDuration(2*time.Second, time.Minute))
	r.StopLoads()
	drainTime := r.WaitUntilCaughtUp(r.getRecoveryTimeout(), r.Cluster.Nodes...)
	pauseCount := r.FetchCounter(MetricPauses)
	r.ExpectNoMiss(load, Window{})
	r.ExpectLatency(Summarize(Window{}, load), latencyLimit, "appends")
	r.Note("leader reads", "%s", load.SummarizeReads(Window{}).FormatLatency())
	r.Target(pauseCount == 0 && drainTime < 3*time.Second, "apply keeps up",
		"%d pauses; applied within %.1f s of the load's end", pauseCount, drainTime.Seconds())
	r.RequireNoElection(countElections)
}

func runNodeOutage(r *Run, waitLimit time.Duration, stop, start func(*Node)) {
	r.StartCluster(Settings{BacklogLimitBytes: r.getBacklogLimit()})
	logs := r.CreateLogs(r.getMainLogCount(), 3)
	load := r.StartMainLoad(logs)
	node := r.FindLeader(logs[0])
	ledLogs := r.ListLedLogs(node)
	stop(node)
	failureTime := r.Now()
	r.Sleep(r.SelectDuration(resumeLimit, time.Minute))
	returnTime := r.Now()
	start(node)
	r.Note("caught up under load", "in %.1f s", r.WaitUntilCaughtUp(r.getRecoveryTimeout(), node).Seconds())
	r.Sleep(Select(r, 0, 5*time.Second))
	r.StopLoads()
	r.ExpectNoMiss(load, Window{})
	r.RequireResume(load, failureTime)
	r.Note("outage, logs that the node led", "%s", Summarize(Window{
		From: failureTime, To: returnTime, Logs: ledLogs,
	}, load).FormatLatency())
	r.Note("outage, from 3 s after onset", "%s", Summarize(Window{
		From: failureTime + onsetAllowance, To: returnTime,
	}, load).FormatLatency())
	r.ExpectLongestWait(Summarize(Window{
		From: failureTime - Deadline, To: returnTime,
	}, load), waitLimit, "in the outage")
	r.ExpectLongestWait(Summarize(Window{From: returnTime}, load), waitLimit, "in the catch-up")
}

func runPowerLossOnAllNodes(r *Run) {
	r.StartCluster(Settings{BacklogLimitBytes: r.getBacklogLimit()})
	load := r.StartMainLoad(r.CreateLogs(r.getMainLogCount(), 3))
	var restartTimes []time.Duration
	for range 2 {
		r.Sleep(r.SelectDuration(time.Second, 20*time.Second) / 2)
		r.CutPower(r.Cluster.Nodes...)
		r.Restart(r.Cluster.Nodes...)
		restartTimes = append(restartTimes, r.Now())
		load.WaitForAcknowledgements(Select(r, 2, 5) * load.Rate)
	}
	r.StopLoads()
	for _, restartTime := range restartTimes {
		r.RequireResume(load, restartTime)
	}
	r.Note("outcomes", "%s", Summarize(Window{}, load).FormatOutcomes())
}
