package catalogsync

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

func newTestCache() *Cache {
	cache := NewCache()
	cache.InstallState(catalog.NewState("cluster", catalog.Node{Name: "n1"}))
	return cache
}

func encodeTokenDelta(name string) []byte {
	delta := catalog.Delta{PutTokens: []catalog.Token{{Name: name, Hash: name[:1]}}}
	return delta.Encode()
}

func TestCacheAppliesOverlappingDeltasOnce(t *testing.T) {
	cache := newTestCache()
	deltas := [][]byte{encodeTokenDelta("a"), encodeTokenDelta("b"), encodeTokenDelta("c")}
	initial := cache.state.Load()
	require.NoError(t, cache.ApplyDeltas(catalog.Position{Version: 0}, deltas[:2]))
	require.NoError(t, cache.ApplyDeltas(catalog.Position{Version: 1}, deltas[1:]))
	require.NoError(t, cache.ApplyDeltas(catalog.Position{Version: 0}, deltas[:1]))
	cache.InstallState(initial)
	require.Error(t, cache.ApplyDeltas(catalog.Position{Version: 3}, [][]byte{
		encodeTokenDelta("d"), []byte("malformed"),
	}))

	require.EqualValues(t, 3, cache.state.Load().Version)
	require.Equal(t, deltas[1:], cache.GetChanges(catalog.Position{Version: 1}).Deltas)
	require.Empty(t, cache.GetChanges(catalog.Position{Version: 7}).Deltas)
}

func TestCacheSendsTheWholeStateBeyondItsHistory(t *testing.T) {
	source := newTestCache()
	follower := newTestCache()
	for version := range uint64(5) {
		require.NoError(t, source.ApplyDeltas(catalog.Position{Version: version}, [][]byte{
			encodeTokenDelta(strings.Repeat("x", minHistoryBytes/4)),
		}))
	}
	require.LessOrEqual(t, source.historyBytes, minHistoryBytes)
	changes := source.GetChanges(catalog.Position{Version: 0})
	require.Empty(t, changes.Deltas)
	require.NoError(t, follower.ApplyChanges(catalog.Position{Version: 0}, changes))
	require.Equal(t, source.state.Load().Encode(), follower.state.Load().Encode())
}
