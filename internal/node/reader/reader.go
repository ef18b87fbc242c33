package reader

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node/shard"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// Replicas is the part of *shard.Set that reads use.
type Replicas interface {
	InspectReplica(ctx context.Context, log ids.LogID, isLinearizable bool, inspect func(*replica.Replica)) error
	InspectAtOffset(ctx context.Context, log ids.LogID, offset uint64, inspect func(*replica.Replica)) error
	GetRecoveryPoints(log ids.LogID) shard.RecoveryPoints
}

// Store is the part of *engine.Engine that reads use.
type Store interface {
	GetAppliedEnd(log ids.LogID) (store.Position, error)
	RunQuery(ctx context.Context, log ids.LogID, q query.Query) (query.Answer, error)
	VisitBatches(log ids.LogID, from uint64, buffer []byte, visit func(*record.Batch) bool) error
}

// WAL has the payloads that the entry cache has evicted.
type WAL interface {
	ReadEntries(log ids.LogID, low, high uint64, maxBytes int64) ([]raft.Entry, error)
}

// Config is all that a Reader uses of its node.
type Config struct {
	Replicas    Replicas
	Store       Store
	WAL         WAL
	MemoryLimit int64
	// RunRemoteQuery is fetcher.Fetcher.RunQuery.
	RunRemoteQuery func(ctx context.Context, log ids.LogID, q query.Query) (query.Answer, error)
	// ReportDamage takes errors of the store, and must not block.
	ReportDamage func(ids.LogID, error)
}

// Reader reads the logs of one node. It is safe for concurrent use.
type Reader struct {
	config     Config
	readBudget *semaphore.Weighted
	// lookupBytes is the charge for a search of the store.
	lookupBytes int
}

// New returns a Reader.
func New(config Config) *Reader {
	budgetBytes := max(budget.RunningReads.ComputeBytes(config.MemoryLimit), maxReadBytes)
	// A lookup holds five appends at a time, and its result. A low memory limit implies smaller appends.
	lookupBytes := int(min(6*defaultReadBytes, budgetBytes/2))
	return &Reader{config: config, readBudget: semaphore.NewWeighted(budgetBytes), lookupBytes: lookupBytes}
}
