package cpusched

import "github.com/prometheus/client_golang/prometheus"

var (
	grantedDescription = prometheus.NewDesc("weir_client_cpu_granted_seconds_total",
		"Estimated CPU time that the node has granted to its clients.", []string{"class"}, nil)
	waitedDescription = prometheus.NewDesc("weir_client_cpu_wait_seconds_total",
		"Time for which client connections and calls have waited for the CPU.", []string{"class"}, nil)
	waitingDescription = prometheus.NewDesc("weir_client_cpu_waiters",
		"Client connections and calls that wait for the CPU.", []string{"class"}, nil)
)

// Describe implements prometheus.Collector.
func (s *Scheduler) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(s, descriptions)
}

// Collect implements prometheus.Collector.
func (s *Scheduler) Collect(metrics chan<- prometheus.Metric) {
	var classes [classCount]classQueue
	if s != nil {
		s.mutex.Lock()
		classes = s.classes
		s.mutex.Unlock()
	}
	for index, class := range classes {
		label := Class(index).String()
		metrics <- prometheus.MustNewConstMetric(grantedDescription, prometheus.CounterValue, class.grantedTime.Seconds(), label)
		metrics <- prometheus.MustNewConstMetric(waitedDescription, prometheus.CounterValue, class.waitedTime.Seconds(), label)
		metrics <- prometheus.MustNewConstMetric(waitingDescription, prometheus.GaugeValue, float64(class.waitingCount), label)
	}
}
