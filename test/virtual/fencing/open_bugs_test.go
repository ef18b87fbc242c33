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
