package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// loanTime is long enough for a loan to be established.
const loanTime = DefaultLendAfter + 4*time.Second

func newLoanModel(t *testing.T, nodeCount, zoneCount int) *model {
	m := newModel(t, nodeCount, zoneCount, 10*nodeCount)
	m.fetchRounds = 100
	return m
}

// countLogsWithoutSpare counts the logs whose Raft configuration has a voter on a node that is down or hung.
func (m *model) countLogsWithoutSpare() (count int) {
	for _, log := range m.state.Logs() {
		if slices.ContainsFunc(m.logs[log.ID].voters, func(voter ids.ReplicaID) bool { return m.down[voter.Node()] || m.hung[voter.Node()] }) {
			count++
		}
	}
	return count
}

func (m *model) listVoters() (voters [][]ids.ReplicaID) {
	for _, log := range m.state.Logs() {
		voters = append(voters, m.logs[log.ID].voters)
	}
	return voters
}

func TestRestartCausesNoLoan(t *testing.T) {
	m := newLoanModel(t, 9, 3)
	m.down[9] = true
	m.run(DefaultLendAfter - time.Second)
	require.Zero(t, m.moveCount)
}

func TestNodeThatOnlyTheControllerMissesCausesNoLoan(t *testing.T) {
	m := newLoanModel(t, 9, 3)
	m.unreachable = map[ids.NodeID]bool{9: true}
	m.run(testRepairAfter - time.Second)
	require.Zero(t, m.moveCount)
}

// A round of a large cluster takes seconds, so the time to a spare is a count of rounds.
func TestThousandsOfLoansStartTogether(t *testing.T) {
	m := newModel(t, 12, 3, 20_000)
	m.fetchRounds = 100
	m.down[12] = true
	require.Equal(t, 5000, m.countLogsWithoutSpare())
	m.run(loanTime)
	require.Zero(t, m.countLogsWithoutSpare())
}

func TestLoanMovesNoHistoryAndIsUndone(t *testing.T) {
	for name, setAbsent := range map[string]func(*model, bool){
		"dead node": func(m *model, isAbsent bool) { m.down[9] = isAbsent },
		"hung disk": func(m *model, isAbsent bool) { m.hung[9], m.slow[9] = isAbsent, isAbsent },
	} {
		t.Run(name, func(t *testing.T) {
			m := newLoanModel(t, 9, 3)
			homeVoters := m.listVoters()
			setAbsent(m, true)
			m.run(testRepairAfter - time.Second)
			require.Zero(t, m.countLogsWithoutSpare())
			require.Zero(t, m.fetchedRoundCount)
			require.False(t, m.lastPlan.Moving, "an established loan needs no fast rounds")
			for _, log := range m.state.Logs() {
				zones := map[string]bool{}
				for _, id := range log.VoterNodes() {
					zones[m.state.Node(id).Zone] = true
				}
				require.Len(t, zones, 3, "log=%s", log.Name)
			}

			setAbsent(m, false)
			m.run(time.Minute)
			m.requireSettled(3)
			require.Equal(t, homeVoters, m.listVoters())
			require.Zero(t, m.copyCount+m.fetchedRoundCount)
		})
	}
}

func TestNodeThatReturnsDuringItsRepairGetsItsReplicasBack(t *testing.T) {
	m := newLoanModel(t, 9, 3)
	homeVoters := m.listVoters()
	m.down[9] = true
	m.run(testRepairAfter + 10*time.Second)
	require.NotZero(t, m.fetchedRoundCount)
	m.down[9] = false
	m.run(time.Second)
	m.run(time.Minute)
	require.Zero(t, m.copyCount+m.fetchedRoundCount)
	m.requireSettled(3)
	require.Equal(t, homeVoters, m.listVoters())
}

func TestLoanBecomesPermanentOnlyWithTheHistory(t *testing.T) {
	m := newLoanModel(t, 9, 3)
	replicaCount := m.countReplicas(9)
	m.down[9] = true
	m.run(testRepairAfter + 90*time.Second)
	require.Equal(t, replicaCount, m.countReplicas(9))
	m.run(15 * time.Second)
	require.Zero(t, m.countReplicas(9))
}

func TestSecondLossStartsTheFetchAndThenAnotherLoan(t *testing.T) {
	m := newLoanModel(t, 9, 3)
	m.controller = New(DefaultLendAfter, time.Hour)
	log := m.state.Logs()[0]
	m.down[log.Voters[0].Node()] = true
	m.run(loanTime)
	m.down[log.Voters[1].Node()] = true
	m.run(loanTime)
	require.False(t, m.state.Log(log.ID).DefersHistory)
	require.Contains(t, m.logs[log.ID].voters, log.Voters[1])
	require.Contains(t, m.state.Log(log.ID).Voters, log.Voters[1], "a second loan would share the one source")
	m.run(100 * time.Second)
	require.Zero(t, m.countLogsWithoutSpare())
	require.Equal(t, log.Voters, m.state.Log(log.ID).HomeVoters)
}

func TestLoanFetchesTheHistoryThatAHomeVoterCannotGain(t *testing.T) {
	m := newLoanModel(t, 9, 3)
	m.controller = New(DefaultLendAfter, time.Hour)
	log := m.state.Logs()[0]
	m.logs[log.ID].missingRounds[log.Voters[1]] = 1e6
	m.down[log.Voters[0].Node()] = true
	m.run(loanTime)
	require.True(t, m.state.Log(log.ID).DefersHistory)
	m.run(DefaultLendAfter + 100*time.Second)
	require.Zero(t, m.countLogsWithoutSpare())
}

func TestLostReplicaOnLoanIsReplaced(t *testing.T) {
	m := newLoanModel(t, 12, 3)
	m.controller = New(DefaultLendAfter, time.Hour)
	log := m.state.Logs()[0]
	m.down[log.Voters[0].Node()] = true
	m.run(loanTime)
	lent := m.state.Log(log.ID)
	m.down[lent.Voters[slices.IndexFunc(lent.Voters, lent.IsOnLoan)].Node()] = true
	m.run(loanTime)
	require.Zero(t, m.countLogsWithoutSpare())
}

func TestLostZoneCausesNoLoan(t *testing.T) {
	for _, test := range []struct{ nodeCount, zoneCount int }{{6, 3}, {12, 3}, {12, 4}} {
		m := newLoanModel(t, test.nodeCount, test.zoneCount)
		for _, node := range m.state.Nodes() {
			m.down[node.ID] = node.Zone == "2"
		}
		m.run(testRepairAfter - time.Second)
		require.Zero(t, m.moveCount, "%+v", test)
	}
}

func TestDisksTakeOnlyTheReplicasThatFit(t *testing.T) {
	m := newLoanModel(t, 9, 3)
	m.storedBytes = 100
	m.diskRoomBytes = map[ids.NodeID]*uint64{3: new(uint64(0)), 6: new(uint64(550))}
	fullCount, nearlyFullCount := m.countReplicas(3), m.countReplicas(6)
	m.down[9] = true
	m.run(testRepairAfter - time.Second)
	require.Equal(t, nearlyFullCount+5, m.countReplicas(6))
	m.run(time.Minute)
	require.Equal(t, fullCount, m.countReplicas(3))
	require.Zero(t, m.countLogsWithoutSpare())
}

func TestDecommissioningAnAbsentNodeKeepsTheReplicasOnLoan(t *testing.T) {
	m := newLoanModel(t, 9, 3)
	m.down[9] = true
	m.run(loanTime)
	m.setNodeState(9, catalog.NodeDecommissioning)
	m.run(5 * time.Second)
	require.Zero(t, m.copyCount)
	m.run(2 * time.Minute)
	require.Nil(t, m.state.Node(9))
}
