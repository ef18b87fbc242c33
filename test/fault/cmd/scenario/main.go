// Command scenario runs fault scenarios at full size and prints each target beside its measured figure.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/fault"
)

func main() {
	if err := runScenarios(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func printUsage() {
	fmt.Fprintln(os.Stderr, "Usage: go run ./test/fault/cmd/scenario [flags] SCENARIO...\n\nFlags:")
	flag.PrintDefaults()
	fmt.Fprintln(os.Stderr, "\nScenarios:")
	for _, scenario := range fault.ListScenarios() {
		fmt.Fprintf(os.Stderr, "  %-28s %s\n", scenario.Name, scenario.Description)
	}
}

func runScenarios() error {
	options := fault.Options{Logf: func(format string, arguments ...any) { fmt.Printf(format+"\n", arguments...) }}
	directories := flag.String("data-dir", os.TempDir(),
		"comma-separated parent directories of the nodes' data, assigned in rotation")
	nodeArguments := flag.String("node-flags", "", "space-separated further flags of every node")
	isSmall := flag.Bool("small", false, "run the size that the tests use")
	flag.StringVar(&options.Binary, "binary", "", "weir executable (default: build it from the current module)")
	flag.DurationVar(&options.Duration, "duration", 0,
		"duration of the main phase; for s2, the time in which the load would fill the log")
	timelinePath := flag.String("timeline", "", "CSV file for the metrics and latency of each second; {} stands for the scenario's name")
	flag.BoolVar(&options.KeepData, "keep", false, "keep the data and the nodes' diagnostic logs")
	flag.IntVar(&options.Rate, "rate", 0,
		"appends per second of the main job (default 40000); for overload, the first step")
	flag.IntVar(&options.DiskBytesPerSecond, "disk-rate", 0, "for s2, bytes per second of the receiver's disk (default 100000000)")
	flag.BoolVar(&options.HasIdempotencyKeys, "idempotency-keys", false, "give each append of the main job an idempotency key")
	flag.Uint64Var(&options.Seed, "seed", 0, "seed of the scenario \"random\"")
	servers := flag.String("servers", "",
		"comma-separated addresses of running nodes: record and check a history there, in place of a scenario")
	flag.Usage = printUsage
	flag.Parse()
	options.Directories, options.NodeArguments, options.IsFullSize = strings.Split(*directories,
		","), strings.Fields(*nodeArguments), !*isSmall

	var selected []fault.Scenario
	available := fault.ListScenarios()
	for _, name := range flag.Args() {
		index := slices.IndexFunc(available, func(scenario fault.Scenario) bool { return scenario.Name == name })
		if index < 0 {
			return fmt.Errorf("unknown scenario %q; -help lists them, and flags precede their names", name)
		}
		selected = append(selected, available[index])
	}
	if *servers != "" {
		selected = append(selected, fault.NewExternalScenario(strings.Split(*servers, ",")))
	}
	if len(selected) == 0 {
		printUsage()
		return fmt.Errorf("no scenario was named")
	}

	// The generator's own garbage collection would count as latency.
	debug.SetGCPercent(400)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if options.Binary == "" {
		directory, err := os.MkdirTemp("", "weir-binary-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		options.Binary, err = devcluster.BuildBinary(ctx, directory)
		if err != nil {
			return err
		}
	}
	var failedNames []string
	for _, scenario := range selected {
		fmt.Printf("== %s: %s\n", scenario.Name, scenario.Description)
		options.TimelinePath = strings.ReplaceAll(*timelinePath, "{}", scenario.Name)
		if len(fault.Execute(ctx, scenario, options)) > 0 {
			failedNames = append(failedNames, scenario.Name)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if len(failedNames) > 0 {
		return fmt.Errorf("scenarios with a broken promise or a missed target: %s", strings.Join(failedNames, ", "))
	}
	return nil
}
