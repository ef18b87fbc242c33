package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/saltmarsh/weir/bench/internal/hardware"
)

// stepResult describes one step. Its percentiles cover the appends that met their deadline.
type stepResult struct {
	Rate     int
	Duration time.Duration
	// MissedCount counts appends that were refused, failed, late or never sent.
	OfferedCount, MissedCount int
	// Goodput counts only acknowledgements that arrived in the last four fifths of the step, so that neither
	// a queue raises it nor the latency of the first appends lowers it.
	Goodput             float64
	P50, P99, P999, Max time.Duration
	// LongestWait is set for a step with a fault.
	LongestWait time.Duration
	Usage       resourceUsage
}

// divideByAppends returns total per append that met its deadline.
func (s *stepResult) divideByAppends(total float64) float64 {
	return total / float64(max(1, s.OfferedCount-s.MissedCount))
}

func (s *stepResult) getCPUMicroseconds() float64 { return s.divideByAppends(s.Usage.CPUSeconds * 1e6) }

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1e3 }

func (s *stepResult) String() string {
	text := fmt.Sprintf("%d/s %.0fs goodput=%.0f missed=%d %.2f/%.1f/%.1f/%.0fms cpu=%.0fus %dMiB steal=%.0f%%",
		s.Rate, s.Duration.Seconds(), s.Goodput, s.MissedCount, toMilliseconds(s.P50), toMilliseconds(s.P99), toMilliseconds(s.P999),
		toMilliseconds(s.Max), s.getCPUMicroseconds(), s.Usage.PeakRSSBytes>>20, s.Usage.StealPercent)
	if s.Usage.LateBacklogBytes > 0 {
		text += fmt.Sprintf(" backlog=%d,%dMiB", s.Usage.EarlyBacklogBytes>>20, s.Usage.LateBacklogBytes>>20)
	}
	if s.LongestWait > 0 {
		text += fmt.Sprintf(" wait=%.0fms", toMilliseconds(s.LongestWait))
	}
	return text
}

// trialResult is one system with one log count. A step is nil if its phase did not run. Highest has rate 0
// if no rate held.
type trialResult struct {
	Label                                        string
	LogCount                                     int
	SetupDuration                                time.Duration
	Serial, Latency, Highest, Peak, Freeze, Kill *stepResult
	Roofline                                     []rooflineResult
	Verification                                 verificationResult
	// IsLimitedByDiskSpace is set if a search ended because the next rate would have filled the disk.
	IsLimitedByDiskSpace bool
	Error                string

	// limits are the last that were measured before the trial, or else the first after it, or nil.
	limits *hardware.Limits
	// sustained is the first that was measured after the trial, or nil.
	sustained *hardware.SustainedCeiling
}

// resultLine is a line of the --results file. It has one of its fields.
type resultLine struct {
	Limits    *hardware.Limits           `json:",omitempty"`
	Sustained *hardware.SustainedCeiling `json:",omitempty"`
	Trial     *trialResult               `json:",omitempty"`
}

// resultSet holds the results of this invocation and of those that used the same path before.
type resultSet struct {
	// path is empty if the results are not saved.
	path   string
	limits *hardware.Limits
	trials []*trialResult
}

func loadResults(path string) (*resultSet, error) {
	results := &resultSet{path: path}
	if path == "" {
		return results, nil
	}
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var line resultLine
		if err := decoder.Decode(&line); errors.Is(err, io.EOF) {
			return results, nil
		} else if err != nil {
			return nil, fmt.Errorf("--results %s: %w", path, err)
		}
		results.applyLine(line)
	}
}

func (r *resultSet) applyLine(line resultLine) {
	r.limits = cmp.Or(line.Limits, r.limits)
	for _, trial := range r.trials {
		trial.limits = cmp.Or(trial.limits, line.Limits)
		trial.sustained = cmp.Or(trial.sustained, line.Sustained)
	}
	if line.Trial != nil {
		line.Trial.limits, r.trials = r.limits, append(r.trials, line.Trial)
	}
}

func (r *resultSet) addResult(line resultLine) error {
	r.applyLine(line)
	if r.path == "" {
		return nil
	}
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(line), file.Close())
}
