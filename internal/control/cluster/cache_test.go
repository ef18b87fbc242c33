package cluster

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

func newTestCache() *catalogCache {
	cache := newCatalogCache()
	cache.installState(catalog.NewState("cluster", catalog.Node{Name: "n1"}))
	return cache
}

func encodeTokenDelta(name string) []byte {
	delta := catalog.Delta{PutTokens: []catalog.Token{{Name: name, Hash: name[:1]}}}
	encoded, _ := delta.Encode(ids.MaxClusterVersion) // The newest format has every field.
	return encoded
}

func TestCacheAppliesOverlappingDeltasOnce(t *testing.T) {
	cache, deltas := newTestCache(), [][]byte{encodeTokenDelta("a"), encodeTokenDelta("b"), encodeTokenDelta("c")}
	initial := cache.state.Load()
	require.NoError(t, cache.applyDeltas(catalog.Position{Version: 0}, deltas[:2]))
	require.NoError(t, cache.applyDeltas(catalog.Position{Version: 1}, deltas[1:]))
	require.NoError(t, cache.applyDeltas(catalog.Position{Version: 0}, deltas[:1]))
	cache.installState(initial)
	require.Error(t, cache.applyDeltas(catalog.Position{Version: 3}, [][]byte{encodeTokenDelta("d"), []byte("malformed")}))

	require.EqualValues(t, 3, cache.state.Load().Version)
	require.Equal(t, deltas[1:], cache.getChanges(catalog.Position{Version: 1}).Deltas)
	require.Empty(t, cache.getChanges(catalog.Position{Version: 7}).Deltas)
}

func TestCacheSendsTheWholeStateBeyondItsHistory(t *testing.T) {
	source, follower := newTestCache(), newTestCache()
	for version := range uint64(5) {
		require.NoError(t, source.applyDeltas(catalog.Position{Version: version}, [][]byte{encodeTokenDelta(strings.Repeat("x", maxHistoryBytes/4))}))
	}
	require.LessOrEqual(t, source.historyBytes, maxHistoryBytes)
	changes := source.getChanges(catalog.Position{Version: 0})
	require.Empty(t, changes.Deltas)
	require.NoError(t, follower.applyChanges(catalog.Position{Version: 0}, changes))
	require.Equal(t, source.state.Load().Encode(), follower.state.Load().Encode())
}
