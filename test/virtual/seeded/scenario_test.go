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
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/test/fault/history"
	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

const logCount = 2

// scenario is the run of one seed. The clients' goroutines use only history, startTime, and the names and
// recorded calls of the logs.
type scenario struct {
	*virtual.Cluster
	t         *testing.T
	random    *rand.Rand
	startTime time.Time
	history   history.History
	logs      []*logState
	// upgrade is nil in a run that starts at ids.MaxClusterVersion.
	upgrade *upgradePlan
	// hasEvictions means that the nodes have a backup, and may evict.
	hasEvictions bool
	// isArchived has the records of all archives that have been exported.
	isArchived map[history.ID]bool
	archives   []*weirv1.Archive

	// members are the nodes that have not been decommissioned. They are never fewer than initialNodeCount.
	members          []*virtual.Node
	initialNodeCount int
	// leavingNode, if not nil, is being decommissioned and is not among members.
	leavingNode *virtual.Node
	disks       map[*virtual.Node]*diskState
	faults      faultState
	// damagedNode, if not nil, has a disk that has lost synced data since the cluster was last healthy.
	damagedNode *virtual.Node
	// hasDamagedDisk means that any node has been damagedNode. Only then may an archive have unverified records.
	hasDamagedDisk bool
	// hasRestartedNode means that a process has started since the cluster was last healthy.
	hasRestartedNode bool
	// hasSteppedClock means that the timestamp of a record may precede the creation of its log.
	hasSteppedClock bool
}

func newScenario(t *testing.T, c *virtual.Cluster, random *rand.Rand, plan *upgradePlan) *scenario {
	s := &scenario{
		Cluster: c, t: t, random: random, upgrade: plan, startTime: time.Now().Truncate(time.Hour),
		initialNodeCount: len(c.Nodes), disks: map[*virtual.Node]*diskState{}, isArchived: map[history.ID]bool{},
		hasEvictions: c.ObjectStore != nil,
	}
	for index := range uint32(logCount) {
		log := &logState{
			index: index, name: fmt.Sprintf("log-%d", index), acknowledged: make(chan struct{}),
			appends: map[history.ID]*history.Append{}, probeWriter: s.history.AddWriter(valueBytes, true),
		}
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

// listActiveNodes returns the members and the leaving node.
func (s *scenario) listActiveNodes() []*virtual.Node {
	nodes := slices.Clone(s.members)
	if s.leavingNode != nil {
		nodes = append(nodes, s.leavingNode)
	}
	return nodes
}

// healFaults ends every fault and starts every member.
func (s *scenario) healFaults() {
	s.logEvent("heals all faults")
	s.Network.Heal()
	s.faults = faultState{}
	for _, node := range s.listActiveNodes() {
		node.LosePowerBeforeWrite(0)
		node.SetFrozen(false)
		node.Disk.SetSpeed(disk.DefaultSpeed)
		node.Disk.SetFull(false)
		s.startNode(node)
	}
}

func (s *scenario) requireNoExit(node *virtual.Node) {
	err := node.ExitError()
	// A damaged or new directory lacks files, which the node cannot create on a full disk.
	lacksFiles := node == s.damagedNode || s.disks[node].lastWrite.Load() == nil
	if !lacksFiles || !errors.Is(err, vfs.ErrNoSpace) {
		require.NoError(s.t, err, "%s exited", node.Name)
	}
}

func (s *scenario) startNode(node *virtual.Node) {
	s.requireNoExit(node)
	s.hasRestartedNode = s.hasRestartedNode || !node.IsRunning()
	node.Start()
}

// restoreHealth heals the faults, and waits until an operator may take the next disk away.
func (s *scenario) restoreHealth() {
	s.healFaults()
	s.finishDecommissioning()
	s.waitForHealthyStatus()
	if s.damagedNode != nil {
		// Damage to stored records is repaired only once something has read them.
		s.WaitUntil("the damage is repaired", s.CompareReplicas)
		s.waitForHealthyStatus()
	}
	s.logEvent("finds the cluster healthy")
	s.damagedNode = nil
	s.hasRestartedNode = false
}

func (s *scenario) waitForHealthyStatus() { s.WaitUntil("the cluster is healthy", s.checkHealth) }

// checkHealth exports the archives that the status lists, and returns an error unless that status is healthy.
func (s *scenario) checkHealth(ctx context.Context) error {
	for _, node := range s.members {
		s.requireNoExit(node)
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
}

func (s *scenario) checkFinalState() {
	for _, log := range s.logs {
		require.NoError(s.t, s.endPeriod(log, time.Minute), "read %s", log.name)
	}
	var acknowledgedCount, readCount int
	for _, log := range s.logs {
		logAcknowledgedCount, logReadCount := s.checkPeriods(log)
		s.checkOffsetsAreUnique(log)
		acknowledgedCount += logAcknowledgedCount
		readCount += logReadCount
	}
	require.Positive(s.t, acknowledgedCount)
	s.t.Logf("virtualSeconds=%.0f acknowledgedCount=%d readCount=%d",
		s.getTime().Seconds(), acknowledgedCount, readCount)
	s.VerifyReplicas()
	s.checkSealedSegments()
}

func (s *scenario) logReplicasAfterFailure() {
	if !s.t.Failed() {
		return
	}
	s.logTransferStacks()
	for _, node := range s.Nodes {
		for _, replica := range s.listHostedReplicas(node) {
			s.logEvent("ends with", "replica", replica)
		}
	}
}

// listHostedReplicas returns nil if node does not answer.
func (s *scenario) listHostedReplicas(node *virtual.Node) (replicas []*weirv1.ReplicaStatus) {
	// The first call after a power loss finds a broken connection.
	_ = virtual.Retry(s.t.Context(), operationTimeout/4, func(ctx context.Context) error {
		status, err := node.Admin.GetNodeStatus(ctx, &weirv1.GetNodeStatusRequest{})
		replicas = status.GetReplicas()
		return err
	})
	return replicas
}
