package loadgen

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// Breakdown is the statistics of appends to all logs, and to each group of logs.
type Breakdown struct {
	Statistics
	Groups map[string]Statistics `json:"groups,omitempty"`
	// SendLag measures the time from when an append was due until the generator submitted it. A second has none.
	SendLag *Statistics `json:"send_lag,omitempty"`
}

// StepResult covers the appends that were due in one of Config.Steps. If Config.StopLatency ended the load before the
// step's end, Offered is below Rate times DurationSeconds.
type StepResult struct {
	Rate            int     `json:"rate"`
	DurationSeconds float64 `json:"duration_seconds"`
	Breakdown
}

// Interval covers the appends that were due in one second of a run.
type Interval struct {
	// Second counts from 0.
	Second int `json:"second"`
	Breakdown
}

// Result is the outcome of one run.
type Result struct {
	Breakdown
	// StartTime is when the first append was due. A merged result has that of its first part.
	StartTime             time.Time `json:"start_time"`
	AcknowledgedPerSecond float64   `json:"acknowledged_per_second"`
	DurationSeconds       float64   `json:"duration_seconds"`
	// FirstError is the error of the first append that was not acknowledged.
	FirstError string `json:"first_error,omitempty"`
	// MaxSendLagMs is the longest that the generator was behind its schedule. Latencies include it.
	MaxSendLagMs float64 `json:"max_send_lag_ms"`
	// ClientCPUSeconds is the CPU time of this process during the load.
	ClientCPUSeconds float64 `json:"client_cpu_seconds"`
	// CPUStealPercent is the share of the machine's CPU time that its hypervisor withheld during the load.
	CPUStealPercent float64 `json:"cpu_steal_percent"`
	// CPUBusyPercent is the share in which the machine was not idle, which includes that.
	CPUBusyPercent float64 `json:"cpu_busy_percent"`

	// SlowestLogs has some logs of each group, the slowest first.
	SlowestLogs []SlowLog `json:"slowest_logs,omitempty"`
	// Tail measures the time from when an append was due until a tailing reader had it.
	Tail *Statistics `json:"tail,omitempty"`
	// Reads measures the linearizable reads, of which StaleReads missed an acknowledged append.
	Reads      *Statistics   `json:"reads,omitempty"`
	StaleReads int64         `json:"stale_reads,omitempty"`
	Verify     *Verification `json:"verify,omitempty"`
	Steps      []StepResult  `json:"steps,omitempty"`
	Seconds    []Interval    `json:"seconds,omitempty"`
}

// Verification is the result of reading back a run's appends.
type Verification struct {
	// Checked counts the acknowledged appends, late ones included, that were looked for.
	Checked int64 `json:"checked"`
	// Lost counts the acknowledged appends that are not stored intact.
	Lost int64 `json:"lost"`
	// Duplicated counts the extra copies of any append.
	Duplicated int64 `json:"duplicated"`
	// Misplaced counts the records that are in the wrong log, at another offset than the acknowledged one,
	// out of submission order, altered, or stored although the append was refused.
	Misplaced int64 `json:"misplaced"`
	// Trimmed counts the acknowledged appends that retention removed before they could be checked.
	Trimmed int64 `json:"trimmed,omitempty"`
}

func (v *Verification) add(other Verification) {
	v.Checked += other.Checked
	v.Lost += other.Lost
	v.Duplicated += other.Duplicated
	v.Misplaced += other.Misplaced
	v.Trimmed += other.Trimmed
}

// CheckCorrectness returns an error if the run saw a wrong answer. A missed deadline is not one.
func (r *Result) CheckCorrectness() error {
	if v := r.Verify; v != nil && v.Lost+v.Duplicated+v.Misplaced > 0 {
		return fmt.Errorf("verification failed: lost=%d duplicated=%d misplaced=%d", v.Lost, v.Duplicated, v.Misplaced)
	}
	if r.StaleReads > 0 {
		return fmt.Errorf("verification failed: stale_reads=%d", r.StaleReads)
	}
	return nil
}

// MergeResults combines runs that were made at the same time, with Config.Histograms. Counts and rates
// add up, percentiles come from the merged histograms, and the CPU percentages are the highest.
func MergeResults(results ...*Result) (*Result, error) {
	merged := &Result{}
	var err error
	for _, result := range results {
		err = errors.Join(err,
			merged.merge(result.Breakdown),
			mergeOptional(&merged.Tail, result.Tail),
			mergeOptional(&merged.Reads, result.Reads))
		for second, interval := range result.Seconds {
			if second == len(merged.Seconds) {
				merged.Seconds = append(merged.Seconds, Interval{Second: second})
			}
			err = cmp.Or(err, merged.Seconds[second].merge(interval.Breakdown))
		}
		for index, step := range result.Steps {
			if index == len(merged.Steps) {
				merged.Steps = append(merged.Steps, StepResult{DurationSeconds: step.DurationSeconds})
			}
			merged.Steps[index].Rate += step.Rate
			err = cmp.Or(err, merged.Steps[index].merge(step.Breakdown))
		}
		if err != nil {
			return nil, err
		}
		merged.AcknowledgedPerSecond += result.AcknowledgedPerSecond
		merged.ClientCPUSeconds += result.ClientCPUSeconds
		merged.SlowestLogs = selectSlowestLogs(append(merged.SlowestLogs, result.SlowestLogs...))
		merged.StaleReads += result.StaleReads
		merged.DurationSeconds = max(merged.DurationSeconds, result.DurationSeconds)
		merged.MaxSendLagMs = max(merged.MaxSendLagMs, result.MaxSendLagMs)
		merged.CPUStealPercent = max(merged.CPUStealPercent, result.CPUStealPercent)
		merged.CPUBusyPercent = max(merged.CPUBusyPercent, result.CPUBusyPercent)
		merged.StartTime = cmp.Or(merged.StartTime, result.StartTime)
		merged.FirstError = cmp.Or(merged.FirstError, result.FirstError)
		if result.Verify != nil {
			merged.Verify = cmp.Or(merged.Verify, &Verification{})
			merged.Verify.add(*result.Verify)
		}
	}
	return merged, nil
}

func (b *Breakdown) merge(other Breakdown) (err error) {
	b.Statistics, err = MergeStatistics(b.Statistics, other.Statistics)
	if err != nil {
		return err
	}
	for name, group := range other.Groups {
		if b.Groups == nil {
			b.Groups = make(map[string]Statistics)
		}
		b.Groups[name], err = MergeStatistics(b.Groups[name], group)
		if err != nil {
			return err
		}
	}
	return mergeOptional(&b.SendLag, other.SendLag)
}

func mergeOptional(total **Statistics, part *Statistics) (err error) {
	if part != nil {
		*total = cmp.Or(*total, &Statistics{})
		**total, err = MergeStatistics(**total, *part)
	}
	return err
}
