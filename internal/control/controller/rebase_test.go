package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestRebaseDropsOnlyTheConflictingChangesOfAPlan(t *testing.T) {
	initial := catalog.Delta{
		ClusterVersion: ids.ClusterVersion3,
		PutLogs:        []catalog.Log{catalog.NewLog(2, "a", []ids.NodeID{1}), catalog.NewLog(3, "b", []ids.NodeID{1})},
	}
	for id := range ids.NodeID(4) {
		initial.PutNodes = append(initial.PutNodes, catalog.Node{ID: id + 1, Name: fmt.Sprint(id), State: catalog.NodeActive})
	}
	initial.PutNodes[3].State = catalog.NodeDecommissioning
	base := (&catalog.State{}).Apply(&initial)
	planned := catalog.Delta{
		ClusterVersion: ids.ClusterVersion4, DeleteNodes: []ids.NodeID{4},
		PutLogs: []catalog.Log{base.Log(2).StartMove([]ids.NodeID{2}), base.Log(3).StartMove([]ids.NodeID{3})},
	}
	putLog := func(log catalog.Log) *catalog.Delta { return &catalog.Delta{PutLogs: []catalog.Log{log}} }
	putNode := func(id ids.NodeID, state catalog.NodeState) *catalog.Delta {
		return &catalog.Delta{PutNodes: []catalog.Node{{ID: id, State: state}}}
	}
	rebase := func(concurrent ...*catalog.Delta) catalog.Delta {
		return Rebase(planned, base, base.Apply(concurrent...), concurrent)
	}
	require.Equal(t, planned, rebase(&catalog.Delta{}))

	updated, deleting := *base.Log(2), *base.Log(2)
	updated.Settings.RetentionBytes = 1000
	deleting.Deleting = true
	moved := rebase(putLog(updated)).PutLogs[0]
	require.Equal(t, planned.PutLogs[0].Voters, moved.Voters)
	require.Equal(t, updated.Settings, moved.Settings)
	require.Equal(t, planned.PutLogs[1:], Rebase(planned, base, base.Apply(putLog(updated)), nil).PutLogs)

	for name, concurrent := range map[string][]*catalog.Delta{
		"deletion":            {putLog(deleting)},
		"removal":             {{DeleteLogs: []ids.LogID{2}}},
		"reverted move":       {putLog(base.Log(2).StartMove([]ids.NodeID{3})), putLog(*base.Log(2))},
		"drained destination": {putNode(2, catalog.NodeDraining)},
	} {
		expected := planned
		expected.PutLogs = planned.PutLogs[1:]
		require.Equal(t, expected, rebase(concurrent...), name)
	}
	for name, delta := range map[string]*catalog.Delta{
		"cancellation":    putNode(4, catalog.NodeActive),
		"new replica":     putLog(catalog.NewLog(4, "c", []ids.NodeID{4})),
		"forced deletion": {PutTombstones: []catalog.Tombstone{{ID: 9}}},
	} {
		require.Empty(t, rebase(delta).DeleteNodes, name)
	}
	require.Zero(t, rebase(putNode(5, catalog.NodeActive)).ClusterVersion)
}
