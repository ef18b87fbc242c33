package shard

import (
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

// maxDeferrableLoads bounds the loadSlots that wait for the disk scheduler ahead of a load that a commit needs.
const maxDeferrableLoads = 4

func (h *HostedReplica) ShouldDeferLoads() bool {
	return h.shard.set.deferrableLoadCount.Load() >= maxDeferrableLoads
}

func (h *HostedReplica) LoadEntries(low, high uint64, maxBytes int, isDeferrable bool) {
	set := h.shard.set
	class := iosched.WAL
	if isDeferrable {
		class = iosched.CatchUp
		set.deferrableLoadCount.Add(1)
	}
	set.services.Background.Go(func() {
		if set.loadSlots.Acquire(set.services.Context, 1) != nil {
			return
		}
		entries, err := set.services.WAL.ReadEntriesInClass(class, h.log, low, high, int64(maxBytes))
		if err != nil && !errors.Is(err, wal.ErrUnavailable) {
			set.services.ReportFailure(fmt.Errorf("read entries [%d, %d) of log=%d: %w", low, high, h.log, err))
		}
		if isDeferrable {
			set.deferrableLoadCount.Add(-1)
		}
		// The slot also bounds the loaded entries that wait in the inbox.
		h.Post(func(r *replica.Replica) { r.OnEntriesLoaded(entries) })
		h.shard.inbox.addTask(func() { set.loadSlots.Release(1) })
	})
}
