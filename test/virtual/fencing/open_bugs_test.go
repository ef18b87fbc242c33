package fencing

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRetentionRemovesRecordsWhileANodeIsNotUpgraded(t *testing.T) {
	t.Parallel()
	const retention = 20 * time.Second
	var isUpgraded atomic.Bool
	options := virtual.Options{GetVersionLimit: func() ids.ClusterVersion {
		if isUpgraded.Load() {
			return ids.MaxClusterVersion
		}
		return ids.ClusterVersion3
	}}
	settings := &weirv1.LogSettings{RetentionMs: uint64(retention.Milliseconds()), IdempotencyWindowMs: uint64(retention.Milliseconds())}
	runFixtureWithSettings(t, options, settings, func(t *testing.T, f fixture) {
		time.Sleep(4 * retention)
		require.EqualValues(t, ids.ClusterVersion3, f.fetchStatus().ClusterVersion)
		firstOffset := f.describeLog(testLog).FirstOffset
		knownbug.ExpectFailure(t, "upgrade-retention", func(t require.TestingT) { require.Positive(t, firstOffset) })
		isUpgraded.Store(true)
		time.Sleep(4 * retention)
		require.Positive(t, f.describeLog(testLog).FirstOffset)
	})
}

func TestDescriptionWithoutAReplicaHasTheRetentionThatARecoveredCatalogHasLost(t *testing.T) {
	t.Parallel()
	runWithLostRaise(t, func(t *testing.T, f fixture, survivor *virtual.Node) {
		killNodes(f.FindReplicas(testLog)...)
		description, err := survivor.Admin.DescribeLog(f.newContext(time.Minute), &weirv1.DescribeLogRequest{Name: testLog})
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "inherited-limits", func(t require.TestingT) {
			require.EqualValues(t, time.Hour.Milliseconds(), description.Settings.RetentionMs)
		})
	})
}

func TestProtectedLogAcceptsALongerRetentionAfterACatalogRecovery(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	settings := &weirv1.LogSettings{Protected: true, RetentionMs: uint64(day.Milliseconds())}
	runFixtureWithSettings(t, virtual.Options{}, settings, func(t *testing.T, f fixture) {
		survivor := f.Nodes[0]
		f.setRetention(survivor, 7*day)
		f.isolateAndRecover(survivor, catalogLog)
		f.healPartition()
		f.WaitUntilHealthy()
		request := &weirv1.UpdateLogRequest{Name: testLog, RetentionMs: new(uint64(30 * day.Milliseconds())), Confirm: true}
		_, err := survivor.Admin.UpdateLog(f.newContext(time.Minute), request)
		knownbug.ExpectFailure(t, "runbooks-6", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestRecoveryOffsetOfALostPrefixIsReadable(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas, _ := f.createTail(false)
		survivor := replicas[0]
		f.isolateWithCatalog(survivor)
		_, err := survivor.Admin.RecoverLog(f.newContext(time.Minute), &weirv1.RecoverLogRequest{Log: tailLog, FromNode: survivor.Name, Confirm: true})
		require.NoError(t, err)
		survivor.Disk.Files().SetHook(nil)
		f.appendValues(survivor, tailLog, "later")
		readFrom := func(offset uint64) error {
			_, err := survivor.Logs.Read(f.newContext(callTimeout), &weirv1.ReadRequest{Log: tailLog, From: &offset})
			return err
		}
		refusal := readFrom(0)
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE, refusal)
		require.NoError(t, readFrom(weirv1.ExtractError(refusal).FirstOffset))
		err = readFrom(weirv1.ExtractError(refusal).RecoveryOffset)
		knownbug.ExpectFailure(t, "lost-prefix-hint", func(t require.TestingT) { require.NoError(t, err) })
	})
}
