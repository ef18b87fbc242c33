// Command features times each client feature through the Go client, plain gRPC, HTTP and the command line, on a
// cluster of three local processes, and prints Markdown tables. With -workloads it measures appends under
// varied loads instead. See bench/README.md.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

type options struct {
	binary, parentDirectory                   string
	largeCount, largeValueBytes               int
	catchUpCount, lineCount, unappliedCount   int
	sampleCount, commandSampleCount, loadRate int
	isCatchUpOnly                             bool
	workloadNames                             string
	logCount, clientCount                     int
	duration                                  time.Duration
}

// benchmark is one run. Its ctx ends on an interrupt.
type benchmark struct {
	options
	ctx      context.Context
	cluster  *devcluster.Cluster
	client   *client.Client
	httpBody bytes.Buffer
}

func main() {
	var settings options
	flag.StringVar(&settings.binary, "binary", "", "weir executable; by default it is built from this module")
	flag.StringVar(&settings.parentDirectory, "data-dir", "",
		"directory in which the cluster's data is created and then deleted")
	flag.IntVar(&settings.largeCount, "records", 10_000_000, "number of records in the large log")
	flag.IntVar(&settings.largeValueBytes, "record-bytes", 100, "size of each value in the small and the large log")
	flag.IntVar(&settings.catchUpCount, "catch-up-records", 500_000,
		"number of 1 KiB records in the log of the catch-up read")
	flag.IntVar(&settings.lineCount, "lines", 1_000_000, "number of lines for 'weir append'")
	flag.IntVar(&settings.unappliedCount, "unapplied", 40_000,
		"number of 1 KiB appends that wait for apply during lookups")
	flag.IntVar(&settings.loadRate, "rate", 40_000,
		"1 KiB appends per second in the workloads, and during the lookups under load")
	flag.IntVar(&settings.sampleCount, "samples", 1000, "calls per cell; the command line gets a twentieth")
	flag.BoolVar(&settings.isCatchUpOnly, "catch-up-only", false, "print only the rates of catch-up reads")
	flag.StringVar(&settings.workloadNames, "workloads", "",
		"run these workloads instead of the features: "+allWorkloads+", or a list of "+formatWorkloadNames())
	flag.IntVar(&settings.logCount, "logs", 2000, "number of logs in each workload")
	flag.IntVar(&settings.clientCount, "clients", 5000, "number of separate clients in the workload 'connections'")
	flag.DurationVar(&settings.duration, "duration", 15*time.Second,
		"duration of each workload; the first third is a warm-up")
	flag.Parse()
	// A collection that scans the stacks of thousands of clients would show as the servers' latency.
	debug.SetGCPercent(400)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, settings)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "features:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, settings options) (err error) {
	b := &benchmark{options: settings, ctx: ctx}
	b.commandSampleCount = max(b.sampleCount/20, 1)
	directory, err := os.MkdirTemp(b.parentDirectory, "weir-features-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if b.binary == "" {
		b.binary, err = devcluster.BuildBinary(ctx, directory)
		if err != nil {
			return err
		}
	}
	if b.workloadNames != "" {
		return b.printWorkloads(directory)
	}
	b.cluster, err = devcluster.Start(ctx, devcluster.Options{
		Binary: b.binary, Directory: filepath.Join(directory,
			"cluster"), NodeCount: 3, NodeArguments: []string{"--fault-injection"},
	})
	if err != nil {
		return err
	}
	defer b.cluster.Stop()
	b.client, err = client.New(b.cluster.Addresses(), client.WithAppendTimeout(appendTimeout), client.WithCompression(false))
	if err != nil {
		return err
	}
	defer b.client.Close()
	return b.printTables()
}

func (b *benchmark) printTables() error {
	var logs []*testLog
	for _, log := range []*testLog{
		{name: "small", recordCount: 1000, valueBytes: b.largeValueBytes},
		{name: "large", recordCount: b.largeCount, valueBytes: b.largeValueBytes},
		{name: "catch-up", recordCount: b.catchUpCount, valueBytes: loadValueBytes},
	} {
		if err := b.createLog(log); err != nil {
			return fmt.Errorf("create log %q: %w", log.name, err)
		}
		defer log.connection.Close()
		logs = append(logs, log)
	}
	small := logs[0]
	large := logs[1]
	catchUp := logs[2]
	for _, printTable := range []func() error{
		func() error { return b.printCatchUpRates(catchUp, large) },
		func() error { return b.printLatencies(small) },
		func() error { return b.printLatencies(large) },
		func() error { return b.printStressedLookups(large) },
		func() error { return b.printLineAppend(small) },
	} {
		if err := printTable(); err != nil {
			return err
		}
		fmt.Println()
		if b.isCatchUpOnly {
			break
		}
	}
	return nil
}
