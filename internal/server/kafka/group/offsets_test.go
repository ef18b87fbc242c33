package group

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

// testFirstOffset is the first offset of each partition of a fakeCluster.
const testFirstOffset = 3

func TestCommitOfTheEarliestOffsetStoresTheFirstOffset(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		require.NoError(t, first.commitOffset(-2))
		first.requireOffset(testFirstOffset)
		require.NoError(t, first.commitOffset(-1))
		first.requireOffset(noOffset)
	})
}

// staleCluster lacks testTopic until its catalog is synchronized.
type staleCluster struct {
	*fakeCluster
	isSynchronized bool
}

func (c *staleCluster) SyncCatalog(ctx context.Context) (*catalog.State, error) {
	c.isSynchronized = true
	return c.fakeCluster.SyncCatalog(ctx)
}

func runWithStaleCatalog(t *testing.T, test func(*testing.T, *consumer)) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		require.NoError(t, first.commitOffset(5))
		require.NoError(t, first.sendLeave())
		stale, listPartitions := &staleCluster{fakeCluster: cluster}, first.service.config.ListPartitions
		first.service.config.Cluster = stale
		first.service.config.ListPartitions = func(topic string) []*catalog.Log {
			if !stale.isSynchronized {
				return nil
			}
			return listPartitions(topic)
		}
		test(t, first)
	})
}

func TestStaleCatalogHidesNoOffset(t *testing.T) {
	runWithStaleCatalog(t, func(t *testing.T, first *consumer) {
		response := first.service.OffsetFetch(t.Context(), first.getClient(), &kmsg.OffsetFetchRequest{Group: testGroup})
		require.Len(t, response.Topics, 1)
		require.EqualValues(t, 5, response.Topics[0].Partitions[0].Offset)
	})
	runWithStaleCatalog(t, func(_ *testing.T, first *consumer) { first.requireOffset(5) })
}

func TestStaleCatalogWaivesNoRight(t *testing.T) {
	runWithStaleCatalog(t, func(t *testing.T, first *consumer) {
		require.ErrorIs(t, joinWithOtherRights(t, first.service), kerr.GroupAuthorizationFailed)
	})
}

func TestFailedOffsetFetchMarksEachPartitionForRetry(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		first.service.config.ListPartitions = listTwoPartitions
		first.service.config.Logs = partlyAvailableLogs{Logs: cluster, unavailableLog: testTopic + "-1"}
		client := first.getClient()
		client.MayBeLibrdkafka = true
		for _, expected := range []struct {
			version        int16
			requiresStable bool
			errorCode      int16
			offset         int64
		}{
			{7, true, kerr.UnstableOffsetCommit.Code, -1000},
			{7, false, kerr.UnstableOffsetCommit.Code, -1000},
			{6, false, kerr.CoordinatorLoadInProgress.Code, -1},
		} {
			response := first.service.OffsetFetch(t.Context(), client, &kmsg.OffsetFetchRequest{
				Version: expected.version, Group: testGroup, RequireStable: expected.requiresStable,
				Topics: []kmsg.OffsetFetchRequestTopic{{Topic: testTopic, Partitions: []int32{0, 1}}},
			})
			require.Equal(t, kerr.CoordinatorLoadInProgress.Code, response.ErrorCode)
			require.Len(t, response.Topics[0].Partitions, 2)
			for _, partition := range response.Topics[0].Partitions {
				require.Equal(t, expected.errorCode, partition.ErrorCode)
				require.Equal(t, expected.offset, partition.Offset)
			}
		}
	})
}
