package seeded

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

const (
	// resumeTimeout is the bound of P5.
	resumeTimeout = 5 * time.Second
	// slowerSyncLatency is no fault, but makes a node degraded beside a peer with disk.DefaultSpeed.
	slowerSyncLatency = 60 * time.Millisecond
)

// faultState is what the actions have done since healFaults.
type faultState struct {
	// nodes has each node with a fault other than a crash, and one end of each faulty link.
	nodes []*virtual.Node
	// isIntermittent means that a fault may let some requests succeed and others fail.
	isIntermittent bool
}

func (s *scenario) recordFault(isIntermittent bool, nodes ...*virtual.Node) {
	s.faults.nodes = append(s.faults.nodes, nodes...)
	s.faults.isIntermittent = s.faults.isIntermittent || isIntermittent
}

func (s *scenario) listFaultyNodes() []*virtual.Node {
	return slices.DeleteFunc(s.listActiveNodes(), func(node *virtual.Node) bool {
		return node.IsRunning() && node != s.damagedNode && !slices.Contains(s.faults.nodes, node)
	})
}

// injectLastingFault gives one node a fault, before or after another node's restart or an administrative operation.
func (s *scenario) injectLastingFault() {
	s.restoreHealth()
	replicas := s.FindReplicas(s.drawLog().name)
	victim := drawElement(s.random, replicas[0], drawElement(s.random, replicas...))
	injectFault := drawElement(s.random, s.hangDisk, s.hangDisk, s.fillDisk, s.fillDisk, s.freezeNode,
		func(node *virtual.Node) { s.crashNodes(node) },
		func(node *virtual.Node) { s.isolateNodes([]*virtual.Node{node}) })
	others := slices.DeleteFunc(replicas, func(node *virtual.Node) bool { return node == victim })
	if s.random.IntN(3) == 0 {
		s.logEvent("gives the other replicas slower disks")
		for _, node := range others {
			node.Disk.SetSpeed(disk.Speed{SyncLatency: slowerSyncLatency})
		}
		s.sleepBetween(0, 2*time.Second)
	}
	other := drawElement(s.random, others...)
	restart := []func(){other.Kill, func() { s.startNode(other) }}
	operation := drawElement(s.random, s.moveReplica, s.changeReplicaCount, s.transferLeader)
	steps := drawElement(s.random, nil, restart, []func(){operation})
	for _, step := range slices.Insert(steps, s.random.IntN(len(steps)+1), func() { injectFault(victim) }) {
		s.sleepBetween(0, 500*time.Millisecond)
		step()
	}
	s.checkProgress()
}

// probe has the results of two appends to a log, and its status between them.
type probe struct {
	firstErr, secondErr error
	status              *weirv1.LogStatus
}

// checkProgress requires, while the current faults last, that each log with a healthy majority takes appends within
// resumeTimeout, and that the status tells which logs take none.
func (s *scenario) checkProgress() {
	for _, node := range s.listActiveNodes() {
		node.LosePowerBeforeWrite(0)
	}
	defer s.startReplicaSampling()()
	time.Sleep(resumeTimeout - weirv1.DefaultAppendTimeout)
	faultyNames := virtual.ListNames(s.listFaultyNodes()...)
	observer := s.findObserver(faultyNames)
	if observer == nil {
		require.Greater(s.t, len(faultyNames), 1, "no healthy node answers")
		return
	}
	probes := make([]probe, len(s.logs))
	var calls errgroup.Group
	for index, log := range s.logs {
		calls.Go(func() (err error) {
			probes[index], err = s.probeLog(observer, log)
			return err
		})
	}
	require.NoError(s.t, calls.Wait(), "the healthy node %s has no status", observer.Name)
	for _, result := range probes {
		s.logEvent("has probed", "observer", observer.Name, "faulty_nodes", faultyNames, "status", result.status,
			"first_error", result.firstErr, "second_error", result.secondErr)
		s.checkProbe(result, faultyNames)
	}
}

// findObserver returns a member that has joined the cluster and is not among faultyNames, or nil.
func (s *scenario) findObserver(faultyNames []string) *virtual.Node {
	for _, node := range s.shuffleNodes(s.members) {
		if !slices.Contains(faultyNames, node.Name) && len(s.listHostedReplicas(node)) > 0 {
			return node
		}
	}
	return nil
}

func (s *scenario) probeLog(observer *virtual.Node, log *logState) (result probe, err error) {
	result.firstErr = s.appendProbe(log)
	status, err := observer.Admin.GetStatus(s.t.Context(), &weirv1.GetStatusRequest{LogSearch: log.name})
	if len(status.GetLogs()) > 0 {
		result.status = status.Logs[0]
	}
	result.secondErr = s.appendProbe(log)
	return result, err
}

// appendProbe appends from virtual.ClientHost, whose links have no faults. It repeats a call that fails before the
// timeout, as one to a log that has been deleted and created again does.
//
// With smallBacklogEntries and slower disks, the other publishers overload a log, which then refuses a part of all appends. If they
// get BUSY meanwhile, one of their appends that is sent and acknowledged in the time of the probe counts in its place.
func (s *scenario) appendProbe(log *logState) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), weirv1.DefaultAppendTimeout)
	defer cancel()
	startTime := int64(s.getTime())
	err := virtual.Retry(ctx, weirv1.DefaultAppendTimeout, func(ctx context.Context) error {
		operation, record := s.beginAppend(log.probeWriter, log)
		result, err := s.Client.AppendBatch(ctx, log.name, client.Batch{Records: []client.Record{record}})
		s.endAppend(operation, result, err)
		s.logEvent("has sent a probe", "log", log.name, "send_time", operation.StartTime, "error", err)
		return err
	})
	isOverloaded := s.Nodes[0].Settings.BacklogLimitEntries == smallBacklogEntries && log.busyTime.Load() >= startTime
	if isOverloaded && log.acknowledgedSendTime.Load() >= startTime {
		return nil
	}
	return err
}

func (s *scenario) checkProbe(result probe, faultyNames []string) {
	status := result.status
	isUnavailable := status.GetHealth() == "unavailable"
	if result.firstErr != nil && result.secondErr != nil && !s.faults.isIntermittent {
		require.True(s.t, isUnavailable, "the status hides that a log takes no appends")
	}
	faultyCount := 0
	for _, name := range faultyNames {
		// Restarted voters wait for a node that may have the only copy of an append: see P5 in docs/guarantees.md.
		if s.hasRestartedNode && strings.Contains(status.GetProblem(), "waiting for "+name) {
			return
		}
		if slices.Contains(status.GetNodes(), name) {
			faultyCount++
		}
	}
	// One node is a minority of every configuration, also of both halves of a joint one.
	if faultyCount <= 1 {
		require.NoError(s.t, result.firstErr, "a log with a healthy majority takes no appends")
		require.NoError(s.t, result.secondErr, "a log with a healthy majority takes no appends")
		require.False(s.t, isUnavailable, "the status is unavailable for a log that takes appends")
	}
}
