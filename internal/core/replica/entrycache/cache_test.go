package entrycache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type testHolder struct {
	member                                           *Member
	committedBytes, uncommittedBytes, undurableBytes int64
}

func addHolder(cache *Cache, holder testHolder) *testHolder {
	holder.member = cache.NewMember(&holder)
	holder.member.SetSize(holder.committedBytes + holder.uncommittedBytes + holder.undurableBytes)
	return &holder
}

func (h *testHolder) EvictPayloads(byteCount int64, force bool) int64 {
	committed := min(byteCount, h.committedBytes)
	uncommitted := int64(0)
	if force {
		uncommitted = min(byteCount-committed, h.uncommittedBytes)
	}
	h.committedBytes -= committed
	h.uncommittedBytes -= uncommitted
	return committed + uncommitted
}

func TestOldestHolderIsEvictedFirst(t *testing.T) {
	cache := New(7000)
	stalled := addHolder(cache, testHolder{committedBytes: 5000})
	active := addHolder(cache, testHolder{committedBytes: 2000})
	require.Equal(t, []int64{4000, 2000, 6000}, []int64{
		stalled.committedBytes, active.committedBytes, cache.SizeBytes(),
	})
	stalled.member.SetSize(0)
	active.member.SetSize(0)
	require.Zero(t, cache.SizeBytes())
	require.Zero(t, cache.memberCount)
}

func TestQuietHolderIsSpared(t *testing.T) {
	cache := New(7000)
	quiet := addHolder(cache, testHolder{committedBytes: 100})
	busy := addHolder(cache, testHolder{committedBytes: 6500})
	require.Equal(t, []int64{100, 5900}, []int64{quiet.committedBytes, busy.committedBytes})
}

func TestUncommittedPayloadsGoLast(t *testing.T) {
	cache := New(7000)
	first := addHolder(cache, testHolder{uncommittedBytes: 6500})
	second := addHolder(cache, testHolder{committedBytes: 1000})
	require.Equal(t, []int64{6500, 0}, []int64{first.uncommittedBytes, second.committedBytes})
	addHolder(cache, testHolder{undurableBytes: 1000})
	require.Equal(t, []int64{6000, 7000}, []int64{first.uncommittedBytes, cache.SizeBytes()})
}

func TestUndurablePayloadsStay(t *testing.T) {
	cache := New(1000)
	for range 100 {
		addHolder(cache, testHolder{undurableBytes: 100, committedBytes: 10})
	}
	require.GreaterOrEqual(t, cache.SizeBytes(), int64(10_000))
	require.Equal(t, 100, cache.memberCount)
}
