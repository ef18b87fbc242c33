package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/fault/history"
)

func init() {
	Register("power-loss-quorum", "the only follower that has the newest appends loses power", runPowerLossInQuorum)
	Register("crash-inside-apply", "repeated power losses during apply, checkpoints and snapshot installs",
		runCrashInsideApply)
	Register("bit-flip", "one bit flips in a WAL, a segment and an index, and that node then leads", runBitFlips)
	Register("damaged-source", "both sources of a new replica have a damaged segment", runDamagedSource)
	Register("empty-disk-votes", "a follower returns empty while the leader is down", func(r *Run) { runLostDiskVotes(r, true, false) })
	Register("old-disk-votes-new-files", "the same with an earlier copy, as new files", func(r *Run) { runLostDiskVotes(r, true, true) })
	Register("old-disk-votes-same-files", "the same with an earlier copy, over the existing files", func(r *Run) { runLostDiskVotes(r, false, true) })
	Register("full-disk", "a follower's disk fills, then the leader's, then all; a deletion frees space", runFullDisks)
	Register("delete-and-recreate", "a node misses the deletion of a log and the creation of another with its name",
		runDeleteAndRecreate)
}

// unavailableDuration is how long a log must stay unavailable. It exceeds the time that a starting node waits for
// its witnesses, and many election rounds.
const unavailableDuration = 4 * time.Second

// startSingleLog starts three nodes with one log under load. The small backlog limit makes checkpoints frequent.
func startSingleLog(r *Run) (*Log, *Load) {
	r.StartCluster(Settings{BacklogLimitBytes: r.getBacklogLimit()})
	return r.CreateLogs(1, 3)[0], r.StartMainLoad(r.Logs)
}

// requireUnavailable checks that log, which is the only log of load, answers no read and no append.
func requireUnavailable(r *Run, log *Log, load *Load, expectation string) {
	r.Sleep(Deadline) // Acknowledgements from before the failure may be in transit.
	initialCount := load.AcknowledgedCount()
	ctx, cancel := context.WithTimeout(r.ctx, unavailableDuration-Deadline)
	defer cancel()
	_, err := r.Client.Read(ctx, log.Name, client.Position{}, 1)
	<-ctx.Done()
	count := load.AcknowledgedCount() - initialCount
	r.Require(err != nil && count == 0, expectation, "%d acknowledgements; read: %v", count, err)
}

func runPowerLossInQuorum(r *Run) {
	log, load := startSingleLog(r)
	a, b, c := r.FindRoles(log)
	// Without the partition, C would find the appends in its socket when it resumes.
	r.SetFaults(&Faults{DropFrom: ListNames(c), DropTo: ListNames(c)}, a, b)
	r.Suspend(c)
	// With a slow fsync, B always has unsynced writes, and an early acknowledgement would be lost.
	r.SetFaults(NewFsyncDelay(20*time.Millisecond), b)
	load.WaitForAcknowledgements(load.Rate)
	r.CutPower(b)
	// A stops before B restarts, so that it cannot send B the appends again.
	r.Suspend(a)
	r.Restart(b)
	r.Resume(c)
	r.FindLeader(log, b, c)
	load.WaitForAcknowledgements(load.Rate)
	r.StopLoads()
	r.CheckHistory(r.Logs, "B and C alone hold every acknowledged append")
	r.Resume(a)
	r.ClearFaults(a)
}

// runCrashInsideApply samples crash points on real files. TestCrashAtEveryOperation, in the packages wal, store
// and apply, visits every one on a simulated disk.
func runCrashInsideApply(r *Run) {
	r.StartCluster(Settings{BacklogLimitBytes: 2 * MiB, BacklogLimitEntries: 200})
	load := r.StartMainLoad(r.CreateLogs(Select(r, 4, 200), 3))
	_, _, c := r.FindRoles(r.Logs[0])
	for round := range Select(r, 8, 40) {
		r.SetFaults(NewFsyncDelay(10*time.Millisecond), c)
		r.Sleep(time.Duration(round%8) * 37 * time.Millisecond)
		r.CutPower(c)
		if round%2 == 0 {
			load.WaitForAcknowledgements(load.Rate) // C then needs a snapshot.
		}
		r.Restart(c)
	}
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), c)
	snapshotCount := r.FetchCounter(MetricSnapshotsInstalled, c)
	r.Require(snapshotCount > 0, "snapshots were installed", "%d", snapshotCount)
}

// readValue reads the record at offset, and adds the read to the history.
func readValue(r *Run, log *Log, offset uint64) []byte {
	startTime := r.Now()
	page, err := r.Client.Read(r.ctx, log.Name, client.AtOffset(offset), 1)
	if err != nil || len(page.Records) != 1 {
		r.Fatalf("read offset=%d: %d records, err=%v", offset, len(page.Records), err)
	}
	value := page.Records[0].Value
	r.History.AddRead(history.Read{
		Log: log.Index, StartTime: startTime, EndTime: r.Now(), EndOffset: page.EndOffset,
		Records: []history.Observation{{Offset: offset, ID: r.History.IdentifyValue(value)}},
	})
	return value
}

// findValue returns a file of node that matches pattern and contains value, or "".
func findValue(r *Run, node *Node, pattern string, value []byte) string {
	for _, path := range r.ListFiles(node, pattern) {
		if content, _ := os.ReadFile(path); bytes.Contains(content, value) {
			return path
		}
	}
	return ""
}

func flipBitInValue(r *Run, node *Node, pattern string, value []byte) {
	path := findValue(r, node, pattern, value)
	if path == "" {
		r.Fatalf("no file of %s that matches %s holds the record", node.Name, pattern)
	}
	r.FlipBit(path, func(content []byte) int { return bytes.Index(content, value) + len(value)/2 })
}

func fetchNodeID(r *Run, node *Node) uint32 {
	status, err := Call(r, r.GetAdminService(node).GetNodeStatus, &weirv1.GetNodeStatusRequest{OmitReplicas: true})
	r.CheckError(err, "get the status of "+node.Name)
	return status.Status.Node.Id
}

// pinRecordInWAL stops apply on node, and returns the value of a record that its WAL must keep and that later
// frames follow. An applied record may be in a retired WAL segment, which recovery does not read.
func pinRecordInWAL(r *Run, node *Node, log *Log, load *Load) []byte {
	r.SetFaults(NewApplyLimit(1), node)
	load.WaitForAcknowledgements(load.Rate / 10)
	offset := log.acknowledgedEnd.Load() - 1
	r.WaitUntil(r.getRecoveryTimeout(), node.Name+" holds later records", func() error {
		if replica := r.FetchReplicas(node)[log.ID]; replica.GetNextOffset() < offset+uint64(load.Rate/5) {
			return fmt.Errorf("offset=%d, replica=%v", offset, replica)
		}
		return nil
	})
	return readValue(r, log, offset)
}

func runBitFlips(r *Run) {
	const earlyOffset = 10
	log, load := startSingleLog(r)
	load.WaitForAcknowledgements(2 * load.Rate)
	_, _, c := r.FindRoles(log)
	waitUntilCaughtUp := func() { r.WaitUntilCaughtUp(r.getRecoveryTimeout(), c) }
	leadAfterDamage := func(damage func()) {
		r.Kill(c)
		damage()
		r.Restart(c)
		r.WaitUntilHealthy(r.getRecoveryTimeout())
		r.TransferLeader(log, c)
		endOffset := log.acknowledgedEnd.Load()
		for offset := uint64(earlyOffset); offset < endOffset; offset += endOffset/50 + 1 {
			readValue(r, log, offset)
		}
	}

	waitUntilCaughtUp()
	formerID := fetchNodeID(r, c)
	recentValue := pinRecordInWAL(r, c, log, load)
	leadAfterDamage(func() { flipBitInValue(r, c, walPattern, recentValue) })
	nodeID := fetchNodeID(r, c)
	r.Require(nodeID != formerID, "WAL damage is not taken for a torn tail", "node ID %d became %d", formerID, nodeID)

	earlyValue := readValue(r, log, earlyOffset)
	waitUntilCaughtUp()
	leadAfterDamage(func() { flipBitInValue(r, c, segmentPattern, earlyValue) })
	path := findValue(r, c, segmentPattern, earlyValue)
	r.Require(path != "" && fetchNodeID(r, c) == nodeID, "the segment is repaired from a peer",
		"offset=%d is intact in %q", earlyOffset, path)

	r.WaitUntil(r.getRecoveryTimeout(), "the log is long enough for an index file", func() error {
		if len(r.ListFiles(c, indexPattern)) == 0 {
			return fmt.Errorf("no file matches %s", indexPattern)
		}
		return nil
	})
	waitUntilCaughtUp()
	leadAfterDamage(func() {
		paths := r.ListFiles(c, indexPattern)
		r.Require(len(paths) > 0, "an index exists", "%d files", len(paths))
		for _, path := range paths {
			r.FlipBit(path, func(content []byte) int { return len(content) / 2 })
		}
	})
}

func runDamagedSource(r *Run) {
	const firstOffset = 10
	log, load := startSingleLog(r)
	load.WaitForAcknowledgements(3 * load.Rate)
	a, b, c := r.FindRoles(log)
	// Whichever source the new replica begins with, it meets damage. Each value is read before any damage.
	var values [][]byte
	for offset := range uint64(4) {
		values = append(values, readValue(r, log, firstOffset+offset))
	}
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), a, b)
	sources := []*Node{a, b, a, b}
	for index, value := range values {
		flipBitInValue(r, sources[index], segmentPattern, value)
	}
	r.Kill(c)
	r.EraseDisk(c)
	r.Restart(c)
	r.Require(true, "the new replica recovers", "in %.1f s", r.WaitUntilHealthy(r.getRecoveryTimeout()).Seconds())
	checkRepairs := func(expectedCount int) error {
		var damaged []string
		for index, value := range values {
			if findValue(r, sources[index], segmentPattern, value) == "" {
				damaged = append(damaged, fmt.Sprintf("offset=%d on %s", firstOffset+index, sources[index].Name))
			}
		}
		if len(values)-len(damaged) < expectedCount {
			return fmt.Errorf("damaged=%v", damaged)
		}
		return nil
	}
	// However the transfer changes between the sources, it meets two of the four damaged records.
	r.WaitUntil(r.getRecoveryTimeout(), "the sources repair what the transfer found", func() error { return checkRepairs(2) })
	r.WaitUntil(r.getRecoveryTimeout(), "the sources repair what weir verify finds", func() error {
		_, _ = r.RunCommand("verify") // It fails while it finds damage.
		return checkRepairs(len(values))
	})
}

func runLostDiskVotes(r *Run, isErased, isRestored bool) {
	log, load := startSingleLog(r)
	a, b, c := r.FindRoles(log)
	// C is cut off before the copy is made, so it witnesses nothing that would expose the copy.
	r.Isolate(c)
	var backup string
	if isRestored {
		r.Kill(b)
		backup = r.CopyDisk(b)
		r.Restart(b)
	}
	load.WaitForAcknowledgements(load.Rate)
	r.Kill(b)
	r.Kill(a)
	if isErased {
		r.EraseDisk(b)
	}
	if isRestored {
		r.RestoreDisk(b, backup)
	}
	r.CheckError(b.Start(), "restart "+b.Name)
	r.ClearFaults(c)
	initialTerm := r.FetchReplica(c, log).GetTerm()
	r.Sleep(Deadline)
	requireUnavailable(r, log, load, "the log waits for A")
	replica := r.FetchReplica(c, log)
	r.Require(replica.GetRole() != "leader" && replica.GetLeader() != b.Name, "B and C elect no leader",
		"C is %s, leader=%q, term %d became %d", replica.GetRole(), replica.GetLeader(), initialTerm, replica.GetTerm())
	r.Restart(a)
	returnTime := r.Now()
	r.WaitUntilHealthy(r.getRecoveryTimeout())
	load.WaitForAcknowledgements(load.Rate)
	r.StopLoads()
	r.RequireResume(load, returnTime)
}

func runFullDisks(r *Run) {
	// The deletion must free more than the 64 MiB that a node reserves, and a WAL segment.
	const fillerBytes, fillerValueBytes = 128 * MiB, 512 * KiB
	r.StartCluster(Settings{})
	logs := r.CreateLogs(2, 3)
	log := logs[0]
	filler := logs[1]
	filler.IsDeleted = true
	for storedBytes := 0; storedBytes < fillerBytes; storedBytes += fillerValueBytes {
		r.WaitUntil(CallTimeout, "the filler is appended", func() error {
			_, err := r.Client.Append(r.ctx, filler.Name, client.Record{Value: make([]byte, fillerValueBytes)})
			return err
		})
	}
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), r.Cluster.Nodes...)
	load := r.StartLoad(LoadOptions{Logs: logs[:1], Rate: 500, ReadRate: 50})
	diskFull := &Faults{DiskFull: new(true)}
	a, _, c := r.FindRoles(log)
	for _, node := range []*Node{c, a} {
		r.SetFaults(diskFull, node)
		r.RequireProblem(func(cause, message string) bool { return cause == "disk-space" && strings.Contains(message, node.Name) }, "weir status names the full disk")
		load.WaitForAcknowledgements(2 * load.Rate)
		r.ClearFaults(node)
		r.WaitUntilHealthy(r.getRecoveryTimeout())
		r.WaitUntilCaughtUp(r.getRecoveryTimeout(), node)
	}

	fullTime := r.Now()
	r.SetFaults(diskFull, r.Cluster.Nodes...)
	// An append that is admitted before the leader notices can only time out. A deadline later, none may be admitted.
	r.Sleep(Deadline)
	for _, fullLog := range logs {
		_, err := Call(r, r.GetLogService(r.FindLeader(fullLog)).Append, &weirv1.AppendRequest{
			Log: fullLog.Name, Records: []*weirv1.Record{{}},
		})
		r.Require(err != nil && strings.Contains(err.Error(), "disks are full"),
			"full disks refuse an append explicitly", "%v", err)
	}
	readValue(r, log, 0)
	readValue(r, log, log.acknowledgedEnd.Load()-1)
	_, err := Call(r, r.Client.Admin().DeleteLog, &weirv1.DeleteLogRequest{Name: filler.Name})
	r.CheckError(err, "delete a log while every disk is full")
	deletionTime := r.Now()
	load.WaitForAcknowledgements(2 * load.Rate)
	r.Require(true, "appends resume without a restart", "%.1f s from the deletion to %d acknowledgements",
		(r.Now() - deletionTime).Seconds(), 2*load.Rate)
	r.StopLoads()
	r.ExpectNoMiss(load, Window{To: fullTime - Deadline})
	r.ClearFaults(r.Cluster.Nodes...)
}

func runDeleteAndRecreate(r *Run) {
	oldLog, oldLoad := startSingleLog(r)
	_, _, c := r.FindRoles(oldLog)
	oldFiles := fmt.Sprintf("node-*/store/%x-*", oldLog.ID)
	r.WaitUntilCaughtUp(r.getRecoveryTimeout(), c)
	// Applied records stay in the write buffer until it fills or a checkpoint is due.
	r.WaitUntil(r.getRecoveryTimeout(), "C stores the old log", func() error {
		if len(r.ListFiles(c, oldFiles)) == 0 {
			return fmt.Errorf("no file matches %s", oldFiles)
		}
		return nil
	})
	reader := r.NewClient().NewReader(oldLog.Name, client.Position{})
	defer reader.Close()
	_, err := reader.Next(r.ctx)
	r.CheckError(err, "read the old log")
	r.Kill(c)
	oldLoad.Stop()
	r.CheckHistory(r.Logs, "history of the old log")
	contents, err := r.readContents(r.ctx, oldLog)
	r.CheckError(err, "read the old log")

	_, err = Call(r, r.Client.Admin().DeleteLog, &weirv1.DeleteLogRequest{Name: oldLog.Name})
	r.CheckError(err, "delete the log")
	oldLog.IsDeleted = true
	newLogs := r.CreateNamedLogs(&weirv1.CreateLogsRequest{Names: []string{oldLog.Name}, ReplicaCount: 3})
	// The new log grows as long as the old one, so that a reader could continue if offsets were used again.
	r.StartMainLoad(newLogs).WaitForAcknowledgements(len(contents.IDs))
	r.Restart(c)
	r.WaitUntil(CallTimeout, "C discards the old log", func() error {
		if replica, paths := r.FetchReplica(c, oldLog), r.ListFiles(c, oldFiles); replica != nil || len(paths) > 0 {
			return fmt.Errorf("replica=%v, files=%v", replica, paths)
		}
		return nil
	})

	ctx, cancel := context.WithTimeout(r.ctx, CallTimeout)
	defer cancel()
	foreignCount := 0
	for err == nil {
		var records []client.StoredRecord
		records, err = reader.Next(ctx)
		foreignCount += len(slices.DeleteFunc(records, func(record client.StoredRecord) bool {
			return record.Offset < uint64(len(contents.IDs)) &&
				contents.IDs[record.Offset] == r.History.IdentifyValue(record.Value)
		}))
	}
	r.Require(errors.Is(err, client.ErrNotFound) && foreignCount == 0, "the old reader gets an explicit error",
		"%v; %d records of the new log", err, foreignCount)
	r.WaitUntilHealthy(r.getRecoveryTimeout())
}
