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

func TestHistoryNumberRisesForANameThatVersion4HasDeleted(t *testing.T) {
	state := newTestState()
	state.clusterVersion = ids.ClusterVersion4
	formerNumber := computePresentHistory(state)
	state = createLog(deleteLog(state, "payments", nil).Apply(&Delta{ClusterVersion: ids.ClusterVersion5}), "payments")
	number := computePresentHistory(state)
	knownbug.ExpectFailure(t, "epoch-wrap", func(t require.TestingT) { require.Greater(t, number, formerNumber) })
}
