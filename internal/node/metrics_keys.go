package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/saltmarsh/weir/internal/node/keyfiles"
)

type keyFileMetric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	read        func(*keyfiles.Stats) int64
}

func newKeyFileMetric(name, help string, valueType prometheus.ValueType, read func(*keyfiles.Stats) int64) keyFileMetric {
	return keyFileMetric{description: prometheus.NewDesc(name, help, nil, nil), valueType: valueType, read: read}
}

var keyFileMetrics = []keyFileMetric{
	newKeyFileMetric("weir_key_files", "Files of idempotency keys.",
		prometheus.GaugeValue, func(s *keyfiles.Stats) int64 { return int64(s.FileCount) }),
	newKeyFileMetric("weir_key_file_bytes", "Disk space of the key files.",
		prometheus.GaugeValue, func(s *keyfiles.Stats) int64 { return s.StoredBytes }),
	newKeyFileMetric("weir_key_file_growth_bytes", "Disk space that the key files will gain until each log has a whole window at its recent rate.",
		prometheus.GaugeValue, func(s *keyfiles.Stats) int64 { return s.GrowthBytes }),
	newKeyFileMetric("weir_key_filter_bytes", "Memory of the filters and indexes of key files.",
		prometheus.GaugeValue, func(s *keyfiles.Stats) int64 { return s.FilterBytes }),
	newKeyFileMetric("weir_key_unfiltered_logs", "Logs that read the disk for new keys, because their filters do not fit in memory.",
		prometheus.GaugeValue, func(s *keyfiles.Stats) int64 { return int64(s.UnfilteredLogCount) }),
	newKeyFileMetric("weir_key_searches_total", "Idempotency keys for which a leader has read key files.",
		prometheus.CounterValue, func(s *keyfiles.Stats) int64 { return s.SearchedKeyCount }),
	newKeyFileMetric("weir_key_peer_searches_total", "Batches of keys for which a leader with a slow disk or without a file has asked another replica.",
		prometheus.CounterValue, func(s *keyfiles.Stats) int64 { return s.PeerSearchCount }),
}

// keyFileCollector visits the logs once for all of keyFileMetrics.
type keyFileCollector struct{ node *Node }

func (keyFileCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, metric := range keyFileMetrics {
		descriptions <- metric.description
	}
}

func (c keyFileCollector) Collect(samples chan<- prometheus.Metric) {
	stats := c.node.ComputeKeyFileStats()
	for _, metric := range keyFileMetrics {
		samples <- prometheus.MustNewConstMetric(metric.description, metric.valueType, float64(metric.read(&stats)))
	}
}

// ComputeKeyFileStats does not block.
func (n *Node) ComputeKeyFileStats() keyfiles.Stats { return n.keyFiles.ComputeStats() }
