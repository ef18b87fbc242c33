//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	namesPerCall  = 50_000
	burstDuration = 5 * time.Second
	pollInterval  = 250 * time.Millisecond
	waitTimeout   = 3 * time.Minute
)

type benchmark struct {
	settings
	cluster *devcluster.Cluster
	client  *client.Client
	// createdCount numbers the logs of startCreations.
	createdCount int
	// lostNode is nil until measureRepair freezes one.
	lostNode *devcluster.Node
}

func formatLogName(index int) string { return fmt.Sprint("merchant-", index) }

// formatLatencies sorts latencies.
func formatLatencies(latencies []time.Duration) string {
	if len(latencies) == 0 {
		return "none"
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) time.Duration {
		return latencies[(len(latencies)-1)*percent/100].Round(time.Millisecond)
	}
	return fmt.Sprintf("count=%d p50=%v p99=%v max=%v", len(latencies), getPercentile(50), getPercentile(99), getPercentile(100))
}

// runOpenLoop starts call at the given interval until count calls or the end of startCtx, and describes their results.
func runOpenLoop(startCtx context.Context, interval time.Duration, count int, call func(index int) error) string {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	var latencies []time.Duration
	var errs []error
	startTime := time.Now()
	for index := 0; index < count && startCtx.Err() == nil; index++ {
		dueTime := startTime.Add(time.Duration(index) * interval)
		time.Sleep(time.Until(dueTime))
		calls.Go(func() {
			err := call(index)
			latency := time.Since(dueTime)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				errs = append(errs, err)
			} else {
				latencies = append(latencies, latency)
			}
		})
	}
	calls.Wait()
	return fmt.Sprintf("%s failed=%d %.100v", formatLatencies(latencies), len(errs), errs[:min(len(errs), 1)])
}

// waitUntil returns the time until check has returned nil.
func waitUntil(ctx context.Context, check func(context.Context) error) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for startTime := time.Now(); ; {
		if err := check(ctx); err == nil || !timer.Wait(ctx, pollInterval) {
			return time.Since(startTime).Round(10 * time.Millisecond), err
		}
	}
}

func (b *benchmark) checkHealthy(ctx context.Context) error {
	status, err := b.client.Admin().GetStatus(ctx, &weirv1.GetStatusRequest{})
	if err != nil || status.Health == "healthy" {
		return err
	}
	if b.profileDirectory != "" {
		for _, problem := range status.Problems {
			fmt.Fprintln(os.Stderr, time.Now().Format(time.TimeOnly), problem.Message)
		}
	}
	return fmt.Errorf("the cluster is %s: %v", status.Health, status.Problems)
}

func (b *benchmark) createAllLogs(ctx context.Context) error {
	if _, err := waitUntil(ctx, b.checkHealthy); err != nil {
		return err
	}
	startTime := time.Now()
	for start := 0; start < b.logCount; start += namesPerCall {
		request := &weirv1.CreateLogsRequest{}
		for index := start; index < min(start+namesPerCall, b.logCount); index++ {
			request.Names = append(request.Names, formatLogName(index))
		}
		if _, err := b.client.Admin().CreateLogs(ctx, request); err != nil {
			return err
		}
	}
	_, err := waitUntil(ctx, b.checkHealthy)
	fmt.Printf("%d logs on %d nodes are healthy after %.1f s\n", b.logCount, b.nodeCount, time.Since(startTime).Seconds())
	// The first checkpoints and comparisons of the new replicas are no idle work.
	timer.Wait(ctx, 2*b.phaseDuration)
	return err
}

// saveProfile returns at once. The profile covers duration.
func (b *benchmark) saveProfile(ctx context.Context, node *devcluster.Node, phase string, duration time.Duration) {
	if b.profileDirectory == "" {
		return
	}
	go func() {
		profile, err := node.FetchHTTP(ctx, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", duration.Seconds()))
		if err == nil {
			err = os.WriteFile(filepath.Join(b.profileDirectory, phase+"-"+node.Name+".pprof"), profile, 0o600)
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
	}()
}

// readStats returns the statistics of the processes that run.
func (b *benchmark) readStats() (stats []procfs.ProcStat, err error) {
	for _, node := range b.cluster.Nodes {
		if node == b.lostNode {
			continue
		}
		process, processErr := procfs.NewProc(node.PID())
		stat, statErr := process.Stat()
		stats, err = append(stats, stat), errors.Join(err, processErr, statErr)
	}
	return stats, err
}

func (b *benchmark) measureCPU(ctx context.Context, phase string) error {
	return b.measureCPUFor(ctx, phase, b.phaseDuration)
}

// measureCPUFor prints the CPU time of the nodes during the next duration.
func (b *benchmark) measureCPUFor(ctx context.Context, phase string, duration time.Duration) error {
	b.saveProfile(ctx, b.cluster.Nodes[0], phase, duration)
	b.saveProfile(ctx, b.cluster.Nodes[b.nodeCount-3], phase, duration)
	before, beforeErr := b.readStats()
	timer.Wait(ctx, duration)
	after, afterErr := b.readStats()
	var percents []float64
	maxResidentBytes := 0
	for index := range after {
		percents = append(percents, 100*(after[index].CPUTime()-before[index].CPUTime())/duration.Seconds())
		maxResidentBytes = max(maxResidentBytes, after[index].ResidentMemory())
	}
	slices.Sort(percents)
	count := len(percents)
	fmt.Printf("%s: CPU %% median=%.1f highest three=%.1f; highest RSS=%d MiB\n",
		phase, percents[count/2], percents[count-3:], maxResidentBytes>>20)
	return errors.Join(beforeErr, afterErr)
}

func (b *benchmark) measureIdleCPU(ctx context.Context) error { return b.measureCPU(ctx, "idle") }

func (b *benchmark) measureStatus(ctx context.Context) error {
	var latencies []time.Duration
	for range 5 {
		startTime := time.Now()
		if _, err := b.client.Admin().GetStatus(ctx, &weirv1.GetStatusRequest{}); err != nil {
			return err
		}
		latencies = append(latencies, time.Since(startTime))
	}
	fmt.Println("status:", formatLatencies(latencies))
	return nil
}

// startCreations creates single logs at creationRate until stop is called, which prints the result.
func (b *benchmark) startCreations(ctx context.Context) (stop func()) {
	const maxCount = 1_000_000
	startCtx, cancel := context.WithCancel(ctx)
	firstIndex := b.createdCount
	b.createdCount += maxCount
	var group sync.WaitGroup
	group.Go(func() {
		fmt.Println("creations:", runOpenLoop(startCtx, time.Second/time.Duration(b.creationRate), maxCount, func(index int) error {
			ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
			defer cancel()
			_, err := b.client.Admin().CreateLogs(ctx, &weirv1.CreateLogsRequest{Names: []string{fmt.Sprint("new-", firstIndex+index)}})
			return err
		}))
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (b *benchmark) measureCreations(ctx context.Context) error {
	defer b.startCreations(ctx)()
	return errors.Join(b.measureCPU(ctx, "create"), b.measureStatus(ctx))
}

// measureBurst uses a client that has not appended to any log.
func (b *benchmark) measureBurst(ctx context.Context) error {
	count := min(b.burstLogCount, b.logCount)
	b.saveProfile(ctx, b.cluster.Nodes[0], "burst", burstDuration)
	b.saveProfile(ctx, b.cluster.Nodes[b.nodeCount-3], "burst", burstDuration)
	fmt.Println("burst:", runOpenLoop(ctx, burstDuration/time.Duration(count), count, func(index int) error {
		_, err := b.client.Append(ctx, formatLogName(index), client.Record{Value: make([]byte, 1024)})
		return err
	}))
	return b.measureCPU(ctx, "after-burst")
}

func (b *benchmark) measureRestart(ctx context.Context) error {
	node := b.cluster.Nodes[b.nodeCount-2]
	node.Kill()
	timer.Wait(ctx, 2*time.Second)
	startTime := time.Now()
	if err := errors.Join(node.Start(), node.WaitUntilReady(ctx)); err != nil {
		return err
	}
	readyDuration := time.Since(startTime)
	_, err := waitUntil(ctx, b.checkHealthy)
	fmt.Printf("restart: ready after %.2f s, healthy after %.2f s\n", readyDuration.Seconds(), time.Since(startTime).Seconds())
	return errors.Join(err, b.measureCPU(ctx, "after-restart"))
}

// countVoters returns the number of logs on a first page that have a voter on node.
func (b *benchmark) countVoters(ctx context.Context, node *devcluster.Node) (count int, err error) {
	response, err := b.client.Admin().ListLogs(ctx, &weirv1.ListLogsRequest{Prefix: formatLogName(1), PageSize: 1000})
	for _, log := range response.GetLogs() {
		if slices.Contains(log.Nodes, node.Name) {
			count++
		}
	}
	return count, err
}

// measureRepair freezes a node. Its replicas are lent after 10 s, or replaced after repairAfter.
func (b *benchmark) measureRepair(ctx context.Context) error {
	const electionDuration, idleDuration = 2 * time.Second, 6 * time.Second
	// Leaders return to a restarted node for a while.
	timer.Wait(ctx, b.phaseDuration)
	b.lostNode = b.cluster.Nodes[b.nodeCount-1]
	defer b.lostNode.Kill()
	if err := b.lostNode.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	lossTime := time.Now()
	timer.Wait(ctx, electionDuration)
	if err := b.measureCPUFor(ctx, "after-loss", idleDuration); err != nil {
		return err
	}
	return errors.Join(b.waitForRepair(ctx, lossTime), b.measureStatus(ctx), b.measureCPU(ctx, "after-repair"))
}

func (b *benchmark) waitForRepair(ctx context.Context, lossTime time.Time) error {
	defer b.startCreations(ctx)()
	initialCount, err := b.countVoters(ctx, b.lostNode)
	for _, limit := range []int{initialCount - 1, 0} {
		if err != nil {
			return err
		}
		_, err = waitUntil(ctx, func(ctx context.Context) error {
			count, err := b.countVoters(ctx, b.lostNode)
			if err == nil && count > limit {
				err = fmt.Errorf("%d sampled logs have a voter on the lost node", count)
			}
			return err
		})
		fmt.Printf("repair: at most %d of %d sampled voters remain after %.1f s\n", limit, initialCount, time.Since(lossTime).Seconds())
	}
	return err
}
