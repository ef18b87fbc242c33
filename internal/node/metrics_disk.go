package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

func registerDiskMetrics(factory promauto.Factory, disk *iosched.Scheduler) {
	addClassCounter := func(name, help string, read func(iosched.ClassStats) float64) {
		for class := range iosched.ClassCount {
			options := prometheus.CounterOpts{
				Name: name, Help: help, ConstLabels: prometheus.Labels{"class": class.String()},
			}
			factory.NewCounterFunc(options, func() float64 { return read(disk.Stats().Classes[class]) })
		}
	}
	addClassCounter("weir_disk_queue_seconds_total", "Time that requests have waited for the disk scheduler, by `class`.",
		func(stats iosched.ClassStats) float64 { return stats.QueueTime.Seconds() })
	addClassCounter("weir_disk_requests_total", "Requests that the disk scheduler has started, by `class`.",
		func(stats iosched.ClassStats) float64 { return float64(stats.RequestCount) })
	addClassCounter("weir_disk_bytes_total", "Size of `weir_disk_requests_total`.",
		func(stats iosched.ClassStats) float64 { return float64(stats.SizeBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "weir_disk_window_bytes", Help: "Disk I/O that may be in flight beyond the minimum shares.",
	}, func() float64 { return float64(disk.Stats().WindowBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "weir_disk_latency_target_seconds", Help: "Group commit time above which `weir_disk_window_bytes` shrinks.",
	}, func() float64 { return disk.Stats().LatencyTarget.Seconds() })
}
