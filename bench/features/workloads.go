package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/app/loadgen"
)

const (
	allWorkloads = "all"
	// warmUpDivisor gives the first part of a run, in which the WAL and the heap grow.
	warmUpDivisor = 3
	// largeRecordRateDivisor gives 500 appends/s, or 131 MB/s, at the default rate.
	largeRecordRateDivisor = 80
	workloadBufferBytes    = 1 << 30
	// heapBallastBytes are never touched. They raise the heap size at which a collection starts.
	heapBallastBytes = 1 << 30
)

// workload is one row of the table. It differs from the row "plain" in one respect.
type workload struct {
	name   string
	config loadgen.Config
	// coresPerNode is 0 for nodes that may use every core.
	coresPerNode int
	// newAppender is nil for appends through one Go client.
	newAppender func(*devcluster.Cluster) (loadgen.Appender, error)
}

func listWorkloads(settings options) []workload {
	derive := func(name string, modify func(*workload)) workload {
		derived := workload{name: name, config: loadgen.Config{
			Logs: settings.logCount, Replicas: 3, Rate: settings.loadRate, Duration: settings.duration,
			RecordBytes: loadValueBytes, Zipf: 0.8, Verify: true, Histograms: true,
		}}
		modify(&derived)
		return derived
	}
	return []workload{
		derive("plain", func(*workload) {}),
		derive("100B", func(w *workload) { w.config.RecordBytes = 100 }),
		derive("256KiB", func(w *workload) {
			w.config.RecordBytes = 256 << 10
			w.config.Rate = max(w.config.Rate/largeRecordRateDivisor, 1)
		}),
		derive("5-replicas", func(w *workload) { w.config.Replicas = 5 }),
		derive("connections", func(w *workload) {
			w.config.Connections = settings.clientCount
			w.newAppender = newStreamAppender
		}),
		derive("one-at-a-time", func(w *workload) {
			w.config.Logs = 1
			w.config.Publishers = 1
		}),
		derive("uniform", func(w *workload) { w.config.Zipf = 0 }),
		derive("zipf-1.2", func(w *workload) { w.config.Zipf = 1.2 }),
		derive("readers", func(w *workload) { w.config.TailReaders = w.config.Logs }),
		derive("grpc", func(w *workload) { w.newAppender = newGRPCAppender }),
		derive("http", func(w *workload) { w.newAppender = newHTTPAppender }),
		derive("2-cores", func(w *workload) { w.coresPerNode = 2 }),
	}
}

func newLoadClient(cluster *devcluster.Cluster) (*client.Client, error) {
	return client.New(cluster.Addresses(), client.WithBufferBytes(workloadBufferBytes), client.WithCompression(false))
}

func newStreamAppender(cluster *devcluster.Cluster) (loadgen.Appender, error) {
	separate, err := newLoadClient(cluster)
	return loadgen.StreamAppender{Client: separate}, err
}

func newGRPCAppender(cluster *devcluster.Cluster) (loadgen.Appender, error) {
	return loadgen.NewGRPCAppender(cluster.Addresses(), loadgen.Credentials{})
}

func newHTTPAppender(cluster *devcluster.Cluster) (loadgen.Appender, error) {
	var addresses []string
	for _, node := range cluster.Nodes {
		addresses = append(addresses, node.HTTPAddress)
	}
	return loadgen.NewHTTPAppender(addresses, loadgen.Credentials{}), nil
}

func selectWorkloads(settings options) ([]workload, error) {
	workloads := listWorkloads(settings)
	if settings.workloadNames == allWorkloads {
		return workloads, nil
	}
	var selected []workload
	for name := range strings.SplitSeq(settings.workloadNames, ",") {
		index := slices.IndexFunc(workloads, func(w workload) bool { return strings.EqualFold(w.name, strings.TrimSpace(name)) })
		if index < 0 {
			return nil, fmt.Errorf("-workloads: %q is not among %s", name, formatWorkloadNames())
		}
		selected = append(selected, workloads[index])
	}
	return selected, nil
}

func formatWorkloadNames() string {
	var names []string
	for _, w := range listWorkloads(options{}) {
		names = append(names, w.name)
	}
	return strings.Join(names, ", ")
}

// printWorkloads continues after a workload fails, and returns the errors of all.
func (b *benchmark) printWorkloads(directory string) error {
	workloads, err := selectWorkloads(b.options)
	if err != nil {
		return err
	}
	fmt.Println("| Workload | Offered/s | Missed | p50 ms | p99 ms | Server µs | Client µs | Peak MiB | Steal % |\n|---|---|---|---|---|---|---|---|---|")
	for _, w := range workloads {
		if workloadErr := b.printWorkload(w, directory); workloadErr != nil {
			err = errors.Join(err, fmt.Errorf("workload %s: %w", w.name, workloadErr))
		}
		// The next workload must not pay for this one's garbage and deletions.
		debug.FreeOSMemory()
		syscall.Sync()
		if b.ctx.Err() != nil {
			break
		}
	}
	return err
}

func (b *benchmark) printWorkload(w workload, parentDirectory string) (err error) {
	directory, err := os.MkdirTemp(parentDirectory, w.name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	clusterOptions := devcluster.Options{Binary: b.binary, Directory: directory, NodeCount: w.config.Replicas}
	if w.coresPerNode > 0 {
		clusterOptions.CommandPrefix, err = newCoreLimiter(w.coresPerNode)
		if err != nil {
			return err
		}
	}
	cluster, err := devcluster.Start(b.ctx, clusterOptions)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	return w.printResult(b.ctx, cluster)
}

// newCoreLimiter returns a CommandPrefix that gives each node its own cores, as far as this process has enough.
func newCoreLimiter(coresPerNode int) (func(nodeIndex int) []string, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	return func(nodeIndex int) []string {
		cores := make([]string, coresPerNode)
		for index := range cores {
			cores[index] = strconv.FormatUint(status.CpusAllowedList[(nodeIndex*coresPerNode+index)%len(status.CpusAllowedList)], 10)
		}
		return []string{"taskset", "--cpu-list", strings.Join(cores, ",")}
	}, err
}

// nodeUsage is the total CPU time of the nodes, and the highest resident memory that any has had.
type nodeUsage struct {
	cpuSeconds   float64
	peakRSSBytes uint64
}

func sampleNodeUsage(cluster *devcluster.Cluster) (usage nodeUsage, err error) {
	for _, node := range cluster.Nodes {
		process, err := procfs.NewProc(node.PID())
		if err != nil {
			return usage, fmt.Errorf("node %s: %w: %s", node.Name, err, node.ReadLogTail())
		}
		times, timesErr := process.Stat()
		status, statusErr := process.NewStatus()
		if err := cmp.Or(timesErr, statusErr); err != nil {
			return usage, err
		}
		usage.cpuSeconds = usage.cpuSeconds + times.CPUTime()
		usage.peakRSSBytes = max(usage.peakRSSBytes, status.VmHWM)
	}
	return usage, nil
}

// printResult leaves the warm-up out of the appends' latency and the servers' CPU time, but not out of the misses.
func (w workload) printResult(ctx context.Context, cluster *devcluster.Cluster) error {
	loadClient, err := newLoadClient(cluster)
	if err != nil {
		return err
	}
	defer loadClient.Close()
	config, warmUp := w.config, (w.config.Duration / warmUpDivisor).Truncate(time.Second)
	if w.newAppender != nil {
		// These appenders allocate about 500 MB/s, and each collection delays the generator by up to 20 ms.
		defer runtime.KeepAlive(make([]byte, heapBallastBytes))
		config.AllowReordering = true
		config.NewAppender = func() (loadgen.Appender, error) { return w.newAppender(cluster) }
	}
	var first, last nodeUsage
	var firstErr, lastErr error
	sampled := make(chan struct{})
	config.OnStart = func() {
		go func() {
			defer close(sampled)
			time.Sleep(warmUp)
			first, firstErr = sampleNodeUsage(cluster)
			time.Sleep(config.Duration - warmUp)
			last, lastErr = sampleNodeUsage(cluster)
		}()
	}
	result, err := loadgen.Run(ctx, loadClient, config)
	if err != nil {
		return err
	}
	<-sampled
	total := result.Statistics
	if err := cmp.Or(result.CheckCorrectness(), firstErr, lastErr, result.KeepSeconds(result.StartTime.Add(warmUp), time.Time{})); err != nil {
		return err
	}
	fmt.Printf("| %s | %d | %d | %.1f | %.1f | %.0f | %.0f | %d | %.1f |\n", w.name, config.Rate, total.CountMissed(), result.P50Ms, result.P99Ms,
		(last.cpuSeconds-first.cpuSeconds)*1e6/float64(result.Acknowledged), result.ClientCPUSeconds*1e6/float64(total.Acknowledged),
		last.peakRSSBytes>>20, result.CPUStealPercent)
	if tail := result.Tail; tail != nil {
		fmt.Printf("| %s, until read | | %d | %.1f | %.1f | | | | |\n",
			w.name, tail.CountMissed(), tail.P50Ms, tail.P99Ms)
	}
	if result.FirstError != "" {
		fmt.Fprintf(os.Stderr, "%s: first error: %s\n", w.name, result.FirstError)
	}
	return nil
}
