package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// drainTimeout limits the wait for a system to work off the step before.
const drainTimeout = 15 * time.Second

const warmUpRate = 10_000

// trial measures one system with one log count.
type trial struct {
	load
	options  *settings
	system   *system
	progress io.Writer
	result   *trialResult
}

// runTrial returns the results of the phases that completed, also with an error.
func runTrial(
	ctx context.Context, options *settings, system *system, logCount int, progress io.Writer,
) (*trialResult, error) {
	t := &trial{
		load: load{
			workload: newWorkload(logCount, options.zipfExponent), logCount: logCount, recordBytes: options.recordBytes,
		},
		options: options, system: system, progress: progress, result: &trialResult{
			Label: system.label, LogCount: logCount,
		},
	}
	directory, err := os.MkdirTemp(options.dataDirectory, "peers-")
	if err == nil {
		directory, err = filepath.Abs(directory)
	}
	if err != nil {
		return t.result, err
	}
	// The sync keeps this trial's dirty pages and deletions out of the next trial's measurements.
	defer syscall.Sync()
	if !options.keepsData {
		defer os.RemoveAll(directory)
	}
	return t.result, t.measureSystem(ctx, directory)
}

func (t *trial) measureSystem(ctx context.Context, directory string) (err error) {
	setupTime := time.Now()
	setupContext, cancelSetup := context.WithTimeout(ctx, t.options.phaseTimeout)
	defer cancelSetup()
	t.cluster, err = t.system.startCluster(setupContext, clusterOptions{
		directory: directory, logCount: t.logCount, recordBytes: t.recordBytes, retentionBytes: t.options.retentionBytes,
		onAcknowledged: t.recordAcknowledgement,
	})
	if err != nil {
		return fmt.Errorf("start: %w", err)
	}
	defer t.cluster.stop()
	if err := t.warmUp(setupContext); err != nil {
		return err
	}
	t.result.SetupDuration = time.Since(setupTime)
	fmt.Fprintf(t.progress, "%s, %d logs: setup %.0fs\n", t.system.label, t.logCount, t.result.SetupDuration.Seconds())
	t.sampler = usageSampler{directory: directory, processIDs: t.cluster.listProcessIDs()}
	if t.system.warmUpDuration > 0 {
		if _, err := t.offerRate(ctx, "warm-up", warmUpRate, t.system.warmUpDuration, nil); err != nil {
			return err
		}
	}
	syscall.Sync()
	time.Sleep(t.options.settleDuration)
	if err := t.runPhases(ctx); err != nil {
		return err
	}
	verifyContext, cancelVerify := context.WithTimeout(ctx, t.options.phaseTimeout)
	defer cancelVerify()
	t.result.Verification, err = t.verifyLogs(verifyContext)
	if err != nil {
		return fmt.Errorf("verification: %w", err)
	}
	verification := t.result.Verification
	fmt.Fprintf(t.progress, " verified=%d removed=%d in %.0fs; total %.0fs\n",
		verification.ReadCount, verification.RemovedCount, verification.Duration.Seconds(), time.Since(setupTime).Seconds())
	return nil
}

func (t *trial) runPhases(ctx context.Context) error {
	// A backlog from a latency rate far above the system's highest would disturb the search for the highest.
	isLatencyLate := t.system.startRate < t.options.latencyRate/2
	for _, phase := range []struct {
		name       string
		isSelected bool
		linger     time.Duration
		run        func(context.Context) error
	}{
		{phaseSerial, t.options.hasPhase(phaseSerial), 0, t.measureSerialLatency},
		{phaseLatency, t.options.hasPhase(phaseLatency) && !isLatencyLate, 0, t.measureLatency},
		{"roofline", true, t.system.linger, t.measureRoofline},
		{"rates", true, t.system.linger, t.offerFixedRates},
		{phaseHighest, t.options.hasPhase(phaseHighest), t.system.linger, t.findHighestRate},
		{phaseLatency, t.options.hasPhase(phaseLatency) && isLatencyLate, 0, t.measureLatency},
		{phasePeak, t.options.hasPhase(phasePeak), t.system.peakLinger, t.findPeakGoodput},
		{phaseFaults, t.options.hasPhase(phaseFaults), t.system.linger, t.measureFaults},
	} {
		if !phase.isSelected {
			continue
		}
		if peer, isPeer := t.cluster.(peerCluster); isPeer {
			peer.setLinger(phase.linger)
		}
		if err := phase.run(ctx); err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
	}
	return nil
}

// offerRate is runStep with a progress line, after the step before has drained.
func (t *trial) offerRate(
	ctx context.Context, name string, rate int, duration time.Duration, shouldEnd func(*step) bool,
) (*stepResult, error) {
	t.waitUntilDrained(ctx, drainTimeout)
	result, err := t.runStep(ctx, rate, duration, shouldEnd)
	fmt.Fprintf(t.progress, " %s %v\n", name, result)
	return result, err
}

func (t *trial) measureSerialLatency(ctx context.Context) error {
	t.result.Serial = t.runSerialStep(ctx, t.options.stepDuration)
	fmt.Fprintf(t.progress, " serial count=%d p50=%.3fms p99=%.2fms\n",
		t.result.Serial.OfferedCount, toMilliseconds(t.result.Serial.P50), toMilliseconds(t.result.Serial.P99))
	return ctx.Err()
}

// measureLatency ends early if the system falls far behind, so that it can drain its queues.
func (t *trial) measureLatency(ctx context.Context) (err error) {
	t.result.Latency, err = t.offerRate(ctx, phaseLatency, t.options.latencyRate, t.options.duration, func(s *step) bool {
		return s.acknowledgedCount.Load() < int64(s.countDueBefore(appendTimeout/2))
	})
	return err
}

func (t *trial) offerFixedRates(ctx context.Context) error {
	for _, rate := range t.options.fixedRates {
		if _, err := t.offerRate(ctx, "rate", rate, t.options.stepDuration, nil); err != nil {
			return err
		}
	}
	return nil
}
