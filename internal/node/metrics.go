package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/node/shard"
)

// metrics holds the node's instruments. None has a label per log, so their number is constant.
type metrics struct {
	registry *prometheus.Registry

	shards                       shard.Metrics
	repairedBytes, scrubFailures prometheus.Counter
	fsyncSeconds                 prometheus.Histogram
}

func newMetrics(n *Node) *metrics {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(125e-6, 2, 16),
		})
	}
	addGauge := func(name, help string, read func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	addGauge("weir_replica_backlog_peak_bytes", "Highest backlog in bytes of any replica on the node since start.",
		func() int64 { return n.pool.PeakReplicaBacklog().Bytes })
	addGauge("weir_replica_backlog_peak_entries", "Highest backlog in entries of any replica on the node since start.",
		func() int64 { return n.pool.PeakReplicaBacklog().Entries })
	addGauge("weir_backlog_bytes", "Bytes that the node's replicas hold beyond their durably applied indexes.",
		func() int64 { return n.pool.Backlog().Bytes })
	registerAdmissionMetrics(factory, n.admission)
	addGauge("weir_wal_size_bytes", "Disk space of the write-ahead log.", func() int64 { return n.wal.SizeBytes() })
	addGauge("weir_memory_budget_percent",
		"Share of the entry cache, the write buffer and admission that is in force. Below 100, memory is short.", n.budgetPercent.Load)
	addGauge("weir_entry_cache_bytes", "Entry payloads in memory.", n.ComputeCacheBytes)
	addGauge("weir_packet_loss_percent", "Share of recent TCP segments to most peers that were retransmissions.",
		n.packetLossPercent.Load)
	addGauge("weir_disk_free_bytes", "Free space of the data directory's file system.", n.diskFreeBytes.Load)
	addGauge("weir_store_unconverted_bytes", "Stored bytes that still have the format of v0.3.0 or earlier.",
		func() int64 { return int64(n.countUnconvertedBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "weir_wal_fsync_delay_seconds",
		Help: "Recent fsync time of the write-ahead log, including an fsync that has not returned.",
	},
		func() float64 { return n.wal.SyncDelay().Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "weir_apply_delay_seconds", Help: "Time that committed entries wait for apply.",
	},
		func() float64 { return n.engine.Delay().Seconds() })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "weir_snapshot_received_bytes_total", Help: "Bytes received by snapshot transfers, and by the fetches of the history that they skipped.",
	},
		func() float64 { return float64(n.snapshots.Stats().ReceivedBytes + n.fetcher.Stats().FilledBytes) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "weir_applied_bytes_total", Help: "Size of the records that replicas have stored from entries, and not from transfers.",
	}, func() float64 { return float64(n.engine.GetAppliedBytes()) })
	registerFetcherMetrics(factory, n)
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "weir_peer_dropped_frames_total",
		Help: "Frames for peers that a full queue or a broken connection discarded.",
	},
		func() float64 { return float64(n.transport.Stats().DroppedFrames) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "weir_peer_link_resets_total",
		Help: "Times that messages between the node and a peer may have been lost.",
	},
		func() float64 { return float64(n.transport.Stats().LinkResets) })
	addStateGauge := func(name, help string, read func(credit.Resource) int64) {
		for resource, state := range credit.StateNames {
			options := prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"state": state}}
			factory.NewGaugeFunc(options, func() float64 { return float64(read(credit.Resource(resource))) })
		}
	}
	addStateGauge("weir_state_bytes", "Memory of the replicas' idempotency keys, producers or cursors, by `state`.",
		func(resource credit.Resource) int64 { return n.pool.UsedBytes(resource) })
	addStateGauge("weir_state_budget_bytes", "Budget of `weir_state_bytes`. One log can fill three quarters of it.",
		func(resource credit.Resource) int64 { return n.pool.BudgetBytes(resource) })
	registerDiskMetrics(factory, n.disk)
	registry.MustRegister(keyFileCollector{n})
	registry.MustRegister(shard.NewCollector(n.Set))
	return &metrics{
		registry: registry,
		shards: shard.Metrics{
			Pauses: newCounter("weir_replica_pauses_total",
				"Times that a replica on the node stopped replicating and needed a snapshot."),
			SnapshotsInstalled: newCounter("weir_snapshots_installed_total", "Snapshots installed on the node."),
			Elections:          newCounter("weir_elections_total", "Campaigns after a suspected failure."),
			LeaderTransfers: newCounter("weir_leader_transfers_total",
				"Leadership transfers that the node's leaders began."),
			AppendsBusy: newCounter("weir_appends_busy_total", "Appends refused by flow control."),
			AppendsTimedOut: newCounter("weir_appends_timed_out_total",
				"Appends that ended with an unknown outcome."),
			AppendSeconds: newHistogram("weir_append_duration_seconds",
				"Time from the arrival of an append at its leader to its commit."),
		},
		repairedBytes: newCounter("weir_store_repaired_bytes_total",
			"Damaged stored bytes rewritten from other replicas."),
		scrubFailures: newCounter("weir_store_scrub_failures_total",
			"Replicas whose stored bytes could not be verified or repaired."),
		fsyncSeconds: newHistogram("weir_wal_fsync_duration_seconds",
			"Duration of a group commit of the write-ahead log."),
	}
}

// Describe implements prometheus.Collector.
func (n *Node) Describe(descriptions chan<- *prometheus.Desc) {
	n.metrics.registry.Describe(descriptions)
}

// Collect implements prometheus.Collector.
func (n *Node) Collect(samples chan<- prometheus.Metric) { n.metrics.registry.Collect(samples) }
