package fault

import "time"

func init() {
	Register("thaw-on-busy-disks", "a frozen node catches up while the load alone keeps every disk 85% busy",
		func(r *Run) { runThawOnBusyDisks(r, Select(r, 200, 2000), false) })
	Register("thaw-on-busy-disks-one-log", "thaw-on-busy-disks with one log, whose source cannot spare the write rate",
		func(r *Run) { runThawOnBusyDisks(r, 1, false) })
	Register("thaw-on-busy-disks-leader", "thaw-on-busy-disks-one-log, where the frozen node is the leader",
		func(r *Run) { runThawOnBusyDisks(r, 1, true) })
}

func runThawOnBusyDisks(r *Run, logCount int, isLeaderFrozen bool) {
	r.StartCluster(Settings{BacklogLimitBytes: Select[int64](r, 32*MiB, 64*MiB)})
	logs := r.CreateLogs(logCount, 3)
	// The small size has large values, because a disk of a few MB/s would take too long for a single request.
	valueBytes := Select(r, 16*KiB, RecordBytes)
	load := r.StartLoad(LoadOptions{Logs: logs, Rate: r.getMainRate(), ValueBytes: valueBytes})
	r.Sleep(Select(r, time.Second, 5*time.Second))
	// The WAL and the store together write about 2.35 bytes for each byte of a value.
	// The small size leaves more, because a limited disk also loses the time for which the node gets no CPU.
	r.SetFaults(NewDiskLimit(r.getMainRate()*valueBytes*Select(r, 300, 275)/100), r.Cluster.Nodes...)
	r.Sleep(Select(r, 0, 2*time.Second))
	// With many logs, this node leads a third of them.
	leader, node, _ := r.FindRoles(logs[0])
	if isLeaderFrozen {
		node = leader
	}
	r.Suspend(node)
	failureTime := r.Now()
	r.Sleep(r.SelectDuration(resumeLimit, resumeLimit))
	returnTime := r.Now()
	r.Resume(node)
	if logCount == 1 {
		// The transfer cannot gain on the writers before the limit is removed.
		r.Sleep(Select(r, 6*time.Second, 20*time.Second))
		r.ClearFaults(r.Cluster.Nodes...)
	}
	// A healthy follower applies a quiet log's entry up to 350 ms after its commit, and one of 200 logs nearly always
	// has such an entry.
	elapsed := r.waitUntilAppliedWithin(Select(r, 400*time.Millisecond, time.Second), r.getRecoveryTimeout(), node)
	r.Require(true, "catches up under load (I7)", "in %.1f s", elapsed.Seconds())
	r.Sleep(Select(r, 0, 5*time.Second))
	r.StopLoads()
	r.ClearFaults(r.Cluster.Nodes...)
	r.ExpectNoMiss(load, Window{})
	r.ExpectLongestWait(Summarize(Window{
		From: failureTime - Deadline, To: returnTime,
	}, load), stallWaitLimit, "in the outage")
	r.ExpectLongestWait(Summarize(Window{From: returnTime}, load), stallWaitLimit, "in the catch-up")
}
