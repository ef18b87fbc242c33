package flow

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/budget"
)

// Limits holds the flow-control settings of one node.
type Limits struct {
	// ReplicaBacklog bounds the client entries that one replica holds beyond its durably applied index.
	ReplicaBacklog Amount
	// NodeBacklog bounds the sum of all replicas' backlogs, the reserve included.
	NodeBacklog Amount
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
		ReplicaBacklog:     Amount{Bytes: 64 << 20, Entries: 100_000},
		NodeBacklog:        Amount{Bytes: 2 << 30, Entries: budget.Backlog.ComputeBytes(memoryBytes) / bytesPerBacklogEntry},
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

// Amount is a quantity of entries in the two units that limits use.
type Amount struct {
	Bytes   int64
	Entries int64
}

// Add returns a + b.
func (a Amount) Add(b Amount) Amount { return Amount{a.Bytes + b.Bytes, a.Entries + b.Entries} }

// Subtract returns a - b.
func (a Amount) Subtract(b Amount) Amount { return Amount{a.Bytes - b.Bytes, a.Entries - b.Entries} }

// Divide returns a / divisor, rounded down.
func (a Amount) Divide(divisor int64) Amount { return Amount{a.Bytes / divisor, a.Entries / divisor} }

// Min returns the smaller value in each unit.
func (a Amount) Min(b Amount) Amount { return Amount{min(a.Bytes, b.Bytes), min(a.Entries, b.Entries)} }

// Max returns the larger value in each unit.
func (a Amount) Max(b Amount) Amount { return Amount{max(a.Bytes, b.Bytes), max(a.Entries, b.Entries)} }

// Fits reports whether a is within limit in both units.
func (a Amount) Fits(limit Amount) bool { return a.Bytes <= limit.Bytes && a.Entries <= limit.Entries }

// PercentOf returns the larger of the two units' percentages of limit.
func (a Amount) PercentOf(limit Amount) int {
	return int(max(a.Bytes*100/max(limit.Bytes, 1), a.Entries*100/max(limit.Entries, 1)))
}

// IsPositive reports whether a is above zero in both units.
func (a Amount) IsPositive() bool { return a.Bytes > 0 && a.Entries > 0 }
