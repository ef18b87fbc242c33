package fault

import "time"

func init() {
	Register("outage-beyond-deadline",
		"all nodes stop for longer than the deadline, so the client's queues begin with appends that are about to expire", runOutageBeyondDeadline)
}

func runOutageBeyondDeadline(r *Run) {
	const outageCount, settledDuration = 2, time.Second
	r.StartCluster(Settings{})
	load := r.StartMainLoad(r.CreateLogs(4, 3))
	// A commit must take longer than the interval between two appends, as it does between machines.
	r.SetFaults(NewFsyncDelay(20*time.Millisecond), r.Cluster.Nodes...)
	var returnTimes []time.Duration
	for range outageCount {
		for _, node := range r.Cluster.Nodes {
			r.Suspend(node)
		}
		r.Sleep(2*Deadline + time.Second)
		for _, node := range r.Cluster.Nodes {
			r.Resume(node)
		}
		returnTimes = append(returnTimes, r.Now())
		r.Sleep(resumeLimit + settledDuration)
	}
	r.StopLoads()
	for _, returnTime := range returnTimes {
		r.RequireResume(load, returnTime)
		r.ExpectNoMiss(load, Window{
			From: returnTime + resumeLimit - Deadline, To: returnTime + resumeLimit - Deadline + settledDuration,
		})
	}
}
