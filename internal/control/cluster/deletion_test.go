package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/knownbug"
)

func TestForcedDeletionIsRecordedAtClusterVersion1(t *testing.T) {
	state := &catalog.State{}
	require.Equal(t, ids.ClusterVersion1, state.ClusterVersion())
	log := catalog.NewLog(2, "payments", []ids.NodeID{1, 2, 3})
	delta, err := planDeletion(state, log, map[ids.NodeID]bool{1: true}, true)
	require.NoError(t, err)
	require.Equal(t, []ids.LogID{log.ID}, delta.DeleteLogs)
	knownbug.ExpectFailure(t, "journal-8", func(t require.TestingT) { require.NotEmpty(t, delta.PutTombstones) })
}

// A node of v0.2.0 archives its replica only if the first catalog that removes it has a tombstone and lacks the log.
func TestForcedDeletionSetsNoMarkAtClusterVersion2(t *testing.T) {
	state := (&catalog.State{}).Apply(&catalog.Delta{ClusterVersion: ids.ClusterVersion2})
	log := catalog.NewLog(2, "payments", []ids.NodeID{1, 2, 3})
	delta, err := planDeletion(state, log, map[ids.NodeID]bool{1: true, 2: true, 3: true}, true)
	require.NoError(t, err)
	tombstones := []catalog.Tombstone{{ID: log.ID, Name: log.Name}}
	require.Equal(t, catalog.Delta{DeleteLogs: []ids.LogID{log.ID}, PutTombstones: tombstones}, delta)
}
