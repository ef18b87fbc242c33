package fencing

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// lowerClusterVersion stops all nodes and sets version in their catalogs. Version 3 rises again once all of
// them run, and a lower one as soon as the catalog has a leader.
func (f fixture) lowerClusterVersion(version ids.ClusterVersion) {
	time.Sleep(checkpointTime)
	f.LowerClusterVersion(version)
}

// forceDeletionAtClusterVersion1 returns a stopped node of cluster version 1 with the only replica of a log that was
// deleted meanwhile. Like a catalog of that version, that of the other nodes has no tombstone.
func (f fixture) forceDeletionAtClusterVersion1() *virtual.Node {
	holder := f.createUnreplicatedLog()
	time.Sleep(checkpointTime)
	holder.Stop()
	time.Sleep(healTime)
	others := f.ListOthers(holder)
	_, err := others[0].Admin.DeleteLog(f.newContext(time.Minute), &weirv1.DeleteLogRequest{Name: unreplicatedLog, Force: true})
	require.NoError(f.t, err)
	f.lowerClusterVersion(ids.ClusterVersion1)
	for _, node := range others {
		node.Start()
	}
	time.Sleep(healTime)
	return holder
}

func TestNodeThatReachesTheCatalogLateArchivesADeletionAtClusterVersion1(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		holder := f.forceDeletionAtClusterVersion1()
		f.Isolate(holder)
		holder.Start()
		time.Sleep(healTime)
		f.healPartition()
		require.Equal(t, [][]string{{"only"}}, f.exportArchives(unreplicatedLog))

		f.createLog(holder, "wide", 5)
		f.appendValues(holder, "wide", "deleted")
		_, err := holder.Admin.DeleteLog(f.newContext(time.Minute), &weirv1.DeleteLogRequest{Name: "wide"})
		require.NoError(t, err)
		time.Sleep(healTime)
		require.Empty(t, f.exportArchives("wide"))
	})
}

func TestForcedDeletionIsRecordedWhileAMemberOfAnOlderClusterIsLost(t *testing.T) {
	t.Parallel()
	for _, version := range []ids.ClusterVersion{ids.ClusterVersion1, ids.ClusterVersion2} {
		runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
			holder := f.createUnreplicatedLog()
			f.lowerClusterVersion(version)
			others := f.ListOthers(holder)[:3]
			holder.Start()
			for _, node := range others {
				node.Start()
			}
			time.Sleep(healTime)
			_, err := others[0].Admin.DeleteLog(f.newContext(time.Minute), &weirv1.DeleteLogRequest{Name: unreplicatedLog, Force: true})
			require.NoError(t, err)
			time.Sleep(healTime)
			require.Equal(t, [][]string{{"only"}}, f.exportArchives(unreplicatedLog))
			require.EqualValues(t, ids.MaxClusterVersion, f.fetchStatus().ClusterVersion)
		})
	}
}

// writeVersion1Stamp gives a stopped node the files by which v0.1.0 tells a restore.
func (f fixture) writeVersion1Stamp(node *virtual.Node) {
	files := node.Disk.Files()
	info, err := files.Stat(filepath.Join(virtual.DataDirectory, datadir.IdentityFileName))
	require.NoError(f.t, err)
	stamp := fmt.Appendf(nil, "v1 inode=%d ctime=%d\n", info.Inode, info.ChangeTimeNanos)
	require.NoError(f.t, node.Disk.RemoveFile(filepath.Join(virtual.DataDirectory, "clean-stop")))
	require.NoError(f.t, vfs.WriteFileAtomic(files, filepath.Join(virtual.DataDirectory, "identity.stamp"), stamp))
}

func TestMigrationSurvivesAPowerLossBeforeEveryWrite(t *testing.T) {
	t.Parallel()
	sweepPowerLosses(t, 3, func(t *testing.T, f fixture, writeNumber int) (hasLostPower bool) {
		f.lowerClusterVersion(ids.ClusterVersion1)
		for _, node := range f.Nodes {
			f.writeVersion1Stamp(node)
			node.LosePowerBeforeWrite(writeNumber)
			node.Start()
		}
		time.Sleep(healTime)
		for _, node := range f.Nodes {
			hasLostPower = restartAfterPowerLoss(node) || hasLostPower
		}
		f.WaitUntilHealthy()
		require.EqualValues(t, ids.MaxClusterVersion, f.fetchStatus().ClusterVersion)
		f.appendValues(f.Nodes[0], testLog, "new")
		f.requireValues(testLog, "shared", "new")
		f.VerifyReplicas()
		return hasLostPower
	})
}

func TestVersion3RisesOnlyWithEveryNode(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		f.lowerClusterVersion(ids.ClusterVersion3)
		for _, node := range f.Nodes[:4] {
			node.Start()
		}
		time.Sleep(healTime)
		require.EqualValues(t, ids.ClusterVersion3, f.fetchStatus().ClusterVersion)
		f.Nodes[4].Start()
		time.Sleep(healTime)
		require.EqualValues(t, ids.MaxClusterVersion, f.fetchStatus().ClusterVersion)
		f.requireValues(testLog, "shared")
	})
}

func TestFailedArchiveIsRepeatedAtClusterVersion1(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		holder := f.forceDeletionAtClusterVersion1()
		holder.Disk.Files().SetHook(func(_ vfs.Operation, path string) error {
			if strings.Contains(path, "/archives/") {
				return vfs.ErrNoSpace
			}
			return nil
		})
		holder.Start()
		time.Sleep(healTime)
		holder.Disk.Files().SetHook(nil)
		time.Sleep(healTime)
		require.Equal(t, [][]string{{"only"}}, f.exportArchives(unreplicatedLog))
	})
}

func TestLaterRestoreOfAllCopiesAtClusterVersion2Wins(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(_ *testing.T, f fixture) {
		founders := slices.Clone(f.Nodes)
		f.lowerClusterVersion(ids.ClusterVersion2)
		backups := f.backUpNodes(backupSet{}, founders...)
		added := f.AddNode()
		added.Start()
		time.Sleep(healTime)
		killNodes(founders...)
		f.recoverLogs(added, catalogLog)
		time.Sleep(healTime)

		added.Kill()
		f.restoreNodes(backups, founders...)
		f.recoverLogs(founders[0], catalogLog, testLog)
		f.appendValues(founders[0], testLog, "later")
		time.Sleep(healTime)
		f.createLog(founders[0], "orders", 3)
		f.appendValues(founders[0], "orders", "later")
		added.Start()
		time.Sleep(time.Minute)
		for log, expected := range map[string][]string{testLog: {"shared", "later"}, "orders": {"later"}} {
			values, err := f.readValues(founders[0], log)
			require.NoError(f.t, err, "log=%s", log)
			require.Equal(f.t, expected, values)
		}
	})
}

func TestShrinkAfterARecoveryAtClusterVersion1IsNoRecovery(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		f := fixture{Cluster: c, t: t}
		f.lowerClusterVersion(ids.ClusterVersion1)
		f.Nodes[0].Start()
		time.Sleep(healTime)
		f.recoverLogs(f.Nodes[0], catalogLog)
		f.AddNode().Start()
		f.AddNode().Start()
		time.Sleep(healTime)
		for _, lost := range f.Nodes[1:3] {
			lost.Disk = disk.New()
			lost.Start()
		}
		time.Sleep(3 * healTime)
		require.Len(t, f.describeLog(catalogLog).RecoveryOffsets, 1)

		for _, node := range f.Nodes[2:] {
			require.NoError(t, f.tryDecommissioning(node))
		}
		time.Sleep(3 * healTime)
		require.Len(t, f.describeLog(catalogLog).Replicas, 1)
		require.Len(t, f.describeLog(catalogLog).RecoveryOffsets, 1)

		voter := f.FindLeader(catalogLog)
		f.restoreNodes(f.backUpNodes(backupSet{}, voter), voter)
		f.recoverLogs(voter, catalogLog)
		time.Sleep(healTime)
		require.Len(t, f.describeLog(catalogLog).RecoveryOffsets, 2)
	})
}

func TestStatusNamesTheRetentionThatWaitsForTheClusterVersion(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		listProblems := func() []*weirv1.Problem {
			return slices.DeleteFunc(f.fetchStatus().Problems, func(problem *weirv1.Problem) bool { return problem.Cause != "retention" })
		}
		f.createUnreplicatedLog()
		f.setRetention(f.Nodes[0], time.Hour)
		f.LowerClusterVersion(ids.ClusterVersion3)
		f.Nodes[0].Start()
		f.Nodes[1].Start()
		time.Sleep(healTime)
		problems := listProblems()
		require.Len(t, problems, 1)
		require.Equal(t, "warning", problems[0].Severity)
		require.Equal(t, []string{testLog}, problems[0].Logs)
		f.Nodes[2].Start()
		time.Sleep(healTime)
		require.Empty(t, listProblems())
	})
}
