//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/app/loadgen"
)

const (
	stepsPerPhase  = 3
	maxLoadSeconds = 600
	// idleRatePerNode only samples the latency.
	idleRatePerNode = 10
)

type benchmark struct {
	settings
	output  io.Writer
	cluster *devcluster.Cluster
	client  *client.Client
	model   *model
	// nodes are the first real nodes, less the frozen ones. controller led the catalog at the last scrape.
	nodes      []*devcluster.Node
	controller *devcluster.Node
	stepCount  int
	// loadErr is set before seconds is closed.
	seconds <-chan loadgen.Statistics
	loadErr error
}

// newLoad returns the load of the real nodes for one step. They have as many active logs as a modelled node.
func (b *benchmark) newLoad(ratePerNode int) loadgen.Config {
	return loadgen.Config{
		Logs: realNodeCount * b.logCount / activeLogDivisor / b.nodeCount, Rate: realNodeCount * ratePerNode,
		Zipf: zipfExponent, RecordBytes: recordBytes, Duration: b.stepDuration,
	}
}

// startLoad offers load to the real nodes until stop is called. It sends the result of each second to b.seconds.
func (b *benchmark) startLoad(ctx context.Context, ratePerNode int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	seconds := make(chan loadgen.Statistics, maxLoadSeconds)
	b.seconds = seconds
	load := b.newLoad(ratePerNode)
	load.Duration = maxLoadSeconds * time.Second
	load.Histograms = true
	load.OnSecond = func(second loadgen.Interval) { seconds <- second.Statistics }
	var group sync.WaitGroup
	group.Go(func() {
		_, b.loadErr = loadgen.Run(ctx, b.client, load)
		close(seconds)
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// waitForStep returns the result of the load's next seconds.
func (b *benchmark) waitForStep() (loadgen.Statistics, error) {
	var parts []loadgen.Statistics
	for second := range b.seconds {
		parts = append(parts, second)
		if len(parts) >= int(b.stepDuration.Seconds()) {
			return loadgen.MergeStatistics(parts...)
		}
	}
	return loadgen.Statistics{}, cmp.Or(b.loadErr, fmt.Errorf("the phase did not end in %d s", maxLoadSeconds))
}

func (b *benchmark) runPhases(ctx context.Context) error {
	b.nodes = slices.Clone(b.cluster.Nodes)
	fmt.Fprintln(b.output, "Each pair is the controller's node / the median of the other real nodes.")
	fmt.Fprintln(b.output, "step phase  missed  p99 ms  max ms  rounds  planning ms    CPU %  resident MiB  unrepaired")
	stopLoad := b.startLoad(ctx, idleRatePerNode)
	err := b.runSteps(ctx, "idle", b.idleStepCount)
	stopLoad()
	if err != nil {
		return err
	}
	logs := b.model.cache.State().Logs()
	b.model.startLoad(logs[len(logs)-b.logCount:][:b.logCount/activeLogDivisor], float64(b.nodeCount*b.ratePerNode))
	stopLoad = b.startLoad(ctx, b.ratePerNode)
	defer stopLoad()
	if err := b.runSteps(ctx, "load", stepsPerPhase); err != nil {
		return err
	}
	return b.runLoss(ctx)
}

// runLoss freezes the controller and other nodes. A real node joins when their repair is due.
func (b *benchmark) runLoss(ctx context.Context) error {
	lostZone := ""
	if b.losesZone {
		lostZone = zones[slices.Index(b.cluster.Nodes, b.controller)%len(zones)]
	}
	b.model.loseNodes(lostZone)
	for index, node := range b.cluster.Nodes {
		if node != b.controller && zones[index%len(zones)] != lostZone {
			continue
		}
		b.nodes = slices.DeleteFunc(b.nodes, func(other *devcluster.Node) bool { return other == node })
		defer node.Kill()
		if err := node.Signal(syscall.SIGSTOP); err != nil {
			return err
		}
	}
	lossTime := time.Now()
	var join errgroup.Group
	var err error
	for step := 0; err == nil && step < b.maxLossStepCount && b.model.countUnrepairedLogs() > 0; step++ {
		if step == stepsPerPhase {
			join.Go(func() error { return b.joinNode(ctx) })
		}
		err = b.runSteps(ctx, "loss", 1)
	}
	fmt.Fprintf(b.output, "%d logs are unrepaired %.0f s after the loss\n", b.model.countUnrepairedLogs(), time.Since(lossTime).Seconds())
	return errors.Join(err, join.Wait())
}

func (b *benchmark) joinNode(ctx context.Context) error {
	startTime := time.Now()
	_, err := b.cluster.AddNode(ctx)
	fmt.Fprintf(b.output, "a new node is ready after %.1f s, error=%v\n", time.Since(startTime).Seconds(), err)
	return err
}

// runSteps prints count rows.
func (b *benchmark) runSteps(ctx context.Context, phase string, count int) error {
	for range count {
		b.stepCount++
		before, beforeErr := b.scrapeNodes(ctx)
		startTime := time.Now()
		var profiling errgroup.Group
		profiling.Go(func() error { return b.saveProfiles(ctx) })
		result, loadErr := b.waitForStep()
		profileErr := profiling.Wait()
		after, afterErr := b.scrapeNodes(ctx)
		if err := errors.Join(beforeErr, loadErr, profileErr, afterErr); err != nil {
			return err
		}
		computeIncrease := func(node *devcluster.Node, name string) float64 { return after[node][name] - before[node][name] }
		fmt.Fprintf(b.output, "%4d %-5s %7d %7.1f %7.0f %7.0f %12.0f %8s %13s %11d\n",
			b.stepCount, phase, result.CountMissed(), result.P99Ms, result.MaxMs,
			computeIncrease(b.controller, "weir_controller_rounds_total"),
			computeIncrease(b.controller, "weir_controller_planning_seconds_total")*1000,
			b.formatPair(func(node *devcluster.Node) float64 {
				return 100 * computeIncrease(node, "process_cpu_seconds_total") / time.Since(startTime).Seconds()
			}),
			b.formatPair(func(node *devcluster.Node) float64 {
				return after[node]["process_resident_memory_bytes"] / (1 << 20)
			}),
			b.model.countUnrepairedLogs())
	}
	return nil
}

func (b *benchmark) formatPair(getValue func(*devcluster.Node) float64) string {
	var values []float64
	for _, node := range b.nodes {
		if node != b.controller {
			values = append(values, getValue(node))
		}
	}
	slices.Sort(values)
	return fmt.Sprintf("%.0f/%.0f", getValue(b.controller), values[(len(values)-1)/2])
}

// scrapeNodes returns the metrics of the running nodes, and updates b.controller.
func (b *benchmark) scrapeNodes(ctx context.Context) (map[*devcluster.Node]map[string]float64, error) {
	metrics := map[*devcluster.Node]map[string]float64{}
	for _, node := range b.nodes {
		body, err := node.FetchHTTP(ctx, "/metrics")
		if err != nil {
			return nil, err
		}
		metrics[node] = map[string]float64{}
		for line := range strings.Lines(string(body)) {
			name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
			metrics[node][name], _ = strconv.ParseFloat(text, 64) // A comment has no value.
		}
		if metrics[node]["weir_catalog_leader"] == 1 {
			b.controller = node
		}
	}
	return metrics, nil
}

// saveProfiles takes one step's time.
func (b *benchmark) saveProfiles(ctx context.Context) error {
	if b.profileDirectory == "" || !slices.Contains(b.nodes, b.controller) {
		return nil
	}
	for _, query := range []string{fmt.Sprintf("profile?seconds=%.0f", b.stepDuration.Seconds()), "heap"} {
		profile, err := b.controller.FetchHTTP(ctx, "/debug/pprof/"+query)
		if err != nil {
			return err
		}
		kind, _, _ := strings.Cut(query, "?")
		path := filepath.Join(b.profileDirectory, fmt.Sprintf("%d.%s", b.stepCount, kind))
		if err := os.WriteFile(path, profile, 0o600); err != nil {
			return err
		}
	}
	return nil
}
