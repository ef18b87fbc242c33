package fault

import (
	"context"
	"fmt"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/fault/history"
)

// NewExternalScenario returns a scenario that records and checks a history against a cluster that is already
// running at servers, without TLS. It injects no fault: the operator does, and ends them all before the load ends.
func NewExternalScenario(servers []string) Scenario {
	return Scenario{Name: "external", Description: "load and history check against running nodes", Execute: func(r *Run) {
		r.Cluster = &devcluster.Cluster{}
		r.isExternal = true
		for _, address := range servers {
			r.Cluster.Nodes = append(r.Cluster.Nodes, &Node{Name: address, Address: address})
		}
		r.Client = r.NewClient()
		runExternalLoad(r)
	}}
}

func runExternalLoad(r *Run) {
	for _, replicaCount := range []int{3, min(5, (len(r.Cluster.Nodes)-1)|1)} {
		request := &weirv1.CreateLogsRequest{ReplicaCount: uint32(replicaCount)}
		for index := range Select(r, 5, 100) {
			request.Names = append(request.Names, fmt.Sprintf("history-%d-%d", r.startTime.Unix(), len(r.Logs)+index))
		}
		r.CreateNamedLogs(request)
	}
	rate := Select(r, 500, 3000)
	load := r.StartLoad(LoadOptions{Logs: r.Logs, Rate: rate, ReadRate: rate / 10})
	keyedLoad := r.StartKeyedLoad(r.Logs, rate/20)
	r.Note("load started", "Unix time of second 0: %.3f", float64(r.startTime.UnixMilli())/1000)
	r.Sleep(r.SelectDuration(2*time.Second, 10*time.Minute))
	r.StopLoads()
	statistics := Summarize(Window{}, load)
	r.Note("outcomes", "%s; %s", statistics.FormatOutcomes(), statistics.FormatLatency())
	r.noteMissedPeriods(load)
	keyedLoad.RequireOriginalOffsets()
	r.checkRefusals()
	r.CheckHistory(r.Logs, "history: P1, P2, P3, I8")
	r.Note("healthy", "after %.1f s", r.WaitUntilHealthy(HealthTimeout).Seconds())
	ctx, cancel := context.WithTimeout(r.ctx, HealthTimeout)
	defer cancel()
	response, err := r.Client.Admin().Verify(ctx, &weirv1.VerifyRequest{})
	r.Require(err == nil && len(response.Failures) == 0, "weir verify", "%v, err=%v", response, err)
}

// noteMissedPeriods reports each run of seconds in which an append missed its deadline, for comparison with the
// times of the operator's faults.
func (r *Run) noteMissedPeriods(load *Load) {
	missedCounts := make([]int, r.Now()/time.Second+2)
	for operation := range load.writer.Appends() {
		if operation.Outcome != history.Acknowledged || operation.EndTime-operation.DueTime > Deadline {
			missedCounts[operation.DueTime/time.Second]++
		}
	}
	firstSecond := 0
	total := 0
	for second, count := range missedCounts {
		if count == 0 && total > 0 {
			r.Note("missed deadlines", "%d due in seconds %d to %d", total, firstSecond, second)
		}
		total += count
		if count == 0 {
			firstSecond = second + 1
			total = 0
		}
	}
}
