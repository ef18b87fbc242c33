package shard

import (
	"github.com/prometheus/client_golang/prometheus"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
)

// replicaGauge is a metric that is the sum or the maximum of one value per replica on the node.
type replicaGauge struct {
	description *prometheus.Desc
	isSum       bool
	measure     func(status *replica.Status) uint64
}

// gaugeValues has one value for each of replicaGauges.
type gaugeValues [len(replicaGauges)]uint64

func newReplicaCount(name, help string, isCounted func(status *replica.Status) bool) replicaGauge {
	return replicaGauge{prometheus.NewDesc(name, help, nil, nil), true, func(status *replica.Status) uint64 {
		if isCounted(status) {
			return 1
		}
		return 0
	}}
}

var replicaGauges = [...]replicaGauge{
	newReplicaCount("weir_replicas", "Replicas that run on the node.", func(*replica.Status) bool { return true }),
	newReplicaCount("weir_leaders", "Logs that the node leads.", func(s *replica.Status) bool { return s.Role == replica.RoleLeader }),
	newReplicaCount("weir_replicas_leaderless", "Replicas on the node that know no leader.", func(s *replica.Status) bool { return s.Leader == 0 }),
	newReplicaCount("weir_replicas_diverged", "Replicas on the node that have stopped because their log has two histories.",
		func(s *replica.Status) bool { return s.Diverged }),
	newReplicaCount("weir_replicas_recovering", "Replicas on the node that are paused, receive a snapshot or replay the WAL.",
		func(s *replica.Status) bool { return s.State != replica.StateReplicating }),
	newReplicaCount("weir_logs_without_spare", "Replicated logs that the node leads and that one more failure would stop.",
		func(s *replica.Status) bool {
			return len(s.Followers) > 0 && !s.ToleratesVoterLoss(weirv1.DefaultAppendTimeout)
		}),
	newReplicaCount("weir_replicas_missing_history", "Replicas on the node that lack old records or keys, and have yet to fetch them.",
		func(s *replica.Status) bool { return s.LacksHistory }),
	newReplicaCount("weir_logs_with_one_history_copy", "Replicated logs that the node leads and whose whole history is on at most one reachable replica.",
		func(s *replica.Status) bool { return len(s.Followers) > 0 && s.CountHistoryCopies() <= 1 }),
	{
		prometheus.NewDesc("weir_follower_lag_max_bytes",
			"Highest lag of any follower of the logs that the node leads.", nil, nil),
		false,
		func(status *replica.Status) (highest uint64) {
			for _, follower := range status.Followers {
				highest = max(highest, follower.LagBytes)
			}
			return highest
		},
	},
	{
		prometheus.NewDesc("weir_cursor_lag_max_records", "Highest lag of any cursor of the logs that the node hosts.",
			nil, nil),
		false,
		func(status *replica.Status) (highest uint64) {
			for _, offset := range status.Cursors {
				highest = max(highest, status.Gaps.CountRecords(offset, status.NextOffset))
			}
			return highest
		},
	},
}

// replicaCollector computes all replicaGauges from one pass over the replicas.
type replicaCollector struct{ set *Set }

func (c replicaCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, gauge := range replicaGauges {
		descriptions <- gauge.description
	}
}

func (c replicaCollector) Collect(samples chan<- prometheus.Metric) {
	var totals gaugeValues
	for _, s := range c.set.shards {
		// A stopped shard has no running replica.
		_ = s.call(func() {
			for _, hosted := range s.replicas {
				hosted.addGaugeValues(&totals)
			}
		})
	}
	for i, gauge := range replicaGauges {
		samples <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, float64(totals[i]))
	}
}

// addGaugeValues builds a status only if the replica has had an input, so that idle logs keep a scrape cheap.
func (h *HostedReplica) addGaugeValues(totals *gaugeValues) {
	if !h.hasCurrentGauges {
		status := h.getStatus()
		for i := range replicaGauges {
			h.gaugeValues[i] = replicaGauges[i].measure(&status)
		}
		// A dirty replica may still change in this iteration, without another call of touch that resets the flag.
		h.hasCurrentGauges = !h.isDirty
	}
	for i, value := range h.gaugeValues {
		if replicaGauges[i].isSum {
			totals[i] += value
		} else {
			totals[i] = max(totals[i], value)
		}
	}
}

// NewCollector returns the gauges of the replicas of set.
func NewCollector(set *Set) prometheus.Collector { return replicaCollector{set} }
