package controller

import (
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
)

const (
	// The time constants of a log's two average loads.
	recentLoadTimeConstant   = 3 * time.Second
	longTermLoadTimeConstant = time.Minute
	// bytesPerAppend is the size that counts as one more append, so that a log with few, large appends has weight.
	bytesPerAppend = 4 << 10
)

// loadMeter averages the load of one log, in appends per second. Both averages begin at zero, so the ratios
// between logs are right from the first sample on.
type loadMeter struct {
	hasSample        bool
	sampledAt        time.Duration
	total            float64
	recent, longTerm float64
}

func (m *loadMeter) recordSample(now time.Duration, report *clusterv1.LeaderReport) {
	total := float64(report.CommitIndex) + float64(report.CommittedBytes)/bytesPerAppend
	// A new leader's commit index can trail its predecessor's.
	if m.hasSample && now > m.sampledAt && total >= m.total {
		elapsed := (now - m.sampledAt).Seconds()
		load := (total - m.total) / elapsed
		m.recent += (load - m.recent) * elapsed / (elapsed + recentLoadTimeConstant.Seconds())
		m.longTerm += (load - m.longTerm) * elapsed / (elapsed + longTermLoadTimeConstant.Seconds())
	}
	m.hasSample, m.sampledAt, m.total = true, now, total
}

// getSustained returns the load by which replicas are placed. It rises slowly and falls quickly, so a burst copies no data.
func (m *loadMeter) getSustained() float64 { return min(m.recent, m.longTerm) }
