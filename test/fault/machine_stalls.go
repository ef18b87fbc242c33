package fault

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	// stallProbeInterval is the pause between two fsyncs of the probe.
	stallProbeInterval = 100 * time.Millisecond
	// minStallDuration is the shortest pause and fsync that count as a stall. An append needs up to three fsyncs in
	// sequence, and a failover three more, which still fit into Deadline below this value.
	minStallDuration = stallProbeInterval + 200*time.Millisecond
)

// stallDetector records when the test machine withheld its processors or its disk. It probes from the test process, so
// an injected fault, or a node that hangs, is no stall. The zero value has no stalls. It is safe for concurrent use.
type stallDetector struct {
	mutex sync.Mutex
	// probeStartTime is that of the probe in progress, or 0 before the first.
	probeStartTime time.Duration
	stalls         []Window
}

// beginProbe ends the previous probe.
func (d *stallDetector) beginProbe(now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stalls = d.listStalls(now)
	d.probeStartTime = now
}

// listStalls includes the probe in progress. It requires the mutex.
func (d *stallDetector) listStalls(now time.Duration) []Window {
	if d.probeStartTime == 0 || now-d.probeStartTime < minStallDuration {
		return d.stalls
	}
	return append(slices.Clip(d.stalls), Window{From: d.probeStartTime, To: now})
}

// hasStall reports whether a stall overlaps the period between from and to.
func (d *stallDetector) hasStall(now, from, to time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.ContainsFunc(d.listStalls(now), func(stall Window) bool { return stall.From <= to && from <= stall.To })
}

// startStallProbes probes the file system of directory until the run ends.
func (r *Run) startStallProbes(directory string) {
	file, err := os.Create(filepath.Join(directory, "stall-probe"))
	r.CheckError(err, "create the file of the stall probe")
	go func() {
		defer file.Close()
		for r.ctx.Err() == nil {
			r.stalls.beginProbe(r.Now())
			time.Sleep(stallProbeInterval)
			// A failed probe excuses no miss, so its error needs no report.
			_, _ = file.WriteAt([]byte{1}, 0)
			_ = file.Sync()
		}
	}()
}
