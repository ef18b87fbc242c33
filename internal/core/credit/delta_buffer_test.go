package credit

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/saltmarsh/weir/internal/core/raft"
)

func TestDeltaBufferGivesTheSameCreditAndHidesLittle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var deltaBuffer DeltaBuffer
		directPool := createTestPool()
		bufferedPool := createTestPool()
		direct := createAccounts(directPool, 20)
		buffered := createAccounts(bufferedPool, 20)
		for i := range buffered {
			buffered[i].SetDeltaBuffer(&deltaBuffer)
		}
		for range 100 {
			i := rapid.IntRange(0, len(direct)-1).Draw(t, "account")
			backlog := raft.LogSize{
				Bytes:   rapid.Int64Range(0, 4<<20).Draw(t, "bytes"),
				Entries: rapid.Int64Range(0, 4000).Draw(t, "entries"),
			}
			for _, account := range []*Account{&direct[i], &buffered[i]} {
				account.SetBacklog(backlog)
				account.SetUsed(Undurable, backlog.Bytes)
			}
			require.Equal(t, direct[0].LeaderCredit(), buffered[0].LeaderCredit())
			require.Equal(t, direct[0].AvailableBytes(Undurable), buffered[0].AvailableBytes(Undurable))
			require.True(t, directPool.Backlog().Subtract(bufferedPool.Backlog()).Fits(maxUnpublished))
			require.LessOrEqual(t, directPool.UsedBytes(Undurable)-bufferedPool.UsedBytes(Undurable),
				maxUnpublished.Bytes)
		}
		deltaBuffer.Publish(bufferedPool)
		require.Equal(t, directPool.Backlog(), bufferedPool.Backlog())
		require.Equal(t, directPool.UsedBytes(Undurable), bufferedPool.UsedBytes(Undurable))
	})
}
