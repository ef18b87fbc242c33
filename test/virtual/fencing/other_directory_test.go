package fencing

// This file tests that a directory which a recovery has not chosen loses no records, however it meets its log again.

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
	"github.com/saltmarsh/weir/test/virtual/network"
)

func restartWithDisk(node *virtual.Node, replacement *disk.Disk) {
	node.Kill()
	node.Disk = replacement
	node.Start()
	time.Sleep(2 * healTime)
}

func (f fixture) listOtherReplicas(excluded *virtual.Node) []*virtual.Node {
	return slices.DeleteFunc(f.FindReplicas(testLog), func(node *virtual.Node) bool { return node == excluded })
}

func TestLaterDirectoryOfASurvivorIsArchivedAtClusterVersion3(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 9}, func(t *testing.T, f fixture) {
		// A stopped node keeps the version from rising.
		stopped := f.ListOthers(append(f.FindReplicas(catalogLog), f.FindReplicas(testLog)...)...)[0]
		survivor := f.FindReplicas(testLog)[0]
		others := f.listOtherReplicas(survivor)
		f.lowerClusterVersion(ids.ClusterVersion3)
		backups := backupSet{survivor: survivor.Disk.Clone()}
		for _, node := range f.ListOthers(stopped) {
			node.Start()
		}
		f.appendValues(survivor, testLog, "former")
		time.Sleep(time.Second)
		killNodes(append(others, survivor)...)
		laterDisk := survivor.Disk
		survivor.Disk = disk.New()
		f.restoreNodes(backups, survivor)
		f.recoverLogs(survivor, testLog)
		f.appendValues(survivor, testLog, "restored")
		time.Sleep(2 * healTime)
		survivor.Kill()
		time.Sleep(healTime)

		restartWithDisk(survivor, laterDisk)
		require.Equal(t, [][]string{{"shared", "former"}}, f.exportArchives(testLog))
		values, err := f.readValues(survivor, testLog)
		require.NoError(t, err)
		require.Equal(t, []string{"shared", "restored"}, values)
	})
}

func TestLaterDirectoryOfASurvivorIsArchivedAfterAMove(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 7}, func(t *testing.T, f fixture) {
		survivor, laterDisk := f.recoverFromEarlierCopy()
		targets := append(f.listOtherReplicas(survivor), f.ListOthers(f.FindReplicas(testLog)...)[0])
		survivor.Stop()
		f.moveReplicas(targets)
		restartWithDisk(survivor, laterDisk)
		require.Equal(t, [][]string{{"shared", "former"}}, f.exportArchives(testLog))
	})
}

func TestLaterDirectoryOfASurvivorIsArchivedAfterARecoveryThatDropsIt(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 7}, func(t *testing.T, f fixture) {
		survivor, laterDisk := f.recoverFromEarlierCopy()
		others := f.listOtherReplicas(survivor)
		killNodes(survivor, others[0])
		time.Sleep(healTime)
		f.recoverLogs(others[1], testLog)
		restartWithDisk(survivor, laterDisk)
		require.Equal(t, [][]string{{"shared", "former"}}, f.exportArchives(testLog))
	})
}

func TestMovesAfterARecoveryLeaveNoArchive(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 7}, func(t *testing.T, f fixture) {
		survivor, _ := f.recoverFromEarlierCopy()
		targets := f.ListOthers(f.FindReplicas(testLog)...)[:3]
		survivor.LosePower()
		time.Sleep(healTime)
		f.moveReplicas(targets)
		restartWithDisk(survivor, survivor.Disk)
		require.Empty(t, f.exportArchives(testLog))
	})
}

// restartAfterCatalogSave starts node, and restarts it between its first save of the catalog and the resulting deletions.
func (f fixture) restartAfterCatalogSave(node *virtual.Node) {
	var isRenamed atomic.Bool
	node.Disk.Files().SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpRename && strings.Contains(path, "/catalog") {
			isRenamed.Store(true)
		}
		if operation == vfs.OpSync && path == virtual.DataDirectory && isRenamed.Load() {
			return vfs.ErrNoSpace
		}
		return nil
	})
	node.Start()
	time.Sleep(healTime)
	node.Kill()
	require.True(f.t, isRenamed.Load())
	node.Disk.Files().SetHook(nil)
	restartWithDisk(node, node.Disk)
}

func TestRestartBeforeTheDeletionOfAMovedReplicaLeavesNoArchive(t *testing.T) {
	t.Parallel()
	for _, isSurvivor := range []bool{true, false} {
		runFixture(t, virtual.Options{NodeCount: 7}, func(t *testing.T, f fixture) {
			moved, _ := f.recoverFromEarlierCopy()
			if !isSurvivor {
				moved = f.listOtherReplicas(moved)[0]
			}
			targets := append(f.listOtherReplicas(moved), f.ListOthers(f.FindReplicas(testLog)...)[0])
			moved.Stop()
			f.moveReplicas(targets)
			f.restartAfterCatalogSave(moved)
			require.Empty(t, f.listArchives(), "isSurvivor=%t", isSurvivor)
		})
	}
}

func TestCrashDuringTheDeletionOfAMovedReplicaLeavesNoArchive(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 7}, func(t *testing.T, f fixture) {
		survivor := f.FindReplicas(testLog)[0]
		lost := f.listOtherReplicas(survivor)
		killNodes(lost...)
		time.Sleep(healTime)
		f.recoverLogs(survivor, testLog)
		for _, node := range lost {
			restartWithDisk(node, disk.New())
		}
		f.WaitUntilHealthy()
		time.Sleep(checkpointTime)
		moved := f.listOtherReplicas(survivor)[0]
		targets := append(f.listOtherReplicas(moved), f.ListOthers(f.FindReplicas(testLog)...)[0])
		moved.Disk.Files().SetHook(func(operation vfs.Operation, path string) error {
			if (operation == vfs.OpRemove || operation == vfs.OpRename) && strings.Contains(path, "/store") {
				return vfs.ErrNoSpace
			}
			return nil
		})
		f.moveReplicas(targets)
		time.Sleep(time.Second)
		moved.Kill()
		moved.Disk.Files().SetHook(nil)
		restartWithDisk(moved, moved.Disk)
		require.Empty(t, f.listArchives())
	})
}

// moveAndRecover moves the replica of a stopped node, which it returns, and recovers the log without the value "former".
func (f fixture) moveAndRecover() *virtual.Node {
	replicas := f.FindReplicas(testLog)
	moved := replicas[0]
	targets := append(replicas[1:], f.ListOthers(replicas...)[0])
	time.Sleep(checkpointTime)
	backups := f.backUpNodes(backupSet{}, targets...)
	f.appendValues(moved, testLog, "former")
	f.VerifyReplicas()
	moved.Stop()
	f.moveReplicas(targets)
	f.restoreNodes(backups, targets...)
	f.recoverLogs(targets[0], testLog)
	return moved
}

func TestReplicaThatMovedBeforeARecoveryArchivesTheLostRecords(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 7}, func(t *testing.T, f fixture) {
		moved := f.moveAndRecover()
		restartWithDisk(moved, moved.Disk)
		require.Equal(t, [][]string{{"former"}}, f.exportArchives(testLog))
	})
}

func TestReplicaThatMovedBetweenRecoveriesArchivesTheLostRecordsWithoutItsCatalog(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 11}, func(t *testing.T, f fixture) {
		f.separateLogFromCatalog()
		f.recoverFromEarlierCopy()
		f.restartWithoutFiles(f.moveAndRecover(), "/catalog")
		require.Equal(t, [][]string{{"former"}}, f.exportArchives(testLog))
	})
}

func TestLaterDirectoryOfASoleReplicaWaitsForARecovery(t *testing.T) {
	t.Parallel()
	for _, isCatalogRecovered := range []bool{false, true} {
		t.Run(fmt.Sprint("isCatalogRecovered=", isCatalogRecovered), func(t *testing.T) {
			t.Parallel()
			runFixture(t, virtual.Options{NodeCount: 9}, func(t *testing.T, f fixture) {
				holder := f.createUnreplicatedLog()
				// A peer would witness the change of directories, and make the replica suspect.
				require.NotContains(t, append(f.FindReplicas(catalogLog), f.FindReplicas(testLog)...), holder)
				backups := f.backUpNodes(backupSet{}, holder)
				f.appendValues(holder, unreplicatedLog, "former")
				holder.Stop()
				laterDisk := holder.Disk
				holder.Disk = disk.New()
				f.restoreNodes(backups, holder)
				f.recoverLogs(holder, unreplicatedLog)
				f.appendValues(holder, unreplicatedLog, "restored")
				consumer := f.NewClient("consumer")
				_, err := consumer.Read(f.newContext(callTimeout), unreplicatedLog, client.Position{}, 0)
				require.NoError(t, err)
				holder.Kill()
				if isCatalogRecovered {
					f.isolateAndRecover(f.FindLeader(catalogLog), catalogLog)
					f.healPartition()
				}

				for range 2 {
					restartWithDisk(holder, laterDisk)
					_, err = f.readValues(holder, unreplicatedLog)
					require.Error(t, err)
				}
				f.recoverLogs(holder, unreplicatedLog)
				restartWithDisk(holder, laterDisk)
				f.requireValues(unreplicatedLog, "only", "former")
				_, err = consumer.Read(f.newContext(3*callTimeout), unreplicatedLog, client.AtOffset(2), 0)
				require.ErrorIs(t, err, client.ErrOffsetOutOfRange)
			})
		})
	}
}

func TestLaterCopyThatReturnsToALeaderlessLogIsArchived(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		idleTime         time.Duration
		followsARecovery bool
	}{
		"entry that a leader could replace": {},
		"digest that could stop the log":    {idleTime: checkpointTime},
		"earlier recovery of the same copy": {followsARecovery: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runFixture(t, virtual.Options{NodeCount: 7}, func(t *testing.T, f fixture) {
				replicas := f.FindReplicas(testLog)
				survivor := replicas[0]
				// Each recovery must rebuild the log on the same nodes.
				for _, node := range f.ListOthers(replicas...) {
					_, err := f.Admin().DrainNode(t.Context(), &weirv1.DrainNodeRequest{Node: node.Name})
					require.NoError(t, err)
				}
				time.Sleep(checkpointTime)
				backups := f.backUpNodes(backupSet{}, replicas...)
				recoverFromBackups := func() {
					f.restoreNodes(backups, replicas...)
					request := &weirv1.RecoverLogRequest{Log: testLog, FromNode: survivor.Name, Confirm: true}
					_, err := survivor.Admin.RecoverLog(f.newContext(time.Minute), request)
					require.NoError(t, err)
					f.waitForReplicas(survivor, replicas...)
					time.Sleep(healTime)
				}
				if test.followsARecovery {
					recoverFromBackups()
				}
				f.appendValues(survivor, testLog, "former")
				f.VerifyReplicas()
				time.Sleep(test.idleTime)
				survivor.Kill()
				laterBackups := backupSet{survivor: survivor.Disk.Clone()}
				recoverFromBackups()
				f.appendValues(survivor, testLog, "restored")
				f.VerifyReplicas()

				f.Network.SetLink(replicas[1].Name, replicas[2].Name, network.Conditions{IsDropping: true})
				f.restoreNodes(laterBackups, survivor)
				time.Sleep(2 * healTime)
				f.healPartition()
				time.Sleep(2 * healTime)
				require.Contains(t, f.exportArchives(testLog), []string{"shared", "former"})
				f.deleteArchives()
				f.requireValues(testLog, "shared", "restored")
			})
		})
	}
}
