//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/saltmarsh/weir/internal/app/loadgen"
)

// printReport fails if the run lost a record, gave a wrong answer or is incomplete. A missed deadline is only reported.
func (s *scenario) printReport(context.Context) error {
	parts := make([]*loadgen.Result, len(s.generatorHosts))
	for index := range parts {
		if err := s.readResult(formatGeneratorName(index), &parts[index]); err != nil {
			return fmt.Errorf("result of generator %d: %w", index, err)
		}
	}
	load, err := loadgen.MergeResults(parts...)
	if err != nil {
		return err
	}
	if len(load.Steps) != int(phaseCount) || load.Verify == nil {
		return errors.New("the generators' results are incomplete")
	}
	usages := make([][]nodeUsage, len(s.nodeHosts))
	var observed observations
	err = s.readResult("operator", &observed)
	for index := range usages {
		err = errors.Join(err, s.readResult(formatNodeName(index), &usages[index]))
	}
	err = errors.Join(err, s.printPhases(load, usages), load.CheckCorrectness())
	printMisses(load)
	fmt.Printf("read back: %+v; generators' lag up to %.0f ms; CPU steal %.1f%%\n", *load.Verify, load.MaxSendLagMs, load.CPUStealPercent)
	if load.Tail != nil {
		fmt.Printf("tailing readers: p50 %.1f ms, p99 %.1f ms, max %.0f ms\n", load.Tail.P50Ms, load.Tail.P99Ms, load.Tail.MaxMs)
	}
	fmt.Println("after the node's loss, every log has a spare:",
		s.findRecovery(observed.Statuses, func(sample statusSample) bool { return sample.NoSpareCount == 0 }))
	fmt.Println("after the node's loss, every log has full redundancy:",
		s.findRecovery(observed.Statuses, func(sample statusSample) bool { return sample.DegradedCount == 0 }))
	if observed.VerifyError != "" {
		err = errors.Join(err, errors.New(observed.VerifyError))
	}
	if observed.Restore == nil {
		return errors.Join(err, errors.New("the restore has failed; see the output of the first generator's machine"))
	}
	fmt.Printf("restore: appends resume after %.1f s; the last %.1f s are lost; %d sampled records are unchanged\n",
		observed.Restore.ResumeTime.Seconds(), observed.Restore.MaxLossAge.Seconds(), observed.Restore.CheckedCount)
	return errors.Join(err, observed.Restore.checkPromises())
}

func (s *scenario) printPhases(load *loadgen.Result, usages [][]nodeUsage) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "phase\tsecond\toffered\tmissed\tp50 ms\tp99 ms\tmax ms\tCPU µs/append\tpeak MiB\t")
	for p := range phaseCount {
		firstSecond := int(s.getOffset(p).Seconds())
		endSecond := int(s.getOffset(p + 1).Seconds())
		var total nodeUsage
		for _, samples := range usages {
			for _, sample := range samples[min(firstSecond, len(samples)):min(endSecond, len(samples))] {
				total.CPUSeconds += sample.CPUSeconds
				total.ResidentBytes = max(total.ResidentBytes, sample.ResidentBytes)
			}
		}
		result := load.Steps[p]
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.1f\t%.1f\t%.0f\t%.0f\t%d\t\n", phaseNames[p], firstSecond, result.Offered, result.CountMissed(),
			result.P50Ms, result.P99Ms, result.MaxMs, 1e6*total.CPUSeconds/float64(result.Acknowledged), total.ResidentBytes>>20)
	}
	return table.Flush()
}

func printMisses(load *loadgen.Result) {
	if load.CountMissed() == 0 {
		return
	}
	fmt.Print("misses by second:")
	for _, second := range load.Seconds {
		if second.CountMissed() > 0 {
			fmt.Printf(" %d:%d", second.Second, second.CountMissed())
		}
	}
	fmt.Printf("\nbusy %d, timed out %d, failed %d; first error: %.300s\n", load.Busy, load.TimedOut, load.Failed, load.FirstError)
}

// findRecovery describes when, between the node's loss and the zone's, isRecovered first became true after it was false.
func (s *scenario) findRecovery(samples []statusSample, isRecovered func(statusSample) bool) string {
	hasNoticedLoss := false
	for _, sample := range samples {
		elapsed := sample.Offset - s.getOffset(phaseTwoFaults)
		switch {
		case elapsed < time.Second || sample.Offset >= s.getOffset(phaseZoneLoss):
		case !isRecovered(sample):
			hasNoticedLoss = true
		case hasNoticedLoss:
			return fmt.Sprintf("after %.0f s", elapsed.Seconds())
		}
	}
	return "not observed before the zone's loss"
}
