package controller

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/knownbug"
)

// setZipfLoads gives the logs totalLoad appends per second, in an order that seed selects.
func (m *model) setZipfLoads(totalLoad float64, seed uint64) {
	logs := m.state.Logs()
	sum := 0.0
	for rank := range logs {
		sum += math.Pow(float64(rank+1), -0.8)
	}
	for rank, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(logs)) {
		m.logs[logs[index].ID].appendsPerSecond = totalLoad * math.Pow(float64(rank+1), -0.8) / sum
	}
}

// measureLoads returns the sorted loads of the nodes' replicas and leaders, as multiples of their means.
func (m *model) measureLoads() (replicaLoads, leaderLoads []float64) {
	nodeCount := len(m.state.NodeIDs())
	total := 0.0
	replicaLoads = make([]float64, nodeCount)
	leaderLoads = make([]float64, nodeCount)
	for _, log := range m.logs {
		total += log.appendsPerSecond
	}
	for _, log := range m.logs {
		share := log.appendsPerSecond * float64(nodeCount) / total
		leaderLoads[log.leader-1] += share
		for _, voter := range log.voters {
			replicaLoads[voter.Node()-1] += share / 3
		}
	}
	slices.Sort(replicaLoads)
	slices.Sort(leaderLoads)
	return replicaLoads, leaderLoads
}

func (m *model) countMaxPeers() (count int) {
	peers := map[ids.NodeID]map[ids.NodeID]bool{}
	for _, log := range m.state.Logs() {
		for _, node := range log.VoterNodes() {
			if peers[node] == nil {
				peers[node] = map[ids.NodeID]bool{}
			}
			for _, peer := range log.VoterNodes() {
				peers[node][peer] = true
			}
			count = max(count, len(peers[node])-1)
		}
	}
	return count
}

func TestSixtyNodesBalanceAZipfLoad(t *testing.T) {
	const hotLogCount = 4 // Each is busier than a node's share of the leader load.
	m := newModel(t, 60, 3, 2000)
	m.setZipfLoads(400_000, 1)
	var replicaLoads, leaderLoads []float64
	for _, duration := range []time.Duration{
		0, 5 * time.Second, 10 * time.Second, 15 * time.Second, 30 * time.Second, 3 * time.Minute,
	} {
		m.run(duration)
		replicaLoads, leaderLoads = m.measureLoads()
		t.Logf("after %v more: %d moves, %d transfers, replica load up to %.2f, leader load %.2f to %.2f",
			duration, m.moveCount, m.transferCount, replicaLoads[59], leaderLoads[0], leaderLoads[59-hotLogCount])
	}
	require.Less(t, replicaLoads[59], 1.55)
	require.Less(t, leaderLoads[59-hotLogCount], 1.15)
	// The other nodes in the group of the busiest log have little left to lead.
	require.Greater(t, leaderLoads[0], 0.7)
	require.Greater(t, leaderLoads[5], 0.8)
	knownbug.ExpectFailure(t, "uneven-load", func(t require.TestingT) { require.Less(t, replicaLoads[59], 1.5) })
	knownbug.ExpectFailure(t, "uneven-load", func(t require.TestingT) { require.Greater(t, leaderLoads[0], 0.85) })
	m.run(3 * time.Minute)
	require.Zero(t, m.moveCount+m.transferCount)
}

func TestBurstCopiesNoData(t *testing.T) {
	m := newModel(t, 30, 3, 2000)
	m.setZipfLoads(200_000, 1)
	m.run(5 * time.Second)
	require.Zero(t, m.moveCount)
	m.setZipfLoads(0, 1)
	m.run(2 * time.Minute)
	require.Zero(t, m.moveCount)
}

func TestAlternatingLoadMovesEverFewerReplicas(t *testing.T) {
	m := newModel(t, 12, 3, 200)
	moveCounts := make([]int, 4)
	for phase := range 40 {
		m.setZipfLoads(100_000, uint64(phase%2))
		m.run(2 * time.Minute)
		moveCounts[phase/10] += m.moveCount
	}
	t.Logf("moves in each 20 minutes: %v", moveCounts)
	require.LessOrEqual(t, moveCounts[3], moveCounts[0]/10)
}

func TestGrowthSettlesWhileNodesAreOftenSlow(t *testing.T) {
	m := newModel(t, 6, 3, 2000)
	m.setZipfLoads(40_000, 1)
	m.addNodes(6, 3)
	m.keepsLeaders = true
	// A saturated disk that all nodes share: one node reports a slow fsync in most rounds, and all do now and then.
	for second := range 150 {
		clear(m.slow)
		for _, id := range m.state.NodeIDs() {
			m.slow[id] = second%15 >= 13 || int(id) == second%12+1
		}
		m.run(time.Second)
	}
	clear(m.slow)
	_, leaderLoads := m.measureLoads()
	require.Less(t, leaderLoads[11], 1.15)
	require.Greater(t, leaderLoads[0], 0.85)
	for _, id := range m.state.NodeIDs() {
		require.InEpsilon(t, 500, m.countReplicas(id), 0.15, "node=%d", id)
	}
}

func TestLosingATwentiethOfTheNodesMovesLittleElse(t *testing.T) {
	const nodeCount, logCount = 100, 5000
	m := newModel(t, nodeCount, 3, logCount)
	lostCount := 0
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(nodeCount)[:nodeCount/20] {
		m.down[ids.NodeID(index+1)] = true
		lostCount += m.countReplicas(ids.NodeID(index + 1))
	}
	m.run(testRepairAfter + 90*time.Second)
	t.Logf("%d replicas lost, %d copies, %d transfers, %d peers",
		lostCount, m.copyCount, m.transferCount, m.countMaxPeers())
	require.LessOrEqual(t, m.copyCount, 2*lostCount)
	require.LessOrEqual(t, m.countMaxPeers(), 20)
	m.run(time.Minute)
	require.Zero(t, m.moveCount)
}

// BenchmarkRound reports the mean and the longest PlanRound for 1,000 nodes and 100,000 logs.
func BenchmarkRound(b *testing.B) {
	const nodeCount = 1000
	for _, phase := range []struct {
		name  string
		begin func(*model)
	}{
		{"idle", func(*model) {}},
		{"load", func(m *model) { m.setZipfLoads(2_000_000, 1) }},
		{"tenth-loaded", func(m *model) {
			for _, log := range m.state.Logs()[:10*nodeCount] {
				m.logs[log.ID].appendsPerSecond = 100
			}
		}},
		{"growth", func(m *model) { m.addNodes(nodeCount/10, 3) }},
		{"repair", func(m *model) {
			for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(nodeCount)[:nodeCount/20] {
				m.down[ids.NodeID(index+1)] = true
			}
		}},
	} {
		b.Run(phase.name, func(b *testing.B) {
			m := newModel(b, nodeCount, 3, 100*nodeCount)
			phase.begin(m)
			for b.Loop() {
				m.run(time.Minute)
			}
			var total time.Duration
			for _, duration := range m.roundDurations {
				total += duration
			}
			b.ReportMetric(total.Seconds()*1000/float64(len(m.roundDurations)), "mean-ms/round")
			b.ReportMetric(slices.Max(m.roundDurations).Seconds()*1000, "max-ms/round")
			b.ReportMetric(float64(m.copyCount), "copies")
			b.ReportMetric(float64(m.countMaxPeers()), "peers")
		})
	}
}
