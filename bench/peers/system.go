package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

var systemNames = []string{"weir", "nats-fsync", "nats", "dragonboat", "kafka-fsync", "kafka"}

// system is one of systemNames with its options.
type system struct {
	name, label string
	// startRate is where the search for the highest rate begins, and peakStartRate the search for the peak.
	startRate, peakStartRate int
	holdDuration, holdBudget time.Duration

	warmUpDuration time.Duration

	weirBinary string
	isSecure   bool

	threadCount, gcPercent           int
	linger, peakLinger               time.Duration
	natsAccountCount                 int
	dragonboatTick                   time.Duration
	dragonboatQueueLength            int
	kafkaLibraryDirectory, kafkaHeap string
	kafkaProducerCount               int
	kafkaProperties                  []string
}

func (s *system) newFlagSet() *pflag.FlagSet {
	flags := pflag.NewFlagSet("system", pflag.ContinueOnError)
	flags.Usage = func() {}
	flags.StringVar(&s.label, "label", "", "heading of the system's column")
	flags.IntVar(&s.startRate, "start", 0, "first rate of the search for the highest rate")
	flags.IntVar(&s.peakStartRate, "peak-start", 0, "first rate of the search for the peak goodput")
	flags.DurationVar(&s.holdDuration, "hold", 0, "time for which the highest rate must hold; 0 accepts one --step")
	flags.DurationVar(&s.holdBudget, "hold-budget", 0, "time by which the last hold must begin, once a rate has held")
	flags.DurationVar(&s.warmUpDuration, "warm-up", 0,
		"duration of an unmeasured load before the phases, for a JIT compiler")
	flags.StringVar(&s.weirBinary, "binary", "", "weir: executable to run in place of a build of this repository")
	flags.BoolVar(&s.isSecure, "secure", false, "weir: use TLS and tokens")
	flags.IntVar(&s.threadCount, "threads", 0, "peers: GOMAXPROCS of each node; 0 is Go's default")
	flags.IntVar(&s.gcPercent, "gc", 0, "peers: GOGC of each node")
	flags.DurationVar(&s.linger, "linger", 0,
		"peers: time for which the client collects a log's appends in the highest and faults phases")
	flags.DurationVar(&s.peakLinger, "peak-linger", 0, "peers: the same in the peak phase")
	flags.IntVar(&s.natsAccountCount, "accounts", 0, "NATS: number of accounts, each with its own routes")
	flags.DurationVar(&s.dragonboatTick, "tick", 0, "Dragonboat: a tenth of the election timeout")
	flags.IntVar(&s.dragonboatQueueLength, "queue", 0, "Dragonboat: length of its send, receive and proposal queues")
	flags.StringVar(&s.kafkaLibraryDirectory, "libs", "",
		"Kafka: directory of its jars, in place of a download by Maven")
	flags.StringVar(&s.kafkaHeap, "heap", "", "Kafka: Java heap of each broker")
	flags.IntVar(&s.kafkaProducerCount, "producers", 0, "Kafka: number of producers, which divide the logs")
	flags.StringArrayVar(&s.kafkaProperties, "set", nil, "Kafka: a broker's PROPERTY=VALUE")
	return flags
}

// defaultOptions has the best options that were found for one log, for up to manyLogCount logs and for more;
// see journal/peers.md.
var defaultOptions = map[string][3]string{
	"weir": {weirOptions, weirOptions, weirOptions},
	"nats-fsync": {
		natsOptions + ":start=80000:linger=5ms:peak-start=112000:peak-linger=5ms",
		natsOptions + ":start=80000:linger=15ms:peak-start=160000:peak-linger=30ms",
		natsOptions + ":start=4000:peak-start=16000:peak-linger=200ms",
	},
	"nats": {
		natsOptions + ":start=315000:linger=2ms:peak-start=355000:peak-linger=2ms",
		natsOptions + ":start=355000:linger=2ms:peak-start=630000:peak-linger=20ms",
		natsOptions + ":gc=800:threads=8:start=35500:peak-start=315000:peak-linger=100ms",
	},
	"dragonboat": {
		dragonboatOptions + ":queue=2048:start=224000:linger=2ms:peak-start=400000:peak-linger=2ms",
		dragonboatOptions + ":queue=2048:start=355000:linger=2ms:peak-start=500000:peak-linger=10ms",
		dragonboatOptions + ":queue=32768:start=28000:peak-start=280000:peak-linger=100ms",
	},
	"kafka-fsync": {
		kafkaOptions + ":start=100000:linger=2ms:peak-start=200000:peak-linger=5ms",
		kafkaFlushOptions + ":start=80000:linger=5ms:peak-start=200000:peak-linger=20ms",
		kafkaFlushOptions + ":start=4000:linger=5ms:peak-start=100000:peak-linger=100ms",
	},
	"kafka": {
		kafkaOptions + ":start=200000:linger=2ms:peak-start=315000:peak-linger=5ms",
		kafkaOptions + ":start=315000:linger=5ms:peak-start=500000:peak-linger=20ms",
		kafkaOptions + ":start=80000:linger=5ms:peak-start=315000:peak-linger=100ms",
	},
}

const (
	manyLogCount      = 200
	weirOptions       = "start=250000:peak-start=315000:hold=60s:hold-budget=4m"
	natsOptions       = "gc=400:accounts=8"
	dragonboatOptions = "gc=400:tick=50ms"
	kafkaOptions      = "warm-up=60s:heap=6g:set=num.replica.fetchers=4"
	kafkaFlushOptions = kafkaOptions + ":set=num.replica.fetchers=16:producers=16"
)

func getDefaultOptions(name string, logCount int) []string {
	shapeIndex := 2
	if logCount == 1 {
		shapeIndex = 0
	} else if logCount <= manyLogCount {
		shapeIndex = 1
	}
	return strings.Split(defaultOptions[name][shapeIndex], ":")
}

// parseSystem reads NAME[:OPTION=VALUE]...
func parseSystem(specification string, logCount int) (*system, error) {
	parts := strings.Split(specification, ":")
	s := &system{name: parts[0]}
	if !slices.Contains(systemNames, s.name) {
		return nil, fmt.Errorf("the name is not among %v", systemNames)
	}
	arguments := []string{"--label=" + specification}
	for _, option := range append(getDefaultOptions(s.name, logCount), parts[1:]...) {
		arguments = append(arguments, "--"+option)
	}
	if err := s.newFlagSet().Parse(arguments); err != nil {
		return nil, err
	}
	switch {
	case min(s.startRate, s.peakStartRate) < 1 || max(s.startRate, s.peakStartRate) > maxRate:
		return nil, fmt.Errorf("start=%d and peak-start=%d must be between 1 and %d",
			s.startRate, s.peakStartRate, maxRate)
	case strings.HasPrefix(s.name, "nats") && s.natsAccountCount < 1:
		return nil, fmt.Errorf("accounts=%d must be positive", s.natsAccountCount)
	}
	return s, nil
}

func (s *system) startCluster(ctx context.Context, options clusterOptions) (cluster, error) {
	switch s.name {
	case "weir":
		return startWeir(ctx, s, options)
	case "dragonboat":
		return startDragonboat(ctx, s, options)
	case "kafka", "kafka-fsync":
		return startKafka(ctx, s, options)
	}
	return startNATS(ctx, s, options)
}
