package credit

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/raft"
)

func createTestPool() *Pool {
	limits := NewLimits(budget.DefaultMemoryBytes)
	limits.ReplicaBacklog = raft.LogSize{Bytes: 4 << 20, Entries: 4000}
	limits.NodeBacklog = raft.LogSize{Bytes: 64 << 20, Entries: 64_000}
	return NewPool(limits)
}

func createAccounts(pool *Pool, count int) []Account {
	accounts := make([]Account, count)
	for i := range accounts {
		accounts[i] = pool.NewAccount(false)
	}
	return accounts
}

// fillAccounts gives each account in turn one entry, until none has credit.
func fillAccounts(accounts []Account, getCredit func(*Account) raft.LogSize) {
	entry := raft.LogSize{Bytes: 16 << 10, Entries: 1}
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for i := range accounts {
			if account := &accounts[i]; entry.Fits(getCredit(account)) {
				account.SetBacklog(account.Backlog().Add(entry))
				hasGrown = true
			}
		}
	}
}

func TestLoneReplicaReachesItsOwnLimit(t *testing.T) {
	pool := createTestPool()
	accounts := createAccounts(pool, 1)
	fillAccounts(accounts, (*Account).LeaderCredit)
	require.Equal(t, pool.Limits().ReplicaBacklog.Bytes, accounts[0].Backlog().Bytes)
	require.Equal(t, accounts[0].Backlog(), pool.PeakReplicaBacklog())
}

func TestLargestBacklogsLoseCreditFirst(t *testing.T) {
	pool := createTestPool()
	accounts := createAccounts(pool, 100)
	fillAccounts(accounts, (*Account).LeaderCredit)
	quiet := pool.NewAccount(false)
	require.Greater(t, quiet.LeaderCredit().Bytes, int64(256<<10))
	require.Greater(t, accounts[0].FollowerCredit(false, NoReserve).Bytes, int64(256<<10),
		"a leader must refuse before its followers")
	require.Equal(t, time.Second, pool.CheckpointInterval())
}

// Checkpoints and other leaders make the pool overshoot the level at which its own leaders stopped.
func TestQuietLogKeepsCreditWhenThePoolOvershoots(t *testing.T) {
	pool := createTestPool()
	accounts := createAccounts(pool, 1000)
	fillAccounts(accounts, (*Account).LeaderCredit)
	for i := range accounts[:100] {
		accounts[i].SetBacklog(accounts[i].Backlog().Add(raft.LogSize{Bytes: 16 << 10, Entries: 1}))
	}
	quiet := pool.NewAccount(false)
	require.True(t, raft.LogSize{Bytes: 16 << 10, Entries: 1}.Fits(quiet.LeaderCredit()))
	require.True(t, raft.LogSize{Bytes: 16 << 10, Entries: 1}.Fits(quiet.FollowerCredit(false, NoReserve)))
}

func TestReserveCompletesSomeSuffixes(t *testing.T) {
	pool := createTestPool()
	accounts := createAccounts(pool, 100)
	fillAccounts(accounts, func(a *Account) raft.LogSize { return a.FollowerCredit(false, SlotReserve) })
	var holder *Account
	for i := range accounts {
		if accounts[i].HoldsReserve() {
			require.Nil(t, holder, "the pool has one slot")
			holder = &accounts[i]
		}
	}
	require.Equal(t, pool.Limits().ReplicaBacklog.Bytes, holder.Backlog().Bytes)
	holder.Close()
	other := pool.NewAccount(false)
	require.Greater(t, other.FollowerCredit(false, SlotReserve).Bytes, int64(3<<20))
}

func TestSharedReserveExistsWhenOneReplicaCouldFillTheNode(t *testing.T) {
	pool := NewPool(NewLimits(680 << 20))
	accounts := createAccounts(pool, 30)
	fillAccounts(accounts, func(a *Account) raft.LogSize { return a.FollowerCredit(false, NoReserve) })
	require.Greater(t, accounts[0].FollowerCredit(false, SharedReserve).Entries, int64(10_000))
}

func TestFullDiskLeavesOnlyExemptAccountsAndTheReserve(t *testing.T) {
	pool := createTestPool()
	ordinary := pool.NewAccount(false)
	exempt := pool.NewAccount(true)
	require.False(t, ordinary.FollowerCredit(true, NoReserve).IsPositive())
	require.True(t, ordinary.FollowerCredit(true, SlotReserve).IsPositive())
	require.True(t, exempt.FollowerCredit(true, NoReserve).IsPositive())
}

func TestCreditNeverExceedsTheLimits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool := createTestPool()
		accounts := createAccounts(pool, 40)
		for range 200 {
			account := &accounts[rapid.IntRange(0, len(accounts)-1).Draw(t, "account")]
			switch action := rapid.IntRange(0, 9).Draw(t, "action"); {
			case action == 0:
				account.Close()
			case action < 4:
				account.SetBacklog(account.Backlog().Add(account.LeaderCredit()))
			default:
				account.SetBacklog(account.Backlog().Add(account.FollowerCredit(false, Reserve(action%3))))
			}
			require.True(t, account.Backlog().Fits(pool.Limits().ReplicaBacklog))
			require.True(t, pool.Backlog().Fits(pool.Limits().NodeBacklog))
		}
	})
}

func TestCloseReturnsEverything(t *testing.T) {
	pool := createTestPool()
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			account := pool.NewAccount(false)
			for i := range int64(1000) {
				account.SetBacklog(raft.LogSize{Bytes: i, Entries: i})
				account.SetPinned(raft.LogSize{Bytes: i, Entries: i})
				account.SetUsed(Resource(i)%resourceCount, i)
			}
			account.Close()
		})
	}
	group.Wait()
	require.Zero(t, pool.Backlog())
	require.Zero(t, pool.pinned.load())
	for resource := range resourceCount {
		require.Zero(t, pool.UsedBytes(resource))
	}
}

func TestLargeUndurableEntriesLeaveCreditForQuietLogs(t *testing.T) {
	pool := createTestPool()
	limits := pool.Limits()
	busyAccounts := createAccounts(pool, 200)
	for i := range busyAccounts {
		if account := &busyAccounts[i]; account.FollowerCredit(false, NoReserve).Bytes >= 1<<20 {
			account.SetUsed(Undurable, 1<<20)
		}
	}
	require.GreaterOrEqual(t, pool.UsedBytes(Undurable), limits.UndurableBytes*3/4)
	const quietBytes int64 = 4 << 10
	quietAccounts := createAccounts(pool, 1000)
	for i := range quietAccounts {
		require.GreaterOrEqual(t, quietAccounts[i].LeaderCredit().Bytes, quietBytes)
		require.GreaterOrEqual(t, quietAccounts[i].FollowerCredit(false, NoReserve).Bytes, quietBytes)
		quietAccounts[i].SetUsed(Undurable, quietBytes)
	}
	require.LessOrEqual(t, pool.UsedBytes(Undurable), limits.UndurableBytes)
}
