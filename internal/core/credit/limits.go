package credit

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/raft"
)

// Limits holds the flow-control settings of one node.
type Limits struct {
	// ReplicaBacklog bounds the client entries that one replica holds beyond its durably applied index.
	ReplicaBacklog raft.LogSize
	// NodeBacklog bounds the sum of all replicas' backlogs, the reserve included.
	NodeBacklog raft.LogSize
	// UndurableBytes bounds the payload that waits for the WAL, which cannot be evicted.
	UndurableBytes int64
	// UncommittedBytes bounds the payload that this node's leaders have accepted and not yet committed.
	UncommittedBytes int64
	// EntryCacheBytes is the node's entry cache. Each shard gets an equal part.
	EntryCacheBytes int64
	// KeyBytes, ProducerBytes and CursorBytes are the budgets of Keys, Producers and Cursors.
	KeyBytes, ProducerBytes, CursorBytes int64
	// MaxEntryBytes is the largest payload of one entry. It must not exceed ReplicaBacklog.Bytes.
	MaxEntryBytes int64
	// MaxAdmissionWait is the longest that an append waits for credit before it gets busy.
	MaxAdmissionWait time.Duration
	// CheckpointInterval is the longest that applied entries wait for a checkpoint. Pressure shortens it.
	CheckpointInterval time.Duration
	// ThrottleWriters slows a log's writers while a follower's snapshot transfer is not gaining on them.
	// It restores redundancy at the price of busy errors, so it is off by default. Turn it on where a lost
	// spare replica costs more than refused appends. See journal/flow-control.md.
	ThrottleWriters bool
}

// NewLimits derives the limits of a node from its memory limit. Callers then override single fields.
func NewLimits(memoryBytes int64) Limits {
	// A backlog entry costs about 128 bytes of metadata in raft, the sequencer's results and the WAL's
	// index, and their arrays are on average two thirds full.
	const bytesPerBacklogEntry = 192
	return Limits{
		ReplicaBacklog: raft.LogSize{Bytes: 64 << 20, Entries: 100_000},
		NodeBacklog: raft.LogSize{
			Bytes: 2 << 30, Entries: budget.Backlog.ComputeBytes(memoryBytes) / bytesPerBacklogEntry,
		},
		UndurableBytes:     budget.Undurable.ComputeBytes(memoryBytes),
		UncommittedBytes:   budget.Uncommitted.ComputeBytes(memoryBytes),
		EntryCacheBytes:    budget.EntryCache.ComputeBytes(memoryBytes),
		KeyBytes:           budget.Keys.ComputeBytes(memoryBytes),
		ProducerBytes:      budget.Producers.ComputeBytes(memoryBytes),
		CursorBytes:        budget.Cursors.ComputeBytes(memoryBytes),
		MaxEntryBytes:      1<<20 + 4<<10,
		MaxAdmissionWait:   100 * time.Millisecond,
		CheckpointInterval: 10 * time.Second,
	}
}
