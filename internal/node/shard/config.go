package shard

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/saltmarsh/weir/internal/core/admission"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/liveness"
	"github.com/saltmarsh/weir/internal/peer/snapshot"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

// Config holds the constants of a Set. Fields without a comment are those of node.Config.
type Config struct {
	NodeID            ids.NodeID
	MemoryLimit       int64
	MaxAppendBytes    int
	ThreadCount       int
	GetClusterVersion func() ids.ClusterVersion
	IsStoreLost       func() bool
	OnLeadership      func(ids.LogID)
	// SearchTrim is replica.Host.SearchTrim.
	SearchTrim func(ids.LogID, sequencer.TrimSearch)
	// EntryCacheBytes is the initial limit of all entry caches together.
	EntryCacheBytes int64
	// StartTime is the zero of the monotonic clock.
	StartTime time.Time
}

// Services is all that the shards use of their node. Only WAL.ReadEntriesInClass may block.
type Services struct {
	WAL           WAL
	Engine        Engine
	Transport     Transport
	Snapshots     Snapshots
	Pool          *credit.Pool
	Admission     *admission.Shared
	Metrics       *Metrics
	LoadHealth    func() *health.Table
	GetPeerStatus func(ids.NodeID) liveness.PeerStatus
	// ReportFailure takes an error after which the process cannot continue.
	ReportFailure func(error)
	// Context ends the goroutines that load entries, and Background tracks them.
	Context    context.Context
	Background *sync.WaitGroup
}

// WAL is the part of *wal.WAL that shards use.
type WAL interface {
	Submit(batch *wal.Batch, onDurable func(error))
	SyncDelay() time.Duration
	Release(log ids.LogID, index uint64)
	ReadEntriesInClass(class iosched.Class, log ids.LogID, low, high uint64, maxBytes int64) ([]raft.Entry, error)
}

// Engine is the part of *engine.Engine that shards use.
type Engine interface {
	Submit(log ids.LogID, task checkpoint.ApplyTask)
	AnnounceTrim(log ids.LogID, firstOffset uint64)
	GetFirstOffset(log ids.LogID) uint64
	RequestCheckpoint(log ids.LogID)
	RequestPriorityCheckpoint(log ids.LogID)
	FinishInstall(log ids.LogID, isAccepted bool)
	SetUrgent(id ids.LogID, isUrgent bool)
	SetLeading(id ids.LogID, isLeading bool)
	Status(log ids.LogID) (engine.Status, error)
}

// Transport is the part of *transport.Transport that shards use.
type Transport interface {
	NewOutbox() *transport.Outbox
	IsCongested(peer ids.NodeID, isCatchUp bool) bool
	MedianRoundTrip() time.Duration
	PollMessages(deliver func(messages []raft.Message)) (hasSockets bool)
	StopPolling()
}

// Snapshots is the part of *snapshot.Manager that shards use.
type Snapshots interface {
	StartRecovery(request snapshot.Request)
	CancelRecovery(log ids.LogID)
}

// Metrics holds the instruments that shards update.
type Metrics struct {
	Pauses, SnapshotsInstalled, Elections, LeaderTransfers prometheus.Counter
	AppendsBusy, AppendsTimedOut                           prometheus.Counter
	AppendSeconds                                          prometheus.Histogram
}
