package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestClusterVersionRisesWhenAllNodesSupportItInOneRound(t *testing.T) {
	state := (&catalog.State{}).Apply(&catalog.Delta{
		ClusterVersion: ids.ClusterVersion3,
		PutNodes: []catalog.Node{
			{ID: 1, Name: "n1", State: catalog.NodeActive},
			{ID: 2, Name: "n2", State: catalog.NodeReplaced},
			{ID: 3, Name: "n3", State: catalog.NodeDecommissioning},
			{ID: 4, Name: "n2", State: catalog.NodeActive},
		},
		PutLogs: []catalog.Log{catalog.NewLog(ids.CatalogLog, catalog.CatalogLogName, []ids.NodeID{1, 2, 3})},
	})
	released := &clusterv1.ReconcileLeadersResponse{MaxClusterVersion: uint32(ids.ClusterVersion3)}
	upgraded := &clusterv1.ReconcileLeadersResponse{MaxClusterVersion: uint32(ids.ClusterVersion4)}
	controller := New(DefaultLendAfter, time.Minute)
	for _, reports := range []Reports{
		{1: upgraded, 3: released, 4: upgraded},
		{1: upgraded, 3: upgraded},
		{1: upgraded, 4: upgraded},
	} {
		require.Zero(t, controller.PlanRound(0, state, reports).Delta.ClusterVersion, "reports=%v", reports)
	}

	reports := Reports{1: upgraded, 3: upgraded, 4: upgraded}
	delta := controller.PlanRound(0, state, reports).Delta
	require.Equal(t, ids.ClusterVersion4, delta.ClusterVersion)
	require.Zero(t, controller.PlanRound(0, state.Apply(&delta), reports).Delta.ClusterVersion)
}
