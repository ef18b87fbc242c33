package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// saturationRatio is the share of the offered rate below which goodput ends a trial's sequence of rates.
const saturationRatio = 0.8

// trialResult is one system with one log count. It keeps the steps that completed before err.
type trialResult struct {
	system        string
	logCount      int
	setupDuration time.Duration
	steps         []stepResult
	verifiedCount int64
	err           error
}

func runTrial(ctx context.Context, options *settings, system string, logCount int, progress io.Writer) (result trialResult) {
	result = trialResult{system: system, logCount: logCount}
	directory, err := os.MkdirTemp(options.dataDirectory, "peers-")
	if result.err = err; err != nil {
		return result
	}
	// The sync keeps this trial's dirty pages and deletions out of the next trial's measurements.
	defer syscall.Sync()
	if !options.keepsData {
		defer os.RemoveAll(directory)
	}
	result.err = result.measureSystem(ctx, options, directory, progress)
	return result
}

func (r *trialResult) measureSystem(ctx context.Context, options *settings, directory string, progress io.Writer) (err error) {
	l := &load{
		workload: newWorkload(r.logCount, options.zipfExponent), logCount: r.logCount, recordBytes: options.recordBytes,
		steps: make([]atomic.Pointer[step], 1+len(options.rates)),
	}
	setupTime := time.Now()
	setupContext, cancelSetup := context.WithTimeout(ctx, options.phaseTimeout)
	defer cancelSetup()
	l.cluster, err = options.findSystem(r.system)(setupContext, clusterOptions{
		directory: directory, logCount: r.logCount, recordBytes: options.recordBytes, onAcknowledged: l.recordAcknowledgement,
	})
	if err != nil {
		return fmt.Errorf("start: %w", err)
	}
	defer l.cluster.stop()
	if err := l.warmUp(setupContext); err != nil {
		return err
	}
	r.setupDuration = time.Since(setupTime)
	time.Sleep(options.settleDuration)

	isSaturated := false
	for index, rate := range options.rates {
		if isSaturated && rate != options.latencyRate {
			continue
		}
		result, err := l.runStep(ctx, 1+index, rate, options.stepDuration)
		if err != nil {
			return fmt.Errorf("rate %d: %w", rate, err)
		}
		r.steps = append(r.steps, result)
		fmt.Fprintf(progress, "%s logs=%d %v\n", r.system, r.logCount, result)
		isSaturated = isSaturated || result.goodput < saturationRatio*float64(rate)
	}
	verifyContext, cancelVerify := context.WithTimeout(ctx, options.phaseTimeout)
	defer cancelVerify()
	if r.verifiedCount, err = l.verifyLogs(verifyContext); err != nil {
		return fmt.Errorf("verification: %w", err)
	}
	return nil
}
