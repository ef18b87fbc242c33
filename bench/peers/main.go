package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

const (
	maxRate     = 10_000_000
	maxLogCount = 5000
)

type settings struct {
	systems                                    []string
	logCounts, rates                           []int
	latencyRate, roundCount, recordBytes       int
	zipfExponent                               float64
	stepDuration, settleDuration, phaseTimeout time.Duration
	dataDirectory, weirBinary                  string
	keepsData                                  bool
}

func main() {
	runNodeIfRequested()
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, os.Args[1:], os.Stdout, os.Stderr)
	cancel()
	if err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func parseSettings(arguments []string) (*settings, error) {
	s := &settings{}
	flags := pflag.NewFlagSet("peers", pflag.ContinueOnError)
	flags.StringSliceVar(&s.systems, "systems", []string{"weir", "nats-fsync", "nats", "dragonboat"}, "systems to run; weir=PATH runs another weir executable")
	flags.IntSliceVar(&s.logCounts, "logs", []int{1, 48, 2000}, "log counts, one table each")
	flags.IntSliceVar(&s.rates, "rates", []int{
		1000, 2500, 5000, 10_000, 15_000, 20_000, 30_000, 60_000, 80_000, 120_000, 160_000, 200_000, 250_000, 300_000, 400_000, 500_000, 650_000,
	}, "appends per second to offer, until goodput is below 80% of the rate")
	flags.IntVar(&s.latencyRate, "latency-rate", 40_000, "rate at which the table reports latency; it is always offered")
	flags.IntVar(&s.roundCount, "rounds", 3, "number of trials of each system and log count")
	flags.IntVar(&s.recordBytes, "record-bytes", 1024, "size of each record")
	flags.Float64Var(&s.zipfExponent, "zipf", 0.8, "exponent of the load's distribution over the logs; 0 is uniform")
	flags.DurationVar(&s.stepDuration, "duration", 10*time.Second, "duration of each rate")
	flags.DurationVar(&s.settleDuration, "settle", 2*time.Second, "idle time between the creation of the logs and the first rate")
	flags.DurationVar(&s.phaseTimeout, "timeout", 3*time.Minute, "limit on a trial's setup, and on its verification")
	flags.StringVar(&s.dataDirectory, "data-dir", os.TempDir(), "existing directory on the disk to measure")
	flags.BoolVar(&s.keepsData, "keep-data", false, "keep the nodes' data and diagnostic logs")
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	s.rates = slices.Compact(slices.Sorted(slices.Values(append(s.rates, s.latencyRate))))
	for _, system := range s.systems {
		if s.findSystem(system) == nil {
			return nil, fmt.Errorf("--systems: %q is not weir, weir=PATH, nats-fsync, nats or dragonboat", system)
		}
	}
	switch {
	case flags.NArg() > 0:
		return nil, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	case s.rates[0] < 1 || slices.Max(s.rates) > maxRate:
		return nil, fmt.Errorf("rates %v are not between 1 and %d", s.rates, maxRate)
	case slices.ContainsFunc(s.logCounts, func(count int) bool { return count < 1 || count > maxLogCount }):
		return nil, fmt.Errorf("--logs %v are not between 1 and %d", s.logCounts, maxLogCount)
	case s.recordBytes < 2*appendIDBytes || s.recordBytes > maxFramePayloadBytes/2:
		return nil, fmt.Errorf("--record-bytes %d is not between %d and %d", s.recordBytes, 2*appendIDBytes, maxFramePayloadBytes/2)
	case s.roundCount < 1 || s.stepDuration <= 0 || !(s.zipfExponent >= 0):
		return nil, fmt.Errorf("--rounds %d and --duration %v must be positive, and --zipf %v at least 0", s.roundCount, s.stepDuration, s.zipfExponent)
	}
	return s, nil
}

// findSystem returns nil for an unknown name.
func (s *settings) findSystem(name string) startFunc {
	binary, isWeir := strings.CutPrefix(name, "weir=")
	if name == "weir" {
		binary, isWeir = s.weirBinary, true
	}
	switch {
	case isWeir:
		return func(ctx context.Context, options clusterOptions) (cluster, error) {
			return startWeir(ctx, options, binary)
		}
	case name == "nats" || name == "nats-fsync":
		return func(ctx context.Context, options clusterOptions) (cluster, error) {
			return startNATS(ctx, options, name == "nats-fsync")
		}
	case name == "dragonboat":
		return startDragonboat
	}
	return nil
}

// runCommand continues after a trial fails, and returns the errors of all trials.
func runCommand(ctx context.Context, arguments []string, output, progress io.Writer) error {
	options, err := parseSettings(arguments)
	if err != nil {
		return err
	}
	if slices.Contains(options.systems, "weir") {
		buildDirectory, err := os.MkdirTemp("", "peers-build-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(buildDirectory)
		if options.weirBinary, err = buildWeir(ctx, buildDirectory); err != nil {
			return err
		}
	}
	var trials []trialResult
	for round := range options.roundCount {
		for _, logCount := range options.logCounts {
			for _, system := range options.systems {
				if ctx.Err() != nil {
					break
				}
				trial := runTrial(ctx, options, system, logCount, progress)
				if trials = append(trials, trial); trial.err != nil {
					err = errors.Join(err, fmt.Errorf("round %d, %s, %d logs: %w", round+1, system, logCount, trial.err))
				}
			}
		}
	}
	return errors.Join(printTables(output, options, trials), err)
}
