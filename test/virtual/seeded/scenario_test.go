package seeded

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/fault/history"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

const logCount = 2

// scenario is the run of one seed. The clients' goroutines use only history, startTime and the names of the logs.
type scenario struct {
	*virtual.Cluster
	t         *testing.T
	random    *rand.Rand
	startTime time.Time
	history   history.History
	logs      []*logState
	// isArchived has the records of all archives that have been exported.
	isArchived map[history.ID]bool

	// members are the nodes that have not been decommissioned. They are never fewer than initialNodeCount.
	members          []*virtual.Node
	initialNodeCount int
	// leavingNode, if not nil, is being decommissioned and is not among members.
	leavingNode *virtual.Node
	disks       map[*virtual.Node]*diskState
	// hasDamagedDisk means that a disk has lost synced data since the cluster was last healthy.
	hasDamagedDisk bool
}

func newScenario(t *testing.T, c *virtual.Cluster, random *rand.Rand) *scenario {
	s := &scenario{
		Cluster: c, t: t, random: random, startTime: time.Now().Truncate(time.Hour),
		initialNodeCount: len(c.Nodes), disks: map[*virtual.Node]*diskState{}, isArchived: map[history.ID]bool{},
	}
	for index := range uint32(logCount) {
		log := &logState{index: index, name: fmt.Sprintf("log-%d", index), acknowledged: make(chan struct{})}
		s.logs = append(s.logs, log)
		s.WaitUntil("the log exists", func(ctx context.Context) error { return s.createLog(ctx, c.Nodes[0], log) })
		s.FindLeader(log.name)
	}
	for _, node := range c.Nodes {
		s.addMember(node)
	}
	return s
}

func (s *scenario) addMember(node *virtual.Node) {
	s.members = append(s.members, node)
	s.disks[node] = observeDisk(node)
}

// getTime returns the time as the messages of the nodes show it.
func (s *scenario) getTime() time.Duration { return time.Since(s.startTime) }

func (s *scenario) logEvent(event string, attributes ...any) {
	s.Logger.Info("TEST "+event, attributes...)
}

func (s *scenario) sleepBetween(minimum, maximum time.Duration) {
	time.Sleep(drawDuration(s.random, minimum, maximum))
}

func (s *scenario) drawBool() bool            { return s.random.IntN(2) == 0 }
func (s *scenario) drawLog() *logState        { return drawElement(s.random, s.logs...) }
func (s *scenario) drawMember() *virtual.Node { return drawElement(s.random, s.members...) }

func (s *scenario) shuffleNodes(nodes []*virtual.Node) []*virtual.Node {
	nodes = slices.Clone(nodes)
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// healFaults ends every fault and starts every member.
func (s *scenario) healFaults() {
	s.logEvent("heals all faults")
	s.Network.Heal()
	nodes := s.members
	if s.leavingNode != nil {
		nodes = append(slices.Clone(nodes), s.leavingNode)
	}
	for _, node := range nodes {
		node.LosePowerBeforeWrite(0)
		node.SetFrozen(false)
		node.Disk.SetSpeed(disk.DefaultSpeed)
		s.startNode(node)
	}
}

func (s *scenario) startNode(node *virtual.Node) {
	require.NoError(s.t, node.ExitError(), "%s exited", node.Name)
	node.Start()
}

// restoreHealth heals the faults, and waits until an operator may take the next disk away.
func (s *scenario) restoreHealth() {
	s.healFaults()
	s.finishDecommissioning()
	s.waitForHealthyStatus()
	if s.hasDamagedDisk {
		// Damage to stored records is repaired only once something has read them.
		s.WaitUntil("the damage is repaired", s.CompareReplicas)
		s.waitForHealthyStatus()
	}
	s.logEvent("finds the cluster healthy")
	s.hasDamagedDisk = false
}

func (s *scenario) waitForHealthyStatus() {
	s.WaitUntil("the cluster is healthy", func(ctx context.Context) error {
		for _, node := range s.members {
			require.NoError(s.t, node.ExitError(), "%s exited", node.Name)
		}
		status, err := s.members[0].Admin.GetStatus(ctx, &weirv1.GetStatusRequest{})
		for _, node := range status.GetNodes() {
			for _, archive := range node.Archives {
				err = errors.Join(err, s.exportArchive(ctx, archive))
			}
		}
		if err == nil && (status.Health != "healthy" || len(status.Nodes) != len(s.members)) {
			return fmt.Errorf("health=%s nodeCount=%d problems=%v", status.Health, len(status.Nodes), status.Problems)
		}
		return err
	})
}

func (s *scenario) checkFinalState() {
	for _, log := range s.logs {
		require.NoError(s.t, s.endPeriod(log, time.Minute), "read %s", log.name)
	}
	var acknowledgedCount, readCount int
	for _, log := range s.logs {
		for _, contents := range log.contents {
			verdict := s.history.Check(map[uint32]history.Contents{log.index: contents})
			require.Empty(s.t, verdict.Examples, "violations=%v period=%+v", verdict.Counts, contents.Period)
			acknowledgedCount += verdict.AcknowledgedCount
			readCount += verdict.ReadCount
		}
	}
	require.Positive(s.t, acknowledgedCount)
	s.t.Logf("virtualSeconds=%.0f acknowledgedCount=%d readCount=%d",
		s.getTime().Seconds(), acknowledgedCount, readCount)
	s.VerifyReplicas()
}

func (s *scenario) logReplicasAfterFailure() {
	if !s.t.Failed() {
		return
	}
	for _, node := range s.Nodes {
		ctx, cancel := context.WithTimeout(s.t.Context(), operationTimeout)
		status, _ := node.Admin.GetNodeStatus(ctx, &weirv1.GetNodeStatusRequest{}) // The node may be down.
		cancel()
		for _, replica := range status.GetReplicas() {
			s.logEvent("ends with", "replica", replica)
		}
	}
}
