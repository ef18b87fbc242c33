//go:build linux

// Command target runs the service's whole target as one scenario, on one machine or on many. Each machine runs it with the
// same flags but -host, and follows the same schedule by its own clock. See docs/cluster-tests.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const usage = `Usage: target prepare|run|report [flags]
  prepare  writes the certificates and the backup's key to -secrets-dir, which every machine needs
  run      runs the nodes and generators of -host, and the operator beside the first generator
  report   prints the result from the files that all machines have written to -output-dir
`

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context, arguments []string) error {
	s := &scenario{}
	flags := s.defineFlags()
	flags.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flags.PrintDefaults()
	}
	commands := map[string]func(context.Context) error{"prepare": s.writeSecrets, "run": s.runRoles, "report": s.printReport}
	if len(arguments) == 0 || commands[arguments[0]] == nil {
		flags.Usage()
		return flag.ErrHelp
	}
	if err := flags.Parse(arguments[1:]); err != nil {
		return err
	}
	if err := s.checkFlags(); err != nil {
		return err
	}
	return commands[arguments[0]](ctx)
}

// runRoles ends with the operator if that runs here, and otherwise at the end of the schedule.
func (s *scenario) runRoles(ctx context.Context) error {
	if s.startTime.IsZero() {
		if !s.isLocal() {
			return errors.New("-start-at is required on several machines")
		}
		s.startTime = time.Now()
	}
	s.startTime = s.startTime.Truncate(time.Second)
	if err := os.MkdirAll(s.outputDirectory, 0o755); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, s.getDestructionTime().Add(s.restoreTimeout))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for index, host := range s.nodeHosts {
		if host == s.host {
			group.Go(func() error { return s.runNode(ctx, index) })
		}
	}
	for index, host := range s.generatorHosts {
		if host == s.host {
			group.Go(func() error { return s.runGenerator(ctx, index) })
		}
	}
	if s.generatorHosts[0] == s.host {
		group.Go(func() error {
			defer cancel()
			return s.runOperator(ctx)
		})
	}
	return group.Wait()
}
