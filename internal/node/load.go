package node

import (
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

// maxDeferrableLoads bounds the loadSlots that wait for the disk scheduler ahead of a load that a commit needs.
const maxDeferrableLoads = 4

func (h *hostedReplica) ShouldDeferLoads() bool {
	return h.shard.node.deferrableLoadCount.Load() >= maxDeferrableLoads
}

func (h *hostedReplica) LoadEntries(low, high uint64, maxBytes int, isDeferrable bool) {
	node := h.shard.node
	class := iosched.WAL
	if isDeferrable {
		class = iosched.CatchUp
		node.deferrableLoadCount.Add(1)
	}
	node.background.Go(func() {
		if node.loadSlots.Acquire(node.ctx, 1) != nil {
			return
		}
		entries, err := node.wal.ReadEntriesInClass(class, h.log, low, high, int64(maxBytes))
		if err != nil && !errors.Is(err, wal.ErrUnavailable) {
			node.reportFailure(fmt.Errorf("read entries [%d, %d) of log=%d: %w", low, high, h.log, err))
		}
		if isDeferrable {
			node.deferrableLoadCount.Add(-1)
		}
		// The slot also bounds the loaded entries that wait in the inbox.
		h.post(func(r *replica.Replica) { r.OnEntriesLoaded(entries) })
		h.shard.inbox.addTask(func() { node.loadSlots.Release(1) })
	})
}
