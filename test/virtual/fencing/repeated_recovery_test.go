package fencing

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/wal"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestSurvivorOfAReplacedRecoveryArchivesItsReusedOffsets(t *testing.T) {
	t.Parallel()
	for _, losesWAL := range []bool{false, true} {
		t.Run(fmt.Sprint("losesWAL=", losesWAL), func(t *testing.T) {
			runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
				survivor, restored := f.Nodes[2], f.Nodes[:2]
				survivor.Stop()
				f.appendValues(restored[0], testLog, "copied")
				time.Sleep(checkpointTime)
				backups := backupSet{}
				for _, node := range restored {
					node.Stop()
					backups[node] = node.Disk
					node.Disk = disk.New()
				}
				survivor.Start()
				time.Sleep(healTime)
				f.recoverLogs(survivor, catalogLog, testLog)
				f.appendValues(survivor, testLog, "replaced", "later")
				time.Sleep(checkpointTime)
				survivor.Kill()

				f.restoreNodes(backups, restored...)
				f.recoverLogs(restored[0], catalogLog, testLog)
				if losesWAL {
					f.loseWALs(survivor)
				}
				survivor.Start()
				time.Sleep(healTime)
				f.requireValues(testLog, "shared", "copied")
				require.Contains(t, slices.Concat(f.exportArchives(testLog)...), "replaced")
			})
		})
	}
}

func TestDiskFromAnEarlierRestoreOfTheSameCopyIsArchived(t *testing.T) {
	t.Parallel()
	for name, index := range map[string]int{"survivor": 0, "replacement": 2} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
				returning := f.Nodes[index]
				backups := f.backUpNodes(backupSet{}, f.Nodes[0])
				restoreCopy := func(value string) {
					killNodes(f.Nodes...)
					f.restoreNodes(backups, f.Nodes[0])
					f.recoverLogs(f.Nodes[0], catalogLog, testLog)
					for _, node := range f.Nodes[1:] {
						node.Disk = disk.New()
						node.Start()
						time.Sleep(healTime / 2)
					}
					f.appendValues(f.Nodes[0], testLog, value)
					f.VerifyReplicas()
				}
				restoreCopy("first")
				laterBackups := f.backUpNodes(backupSet{}, returning)
				restoreCopy("second")

				f.restoreNodes(laterBackups, returning)
				time.Sleep(healTime)
				require.Equal(t, [][]string{{"shared", "first"}}, f.exportArchives(testLog))
				f.deleteArchives()
				f.requireValues(testLog, "shared", "second")
			})
		})
	}
}

func TestRestoreArchivesACopyWhoseDroppingRecoveryHasLostItsSurvivor(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		survivor, dropped := replicas[0], replicas[1:]
		backups := f.backUpNodes(backupSet{}, dropped[0])
		killNodes(dropped...)
		time.Sleep(healTime)
		f.recoverLogs(survivor, testLog)
		time.Sleep(healTime)
		// One node remains that knows of the recovery, and the log has no leader.
		killNodes(survivor, f.ListOthers(replicas...)[0])
		f.restoreNodes(backups, dropped[0])
		require.Equal(t, [][]string{{"shared"}}, f.exportArchives(testLog))
	})
}

func TestSurvivorOfAnUndoneRecoveryIsArchived(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		survivor := f.Nodes[2]
		f.isolateAndRecover(survivor, catalogLog, testLog)
		f.appendValues(survivor, testLog, "undone")
		killNodes(f.Nodes[1:]...)
		f.healPartition()
		f.recoverLogs(f.Nodes[0], catalogLog)
		f.Nodes[1].Start()
		f.appendValues(f.Nodes[0], testLog, "majority")
		survivor.Start()
		time.Sleep(healTime)
		require.Equal(t, [][]string{{"shared", "undone"}}, f.exportArchives(testLog))
		f.deleteArchives()
		f.requireValues(testLog, "shared", "majority")
	})
}

func TestSoleReplicaFromAnEarlierRestoreOfTheSameCopyIsArchived(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.createUnreplicatedLog()
		backups := f.backUpNodes(backupSet{}, f.Nodes...)
		restoreCopies := func(value string) {
			f.restoreNodes(backups, f.Nodes...)
			f.recoverLogs(holder, catalogLog, testLog, unreplicatedLog)
			f.appendValues(holder, unreplicatedLog, value)
			f.WaitUntilHealthy()
		}
		restoreCopies("first")
		laterBackups := f.backUpNodes(backupSet{}, holder)
		restoreCopies("second")

		f.restoreNodes(laterBackups, holder)
		require.Equal(t, [][]string{{"only", "first"}}, f.exportArchives(unreplicatedLog))
		require.ErrorContains(t, f.tryRecovery(holder, unreplicatedLog), "delete the log with --force")
		_, err := f.readValues(holder, unreplicatedLog)
		require.Error(t, err)
		f.forceDeletion(unreplicatedLog)
		require.Equal(t, [][]string{{"only", "first"}}, f.exportArchives(unreplicatedLog))
	})
}

func TestLaterDirectoryOfARestoredSurvivorIsArchived(t *testing.T) {
	t.Parallel()
	for _, isCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("isCopy=", isCopy), func(t *testing.T) {
			runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
				survivor := f.Nodes[2]
				time.Sleep(checkpointTime)
				backups := f.backUpNodes(backupSet{}, f.Nodes...)
				f.appendValues(survivor, testLog, "former")
				f.VerifyReplicas()
				killNodes(f.Nodes...)
				laterDisk := survivor.Disk
				for _, node := range f.Nodes {
					node.Disk = disk.New()
				}
				f.restoreNodes(backups, f.Nodes...)
				for _, log := range []string{catalogLog, testLog} {
					request := &weirv1.RecoverLogRequest{Log: log, FromNode: survivor.Name, Confirm: true}
					_, err := survivor.Admin.RecoverLog(f.newContext(time.Minute), request)
					require.NoError(t, err)
				}
				f.appendValues(survivor, testLog, "restored")
				f.WaitUntilHealthy()
				f.VerifyReplicas()

				survivor.Kill()
				if isCopy {
					require.NoError(t, survivor.Disk.RestoreFiles(laterDisk, false))
				} else {
					survivor.Disk = laterDisk
				}
				survivor.Start()
				time.Sleep(healTime)
				require.Equal(t, [][]string{{"shared", "former"}}, f.exportArchives(testLog))
				f.deleteArchives()
				f.requireValues(testLog, "shared", "restored")
			})
		})
	}
}

func TestSurvivorThatHasNotSavedTheRecoveredCatalogIsNotArchived(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		survivor, catalogHost := replicas[0], f.ListOthers(replicas...)[0]
		killNodes(f.ListOthers(survivor, catalogHost)...)
		time.Sleep(healTime)
		failCatalogWrites(survivor)
		recoverFrom := func(log string, node *virtual.Node) error {
			request := &weirv1.RecoverLogRequest{Log: log, FromNode: node.Name, Confirm: true}
			_, err := catalogHost.Admin.RecoverLog(f.newContext(time.Minute), request)
			return err
		}
		require.NoError(t, recoverFrom(catalogLog, catalogHost))
		require.Error(t, recoverFrom(testLog, survivor))
		survivor.Disk.Files().SetHook(nil)
		time.Sleep(healTime)
		require.NoError(t, recoverFrom(testLog, survivor))
		values, err := f.readValues(survivor, testLog)
		require.NoError(t, err)
		require.Equal(t, []string{"shared"}, values)
	})
}

func TestSecondRestoreBesideACurrentNodeKeepsTheSurvivorsCopy(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		current := f.ListOthers(replicas...)[0]
		_, err := f.Admin().DrainNode(t.Context(), &weirv1.DrainNodeRequest{Node: current.Name})
		require.NoError(t, err)
		time.Sleep(checkpointTime)
		backups := f.backUpNodes(backupSet{}, f.Nodes...)
		for _, restored := range [][]*virtual.Node{f.Nodes, replicas} {
			f.restoreNodes(backups, restored...)
			f.recoverLogs(replicas[0], catalogLog, testLog)
			time.Sleep(healTime)
			f.requireValues(testLog, "shared")
		}
	})
}

// restartWithoutRecoveryGenerations clears the generations in the node's recovery marks, which v0.2.0 did not write.
func (f fixture) restartWithoutRecoveryGenerations(node *virtual.Node) {
	const generationBytes = 8
	f.editRecoveryMarks(node, func(batch *wal.Batch, key string, value []byte) {
		batch.SetValue(key, append(make([]byte, generationBytes), value[generationBytes:]...))
	})
	node.Start()
	time.Sleep(healTime)
}

// editRecoveryMarks kills node, and writes what edit adds to batch for each of its marks.
func (f fixture) editRecoveryMarks(node *virtual.Node, edit func(batch *wal.Batch, key string, value []byte)) {
	node.Kill()
	paths := node.Disk.ListFiles(virtual.DataDirectory)
	metadataPath := paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, "/wal/metadata") })]
	opened, recovered, err := wal.Open(wal.Options{FS: node.Disk.Files(), Directory: filepath.Dir(metadataPath)})
	require.NoError(f.t, err)
	batch := wal.NewBatch()
	for key, value := range recovered.Values {
		if strings.HasPrefix(key, "recovery-v1.") {
			edit(batch, key, value)
		}
	}
	require.False(f.t, batch.IsEmpty())
	require.NoError(f.t, errors.Join(opened.Write(batch), opened.Close()))
}

func TestSurvivorOfAnUndoneRecoveryIsArchivedWithoutItsCatalog(t *testing.T) {
	t.Parallel()
	for _, isFromVersion2 := range []bool{false, true} {
		t.Run(fmt.Sprint("isFromVersion2=", isFromVersion2), func(t *testing.T) {
			runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
				survivor := f.Nodes[2]
				f.isolateAndRecover(survivor, catalogLog, testLog)
				f.appendValues(survivor, testLog, "undone")
				if isFromVersion2 {
					f.restartWithoutRecoveryGenerations(survivor)
				}
				killNodes(f.Nodes[1:]...)
				f.healPartition()
				f.recoverLogs(f.Nodes[0], catalogLog)
				f.Nodes[1].Start()
				f.restartWithoutFiles(survivor, "/catalog")
				require.Equal(t, [][]string{{"shared", "undone"}}, f.exportArchives(testLog))
				f.deleteArchives()
				f.requireValues(testLog, "shared")
			})
		})
	}
}

func TestSurvivorOfVersion2ThatLostItsCatalogBeforeTheUpgradeIsNotServed(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		survivor := f.Nodes[2]
		f.isolateAndRecover(survivor, catalogLog, testLog)
		f.appendValues(survivor, testLog, "undone")
		f.editRecoveryMarks(survivor, func(batch *wal.Batch, key string, _ []byte) { batch.DeleteValue(key) })
		f.Nodes[1].Kill()
		f.healPartition()
		f.recoverLogs(f.Nodes[0], catalogLog)
		f.Nodes[1].Start()
		f.restartWithoutFiles(survivor, "/catalog")
		values, err := f.readValues(f.Nodes[0], testLog)
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "removals-1", func(t require.TestingT) {
			require.Equal(t, []string{"shared"}, values)
		})
	})
}
