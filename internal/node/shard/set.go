package shard

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

const (
	coresPerShard = 2
	maxShards     = 4
	// loadBytes is about the most that one WAL read of evicted entries takes.
	loadBytes          = 1 << 20
	maxConcurrentLoads = 16
	maxInboxBytes      = 4 << 20
	maxInboxCount      = maxShards * transport.LaneCount
)

// Set holds the shards of one node and their event loop. After Connect, its methods are safe for concurrent use.
type Set struct {
	config   Config
	services Services
	shards   []*shard
	loop     *eventLoop
	// replicas maps ids.LogID to *HostedReplica. It includes those that do not run.
	replicas sync.Map
	// stoppedEnds has its own mutex.
	stoppedEnds stoppedEnds
	// hasDurableWrites means that the current group commit has a batch of a shard.
	hasDurableWrites    atomic.Bool
	loadSlots           *semaphore.Weighted
	deferrableLoadCount atomic.Int32
	// decompressionSlots bounds the compressed appends that are being validated.
	decompressionSlots chan struct{}
	// clockOffset is a time.Duration that is added to the wall clock.
	clockOffset atomic.Int64
}

// NewSet returns a set without replicas. Only FindReplica, MarkUnstarted and FinishGroupCommit may precede Connect.
func NewSet(config Config) *Set {
	loadCount := budget.WALLoads.ComputeBytes(config.MemoryLimit) / loadBytes
	set := &Set{config: config, loadSlots: semaphore.NewWeighted(min(max(loadCount, 1), maxConcurrentLoads))}
	set.decompressionSlots = make(chan struct{}, countDecompressionSlots(&config))
	// Half of the cores remain for the goroutines that feed the shards and drain them.
	shardCount := min(max(config.ThreadCount/coresPerShard, 1), maxShards)
	set.loop = newEventLoop(set)
	for range shardCount {
		set.shards = append(set.shards, newShard(set, config.EntryCacheBytes/int64(shardCount)))
	}
	return set
}

// Connect supplies the services. It is separate from NewSet because the WAL calls the set as soon as it is open.
func (set *Set) Connect(services Services) {
	set.services = services
	for range set.shards {
		set.loop.outputs = append(set.loop.outputs, &output{outbox: services.Transport.NewOutbox()})
	}
}

// RunLoop is the event loop's goroutine. It returns after StopLoop.
func (set *Set) RunLoop() { set.loop.run() }

// StopLoop stops all replicas, and waits until every request has its result.
func (set *Set) StopLoop() { set.loop.stop() }

// FinishGroupCommit runs an iteration on the WAL's writer if the group commit had a batch of a shard.
func (set *Set) FinishGroupCommit() {
	if set.hasDurableWrites.Swap(false) {
		set.loop.runInline()
	}
}

// MeasureQueueDelay estimates how long inputs wait because the loop is overloaded.
func (set *Set) MeasureQueueDelay() time.Duration { return set.loop.progress.getQueueDelay(set.now()) }

// MeasureStall returns the time since the running iteration last advanced, or 0 between iterations.
func (set *Set) MeasureStall() time.Duration { return set.loop.progress.getStall(set.now()) }

// ReadWallClock returns the time with which the replicas stamp records, in Unix nanoseconds.
func (set *Set) ReadWallClock() int64 { return time.Now().UnixNano() + set.clockOffset.Load() }

// SetClockOffset shifts the wall clock of the replicas, for fault injection.
func (set *Set) SetClockOffset(offset time.Duration) { set.clockOffset.Store(int64(offset)) }

func (set *Set) now() time.Duration { return time.Since(set.config.StartTime) }

// SetCacheLimit divides limitBytes among the entry caches.
func (set *Set) SetCacheLimit(limitBytes int64) {
	for _, s := range set.shards {
		s.cache.SetLimit(limitBytes / int64(len(set.shards)))
	}
}

// DeliverMessages queues the messages of one frame. It waits while an inbox is full.
func (set *Set) DeliverMessages(lane transport.Lane, messages []raft.Message) {
	set.queueMessages(lane, messages, true)
	if lane == transport.LaneControl {
		set.loop.wake() // This goroutine also reads the heartbeats.
	} else {
		set.loop.runOrScheduleCycle()
	}
}

// queueMessages exceeds the limits of the inboxes unless mayWait is set.
func (set *Set) queueMessages(lane transport.Lane, messages []raft.Message, mayWait bool) {
	var hasMessages [maxShards]bool
	for i := range messages {
		hasMessages[set.findShardIndex(messages[i].Log)] = true
	}
	for index, s := range set.shards {
		if hasMessages[index] {
			s.inbox.addMessages(lane, messages, func(log ids.LogID) bool { return set.findShardIndex(log) == index }, mayWait)
		}
	}
}

// ComputeCacheBytes returns the size of the entry caches.
func (set *Set) ComputeCacheBytes() (sizeBytes int64) {
	for _, s := range set.shards {
		sizeBytes += s.cache.SizeBytes()
	}
	return sizeBytes
}
