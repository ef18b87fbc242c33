package fencing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

// runAtClusterVersion runs test on five nodes whose cluster version stays at version.
func runAtClusterVersion(t *testing.T, version ids.ClusterVersion, test func(*testing.T, fixture)) {
	runFixture(t, virtual.Options{NodeCount: 5, GetVersionLimit: func() ids.ClusterVersion { return version }}, test)
}

// runInBothFormats runs test with the segments of v0.3.0, and with masked ones.
func runInBothFormats(t *testing.T, test func(t *testing.T, f fixture, isUnconverted bool)) {
	for _, version := range []ids.ClusterVersion{ids.ClusterVersion3, ids.MaxClusterVersion} {
		t.Run(fmt.Sprint("clusterVersion=", version), func(t *testing.T) {
			runAtClusterVersion(t, version, func(t *testing.T, f fixture) { test(t, f, version == ids.ClusterVersion3) })
		})
	}
}

func TestUnconvertedRecordBeforeATornOneIsRecovered(t *testing.T) {
	t.Parallel()
	runAtClusterVersion(t, ids.ClusterVersion3, func(t *testing.T, f fixture) {
		replicas := f.tearRecordWithAFrame()
		preview, err := replicas[2].Admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: testLog})
		require.NoError(t, err)
		require.LessOrEqual(t, preview.NextOffset, uint64(2))
		recordCounts := map[string]uint64{}
		for _, unverified := range preview.UnverifiedRecords {
			recordCounts[unverified.Node] = unverified.RecordCount
		}
		// The survivor has "shared", so the recovery leaves out "linked" and "foreign".
		require.Equal(t, map[string]uint64{replicas[0].Name: 2, replicas[1].Name: 2}, recordCounts)
		knownbug.ExpectFailure(t, "unlinked-prefix", func(t require.TestingT) { require.EqualValues(t, 2, preview.NextOffset) })

		require.NoError(t, f.tryRecovery(replicas[2], testLog))
		time.Sleep(healTime)
		require.Equal(t, [][]string{{"linked", "foreign"}, {"linked", "foreign"}}, f.readArchives(testLog, true))
		archives := f.listArchives()
		require.Len(t, archives, 2)
		for _, archive := range archives {
			_, err := f.Admin().ReadArchive(t.Context(), &weirv1.ReadArchiveRequest{Node: archive.Node, Id: archive.Id, From: 9})
			require.ErrorContains(t, err, "unverified")
		}
	})
}

func TestUnconvertedReplicaWithATornRecordCanBeTheSurvivor(t *testing.T) {
	t.Parallel()
	runAtClusterVersion(t, ids.ClusterVersion3, func(t *testing.T, f fixture) {
		replicas := f.tearRecordWithAFrame()
		request := &weirv1.RecoverLogRequest{Log: testLog, FromNode: replicas[0].Name, Confirm: true}
		_, err := replicas[2].Admin.RecoverLog(f.newContext(time.Minute), request)
		knownbug.ExpectFailure(t, "unlinked-prefix", func(t require.TestingT) { require.NoError(t, err) })
		require.ErrorContains(t, err, fmt.Sprintf("unverified records (3 on %s)", replicas[0].Name))
		require.ErrorContains(t, err, "weir archive export ID --unverified")

		// A forced deletion, the last resort that the refusal names, must keep the records.
		_, err = replicas[2].Admin.DeleteLog(f.newContext(time.Minute), &weirv1.DeleteLogRequest{Name: testLog, Force: true})
		require.NoError(t, err)
		time.Sleep(healTime)
		require.Subset(t, slices.Concat(f.readArchives(testLog, true)...), []string{"shared", "linked"})
	})
}

func TestRecoveryFromAStoppedNodeAdvisesNoDeletion(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{NodeCount: 5}, func(t *testing.T, f fixture) {
		replicas := f.tearRecordWithAFrame()
		replicas[0].Stop()
		_, err := replicas[2].Admin.RecoverLog(f.newContext(time.Minute), &weirv1.RecoverLogRequest{Log: testLog, FromNode: replicas[0].Name})
		require.ErrorContains(t, err, "choose another node")
		require.NotContains(t, err.Error(), "--force")
	})
}
