package fault

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func init() {
	Register("hung-disk-replaced", "the replicas of a node that answers, but whose disk hangs, move to other nodes", func(r *Run) {
		runDegradedNodeReplacement(r, NewFsyncDelay(time.Hour))
	})
	Register("pausing-replica-replaced", "the replicas of a node that applies too slowly, and so keep importing or pausing, move to other nodes", func(r *Run) {
		runDegradedNodeReplacement(r, NewApplyLimit(1))
	})
	Register("lost-wal-keeps-records", "a node loses its WAL, joins again, and copies only what its segments lack",
		runLostWALKeepsRecords)
	Register("lost-wal-of-sole-replica",
		"the only replica of a log loses its WAL, and the log is recovered from its segments", runLostWALOfSoleReplica)
	Register("empty-disk-refilled",
		"a node returns with an empty disk and gets its replicas back, although its zone has a spare node", runEmptyDiskRefilled)
	Register("damaged-keys",
		"a replica cannot start because its idempotency keys are damaged; the node's other logs go on", runDamagedKeys)
	Register("old-disk-of-sole-voter", "a node returns with a copy from when it held the only replica of a log",
		runOldDiskOfSoleVoter)
}

func runDegradedNodeReplacement(r *Run, faults *Faults) {
	repairAfter := Select(r, 5*time.Second, 15*time.Second)
	// Every log must be busy enough to reach the limit several times within repairAfter.
	r.StartCluster(Settings{
		NodeCount: 4, BacklogLimitBytes: r.getBacklogLimit(), BacklogLimitEntries: Select[int64](r, 100, 2000),
		Arguments: []string{fmt.Sprint("--repair-after=", repairAfter)},
	})
	logs := r.CreateLogs(Select(r, 4, 20), 3)
	load := r.StartMainLoad(logs)
	node := r.FindLeader(logs[0])
	replicaCount := len(r.FetchReplicas(node))
	onsetTime := r.Now()
	r.SetFaults(faults, node)
	r.waitUntilReplaced(node)
	elapsed := r.Now() - onsetTime
	r.Require(elapsed >= repairAfter, "the replicas move by themselves, after --repair-after", "%d replicas in %.1f s, with --repair-after=%v",
		replicaCount, elapsed.Seconds(), repairAfter)
	r.ClearFaults(node)
	r.WaitUntilHealthy(r.getRecoveryTimeout())
	r.StopLoads()
	r.ExpectNoMiss(load, Window{})
}

func runLostWALKeepsRecords(r *Run) {
	r.StartCluster(Settings{BacklogLimitBytes: 2 * MiB})
	logs := r.CreateLogs(2, 3)
	for _, log := range logs {
		r.fillLog(log, Select[int64](r, 16*MiB, GiB))
	}
	load := r.StartLoad(LoadOptions{Logs: logs, Rate: r.getMainRate() / 10, ReadRate: 50})
	_, _, c := r.FindRoles(logs[0])
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), c)
	formerID := fetchNodeID(r, c)
	storedBytes := uint64(0)
	for _, replica := range r.FetchReplicas(c) {
		storedBytes += replica.StoredBytes
	}
	// The damage is near the end at the small size, and in a sealed segment at full size.
	value := readValue(r, logs[0], Select[uint64](r, 900, 10))
	r.Kill(c)
	flipBitInValue(r, c, segmentPattern, value)
	for _, path := range r.ListFiles(c, walPattern) {
		r.CheckError(os.RemoveAll(filepath.Dir(path)), "remove the WAL")
	}
	countReceivedBytes := r.TrackCounter(MetricSnapshotBytes, c)
	r.Restart(c)
	recoveryTime := r.WaitUntilHealthy(r.getRecoveryTimeout())
	r.Require(fetchNodeID(r, c) != formerID, "the node joins again", "in %.1f s", recoveryTime.Seconds())
	r.WaitUntil(r.getRecoveryTimeout(), "the damaged record is replaced without being read", func() error {
		if findValue(r, c, segmentPattern, value) == "" {
			return fmt.Errorf("no segment of %s holds it", c.Name)
		}
		return nil
	})
	receivedBytes := countReceivedBytes()
	r.Require(receivedBytes < int64(storedBytes/2), "the records that verify are kept", "%s copied, %s were stored",
		formatMiB(receivedBytes), formatMiB(int64(storedBytes)))
	r.StopLoads()
	r.ExpectNoMiss(load, Window{})
}

func runLostWALOfSoleReplica(r *Run) {
	r.StartCluster(Settings{BacklogLimitBytes: 2 * MiB})
	log := r.CreateLogs(1, 1)[0]
	node := r.FindLeader(log)
	r.fillLog(log, Select[int64](r, 16*MiB, GiB))
	r.WaitUntil(r.getRecoveryTimeout(), "a checkpoint covers every record", func() error {
		if count := r.FetchReplica(node, log).GetBacklogEntries(); count > 0 {
			return fmt.Errorf("backlogEntries=%d", count)
		}
		return nil
	})
	r.Kill(node)
	for _, path := range r.ListFiles(node, walPattern) {
		r.CheckError(os.RemoveAll(filepath.Dir(path)), "remove the WAL")
	}
	r.Restart(node)
	r.WaitUntil(r.getRecoveryTimeout(), "the log is recovered", func() error {
		_, err := r.RunCommand("log", "recover", log.Name, "--yes")
		return err
	})
	r.WaitUntilHealthy(r.getRecoveryTimeout())
	load := r.StartLoad(LoadOptions{Logs: r.Logs, Rate: r.getMainRate() / 10, ReadRate: 50})
	load.WaitForAcknowledgements(load.Rate)
	r.StopLoads()
	r.ExpectNoMiss(load, Window{})
}

func runEmptyDiskRefilled(r *Run) {
	r.StartCluster(Settings{NodeCount: 6, Zones: []string{"a", "b", "c"}})
	r.waitForCatalogVoters()
	// The rate is too low to start balancing by load.
	load := r.StartLoad(LoadOptions{Logs: r.CreateLogs(Select(r, 30, 2000), 3), Rate: 150, ReadRate: 15})
	for _, node := range r.Cluster.Nodes[3:] {
		formerPlacement := r.fetchPlacement()
		r.Kill(node)
		// The controller's connection to the node reaches its longest reconnection delay.
		r.Sleep(2 * time.Second)
		r.EraseDisk(node)
		r.Restart(node)
		r.WaitUntilHealthy(r.getRecoveryTimeout())
		changedCount := 0
		for id, names := range r.fetchPlacement() {
			if !slices.Equal(names, formerPlacement[id]) {
				changedCount++
			}
		}
		r.Require(changedCount == 0, "every log keeps its nodes", "%d changed; %s has %d replicas",
			changedCount, node.Name, len(r.FetchReplicas(node)))
	}
	r.StopLoads()
	r.ExpectNoMiss(load, Window{})
}

func runDamagedKeys(r *Run) {
	r.StartCluster(Settings{BacklogLimitBytes: 2 * MiB})
	log := r.CreateLogs(1, 3)[0]
	soleLog := r.CreateLogs(1, 1)[0]
	node := r.FindLeader(soleLog)
	r.TransferLeader(log, node)
	load := r.StartKeyedLoad(r.Logs, Select(r, 1000, 4000))
	load.WaitForAcknowledgements(3 * load.Rate)
	formerID := fetchNodeID(r, node)
	formerReplica := r.FetchReplica(node, log).GetReplicaId()
	r.Kill(node)
	for _, path := range r.ListFiles(node, fmt.Sprintf("node-*/store/%x-*", log.ID)) {
		r.CheckError(os.Truncate(path, 0), "damage the store")
	}
	r.Restart(node)
	recoveryTime := r.WaitUntilHealthy(r.getRecoveryTimeout())
	r.Require(fetchNodeID(r, node) == formerID && r.FetchReplica(node, log).GetReplicaId() != formerReplica,
		"only the damaged replica is replaced", "in %.1f s", recoveryTime.Seconds())
	r.StopLoads()
	load.RequireOriginalOffsets()
}

func runOldDiskOfSoleVoter(r *Run) {
	r.StartCluster(Settings{})
	log := r.CreateLogs(1, 1)[0]
	node := r.FindLeader(log)
	r.Kill(node)
	backup := r.CopyDisk(node)
	r.Restart(node)
	load := r.StartMainLoad(r.Logs)
	r.WaitUntil(CallTimeout, "the log has three replicas", func() error {
		_, err := Call(r, r.Client.Admin().UpdateLog, &weirv1.UpdateLogRequest{
			Name: log.Name, ReplicaCount: new(uint32(3)),
		})
		if count := r.FetchReplica(node, log).GetVoterCount(); err == nil && count != 3 {
			err = fmt.Errorf("voterCount=%d", count)
		}
		return err
	})
	load.WaitForAcknowledgements(2 * load.Rate)

	for _, member := range r.Cluster.Nodes {
		r.Kill(member)
	}
	r.EraseDisk(node)
	r.RestoreDisk(node, backup)
	r.CheckError(node.Start(), "restart "+node.Name)
	requireUnavailable(r, log, load, "the old copy does not elect itself")
	r.Restart(r.ListOtherNodes(node)...)
	load.WaitForAcknowledgements(load.Rate)
	r.WaitUntilHealthy(r.getRecoveryTimeout())
}
