package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// copyFunctionPattern matches the functions that copy memory, in Go's runtime and in Linux on amd64 and arm64.
var copyFunctionPattern = regexp.MustCompile(`memmove|memcpy|rep_movs|copy_user|copy_(to|from)_(user|iter)|copy_page|copy_folio`)

// profile is what perf observes of the nodes.
type profile struct {
	SystemCallsPerSecond, ContextSwitchesPerSecond float64
	// CopyShare is the share of the CPU samples in the functions of copyFunctionPattern.
	CopyShare float64
}

// recordProfile observes the processes for duration, and writes a file of samples to directory.
func recordProfile(
	ctx context.Context, processIDs []int, duration time.Duration, directory string,
) (result profile, err error) {
	processList := strings.ReplaceAll(strings.Trim(fmt.Sprint(processIDs), "[]"), " ", ",")
	target := []string{"--pid", processList, "--", "sleep", fmt.Sprint(duration.Seconds())}
	samplesPath := filepath.Join(directory, "perf.data")
	var counts, report string
	var group errgroup.Group
	group.Go(func() (err error) {
		counts, err = runPerf(ctx, append([]string{
			"stat", "-x", ",", "-e", "raw_syscalls:sys_enter,context-switches",
		}, target...)...)
		return err
	})
	group.Go(func() (err error) {
		_, err = runPerf(ctx, append([]string{
			"record", "-e", "cpu-clock", "-F", "499", "--no-buildid", "-o", samplesPath,
		}, target...)...)
		if err == nil {
			report, err = runPerf(ctx, "report", "-i", samplesPath, "--stdio", "--quiet", "--sort", "symbol")
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return result, err
	}
	return profile{
		SystemCallsPerSecond: sumLeadingNumbers(counts,
			regexp.MustCompile(`,raw_syscalls:sys_enter`)) / duration.Seconds(),
		ContextSwitchesPerSecond: sumLeadingNumbers(counts,
			regexp.MustCompile(`,context-switches`)) / duration.Seconds(),
		CopyShare: sumLeadingNumbers(report, copyFunctionPattern) / 100,
	}, nil
}

func runPerf(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, "perf", arguments...)
	command.Env = append(command.Environ(), "LC_ALL=C")
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("perf %s: %w: %s", arguments[0], err, output)
	}
	return string(output), nil
}

// sumLeadingNumbers adds the count or percentage that begins each line of text that matches pattern.
func sumLeadingNumbers(text string, pattern *regexp.Regexp) (sum float64) {
	for line := range strings.Lines(text) {
		if end := strings.IndexAny(line, ",%"); end > 0 && pattern.MatchString(line) {
			number, _ := strconv.ParseFloat(strings.TrimSpace(line[:end]), 64)
			sum += number
		}
	}
	return sum
}
