package group

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/test/knownbug"
)

// partlyAvailableLogs times out on the cursors of unavailableLog.
type partlyAvailableLogs struct {
	Logs
	unavailableLog string
}

func (l partlyAvailableLogs) FetchCursor(ctx context.Context, log, name string) (*uint64, uint32, error) {
	if log == l.unavailableLog {
		return nil, 0, context.DeadlineExceeded
	}
	return l.Logs.FetchCursor(ctx, log, name)
}

func TestUnavailablePartitionHidesNoOtherOffset(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		require.NoError(t, first.commitOffset(5))
		first.service.config.ListPartitions = func(topic string) []string { return []string{topic + "-0", topic + "-1"} }
		first.service.config.Logs = partlyAvailableLogs{Logs: cluster, unavailableLog: testTopic + "-1"}
		response := first.service.OffsetFetch(t.Context(), first.getClient(), &kmsg.OffsetFetchRequest{
			Group: testGroup, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: testTopic, Partitions: []int32{0, 1}}},
		})
		knownbug.ExpectFailure(t, "kafka-groups-3", func(t require.TestingT) {
			require.EqualValues(t, 5, response.Topics[0].Partitions[0].Offset)
		})
	})
}

func TestGroupNeedsNoRightOnADeletedTopic(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		require.NoError(t, first.commitOffset(5))
		require.NoError(t, first.sendLeave())
		first.service.config.ListPartitions = func(string) []string { return nil }
		other := newConsumer(t, first.service)
		other.topic = "orders"
		other.rights.prefix = other.topic
		err := other.sendJoin()
		knownbug.ExpectFailure(t, "kafka-groups-5", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestDeletionIsAtomicAcrossAChangeOfCoordinator(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		require.NoError(t, first.commitOffset(5))
		require.NoError(t, first.sendLeave())
		successor := newConsumer(t, cluster.startService())
		cluster.beforeWrite = func() { cluster.beforeWrite = func() { addMember(t, successor) } }
		deleteGroup := func(c *consumer) error {
			request := &kmsg.DeleteGroupsRequest{Groups: []string{testGroup}}
			return kerr.ErrorForCode(c.service.DeleteGroups(t.Context(), c.getClient(), request).Groups[0].ErrorCode)
		}
		require.ErrorIs(t, deleteGroup(first), kerr.NotCoordinator)
		require.ErrorIs(t, deleteGroup(successor), kerr.NonEmptyGroup)
		offset, err := successor.fetchOffset()
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "kafka-groups-9", func(t require.TestingT) { require.EqualValues(t, 5, offset) })
	})
}
