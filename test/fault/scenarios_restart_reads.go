package fault

import (
	"fmt"
	"slices"
	"time"
)

func init() {
	Register("lookups-after-power-loss", "all nodes lose power, and then serve key lookups beside the appends",
		func(r *Run) { runLookupsAfterPowerLoss(r, Select(r, 20, 2000)) })
	Register("lookups-after-power-loss-one-log", "lookups-after-power-loss with one log",
		func(r *Run) { runLookupsAfterPowerLoss(r, 1) })
	Register("restart-during-catch-up", "a node is killed, and loses power, while it receives eight large logs",
		runRestartDuringCatchUp)
}

func runLookupsAfterPowerLoss(r *Run, logCount int) {
	r.StartCluster(Settings{})
	options := LoadOptions{Logs: r.CreateLogs(logCount, 3), Rate: r.getMainRate(), HasRecordKeys: true}
	load := r.StartLoad(options)
	r.Sleep(r.SelectDuration(2*time.Second, 30*time.Second))
	r.CutPower(r.Cluster.Nodes...)
	restartTime := r.Now()
	r.Restart(r.Cluster.Nodes...)
	load.StartLookups(options.Rate / 40)
	r.Sleep(resumeLimit + Select(r, time.Second, 15*time.Second))
	r.StopLoads()
	window := Window{From: restartTime + resumeLimit}
	r.ExpectNoMiss(load, window)
	r.Note("appends from 5 s after the restart", "%s", Summarize(window, load).FormatLatency())
	r.ExpectLongestWait(load.SummarizeReads(window), Deadline, "lookups from 5 s after the restart")
}

func runRestartDuringCatchUp(r *Run) {
	const resumeTimeLimit = 2 * time.Second
	r.StartCluster(Settings{BacklogLimitBytes: r.getBacklogLimit()})
	logs := r.CreateLogs(Select(r, 2, 8), 3)
	node := r.Cluster.Nodes[2]
	r.Kill(node)
	fillTime := r.SelectDuration(24*time.Second, 2*time.Minute)
	totalBytes := int64(fillTime.Seconds()) * int64(r.getMainRate()*RecordBytes)
	for _, log := range logs {
		r.fillLog(log, totalBytes/int64(len(logs)))
	}
	load := r.StartMainLoad(logs)
	diskLimit := NewDiskLimit(r.getMainRate() * 5000)
	r.RestartWithFaults(node, diskLimit)
	for _, interruption := range []struct {
		name string
		stop func()
	}{
		{"a kill", func() { r.Kill(node) }},
		{"a power loss", func() { r.CutPower(node) }},
	} {
		r.waitUntilReceived(node, totalBytes/4)
		interruption.stop()
		restartTime := r.Now()
		r.RestartWithFaults(node, diskLimit)
		r.waitUntilTransfersResume(node, logs)
		elapsed := r.Now() - restartTime
		r.ExpectAtFullSize(elapsed <= resumeTimeLimit, "every transfer resumes within 2 s of the restart after "+interruption.name,
			"%.2f s", elapsed.Seconds())
	}
	r.ClearFaults(node)
	r.Require(true, "catches up under load (I7)", "in %.1f s",
		r.WaitUntilCaughtUp(r.getRecoveryTimeout(), node).Seconds())
	r.StopLoads()
	r.ExpectNoMiss(load, Window{})
}

// waitUntilReceived waits until node has received sizeBytes more of snapshots.
func (r *Run) waitUntilReceived(node *Node, sizeBytes int64) {
	countReceivedBytes := r.TrackCounter(MetricSnapshotBytes, node)
	r.WaitUntil(r.getRecoveryTimeout(), "the transfers advance", func() error {
		if receivedBytes := countReceivedBytes(); receivedBytes < sizeBytes {
			return fmt.Errorf("receivedBytes=%d, expected %d", receivedBytes, sizeBytes)
		}
		return nil
	})
}

// waitUntilTransfersResume waits until node has stored a chunk of each of logs since its start.
func (r *Run) waitUntilTransfersResume(node *Node, logs []*Log) {
	r.WaitUntil(r.getRecoveryTimeout(), "every transfer resumes", func() error {
		replicas := r.FetchReplicas(node)
		logs = slices.DeleteFunc(slices.Clone(logs), func(log *Log) bool {
			replica := replicas[log.ID]
			return replica.GetRecovery().GetReceivedBytes() > 0 || replica.GetAppliedBytes() > MiB
		})
		if len(logs) > 0 {
			return fmt.Errorf("log=%s has received nothing", logs[0].Name)
		}
		return nil
	})
}
