package cluster

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func TestOlderProgramGetsACatalogThatShowsItsRemoval(t *testing.T) {
	const removedID = 2
	initial := (&catalog.State{ClusterID: "cluster"}).Apply(&catalog.Delta{
		ClusterVersion: ids.ClusterVersion3,
		PutNodes:       []catalog.Node{{ID: 1, Name: "n1"}, {ID: removedID, Name: "n2"}},
		PutLogs:        []catalog.Log{catalog.NewLog(ids.CatalogLog, catalog.CatalogLogName, []ids.NodeID{1})},
	})
	var deltas [][]byte
	for _, delta := range []catalog.Delta{{DeleteNodes: []ids.NodeID{removedID}}, {ClusterVersion: ids.ClusterVersion4}} {
		deltas = append(deltas, delta.Encode())
	}
	fileSystem := vfs.NewMemFS()
	openCluster := func(fileSystem vfs.FS) *Cluster {
		directory, err := datadir.Open(fileSystem, "/data")
		require.NoError(t, err)
		cache := catalogsync.NewCache()
		durableCopy := &catalogsync.DurableCopy{Directory: directory, Cache: cache, Logger: slog.New(slog.DiscardHandler)}
		return &Cluster{catalog: cache, durableCopy: durableCopy}
	}
	upgraded := openCluster(fileSystem)
	upgraded.catalog.InstallState(initial)
	require.NoError(t, upgraded.catalog.ApplyDeltas(initial.Position(), deltas))
	require.NoError(t, upgraded.durableCopy.Save(upgraded.Catalog()))

	restarted := openCluster(fileSystem.CrashClone(nil))
	saved, err := restarted.durableCopy.Load()
	require.NoError(t, err)
	restarted.catalog.InstallState(saved)
	for field, expected := range map[uint32]ids.ClusterVersion{3: ids.ClusterVersion3, 4: ids.ClusterVersion4} {
		response, err := (&service{cluster: restarted}).FetchCatalog(t.Context(), &clusterv1.FetchCatalogRequest{
			Recipient: &clusterv1.Recipient{ClusterId: "cluster"}, Version: initial.Version, MaxClusterVersion: field,
		})
		require.NoError(t, err)
		state, err := catalog.DecodeState(response.State)
		require.NoError(t, err)
		require.Equal(t, expected, state.ClusterVersion())
		require.Nil(t, state.Node(removedID))
	}
}
