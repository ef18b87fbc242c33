package admin

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

// describeLogFindings returns the part of a status that derives from the logs, without the choice of examples.
func describeLogFindings(status *weirv1.GetStatusResponse) []string {
	lines := []string{fmt.Sprint(status.Health, status.LogCount, status.UnavailableLogCount, status.DegradedLogCount,
		status.SelectedLogCount, len(status.Logs))}
	for _, problem := range status.Problems {
		lines = append(lines, fmt.Sprint(problem.Cause, problem.Node, problem.LogCount, len(problem.Logs)))
	}
	for _, node := range status.Nodes {
		lines = append(lines, fmt.Sprint(node.Node.ReplicaCount, node.LeaderCount, node.GetUnavailableLogCount(), node.LagBytes))
	}
	return lines
}

func TestStatusFromSamplesEqualsThatFromAllReplicas(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		const logCount = 1500
		c := startCluster(t, 3, time.Hour)
		var names []string
		for index := range logCount {
			names = append(names, fmt.Sprint("log-", index))
		}
		c.createLogs(3, names...)
		c.createLogs(1, "single-0", "single-1", "single-2")
		c.appendValues("log-7", "a")
		c.waitUntilHealthy()
		service := c.getAdmin()
		// Without a second node, no log has a majority, and each is examined.
		for stoppedCount, maxSampleCount := range []int{logCount / 4, logCount / 2, 2 * logCount} {
			if stoppedCount > 0 {
				c.nodes[3-stoppedCount].stop()
			}
			time.Sleep(20 * time.Second)
			state := service.cluster.Catalog()
			for _, search := range []string{"", "log-1", "log-1499"} {
				complete := service.surveyLogs(t.Context(), state, state.AllLogs())
				sampled := service.surveyCluster(t.Context(), state)
				sampled.selectSamples(search)
				require.Less(t, len(sampled.samples), maxSampleCount)
				expected, actual := buildStatus(complete, search), buildStatus(sampled, search)
				require.Equal(t, describeLogFindings(expected), describeLogFindings(actual), "stoppedCount=%d", stoppedCount)
				if search != "" {
					require.Equal(t, search, actual.Logs[0].Name)
				}
			}
		}
	})
}

func TestReplicaTakesAFewBytesOfATable(t *testing.T) {
	const replicaCount = 1000
	builder := replicaTableBuilder{indexes: map[string]uint32{}}
	for index := range uint64(replicaCount) {
		// Every field that differs between healthy logs must be here.
		require.True(t, builder.tryAdd(&weirv1.ReplicaStatus{
			Node: "n1", Role: "follower", State: "replicating", Leader: "n2", ReplicaId: 5, LogId: 1<<52 + 20*index,
			Term: index, LastTerm: index, LastIndex: index, CommitIndex: index, AppliedIndex: index, FirstOffset: index,
			NextOffset: index, AppliedOffset: index, StoredBytes: index, CommittedBytes: index << 20, AppliedBytes: index << 20,
			UploadedOffset: index, UploadedIndex: index, StreamEndByte: index, BacklogBytes: index, BacklogEntries: index,
		}))
	}
	require.False(t, builder.tryAdd(&weirv1.ReplicaStatus{State: "replicating", Leader: "n2", LogId: 1 << 53, CommittedBytes: 1}))
	require.Less(t, builder.table.SizeVT(), 10*replicaCount)
	table := parseReplicaTable(&builder.table)
	require.EqualValues(t, 7<<20, table.buildStatus(replicaKey{log: 1<<52 + 140, replica: 5}).AppliedBytes)
	require.Nil(t, table.buildStatus(replicaKey{log: 1<<52 + 140, replica: 6}))
	require.Nil(t, table.buildStatus(replicaKey{log: 1<<52 + 141, replica: 5}))
}

func TestSurveyWaitsHalfAsLongForANodeThatAllItsPeersSuspect(t *testing.T) {
	state := catalog.NewState("cluster", catalog.Node{Name: "n1"}).Apply(&catalog.Delta{
		PutNodes: []catalog.Node{{ID: 2, Name: "n2"}, {ID: 3, Name: "n3"}},
		PutLogs:  []catalog.Log{catalog.NewLog(2, "payments", []ids.NodeID{1, 2, 3})},
	})
	bubble.RunParallel(t, func(t *testing.T) {
		for _, test := range []struct {
			suspectedNames map[ids.NodeID][]string
			laterNames     []string
			expected       time.Duration
		}{
			{map[ids.NodeID][]string{1: {"n3"}, 2: {"n3"}}, nil, reportTimeout / 2},
			{map[ids.NodeID][]string{1: {"n3"}, 2: nil}, nil, reportTimeout},
			{map[ids.NodeID][]string{1: nil, 2: nil}, []string{"n3"}, reportTimeout / 2},
			{map[ids.NodeID][]string{}, []string{"n3"}, reportTimeout},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), reportTimeout)
			startTime, tally := time.Now(), &suspicionTally{state: state, suspectedNames: test.suspectedNames}
			tally.queryAgain = func(context.Context, ids.NodeID) (*weirv1.GetNodeStatusResponse, error) {
				return &weirv1.GetNodeStatusResponse{Status: &weirv1.NodeStatus{SuspectedNodes: test.laterNames}}, nil
			}
			_, err := tally.callNode(ctx, 3, func(ctx context.Context) (*weirv1.GetNodeStatusResponse, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
			cancel()
			assert.Error(t, err)
			assert.Equal(t, test.expected, time.Since(startTime))
		}
	})
}
