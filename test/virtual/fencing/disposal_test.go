package fencing

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

const unreplicatedLog = "audit"

// createUnreplicatedLog returns the node that has the only copy of the record "only" in its store.
func (f fixture) createUnreplicatedLog() *virtual.Node {
	f.CreateLogs(1, unreplicatedLog)
	holder := f.FindLeader(unreplicatedLog)
	f.appendValues(holder, unreplicatedLog, "only")
	time.Sleep(checkpointTime)
	return holder
}

// restartWithoutFiles removes the files whose paths contain pathPart while node is stopped.
func (f fixture) restartWithoutFiles(node *virtual.Node, pathPart string) {
	node.Stop()
	for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
		if strings.Contains(path, pathPart) {
			require.NoError(f.t, node.Disk.RemoveFile(path))
		}
	}
	node.Start()
	time.Sleep(30 * time.Second)
}

func (f fixture) tryDecommissioning(node *virtual.Node) error {
	request := &weirv1.DecommissionNodeRequest{Node: node.Name}
	_, err := f.ListOthers(node)[0].Admin.DecommissionNode(f.newContext(time.Minute), request)
	return err
}

func (f fixture) listNodeIDs() map[string]uint32 {
	response, err := f.Admin().ListNodes(f.newContext(callTimeout), &weirv1.ListNodesRequest{})
	require.NoError(f.t, err)
	idsByName := map[string]uint32{}
	for _, node := range response.Nodes {
		idsByName[node.Name] = node.Id
	}
	return idsByName
}

func TestReturningVolumeKeepsItsInheritedStore(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.createUnreplicatedLog()
		f.restartWithoutFiles(holder, "/wal/")
		for _, volume := range []*disk.Disk{disk.New(), holder.Disk} {
			holder.Stop()
			holder.Disk = volume
			holder.Start()
			time.Sleep(30 * time.Second)
		}
		require.NoError(t, f.tryRecovery(holder, unreplicatedLog))
		f.requireValues(unreplicatedLog, "only")
	})
}

func TestNodeWithAnInheritedOnlyCopyIsNotDecommissioned(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
		holder := f.createUnreplicatedLog()
		f.restartWithoutFiles(holder, "/wal/")
		require.ErrorContains(t, f.tryDecommissioning(holder), "weir log recover")
		require.NoError(t, f.tryRecovery(holder, unreplicatedLog))
		require.NoError(t, f.tryDecommissioning(holder))
	})
}

func TestDecommissioningWaitsForAnOnlyCopyThatIsInheritedMeanwhile(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
		holder := f.createUnreplicatedLog()
		other := f.ListOthers(holder)[0]
		holder.Stop()
		require.NoError(t, f.tryDecommissioning(holder))
		f.restartWithoutFiles(holder, "/wal/")
		require.Contains(t, f.listNodeIDs(), holder.Name)
		require.NoError(t, f.tryRecovery(other, unreplicatedLog))
		time.Sleep(30 * time.Second)
		holder.Stop()
		require.NotContains(t, f.listNodeIDs(), holder.Name)
		values, err := f.readValues(other, unreplicatedLog)
		require.NoError(t, err)
		require.Equal(t, []string{"only"}, values)
	})
}

func (f fixture) forceDeletion(log string) {
	_, err := f.Admin().DeleteLog(f.newContext(time.Minute), &weirv1.DeleteLogRequest{Name: log, Force: true})
	require.NoError(f.t, err)
}

func TestInheritedStoreOfAForceDeletedLogIsArchived(t *testing.T) {
	t.Parallel()
	for _, isDeletedFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("isDeletedFirst=", isDeletedFirst), func(t *testing.T) {
			runFixture(t, virtual.Options{NodeCount: 4}, func(t *testing.T, f fixture) {
				holder := f.createUnreplicatedLog()
				if isDeletedFirst {
					holder.Stop()
					f.forceDeletion(unreplicatedLog)
					require.NoError(t, f.tryDecommissioning(holder))
					time.Sleep(30 * time.Second)
				}
				f.restartWithoutFiles(holder, "/wal/")
				if !isDeletedFirst {
					f.forceDeletion(unreplicatedLog)
					time.Sleep(healTime)
				}
				require.Equal(t, [][]string{{"only"}}, f.exportArchives(unreplicatedLog))
				require.Len(t, f.listArchives(), 1)
			})
		})
	}
}

func TestLogOfAReplacedHistoryIsArchivedDespiteLostFiles(t *testing.T) {
	t.Parallel()
	for name, pathPart := range map[string]string{"catalog": "/catalog", "WAL": "/wal/"} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
				survivor := f.Nodes[0]
				survivor.Stop()
				holder := f.createUnreplicatedLog()
				f.Nodes[1].Stop()
				f.Nodes[2].Stop()
				survivor.Start()
				time.Sleep(healTime)
				require.NoError(t, f.tryRecovery(survivor, catalogLog))
				require.NoError(t, f.tryRecovery(survivor, testLog))
				f.restartWithoutFiles(holder, pathPart)
				var exports [][]string
				for _, archive := range f.listArchives() {
					exports = append(exports, f.exportArchives(archive.Log)...)
				}
				require.Contains(t, exports, []string{"only"})
			})
		})
	}
}

func TestInterruptedForcedDeletionFinishesAndArchives(t *testing.T) {
	t.Parallel()
	for _, returnsEarly := range []bool{false, true} {
		t.Run(fmt.Sprint("returnsEarly=", returnsEarly), func(t *testing.T) {
			runFixture(t, virtual.Options{NodeCount: 8}, func(t *testing.T, f fixture) {
				catalogNodes, replicas := f.separateLogFromCatalog()
				service := catalogNodes[0].Admin
				f.Isolate(replicas[:2]...)
				time.Sleep(5 * time.Second)
				// The third replica cannot confirm the mark before the call ends.
				replicas[2].Disk.SetSpeed(disk.Speed{SyncLatency: time.Hour})
				_, err := service.DeleteLog(f.newContext(4*time.Second), &weirv1.DeleteLogRequest{Name: testLog, Force: true})
				require.Error(t, err)
				request := &weirv1.DescribeLogRequest{Name: testLog}
				description, err := service.DescribeLog(t.Context(), request)
				require.NoError(t, err)
				require.Contains(t, description.Problem, "being deleted")
				if returnsEarly {
					f.healPartition()
				}
				replicas[2].Disk.SetSpeed(disk.Speed{})
				time.Sleep(30 * time.Second)
				_, err = service.DescribeLog(t.Context(), request)
				requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, err)
				f.healPartition()
				require.Equal(t, [][]string{{"shared"}, {"shared"}, {"shared"}}, f.exportArchives(testLog))
			})
		})
	}
}

func TestLastReplicaIsRepairedBeforeTheOthersAreDeleted(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		const valueBytes = 512 << 10
		for range 18 {
			f.appendWithoutKey(strings.Repeat("x", valueBytes))
		}
		time.Sleep(checkpointTime)
		description, err := f.Admin().DescribeLog(t.Context(), &weirv1.DescribeLogRequest{Name: testLog})
		require.NoError(t, err)
		damagedCount := 0
		for index, node := range f.Nodes {
			for _, path := range node.Disk.ListFiles(virtual.DataDirectory) {
				if isSegment, _ := filepath.Match(fmt.Sprintf("%x-*.seg", description.Id), filepath.Base(path)); isSegment {
					require.NoError(t, node.Disk.FlipBit(path, int64(1+3*index)<<20))
					damagedCount++
				}
			}
		}
		require.Equal(t, 3, damagedCount)
		request := &weirv1.UpdateLogRequest{Name: testLog, ReplicaCount: new(uint32(1)), Confirm: true}
		_, err = f.Admin().UpdateLog(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		require.Len(t, f.FindReplicas(testLog), 1)
		f.VerifyReplicas()
	})
}

func TestDeletionIsDurableWhileTheCatalogCannotBeSaved(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 8}, func(t *testing.T, f fixture) {
		catalogNodes, replicas := f.separateLogFromCatalog()
		for _, node := range replicas {
			// No file can replace a directory, so each save fails however much space the deletion frees.
			for _, name := range []string{"catalog.tmp", "catalog.changes.tmp"} {
				require.NoError(t, node.Disk.Files().MkdirAll(filepath.Join(virtual.DataDirectory, name, "child")))
			}
		}
		assert.NoError(t, f.tryDeletion(catalogNodes[0], false))
		f.Isolate(replicas...)
		for _, node := range replicas {
			node.Stop()
		}
		for _, node := range replicas {
			node.Start()
		}
		time.Sleep(healTime)
		f.requireNoService(replicas...)
	})
}
