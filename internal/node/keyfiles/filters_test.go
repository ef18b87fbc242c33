package keyfiles

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// openWithKeys returns a log that has written one file with keyCount keys.
func openWithKeys(m *Manager, log ids.LogID, isLeader bool, keyCount uint64) *Log {
	file := &replica.KeyFile{End: keyCount}
	for offset := range keyCount {
		file.Keys = append(file.Keys, sequencer.Key{Hash: sequencer.HashKey(fmt.Sprint(offset)), Offset: offset})
	}
	l := m.OpenLog(log, 1, absentHost{})
	l.Update(replica.KeyFileState{Nonce: 1, End: keyCount, Window: time.Hour, IsLeader: isLeader}, file)
	l.jobs.Wait()
	return l
}

func TestFollowerKeepsFiltersOnlyInMemoryThatNoLeaderNeeds(t *testing.T) {
	const filterBytes, followerKeyCount, leaderKeyCount = 100_000, 15_000, 30_000
	m, err := NewManager(Config{
		FS: vfs.OS, Path: filepath.Join(t.TempDir(), DirectoryName), FilterBytes: filterBytes, QueueBytes: 1 << 30,
		IsDiskFull: func() bool { return false }, Logger: slog.New(slog.DiscardHandler),
		CallPeers: func(context.Context, ids.LogID, iosched.Class, func(Fetch) error) error { return errNoFiles },
	})
	require.NoError(t, err)
	defer m.Close()
	hasFilters := func(l *Log) bool {
		_, isAbsent := l.ProveAbsent(0, l.getState().End, sequencer.HashKey("new"))
		return isAbsent
	}
	follower := openWithKeys(m, 1, false, followerKeyCount)
	require.True(t, hasFilters(follower))
	require.False(t, hasFilters(openWithKeys(m, 2, false, followerKeyCount)), "it would leave too little")

	leader := openWithKeys(m, 3, true, leaderKeyCount)
	leader.Search(0, leaderKeyCount, []sequencer.KeyHash{sequencer.HashKey("new")})
	leader.jobs.Wait()
	require.True(t, hasFilters(leader))
	require.False(t, hasFilters(follower))
}
