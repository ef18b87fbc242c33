package reconciler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestUnrecordedRecoveryIsToldFromAMove(t *testing.T) {
	former := catalog.NewLog(2, "payments", []ids.NodeID{1, 2, 3})
	isArchived := func(changed catalog.Log) bool {
		state := catalog.NewState("cluster", catalog.Node{Name: "n1"}).Apply(&catalog.Delta{PutLogs: []catalog.Log{changed}})
		return inferForcedRemoval(&former, state, former.Voters[2]) != nil
	}
	require.True(t, isArchived(former.KeepOnly(former.Voters[0]).StartMove([]ids.NodeID{1, 2, 3}).FinishMove()))
	require.False(t, isArchived(former.KeepOnly(former.Voters[2])))
	require.False(t, isArchived(former.StartMove([]ids.NodeID{1, 2, 4}).FinishMove()))
}

func TestUnrecordedDeletionIsArchivedByANodeThatWasDown(t *testing.T) {
	former := catalog.NewLog(2, "payments", []ids.NodeID{1, 2, 3})
	saved := catalog.NewState("cluster", catalog.Node{Name: "n1"}).Apply(&catalog.Delta{PutLogs: []catalog.Log{former}})
	deleted := saved.Apply(&catalog.Delta{DeleteLogs: []ids.LogID{former.ID}})
	require.NotNil(t, inferForcedRemoval(&former, deleted, former.Voters[2]))
	require.Nil(t, inferForcedRemoval(&former, saved, former.Voters[2]))
}
