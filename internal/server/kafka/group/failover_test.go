package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
)

// replaceCoordinator closes the service of consumers, and gives them a new one.
func (c *fakeCluster) replaceCoordinator(consumers ...*consumer) {
	consumers[0].service.Close()
	successor := c.startService()
	for _, moved := range consumers {
		moved.service = successor
	}
}

// requireImmediateJoin fails if addMember waits for any timeout.
func requireImmediateJoin(t *testing.T, joining *consumer, members ...*consumer) {
	t.Helper()
	startTime := time.Now()
	addMember(t, joining, members...)
	require.Zero(t, time.Since(startTime))
}

func TestCoordinatorChangeDuringAFirstJoinLeavesNoMember(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		leaving, joining := newConsumer(t, first.service), newConsumer(t, first.service)
		addMember(t, leaving, first)
		finishJoin := joining.startJoin(t.Context())
		require.NoError(t, leaving.sendLeave())
		cluster.replaceCoordinator(first, joining)
		require.ErrorIs(t, finishJoin(), kerr.NotCoordinator)
		require.NoError(t, first.commitOffset(5))
		requireImmediateJoin(t, joining, first)
	})
}

func TestCoordinatorChangeThatLosesAFirstJoinResponseLeavesNoMember(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		finishJoin := newConsumer(t, first.service).startJoin(t.Context())
		require.NoError(t, first.sendJoin())
		require.NoError(t, finishJoin())
		cluster.replaceCoordinator(first)
		_, err := first.sendSync(first)
		require.ErrorIs(t, err, kerr.RebalanceInProgress, "the assignment would leave partitions without a consumer")
		requireImmediateJoin(t, newConsumer(t, first.service), first)
	})
}

func TestCoordinatorChangeThatLosesTheOnlyJoinResponseLeavesAnEmptyGroup(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		require.NoError(t, first.commitOffset(5))
		require.NoError(t, first.sendLeave())
		require.NoError(t, newConsumer(t, first.service).sendJoin())
		cluster.replaceCoordinator(first)
		requireImmediateJoin(t, newConsumer(t, first.service))
		first.requireOffset(5)
	})
}

func TestCoordinatorChangeKeepsAnAssignmentThatWasNotYetRequested(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		second := newConsumer(t, first.service)
		finishJoin := second.startJoin(t.Context())
		require.NoError(t, first.sendJoin())
		require.NoError(t, finishJoin())
		_, err := first.sendSync(first, second)
		require.NoError(t, err)
		cluster.replaceCoordinator(first, second)
		assignment, err := second.sendSync()
		require.NoError(t, err)
		require.Equal(t, second.memberID, assignment)
	})
}
