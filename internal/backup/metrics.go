package backup

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

var (
	pendingAgeMetric = prometheus.NewDesc("weir_backup_oldest_pending_seconds",
		"Age of the oldest committed record, cursor or key that a restore would not return, in the logs that the node leads.", nil, nil)
	failingMetric = prometheus.NewDesc("weir_backup_failing",
		"1 while the node's uploads fail, or it lacks the object store of its cluster.", nil, nil)
	dependentLogsMetric = prometheus.NewDesc("weir_backup_dependent_logs",
		"Restored logs that the node leads, and that still read their history from their source.", nil, nil)
	requestsMetric = prometheus.NewDesc("weir_backup_requests_total",
		"Requests to the node's own object store, with every retry.", []string{"method"}, nil)
	failedRequestsMetric = prometheus.NewDesc("weir_backup_failed_requests_total", "Those of them without a definite answer.", nil, nil)
	writtenBytesMetric   = prometheus.NewDesc("weir_backup_written_bytes_total", "Size of the uploaded objects.", nil, nil)
	replacedBytesMetric  = prometheus.NewDesc("weir_backup_replaced_bytes_total",
		"Records that the node has uploaded again, because the store had lost or damaged their objects.", nil, nil)
)

// Describe implements prometheus.Collector.
func (s *Service) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		pendingAgeMetric, failingMetric, dependentLogsMetric, requestsMetric, failedRequestsMetric, writtenBytesMetric, replacedBytesMetric,
	} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (s *Service) Collect(metrics chan<- prometheus.Metric) {
	status := s.GetRecentStatus()
	metrics <- prometheus.MustNewConstMetric(pendingAgeMetric, prometheus.GaugeValue, status.GetOldestPendingSeconds())
	metrics <- prometheus.MustNewConstMetric(failingMetric, prometheus.GaugeValue, float64(min(len(status.GetError()), 1)))
	metrics <- prometheus.MustNewConstMetric(dependentLogsMetric, prometheus.GaugeValue, float64(status.GetDependentLogCount()))
	var counts objectstore.Counts
	if store := s.store.Load(); store != nil {
		counts = (*store).Counts()
	}
	for method, count := range map[string]int64{
		"put": counts.PutRequests, "get": counts.GetRequests, "list": counts.ListRequests, "delete": counts.DeleteRequests,
	} {
		metrics <- prometheus.MustNewConstMetric(requestsMetric, prometheus.CounterValue, float64(count), method)
	}
	metrics <- prometheus.MustNewConstMetric(failedRequestsMetric, prometheus.CounterValue, float64(counts.FailedRequests))
	metrics <- prometheus.MustNewConstMetric(writtenBytesMetric, prometheus.CounterValue, float64(counts.WrittenBytes))
	metrics <- prometheus.MustNewConstMetric(replacedBytesMetric, prometheus.CounterValue, float64(s.tiering.replacedBytes.Load()))
}
