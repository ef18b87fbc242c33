package sweep

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/sys/timer"
	"github.com/saltmarsh/weir/test/machine"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

const (
	// powerOffDuration outlasts a failover.
	powerOffDuration = 2 * time.Second
	// powerPollInterval is the longest time between the power loss of the first node and that of the others.
	powerPollInterval = time.Millisecond
	// maxWriteNumber ends a sweep whose cases -run does not select.
	maxWriteNumber = 1000
	// conversionName is that of the one operation that begins at cluster version 3.
	conversionName = "conversion"
)

// operation is a change of the cluster that s.target takes part in. prepare returns the function that carries it out,
// repeating a failed command as an operator would.
type operation struct {
	name      string
	nodeCount int
	prepare   func(s *scenario) (run func())
}

var operations = []operation{
	{"join", 4, prepareJoin},
	{"rejoin-with-empty-disk", 3, func(s *scenario) func() {
		eraseDisks(s.target)
		return s.waitForTarget
	}},
	{"rejoin-with-lost-wal", 3, prepareLostWAL},
	{"return-of-replaced-disk", 3, prepareDiskReturn},
	{"deletion", 3, prepareDeletion},
	{conversionName, 4, prepareConversion},
	{"forced-recovery", 5, func(s *scenario) func() { return prepareRecovery(s, testLog) }},
	{"forced-recovery-of-catalog", 3, func(s *scenario) func() {
		return prepareRecovery(s, catalog.CatalogLogName, testLog)
	}},
}

func eraseDisks(nodes ...*virtual.Node) {
	for _, node := range nodes {
		node.Kill()
		node.Disk = disk.New()
	}
}

// waitForTarget returns once the target is a member and the cluster is healthy.
func (s *scenario) waitForTarget() {
	s.appendRecords(s.leader, 1)
	s.appendRecords(s.target, 1)
	// Unlike Cluster.WaitUntilHealthy, this also waits while no node runs.
	s.WaitUntil("the cluster is healthy", func(ctx context.Context) error {
		response, err := s.target.Admin.GetStatus(ctx, &weirv1.GetStatusRequest{})
		if len(response.GetProblems()) > 0 {
			return fmt.Errorf("problems=%v", response.Problems)
		}
		return err
	})
}

// prepareJoin adds a fifth node, which also becomes a voter of the catalog.
func prepareJoin(s *scenario) func() {
	s.target = s.AddNode()
	return func() {
		s.waitForTarget()
		s.WaitUntil("the catalog has five voters", func(ctx context.Context) error {
			request := &weirv1.DescribeLogRequest{Name: catalog.CatalogLogName}
			description, err := s.target.Admin.DescribeLog(ctx, request)
			if err == nil && len(description.Replicas) != 5 {
				return fmt.Errorf("replicas=%v", description.Replicas)
			}
			return err
		})
	}
}

func prepareLostWAL(s *scenario) func() {
	time.Sleep(checkpointDelay)
	s.target.Kill()
	for _, path := range s.target.Disk.ListFiles(virtual.DataDirectory) {
		if strings.Contains(path, "/wal/") {
			require.NoError(s.t, s.target.Disk.Files().Remove(path))
		}
	}
	require.NoError(s.t, s.target.Disk.Files().SyncAll("/"))
	return s.waitForTarget
}

// prepareDiskReturn ends a start without the data volume as soon as it has replaced the target's node ID.
func prepareDiskReturn(s *scenario) func() {
	volume := s.target.Disk
	eraseDisks(s.target)
	s.target.Start()
	s.WaitUntil("the empty disk has joined", func(context.Context) error {
		_, err := s.target.Disk.Files().Stat(virtual.DataDirectory + "/catalog")
		return err
	})
	s.target.Kill()
	s.target.Disk = volume
	return s.waitForTarget
}

func prepareDeletion(s *scenario) func() {
	const name = "deleted"
	s.CreateLogs(3, name)
	_, err := s.leader.Logs.Append(s.t.Context(), &weirv1.AppendRequest{Log: name, Records: []*weirv1.Record{{}}})
	require.NoError(s.t, err)
	time.Sleep(checkpointDelay)
	return func() {
		s.WaitUntil("the log is deleted", func(ctx context.Context) error {
			_, err := s.third.Admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: name})
			if status.Code(err) == codes.NotFound {
				return nil
			}
			return err
		})
		time.Sleep(2 * powerOffDuration)
		for _, node := range s.Nodes {
			s.WaitUntil("the log is not found", func(ctx context.Context) error {
				_, err := node.Logs.Read(ctx, &weirv1.ReadRequest{Log: name})
				require.Error(s.t, err, "%s serves the deleted log", node.Name)
				if status.Code(err) == codes.NotFound {
					return nil
				}
				return err
			})
		}
	}
}

// prepareRecovery leaves the target with the only replica of logs. It has every record, so none may be lost.
func prepareRecovery(s *scenario, logs ...string) func() {
	time.Sleep(time.Second)
	eraseDisks(s.leader, s.third)
	time.Sleep(powerOffDuration)
	return func() {
		for _, log := range logs {
			s.WaitUntil("log "+log+" is recovered", func(ctx context.Context) error {
				_, err := s.target.Admin.RecoverLog(ctx, &weirv1.RecoverLogRequest{Log: log, Confirm: true})
				if err == nil {
					return nil
				}
				// An earlier attempt may have taken effect without an answer.
				description, _ := s.target.Admin.DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: log})
				if description.GetLeader() != "" {
					return nil
				}
				return err
			})
		}
		s.leader.Start()
		s.third.Start()
		s.appendRecords(s.leader, 1)
		s.appendRecords(s.third, 1)
	}
}

// powerLoss selects the node whose writes are counted, and whether the other running nodes lose power with it.
type powerLoss struct {
	name       string
	selectNode func(*scenario) *virtual.Node
	isTotal    bool
}

func selectTarget(s *scenario) *virtual.Node { return s.target }

// selectCatalogLeader returns the target if the catalog has no leader.
func selectCatalogLeader(s *scenario) *virtual.Node {
	description, _ := s.Admin().DescribeLog(s.t.Context(), &weirv1.DescribeLogRequest{Name: catalog.CatalogLogName})
	if node := s.FindNode(description.GetLeader()); node != nil {
		return node
	}
	return s.target
}

var powerLosses = []powerLoss{
	{"target", selectTarget, false}, {"catalog-leader", selectCatalogLeader, false}, {"all-nodes", selectTarget, true},
}

// runWithPowerLoss starts the target and calls run. It reports whether run reached write writeNumber.
func (s *scenario) runWithPowerLoss(loss powerLoss, writeNumber int, run func()) bool {
	hasLostPower := false
	first := loss.selectNode(s)
	first.LosePowerBeforeWrite(writeNumber)
	s.target.Start()
	ctx, cancel := context.WithCancel(s.t.Context())
	var restarts sync.WaitGroup
	defer restarts.Wait()
	defer cancel()
	restarts.Go(func() {
		for first.IsRunning() && timer.Wait(ctx, powerPollInterval) {
		}
		hasLostPower = !first.IsRunning() && first.ExitError() == nil
		if hasLostPower {
			s.cyclePower(first, loss.isTotal)
		}
	})
	run()
	time.Sleep(time.Second)
	first.LosePowerBeforeWrite(0)
	cancel()
	restarts.Wait()
	return hasLostPower
}

func (s *scenario) cyclePower(first *virtual.Node, isTotal bool) {
	nodes := []*virtual.Node{first}
	for _, node := range s.Nodes {
		if isTotal && node.IsRunning() {
			node.LosePower()
			nodes = append(nodes, node)
		}
	}
	time.Sleep(powerOffDuration)
	for _, node := range nodes {
		node.Start()
	}
}

// getSampleStride keeps a few cases of each operation in a sample.
func getSampleStride() int { return min(*stride, 53) }

func TestPowerLossBeforeEveryWrite(t *testing.T) {
	machine.SkipLongTest(t)
	t.Parallel()
	for _, operation := range operations {
		for lossIndex, loss := range powerLosses {
			t.Run(operation.name+"/"+loss.name, func(t *testing.T) {
				t.Parallel()
				// A sample begins at another write for each kind of power loss.
				sweepWrites(t, operation, loss, 1+17*lossIndex%getSampleStride())
			})
		}
	}
}

// sweepWrites ends after the first case in which the operation is complete before the power loss.
func sweepWrites(t *testing.T, operation operation, loss powerLoss, firstWriteNumber int) {
	isPastLastWrite := false
	for writeNumber := firstWriteNumber; writeNumber <= maxWriteNumber; writeNumber += getSampleStride() {
		isPassed := t.Run(fmt.Sprint(writeNumber), func(t *testing.T) {
			options := virtual.Options{NodeCount: operation.nodeCount, Seed: uint64(writeNumber)}
			run := runScenario
			if operation.name == conversionName {
				run = runLegacyScenario
			}
			run(t, options, func(s *scenario) {
				isPastLastWrite = !s.runWithPowerLoss(loss, writeNumber, operation.prepare(s))
				require.False(s.t, isPastLastWrite && writeNumber == 1, "the operation wrote nothing")
				require.True(s.t, isPastLastWrite || writeNumber+getSampleStride() <= maxWriteNumber, "too many writes")
				s.requireRecovery()
			})
		})
		if !isPassed || isPastLastWrite {
			return
		}
	}
}
