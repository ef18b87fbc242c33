package fencing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/virtual"
)

const (
	tailLog = "tails"
	// skippedCount records of skippedBytes are missing on a replica of tailLog, between "first" and "last".
	skippedCount, skippedBytes = 10, 80_000
)

// createTail returns the five replicas of tailLog. The first lacks the skipped records, and cannot fetch them until its disk's
// hook is removed. If hasOldReplica is set, the second is stopped and has only "first".
func (f fixture) createTail(hasOldReplica bool) (replicas []*virtual.Node, values []string) {
	replicas, values = f.createEmptyTail(hasOldReplica)
	f.appendValues(replicas[len(replicas)-1], tailLog, "last")
	time.Sleep(checkpointTime)
	return replicas, append(values, "last")
}

func formatSkippedKey(index int) string { return fmt.Sprint("skipped-", index) }

// createEmptyTail is createTail without "last". prefixValues, if there are any, replace "first".
func (f fixture) createEmptyTail(hasOldReplica bool, prefixValues ...string) (replicas []*virtual.Node, values []string) {
	values = slices.Clone(prefixValues)
	if len(values) == 0 {
		values = []string{"first"}
	}
	f.CreateLogs(5, tailLog)
	leader := f.FindLeader(tailLog)
	replicas = append(f.ListOthers(leader), leader)
	f.appendValues(leader, tailLog, values...)
	f.VerifyReplicas()
	time.Sleep(checkpointTime)
	replicas[0].Stop()
	if hasOldReplica {
		replicas[1].Stop()
	}
	for index := range skippedCount {
		values = append(values, strings.Repeat("x", skippedBytes))
		request := &weirv1.AppendRequest{Log: tailLog, Records: []*weirv1.Record{{Value: []byte(values[len(values)-1])}}}
		if len(prefixValues) > 0 {
			request.IdempotencyKey = formatSkippedKey(index)
		}
		_, err := leader.Logs.Append(f.newContext(callTimeout), request)
		require.NoError(f.t, err)
	}
	time.Sleep(2 * checkpointTime)
	replicas[0].Disk.Files().SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OpWrite && strings.Contains(path, "-40000000-") {
			return vfs.ErrNoSpace
		}
		return nil
	})
	replicas[0].Start()
	f.WaitUntil("the install of a tail", func(context.Context) error {
		if !slices.ContainsFunc(replicas[0].Disk.ListFiles(virtual.DataDirectory), func(path string) bool {
			return strings.HasSuffix(path, "-4.seg")
		}) {
			return errors.New("the replica has no missing range")
		}
		return nil
	})
	return replicas, values
}

// isolateWithCatalog lets survivors change the catalog while the other nodes are cut off.
func (f fixture) isolateWithCatalog(survivors ...*virtual.Node) {
	f.Isolate(survivors...)
	time.Sleep(healTime)
	_ = f.tryRecovery(survivors[0], catalogLog) // It fails if they have the catalog's majority.
}

func TestRecoveryRefusesASurvivorThatLacksHistoryUnlessChosen(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas, values := f.createTail(false)
		survivor := replicas[0]
		f.isolateWithCatalog(survivor)
		require.ErrorContains(t, f.tryRecovery(survivor, tailLog), "lacks offsets 0 to 10")

		request := &weirv1.RecoverLogRequest{Log: tailLog, FromNode: survivor.Name, Confirm: true}
		response, err := survivor.Admin.RecoverLog(f.newContext(time.Minute), request)
		require.NoError(t, err)
		require.Zero(t, response.NextOffset)
		survivor.Disk.Files().SetHook(nil)
		f.appendValues(survivor, tailLog, "recovered")
		survivor.LosePower()
		survivor.Start()
		f.healPartition()
		f.WaitUntil("a new connection to the survivor", func(ctx context.Context) error {
			_, err := survivor.Admin.GetStatus(ctx, &weirv1.GetStatusRequest{})
			return err
		})
		f.requireValues(tailLog, "last", "recovered")
		require.ElementsMatch(t, [][]string{{"first"}, values, values, values, values}, f.exportArchives(tailLog))
		f.deleteArchives()
		require.Len(t, f.FindReplicas(tailLog), 5)
	})
}

func TestRepeatOfARecordThatARecoveryHasLostBeforeATailIsStored(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas, _ := f.createTail(false)
		survivor := replicas[0]
		f.isolateWithCatalog(survivor)
		_, err := survivor.Admin.RecoverLog(f.newContext(time.Minute), &weirv1.RecoverLogRequest{Log: tailLog, FromNode: survivor.Name, Confirm: true})
		require.NoError(t, err)
		survivor.Disk.Files().SetHook(nil)
		f.appendValues(survivor, tailLog, "first", "last")
		values, err := f.readValues(survivor, tailLog)
		require.NoError(t, err)
		require.Equal(t, []string{"last", "first"}, values)
	})
}

func TestRecoveryFromAnEmptyTailKeepsTheOlderRecords(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas, _ := f.createEmptyTail(false)
		survivor := replicas[0]
		_, err := replicas[4].Logs.SetCursor(f.newContext(callTimeout), &weirv1.SetCursorRequest{Log: tailLog, Name: "ledger", Offset: 1})
		require.NoError(t, err)
		time.Sleep(checkpointTime)
		f.isolateWithCatalog(survivor)
		_, err = survivor.Admin.RecoverLog(f.newContext(time.Minute), &weirv1.RecoverLogRequest{Log: tailLog, FromNode: survivor.Name, Confirm: true})
		require.NoError(t, err)
		cursor, err := survivor.Logs.GetCursor(f.newContext(callTimeout), &weirv1.GetCursorRequest{Log: tailLog, Name: "ledger"})
		require.NoError(t, err)
		require.EqualValues(t, 1, cursor.Cursor.Offset)
		page, err := survivor.Logs.Read(f.newContext(callTimeout), &weirv1.ReadRequest{Log: tailLog})
		require.NoError(t, err)
		require.Equal(t, []string{"first"}, listValues(page.Records))
	})
}

func TestRecoveryCompletesTheHistoryOfItsSurvivor(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas, values := f.createTail(false)
		survivor, holder := replicas[0], replicas[1]
		holder.Stop()
		f.appendValues(replicas[4], tailLog, "newest")
		time.Sleep(checkpointTime)
		f.Isolate(survivor, holder)
		holder.Start()
		f.isolateWithCatalog(survivor, holder)
		survivor.Disk.Files().SetHook(nil)
		require.NoError(t, f.tryRecovery(survivor, tailLog))
		f.healPartition()
		f.requireValues(tailLog, append(values, "newest")...)
		require.Empty(t, f.exportArchives(tailLog))
	})
}

func TestArchiveNamesTheRecordsThatItsReplicaLacked(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas, _ := f.createTail(true)
		f.Isolate(replicas[1])
		replicas[1].Start()
		f.isolateWithCatalog(replicas[1])
		require.NoError(t, f.tryRecovery(replicas[1], tailLog))
		f.healPartition()
		archives := f.listArchives()
		archive := archives[slices.IndexFunc(archives, func(archive *weirv1.Archive) bool {
			return archive.Log == tailLog && archive.Node == replicas[0].Name
		})]
		require.EqualValues(t, 1+skippedCount, archive.FirstOffset)
		page, err := f.Admin().ReadArchive(f.newContext(callTimeout), &weirv1.ReadArchiveRequest{Node: archive.Node, Id: archive.Id})
		require.NoError(t, err)
		require.Equal(t, []string{"last"}, listValues(page.Records))
		require.EqualValues(t, skippedCount, page.MissingOffsetCount)
	})
}
