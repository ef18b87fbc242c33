package fencing

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRestoreKeepsTheWALIfOneLogHasGainedVoters(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.createUnreplicatedLog()
		require.NoError(t, f.Client.SetCursor(f.newContext(callTimeout), unreplicatedLog, "ledger", 1))
		f.CreateLogs(1, "grown")
		f.moveSoleReplica("grown", holder)
		backups := f.backUpNodes(backupSet{}, holder)
		request := &weirv1.UpdateLogRequest{Name: "grown", ReplicaCount: new(uint32(3))}
		_, err := holder.Admin.UpdateLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		f.VerifyReplicas()
		f.appendValues(holder, "grown", "replicated")
		f.restoreNodes(backups, holder)
		f.recoverLogs(holder, unreplicatedLog)
		cursors, err := f.Client.ListCursors(f.newContext(3*callTimeout), unreplicatedLog)
		require.NoError(t, err)
		require.Len(t, cursors, 1)
		f.requireValues(unreplicatedLog, "only")
		f.WaitUntilHealthy()
		f.VerifyReplicas()
		f.requireValues("grown", "replicated")
	})
}

func (f fixture) moveSoleReplica(log string, target *virtual.Node) {
	if source := f.FindLeader(log); source != target {
		request := &weirv1.MoveReplicaRequest{Log: log, FromNode: source.Name, ToNode: target.Name}
		_, err := f.Admin().MoveReplica(f.newContext(time.Minute), request)
		require.NoError(f.t, err)
	}
	f.VerifyReplicas()
}

func TestRestoreArchivesASoleReplicaThatMovedBetweenTheCopies(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
		// The catalog keeps its majority, so it needs no recovery.
		voters := f.FindReplicas(catalogLog)
		source, target := f.ListOthers(voters...)[0], voters[0]
		f.createUnreplicatedLog()
		f.moveSoleReplica(unreplicatedLog, source)
		backups := f.backUpNodes(backupSet{}, source, target)
		f.moveSoleReplica(unreplicatedLog, target)
		f.restoreNodes(backups, source, target)
		require.Equal(t, [][]string{{"only"}}, f.exportArchives(unreplicatedLog))
	})
}

func TestRestoreArchivesALogWhoseReplicasAllMovedBetweenTheCopies(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 7}, func(t *testing.T, f fixture) {
		others := f.ListOthers(f.FindReplicas(testLog)...)
		backups := f.backUpNodes(backupSet{}, f.ListOthers(others[0])...)
		f.moveReplicas(others[1:])
		time.Sleep(healTime)
		f.backUpNodes(backups, others[0])
		f.restoreNodes(backups, f.Nodes...)
		f.recoverLogs(others[0], catalogLog)
		time.Sleep(healTime)
		require.Contains(t, f.exportArchives(testLog), []string{"shared"})
	})
}

func TestRestoreArchivesMovedReplicasOnlyIfAllTargetsAreCopies(t *testing.T) {
	t.Parallel()
	for _, areTargetsRestored := range []bool{true, false} {
		t.Run(fmt.Sprint("areTargetsRestored=", areTargetsRestored), func(t *testing.T) {
			runFixture(t, virtual.Options{NodeCount: 11}, func(t *testing.T, f fixture) {
				// The catalog keeps its majority, so it needs no recovery.
				catalogNodes, sources := f.separateLogFromCatalog()
				targets := f.ListOthers(slices.Concat(catalogNodes, sources)...)[:3]
				restored := sources[:1:1]
				if areTargetsRestored {
					restored = append(restored, targets...)
				}
				backups := f.backUpNodes(backupSet{}, restored...)
				f.moveReplicas(targets)
				time.Sleep(healTime)
				f.restoreNodes(backups, restored...)
				time.Sleep(healTime)
				if areTargetsRestored {
					require.Equal(t, [][]string{{"shared"}}, f.exportArchives(testLog))
					return
				}
				f.WaitUntilHealthy()
				require.Empty(t, f.listArchives())
				f.requireValues(testLog, "shared")
			})
		})
	}
}

func TestRestoreArchivesAReplicaWhoseLogMovedBackAsASoleReplica(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.Nodes[0]
		backups := f.backUpNodes(backupSet{}, holder)
		request := &weirv1.UpdateLogRequest{Name: testLog, ReplicaCount: new(uint32(1)), Confirm: true}
		_, err := f.Admin().UpdateLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		f.moveSoleReplica(testLog, f.Nodes[1])
		f.moveSoleReplica(testLog, holder)
		f.restoreNodes(backups, holder)
		require.Equal(t, [][]string{{"shared"}}, f.exportArchives(testLog))
	})
}

func TestRestoreArchivesNoReplicaOfAnIntactLogThatMovedBack(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		holder := replicas[0]
		backups := f.backUpNodes(backupSet{}, holder)
		f.moveReplicas(f.ListOthers(holder))
		f.moveReplicas(replicas)
		holder.Stop()
		time.Sleep(healTime)
		f.restoreNodes(backups, holder)
		require.Empty(t, f.exportArchives(testLog))
		f.WaitUntilHealthy()
	})
}

func TestRestoredReplicaOfAShrunkLogWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		backups := f.backUpNodes(backupSet{}, f.Nodes...)
		request := &weirv1.UpdateLogRequest{Name: testLog, ReplicaCount: new(uint32(1)), Confirm: true}
		_, err := f.Admin().UpdateLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		holders := f.FindReplicas(testLog)
		require.Len(t, holders, 1)
		f.restoreNodes(backups, holders...)
		require.True(t, slices.ContainsFunc(f.fetchStatus().Problems, func(problem *weirv1.Problem) bool {
			return problem.Cause == "possible-loss"
		}))
		f.recoverLogs(holders[0], testLog)
		f.requireValues(testLog, "shared")
	})
}

func TestRecoveredLogSurvivesARestartWhileAnotherWaits(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.CreateLogs(3, "waiting")
		f.restoreNodes(f.backUpNodes(backupSet{}, f.Nodes...), f.Nodes...)
		f.recoverLogs(f.Nodes[0], catalogLog, testLog)
		time.Sleep(time.Minute)
		killNodes(f.Nodes...)
		backups := backupSet{}
		for _, node := range f.Nodes {
			backups[node] = node.Disk.Clone()
			node.Start()
		}
		f.appendValues(f.Nodes[0], testLog, "restarted")
		require.Error(t, f.tryAppend(f.Nodes[0], "waiting", "unnoticed"))

		// The confirmations in a copy do not outlast its restore.
		f.restoreNodes(backups, f.Nodes...)
		require.Error(t, f.tryAppend(f.Nodes[0], testLog, "second history"))
	})
}

// moveSoleReplicaAfterBackups moves a new log from source, which has no replica of the catalog, to target.
func (f fixture) moveSoleReplicaAfterBackups() (source, target *virtual.Node, backups backupSet) {
	source = f.ListOthers(f.FindReplicas(catalogLog)...)[0]
	target = f.ListOthers(source)[2]
	f.createUnreplicatedLog()
	f.moveSoleReplica(unreplicatedLog, source)
	time.Sleep(checkpointTime)
	f.appendValues(source, unreplicatedLog, "in the WAL")
	backups = f.backUpNodes(backupSet{}, source, target)
	f.moveSoleReplica(unreplicatedLog, target)
	return source, target, backups
}

func TestRestoreArchivesAMovedReplicaOfARemovedNode(t *testing.T) {
	t.Parallel()
	for name, removeNode := range map[string]func(fixture, *virtual.Node){
		"decommissioned": func(f fixture, node *virtual.Node) { require.NoError(f.t, f.tryDecommissioning(node)) },
		"replaced":       func(f fixture, node *virtual.Node) { f.restartWithoutFiles(node, "/") },
		"lost its WAL":   func(f fixture, node *virtual.Node) { f.restartWithoutFiles(node, "/wal/") },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
				source, target, backups := f.moveSoleReplicaAfterBackups()
				f.moveReplicas(f.ListOthers(source))
				target.Stop() // The controller cannot move the log again.
				removeNode(f, source)
				time.Sleep(healTime)
				f.restoreNodes(backups, source, target)
				time.Sleep(time.Minute)
				require.Equal(t, [][]string{{"only", "in the WAL"}}, f.exportArchives(unreplicatedLog))
			})
		})
	}
}

func TestRestoreWithoutAWALKeepsAMovedStoreUntilItsLogIsIntact(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isTargetRestored, isSourceLate bool }{
		"intact target":             {},
		"restored target":           {isTargetRestored: true},
		"return after the recovery": {isTargetRestored: true, isSourceLate: true},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
				source, target, backups := f.moveSoleReplicaAfterBackups()
				for _, path := range backups[source].ListFiles(virtual.DataDirectory) {
					if strings.Contains(path, "/wal/") {
						require.NoError(t, backups[source].RemoveFile(path))
					}
				}
				if !test.isTargetRestored {
					f.restoreNodes(backups, source)
					f.WaitUntilHealthy()
					require.NoError(t, f.tryDecommissioning(source))
					return
				}
				source.Kill()
				require.NoError(t, source.Disk.RestoreFiles(backups[source], false))
				f.restoreNodes(backups, target)
				if !test.isSourceLate {
					source.Start()
				}
				time.Sleep(time.Minute)
				f.recoverLogs(target, unreplicatedLog)
				source.Start()
				time.Sleep(healTime)
				require.Equal(t, [][]string{{"only"}}, f.exportArchives(unreplicatedLog))
			})
		})
	}
}

func TestLogThatIsCreatedRightAfterARestoreIsAvailable(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.restoreNodes(f.backUpNodes(backupSet{}, f.Nodes...), f.Nodes...)
		f.recoverLogs(f.Nodes[0], catalogLog)
		f.createLog(f.Nodes[0], "orders", 3)
		require.NoError(t, f.tryAppend(f.Nodes[0], "orders", "first"))
	})
}

func TestLogThatIsCreatedBeforeRestoredNodesStartIsAvailable(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		backups := f.backUpNodes(backupSet{}, f.Nodes...)
		killNodes(f.Nodes...)
		f.restoreNodes(backups, f.Nodes[0])
		f.recoverLogs(f.Nodes[0], catalogLog)
		f.createLog(f.Nodes[0], "orders", 3)
		f.restoreNodes(backups, f.Nodes[1:]...)
		err := f.tryAppend(f.Nodes[0], "orders", "first")
		knownbug.ExpectFailure(t, "removals-4", func(t require.TestingT) { require.NoError(t, err) })
		f.recoverLogs(f.Nodes[0], "orders")
		f.appendValues(f.Nodes[0], "orders", "first")
	})
}

func TestCreationIsRefusedWhileRestoredNodesAreStarting(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		backups := f.backUpNodes(backupSet{}, f.Nodes...)
		killNodes(f.Nodes...)
		f.restoreNodes(backups, f.Nodes[0])
		f.recoverLogs(f.Nodes[0], catalogLog)
		blocked, unblock := context.WithCancel(t.Context())
		defer unblock()
		for _, node := range f.Nodes[1:] {
			require.NoError(t, node.Disk.RestoreFiles(backups[node], false))
			node.Disk.Files().SetHook(func(_ vfs.Operation, path string) error {
				if strings.Contains(path, "/wal/") {
					<-blocked.Done()
				}
				return nil
			})
			node.Start()
		}
		time.Sleep(healTime)
		_, err := f.Nodes[0].Admin.CreateLogs(t.Context(), &weirv1.CreateLogsRequest{Names: []string{"orders"}})
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, err)
		unblock()
		f.createLog(f.Nodes[0], "orders", 3)
		require.NoError(t, f.tryAppend(f.Nodes[0], "orders", "first"))
	})
}

func TestRecoveredLogSurvivesAnImmediateRestart(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.createUnreplicatedLog()
		f.restoreNodes(f.backUpNodes(backupSet{}, holder), holder)
		f.recoverLogs(holder, unreplicatedLog)
		holder.Kill()
		holder.Start()
		time.Sleep(healTime)
		require.NoError(t, f.tryAppend(holder, unreplicatedLog, "restarted"))
		f.requireValues(unreplicatedLog, "only", "restarted")
	})
}
