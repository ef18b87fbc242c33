package controller

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestCatalogGrowsWithTheCluster(t *testing.T) {
	m := newModel(t, 1, 1, 0)
	for _, expected := range []int{1, 3, 3, 5, 5} {
		m.addNodes(1, 1)
		m.run(3 * time.Second)
		require.Len(t, m.logs[ids.CatalogLog].voters, expected, "nodes=%d", len(m.state.Nodes()))
	}
}

func TestCatalogSpreadsToZonesThatJoinLater(t *testing.T) {
	m := newModel(t, 5, 1, 0)
	m.addNodes(6, 3)
	m.run(time.Minute)
	zoneCounts := map[string]int{}
	for _, node := range m.state.Log(ids.CatalogLog).VoterNodes() {
		zoneCounts[m.state.Node(node).Zone]++
	}
	require.ElementsMatch(t, []int{1, 2, 2}, slices.Collect(maps.Values(zoneCounts)))
}

func TestDeadNodeIsReplacedWithinItsZoneAfterRepairAfter(t *testing.T) {
	m := newModel(t, 9, 3, 600)
	m.fetchRounds = 1
	m.down[1] = true
	m.run(testRepairAfter - 2*time.Second)
	require.Zero(t, m.fetchedRoundCount)
	require.Equal(t, 200, m.countReplicas(1))

	m.run(10 * time.Second)
	require.Zero(t, m.countReplicas(1))
	require.Zero(t, m.state.Log(ids.CatalogLog).ReplicaOn(1))
	require.Equal(t, 600, m.countReplicas(4)+m.countReplicas(7))
	m.requireSettled(3)
}

func TestRoundsAreQuietOnlyWhileEverythingIsInOrder(t *testing.T) {
	m := newModel(t, 3, 1, 30)
	for _, fault := range []map[ids.NodeID]bool{m.down, m.slow, m.paused, m.suspect} {
		require.True(t, m.lastPlan.Quiet)
		fault[3] = true
		m.run(time.Second)
		require.False(t, m.lastPlan.Quiet)
		clear(fault)
		m.run(5 * time.Minute)
	}
}

func TestRoundsAreQuietSoonAfterRepeatedFaults(t *testing.T) {
	m := newModel(t, 3, 1, 30)
	for _, fault := range []map[ids.NodeID]bool{m.slow, m.slow, m.slow, m.paused} {
		m.run(2 * time.Minute)
		fault[3] = true
		m.run(3 * time.Second)
		clear(fault)
		m.run(minHoldDown + 3*time.Second)
		require.True(t, m.lastPlan.Quiet)
	}
}

func TestDeadReplicaStaysWithoutASpareNode(t *testing.T) {
	m := newModel(t, 3, 1, 10)
	m.down[3] = true
	m.run(3 * testRepairAfter)
	require.Zero(t, m.moveCount)
}

func TestLogWithoutAMajorityIsNotChanged(t *testing.T) {
	m := newModel(t, 9, 1, 1)
	log := m.state.Logs()[0]
	m.down[log.Voters[0].Node()], m.down[log.Voters[1].Node()] = true, true
	m.run(3 * testRepairAfter)
	require.Same(t, log, m.state.Logs()[0])
}

func TestReplacedNodeHandsOverAtOnceAndLeavesTheCatalog(t *testing.T) {
	m := newModel(t, 3, 1, 600)
	m.down[2] = true
	m.setNodeState(2, catalog.NodeReplaced)
	m.putNode(catalog.Node{ID: 4, Name: "n2", State: catalog.NodeActive})
	m.run(8 * time.Second)
	require.Equal(t, 600, m.countReplicas(4))
	require.Nil(t, m.state.Node(2))
	m.requireSettled(3)
}

func TestRepairWaitsForTheSuccessorOfAReplacedNode(t *testing.T) {
	replaceNode := func() *model {
		m := newModel(t, 6, 3, 600)
		m.down[2] = true
		m.setNodeState(2, catalog.NodeReplaced)
		m.putNode(catalog.Node{ID: 7, Name: "n2", Zone: m.state.Node(2).Zone, State: catalog.NodeActive})
		m.down[7] = true
		m.run(successorTimeout - time.Second)
		require.Zero(t, m.moveCount)
		return m
	}
	t.Run("successor starts", func(t *testing.T) {
		m := replaceNode()
		formerCount := m.countReplicas(2)
		m.down[7] = false
		m.run(5 * time.Second)
		require.Equal(t, formerCount, m.countReplicas(7))
		m.requireSettled(3)
	})
	t.Run("successor is drained", func(t *testing.T) {
		m := replaceNode()
		m.setNodeState(7, catalog.NodeDraining)
		formerCount := m.countReplicas(2)
		m.down[7] = false
		m.run(5 * time.Second)
		require.Equal(t, formerCount, m.countReplicas(7))
	})
	t.Run("successor stays down", func(t *testing.T) {
		m := replaceNode()
		m.run(6 * time.Second)
		require.Nil(t, m.state.Node(2))
		require.Zero(t, m.countReplicas(7))
		m.requireSettled(3)
	})
}

func TestMoveToANodeThatDiesIsRedirected(t *testing.T) {
	m := newModel(t, 5, 1, 1)
	log := m.state.Logs()[0]
	nodes := log.VoterNodes()
	nodes[2] = slices.DeleteFunc(m.state.NodeIDs(), func(id ids.NodeID) bool { return log.ReplicaOn(id) != 0 })[0]
	m.down[nodes[2]] = true
	m.state = m.state.Apply(&catalog.Delta{PutLogs: []catalog.Log{log.StartMove(nodes)}})
	m.run(testRepairAfter + 5*time.Second)
	require.Zero(t, m.countReplicas(nodes[2]))
	m.requireSettled(3)
}

func TestDecommissioningSurvivesChangesOfController(t *testing.T) {
	m := newModel(t, 4, 1, 2000)
	m.setNodeState(1, catalog.NodeDecommissioning)
	for range 10 {
		m.controller = New(DefaultLendAfter, testRepairAfter)
		m.run(time.Second)
		require.LessOrEqual(t, m.moveCount, 3*maxRepairsPerNode)
	}
	require.Nil(t, m.state.Node(1))
	m.requireSettled(3)
}

func TestNewControllerKeepsAnUnreachableNodeWithArchives(t *testing.T) {
	m := newModel(t, 4, 1, 1)
	m.nodeWithArchives = 1
	m.setNodeState(1, catalog.NodeDecommissioning)
	m.run(10 * time.Second)
	m.down[1] = true
	m.run(2 * time.Second)
	require.Zero(t, m.countReplicas(1))
	require.NotNil(t, m.state.Node(1))
	m.controller = New(DefaultLendAfter, testRepairAfter)
	m.run(2 * time.Second)
	require.NotNil(t, m.state.Node(1))
	m.run(testRepairAfter)
	require.Nil(t, m.state.Node(1))
}

func TestUnreachableNodeThatReportedNoArchivesIsRemovedAtOnce(t *testing.T) {
	m := newModel(t, 4, 1, 1)
	m.run(time.Second)
	m.down[1] = true
	m.setNodeState(1, catalog.NodeDecommissioning)
	m.run(5 * time.Second)
	require.Nil(t, m.state.Node(1))
}

func TestDrainedNodeGetsTheReplicasThatNoOtherCanTake(t *testing.T) {
	m := newModel(t, 4, 1, 100)
	m.setNodeState(1, catalog.NodeDraining)
	m.down[2] = true
	m.run(10 * time.Minute)
	require.Zero(t, m.countReplicas(2))
	require.Equal(t, m.countReplicas(3), m.countReplicas(1))
}

func TestDrainingMovesOnlyLeaders(t *testing.T) {
	m := newModel(t, 4, 1, 400)
	m.setNodeState(2, catalog.NodeDraining)
	m.run(time.Minute)
	require.Zero(t, m.sumLeaderLoad(2))
	require.Zero(t, m.moveCount)
}

func TestReplicaCountChanges(t *testing.T) {
	m := newModel(t, 6, 3, 1)
	for _, replicaCount := range []int{5, 3, 1, 3} {
		log := *m.state.Logs()[0]
		log.ReplicaCount = replicaCount
		m.state = m.state.Apply(&catalog.Delta{PutLogs: []catalog.Log{log}})
		m.run(3 * time.Second)
		m.requireSettled(replicaCount)
	}
}

func TestShrinkingLogRemovesUnreachableNodesFirst(t *testing.T) {
	for index := range 3 {
		m := newModel(t, 6, 3, 1)
		log := *m.state.Logs()[0]
		kept := log.Voters[index]
		m.logs[log.ID].leader = kept.Node()
		m.unreachable = map[ids.NodeID]bool{}
		for _, voter := range log.Voters {
			m.unreachable[voter.Node()] = voter != kept
		}
		log.ReplicaCount = 1
		m.state = m.state.Apply(&catalog.Delta{PutLogs: []catalog.Log{log}})
		m.run(time.Second)
		require.Equal(t, []ids.ReplicaID{kept}, m.state.Log(log.ID).Voters)
	}
}

// The replicas of an idle log are caught up even on a full disk.
func TestShrinkingLogRemovesUnhealthyNodesFirst(t *testing.T) {
	for index := range 5 {
		m := newModel(t, 5, 1, 1)
		nodes := m.resizeFirstLog(5)
		nodes = slices.Concat(nodes[index:], nodes[:index])
		m.slow[nodes[0]], m.slow[nodes[1]] = true, true
		m.run(time.Second)
		require.ElementsMatch(t, nodes[2:], m.resizeFirstLog(3))
	}
}

func TestShrinkingLogKeepsTheZoneOfAnUnhealthyNode(t *testing.T) {
	for index := range 5 {
		m := newModel(t, 5, 3, 1)
		m.slow[m.resizeFirstLog(5)[index]] = true
		m.run(time.Second)
		zones := map[string]bool{}
		for _, node := range m.resizeFirstLog(3) {
			zones[m.state.Node(node).Zone] = true
		}
		require.Len(t, zones, 3)
	}
}

// resizeFirstLog changes the replica count of the first log, and returns the nodes of its voters 3 s later.
func (m *model) resizeFirstLog(replicaCount int) []ids.NodeID {
	log := *m.state.Logs()[0]
	log.ReplicaCount = replicaCount
	m.state = m.state.Apply(&catalog.Delta{PutLogs: []catalog.Log{log}})
	m.run(3 * time.Second)
	return m.state.Log(log.ID).VoterNodes()
}

func TestPausedReplicasLeaveOnlyAnUnhealthyNode(t *testing.T) {
	m := newModel(t, 4, 1, 40)
	m.paused[2] = true
	m.run(2 * testRepairAfter)
	require.Zero(t, m.moveCount, "one long recovery on a healthy node")

	m.slow[2] = true
	m.run(2 * testRepairAfter)
	require.Zero(t, m.countReplicas(2))
}

func TestPausesBetweenRoundsCount(t *testing.T) {
	m := newModel(t, 4, 1, 40)
	m.pauseCounts = map[ids.NodeID]uint32{2: 1}
	m.run(2 * testRepairAfter)
	require.Zero(t, m.moveCount, "one pause")

	for range 2 * repeatedPauseCount {
		m.pauseCounts[2]++
		m.run(testRepairAfter / repeatedPauseCount)
	}
	require.Zero(t, m.countReplicas(2))
}

func TestNodeWithAHungDiskIsReplacedAlthoughItAnswers(t *testing.T) {
	m := newModel(t, 4, 1, 40)
	m.slow[2], m.hung[2] = true, true
	m.run(testRepairAfter + 5*time.Second)
	require.Zero(t, m.countReplicas(2))
}

func TestSuspectReplicasGetAnElectionOnceEveryVoterIsUp(t *testing.T) {
	m := newModel(t, 3, 1, 30)
	m.slow[3] = true
	m.run(time.Second)
	m.suspect[3] = true
	m.run(unanimousElectionInterval)
	require.Equal(t, len(m.state.AllLogs()), m.transferCount)
	require.Zero(t, m.moveCount)
	require.Zero(t, m.sumLeaderLoad(3))
}

func TestVoterThatHasPausedDoesNotPostponeTheUnanimousElection(t *testing.T) {
	m := newModel(t, 3, 1, 30)
	m.slow[3] = true
	m.run(time.Second)
	for count := range uint32(3) {
		m.pauseCounts = map[ids.NodeID]uint32{1: count, 2: count}
		m.run(time.Second)
	}
	m.suspect[3] = true
	m.run(unanimousElectionInterval)
	require.Equal(t, len(m.state.AllLogs()), m.transferCount)
}

func TestGrowthEndsBalancedAndStopsMoving(t *testing.T) {
	const logCount = 2000
	m := newModel(t, 6, 3, logCount)
	random := rand.New(rand.NewPCG(1, 2))
	drawLoads := func() (total float64) {
		for i, log := range m.state.Logs() {
			mean := 2200 / math.Pow(float64(i+1), 0.8)
			m.logs[log.ID].appendsPerSecond = max(0, mean+math.Sqrt(mean)*random.NormFloat64())
			total += m.logs[log.ID].appendsPerSecond + idleLoad
		}
		return total
	}
	totalLoad := drawLoads()
	catalogLog := m.state.Log(ids.CatalogLog)
	m.addNodes(6, 3)
	m.run(2 * time.Minute)
	require.Same(t, catalogLog, m.state.Log(ids.CatalogLog))
	t.Logf("%d moves and %d transfers", m.moveCount, m.transferCount)
	for _, id := range m.state.NodeIDs() {
		t.Logf("node=%d replicas=%d load=%.2f of the mean", id, m.countReplicas(id), m.sumLeaderLoad(id)*12/totalLoad)
		require.InEpsilon(t, 3*logCount/12, m.countReplicas(id), 0.15, "node=%d", id)
		require.InEpsilon(t, totalLoad/12, m.sumLeaderLoad(id), 0.15, "node=%d", id)
	}
	for range 60 {
		drawLoads()
		m.run(time.Second)
		require.Zero(t, m.moveCount+m.transferCount)
	}
}

func TestLeadersReturnOnlyAfterTheHoldDown(t *testing.T) {
	m := newModel(t, 3, 1, 300)
	m.slow[1] = true
	m.run(time.Minute)
	require.Zero(t, m.sumLeaderLoad(1))

	m.slow[1] = false
	m.run(2 * minHoldDown)
	require.Zero(t, m.sumLeaderLoad(1))
	m.run(time.Minute)
	require.InEpsilon(t, 100, m.sumLeaderLoad(1), 0.15)
}

func TestBalancingWaitsWhileTransfersAreSlow(t *testing.T) {
	m := newModel(t, 3, 1, 30)
	m.slow[1] = true
	m.run(time.Minute)
	for _, log := range m.logs {
		log.appendsPerSecond = 100
	}
	m.slow[1], m.isTransferSlow = false, true
	m.run(3 * time.Minute)
	require.Zero(t, m.sumLeaderLoad(1))

	m.isTransferSlow = false
	m.run(time.Minute)
	require.Positive(t, m.sumLeaderLoad(1))
}

func TestBalancingBacksOffWhenReplicasUndoItsTransfers(t *testing.T) {
	m := newModel(t, 3, 1, 3)
	m.slow[1], m.hidesSlowness = true, true
	m.run(time.Hour)
	t.Logf("%d transfers in the first hour", m.transferCount)
	require.NotZero(t, m.transferCount)
	m.run(time.Hour)
	require.LessOrEqual(t, m.transferCount, 2*len(m.state.Logs()))
}
