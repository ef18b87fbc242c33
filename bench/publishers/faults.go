//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/app/devcluster"
)

const (
	zoneCount   = 3
	exitTimeout = 300 * time.Millisecond
	powerLoss   = "power-loss"
)

// nodeAction changes the state of one node.
type nodeAction func(ctx context.Context, t *trial, node *devcluster.Node) error

// fault has no actions if the generators cause it.
type fault struct{ begin, end nodeAction }

var faults = map[string]fault{
	"none":               {},
	"restart-publishers": {},
	"overload":           {},
	"idle":               {},
	"ramp":               {},
	"kill":               {begin: killNode, end: startNode},
	"freeze":             {begin: createSignalAction(syscall.SIGSTOP), end: createSignalAction(syscall.SIGCONT)},
	"cut":                {begin: cutPeerLinks, end: clearFaults},
	powerLoss:            {begin: cutPower, end: startNode},
}

func killNode(_ context.Context, _ *trial, node *devcluster.Node) error {
	node.Kill()
	return nil
}

func startNode(_ context.Context, _ *trial, node *devcluster.Node) error { return node.Start() }

func createSignalAction(signal syscall.Signal) nodeAction {
	return func(_ context.Context, _ *trial, node *devcluster.Node) error { return node.Signal(signal) }
}

// cutPeerLinks leaves the node reachable for publishers.
func cutPeerLinks(ctx context.Context, t *trial, node *devcluster.Node) error {
	var others []string
	for index, other := range t.cluster.Nodes {
		if !t.isAffected(index) {
			others = append(others, other.Name)
		}
	}
	names := strings.Join(others, ",")
	return t.runFaultCommand(ctx, node, "set", "--drop-from", names, "--drop-to", names)
}

func clearFaults(ctx context.Context, t *trial, node *devcluster.Node) error {
	return t.runFaultCommand(ctx, node, "clear")
}

func cutPower(ctx context.Context, t *trial, node *devcluster.Node) error {
	err := t.runFaultCommand(ctx, node, powerLoss)
	select {
	case <-node.Exited(): // It may have exited before its answer.
	case <-time.After(exitTimeout):
		fmt.Printf("%s is killed, and keeps its unsynced writes: %.100v\n", node.Name, err)
		node.Kill()
	}
	return nil
}

func (t *trial) runFaultCommand(ctx context.Context, node *devcluster.Node, arguments ...string) error {
	arguments = append(append([]string{t.binary, "fault"}, arguments...), "--node", node.Name, "--servers", node.Address)
	if output, err := t.newCommand(ctx, 0, arguments...).CombinedOutput(); err != nil {
		return errors.Join(err, errors.New(string(output)))
	}
	return nil
}

func (t *trial) isAffected(nodeIndex int) bool {
	return nodeIndex == 1 || (t.affectsZone && nodeIndex%zoneCount == 1) || t.fault == powerLoss
}

// applyAction runs action, which may be nil, on all affected nodes at once.
func (t *trial) applyAction(ctx context.Context, action nodeAction) error {
	var group errgroup.Group
	for index, node := range t.cluster.Nodes {
		if action != nil && t.isAffected(index) {
			group.Go(func() error { return action(ctx, t, node) })
		}
	}
	return group.Wait()
}
