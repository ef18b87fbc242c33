package fencing

import (
	"context"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
)

// splitHistories recovers the catalog and testLog on n1, and appends on both sides of the partition.
func (f fixture) splitHistories() {
	f.isolateAndRecover(f.Nodes[0], catalogLog, testLog)
	f.appendValues(f.Nodes[0], testLog, "new")
	f.appendValues(f.Nodes[1], testLog, "former, stored")
	time.Sleep(checkpointTime)
	f.appendValues(f.Nodes[1], testLog, "former, stored", "former, in the WAL")
}

var formerValues = []string{"former, stored", "former, in the WAL"}

func TestFormerMajorityStopsAndArchivesItsRecords(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.splitHistories()
		f.healPartition()
		f.requireValues(testLog, "shared", "new")
		f.Nodes[1].LosePower()
		f.Nodes[1].Start()
		time.Sleep(10 * time.Minute)
		require.Equal(t, [][]string{formerValues, formerValues}, f.exportArchives(testLog))
		_, err := f.Admin().DecommissionNode(t.Context(), &weirv1.DecommissionNodeRequest{Node: "n2"})
		require.ErrorContains(t, err, "archives")
		f.deleteArchives()
	})
}

func TestDeletionOfARecoveredLogKeepsTheRecordsOfItsFormerMajority(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.isolateAndRecover(f.Nodes[0], catalogLog, testLog)
		require.NoError(t, f.tryDeletion(f.Nodes[0], false))
		f.appendValues(f.Nodes[1], testLog, "former")
		f.healPartition()
		require.Contains(t, f.exportArchives(testLog), []string{"shared", "former"})
	})
}

func TestArchiveSurvivesAPowerLossBeforeEveryWrite(t *testing.T) {
	machine.SkipLongTest(t)
	t.Parallel()
	sweepPowerLosses(t, 3, func(t *testing.T, f fixture, writeNumber int) bool {
		f.splitHistories()
		f.Nodes[1].LosePowerBeforeWrite(writeNumber)
		f.healPartition()
		hasLostPower := restartAfterPowerLoss(f.Nodes[1])
		time.Sleep(healTime)
		require.Equal(t, [][]string{formerValues, formerValues}, f.exportArchives(testLog))
		f.deleteArchives()
		f.requireValues(testLog, "shared", "new")
		return hasLostPower
	})
}

func TestRecoveryCanBeRepeatedAfterAPowerLossBeforeEveryWrite(t *testing.T) {
	machine.SkipLongTest(t)
	t.Parallel()
	sweepPowerLosses(t, 3, func(t *testing.T, f fixture, writeNumber int) bool {
		survivor := f.Nodes[0]
		f.isolateAndRecover(survivor)
		survivor.LosePowerBeforeWrite(writeNumber)
		if f.tryRecovery(survivor, catalogLog) == nil {
			_ = f.tryRecovery(survivor, testLog)
		}
		hasLostPower := restartAfterPowerLoss(survivor)
		f.WaitUntil("the recovery", func(context.Context) error {
			// A recovery that was complete is refused.
			_ = f.tryRecovery(survivor, catalogLog)
			_ = f.tryRecovery(survivor, testLog)
			return f.tryAppend(survivor, testLog, "new")
		})
		f.appendValues(f.Nodes[1], testLog, "former")
		f.healPartition()
		require.Equal(t, [][]string{{"former"}, {"former"}}, f.exportUnsharedValues())
		f.deleteArchives()
		f.requireValues(testLog, "shared", "new")
		return hasLostPower
	})
}

func TestRecoveryFromAChosenNodeArchivesTheLongerHistory(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		f.CreateLogs(5, "wide")
		f.appendValues(f.Nodes[0], "wide", "shared")
		f.VerifyReplicas()
		f.Isolate(f.Nodes[0])
		f.appendValues(f.Nodes[1], "wide", "longer")
		time.Sleep(time.Second)
		for _, node := range f.Nodes[2:] {
			node.Stop()
		}
		time.Sleep(5 * time.Second)
		f.healPartition()
		require.NoError(t, f.tryRecovery(f.Nodes[0], catalogLog))

		request := &weirv1.RecoverLogRequest{Log: "wide"}
		preview, err := f.Admin().RecoverLog(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, "n2", preview.Node)
		request.FromNode = "n9"
		request.Confirm = true
		_, err = f.Admin().RecoverLog(t.Context(), request)
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_INVALID, err)
		request.FromNode = "n1"
		_, err = f.Admin().RecoverLog(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Equal(t, [][]string{{"longer"}}, f.exportArchives("wide"))
	})
}

func TestReplicaStopsAndKeepsItsRecordsWhileAFullDiskPreventsItsArchive(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Configure: func(settings *config.Node) { settings.FaultInjection = true }}
	runFixture(t, options, func(t *testing.T, f fixture) {
		f.splitHistories()
		setDisksFull := func(isFull bool) {
			for _, node := range f.Nodes[1:] {
				request := &weirv1.SetFaultsRequest{Node: node.Name, Faults: &weirv1.Faults{DiskFull: &isFull}}
				_, err := node.Admin.SetFaults(t.Context(), request)
				require.NoError(t, err)
			}
		}
		setDisksFull(true)
		f.healPartition()
		require.Empty(t, f.listArchives())
		f.requireValues(testLog, "shared", "new")
		setDisksFull(false)
		time.Sleep(healTime)
		require.Equal(t, [][]string{formerValues, formerValues}, f.exportArchives(testLog))
		f.deleteArchives()
	})
}

// loseWALs restarts nodes without their WALs, upon which they join again with their stores.
func (f fixture) loseWALs(nodes ...*virtual.Node) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		names, err := node.Disk.Files().List(virtual.DataDirectory)
		require.NoError(f.t, err)
		index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "node-") })
		require.NoError(f.t, node.Disk.Files().RemoveAll(path.Join(virtual.DataDirectory, names[index], "wal")))
		node.Start()
	}
	time.Sleep(healTime)
}

func TestRecoveryCountsTheEntriesThatAReplicaHasNotStored(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		f.appendValues(replicas[0], testLog, "stored")
		time.Sleep(time.Second)
		f.Isolate(replicas[1])
		f.appendValues(replicas[0], testLog, "in the WAL")
		replicas[0].Kill()
		replicas[2].Kill()
		time.Sleep(checkpointTime)
		f.Network.Heal()
		f.loseWALs(replicas[:2]...)
		replicas[2].Start()
		time.Sleep(healTime)
		require.NoError(t, f.tryRecovery(replicas[2], testLog))
		f.requireValues(testLog, "shared", "stored", "in the WAL")
	})
}

func TestStoresThatARecoveryDoesNotChooseAreArchived(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		replicas[2].Stop()
		f.appendValues(replicas[0], testLog, "stored")
		time.Sleep(checkpointTime)
		f.loseWALs(replicas[:2]...)
		replicas[2].Start()
		time.Sleep(healTime)
		request := &weirv1.RecoverLogRequest{Log: testLog, FromNode: replicas[2].Name, Confirm: true}
		_, err := f.Admin().RecoverLog(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(healTime)
		require.Equal(t, [][]string{{"stored"}, {"stored"}}, f.exportUnsharedValues())
		f.deleteArchives()
		f.requireValues(testLog, "shared")
	})
}

// exportUnsharedValues omits the record "shared", which is archived too if the survivor restarted before it had
// recorded its commit.
func (f fixture) exportUnsharedValues() (exports [][]string) {
	for _, values := range f.exportArchives(testLog) {
		exports = append(exports, slices.DeleteFunc(values, func(value string) bool { return value == "shared" }))
	}
	return exports
}
