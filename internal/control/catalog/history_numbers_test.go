package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/knownbug"
)

func computePresentHistory(state *State) uint32 {
	log := state.LogByName("payments")
	return log.ComputeHistoryNumber(log.ComputeRecoveryGeneration())
}

func undeleteLog(state *State) *State {
	source := RestoreSource{Log: state.LogByName("payments"), Origin: &Origin{}, IsDeleted: true}
	state = deleteLog(state, "payments", nil)
	restored := state.RestoreLog(NewLog(state.NextLogID, "payments", []ids.NodeID{1}), source)
	return state.Apply(&Delta{PutLogs: []Log{restored}})
}

func TestHistoryNumberRisesWithEachOfManyUndeletes(t *testing.T) {
	const supportedCount, undeleteCount = 15, 100
	state := newTestState().Apply(&Delta{ClusterVersion: ids.ClusterVersion5})
	var numbers []uint32
	for range undeleteCount {
		state = undeleteLog(state)
		numbers = append(numbers, computePresentHistory(state))
	}
	require.IsIncreasing(t, numbers[:supportedCount])
	knownbug.ExpectFailure(t, "epoch-wrap", func(t require.TestingT) { require.IsIncreasing(t, numbers) })
}

func TestHistoryNumberRisesForANameThatVersion4HasDeleted(t *testing.T) {
	state := newTestState()
	state.clusterVersion = ids.ClusterVersion4
	formerNumber := computePresentHistory(state)
	state = createLog(deleteLog(state, "payments", nil).Apply(&Delta{ClusterVersion: ids.ClusterVersion5}), "payments")
	number := computePresentHistory(state)
	knownbug.ExpectFailure(t, "epoch-wrap", func(t require.TestingT) { require.Greater(t, number, formerNumber) })
}
