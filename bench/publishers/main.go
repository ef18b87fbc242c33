//go:build linux

// Command publishers runs thousands of publishers against a local cluster with TLS, applies one fault, reads every
// record back, and prints each second's outcomes. See bench/README.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"
)

// options holds the flags.
type options struct {
	binary, generatorBinary, dataDirectory string
	generatorFlags, protocol               string
	basePort                               int
	// generatorMemory, unless empty, defers the generators' collections, each of which stops hundreds of publishers at once. That
	// halved the p99. It is off because the first use of memory can stall a virtual machine; see journal/client-overload.md.
	generatorMemory string
	// nodeCores and generatorCores have one CPU list of taskset per process.
	nodeCores, generatorCores     []string
	publisherCount, logCount      int
	logsPerPublisher              int
	rate, repeats                 int
	isWarm                        bool
	fault                         string
	affectsZone                   bool
	rampStepCount, overloadFactor int
	// The load lasts for before, the fault's duration, and after.
	before, duration, after time.Duration
}

func parseFlags() (*options, error) {
	o := &options{}
	flag.StringVar(&o.binary, "binary", os.Getenv("WEIR_BINARY"), "the weir `program` of the nodes (WEIR_BINARY)")
	flag.StringVar(&o.generatorBinary, "generator-binary", "", "the weir `program` of the publishers; the default is -binary")
	flag.StringVar(&o.dataDirectory, "data-dir", os.TempDir(), "existing `directory` on the disk to use")
	flag.StringVar(&o.generatorFlags, "generator-flags", "", "more `flags` of weir bench, separated by spaces")
	flag.StringVar(&o.protocol, "protocol", "stream", "that of weir bench: stream, grpc, http or kafka")
	flag.StringVar(&o.generatorMemory, "generator-memory", "", "heap `size`, such as 3GiB, below which a generator collects no garbage")
	flag.IntVar(&o.basePort, "base-port", 0, "first port; each node takes up to four, and 0 selects free ones")
	nodeCores := flag.String("node-cores", "0 1 2 3 4 5", "one CPU list per node, separated by spaces")
	generatorCores := flag.String("generator-cores", "8-11 12-15 16-19 20-23 24-27 28-31", "one CPU list per generator")
	flag.IntVar(&o.publisherCount, "publishers", 3000, "number of clients")
	flag.IntVar(&o.logCount, "logs", 200, "number of logs")
	flag.IntVar(&o.logsPerPublisher, "logs-per-publisher", 0, "size of each publisher's sample of logs; 0 is all")
	flag.IntVar(&o.rate, "rate", 9000, "appends per second; with -fault ramp, the first rate and the increment")
	flag.IntVar(&o.repeats, "repeats", 0, "how often the application repeats a failed append")
	flag.BoolVar(&o.isWarm, "warm", false, "each publisher appends to every log before the load, as v0.3.0 requires")
	flag.StringVar(&o.fault, "fault", "none", strings.Join(slices.Sorted(maps.Keys(faults)), ", "))
	flag.BoolVar(&o.affectsZone, "zone", false, "kill, freeze or cut off one of three zones instead of one node")
	flag.IntVar(&o.overloadFactor, "overload-factor", 3, "multiple of -rate during -fault overload")
	flag.IntVar(&o.rampStepCount, "ramp-steps", 20, "highest multiple of -rate in -fault ramp")
	flag.DurationVar(&o.before, "before", 10*time.Second, "load before the fault")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "duration of the fault")
	flag.DurationVar(&o.after, "after", 10*time.Second, "load after the fault")
	flag.Parse()
	o.nodeCores = strings.Fields(*nodeCores)
	o.generatorCores = strings.Fields(*generatorCores)
	o.generatorBinary = cmp.Or(o.generatorBinary, o.binary)
	if _, isKnown := faults[o.fault]; !isKnown {
		return nil, fmt.Errorf("-fault=%q is unknown; see -help", o.fault)
	}
	if o.binary == "" || len(o.nodeCores) < zoneCount || len(o.generatorCores) == 0 {
		return nil, errors.New("-binary is required, with at least three -node-cores and one -generator-cores")
	}
	return o, nil
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	o, err := parseFlags()
	if err == nil {
		err = runTrial(ctx, o)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
