package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCapacityCoversWhatEveryNodeHolds(t *testing.T) {
	founder := Node{Name: "n1", MemoryLimitBytes: 512 << 20}
	state := NewState("cluster", founder, Token{Name: "a", Hash: "a", Grants: make([]Grant, MaxGrants-1)})
	require.NoError(t, state.CheckGrantCapacity(1))
	require.ErrorIs(t, state.CheckGrantCapacity(2), ErrPrecondition)
	require.NoError(t, state.CheckCapacity(100_000, nil))
	require.ErrorContains(t, state.CheckCapacity(200_000, nil), "allows 131072 logs in its cluster, not 200000")
	require.NoError(t, state.CheckTotalCapacity(1, 0))
	require.ErrorIs(t, state.CheckTotalCapacity(1, state.Nodes()[0].ID), ErrPrecondition)
}
