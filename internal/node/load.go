package node

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

const (
	// maxDeferrableLoads also bounds the queue for loadSlots ahead of a load that a commit waits for.
	maxDeferrableLoads = 4
	// While the WAL is contended, deferrable loads run one at a time and end after loadSliceDuration. A pause of
	// loadPauseFactor times the load's duration follows, up to maxLoadPause. They never stop, because the disk may be
	// slow by itself.
	loadSliceDuration = 5 * time.Millisecond
	loadPauseFactor   = 8
	maxLoadPause      = 500 * time.Millisecond
)

// deferrableLoads tracks the WAL reads for followers that no quorum needs. Each reads about one chunk per entry of a
// quiet log, so after an outage they would take the whole disk from the commits.
type deferrableLoads struct {
	runningCount atomic.Int32
	// resumeTime is a time.Duration on the node's clock.
	resumeTime atomic.Int64
}

func (h *hostedReplica) ShouldDeferLoads() bool {
	node := h.shard.node
	runningCount := node.deferrableLoads.runningCount.Load()
	if node.wal.IsContended() {
		return runningCount > 0 || h.shard.now < time.Duration(node.deferrableLoads.resumeTime.Load())
	}
	return runningCount >= maxDeferrableLoads
}

func (h *hostedReplica) LoadEntries(low, high uint64, maxBytes int, isDeferrable bool) {
	node := h.shard.node
	if isDeferrable {
		node.deferrableLoads.runningCount.Add(1)
	}
	node.background.Go(func() {
		if node.loadSlots.Acquire(node.ctx, 1) != nil {
			return
		}
		startTime := node.now()
		entries, err := node.wal.ReadEntriesUntil(h.log, low, high, int64(maxBytes), func() bool {
			return isDeferrable && node.now()-startTime >= loadSliceDuration && node.wal.IsContended()
		})
		if err != nil && !errors.Is(err, wal.ErrUnavailable) {
			node.reportFailure(fmt.Errorf("read entries [%d, %d) of log=%d: %w", low, high, h.log, err))
		}
		if now := node.now(); isDeferrable {
			node.deferrableLoads.resumeTime.Store(int64(now + min(loadPauseFactor*(now-startTime), maxLoadPause)))
			node.deferrableLoads.runningCount.Add(-1)
		}
		// The slot also bounds the loaded entries that wait in the inbox.
		h.post(func(r *replica.Replica) { r.OnEntriesLoaded(entries) })
		h.shard.inbox.addTask(func() { node.loadSlots.Release(1) })
	})
}
