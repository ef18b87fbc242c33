package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

func TestOnlyReplicasPlacedAfterTheStartAreNew(t *testing.T) {
	state := catalog.NewState("cluster", catalog.Node{Name: "n1"})
	log := state.Log(ids.CatalogLog)
	later := ids.NewReplicaID(1, log.NextGeneration)
	s := &session{}
	require.False(t, s.isNewReplica(log.ID, later), "the catalog's leader has not answered")

	s.startCatalog.Store(state)
	require.False(t, s.isNewReplica(log.ID, log.Voters[0]))
	require.True(t, s.isNewReplica(log.ID, later))
	require.True(t, s.isNewReplica(state.NextLogID, log.Voters[0]))
}

func TestSuspectLearnerIsReportedOnlyIfARenewalEndsTheSuspicion(t *testing.T) {
	state := catalog.NewState("cluster", catalog.Node{Name: "n1"})
	log := state.Log(ids.CatalogLog)
	voter := node.ReplicaStatus{Log: log.ID}
	voter.ID, voter.Role, voter.IsRollbackPossible = log.Voters[0], replica.RoleFollower, true
	learner := voter
	learner.Role = replica.RoleLearner
	s := &session{}
	require.True(t, s.shouldReportSuspicion(state, &voter))
	require.False(t, s.shouldReportSuspicion(state, &learner), "its replacement would be suspect without startCatalog")

	s.startCatalog.Store(state)
	require.True(t, s.shouldReportSuspicion(state, &learner))
	renewed := state.Apply(&catalog.Delta{PutLogs: []catalog.Log{log.RenewReplica(learner.ID)}})
	require.False(t, s.shouldReportSuspicion(renewed, &learner), "the catalog has already replaced it")
}
