package forward

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestLeaderCacheExpiresAndDetectsCollisions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache leaderCache
		cache.store(testLogID, 3)
		require.Equal(t, ids.NodeID(3), cache.load(testLogID))
		require.Zero(t, cache.load(testLogID+ids.LogID(len(cache.entries))))
		time.Sleep(leaderCacheLifetime)
		require.Zero(t, cache.load(testLogID))
	})
}
