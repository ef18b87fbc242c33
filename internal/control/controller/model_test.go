package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

const testRepairAfter = 30 * time.Second

// modelLog is a Raft group that completes a configuration change in one round if its new voters are up.
type modelLog struct {
	voters           []ids.ReplicaID
	leader           ids.NodeID
	commitIndex      float64
	appendsPerSecond float64
	// missingRounds has the rounds of fetching that each replica with only a tail needs.
	missingRounds map[ids.ReplicaID]int
}

// model is a cluster with one controller round per second.
type model struct {
	t          testing.TB
	controller *Controller
	now        time.Duration
	state      *catalog.State
	logs       map[ids.LogID]*modelLog
	baselines  map[ids.NodeID]*ReportBaseline
	// On a slow node, leaders move away by themselves.
	down, slow, hung, paused, suspect map[ids.NodeID]bool
	// fetchRounds is the time in which a new replica fetches a log's history, of storedBytes.
	fetchRounds int
	storedBytes uint64
	// diskRoomBytes has the nodes that report it.
	diskRoomBytes map[ids.NodeID]*uint64
	// isTransferSlow is reported for every log.
	isTransferSlow bool
	// unreachable nodes replicate, but do not answer the controller.
	unreachable      map[ids.NodeID]bool
	nodeWithArchives ids.NodeID
	// pauseCounts is reported for every replica on a node.
	pauseCounts map[ids.NodeID]uint32
	// hidesSlowness makes slow nodes report that they are healthy.
	hidesSlowness bool
	// keepsLeaders makes slow nodes keep their leaders, as they do while no follower is clearly healthier.
	keepsLeaders bool
	// The counters cover the last call of run. A move copies one or more replicas.
	moveCount, copyCount, transferCount, fetchedRoundCount int
	roundDurations                                         []time.Duration
	lastPlan                                               Plan
}

func newModel(t testing.TB, nodeCount, zoneCount, logCount int) *model {
	m := &model{
		t: t, controller: New(DefaultLendAfter, testRepairAfter), logs: map[ids.LogID]*modelLog{},
		state: catalog.NewState("cluster", catalog.Node{Name: "n1", Zone: "0"}),
		down:  map[ids.NodeID]bool{}, slow: map[ids.NodeID]bool{}, hung: map[ids.NodeID]bool{},
		paused: map[ids.NodeID]bool{}, suspect: map[ids.NodeID]bool{}, baselines: map[ids.NodeID]*ReportBaseline{},
	}
	m.addNodes(nodeCount-1, zoneCount)
	placer := BuildPlacer(m.state, func(ids.NodeID) bool { return true })
	var delta catalog.Delta
	for i := range logCount {
		nodes, err := placer.PlaceLog(3)
		require.NoError(t, err)
		delta.PutLogs = append(delta.PutLogs,
			catalog.NewLog(m.state.NextLogID+ids.LogID(i), fmt.Sprint("log-", i), nodes))
	}
	m.state = m.state.Apply(&delta)
	for _, log := range m.state.AllLogs() {
		m.logs[log.ID] = &modelLog{voters: log.Voters, leader: log.Voters[0].Node(), missingRounds: map[ids.ReplicaID]int{}}
	}
	m.run(20 * time.Second)
	return m
}

func (m *model) addNodes(count, zoneCount int) {
	for range count {
		id := m.state.NextNodeID
		m.putNode(catalog.Node{
			ID: id, Name: fmt.Sprint("n", id), Zone: fmt.Sprint(int(id-1) % zoneCount), State: catalog.NodeActive,
		})
	}
}

func (m *model) putNode(node catalog.Node) {
	m.state = m.state.Apply(&catalog.Delta{PutNodes: []catalog.Node{node}})
}

func (m *model) setNodeState(id ids.NodeID, state catalog.NodeState) {
	node := *m.state.Node(id)
	node.State = state
	m.putNode(node)
}

// run advances the model and resets its counters first.
func (m *model) run(duration time.Duration) {
	m.moveCount = 0
	m.copyCount = 0
	m.fetchedRoundCount = 0
	m.transferCount = 0
	m.roundDurations = nil
	for end := m.now + duration; m.now < end; m.now += time.Second {
		reports := Reports{}
		for _, id := range m.state.NodeIDs() {
			if !m.down[id] && !m.unreachable[id] {
				reports[id] = &clusterv1.ReconcileLeadersResponse{
					Healthy: !m.slow[id] || m.hidesSlowness, HasArchives: id == m.nodeWithArchives, DiskRoomBytes: m.diskRoomBytes[id],
				}
			}
		}
		for _, log := range m.state.AllLogs() {
			m.stepLog(log, reports)
		}
		for id, report := range reports {
			if m.baselines[id] == nil {
				m.baselines[id] = &ReportBaseline{}
			}
			m.baselines[id].OmitUnchanged(m.controller.GetBaseReportID(id), report)
		}
		startTime := time.Now()
		plan := m.controller.PlanRound(m.now, m.state, reports)
		m.roundDurations = append(m.roundDurations, time.Since(startTime))
		m.executePlan(plan)
	}
}

func (m *model) stepLog(entry *catalog.Log, reports Reports) {
	log := m.logs[entry.ID]
	isDown := func(voter ids.ReplicaID) bool { return m.down[voter.Node()] }
	if len(slices.DeleteFunc(slices.Clone(log.voters), isDown)) <= len(log.voters)/2 {
		return
	}
	isWaiting := slices.ContainsFunc(entry.Voters, func(voter ids.ReplicaID) bool { return isDown(voter) && !slices.Contains(log.voters, voter) })
	var lacking []uint64
	for replica := range entry.Replicas() {
		if log.missingRounds[replica] > 0 && !isDown(replica) && !entry.IsHistoryDeferred(replica) {
			log.missingRounds[replica]--
			m.fetchedRoundCount++
		}
		if log.missingRounds[replica] > 0 && slices.Contains(entry.Voters, replica) {
			lacking = append(lacking, uint64(replica))
		}
	}
	isWaiting = isWaiting || 2*len(lacking) > len(entry.Voters)
	if entry.Moving && !isWaiting {
		log.voters = entry.Voters
	}
	canLead := func(voter ids.ReplicaID) bool { return !isDown(voter) && (m.keepsLeaders || !m.slow[voter.Node()]) }
	if !slices.ContainsFunc(log.voters, func(voter ids.ReplicaID) bool { return voter.Node() == log.leader && canLead(voter) }) {
		log.leader = log.voters[slices.IndexFunc(log.voters, canLead)].Node()
	}
	log.commitIndex += log.appendsPerSecond
	report := &clusterv1.LeaderReport{
		LogId: uint64(entry.ID), CommitIndex: uint64(log.commitIndex), TransferSlow: m.isTransferSlow,
		ReplicasWithoutHistory: lacking, StoredBytes: m.storedBytes,
	}
	for _, voter := range log.voters {
		if isDown(voter) || m.hung[voter.Node()] || m.paused[voter.Node()] {
			report.UnusableReplicas = append(report.UnusableReplicas, uint64(voter))
		}
		if !isWaiting && len(lacking) == 0 && !entry.HasLoan() {
			report.SettledVoters = append(report.SettledVoters, uint64(voter))
		}
		if count := m.pauseCounts[voter.Node()]; count > 0 {
			report.PauseCounts = map[uint64]uint32{uint64(voter): count}
		}
		switch node := voter.Node(); {
		case m.suspect[node]:
			reports[node].SuspectLogIds = append(reports[node].SuspectLogIds, uint64(entry.ID))
		case m.paused[node]:
			report.PausedReplicas = append(report.PausedReplicas, uint64(voter))
		case !isDown(voter) && !m.hung[node]:
			report.CurrentVoters = append(report.CurrentVoters, uint64(voter))
		}
	}
	for _, voter := range entry.Voters {
		if entry.IsOnLoan(voter) && !slices.Contains(log.voters, voter) {
			report.Learners = append(report.Learners, uint64(voter))
		}
	}
	if !m.unreachable[log.leader] {
		reports[log.leader].Logs = append(reports[log.leader].Logs, report)
	}
}

func (m *model) executePlan(plan Plan) {
	m.lastPlan = plan
	for _, log := range plan.Delta.PutLogs {
		if log.Moving {
			m.moveCount++
			m.copyCount += int(log.NextGeneration - m.state.Log(log.ID).NextGeneration)
		}
		for _, voter := range log.Voters {
			if voter.Generation() >= m.state.Log(log.ID).NextGeneration {
				m.logs[log.ID].missingRounds[voter] = m.fetchRounds
			}
		}
		for _, voter := range m.logs[log.ID].voters {
			require.Equal(m.t, voter, log.ReplicaOn(voter.Node()), "log=%s lost a replica that still votes", log.Name)
		}
	}
	if !plan.Delta.IsEmpty() {
		m.state = m.state.Apply(&plan.Delta)
	}
	for _, transfers := range plan.Transfers {
		for _, transfer := range transfers {
			m.logs[ids.LogID(transfer.LogId)].leader = ids.NodeID(transfer.NodeId)
			m.transferCount++
		}
	}
}

func (m *model) countReplicas(node ids.NodeID) (count int) {
	for _, log := range m.state.Logs() {
		if log.ReplicaOn(node) != 0 {
			count++
		}
	}
	return count
}

func (m *model) sumLeaderLoad(node ids.NodeID) (load float64) {
	for _, log := range m.state.Logs() {
		if m.logs[log.ID].leader == node {
			load += m.logs[log.ID].appendsPerSecond + idleLoad
		}
	}
	return load
}

func (m *model) requireSettled(replicaCount int) {
	m.t.Helper()
	for _, log := range m.state.Logs() {
		require.False(m.t, log.Moving, "log=%s", log.Name)
		require.Len(m.t, m.logs[log.ID].voters, replicaCount, "log=%s", log.Name)
	}
}
