package main

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/pflag"
)

const (
	maxRate     = 10_000_000
	maxLogCount = 5000
)

// The phases, in the order in which they run.
const (
	phaseLimits  = "limits"
	phaseSerial  = "serial"
	phaseLatency = "latency"
	phaseHighest = "highest"
	phasePeak    = "peak"
	phaseFaults  = "faults"
	// phaseSustained follows the trials of a round, because it leaves a virtual disk slow.
	phaseSustained = "sustained"
)

var allPhases = []string{phaseLimits, phaseSerial, phaseLatency, phaseHighest, phasePeak, phaseFaults, phaseSustained}

type settings struct {
	systems, phases                               []string
	logCounts, fixedRates, rooflineRates          []int
	latencyRate, roundCount, recordBytes          int
	retentionBytes                                uint64
	zipfExponent                                  float64
	stepDuration, duration, sustainedDuration     time.Duration
	settleDuration, phaseTimeout, ceilingDuration time.Duration
	dataDirectory, resultsPath                    string
	keepsData                                     bool
}

func (s *settings) hasPhase(phase string) bool { return slices.Contains(s.phases, phase) }

// hasTrials is false if only the machine is measured.
func (s *settings) hasTrials() bool {
	return len(s.fixedRates)+len(s.rooflineRates) > 0 ||
		slices.ContainsFunc(s.phases, func(phase string) bool { return phase != phaseLimits && phase != phaseSustained })
}

func parseSettings(arguments []string) (*settings, error) {
	s := &settings{}
	flags := pflag.NewFlagSet("peers", pflag.ContinueOnError)
	flags.StringSliceVar(&s.systems, "systems", systemNames, "systems to run, each as NAME[:OPTION=VALUE]...; the options are:\n"+
		new(system).newFlagSet().FlagUsages())
	flags.StringSliceVar(&s.phases, "phases", allPhases, "phases to run")
	flags.IntSliceVar(&s.logCounts, "logs", []int{1, 48, 2000}, "log counts, one table each")
	flags.IntVar(&s.latencyRate, "latency-rate", 40_000, "appends per second in the latency phase")
	flags.IntSliceVar(&s.fixedRates, "rates", nil,
		"rates to offer for --step each before the highest phase; they print only their progress line")
	flags.IntSliceVar(&s.rooflineRates, "roofline-rates", nil,
		"rates at which to count the costs per append; needs perf and the limits phase")
	flags.IntVar(&s.roundCount, "rounds", 3,
		"number of trials of each system and log count; 0 only prints the tables of --results")
	flags.IntVar(&s.recordBytes, "record-bytes", 1024, "size of each record")
	flags.Uint64Var(&s.retentionBytes, "retention-bytes", 4<<30,
		"weir's size retention, divided evenly among the logs; 0 keeps every record")
	flags.Float64Var(&s.zipfExponent, "zipf", 0.8, "exponent of the load's distribution over the logs; 0 is uniform")
	flags.DurationVar(&s.stepDuration, "step", 3*time.Second,
		"duration of the serial phase, and of each rate in a search")
	flags.DurationVar(&s.duration, "duration", 10*time.Second,
		"duration of the latency phase, and of each roofline step")
	flags.DurationVar(&s.ceilingDuration, "ceiling-duration", 10*time.Second,
		"duration of the writes that give each short disk ceiling")
	flags.DurationVar(&s.sustainedDuration, "sustained-duration", time.Minute,
		"duration of the writes that give the sustained disk ceiling")
	flags.DurationVar(&s.settleDuration, "settle", 2*time.Second,
		"idle time after the creation of the logs, and before each fault")
	flags.DurationVar(&s.phaseTimeout, "timeout", 3*time.Minute, "limit on a trial's setup, and on its verification")
	flags.StringVar(&s.dataDirectory, "data-dir", os.TempDir(), "existing directory on the disk to measure")
	flags.StringVar(&s.resultsPath, "results", "",
		"JSON Lines `file` to append to; the tables include its earlier results")
	flags.BoolVar(&s.keepsData, "keep-data", false, "keep the nodes' data and diagnostic logs")
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	for _, specification := range s.systems {
		if _, err := parseSystem(specification, 1); err != nil {
			return nil, fmt.Errorf("--systems %q: %w", specification, err)
		}
	}
	rates := slices.Concat([]int{s.latencyRate}, s.fixedRates, s.rooflineRates)
	switch {
	case flags.NArg() > 0:
		return nil, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	case slices.ContainsFunc(s.phases, func(phase string) bool { return !slices.Contains(allPhases, phase) }):
		return nil, fmt.Errorf("--phases %v are not among %v", s.phases, allPhases)
	case slices.Min(rates) < 1 || slices.Max(rates) > maxRate:
		return nil, fmt.Errorf("rates %v are not between 1 and %d", rates, maxRate)
	case slices.ContainsFunc(s.logCounts, func(count int) bool { return count < 1 || count > maxLogCount }):
		return nil, fmt.Errorf("--logs %v are not between 1 and %d", s.logCounts, maxLogCount)
	case s.recordBytes < 2*appendIDBytes || s.recordBytes > maxBatchBytes:
		return nil, fmt.Errorf("--record-bytes %d is not between %d and %d",
			s.recordBytes, 2*appendIDBytes, maxBatchBytes)
	case s.roundCount < 0 || s.stepDuration <= 0 || s.duration <= 0 || !(s.zipfExponent >= 0):
		return nil, fmt.Errorf("--step %v and --duration %v must be positive, and --rounds %d and --zipf %v at least 0",
			s.stepDuration, s.duration, s.roundCount, s.zipfExponent)
	}
	return s, nil
}
