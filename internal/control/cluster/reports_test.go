package cluster

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
)

func TestIncrementalReportsSurviveLostResponsesAndRestarts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sender := &reportBaseline{}
	receiver := &reportBaseline{}
	omittedCount := 0
	for range 1000 {
		response := &clusterv1.ReconcileLeadersResponse{}
		expected := map[uint64]uint64{}
		for _, id := range random.Perm(10)[:8] {
			expected[uint64(id)] = random.Uint64N(2)
			response.Logs = append(response.Logs, &clusterv1.LeaderReport{
				LogId: uint64(id), CommitIndex: expected[uint64(id)],
			})
		}
		sender.omitUnchanged(receiver.id, response)
		omittedCount += len(expected) - len(response.Logs)
		switch random.IntN(10) {
		case 0: // The response is lost.
		case 1:
			sender = &reportBaseline{}
		case 2:
			receiver = &reportBaseline{}
		default:
			receiver.restoreUnchanged(response)
			actual := map[uint64]uint64{}
			for _, report := range response.Logs {
				actual[report.LogId] = report.CommitIndex
			}
			require.Equal(t, expected, actual)
		}
	}
	require.Greater(t, omittedCount, 1000)
}
