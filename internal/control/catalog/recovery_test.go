package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/knownbug"
)

func TestLaterRecoveryOfACopyAtClusterVersion2Wins(t *testing.T) {
	copied := newVersion1State(t).Apply(&Delta{ClusterVersion: ids.ClusterVersion2})
	host := *copied.Nodes()[0]
	earlier := copied.Apply(&Delta{ClusterVersion: ids.ClusterVersion3}).RecoverFromCopy(host)
	later := copied.RecoverFromCopy(host)
	require.NotZero(t, later.HistoryID())
	knownbug.ExpectFailure(t, "backups-6", func(check require.TestingT) {
		require.True(check, later.Position().IsAfter(earlier.Position()))
	})
}
