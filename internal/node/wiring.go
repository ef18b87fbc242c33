package node

import (
	"github.com/saltmarsh/weir/internal/node/reader"
	"github.com/saltmarsh/weir/internal/node/shard"
)

// The requests and results of the methods that Node has from shard.Set and reader.Reader.
type (
	Append         = shard.Append
	AppendResult   = shard.AppendResult
	AppendSink     = shard.AppendSink
	Batch          = shard.Batch
	CursorUpdate   = shard.CursorUpdate
	Leadership     = shard.Leadership
	LogRead        = shard.LogRead
	LogView        = shard.LogView
	NotLeaderError = shard.NotLeaderError
	ReadRequest    = reader.ReadRequest
	ReadResult     = reader.ReadResult
)

func (n *Node) newShardSet() *shard.Set {
	return shard.NewSet(shard.Config{
		NodeID:            n.config.NodeID,
		MemoryLimit:       n.config.MemoryLimit,
		MaxAppendBytes:    n.config.MaxAppendBytes,
		ThreadCount:       n.config.ThreadCount,
		GetClusterVersion: n.config.GetClusterVersion,
		IsStoreLost:       n.config.IsStoreLost,
		OnLeadership:      n.config.OnLeadership,
		SearchTrim:        n.queueTrimSearch,
		EntryCacheBytes:   n.pool.Limits().EntryCacheBytes,
		StartTime:         n.startTime,
	})
}

func (n *Node) connectShards() {
	n.Connect(shard.Services{
		WAL:           n.wal,
		Engine:        n.engine,
		Transport:     n.transport,
		Snapshots:     n.snapshots,
		Pool:          n.pool,
		Admission:     n.admission,
		Metrics:       &n.metrics.shards,
		LoadHealth:    n.health.Load,
		GetPeerStatus: n.getPeerStatus,
		ReportFailure: n.reportFailure,
		Context:       n.ctx,
		Background:    &n.background,
	})
}

func (n *Node) newReader() *reader.Reader {
	return reader.New(reader.Config{
		Replicas: n.Set, Store: n.engine, WAL: n.wal, MemoryLimit: n.config.MemoryLimit, ReportDamage: n.reportDamage,
		RunRemoteQuery: n.fetcher.RunQuery,
	})
}
