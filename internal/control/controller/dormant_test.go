package controller

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

func TestWorkOfARoundDoesNotGrowWithIdleLogs(t *testing.T) {
	countSteps := func(logCount int) int {
		state, reports := newSettledCluster(logCount)
		c := New(DefaultLendAfter, testRepairAfter)
		for id, report := range reports {
			c.RecordFirstReport(0, state, id, report)
			require.LessOrEqual(t, len(c.awakeLogs), 1)
			reports[id] = &clusterv1.ReconcileLeadersResponse{Healthy: true, Incremental: true}
		}
		c.stepCount = 0
		var plan Plan
		for now := time.Duration(0); now <= minHoldDown; now += replicaBalanceInterval {
			plan = c.PlanRound(now, state, reports)
		}
		require.True(t, plan.Quiet)
		return c.stepCount
	}
	require.InEpsilon(t, countSteps(maxSearchedLogs), countSteps(4*maxSearchedLogs), 0.01)
}

// newSettledCluster returns three nodes with logCount logs, the catalog's included, and their complete reports.
func newSettledCluster(logCount int) (*catalog.State, Reports) {
	delta := catalog.Delta{ClusterVersion: ids.MaxClusterVersion}
	reports := Reports{}
	nodes := []ids.NodeID{1, 2, 3}
	for _, id := range nodes {
		delta.PutNodes = append(delta.PutNodes, catalog.Node{ID: id, State: catalog.NodeActive})
		reports[id] = &clusterv1.ReconcileLeadersResponse{Healthy: true}
	}
	for index := range logCount {
		log := catalog.NewLog(ids.CatalogLog+ids.LogID(index), "", nodes)
		delta.PutLogs = append(delta.PutLogs, log)
		leader := nodes[index%len(nodes)]
		reports[leader].Logs = append(reports[leader].Logs, newSettledReport(&log))
	}
	return (&catalog.State{}).Apply(&delta), reports
}

func newSettledReport(log *catalog.Log) *clusterv1.LeaderReport {
	report := &clusterv1.LeaderReport{LogId: uint64(log.ID)}
	for _, voter := range log.Voters {
		report.SettledVoters = append(report.SettledVoters, uint64(voter))
	}
	report.CurrentVoters = report.SettledVoters
	return report
}

// The nodes' reports change at random, responses are lost, and both sides restart. After each round, the controller
// must have the report that it would choose from complete ones.
func TestIncrementalReportsEqualCompleteOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	state, _ := newSettledCluster(8)
	// The nodes learn of a log before the controller does.
	newest := catalog.NewLog(state.NextLogID, "", state.NodeIDs())
	c := New(DefaultLendAfter, time.Hour)
	baselines := map[ids.NodeID]*ReportBaseline{}
	ledLogs := map[ids.NodeID]map[ids.LogID]*clusterv1.LeaderReport{1: {}, 2: {}, 3: {}}
	dormantCount := 0
	for round := range uint64(3000) {
		changed := newSettledReport(&newest)
		changed.LogId = uint64(newest.ID) - random.Uint64N(8)
		changed.Term = round
		changed.CurrentVoters = changed.CurrentVoters[random.IntN(5)/4:]
		if random.IntN(2) == 0 {
			for _, logs := range ledLogs {
				delete(logs, ids.LogID(changed.LogId))
			}
		}
		ledLogs[ids.NodeID(1+random.IntN(3))][ids.LogID(changed.LogId)] = changed
		if round%100 == 0 {
			state = state.Apply(&catalog.Delta{PutLogs: []catalog.Log{newest}})
			newest.ID++
		}
		if round%170 == 0 {
			c = New(DefaultLendAfter, time.Hour)
		}

		reports := Reports{}
		expected := map[ids.LogID]*clusterv1.LeaderReport{}
		for _, node := range state.NodeIDs() {
			if baselines[node] == nil || random.IntN(20) == 0 {
				baselines[node] = &ReportBaseline{}
			}
			response := &clusterv1.ReconcileLeadersResponse{Healthy: true}
			for _, report := range ledLogs[node] {
				response.Logs = append(response.Logs, report)
			}
			baselines[node].OmitUnchanged(c.GetBaseReportID(node), response)
			if random.IntN(20) == 0 {
				continue // The response is lost.
			}
			reports[node] = response
			for id, report := range ledLogs[node] {
				if expected[id] == nil || report.Term > expected[id].Term {
					expected[id] = report
				}
			}
		}
		r := newRound(c, time.Duration(round)*time.Second)
		r.recordInputs(state, reports)
		r.examineLogs()
		dormantCount += len(c.dormantLogs)
		for _, entry := range state.AllLogs() {
			log := c.wakeLog(entry.ID)
			require.True(t, proto.Equal(expected[entry.ID], log.report), "round=%d log=%d", round, entry.ID)
			c.maybeMakeDormant(log)
		}
	}
	require.Greater(t, dormantCount, 10_000)
}

func TestChangeOfANodeWakesAllItsLogs(t *testing.T) {
	for name, change := range map[string]func(Reports) catalog.Delta{
		"unreachable": func(reports Reports) catalog.Delta {
			delete(reports, 3)
			return catalog.Delta{}
		},
		"draining": func(Reports) catalog.Delta {
			return catalog.Delta{PutNodes: []catalog.Node{{ID: 3, State: catalog.NodeDraining}}}
		},
		"removed": func(Reports) catalog.Delta { return catalog.Delta{DeleteNodes: []ids.NodeID{3}} },
	} {
		t.Run(name, func(t *testing.T) {
			state, reports := newSettledCluster(10)
			c := New(DefaultLendAfter, testRepairAfter)
			c.PlanRound(0, state, reports)
			require.Len(t, c.dormantLogs, 9)
			for id := range reports {
				reports[id] = &clusterv1.ReconcileLeadersResponse{Healthy: true, Incremental: true}
			}
			delta := change(reports)
			newRound(c, time.Second).recordInputs(state.Apply(&delta), reports)
			require.Empty(t, c.dormantLogs)
		})
	}
}
