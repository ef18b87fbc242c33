//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const seedCount = 6

// nodeUsage is what a node has used in one second of the verified load.
type nodeUsage struct {
	CPUSeconds    float64
	ResidentBytes int
}

// runNode runs a node until the end of ctx, and kills, erases and restarts it on schedule.
func (s *scenario) runNode(ctx context.Context, index int) error {
	directory, err := os.MkdirTemp(s.dataDirectory, "weir-target-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	node := s.newNode(index, filepath.Join(directory, "data"))
	defer node.Kill()
	if err := runSteps(ctx, step{s.startTime, node.Start}); err != nil {
		return err
	}
	sampled := make(chan error, 1)
	go func() { sampled <- s.writeResult(node.Name, s.sampleUsage(ctx, node)) }()
	kill := func() error { return stopRunningNode(node, node.Kill) }
	destroy := func() error { return errors.Join(kill(), os.RemoveAll(node.DataDirectory)) }
	restart := func() error { return errors.Join(stopRunningNode(node, node.Stop), node.Start()) }
	steps := []step{{s.getRestartTime(index), restart}, {s.getDestructionTime(), destroy}}
	if index == lostNodeIndex {
		steps = []step{{s.getStartTime(phaseTwoFaults), destroy}}
	} else if index%zoneCount == lostZoneIndex {
		steps = append([]step{{s.getStartTime(phaseZoneLoss), kill}, {s.getStartTime(phaseZoneReturn), node.Start}}, steps...)
	}
	if err := runSteps(ctx, append(steps, step{s.getReplacementTime(), node.Start})...); err != nil {
		return err
	}
	<-ctx.Done()
	return errors.Join(kill(), <-sampled)
}

// stopRunningNode fails if node has exited by itself.
func stopRunningNode(node *devcluster.Node, stop func()) error {
	select {
	case <-node.Exited():
		return fmt.Errorf("node %s has exited:\n%s", node.Name, node.ReadLogTail())
	default:
		stop()
		return nil
	}
}

func (s *scenario) newNode(index int, dataDirectory string) *devcluster.Node {
	name := formatNodeName(index)
	port := s.getPort(index)
	listenHost := "0.0.0.0"
	if s.host == loopbackHost {
		listenHost = loopbackHost
	}
	command := restrictCores(s.nodeCores, index, s.binary, "serve", "--name="+name, "--data-dir="+dataDirectory,
		fmt.Sprintf("--zone=%c", 'a'+index%zoneCount), "--advertise-host="+s.host,
		fmt.Sprintf("--address=%s:%d", listenHost, port), fmt.Sprintf("--peer-address=%s:%d", listenHost, port+1),
		fmt.Sprintf("--http-address=%s:%d", listenHost, port+2), "--join="+strings.Join(s.listAddresses()[:seedCount], ","),
		"--certs-dir="+s.getSecretPath(name), "--object-store="+s.objectStore,
		"--object-store-endpoint="+s.objectStoreEndpoint, "--object-store-key-file="+s.getSecretPath("backup.key"))
	if index == slowNodeIndex {
		command = append(command, "--fault-injection")
	}
	return &devcluster.Node{
		Name: name, DataDirectory: dataDirectory, LogPath: filepath.Join(s.outputDirectory, name+".log"),
		Command: append(command, s.nodeFlags...),
	}
}

// sampleUsage returns one element for each second of the verified load. A node that is down has zeros.
func (s *scenario) sampleUsage(ctx context.Context, node *devcluster.Node) (samples []nodeUsage) {
	var previous procfs.ProcStat
	for due := s.getStartTime(0); !due.After(s.getStartTime(phaseCount)) && timer.WaitUntil(ctx, due); due = due.Add(time.Second) {
		process, _ := procfs.NewProc(node.PID())
		stat, _ := process.Stat()
		sample := nodeUsage{CPUSeconds: stat.CPUTime(), ResidentBytes: stat.ResidentMemory()}
		if stat.PID == previous.PID {
			sample.CPUSeconds -= previous.CPUTime()
		}
		samples = append(samples, sample)
		previous = stat
	}
	return samples[min(len(samples), 1):]
}
