package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedPortsStayFreeForNodesAndNotForOtherClusters(t *testing.T) {
	var owner, other Cluster
	defer other.releaseReservations(0)
	firstPort, err := owner.reserveFreePorts(3)
	require.NoError(t, err)
	require.NoError(t, checkPortsFree(firstPort, 3))
	require.Error(t, other.reservePorts(firstPort+2, 1))
	owner.releaseReservations(0)
	require.NoError(t, other.reservePorts(firstPort+2, 1))
}
