package fault

import (
	"fmt"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func init() {
	Register("rolling-restart", "SIGTERM and restart of each of 4 nodes, then the decommissioning of one",
		runRollingRestart)
	Register("zone-loss", "9 nodes in 3 zones lose a zone, and then one node for good", runZoneLoss)
	Register("catalog-down", "appends, failover, restarts and new clients while the catalog has no majority",
		runCatalogDown)
	Register("removal-without-quorum", "a replica is moved off a log that has two of its five voters",
		runRemovalWithoutQuorum)
	Register("restart-time", "time from a crash restart to readiness, and again with ten times the history",
		runRestartTime)
	Register("idempotent-retries", "retries from other clients under leader kills, snapshots and clock steps",
		runIdempotentRetries)
}

// fetchPlacement returns the names of the nodes that host each log, by log ID.
func (r *Run) fetchPlacement() map[uint64][]string {
	placement := map[uint64][]string{}
	r.WaitUntil(CallTimeout, "the logs are listed", func() error {
		listing, err := Call(r, r.Client.Admin().ListLogs, &weirv1.ListLogsRequest{})
		for _, log := range listing.GetLogs() {
			placement[log.Id] = slices.Sorted(slices.Values(log.Nodes))
		}
		return err
	})
	return placement
}

// waitForCatalogVoters waits until the catalog has its five voters, and returns them.
func (r *Run) waitForCatalogVoters() (voters []*Node) {
	r.WaitUntil(CallTimeout, "the catalog has five voters", func() error {
		listing, err := Call(r, r.Client.Admin().ListNodes, &weirv1.ListNodesRequest{})
		voters = nil
		for _, node := range listing.GetNodes() {
			if node.CatalogVoter {
				voters = append(voters, r.Cluster.FindNode(node.Name))
			}
		}
		if err == nil && len(voters) != 5 {
			return fmt.Errorf("voters=%v", ListNames(voters...))
		}
		return err
	})
	return voters
}

// waitUntilReplaced waits until each log has three replicas, none of them on node.
func (r *Run) waitUntilReplaced(node *Node) {
	r.WaitUntil(r.getRecoveryTimeout(), "the replicas of "+node.Name+" are replaced", func() error {
		for logID, names := range r.fetchPlacement() {
			if len(names) != 3 || slices.Contains(names, node.Name) {
				return fmt.Errorf("log=%d is on %v", logID, names)
			}
		}
		return nil
	})
}

func runRollingRestart(r *Run) {
	r.StartCluster(Settings{NodeCount: 4})
	load := r.StartMainLoad(r.CreateLogs(r.getMainLogCount(), 3))
	countElections := r.TrackCounter(MetricElections)
	for _, node := range r.Cluster.Nodes {
		r.monitor.sampleNode(node)
		node.Stop()
		r.Restart(node)
		r.WaitUntilHealthy(r.getRecoveryTimeout())
	}
	decommissionTime := r.Now()
	node := r.Cluster.Nodes[0]
	r.Note("rolling restart", "%d elections other than transfers", countElections())
	output, err := r.RunCommand("node", "decommission", node.Name)
	r.CheckError(err, "decommission: "+output)
	r.waitUntilReplaced(node)
	r.Note("decommissioned", "in %.1f s", (r.Now() - decommissionTime).Seconds())
	node.Kill()
	load.WaitForAcknowledgements(load.Rate)
	r.StopLoads()
	for _, window := range []Window{{To: decommissionTime}, {From: decommissionTime}} {
		r.ExpectNoMiss(load, window)
		r.Note("latency", "%s", Summarize(window, load).FormatLatency())
	}
}

func runZoneLoss(r *Run) {
	zones := []string{"a", "b", "c"}
	repairAfter := Select(r, 8*time.Second, 15*time.Second)
	r.StartCluster(Settings{
		NodeCount: 9, Zones: zones, Arguments: []string{fmt.Sprint("--repair-after=", repairAfter)},
	})
	r.waitForCatalogVoters()
	load := r.StartMainLoad(r.CreateLogs(r.getMainLogCount(), 3))
	zoneNodes := make([][]*Node, len(zones))
	for index, node := range r.Cluster.Nodes {
		zoneNodes[index%len(zones)] = append(zoneNodes[index%len(zones)], node)
	}

	// A stopped process refuses no connection, so its peers need their timeout, as with a zone that loses its network.
	zoneFailureTime := r.Now()
	for _, node := range zoneNodes[0] {
		r.Suspend(node)
	}
	r.Sleep(resumeLimit)
	for _, node := range zoneNodes[0] {
		node.Kill()
	}
	r.Restart(zoneNodes[0]...)
	r.WaitUntilHealthy(r.getRecoveryTimeout())

	destructionTime := r.Now()
	destroyed := zoneNodes[1][0]
	r.Kill(destroyed)
	r.waitUntilReplaced(destroyed)
	r.Require(true, "every log regains three replicas by itself", "in %.1f s, with --repair-after=%v",
		(r.Now() - destructionTime).Seconds(), repairAfter)
	r.StopLoads()
	narrowCount := 0
	for _, names := range r.fetchPlacement() {
		if slices.ContainsFunc(zoneNodes, func(nodes []*Node) bool {
			return !slices.ContainsFunc(nodes, func(node *Node) bool { return slices.Contains(names, node.Name) })
		}) {
			narrowCount++
		}
	}
	r.Require(narrowCount == 0, "every log spans the three zones", "%d do not", narrowCount)
	r.RequireResume(load, zoneFailureTime)
	r.Note("loss of a zone", "%s", Summarize(Window{To: destructionTime}, load).FormatOutcomes())
	r.ExpectNoMiss(load, Window{From: destructionTime})
	r.Note("latency during the repair", "%s", Summarize(Window{From: destructionTime}, load).FormatLatency())
}

func runCatalogDown(r *Run) {
	r.StartCluster(Settings{NodeCount: 6})
	// Draining keeps the logs off the three voters that will be killed.
	victims := r.waitForCatalogVoters()[:3]
	setDraining := func(isDraining bool) {
		for _, node := range victims {
			r.WaitUntil(CallTimeout, "the drain request is accepted", func() error {
				_, err := Call(r, r.Client.Admin().DrainNode, &weirv1.DrainNodeRequest{
					Node: node.Name, Cancel: !isDraining,
				})
				return err
			})
		}
	}
	setDraining(true)
	logs := r.CreateLogs(r.getMainLogCount(), 3)
	load := r.StartMainLoad(logs)
	for _, node := range victims {
		r.Kill(node)
	}
	_, err := Call(r, r.Client.Admin().CreateLogs, &weirv1.CreateLogsRequest{Names: []string{"refused"}})
	r.Require(err != nil, "the catalog is down", "%v", err)

	leader := r.FindLeader(logs[0])
	r.Kill(leader)
	failureTime := r.Now()
	load.WaitForAcknowledgements(2 * load.Rate)
	r.Restart(leader)
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), leader)
	// The restarted node is now part of every quorum, and must answer the new client from its copy of the catalog.
	other := r.ListOtherNodes(leader)[slices.IndexFunc(r.ListOtherNodes(leader), IsRunning)]
	r.Kill(other)
	newClient := r.NewClient()
	r.ResolveRoutes(newClient, logs)
	newLoad := r.StartLoad(LoadOptions{Logs: logs, Rate: load.Rate / 10, ReadRate: 50, Client: newClient})
	newLoad.WaitForAcknowledgements(2 * newLoad.Rate)
	r.StopLoads()
	r.RequireResume(load, failureTime)
	r.ExpectNoMiss(load, Window{})
	r.ExpectNoMiss(newLoad, Window{})
	r.CheckHistory(logs, "history, read without the catalog")
	r.Restart(append(victims[:3:3], other)...)
	setDraining(false)
	r.WaitUntilHealthy(r.getRecoveryTimeout())
}

func runRemovalWithoutQuorum(r *Run) {
	r.StartCluster(Settings{NodeCount: 6})
	voters := r.waitForCatalogVoters()
	// The one node without a catalog replica is among the three that fail, so the catalog keeps its majority and
	// only the log's own quorum stands in the way of the change.
	outsider := r.Cluster.Nodes[slices.IndexFunc(r.Cluster.Nodes, func(node *Node) bool { return !slices.Contains(voters, node) })]
	logs := r.CreateLogs(3, 5)
	placement := r.fetchPlacement()
	log := logs[slices.IndexFunc(logs, func(log *Log) bool { return slices.Contains(placement[log.ID], outsider.Name) })]
	isMember := func(node *Node) bool { return slices.Contains(placement[log.ID], node.Name) }
	spare := voters[slices.IndexFunc(voters, func(node *Node) bool { return !isMember(node) })]
	members := slices.DeleteFunc(voters, func(node *Node) bool { return node == spare })
	isolated := members[0]
	killed := []*Node{outsider, members[1]}
	removed := members[2]
	leader := members[3]
	r.TransferLeader(log, leader)
	load := r.StartMainLoad([]*Log{log})

	r.Isolate(isolated)
	load.WaitForAcknowledgements(load.Rate / 2)
	r.Kill(killed[0])
	r.Kill(killed[1])
	_, err := Call(r, r.GetAdminService(leader).MoveReplica, &weirv1.MoveReplicaRequest{
		Log: log.Name, FromNode: removed.Name, ToNode: spare.Name,
	})
	r.Note("request to remove "+removed.Name, "err=%v", err)
	requireUnavailable(r, log, load, "two of five voters commit nothing")
	replica := r.FetchReplica(removed, log)
	r.Require(replica.GetVoterCount() == 5, "the replica stays while there is no quorum", "%d voters",
		replica.GetVoterCount())

	r.Restart(killed...)
	r.ClearFaults(isolated)
	load.WaitForAcknowledgements(load.Rate)
	r.WaitUntil(r.getRecoveryTimeout(), "the request has either taken effect or failed", func() error {
		if names := r.fetchPlacement()[log.ID]; len(names) != 5 ||
			(err == nil && slices.Contains(names, removed.Name)) {
			return fmt.Errorf("the log is on %v", names)
		}
		return nil
	})
	r.WaitUntilHealthy(r.getRecoveryTimeout())
}

func runRestartTime(r *Run) {
	const readyLimit = 5 * time.Second
	restartCount := Select(r, 1, 5)
	r.StartCluster(Settings{})
	load := r.StartMainLoad(r.CreateLogs(r.getMainLogCount(), 3))
	node := r.Cluster.Nodes[2]
	// measureRestarts returns the times of consecutive restarts, in ascending order, and the history at the last one.
	measureRestarts := func() (times []time.Duration, recordCount int) {
		for range restartCount {
			recordCount = int(load.AcknowledgedCount())
			r.Kill(node)
			startTime := r.Now()
			r.Restart(node)
			elapsed := r.Now() - startTime
			replicaCount := len(r.FetchReplicas(node))
			r.Require(replicaCount == len(r.Logs), "a ready node runs every replica", "%d", replicaCount)
			r.Target(elapsed <= readyLimit, "ready within 5 s of a crash restart", "%.2f s with %d records",
				elapsed.Seconds(), recordCount)
			times = append(times, elapsed.Round(time.Millisecond))
		}
		slices.Sort(times)
		return times, recordCount
	}
	// The WAL to replay grows for one checkpoint interval of 10 s, whatever the history. Both measurements follow that.
	load.WaitForAcknowledgements(Select(r, 0, 12*load.Rate))
	first, recordCount := measureRestarts()
	load.WaitForAcknowledgements(10*recordCount - int(load.AcknowledgedCount()))
	second, _ := measureRestarts()
	// Only noise may separate the two: their ranges overlap, and their medians are close.
	median := restartCount / 2
	r.ExpectAtFullSize(second[0] <= first[restartCount-1] && second[median] <= first[median]+first[median]/4,
		"no slower with ten times the history", "%v, then %v", first, second)
}

func runIdempotentRetries(r *Run) {
	r.StartCluster(Settings{BacklogLimitBytes: 2 * MiB, BacklogLimitEntries: Select[int64](r, 200, 1000)})
	logs := r.CreateLogs(2, 3)
	load := r.StartKeyedLoad(logs, Select(r, 300, 2000))
	for round := range Select(r, 3, 20) {
		a, b, c := r.FindRoles(logs[0])
		// C gets the newest keys through a snapshot, and then decides about their repeats with its clock a day off.
		r.SetFaults(NewApplyLimit(1), c)
		countSnapshots := r.TrackCounter(MetricSnapshotsInstalled, c)
		r.WaitUntil(2*CallTimeout, c.Name+" installs a snapshot", func() error {
			if countSnapshots() == 0 {
				return fmt.Errorf("%s has not grown", MetricSnapshotsInstalled)
			}
			return nil
		})
		r.ClearFaults(c)
		step := int64(24*time.Hour) * int64(1-2*(round%2))
		r.SetFaults(&Faults{ClockOffsetNanos: &step}, c)
		r.SetFaults(&Faults{ClockOffsetNanos: new(-step)}, a, b)
		r.Kill(a)
		r.TransferLeader(logs[0], c)
		load.WaitForAcknowledgements(load.Rate)
		r.Restart(a)
		r.WaitUntilCaughtUp(r.getRecoveryTimeout(), a)
	}
	r.StopLoads()
	load.RequireOriginalOffsets()
	statistics := Summarize(Window{}, load.Load)
	r.Require(statistics.TimedOut == 0, "every key is acknowledged", "%d of %d",
		statistics.Offered-statistics.TimedOut, statistics.Offered)
}
