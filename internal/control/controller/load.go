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
	// A burst begins when a log's load exceeds twice its recent load by minBurstLoad. Balancing uses the load from
	// before it for burstDuration, because moving the log's neighbours would take effect only after a short burst has
	// ended.
	minBurstLoad  = 20
	burstDuration = 30 * time.Second
	// maxBurstPercent is the share of the logs above which their rise is a change of the workload, and no burst.
	maxBurstPercent = 2
)

// loadMeter averages the load of one log, in appends per second. Both averages begin at zero, so the ratios
// between logs are right from the first sample on.
type loadMeter struct {
	hasSample                bool
	sampledAt                time.Duration
	total                    float64
	latest, recent, longTerm float64
	// isInBurst is true until burstEndTime. loadBeforeBurst is the value of recent when the burst began.
	isInBurst       bool
	burstEndTime    time.Duration
	loadBeforeBurst float64
}

func (m *loadMeter) recordSample(now time.Duration, report *clusterv1.LeaderReport) {
	total := float64(report.CommitIndex) + float64(report.CommittedBytes)/bytesPerAppend
	// A new leader's commit index can trail its predecessor's.
	if m.hasSample && now > m.sampledAt && total >= m.total {
		elapsed := (now - m.sampledAt).Seconds()
		load := (total - m.total) / elapsed
		// This lags by one sample, so that acceptCommonRise has decided which rises are bursts.
		m.longTerm += (m.getSteady() - m.longTerm) * elapsed / (elapsed + longTermLoadTimeConstant.Seconds())
		m.detectBurst(now, load)
		m.recent += (load - m.recent) * elapsed / (elapsed + recentLoadTimeConstant.Seconds())
	}
	m.hasSample = true
	m.sampledAt = now
	m.total = total
}

func (m *loadMeter) detectBurst(now time.Duration, load float64) {
	if !m.isInBurst && load > 2*max(m.recent, m.latest)+minBurstLoad {
		m.burstEndTime = now + burstDuration
		m.loadBeforeBurst = m.recent
	}
	m.latest = load
	m.isInBurst = now < m.burstEndTime
}

// acceptCommonRise ends all bursts if many logs have one.
func (r *round) acceptCommonRise() {
	burstCount := 0
	for _, log := range r.logs {
		if log.load.isInBurst {
			burstCount++
		}
	}
	if burstCount <= max(len(r.state.AllLogs())*maxBurstPercent/100, 1) {
		return
	}
	for _, log := range r.logs {
		log.load.isInBurst = false
		log.load.burstEndTime = 0
	}
}

// isIdle reports whether the meter can be replaced by a new one without a noticeable change of its results.
func (m *loadMeter) isIdle() bool { return !m.isInBurst && max(m.recent, m.longTerm) < idleLoad/100 }

// getSteady returns the recent load without a burst.
func (m *loadMeter) getSteady() float64 {
	if m.isInBurst {
		return m.loadBeforeBurst
	}
	return m.recent
}

// getSustained returns the load by which replicas are placed. It rises slowly and falls quickly, so a burst copies no
// data.
func (m *loadMeter) getSustained() float64 { return min(m.getSteady(), m.longTerm) }
