package fault

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// The metrics that scenarios read. The last three come from /proc, and are 0 on a system without it.
const (
	MetricElections          = "weir_elections_total"
	MetricTransfers          = "weir_leader_transfers_total"
	MetricPauses             = "weir_replica_pauses_total"
	MetricSnapshotsInstalled = "weir_snapshots_installed_total"
	MetricSnapshotBytes      = "weir_snapshot_received_bytes_total"

	metricPeakBacklogBytes   = "weir_replica_backlog_peak_bytes"
	metricPeakBacklogEntries = "weir_replica_backlog_peak_entries"
	metricNodeBacklogBytes   = "weir_backlog_bytes"
	metricFollowerLagBytes   = "weir_follower_lag_max_bytes"
	metricRecovering         = "weir_replicas_recovering"
	metricWALBytes           = "weir_wal_size_bytes"
	metricCacheBytes         = "weir_entry_cache_bytes"

	metricResidentBytes     = "resident_bytes"
	metricPeakResidentBytes = "resident_peak_bytes"
	metricCPUSeconds        = "cpu_seconds"
)

// walBudgetBytes is the documented bound: 1.5 times the node's backlog limit of 2 GiB, plus three segments.
const walBudgetBytes = 3*GiB + 3*32*MiB

// sample is the metrics of one process at one time.
type sample struct {
	time   time.Duration
	node   string
	pid    int
	values map[string]float64
}

// monitor samples each node once per second, in one goroutine per node.
type monitor struct {
	run        *Run
	startTimes procfs.CPUStat
	// startCPUSeconds is the CPU time of this process when the run began.
	startCPUSeconds float64
	// isPaused suspends the periodic samples, which cost an idle node more CPU than anything else.
	isPaused atomic.Bool

	mutex   sync.Mutex
	samples []sample
}

func startMonitor(r *Run) *monitor {
	m := &monitor{run: r, startTimes: readMachineTimes(), startCPUSeconds: readCPUSeconds(os.Getpid())}
	for _, node := range r.Cluster.Nodes {
		m.addNode(node)
	}
	return m
}

func (m *monitor) addNode(node *Node) {
	go func() {
		for ticks := time.Tick(time.Second); ; {
			select {
			case <-ticks:
				if !m.isPaused.Load() {
					m.sampleNode(node)
				}
			case <-m.run.ctx.Done():
				return
			}
		}
	}()
}

// sampleNode records nothing if node does not answer.
func (m *monitor) sampleNode(node *Node) {
	ctx, cancel := context.WithTimeout(m.run.ctx, 5*time.Second)
	defer cancel()
	current := sample{time: m.run.Now(), node: node.Name, pid: node.PID(), values: map[string]float64{}}
	body, err := node.FetchHTTP(ctx, "/metrics")
	if err != nil || node.PID() != current.pid {
		return
	}
	for line := range strings.Lines(string(body)) {
		if name, text, _ := strings.Cut(line, " "); strings.HasPrefix(name, "weir_") && !strings.Contains(name, "{") {
			current.values[name], _ = strconv.ParseFloat(strings.TrimSpace(text), 64)
		}
	}
	if process, err := procfs.NewProc(current.pid); err == nil {
		status, _ := process.NewStatus()
		current.values[metricResidentBytes], current.values[metricPeakResidentBytes] = float64(status.VmRSS), float64(status.VmHWM)
	}
	current.values[metricCPUSeconds] = readCPUSeconds(current.pid)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples = append(m.samples, current)
}

func readCPUSeconds(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat()
	return stat.CPUTime()
}

func readMachineTimes() procfs.CPUStat {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	stat, _ := proc.Stat()
	return stat.CPUTotal
}

// foldPeaks returns the highest value and the sum of the peaks of metric in each process of nodes.
func (m *monitor) foldPeaks(metric string, nodes []*Node) (highest, sum float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, node := range nodes {
		peaks := map[int]float64{}
		for _, sample := range m.samples {
			if sample.node == node.Name {
				peaks[sample.pid] = max(peaks[sample.pid], sample.values[metric])
			}
		}
		for _, peak := range peaks {
			highest = max(highest, peak)
			sum += peak
		}
	}
	return highest, sum
}

// FetchCounter returns the current sum of a counter over nodes, across their restarts. No nodes means all.
func (r *Run) FetchCounter(metric string, nodes ...*Node) int64 {
	if len(nodes) == 0 {
		nodes = r.Cluster.Nodes
	}
	for _, node := range nodes {
		r.monitor.sampleNode(node)
	}
	_, sum := r.monitor.foldPeaks(metric, nodes)
	return int64(sum)
}

// TrackCounter returns a function that fetches the growth of a counter since this call.
func (r *Run) TrackCounter(metric string, nodes ...*Node) func() int64 {
	initial := r.FetchCounter(metric, nodes...)
	return func() int64 { return r.FetchCounter(metric, nodes...) - initial }
}

// fetchGauge returns the current value of a gauge on node.
func (r *Run) fetchGauge(metric string, node *Node) int64 {
	r.monitor.sampleNode(node)
	r.monitor.mutex.Lock()
	defer r.monitor.mutex.Unlock()
	for _, sample := range slices.Backward(r.monitor.samples) {
		if sample.node == node.Name {
			return int64(sample.values[metric])
		}
	}
	return 0
}

func (r *Run) getPeak(metric string, nodes ...*Node) int64 {
	if len(nodes) == 0 {
		nodes = r.Cluster.Nodes
	}
	highest, _ := r.monitor.foldPeaks(metric, nodes)
	return int64(highest)
}

func formatMiB(byteCount int64) string { return fmt.Sprintf("%.1f MiB", float64(byteCount)/MiB) }

// checkLimits checks P4 and the budgets of I3 over the whole run.
func (r *Run) checkLimits() {
	r.Note("totals", "elections %d, transfers %d, pauses %d, snapshots %d (%s)", r.FetchCounter(MetricElections), r.FetchCounter(MetricTransfers),
		r.FetchCounter(MetricPauses), r.FetchCounter(MetricSnapshotsInstalled), formatMiB(r.FetchCounter(MetricSnapshotBytes)))
	limits := r.settings
	backlogBytes := r.getPeak(metricPeakBacklogBytes)
	backlogEntries := r.getPeak(metricPeakBacklogEntries)
	r.Require(backlogBytes <= limits.BacklogLimitBytes && backlogEntries <= limits.BacklogLimitEntries,
		fmt.Sprintf("backlog <= %s, %d entries (P4)",
			formatMiB(limits.BacklogLimitBytes), limits.BacklogLimitEntries), "%s, %d entries", formatMiB(backlogBytes), backlogEntries)
	residentBytes := r.getPeak(metricPeakResidentBytes)
	walBytes := r.getPeak(metricWALBytes)
	r.Require(residentBytes <= limits.MemoryLimitBytes, "resident memory <= "+formatMiB(limits.MemoryLimitBytes)+" (I3)", "%s; entry cache %s",
		formatMiB(residentBytes), formatMiB(r.getPeak(metricCacheBytes)))
	r.Require(walBytes <= walBudgetBytes, "WAL <= "+formatMiB(walBudgetBytes)+" (I3)", "%s; node backlog %s",
		formatMiB(walBytes), formatMiB(r.getPeak(metricNodeBacklogBytes)))
	first := r.monitor.startTimes
	last := readMachineTimes()
	sumTimes := func(t procfs.CPUStat) float64 {
		return t.User + t.Nice + t.System + t.Idle + t.Iowait + t.IRQ + t.SoftIRQ + t.Steal
	}
	r.Note("CPU", "steal %.2f%%; mean cores: nodes together %.2f, generator %.2f", 100*(last.Steal-first.Steal)/(sumTimes(last)-sumTimes(first)),
		float64(r.FetchCounter(metricCPUSeconds))/r.Now().Seconds(), (readCPUSeconds(os.Getpid())-r.monitor.startCPUSeconds)/r.Now().Seconds())
}

// writeTimeline writes each sample beside the statistics of the appends that were due in the same second.
func (r *Run) writeTimeline() {
	seconds := make([]*Statistics, r.Now()/time.Second+1)
	for index := range seconds {
		seconds[index] = newStatistics()
	}
	for _, load := range r.loads {
		for operation := range load.writer.Appends() {
			seconds[operation.DueTime/time.Second].addOperation(operation)
		}
	}
	columns := []string{
		metricNodeBacklogBytes, metricFollowerLagBytes, metricResidentBytes, metricWALBytes, metricCacheBytes,
		metricRecovering, MetricSnapshotBytes, MetricElections, MetricTransfers, "weir_leaders", MetricPauses, "weir_admission_limit_bytes",
	}
	text := []byte("second,node,offered,missed,p50_ms,p99_ms," + strings.Join(columns, ",") + "\n")
	r.monitor.mutex.Lock()
	defer r.monitor.mutex.Unlock()
	for _, sample := range r.monitor.samples {
		second := min(int(sample.time/time.Second), len(seconds)-1)
		statistics := seconds[second]
		text = fmt.Appendf(text, "%d,%s,%d,%d,%.2f,%.2f", second, sample.node, statistics.Offered, statistics.CountMissed(),
			convertToMilliseconds(statistics.GetPercentile(50)), convertToMilliseconds(statistics.GetPercentile(99)))
		for _, column := range columns {
			text = fmt.Appendf(text, ",%.0f", sample.values[column])
		}
		text = append(text, '\n')
	}
	r.CheckError(os.WriteFile(r.TimelinePath, text, 0o644), "write the timeline")
}
