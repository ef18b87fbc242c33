//go:build linux

// Command logs measures a cluster of real processes with very many logs: creations, the status, idle CPU time, a restart,
// a repair and a burst of appends to idle logs. See bench/README.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

type settings struct {
	binary, dataDirectory, profileDirectory, phases, memoryLimit string
	nodeCount, logCount, creationRate, burstLogCount, basePort   int
	phaseDuration, repairAfter                                   time.Duration
}

func main() {
	var s settings
	flag.StringVar(&s.binary, "binary", "", "weir executable; by default it is built")
	flag.StringVar(&s.dataDirectory, "data-dir", os.TempDir(), "existing directory for the nodes' files")
	flag.StringVar(&s.profileDirectory, "profile-dir", "", "existing directory for CPU profiles")
	flag.StringVar(&s.phases, "phases", "idle,status,create,burst,restart,repair", "phases to run, in this order")
	flag.StringVar(&s.memoryLimit, "memory-limit", "4GiB", "setting of each node")
	flag.IntVar(&s.nodeCount, "nodes", 60, "number of nodes, at least 6")
	flag.IntVar(&s.logCount, "logs", 100_000, "number of logs")
	flag.IntVar(&s.creationRate, "creations", 50, "creations per second")
	flag.IntVar(&s.burstLogCount, "burst-logs", 80_000, "number of idle logs that get an append within 5 s")
	flag.IntVar(&s.basePort, "base-port", 0, "first port of the nodes; by default free ones are chosen")
	flag.DurationVar(&s.phaseDuration, "phase", 10*time.Second, "duration of a measurement")
	flag.DurationVar(&s.repairAfter, "repair-after", 30*time.Second, "setting of each node")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, s)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, s settings) error {
	directory, err := os.MkdirTemp(s.dataDirectory, "weir-logs-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if s.binary == "" {
		s.binary, err = devcluster.BuildBinary(ctx, directory)
		if err != nil {
			return err
		}
	}
	b := &benchmark{settings: s}
	b.cluster, err = devcluster.Start(ctx, devcluster.Options{
		Binary: s.binary, Directory: directory, NodeCount: s.nodeCount, BasePort: s.basePort, Zones: []string{"a", "b", "c"}, Secure: true,
		NodeArguments: []string{fmt.Sprint("--repair-after=", s.repairAfter), "--memory-limit=" + s.memoryLimit},
	})
	if err != nil {
		return err
	}
	defer b.cluster.Stop()
	// The last nodes are the ones that fail.
	b.client, err = client.New(b.cluster.Addresses()[:1], b.cluster.ClientOptions()...)
	if err != nil {
		return err
	}
	defer b.client.Close()
	if err := b.createAllLogs(ctx); err != nil {
		return err
	}
	phases := map[string]func(context.Context) error{
		"idle": b.measureIdleCPU, "status": b.measureStatus, "create": b.measureCreations, "burst": b.measureBurst,
		"restart": b.measureRestart, "repair": b.measureRepair,
	}
	for name := range strings.SplitSeq(s.phases, ",") {
		if phases[name] == nil {
			return fmt.Errorf("unknown phase %q", name)
		}
		if err := phases[name](ctx); err != nil {
			return fmt.Errorf("phase %s: %w", name, err)
		}
	}
	return nil
}
