package credit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
)

func TestSlowDiskEndsTheCreditOfOptionalFollowersFirst(t *testing.T) {
	const walRate = 1_000_000
	pool := NewPool(NewLimits(1 << 30))
	asking, other := pool.NewAccount(false), pool.NewAccount(false)
	computeCredit := func(priority Priority) raft.LogSize {
		return asking.LimitToWALRate(asking.FollowerCredit(false, NoReserve), priority)
	}
	other.SetUsed(Undurable, walRate/2)
	require.Equal(t, asking.FollowerCredit(false, NoReserve), computeCredit(Optional))

	pool.SetWALRate(walRate)
	require.True(t, pool.HasLongWALQueue())
	require.Zero(t, computeCredit(Optional))
	require.False(t, pool.TakeNeed())
	require.Less(t, computeCredit(Needed).Entries*defaultEntryBytes, int64(walRate/2))
	require.True(t, raft.LogSize{Bytes: pool.Limits().MaxEntryBytes, Entries: 1}.Fits(computeCredit(Needed)))
	require.True(t, pool.TakeNeed())

	other.SetUsed(Undurable, walRate)
	require.Zero(t, computeCredit(Needed))
	require.True(t, computeCredit(Proposed).IsPositive())
}

func TestBacklogSlackEndsBeforeAnyReplicaReachesItsLimit(t *testing.T) {
	pool := NewPool(NewLimits(1 << 30))
	limit := pool.Limits().ReplicaBacklog
	account := pool.NewAccount(false)
	account.SetBacklog(limit.Divide(2))
	require.EqualValues(t, 1, pool.ComputeBacklogSlack())
	account.SetBacklog(raft.LogSize{Entries: limit.Entries * 3 / 4})
	require.Zero(t, pool.ComputeBacklogSlack())
	account.Close()
	require.EqualValues(t, 1, pool.ComputeBacklogSlack())
}
