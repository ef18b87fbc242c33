package admin

import (
	"github.com/prometheus/client_golang/prometheus"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// MaxUsageLabels is the number of logs, and of consumers, that the metrics of one node name.
const MaxUsageLabels = 50

var (
	logSizeMetric = prometheus.NewDesc("weir_log_size_bytes",
		"Retained records of the 50 largest logs that the node leads, by `log`. The empty label has the sum of the others.",
		[]string{"log"}, nil)
	consumerLagMetric = prometheus.NewDesc("weir_consumer_lag_records",
		"Lag of a cursor name or Kafka group, summed over the logs that the node leads, by `consumer`. It names the 50 with the "+
			"highest lag in one log. The empty label has the sum of the others.",
		[]string{"consumer"}, nil)
)

type usageCollector struct{ service *Service }

// NewUsageCollector returns the metrics of the logs that the node leads.
func (s *Service) NewUsageCollector() prometheus.Collector { return usageCollector{s} }

// Describe implements prometheus.Collector.
func (usageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- logSizeMetric
	descriptions <- consumerLagMetric
}

// Collect implements prometheus.Collector.
func (c usageCollector) Collect(metrics chan<- prometheus.Metric) {
	member := c.service.cluster
	local := member.Node()
	if local == nil {
		return
	}
	result := tallyLeaders(local, member.NodeID(), member.Catalog(), &weirv1.GetUsageRequest{Limit: MaxUsageLabels})
	addGauge := func(description *prometheus.Desc, label string, value uint64) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), label)
	}
	for _, log := range result.Logs {
		addGauge(logSizeMetric, log.Name, log.SizeBytes)
		result.SizeBytes -= log.SizeBytes
	}
	addGauge(logSizeMetric, "", result.SizeBytes)
	for _, consumer := range result.Consumers {
		addGauge(consumerLagMetric, consumer.Name, consumer.LagRecords)
		result.LagRecords -= consumer.LagRecords
	}
	addGauge(consumerLagMetric, "", result.LagRecords)
}
