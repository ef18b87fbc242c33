package catalogsync

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// newLargeCopy returns the saved copy of a catalog with 1,000 logs.
func newLargeCopy(t *testing.T) *DurableCopy {
	directory, err := datadir.Open(vfs.NewMemFS(), "/data")
	require.NoError(t, err)
	d := &DurableCopy{Directory: directory, Cache: NewCache(), Logger: slog.New(slog.DiscardHandler)}
	d.Cache.InstallState(catalog.NewState("cluster", catalog.Node{Name: "n1"}))
	require.NoError(t, d.Save(createLogs(t, d.Cache, 1000)))
	return d
}

func createLogs(t *testing.T, cache *Cache, count ids.LogID) *catalog.State {
	state := cache.State()
	var delta catalog.Delta
	for id := state.NextLogID; id < state.NextLogID+count; id++ {
		delta.PutLogs = append(delta.PutLogs, catalog.NewLog(id, fmt.Sprint("log-", id), []ids.NodeID{1}))
	}
	encoded := delta.Encode()
	require.NoError(t, cache.ApplyDeltas(state.Position(), [][]byte{encoded}))
	return cache.State()
}

func requireLoaded(t *testing.T, d *DurableCopy, expected *catalog.State) {
	t.Helper()
	actual, err := (&DurableCopy{Directory: d.Directory, Cache: NewCache(), Logger: d.Logger}).Load()
	require.NoError(t, err)
	require.Equal(t, expected.Position(), actual.Position())
	require.Equal(t, expected.Encode(), actual.Encode())
}

func TestSmallChangesRarelyRewriteALargeCatalog(t *testing.T) {
	d := newLargeCopy(t)
	bases := map[string]bool{}
	for range 100 {
		state := createLogs(t, d.Cache, 3)
		createLogs(t, d.Cache, 1) // The cache may be ahead.
		require.NoError(t, d.Save(state))
		requireLoaded(t, d, state)
		base, err := d.Directory.LoadCatalog()
		require.NoError(t, err)
		bases[string(base)] = true
	}
	require.InDelta(t, 4, len(bases), 2)
}

func TestDamagedChangesLeaveTheWholeState(t *testing.T) {
	d := newLargeCopy(t)
	base := d.Cache.State()
	require.NoError(t, d.Save(createLogs(t, d.Cache, 1)))
	changes, err := d.Directory.LoadCatalogChanges()
	require.NoError(t, err)
	for index := range changes {
		require.NoError(t, d.Directory.SaveCatalogChanges(changes[:index]))
		requireLoaded(t, d, base)
		changes[index] ^= 1
		require.NoError(t, d.Directory.SaveCatalogChanges(changes))
		requireLoaded(t, d, base)
		changes[index] ^= 1
	}
	require.NoError(t, d.Save(createLogs(t, d.Cache, 1)))
	requireLoaded(t, d, d.Cache.State())
}

func TestStateWithoutItsDeltasIsSavedWhole(t *testing.T) {
	for name, delta := range map[string]*catalog.Delta{
		"same history":  {DeleteLogs: []ids.LogID{5}},
		"other history": {CatalogRecovery: &catalog.Recovery{Offset: 2, Survivor: ids.NewReplicaID(1, 1), Term: 1 << 40}},
	} {
		t.Run(name, func(t *testing.T) {
			d := newLargeCopy(t)
			require.NoError(t, d.Save(createLogs(t, d.Cache, 1)))
			d.Cache.InstallState(d.Cache.State().Apply(delta))
			require.NoError(t, d.Save(createLogs(t, d.Cache, 1)))
			requireLoaded(t, d, d.Cache.State())
		})
	}
}
