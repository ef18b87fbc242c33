package main

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

const latencyObjective = 50 * time.Millisecond

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1e3 }

func (s stepResult) getCPUMicroseconds() float64 {
	return s.usage.serverCPUSeconds * 1e6 / float64(max(1, s.offeredCount-s.missedCount))
}

func (s stepResult) String() string {
	return fmt.Sprintf("rate=%d goodput=%.0f missed=%d p50/p99/p99.9/max=%.1f/%.1f/%.1f/%.0fms cpu=%.0fus rss=%dMiB steal=%.1f%%",
		s.rate, s.goodput, s.missedCount, toMilliseconds(s.p50), toMilliseconds(s.p99), toMilliseconds(s.p999),
		toMilliseconds(s.max), s.getCPUMicroseconds(), s.usage.peakRSSBytes>>20, s.usage.stealPercent)
}

// trialSummary has the steps that the table reports. A step that does not exist has rate 0.
type trialSummary struct {
	trial                        *trialResult
	atLatencyRate, highest, peak stepResult
	stealPercent                 float64
}

func (r *trialResult) summarize(latencyRate int) trialSummary {
	summary := trialSummary{trial: r}
	for _, s := range r.steps {
		if s.rate == latencyRate {
			summary.atLatencyRate = s
		}
		if s.missedCount == 0 && s.p99 <= latencyObjective {
			summary.highest = s
		}
		if s.goodput > summary.peak.goodput {
			summary.peak = s
		}
		summary.stealPercent = max(summary.stealPercent, s.usage.stealPercent)
	}
	return summary
}

type tableRow struct {
	label        string
	decimalCount int
	getValue     func(trialSummary) float64
}

func listTableRows(latencyRate int) []tableRow {
	atRate := fmt.Sprintf(" at %d/s", latencyRate)
	return []tableRow{
		{"p50 ms" + atRate, 1, func(s trialSummary) float64 { return toMilliseconds(s.atLatencyRate.p50) }},
		{"p99 ms" + atRate, 1, func(s trialSummary) float64 { return toMilliseconds(s.atLatencyRate.p99) }},
		{"p99.9 ms" + atRate, 1, func(s trialSummary) float64 { return toMilliseconds(s.atLatencyRate.p999) }},
		{"missed" + atRate, 0, func(s trialSummary) float64 { return float64(s.atLatencyRate.missedCount) }},
		{"CPU us/append" + atRate, 0, func(s trialSummary) float64 { return s.atLatencyRate.getCPUMicroseconds() }},
		{"RSS MiB" + atRate, 0, func(s trialSummary) float64 { return float64(s.atLatencyRate.usage.peakRSSBytes >> 20) }},
		{"highest rate, p99 <= 50 ms, no miss", 0, func(s trialSummary) float64 { return float64(s.highest.rate) }},
		{"peak goodput", 0, func(s trialSummary) float64 { return s.peak.goodput }},
		{"CPU us/append at peak", 0, func(s trialSummary) float64 { return s.peak.getCPUMicroseconds() }},
		{"RSS MiB at peak", 0, func(s trialSummary) float64 { return float64(s.peak.usage.peakRSSBytes >> 20) }},
		{"CPU steal %", 1, func(s trialSummary) float64 { return s.stealPercent }},
		{"setup s", 1, func(s trialSummary) float64 { return s.trial.setupDuration.Seconds() }},
		{"verified records", 0, func(s trialSummary) float64 { return float64(s.trial.verifiedCount) }},
	}
}

// printTables prints one table per log count. A cell is the range over the trials that passed verification.
func printTables(output io.Writer, options *settings, trials []trialResult) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, logCount := range options.logCounts {
		fmt.Fprintf(table, "\n%d logs\t%s\n", logCount, strings.Join(options.systems, "\t"))
		for _, row := range listTableRows(options.latencyRate) {
			cells := []string{row.label}
			for _, system := range options.systems {
				var values []float64
				for _, trial := range trials {
					if trial.system == system && trial.logCount == logCount && trial.err == nil {
						values = append(values, row.getValue(trial.summarize(options.latencyRate)))
					}
				}
				cells = append(cells, formatRange(values, row.decimalCount))
			}
			fmt.Fprintln(table, strings.Join(cells, "\t"))
		}
	}
	return table.Flush()
}

func formatRange(values []float64, decimalCount int) string {
	if len(values) == 0 {
		return "failed"
	}
	lowest := strconv.FormatFloat(slices.Min(values), 'f', decimalCount, 64)
	if highest := strconv.FormatFloat(slices.Max(values), 'f', decimalCount, 64); highest != lowest {
		return lowest + " to " + highest
	}
	return lowest
}
