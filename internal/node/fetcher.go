package node

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/fetcher"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/storage/store"
)

func (n *Node) newTransferEndpoint() *transfer.Endpoint {
	return transfer.New(transfer.Config{
		Transport: n.transport, PeerStatus: n.monitor.Load().Peer, GetHealth: n.getHealth, Scheduler: n.disk, Logger: n.config.Logger,
	})
}

func (n *Node) newFetcher() *fetcher.Fetcher {
	return fetcher.New(fetcher.Config{
		Endpoint:          n.transfers,
		Store:             snapshotStore{n.engine, n},
		Scheduler:         n.disk,
		FindPlacements:    n.findPlacements,
		Objects:           n.config.Objects,
		OpenFile:          n.openKeyFileRequest,
		GetHostedReplica:  n.FindReplicaID,
		GetClusterVersion: n.config.GetClusterVersion,
		GetMoveRateLimit:  n.getMoveRateLimit,
		MemoryBytes:       budget.Fetches.ComputeBytes(n.config.MemoryLimit),
		Logger:            n.config.Logger,
	})
}

// findPlacements implements fetcher.Config.FindPlacements.
func (n *Node) findPlacements(logs ...ids.LogID) map[ids.LogID]fetcher.Placement {
	placements := make(map[ids.LogID]fetcher.Placement, len(logs))
	isLocal := func(id ids.ReplicaID) bool { return id.Node() == n.config.NodeID }
	n.VisitStatuses(logs, func(log ids.LogID, status replica.Status) {
		placements[log] = fetcher.Placement{
			Replicas:      slices.DeleteFunc(slices.Clone(status.Configuration.Members()), isLocal),
			VoterCount:    len(status.Configuration.Voters),
			DefersHistory: status.DefersHistory,
		}
	})
	return placements
}

// FetchHistory is fetcher.Fetcher.FillLog for a forced recovery, whose last source is the tail objects.
func (n *Node) FetchHistory(ctx context.Context, log ids.LogID) error {
	fill := func(ctx context.Context) error { return n.fetcher.FillLog(ctx, log) }
	err := fill(ctx)
	if err == nil || n.config.Objects == nil || !n.config.Objects.MayEvict(log) {
		return err
	}
	return n.config.Objects.FillFromTails(ctx, log, fill)
}

// RefillPiece is that of fetcher.Fetcher.
func (n *Node) RefillPiece(ctx context.Context, request fetcher.Refill, reserveBytes func(uint64) bool) error {
	return n.fetcher.RefillPiece(ctx, request, reserveBytes)
}

// FetchFrames is ExportFrames for the other replicas of log. It needs no buffer.
func (n *Node) FetchFrames(ctx context.Context, log ids.LogID, from store.Position, _ []byte) (store.Chunk, error) {
	var nodes []ids.NodeID
	for _, id := range n.findPlacements(log)[log].Replicas {
		nodes = append(nodes, id.Node())
	}
	return n.fetcher.FetchAppliedChunk(ctx, log, nodes, from)
}

func registerFetcherMetrics(factory promauto.Factory, n *Node) {
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "weir_missing_history_bytes", Help: "Size of the old records that the node's replicas lack.",
	}, func() (sizeBytes float64) {
		for log := range n.IterateLogs {
			sizeBytes += float64(n.engine.CountMissingBytes(log))
		}
		return sizeBytes
	})
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "weir_fetch_received_bytes_total", Help: "Bytes that the node fetched from others: missing ranges, repairs, key files and the answers to reads.",
	}, func() float64 { return float64(n.fetcher.Stats().ReceivedBytes) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "weir_fetch_sent_bytes_total", Help: "Bytes that other nodes fetched from the node, without snapshots.",
	}, func() float64 { return float64(n.fetcher.Stats().SentBytes) })
}
