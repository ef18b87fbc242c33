package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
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
