package fault

import (
	"cmp"
	"fmt"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/client"
)

func init() {
	Register("everyone-slow", "every node applies half of the load", runEveryoneSlow)
	Register("one-log-slow", "every replica of one log applies a tenth of its load", runOneLogSlow)
	Register("overload", "three times the peak rate reaches the servers", runOverload)
	Register("memory-limit", "bursts of large records on many connections, with slow disks and a frozen node",
		runMemoryLimit)
}

// FetchTerms returns the highest term of each log on the running nodes, by log ID.
func (r *Run) FetchTerms() map[uint64]uint64 {
	terms := map[uint64]uint64{}
	for _, node := range r.Cluster.Nodes {
		if IsRunning(node) {
			for logID, replica := range r.FetchReplicas(node) {
				terms[logID] = max(terms[logID], replica.Term)
			}
		}
	}
	return terms
}

// TrackTerms returns a function that fetches the largest growth of any log's term since this call.
func (r *Run) TrackTerms() func() uint64 {
	initial := r.FetchTerms()
	return func() (growth uint64) {
		for logID, term := range r.FetchTerms() {
			growth = max(growth, term-min(term, initial[logID]))
		}
		return growth
	}
}

// expectBusy reports whether the excess load got busy rather than timeout.
func (r *Run) expectBusy(statistics *Statistics) {
	unknownCount := statistics.TimedOut + statistics.Late
	r.Require(statistics.Busy > 0 && statistics.Acknowledged > 0, "the excess gets busy and the rest commits (P3)",
		"%s", statistics.FormatOutcomes())
	r.Target(unknownCount*100 <= statistics.CountMissed(), "timeouts are <= 1% of the misses",
		"%d of %d", unknownCount, statistics.CountMissed())
}

func runEveryoneSlow(r *Run) {
	r.StartCluster(Settings{BacklogLimitEntries: Select[int64](r, 100, 0)})
	logs := r.CreateLogs(Select(r, 10, 2000), 3)
	quietLogs := r.CreateLogs(Select(r, 3, 20), 3)
	quietLoad := r.StartLoad(LoadOptions{Logs: quietLogs, Rate: Select(r, 5, 20)})
	load := r.StartMainLoad(logs)
	countElections := r.TrackCounter(MetricElections)
	measureTermGrowth := r.TrackTerms()
	capRate := load.Rate / 2
	duration := r.SelectDuration(6*time.Second, 3*time.Minute)
	onsetTime := r.Now()
	// A limit in bytes would include the entries' headers, and so allow fewer appends than capRate.
	r.SetFaults(&Faults{ApplyEntriesPerSecond: new(uint64(capRate))}, r.Cluster.Nodes...)
	r.Sleep(duration)
	endTime := r.Now()
	termGrowth := measureTermGrowth()
	r.ClearFaults(r.Cluster.Nodes...)
	r.Note("backlog drained", "in %.1f s", r.WaitUntilCaughtUp(r.getRecoveryTimeout(), r.Cluster.Nodes...).Seconds())
	r.Sleep(Select(r, time.Second, 5*time.Second))
	normalTime := r.Now()
	r.Sleep(Select(r, time.Second, 10*time.Second))
	r.StopLoads()

	saturated := Window{From: endTime - duration/3, To: endTime}
	goodput := MeasureGoodput(saturated.From, saturated.To, load, quietLoad)
	r.ExpectAtFullSize(goodput >= 0.9*float64(capRate), "goodput >= 90% of the cap, in the last third",
		"%.0f/s = %.0f%%; %s", goodput, 100*goodput/float64(capRate), Summarize(saturated, load).FormatLatency())
	r.expectBusy(Summarize(Window{From: onsetTime, To: endTime}, load))
	quiet := Summarize(Window{From: onsetTime, To: endTime}, quietLoad)
	r.Require(quiet.Busy == 0 && quiet.Acknowledged > 0, "quiet logs keep working (I5)", "%s; %s",
		quiet.FormatOutcomes(), quiet.FormatLatency())
	r.Note("the quieter half of the loaded logs", "%s", Summarize(Window{
		From: saturated.From, To: endTime, Logs: logs[len(logs)/2:],
	}, load).FormatOutcomes())
	r.RequireNoElection(countElections)
	r.Require(termGrowth <= 1, "at most one transfer per log", "%d", termGrowth)
	r.ExpectNoMiss(load, Window{From: normalTime})
	r.ExpectLatency(Summarize(Window{From: normalTime}, load), latencyLimit, "from 5 s after the drain")
}

func runOneLogSlow(r *Run) {
	r.StartCluster(Settings{BacklogLimitEntries: Select[int64](r, 300, 0)})
	logs := r.CreateLogs(r.getMainLogCount(), 3)
	load := r.StartMainLoad(logs)
	countElections := r.TrackCounter(MetricElections)
	faults := NewApplyLimit(int(float64(load.Rate*RecordBytes) / load.cumulativeShares[len(logs)-1] / 10))
	faults.Log = logs[0].Name
	onsetTime := r.Now()
	r.SetFaults(faults, r.Cluster.Nodes...)
	r.Sleep(r.SelectDuration(6*time.Second, 90*time.Second))
	r.StopLoads()
	r.ClearFaults(r.Cluster.Nodes...)
	r.expectBusy(Summarize(Window{From: onsetTime, Logs: logs[:1]}, load))
	r.ExpectNoMiss(load, Window{Logs: logs[1:]})
	r.ExpectLatency(Summarize(Window{From: onsetTime, Logs: logs[1:]}, load), latencyLimit, "the other logs")
	r.RequireNoElection(countElections)
}

// getProcessCPUTime returns the CPU time of the generator, without that of the nodes.
func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// offerLoad offers rate for duration from clients that neither retry nor shed, beside retryingRate from one that
// retries. It returns the goodput after the first third, and the loads of the former.
func offerLoad(r *Run, rate, retryingRate int, duration time.Duration) (goodput float64, loads []*Load) {
	const ratePerClient = 75_000
	clients := make([]*client.Client, (rate+ratePerClient-1)/ratePerClient)
	for index := range clients {
		clients[index] = r.NewClient(client.WithoutRetries(), client.WithBufferBytes(GiB))
		r.ResolveRoutes(clients[index], r.Logs)
	}
	for _, sender := range clients {
		loads = append(loads, r.StartLoad(LoadOptions{
			Logs: r.Logs, Rate: rate / len(clients), Client: sender, IsUnordered: true,
		}))
	}
	retryingLoad := r.StartLoad(LoadOptions{Logs: r.Logs, Rate: retryingRate})
	startTime := r.Now()
	startCPUTime := getProcessCPUTime()
	r.Sleep(duration)
	generatorCores := float64(getProcessCPUTime()-startCPUTime) / float64(duration)
	r.StopLoads()
	steadyTime := startTime + duration/3
	goodput = MeasureGoodput(steadyTime, startTime+duration, append(loads, retryingLoad)...)
	statistics := Summarize(Window{}, loads...)
	r.Note(fmt.Sprintf("offered %d/s", rate), "goodput %.0f/s; %s; %s; generator %.1f cores",
		goodput, statistics.FormatOutcomes(), statistics.FormatLatency(), generatorCores)
	if statistics.Busy > 0 {
		r.Note("after the first third", "%s", Summarize(Window{From: steadyTime}, loads...).FormatLatency())
	}
	if err := loads[0].firstBusy.Load(); err != nil {
		r.Note("first busy error", "%v", *err)
	}
	if retryingRate > 0 {
		retried := Summarize(Window{}, retryingLoad)
		r.Target(retried.Acknowledged > 0 && retried.Late == 0, "a retrying client's acknowledgements are in time",
			"%s; %s", retried.FormatOutcomes(), retried.FormatLatency())
	}
	return goodput, loads
}

// measureSustainedPeak returns the highest goodput over duration. shortPeak overstates it, because a short step ends
// before the write buffer is full and checkpoints begin. That rate may thus be an overload itself, and a collapse under
// it must not lower the peak, so lower rates follow while one of them could give more.
func measureSustainedPeak(r *Run, shortPeak float64, duration time.Duration) (peak float64) {
	const stepFactor = 0.85
	for rate := shortPeak; rate >= 1 && rate > peak; rate *= stepFactor {
		goodput, _ := offerLoad(r, int(rate), 0, duration)
		r.WaitUntilCaughtUp(r.getRecoveryTimeout(), r.Cluster.Nodes...)
		peak = max(peak, goodput)
	}
	return peak
}

func runOverload(r *Run) {
	r.StartCluster(Settings{BacklogLimitEntries: Select[int64](r, 300, 0)})
	r.CreateLogs(Select(r, 5, 2000), 3)
	if !r.IsFullSize {
		// A slow disk lowers the peak to a rate that a test can triple.
		r.SetFaults(NewDiskLimit(3_000_000), r.Cluster.Nodes...)
	}
	shortPeak := 0.0
	for rate := cmp.Or(r.Rate, Select(r, 1000, 80_000)); ; rate = rate * 3 / 2 {
		goodput, _ := offerLoad(r, rate, 0, Select(r, 1500*time.Millisecond, 6*time.Second))
		r.WaitUntilCaughtUp(r.getRecoveryTimeout(), r.Cluster.Nodes...)
		// A step may miss its rate by a cold start or a stall, so the search goes on while the goodput rises.
		isRising := goodput > 1.1*shortPeak
		shortPeak = max(shortPeak, goodput)
		if goodput < 0.9*float64(rate) && !isRising {
			break
		}
	}
	duration := r.SelectDuration(4*time.Second, 15*time.Second)
	sustainedPeak := measureSustainedPeak(r, shortPeak, duration)
	countElections := r.TrackCounter(MetricElections)
	countTransfers := r.TrackCounter(MetricTransfers)
	countBusy := r.TrackCounter("weir_appends_busy_total")
	countTimeouts := r.TrackCounter("weir_appends_timed_out_total")
	goodput, loads := offerLoad(r, max(int(3*shortPeak), Select(r, 4500, 0)), int(shortPeak/10), duration)
	statistics := Summarize(Window{}, loads...)
	answeredCount := int64(statistics.Acknowledged+statistics.Late) + countBusy() + countTimeouts()
	r.Target(statistics.Shed == 0 &&
		answeredCount*10 >= int64(statistics.Offered)*9, "the servers answer >= 90% of the offered load", "%d of %d; max send lag %v",
		answeredCount, statistics.Offered, statistics.MaxSendLag.Round(time.Millisecond))
	r.ExpectAtFullSize(goodput >= 0.9*shortPeak, "goodput >= 90% of the peak",
		"%.0f/s = %.0f%% of %.0f/s", goodput, 100*goodput/shortPeak, shortPeak)
	r.ExpectAtFullSize(goodput >= 0.9*sustainedPeak, "goodput >= 90% of the sustained peak",
		"%.0f%% of %.0f/s", 100*goodput/sustainedPeak, sustainedPeak)
	r.Target(statistics.Late == 0, "acknowledged appends meet their deadline", "%d late", statistics.Late)
	r.expectBusy(statistics)
	r.Note("leader changes", "%d elections, %d transfers", countElections(), countTransfers())
	if r.IsFullSize {
		// A disk may slow down after it has taken many bytes. This step tells that from a collapse under the overload.
		r.WaitUntilCaughtUp(r.getRecoveryTimeout(), r.Cluster.Nodes...)
		laterPeak, _ := offerLoad(r, int(sustainedPeak), 0, duration)
		r.Note("the sustained peak's rate, offered again", "%.0f/s; the overload's goodput is %.0f%% of that",
			laterPeak, 100*goodput/laterPeak)
	}
	r.ClearFaults(r.Cluster.Nodes...)
}

// runMemoryLimit relies on checkLimits, which compares the peak resident memory with the limit.
func runMemoryLimit(r *Run) {
	r.StartCluster(Settings{MemoryLimitBytes: Select[int64](r, 128*MiB, 256*MiB)})
	logs := r.CreateLogs(Select(r, 12, 100), 3)
	loads := make([]*Load, Select(r, 400, 1200))
	for index := range loads {
		sender := r.NewClient(client.WithoutRetries())
		r.ResolveRoutes(sender, logs)
		loads[index] = r.NewLoad(LoadOptions{Logs: logs, ValueBytes: 256 * KiB, Client: sender, IsUnordered: true})
	}
	r.SetFaults(NewDiskLimit(Select(r, 30*MiB, 100*MiB)), r.Cluster.Nodes...)
	_, _, c := r.FindRoles(logs[0])
	burstCount := Select(r, 2, 12)
	for burst := range burstCount {
		if burst == burstCount/2 {
			r.Suspend(c)
		}
		for _, load := range loads {
			load.SubmitAppend(logs[0], r.Now())
		}
		r.Sleep(time.Second)
	}
	r.Resume(c)
	r.StopLoads()
	statistics := Summarize(Window{}, loads...)
	r.Require(statistics.Acknowledged > 0 && statistics.Refused == 0, "appends commit or fail explicitly (P3)", "%s",
		statistics.FormatOutcomes())
	r.ClearFaults(r.Cluster.Nodes...)
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), r.Cluster.Nodes...)
}
