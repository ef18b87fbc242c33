package group

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

func TestGroupDeletionRemovesACursorThatNoCommitCreated(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		first.service.config.ListPartitions = func(topic string) []*catalog.Log { return []*catalog.Log{{Name: topic + "-0"}} }
		first.topic = "orders"
		require.NoError(t, first.commitOffset(5))
		first.topic = testTopic
		cluster.setCursor(5)
		first.requireOffset(5)
		require.NoError(t, first.sendLeave())
		require.NoError(t, first.deleteGroup())
		first.requireOffset(noOffset)
	})
}

func TestLaterCoordinatorListsAFetchedCursor(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		cluster.setCursor(5)
		first.requireOffset(5)
		listing := cluster.startService().OffsetFetch(t.Context(), first.getClient(), &kmsg.OffsetFetchRequest{Group: testGroup})
		require.Len(t, listing.Topics, 1)
		require.EqualValues(t, 5, listing.Topics[0].Partitions[0].Offset)
	})
}

func TestOnlyADeletionNeedsRightsOnAFetchedCursor(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		require.NoError(t, first.sendLeave())
		cluster.setCursor(5)
		first.requireOffset(5)
		other := newConsumer(t, first.service)
		other.rights.prefix = "orders"
		require.ErrorIs(t, other.deleteGroup(), kerr.GroupAuthorizationFailed)
		require.NoError(t, joinWithOtherRights(t, first.service))
		first.requireOffset(5)
	})
}
