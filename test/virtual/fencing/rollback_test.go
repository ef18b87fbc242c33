package fencing

// This file tests forced recoveries that end a log before the missing range of their survivor.

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/test/virtual"
)

// olderValues precede the missing range of the survivor in runWithSoleTail.
var olderValues = []string{"first", "second", "third", "fourth"}

// newRollbackOptions gives the skipped records several segments and key files.
func newRollbackOptions(seed uint64) virtual.Options {
	return virtual.Options{NodeCount: 5, Seed: seed, Configure: func(settings *config.Node) { settings.SegmentBytes = 64 << 10 }}
}

// isolateTail returns a survivor that has olderValues, a missing range and then newerValues, of which the last may be unapplied.
// The cursor "early" is in the first part, and "late" at the end of the range.
func (f fixture) isolateTail(newerValues ...string) (survivor *virtual.Node) {
	replicas, values := f.createEmptyTail(false, olderValues...)
	survivor, leader := replicas[0], replicas[4]
	for name, offset := range map[string]int{"early": 1, "late": len(values)} {
		_, err := leader.Logs.SetCursor(f.newContext(callTimeout), &weirv1.SetCursorRequest{Log: tailLog, Name: name, Offset: uint64(offset)})
		require.NoError(f.t, err)
	}
	for _, value := range newerValues {
		time.Sleep(checkpointTime)
		f.appendValues(leader, tailLog, value)
	}
	time.Sleep(100 * time.Millisecond)
	f.isolateWithCatalog(survivor)
	survivor.Disk.Files().SetHook(nil)
	return survivor
}

func (f fixture) tryChosenRecovery(survivor *virtual.Node, isConfirmed bool) (*weirv1.RecoverLogResponse, error) {
	// A power loss may have left the node's usual connection broken.
	admin := weirv1.NewAdminServiceClient(survivor.Connect(virtual.OperatorHost))
	return admin.RecoverLog(f.newContext(20*time.Second), &weirv1.RecoverLogRequest{Log: tailLog, FromNode: survivor.Name, Confirm: isConfirmed})
}

// requireRollback checks the records, keys and cursors of the recovered log, also after a power loss and on its new replicas.
func (f fixture) requireRollback(survivor *virtual.Node, lostValue string) {
	for range 2 {
		// The keys of olderValues are known, and that of lostValue is stored once more.
		f.appendValues(survivor, tailLog, append(slices.Clone(olderValues), lostValue)...)
		for name, expected := range map[string]int{"early": 1, "late": len(olderValues)} {
			response, err := survivor.Logs.GetCursor(f.newContext(callTimeout), &weirv1.GetCursorRequest{Log: tailLog, Name: name})
			require.NoError(f.t, err)
			require.EqualValues(f.t, expected, response.Cursor.Offset, "cursor=%s", name)
		}
		_, err := survivor.Logs.Read(f.newContext(callTimeout), &weirv1.ReadRequest{Log: tailLog, From: new(uint64(len(olderValues) + 1))})
		requireErrorCode(f.t, weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE, err)
		survivor.LosePower()
		survivor.Start()
	}
	f.healPartition()
	f.WaitUntil("a new connection to the survivor", func(ctx context.Context) error {
		_, err := survivor.Admin.GetStatus(ctx, &weirv1.GetStatusRequest{})
		return err
	})
	f.requireValues(tailLog, append(slices.Clone(olderValues), lostValue)...)
}

// exportArchivesOn returns the distinct values in the archives of tailLog on node.
func (f fixture) exportArchivesOn(node *virtual.Node) (values []string) {
	archives := slices.DeleteFunc(f.listArchives(), func(archive *weirv1.Archive) bool { return archive.Log != tailLog })
	for index, exported := range f.exportArchives(tailLog) {
		if archives[index].Node == node.Name {
			values = append(values, exported...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

func TestRecoveryWithoutAChoiceEndsBeforeAnEmptyTail(t *testing.T) {
	t.Parallel()
	runFixture(t, newRollbackOptions(0), func(t *testing.T, f fixture) {
		survivor := f.isolateTail()
		response, err := survivor.Admin.RecoverLog(f.newContext(time.Minute), &weirv1.RecoverLogRequest{Log: tailLog, Confirm: true})
		require.NoError(t, err)
		require.EqualValues(t, len(olderValues), response.NextOffset)
		f.requireRollback(survivor, formatSkippedKey(0))
		require.Empty(t, f.exportArchivesOn(survivor))
		f.deleteArchives()
		require.Len(t, f.FindReplicas(tailLog), 5)
	})
}

func TestChosenSurvivorKeepsItsLongerPrefixAndArchivesItsTail(t *testing.T) {
	t.Parallel()
	runFixture(t, newRollbackOptions(0), func(t *testing.T, f fixture) {
		survivor := f.isolateTail("applied", "unapplied")
		require.ErrorContains(t, f.tryRecovery(survivor, tailLog), "lacks offsets")
		for _, isConfirmed := range []bool{false, true} {
			response, err := f.tryChosenRecovery(survivor, isConfirmed)
			require.NoError(t, err)
			require.EqualValues(t, len(olderValues), response.NextOffset)
			require.False(t, response.LosesIdempotencyKeys)
		}
		f.requireRollback(survivor, "applied")
		require.Equal(t, []string{"applied", "unapplied"}, f.exportArchivesOn(survivor))
		f.deleteArchives()
	})
}

func TestChosenSurvivorWithoutAWALKeepsItsLongerPrefix(t *testing.T) {
	t.Parallel()
	runFixture(t, newRollbackOptions(0), func(t *testing.T, f fixture) {
		replicas, _ := f.createEmptyTail(false, olderValues...)
		survivor := replicas[0]
		f.appendValues(replicas[4], tailLog, "applied")
		time.Sleep(2 * checkpointTime)
		killNodes(replicas[1:]...)
		f.loseWALs(survivor)
		survivor.Disk.Files().SetHook(nil)
		require.NoError(t, f.tryRecovery(survivor, catalogLog))
		time.Sleep(healTime)
		response, err := f.tryChosenRecovery(survivor, true)
		require.NoError(t, err)
		require.EqualValues(t, len(olderValues), response.NextOffset)
		f.appendValues(survivor, tailLog, append(slices.Clone(olderValues), "applied")...)
		values, err := f.readValues(survivor, tailLog)
		require.NoError(t, err)
		require.Equal(t, append(slices.Clone(olderValues), "applied"), values)
		for _, node := range replicas[1:] {
			node.Start()
		}
		time.Sleep(healTime)
		require.Equal(t, []string{"applied"}, f.exportArchivesOn(survivor))
	})
}

func TestRollbackOfATailSurvivesAPowerLossBeforeEachWrite(t *testing.T) {
	t.Parallel()
	sweepPowerLossesWith(t, newRollbackOptions, func(t *testing.T, f fixture, writeNumber int) bool {
		survivor := f.isolateTail("applied", "unapplied")
		survivor.LosePowerBeforeWrite(writeNumber)
		_, err := f.tryChosenRecovery(survivor, true)
		time.Sleep(time.Second)
		hasLostPower := restartAfterPowerLoss(survivor)
		require.True(t, hasLostPower || err == nil, "err=%v", err)
		f.WaitUntil("the log is available", func(context.Context) error {
			if _, err := f.readValues(survivor, tailLog); err == nil {
				return nil
			}
			_, err := f.tryChosenRecovery(survivor, true)
			return err
		})
		f.requireRollback(survivor, "applied")
		require.Equal(t, []string{"applied", "unapplied"}, f.exportArchivesOn(survivor))
		f.deleteArchives()
		return hasLostPower
	})
}

func TestRecoveryPrefersAWholeHistoryToThePrefixOfAnEmptyTail(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas, values := f.createEmptyTail(true)
		f.Isolate(replicas[0], replicas[1])
		replicas[1].Start()
		f.isolateWithCatalog(replicas[0], replicas[1])
		response, err := replicas[0].Admin.RecoverLog(f.newContext(time.Minute), &weirv1.RecoverLogRequest{Log: tailLog, Confirm: true})
		require.NoError(t, err)
		require.Equal(t, replicas[1].Name, response.Node)
		f.healPartition()
		f.requireValues(tailLog, values[0])
	})
}
