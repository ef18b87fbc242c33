package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
)

// These are the cases of callers-5 and callers-6.
func TestEqualOffsetsOfTwoLogsAreDifferentPositions(t *testing.T) {
	runWithRecords(t, func(t *testing.T, cluster *testCluster, c *client.Client) {
		_, former, err := c.ReadAt(t.Context(), testLog, client.LogPosition{}, 3)
		require.NoError(t, err)
		recreateLog(t, cluster, 5)
		_, current, err := c.ReadAt(t.Context(), testLog, client.LogPosition{}, 3)
		require.NoError(t, err)
		require.Equal(t, former.Offset, current.Offset)

		_, _, err = c.ReadAt(t.Context(), testLog, former, 3)
		require.ErrorIs(t, err, client.ErrNotFound)
		require.ErrorIs(t, c.SetCursorAt(t.Context(), testLog, "ledger", former), client.ErrNotFound)
		require.NoError(t, c.SetCursorAt(t.Context(), testLog, "ledger", current))
	})
}
