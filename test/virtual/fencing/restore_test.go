package fencing

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

type backupSet map[*virtual.Node]*disk.Disk

// backUpNodes stops nodes, copies their disks and starts them again.
func (f fixture) backUpNodes(backups backupSet, nodes ...*virtual.Node) backupSet {
	for _, node := range nodes {
		node.Stop()
	}
	for _, node := range nodes {
		backups[node] = node.Disk.Clone()
		node.Start()
	}
	f.WaitUntilHealthy()
	return backups
}

// restoreNodes kills nodes, and starts each with the files of its backup.
func (f fixture) restoreNodes(backups backupSet, nodes ...*virtual.Node) {
	killNodes(nodes...)
	for _, node := range nodes {
		require.NoError(f.t, node.Disk.RestoreFiles(backups[node], false))
		node.Start()
	}
	time.Sleep(healTime)
}

func killNodes(nodes ...*virtual.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

func (f fixture) recoverLogs(node *virtual.Node, logs ...string) {
	f.t.Helper()
	for _, log := range logs {
		require.NoError(f.t, f.tryRecovery(node, log), "log=%s", log)
	}
}

func (f fixture) describeLog(log string) (description *weirv1.DescribeLogResponse) {
	f.WaitUntil("the description of "+log, func(ctx context.Context) (err error) {
		description, err = f.Admin().DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: log})
		return err
	})
	return description
}

// requireRefusedOffset requires that a consumer at offset in generation learns of a recovery of testLog.
func (f fixture) requireRefusedOffset(offset uint64, generation uint32) {
	f.t.Helper()
	position := client.AtOffsetInGeneration(offset, generation)
	_, err := f.NewClient("consumer").Read(f.newContext(3*callTimeout), testLog, position, 0)
	require.ErrorIs(f.t, err, client.ErrOffsetOutOfRange)
}

func TestLostNodesReturnToARestoredAndRecoveredSurvivor(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(_ *testing.T, f fixture) {
		survivor := f.Nodes[0]
		backups := f.backUpNodes(backupSet{}, survivor)
		f.appendValues(survivor, testLog, "former")
		time.Sleep(healTime)
		killNodes(f.Nodes...)
		f.restoreNodes(backups, survivor)
		f.recoverLogs(survivor, catalogLog, testLog)
		f.appendValues(survivor, testLog, "recovered")
		f.Nodes[1].Start()
		f.Nodes[2].Start()
		time.Sleep(healTime)
		f.requireValues(testLog, "shared", "recovered")
		require.Equal(f.t, [][]string{{"shared", "former"}, {"shared", "former"}}, f.exportArchives(testLog))
		f.deleteArchives()
	})
}

func TestStaggeredBackupsKeepRecordsAndCursors(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
		require.NoError(t, f.Client.SetCursor(f.newContext(callTimeout), testLog, "ledger", 1))
		f.CreateLogs(3, "busy")
		backups := backupSet{}
		voters := f.FindReplicas(catalogLog)
		for _, node := range slices.Concat(voters, f.ListOthers(voters...)) {
			f.backUpNodes(backups, node)
			f.appendValues(node, "busy", node.Name)
			f.createLog(node, "after-"+node.Name, 3)
			time.Sleep(healTime)
		}
		f.restoreNodes(backups, f.Nodes...)
		f.recoverLogs(f.Nodes[0], catalogLog, testLog)
		f.requireValues(testLog, "shared")
		cursors, err := f.Client.ListCursors(f.newContext(3*callTimeout), testLog)
		require.NoError(t, err)
		require.Len(t, cursors, 1)
		require.EqualValues(t, 1, cursors[0].Offset)
		// Only the last backup, which has no replica of the catalog, has this log.
		require.NotZero(t, f.describeLog("after-"+voters[2].Name).Id)
	})
}

func TestRestoredNodesDoNotForkALogThatHasMoved(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		founders := slices.Clone(f.Nodes)
		backups := f.backUpNodes(backupSet{}, founders...)
		f.AddNode().Start()
		f.AddNode().Start()
		time.Sleep(healTime)
		f.moveReplicas(f.Nodes[2:])
		f.appendValues(f.Nodes[3], testLog, "moved")
		killNodes(f.Nodes...)
		f.restoreNodes(backups, founders...)
		require.Error(t, f.tryAppend(founders[0], testLog, "second history"))
		_, err := f.readValues(founders[0], testLog)
		require.Error(t, err)

		f.Nodes[3].Start()
		f.Nodes[4].Start()
		time.Sleep(healTime)
		f.recoverLogs(founders[0], catalogLog)
		time.Sleep(healTime)
		f.requireValues(testLog, "shared", "moved")
	})
}

func TestRestoredMajorityWaitsAndConsumersLearnOfItsRecovery(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		backups := f.backUpNodes(backupSet{}, f.Nodes...)
		f.Nodes[2].Kill()
		f.appendValues(f.Nodes[0], testLog, "lost")
		f.restoreNodes(backups, f.Nodes[:2]...)
		f.Nodes[2].Start()
		time.Sleep(healTime)
		require.Error(t, f.tryAppend(f.Nodes[2], testLog, "unnoticed"))
		require.Contains(t, f.describeLog(testLog).Problem, "waiting for an operator")
		f.recoverLogs(f.Nodes[2], catalogLog, testLog)
		f.appendValues(f.Nodes[2], testLog, "new 1", "new 2")
		f.requireRefusedOffset(2, 0)
	})
}

// The other nodes have witnessed the lost writes, which is the only evidence.
func TestWitnessedRollbackKeepsTheNodeID(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		replicas := f.describeLog(testLog).Replicas
		node := f.FindReplicas(testLog)[1]
		backups := f.backUpNodes(backupSet{}, node)
		f.appendValues(node, testLog, "witnessed")
		time.Sleep(healTime)
		node.Kill()
		node.Disk = backups[node]
		node.Start()
		time.Sleep(healTime)
		f.WaitUntilHealthy()
		f.VerifyReplicas()
		for index, replica := range f.describeLog(testLog).Replicas {
			require.Equal(t, replicas[index].ReplicaId, replica.ReplicaId)
		}
	})
}

func TestTwoRecoveriesOfOneCopyShareNoLogIDOrGeneration(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		f := fixture{Cluster: c, t: t}
		node := c.Nodes[0]
		c.CreateLogs(1, testLog)
		f.appendValues(node, testLog, "shared")
		backups := f.backUpNodes(backupSet{}, node)
		recoverCopy := func(label string) (logID uint64, generation uint32) {
			f.restoreNodes(backups, node)
			f.recoverLogs(node, catalogLog)
			f.appendValues(node, testLog, label+" 1", label+" 2")
			f.createLog(node, label, 1)
			page, err := node.Logs.Read(f.newContext(callTimeout), &weirv1.ReadRequest{Log: testLog})
			require.NoError(t, err)
			return f.describeLog(label).Id, page.RecoveryGeneration
		}
		firstID, firstGeneration := recoverCopy("first")
		secondID, _ := recoverCopy("second")
		require.NotEqual(t, firstID, secondID)
		f.requireRefusedOffset(2, firstGeneration)
	})
}

func TestCatalogIsRecoveredAfterItsOnlyVoterLostItsWAL(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 2} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			virtual.Run(t, virtual.Options{NodeCount: nodeCount}, func(t *testing.T, c *virtual.Cluster) {
				f := fixture{Cluster: c, t: t}
				voter := f.FindLeader(catalogLog)
				logs := []string{"first", "second"}
				c.CreateLogs(1, logs...)
				log := logs[slices.IndexFunc(logs, func(log string) bool { return f.FindLeader(log) == voter })]
				f.appendValues(voter, log, "stored")
				time.Sleep(2 * checkpointTime)
				f.restartWithoutFiles(voter, "/wal/")
				f.recoverLogs(voter, catalogLog, log)
				f.appendValues(voter, log, "recovered")
				time.Sleep(healTime)
				f.requireValues(log, "stored", "recovered")
			})
		})
	}
}

func TestCatalogIsRecoveredOnANodeWithoutAReplica(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
		voters := f.FindReplicas(catalogLog)
		survivor := f.ListOthers(voters...)[0]
		f.moveReplicas([]*virtual.Node{survivor, voters[0], voters[1]})
		f.VerifyReplicas()
		killNodes(voters...)
		time.Sleep(healTime)
		f.recoverLogs(survivor, catalogLog, testLog)
		f.appendValues(survivor, testLog, "recovered")
		for _, node := range voters {
			node.Start()
		}
		time.Sleep(time.Minute)
		f.requireValues(testLog, "shared", "recovered")
		require.Len(t, f.FindReplicas(catalogLog), 3)
	})
}

func TestCatalogRecoveryOmitsNoCopySilently(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
		var names []string
		for index := range 300 {
			names = append(names, fmt.Sprintf("log-%0100d", index))
		}
		f.CreateLogs(1, names...)
		voters := f.FindReplicas(catalogLog)
		survivor := voters[2]
		holder := f.ListOthers(voters...)[0]
		killNodes(voters[:2]...)
		time.Sleep(healTime)
		// This rate admits the node's identity, but not its catalog.
		f.Network.SetLink(holder.Name, survivor.Name, network.Conditions{BytesPerSecond: 3000})
		require.ErrorContains(t, f.tryRecovery(survivor, catalogLog), "did not send its copy")

		holder.Kill()
		time.Sleep(time.Minute)
		request := &weirv1.RecoverLogRequest{Log: catalogLog}
		response, err := survivor.Admin.RecoverLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		require.Equal(t, virtual.ListNames(f.ListOthers(survivor)...), response.UnreachableNodes)
	})
}

func TestLatestRecoveryReplacesAHistoryWithMoreRecoveries(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		restored, lost := f.Nodes[:2], f.Nodes[2]
		backups := f.backUpNodes(backupSet{}, f.Nodes...)
		killNodes(restored...)
		time.Sleep(healTime)
		f.recoverLogs(lost, catalogLog, testLog)
		time.Sleep(healTime)
		lost.Stop()
		original := lost.Disk
		lost.Disk = disk.New()
		f.restoreNodes(backupSet{lost: original}, lost)
		f.recoverLogs(lost, catalogLog)
		f.appendValues(lost, testLog, "earlier")
		lost.Kill()

		f.restoreNodes(backups, restored...)
		f.recoverLogs(restored[0], catalogLog, testLog)
		f.appendValues(restored[0], testLog, "latest")
		lost.Start()
		time.Sleep(time.Minute)
		f.requireValues(testLog, "shared", "latest")
		require.Contains(t, f.exportArchives(testLog), []string{"shared", "earlier"})
		f.deleteArchives()
	})
}

func TestCatalogRecoveryEndsTheWaitOfOtherRestoredNodes(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(_ *testing.T, f fixture) {
		f.CreateLogs(1, "first", "second", "third")
		backups := f.backUpNodes(backupSet{}, f.Nodes...)
		killNodes(f.Nodes...)
		f.restoreNodes(backups, f.Nodes[:2]...)
		f.recoverLogs(f.Nodes[0], catalogLog, testLog)
		f.appendValues(f.Nodes[1], testLog, "recovered")
	})
}
