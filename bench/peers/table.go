package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/saltmarsh/weir/bench/internal/hardware"
)

// tableRow is one figure of a trial. getValue returns NaN if the trial has not measured it.
type tableRow struct {
	label        string
	decimalCount int
	getValue     func(*trialResult) float64
}

// stepFigure is one figure of a step.
type stepFigure struct {
	label        string
	decimalCount int
	getValue     func(*stepResult, *trialResult) float64
}

var (
	rateFigure    = stepFigure{"appends/s", 0, func(s *stepResult, _ *trialResult) float64 { return float64(s.Rate) }}
	secondsFigure = stepFigure{
		"seconds", 0, func(s *stepResult, _ *trialResult) float64 { return s.Duration.Seconds() },
	}
	goodputFigure = stepFigure{"goodput/s", 0, func(s *stepResult, _ *trialResult) float64 { return s.Goodput }}
	p50Figure     = stepFigure{
		"p50 ms", 2, func(s *stepResult, _ *trialResult) float64 { return toMilliseconds(s.P50) },
	}
	p99Figure = stepFigure{
		"p99 ms", 1, func(s *stepResult, _ *trialResult) float64 { return toMilliseconds(s.P99) },
	}
	p999Figure = stepFigure{
		"p99.9 ms", 1, func(s *stepResult, _ *trialResult) float64 { return toMilliseconds(s.P999) },
	}
	waitFigure = stepFigure{
		"longest wait ms", 0, func(s *stepResult, _ *trialResult) float64 { return toMilliseconds(s.LongestWait) },
	}
	missedFigure = stepFigure{
		"missed", 0, func(s *stepResult, _ *trialResult) float64 { return float64(s.MissedCount) },
	}
	cpuFigure = stepFigure{
		"CPU µs/append", 0, func(s *stepResult, _ *trialResult) float64 { return s.getCPUMicroseconds() },
	}
	rssFigure = stepFigure{
		"RSS MiB", 0, func(s *stepResult, _ *trialResult) float64 { return float64(s.Usage.PeakRSSBytes >> 20) },
	}
	ceilingFigure = stepFigure{"% of short disk ceiling", 0, func(s *stepResult, r *trialResult) float64 {
		if r.limits == nil {
			return math.NaN()
		}
		return 100 * s.Goodput / r.limits.ComputeCeiling(r.limits.WrittenTwice)
	}}
	sustainedFigure = stepFigure{"% of sustained disk ceiling", 0, func(s *stepResult, r *trialResult) float64 {
		if r.sustained == nil {
			return math.NaN()
		}
		return 100 * s.Goodput / r.sustained.ComputeMean()
	}}
	floorFigure = stepFigure{"p50 / floor", 1, func(s *stepResult, r *trialResult) float64 {
		if r.limits == nil {
			return math.NaN()
		}
		return s.P50.Seconds() / r.limits.ComputeLatencyFloor().Seconds()
	}}
)

func listStepRows(prefix string, getStep func(*trialResult) *stepResult, figures ...stepFigure) (rows []tableRow) {
	for _, figure := range figures {
		rows = append(rows, tableRow{prefix + ": " + figure.label, figure.decimalCount, func(trial *trialResult) float64 {
			if step := getStep(trial); step != nil {
				return figure.getValue(step, trial)
			}
			return math.NaN()
		}})
	}
	return rows
}

func listTableRows() []tableRow {
	return slices.Concat(
		listStepRows("Highest", func(r *trialResult) *stepResult { return r.Highest }, rateFigure, secondsFigure, ceilingFigure, sustainedFigure, p99Figure, cpuFigure, rssFigure),
		listStepRows("Peak", func(r *trialResult) *stepResult { return r.Peak }, goodputFigure, ceilingFigure, cpuFigure, rssFigure),
		listStepRows("Latency", func(r *trialResult) *stepResult { return r.Latency }, rateFigure, p50Figure, p99Figure, p999Figure, missedFigure, cpuFigure, rssFigure),
		listStepRows("Serial", func(r *trialResult) *stepResult { return r.Serial }, p50Figure, floorFigure),
		listStepRows("Kill", func(r *trialResult) *stepResult { return r.Kill }, rateFigure, waitFigure, missedFigure),
		listStepRows("Freeze", func(r *trialResult) *stepResult { return r.Freeze }, waitFigure, missedFigure),
		[]tableRow{
			{"Highest CPU steal %", 0, (*trialResult).findHighestSteal},
			{"Setup seconds", 0, func(r *trialResult) float64 { return r.SetupDuration.Seconds() }},
			{
				"Million records read back", 1,
				func(r *trialResult) float64 { return float64(r.Verification.ReadCount) / 1e6 },
			},
			{
				"Million removed by retention", 1,
				func(r *trialResult) float64 { return float64(r.Verification.RemovedCount) / 1e6 },
			},
		},
	)
}

func (r *trialResult) findHighestSteal() (stealPercent float64) {
	for _, step := range []*stepResult{r.Latency, r.Highest, r.Peak, r.Freeze, r.Kill} {
		if step != nil {
			stealPercent = max(stealPercent, step.Usage.StealPercent)
		}
	}
	return stealPercent
}

// listDistinct returns the keys of trials in the order of their first occurrence.
func listDistinct[Key comparable](trials []*trialResult, getKey func(*trialResult) Key) (keys []Key) {
	for _, trial := range trials {
		if key := getKey(trial); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// printComparisonTables prints the limits and one Markdown table per log count. A cell lists the trials in
// order, without those that failed, which follow the table.
func printComparisonTables(output io.Writer, trials []*trialResult) {
	for _, limits := range listDistinct(trials, func(r *trialResult) *hardware.Limits { return r.limits }) {
		if limits != nil {
			fmt.Fprintf(output, "- Short disk ceiling %.0f appends/s (%.0f with recycled segments, %.0f if written once), latency floor %.3f ms\n",
				limits.ComputeCeiling(limits.WrittenTwice), limits.ComputeCeiling(limits.OverwrittenTwice),
				limits.ComputeCeiling(limits.WrittenOnce), toMilliseconds(limits.ComputeLatencyFloor()))
		}
	}
	for _, ceiling := range listDistinct(trials, func(r *trialResult) *hardware.SustainedCeiling { return r.sustained }) {
		if ceiling != nil {
			fmt.Fprintf(output, "- Sustained disk ceiling %v\n", ceiling)
		}
	}
	trials = slices.DeleteFunc(slices.Clone(trials), func(r *trialResult) bool {
		return r.Error == "" && cmp.Or(r.Serial, r.Latency, r.Highest, r.Peak, r.Kill) == nil
	})
	for _, logCount := range listDistinct(trials, func(r *trialResult) int { return r.LogCount }) {
		selected := slices.DeleteFunc(slices.Clone(trials), func(r *trialResult) bool { return r.LogCount != logCount })
		labels := listDistinct(selected, func(r *trialResult) string { return r.Label })
		printTableHeader(output, append([]string{fmt.Sprintf("%d logs", logCount)}, labels...))
		for _, row := range listTableRows() {
			var cells []string
			for _, label := range labels {
				cells = append(cells, row.formatCell(selected, label))
			}
			if strings.Join(cells, "") != "" {
				printTableRow(output, append([]string{row.label}, cells...))
			}
		}
		for _, trial := range selected {
			if trial.Error != "" {
				fmt.Fprintf(output, "\nA trial of %s failed: %s\n", trial.Label, trial.Error)
			} else if trial.IsLimitedByDiskSpace {
				fmt.Fprintf(output, "\nFree disk space ended a search of %s, so its rate is a lower bound.\n",
					trial.Label)
			}
		}
	}
}

func (r tableRow) formatCell(trials []*trialResult, label string) string {
	var values []string
	for _, trial := range trials {
		if value := r.getValue(trial); trial.Label == label && trial.Error == "" && !math.IsNaN(value) {
			values = append(values, strconv.FormatFloat(value, 'f', r.decimalCount, 64))
		}
	}
	return strings.Join(values, ", ")
}

func printTableHeader(output io.Writer, cells []string) {
	fmt.Fprintln(output)
	printTableRow(output, cells)
	fmt.Fprintf(output, "%s|\n", strings.Repeat("|---", len(cells)))
}

func printTableRow(output io.Writer, cells []string) {
	fmt.Fprintf(output, "| %s |\n", strings.Join(cells, " | "))
}
