package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachGreedyHolderLeavesRoomForTheNext(t *testing.T) {
	const threshold Threshold = 3
	freeBytes := int64(6400)
	for _, expectedBytes := range []int64{4800, 1200, 300} {
		var heldBytes int64
		for heldBytes < threshold.ComputeLimit(freeBytes) {
			heldBytes++
			freeBytes--
		}
		require.Equal(t, expectedBytes, heldBytes)
	}
	require.Zero(t, threshold.ComputeLimit(-1))
}
