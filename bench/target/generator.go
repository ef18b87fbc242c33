//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

// logsPerPublisher is the size of each publisher's sample of the active logs.
const logsPerPublisher = 100

func formatGeneratorName(index int) string { return fmt.Sprint("generator", index) }

// createToken returns the secret of a new token with the given rights for all logs.
func (s *scenario) createToken(ctx context.Context, name string, rights ...string) (string, error) {
	arguments := []string{"token", "create", name}
	for _, right := range rights {
		arguments = append(arguments, "--grant="+right)
	}
	output, err := s.runAdminCommand(ctx, arguments...)
	return strings.TrimSpace(string(output)), err
}

// runGenerator offers its part of the verified load, and then of the final one.
func (s *scenario) runGenerator(ctx context.Context, index int) error {
	if !timer.WaitUntil(ctx, s.getStartTime(0).Add(-generatorLead)) {
		return ctx.Err()
	}
	name := formatGeneratorName(index)
	token, err := s.createToken(ctx, name, "admin", "append", "read")
	if err != nil {
		return err
	}
	generatorCount := len(s.generatorHosts)
	rate := s.rate / generatorCount
	newCommand := func(ctx context.Context, startTime time.Time, arguments ...string) *exec.Cmd {
		words := restrictCores(s.generatorCores, index, s.binary, "bench", "--json", "--idempotency-keys", "--cold",
			"--start-at="+startTime.Format(time.RFC3339), fmt.Sprint("--logs=", s.activeLogCount),
			fmt.Sprint("--publisher-clients=", s.publisherCount/generatorCount), fmt.Sprint("--logs-per-publisher=", logsPerPublisher))
		command := exec.CommandContext(ctx, words[0], append(append(words[1:], arguments...), s.generatorFlags...)...)
		command.Env = append(os.Environ(), "WEIR_SERVERS="+strings.Join(s.listAddresses(), ","),
			"WEIR_CA_CERT="+s.getSecretPath("ca.crt"), "WEIR_TOKEN="+token)
		return command
	}
	var steps []string
	for p := range phaseCount {
		steps = append(steps, fmt.Sprintf("%d:%v", rate, s.getDuration(p)))
	}
	output, err := runProgram(newCommand(ctx, s.getStartTime(0), "--steps="+strings.Join(steps, ","), "--verify", "--histograms",
		fmt.Sprint("--restart-after=", s.getOffset(phasePublisherRestart)), fmt.Sprint("--tail-readers=", s.tailReaderCount),
		fmt.Sprint("--generator-count=", generatorCount), fmt.Sprint("--generator-index=", index)))
	if err := errors.Join(err, os.WriteFile(filepath.Join(s.outputDirectory, name+".json"), output, 0o644)); err != nil {
		return err
	}
	// The final load ends with the cluster, so that it does not append to the restored one.
	finalContext, cancel := context.WithDeadline(ctx, s.getDestructionTime().Add(time.Second))
	defer cancel()
	_, err = runProgram(newCommand(finalContext, s.getFinalLoadTime(), fmt.Sprint("--rate=", rate), fmt.Sprint("--duration=", 2*finalLoadDuration)))
	if finalContext.Err() != nil {
		return nil
	}
	return fmt.Errorf("the final load ended before the cluster's destruction: %w", err)
}
