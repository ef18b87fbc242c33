package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/saltmarsh/weir/bench/internal/hardware"
	"github.com/saltmarsh/weir/internal/sys/goruntime"
)

const generatorLimitBytes = 16 << 30

func main() {
	runNodeIfRequested()
	// With small pages, TLB misses and page faults in the generator limit the fastest systems.
	goruntime.Configure(generatorLimitBytes)
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, os.Args[1:], os.Stdout, os.Stderr)
	cancel()
	if err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

// runCommand continues after a trial fails, and returns the errors of all trials.
func runCommand(ctx context.Context, arguments []string, output, progress io.Writer) error {
	options, err := parseSettings(arguments)
	if err != nil {
		return err
	}
	results, err := loadResults(options.resultsPath)
	if err != nil {
		return err
	}
	builder := &weirBuilder{}
	defer builder.removeBuild()
	for round := 0; round < options.roundCount && ctx.Err() == nil; round++ {
		if roundErr := runRound(ctx, options, builder, results, progress); roundErr != nil {
			err = errors.Join(err, fmt.Errorf("round %d: %w", round+1, roundErr))
		}
	}
	printComparisonTables(output, results.trials)
	printRooflineTables(output, results.trials)
	return err
}

func runRound(
	ctx context.Context, options *settings, builder *weirBuilder, results *resultSet, progress io.Writer,
) (trialErrors error) {
	if options.hasPhase(phaseLimits) {
		limits, err := hardware.MeasureLimits(hardware.Options{
			Directory: options.dataDirectory, ProbeDuration: options.ceilingDuration / 20, CeilingDuration: options.ceilingDuration,
			FileBytes: 16 * hardware.LargeWriteBytes, RecordBytes: options.recordBytes,
		}, progress)
		if err := cmp.Or(err, results.addResult(resultLine{Limits: limits})); err != nil {
			return err
		}
	}
	if options.hasTrials() {
		trialErrors = runTrials(ctx, options, builder, results, progress)
	}
	if !options.hasPhase(phaseSustained) || ctx.Err() != nil {
		return trialErrors
	}
	ceiling, err := hardware.MeasureSustainedCeiling(options.dataDirectory, options.sustainedDuration,
		options.retentionBytes, options.recordBytes)
	if err == nil {
		fmt.Fprintln(progress, "sustained ceiling:", ceiling)
		err = results.addResult(resultLine{Sustained: ceiling})
	}
	return errors.Join(trialErrors, err)
}

func runTrials(
	ctx context.Context, options *settings, builder *weirBuilder, results *resultSet, progress io.Writer,
) (trialErrors error) {
	for _, logCount := range options.logCounts {
		for _, specification := range options.systems {
			system, err := parseSystem(specification, logCount)
			if err == nil && system.name == "weir" && system.weirBinary == "" {
				system.weirBinary, err = builder.buildWeir(ctx)
			}
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return errors.Join(trialErrors, err)
			}
			result, err := runTrial(ctx, options, system, logCount, progress)
			if err != nil {
				result.Error = err.Error()
				trialErrors = errors.Join(trialErrors, fmt.Errorf("%s, %d logs: %w", system.label, logCount, err))
			}
			trialErrors = errors.Join(trialErrors, results.addResult(resultLine{Trial: result}))
		}
	}
	return trialErrors
}
