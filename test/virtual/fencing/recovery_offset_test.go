package fencing

import (
	"bytes"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// requireRecoveryOffset sends request to node, and requires that it reports expectedOffset.
func (f fixture) requireRecoveryOffset(node *virtual.Node, request *weirv1.RecoverLogRequest, expectedOffset uint64) {
	f.t.Helper()
	response, err := node.Admin.RecoverLog(f.newContext(time.Minute), request)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedOffset, response.NextOffset)
}

func TestRestoredSoleReplicaReportsTheEndOfItsCopy(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		f.CreateLogs(1, unreplicatedLog)
		holder := f.FindLeader(unreplicatedLog)
		f.appendValues(holder, unreplicatedLog, "a", "b")
		backups := f.backUpNodes(backupSet{}, holder)
		f.appendValues(holder, unreplicatedLog, "lost")
		f.restoreNodes(backups, holder)
		f.requireRecoveryOffset(holder, &weirv1.RecoverLogRequest{Log: unreplicatedLog, Confirm: true}, 2)
		f.appendValues(holder, unreplicatedLog, "c")
		f.requireValues(unreplicatedLog, "a", "b", "c")
		_, err := f.Client.Read(f.newContext(callTimeout), unreplicatedLog, client.AtOffsetInGeneration(2, 0), 0)
		require.NoError(t, err)
		_, err = f.Client.Read(f.newContext(callTimeout), unreplicatedLog, client.AtOffsetInGeneration(3, 0), 0)
		require.ErrorIs(t, err, client.ErrOffsetOutOfRange)
	})
}

func TestRecoveryOfALongerCopyReportsTheOffsetsThatAnEarlierRecoveryReused(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder := f.createUnreplicatedLog()
		shorter := f.backUpNodes(backupSet{}, holder)
		f.appendValues(holder, unreplicatedLog, "a", "b")
		time.Sleep(checkpointTime)
		longer := f.backUpNodes(backupSet{}, holder)
		request := &weirv1.RecoverLogRequest{Log: unreplicatedLog, Confirm: true}
		f.restoreNodes(shorter, holder)
		f.requireRecoveryOffset(holder, request, 1)
		f.appendValues(holder, unreplicatedLog, "lost")
		page, err := f.Client.Read(f.newContext(callTimeout), unreplicatedLog, client.Position{}, 0)
		require.NoError(t, err)
		time.Sleep(checkpointTime)
		// A copy that follows the recovery has its records.
		f.restoreNodes(f.backUpNodes(backupSet{}, holder), holder)
		f.requireRecoveryOffset(holder, request, page.NextOffset)

		f.restoreNodes(longer, holder)
		f.requireRecoveryOffset(holder, request, 1)
		f.requireValues(unreplicatedLog, "only", "a", "b")
		position := client.AtOffsetInGeneration(page.NextOffset, page.RecoveryGeneration)
		_, err = f.Client.Read(f.newContext(callTimeout), unreplicatedLog, position, 0)
		require.ErrorIs(t, err, client.ErrOffsetOutOfRange)
	})
}

func TestRecoveryRefusesToLoseMoreThanItsDryRunReported(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.FindReplicas(testLog)
		lagging := replicas[2]
		time.Sleep(checkpointTime)
		lagging.Stop()
		f.appendValues(replicas[0], testLog, "later")
		time.Sleep(checkpointTime)
		replicas[0].Stop()
		f.loseWALs(replicas[1])
		lagging.Start()
		time.Sleep(healTime)
		preview := &weirv1.RecoverLogRequest{Log: testLog}
		f.requireRecoveryOffset(lagging, preview, 2)
		f.restartWithoutFiles(replicas[1], "/")
		require.ErrorContains(t, f.tryRecovery(lagging, testLog), "reported offset 2")

		f.requireRecoveryOffset(lagging, preview, 1)
		f.recoverLogs(lagging, testLog)
	})
}

// createInheritedStore returns a node that has three records of unreplicatedLog and no replica, and their segment.
func (f fixture) createInheritedStore() (holder *virtual.Node, segmentPath string) {
	const valueBytes = 100_000
	holder = f.createUnreplicatedLog()
	_, err := f.Client.Append(f.newContext(callTimeout), unreplicatedLog, client.Record{Value: make([]byte, valueBytes)})
	require.NoError(f.t, err)
	f.appendValues(holder, unreplicatedLog, "last")
	time.Sleep(checkpointTime)
	f.restartWithoutFiles(holder, "/wal/")
	for _, path := range holder.Disk.ListFiles(virtual.DataDirectory) {
		if info, _ := holder.Disk.Files().Stat(path); filepath.Ext(path) == ".seg" && info.Size > valueBytes {
			segmentPath = path
		}
	}
	return holder, segmentPath
}

func TestRecoveryRefusesAStoreThatShrinksDuringItsCommit(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder, segmentPath := f.createInheritedStore()
		truncateStore := sync.OnceFunc(func() { assert.NoError(t, vfs.WriteFile(holder.Disk.Files(), segmentPath, nil)) })
		for _, node := range f.ListOthers(holder) {
			node.ObserveWrites(func(write disk.Write) {
				if strings.Contains(write.Path, "/wal/") && bytes.Contains(write.Data, []byte(unreplicatedLog)) {
					truncateStore()
				}
			})
		}
		require.ErrorContains(t, f.tryRecovery(holder, unreplicatedLog), "before the planned offset 3")
		f.requireRecoveryOffset(holder, &weirv1.RecoverLogRequest{Log: unreplicatedLog, Confirm: true}, 0)
		f.appendValues(holder, unreplicatedLog, "later")
	})
}

func TestRecoveryRefusesAStoreThatShrinksBeforeItsCommit(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder, segmentPath := f.createInheritedStore()
		killNodes(f.ListOthers(holder)...)
		result := make(chan error, 1)
		go func() { result <- f.tryRecovery(holder, unreplicatedLog) }()
		time.Sleep(5 * time.Second) // The recovery has its plan, and waits for the catalog.
		require.NoError(t, vfs.WriteFile(holder.Disk.Files(), segmentPath, nil))
		for _, node := range f.Nodes {
			node.Start()
		}
		require.ErrorContains(t, <-result, "changed or returned during the recovery")
	})
}

func TestDryRunFromAChosenNodeReportsItsDamage(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(t *testing.T, f fixture) {
		holder, segmentPath := f.createInheritedStore()
		require.NoError(t, holder.Disk.FlipBit(segmentPath, 50_000))
		for _, isConfirmed := range []bool{false, true} {
			request := &weirv1.RecoverLogRequest{Log: unreplicatedLog, FromNode: holder.Name, Confirm: isConfirmed}
			f.requireRecoveryOffset(holder, request, 1)
		}
	})
}
