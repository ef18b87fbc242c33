package cluster

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics holds the instruments of the catalog and the controller.
type metrics struct {
	registry                                                   *prometheus.Registry
	catalogSentBytes, reportBytes, roundCount, planningSeconds prometheus.Counter
	conflictCount, commitFailureCount                          prometheus.Counter
	peerCount                                                  prometheus.Gauge
}

func newMetrics(c *Cluster) *metrics {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "weir_catalog_version", Help: "Version of the node's copy of the catalog.",
	},
		func() float64 { return float64(c.Catalog().Version) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "weir_catalog_leader", Help: "1 if the node leads the catalog and runs the controller, and 0 otherwise.",
	},
		func() float64 {
			if c.leadsCatalog() {
				return 1
			}
			return 0
		})
	return &metrics{
		registry: registry,
		catalogSentBytes: newCounter("weir_catalog_sent_bytes_total",
			"Bytes of catalog changes that other nodes fetched from the node."),
		reportBytes: newCounter("weir_controller_report_bytes_total",
			"Bytes of reports that the controller on the node received."),
		roundCount: newCounter("weir_controller_rounds_total", "Rounds of the controller on the node."),
		conflictCount: newCounter("weir_controller_conflicts_total",
			"Planned changes that the controller on the node dropped, because their log or node had changed."),
		commitFailureCount: newCounter("weir_controller_commit_failures_total",
			"Rounds in which the controller on the node could not commit its plan."),
		planningSeconds: newCounter("weir_controller_planning_seconds_total",
			"Time that the controller on the node spent on planning."),
		peerCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "weir_peers", Help: "Nodes that share a log, and so connections and heartbeats, with the node.",
		}),
	}
}

// Describe implements prometheus.Collector. It sends nothing, because the node's metrics appear only once it opens.
func (*Cluster) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector, with the metrics of the present node.
func (c *Cluster) Collect(samples chan<- prometheus.Metric) {
	if local := c.Node(); local != nil {
		local.Collect(samples)
		c.metrics.registry.Collect(samples)
	}
}
