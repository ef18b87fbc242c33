package fencing

// This file tests the return of a log's survivor with a directory that has missed a recovery.

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestInterruptedRecoveryIsRepeatableAfterARecoveryOfTheCatalog(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		survivor, catalogHost := replicas[0], f.ListOthers(replicas...)[0]
		killNodes(replicas[1:]...)
		time.Sleep(healTime)
		failCatalogWrites(survivor)
		require.ErrorContains(t, f.tryRecovery(catalogHost, testLog), "has not confirmed the recovery")
		survivor.Kill()
		survivor.Disk.Files().SetHook(nil)
		time.Sleep(healTime)
		f.recoverLogs(catalogHost, catalogLog)

		survivor.Start()
		time.Sleep(healTime)
		require.Empty(t, f.exportArchives(testLog))
		f.recoverLogs(catalogHost, testLog)
		f.appendValues(survivor, testLog, "recovered")
		values, err := f.readValues(survivor, testLog)
		require.NoError(t, err)
		require.Equal(t, []string{"shared", "recovered"}, values)
	})
}

func TestLaterDirectoryOfASurvivorIsArchivedAfterARecoveryOfTheCatalog(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 7}, func(t *testing.T, f fixture) {
		survivor, laterDisk := f.recoverFromEarlierCopy()
		catalogHosts := f.ListOthers(append(f.ListOthers(f.FindReplicas(catalogLog)...), survivor)...)
		survivor.Kill()
		f.isolateAndRecover(catalogHosts[0], catalogLog)
		f.healPartition()
		survivor.Disk = laterDisk
		survivor.Start()
		time.Sleep(healTime)
		require.Equal(t, [][]string{{"shared", "former"}}, f.exportArchives(testLog))
		f.requireValues(testLog, "shared", "restored")
	})
}

func TestLaterDirectoryOfASurvivorIsArchivedInTheSameCatalogHistory(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 7}, func(t *testing.T, f fixture) {
		survivor, laterDisk := f.recoverFromEarlierCopy()
		survivor.Kill()
		time.Sleep(healTime)
		survivor.Disk = laterDisk
		survivor.Start()
		time.Sleep(healTime)
		f.requireValues(testLog, "shared", "restored")
		require.Equal(t, [][]string{{"shared", "former"}}, f.exportArchives(testLog))
		f.deleteArchives()
	})
}

func TestSoleReplicaSurvivesACatalogThatLacksItsRecovery(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		survivor := f.createUnreplicatedLog()
		others := f.ListOthers(survivor)
		lagging, lost := others[0], others[1]
		f.restoreNodes(f.backUpNodes(backupSet{}, survivor), survivor)
		lagging.Kill()
		time.Sleep(healTime)
		f.recoverLogs(survivor, unreplicatedLog)
		killNodes(survivor, lost)
		lagging.Start()
		time.Sleep(healTime)
		f.recoverLogs(lagging, catalogLog)

		survivor.Start()
		time.Sleep(healTime)
		_, err := f.readValues(survivor, unreplicatedLog)
		require.Error(t, err, "the log serves before a recovery has told its consumers")
		require.NoError(t, f.tryRecovery(lagging, unreplicatedLog))
		values, err := f.readValues(survivor, unreplicatedLog)
		require.NoError(t, err)
		require.Equal(t, []string{"only"}, values)
		require.Empty(t, f.exportArchives(unreplicatedLog))
	})
}

// failCatalogWrites keeps node from saving its copy of the catalog.
func failCatalogWrites(node *virtual.Node) {
	node.Disk.Files().SetHook(func(_ vfs.Operation, path string) error {
		if strings.Contains(path, "/catalog") {
			return vfs.ErrNoSpace
		}
		return nil
	})
}

// recoverFromEarlierCopy recovers testLog from a copy that lacks the record "former", and appends "restored".
// It returns the survivor and its original disk, which has "former".
func (f fixture) recoverFromEarlierCopy() (*virtual.Node, *disk.Disk) {
	replicas := f.FindReplicas(testLog)
	survivor := replicas[0]
	time.Sleep(checkpointTime)
	backups := f.backUpNodes(backupSet{}, survivor)
	f.appendValues(survivor, testLog, "former")
	f.VerifyReplicas()
	killNodes(replicas...)
	laterDisk := survivor.Disk
	for _, node := range replicas {
		node.Disk = disk.New()
	}
	f.restoreNodes(backups, survivor)
	f.recoverLogs(survivor, testLog)
	f.appendValues(survivor, testLog, "restored")
	for _, node := range replicas[1:] {
		node.Start()
	}
	f.WaitUntilHealthy()
	f.VerifyReplicas()
	return survivor, laterDisk
}
