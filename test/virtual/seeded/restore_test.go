package seeded

// This file follows the procedures of "Copy and restore" and "A lost majority" in docs/recovery.md.

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// restoreBackup gives a stopped node the files of backup, on its own disk or on a new one.
func (s *scenario) restoreBackup(node *virtual.Node, backup *disk.Disk) {
	if s.drawBool() {
		node.Disk = disk.New()
	}
	require.NoError(s.t, node.Disk.RestoreFiles(backup, false))
}

// replaceVolumes moves one member after another to a copy of its directory, which must need no recovery.
func (s *scenario) replaceVolumes() {
	s.restoreHealth()
	for _, node := range s.shuffleNodes(s.members) {
		node.Terminate()
		backup := node.Disk.Clone()
		node.Disk = disk.New()
		require.NoError(s.t, node.Disk.RestoreFiles(backup, false))
		s.restoreHealth()
	}
}

// erasure tracks, for each log, what the directories that an operator keeps or copies hold.
type erasure struct {
	*scenario
	logIDs  []uint64
	changes []forcedChange
	// completeOffsets has, for each log, the erasedOffset of the preserved replicas that lack no history.
	completeOffsets []uint64
}

// beginErasure ends the period of every log. Every replica then has the records of those periods.
func (s *scenario) beginErasure() *erasure {
	s.restoreHealth()
	e := &erasure{scenario: s, completeOffsets: make([]uint64, len(s.logs))}
	for _, log := range s.logs {
		require.NoError(s.t, s.endPeriod(log, time.Minute), "read %s", log.name)
		endOffset := log.getLastPeriod().EndOffset()
		e.changes = append(e.changes, forcedChange{keptOffset: endOffset, trimmedOffset: log.maxFirstOffset})
		e.logIDs = append(e.logIDs, s.describeSettledLog(log).Id)
	}
	s.WaitUntil("every replica has the records", s.CompareReplicas)
	return e
}

// describeSettledLog waits until the replicas of log are not moving.
func (s *scenario) describeSettledLog(log *logState) (description *weirv1.DescribeLogResponse) {
	s.WaitUntil(log.name+" has no problem", func(ctx context.Context) (err error) {
		description, err = s.members[0].Admin.DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: log.name})
		if description.GetProblem() != "" {
			return errors.New(description.Problem)
		}
		return err
	})
	return description
}

// preserveRecords notes that the operator does not erase the records which nodes have applied, and still store after
// endProcesses.
func (e *erasure) preserveRecords(nodes []*virtual.Node, endProcesses func()) {
	replicas := map[*virtual.Node][]*weirv1.ReplicaStatus{}
	for _, node := range nodes {
		replicas[node] = e.listHostedReplicas(node)
	}
	// A replica may apply a record before its own WAL has synced it.
	time.Sleep(20 * time.Millisecond)
	endProcesses()
	for _, node := range nodes {
		for _, replica := range replicas[node] {
			if index := slices.Index(e.logIDs, replica.LogId); index >= 0 && hasStore(node, replica.LogId) {
				e.logEvent("preserves", "replica", replica)
				e.changes[index].erasedOffset = max(e.changes[index].erasedOffset, replica.AppliedOffset)
				if !replica.LacksHistory {
					e.completeOffsets[index] = max(e.completeOffsets[index], replica.AppliedOffset)
				}
			}
		}
	}
}

func hasStore(node *virtual.Node, logID uint64) bool {
	pattern := fmt.Sprintf("/store/%x-", logID)
	return slices.ContainsFunc(node.Disk.ListFiles("/"), func(path string) bool { return strings.Contains(path, pattern) })
}

// crashBeforeErasure crashes nodes. The operator then erases the directories of all members but kept.
func (e *erasure) crashBeforeErasure(nodes, kept []*virtual.Node) {
	if len(kept) > 0 {
		// After a crash, the files of a replica that a move has just deleted may remain.
		for _, log := range e.logs {
			e.describeSettledLog(log)
		}
	}
	e.preserveRecords(kept, func() { e.crashNodes(nodes...) })
	for index := range e.changes {
		e.changes[index].erasureTime = e.getTime()
	}
}

func (e *erasure) beginPeriods() {
	for index, log := range e.logs {
		e.beginPeriod(log, &e.changes[index])
	}
}

// changePlacement moves a replica of a log or changes their count, also to 1. The log may then continue from an empty
// copy, with its records in an archive.
func (e *erasure) changePlacement() {
	log := e.drawLog()
	e.changes[log.index].keptOffset = 0
	if e.drawBool() {
		e.moveReplicaOfLog(log)
	} else {
		replicaCount := drawElement(e.random, 1, e.drawReplicaCount())
		request := &weirv1.UpdateLogRequest{Name: log.name, ReplicaCount: &replicaCount, Confirm: true}
		tryOperation(e.scenario, adminClient.UpdateLog, request)
	}
	e.sleepBetween(0, 500*time.Millisecond)
}

// copyDisks copies nodes at once or in turn.
func (e *erasure) copyDisks(nodes []*virtual.Node, changesPlacement bool) map[*virtual.Node]*disk.Disk {
	backups := map[*virtual.Node]*disk.Disk{}
	for group := range slices.Chunk(nodes, drawElement(e.random, 1, len(nodes))) {
		e.preserveRecords(group, func() {
			for _, node := range group {
				node.Stop()
			}
		})
		for _, node := range group {
			backups[node] = node.Disk.Clone()
		}
		e.restoreHealth()
		if changesPlacement {
			e.changePlacement()
		}
	}
	return backups
}

// restoreDisks copies restored, and later crashes all members and restores those copies. kept are the other members.
func (e *erasure) restoreDisks(restored, kept []*virtual.Node, changesPlacement bool) {
	backups := e.copyDisks(restored, changesPlacement)
	e.sleepBetween(0, 2*time.Second)
	e.crashBeforeErasure(e.members, kept)
	e.logEvent("restores the disks", "nodes", virtual.ListNames(restored...))
	for _, node := range restored {
		e.restoreBackup(node, backups[node])
	}
}

// restoreCluster restores copies of the members, and recovers every log by its name. One member may keep its disk, and
// start with the others or after the recovery.
func (s *scenario) restoreCluster() {
	e := s.beginErasure()
	nodes := s.shuffleNodes(s.members)
	restoredCount := len(nodes) - s.random.IntN(2)
	e.restoreDisks(nodes[:restoredCount], nodes[restoredCount:], false)
	for _, node := range nodes[:drawElement(s.random, restoredCount, len(nodes))] {
		s.startNode(node)
	}
	time.Sleep(5 * time.Second)
	// The first call after a power loss finds a broken connection.
	s.WaitUntil(nodes[0].Name+" answers", func(ctx context.Context) error {
		_, err := nodes[0].Admin.GetNodeStatus(ctx, &weirv1.GetNodeStatusRequest{})
		return err
	})
	require.True(s.t, s.requestRecovery(nodes[0], catalogLogName).GetRecovered())
	for _, log := range s.logs {
		require.True(s.t, s.requestRecovery(nodes[0], log.name).GetRecovered(), log.name)
	}
	s.restoreHealth()
	e.beginPeriods()
}

// restoreChangedCluster restores copies of two or more members, between and after which replicas have moved. It
// recovers only what the status asks for.
func (s *scenario) restoreChangedCluster() {
	e := s.beginErasure()
	nodes := s.shuffleNodes(s.members)
	restoredCount := drawElement(s.random, len(nodes), 2+s.random.IntN(len(nodes)-1))
	e.changePlacement()
	e.restoreDisks(nodes[:restoredCount], nodes[restoredCount:], true)
	e.recoverChangedCluster(nodes[0])
}

// recoverChangedCluster starts the members, and makes the calls to node that its status asks for.
func (e *erasure) recoverChangedCluster(node *virtual.Node) {
	s := e.scenario
	s.healFaults()
	s.sleepBetween(2*time.Second, 4*time.Second)
	s.WaitUntil("the restored cluster is healthy", func(ctx context.Context) error {
		status, _ := node.Admin.GetStatus(ctx, &weirv1.GetStatusRequest{}) // The next attempt repeats a failed call.
		for _, problem := range status.GetProblems() {
			for _, name := range problem.Logs {
				if problem.Cause != "possible-loss" && problem.Cause != "missing-copy" {
					continue
				}
				if err := e.recoverRestoredLog(node, name); err != nil {
					return fmt.Errorf("the recovery of %s is refused: %w: %v", name, err, problem)
				}
			}
		}
		return s.checkHealth(ctx)
	})
	for _, log := range s.logs {
		request := &weirv1.UpdateLogRequest{Name: log.name, ReplicaCount: new(s.drawReplicaCount())}
		s.WaitUntil(log.name+" is replicated", func(ctx context.Context) error {
			_, err := s.members[0].Admin.UpdateLog(ctx, request)
			return err
		})
		s.describeSettledLog(log)
	}
	s.restoreHealth()
	e.beginPeriods()
}

// missingHistoryPattern matches the refusal of a survivor with only a tail. It captures its name and its last missing offset.
var missingHistoryPattern = regexp.MustCompile(`on (\S+), lacks offsets \d+ to (\d+)`)

// recoverRestoredLog accepts a survivor that lacks history. A copy from the middle of a move has only a tail, and the other copies
// may be from after that move. The missing records must be in an archive if a preserved replica had them.
func (e *erasure) recoverRestoredLog(node *virtual.Node, logName string) error {
	_, err := e.recoverLog(node, logName, "")
	match := missingHistoryPattern.FindStringSubmatch(fmt.Sprint(err))
	index := slices.IndexFunc(e.logs, func(log *logState) bool { return log.name == logName })
	if match == nil || index < 0 || e.changes[index].keptOffset > 0 {
		return err
	}
	lastOffset, err := strconv.ParseUint(match[2], 10, 64)
	require.NoError(e.t, err)
	e.logs[index].lostPrefixEnd = lastOffset + 1
	e.changes[index].erasedHistory = offsetRange{e.completeOffsets[index], lastOffset + 1}
	_, err = e.recoverLog(node, logName, match[1])
	return err
}

// replaceLostMajority erases the disks of a log's majority, recovers what has no majority left, and starts
// replacements under the old names. It spares one replica of every log.
func (s *scenario) replaceLostMajority() {
	e := s.beginErasure()
	lost, _ := s.drawMajority(s.shuffleNodes(s.FindReplicas(s.drawLog().name)))
	isLost := func(node *virtual.Node) bool { return slices.Contains(lost, node) }
	for _, log := range s.logs {
		if len(slices.DeleteFunc(s.FindReplicas(log.name), isLost)) == 0 {
			return
		}
	}
	survivors := slices.DeleteFunc(s.shuffleNodes(s.members), isLost)
	e.crashBeforeErasure(lost, survivors)
	// A move that balances the nodes may have taken the spared replica meanwhile.
	if slices.ContainsFunc(e.changes, func(change forcedChange) bool { return change.erasedOffset == 0 }) {
		s.logEvent("erases no disk, because the survivors have no record of a log")
		s.restoreHealth()
		return
	}
	for _, node := range lost {
		node.Disk = disk.New()
	}
	s.sleepBetween(2*time.Second, 3*time.Second)
	s.requestRecovery(survivors[0], catalogLogName)
	for _, log := range s.logs {
		s.requestRecovery(survivors[0], log.name)
	}
	s.restoreHealth()
	e.beginPeriods()
}
