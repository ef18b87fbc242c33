//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/app/loadgen"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// A ramp raises the rate in steps, until the median latency exceeds rampStopLatency.
	rampStepDuration = 5 * time.Second
	rampStopLatency  = 200 * time.Millisecond
	// warmingRatePerNode is a rate at which any node takes the first appends of warm publishers.
	warmingRatePerNode = 3000
	kafkaProtocol      = "kafka"
)

// trial is one run on a new cluster.
type trial struct {
	*options
	cluster   *devcluster.Cluster
	startTime time.Time
}

func runTrial(ctx context.Context, o *options) error {
	directory, err := os.MkdirTemp(o.dataDirectory, "weir-publishers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Binary: o.binary, Directory: directory, NodeCount: len(o.nodeCores), BasePort: o.basePort,
		Zones: []string{"a", "b", "c"}, Secure: true, Kafka: o.protocol == kafkaProtocol,
		NodeArguments: []string{"--fault-injection"},
		CommandPrefix: func(index int) []string { return []string{"taskset", "--cpu-list", o.nodeCores[index]} },
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	t := &trial{options: o, cluster: cluster}
	// This creates the logs and waits for their leaders.
	if _, err := t.runGenerator(ctx, 0, "--rate=1", "--duration=1s"); err != nil {
		return err
	}
	preparation := 3*time.Second + time.Duration(o.logCount)*time.Millisecond
	if o.isWarm {
		preparation += time.Duration(o.publisherCount*o.logCount/warmingRatePerNode/len(o.nodeCores)) * time.Second
	}
	t.startTime = time.Now().Add(preparation).Truncate(time.Second)
	return t.measureLoad(ctx)
}

func (t *trial) measureLoad(ctx context.Context) error {
	results := make([]*loadgen.Result, len(t.generatorCores))
	group, groupContext := errgroup.WithContext(ctx)
	for index := range results {
		group.Go(func() (err error) {
			results[index], err = t.runGenerator(groupContext, index, t.listLoadArguments(index)...)
			return err
		})
	}
	group.Go(func() error { return t.runFault(groupContext) })
	stopSampling := t.sampleUsage(groupContext)
	err := group.Wait()
	usage := stopSampling()
	if err != nil {
		return err
	}
	merged, err := loadgen.MergeResults(results...)
	if err == nil {
		t.printReport(merged, usage)
	}
	return err
}

func (t *trial) runFault(ctx context.Context) error {
	if !timer.WaitUntil(ctx, t.startTime.Add(t.before)) {
		return ctx.Err()
	}
	if err := t.applyAction(ctx, faults[t.fault].begin); err != nil {
		return err
	}
	timer.WaitUntil(ctx, t.startTime.Add(t.before+t.duration))
	return t.applyAction(ctx, faults[t.fault].end)
}

func (t *trial) listLoadArguments(generatorIndex int) []string {
	generatorCount := len(t.generatorCores)
	rate := t.rate / generatorCount
	arguments := []string{
		"--verify", "--histograms", "--start-at=" + t.startTime.Format(time.RFC3339),
		"--publisher-clients=" + strconv.Itoa(t.publisherCount/generatorCount),
		"--generator-count=" + strconv.Itoa(generatorCount), "--generator-index=" + strconv.Itoa(generatorIndex),
	}
	if t.protocol != kafkaProtocol {
		arguments = append(arguments, "--idempotency-keys")
	}
	if !t.isWarm {
		arguments = append(arguments, "--cold", "--logs-per-publisher="+strconv.Itoa(t.logsPerPublisher))
	}
	if t.repeats > 0 {
		arguments = append(arguments, "--repeats="+strconv.Itoa(t.repeats))
	}
	arguments = append(arguments, strings.Fields(t.generatorFlags)...)
	faultRate := rate
	steps := []string{fmt.Sprintf("%d:%v", rate, t.before)}
	switch t.fault {
	case "restart-publishers":
		arguments = append(arguments, "--restart-after="+t.before.String())
	case "overload":
		faultRate *= t.overloadFactor
	case "idle":
		faultRate = 1
	case "ramp":
		for factor := 2; factor <= t.rampStepCount; factor++ {
			steps = append(steps, fmt.Sprintf("%d:%v", factor*rate, rampStepDuration))
		}
		return append(arguments, "--steps="+strings.Join(steps, ","), "--stop-latency="+rampStopLatency.String())
	}
	return append(arguments, fmt.Sprintf("--steps=%s,%d:%v,%d:%v", steps[0], faultRate, t.duration, rate, t.after))
}

// newCommand returns a command on the cores of a generator, with the cluster's credentials.
func (t *trial) newCommand(ctx context.Context, generatorIndex int, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", t.generatorCores[generatorIndex]}, arguments...)...)
	command.Env = append(os.Environ(), "WEIR_SERVERS="+strings.Join(t.cluster.Addresses(), ","),
		"WEIR_CA_CERT="+t.cluster.AuthorityPath, "WEIR_TOKEN_FILE="+t.cluster.TokenPath)
	if t.generatorMemory != "" {
		command.Env = append(command.Env, "GOGC=off", "GOMEMLIMIT="+t.generatorMemory)
	}
	return command
}

// runGenerator fails if the verification does.
func (t *trial) runGenerator(ctx context.Context, index int, arguments ...string) (*loadgen.Result, error) {
	arguments = append([]string{t.generatorBinary, "bench", "--json", "--logs=" + strconv.Itoa(t.logCount)}, arguments...)
	arguments = append(arguments, "--protocol="+t.protocol)
	if t.protocol == kafkaProtocol {
		arguments = append(arguments, "--servers="+strings.Join(t.cluster.KafkaAddresses(), ","))
	}
	command := t.newCommand(ctx, index, arguments...)
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("generator %d: %w: %s", index, err, diagnostics.String())
	}
	result := &loadgen.Result{}
	return result, json.Unmarshal(output, result)
}
