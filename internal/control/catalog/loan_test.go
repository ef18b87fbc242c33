package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestOneAbsentReplicaHasNoQuorumOnlyInALoanOfASettledLog(t *testing.T) {
	settled := NewLog(2, "payments", []ids.NodeID{1, 2, 3})
	lent := settled.StartLoan([]ids.NodeID{1, 2, 4}, true)
	stopped := map[ids.NodeID]bool{1: true, 2: true, 4: true}
	require.False(t, lent.MayHaveQuorumWithout(stopped))
	require.False(t, new(lent.EndLoan()).MayHaveQuorumWithout(stopped))
	require.True(t, lent.MayHaveQuorumWithout(map[ids.NodeID]bool{1: true, 4: true}), "the home voters 2 and 3 are a majority")
	require.True(t, new(lent.StartMove([]ids.NodeID{3})).MayHaveQuorumWithout(stopped), "a shrink")

	regrown := lent.KeepOnly(lent.ReplicaOn(3)).StartMove([]ids.NodeID{1, 2, 3}).StartLoan([]ids.NodeID{1, 2, 4}, true)
	require.True(t, regrown.MayHaveQuorumWithout(stopped), "the survivor of a recovery may still be the only voter")
	require.Zero(t, lent.FinishMove().MinVoterCount)
}
