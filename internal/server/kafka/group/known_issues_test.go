package group

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/test/knownbug"
)

func TestUnavailablePartitionHidesNoOtherOffset(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		require.NoError(t, first.commitOffset(5))
		first.service.config.ListPartitions = func(topic string) []*catalog.Log {
			return []*catalog.Log{{Name: topic + "-0"}, {Name: topic + "-1"}}
		}
		first.service.config.Logs = partlyAvailableLogs{Logs: cluster, unavailableLog: testTopic + "-1"}
		response := first.service.OffsetFetch(t.Context(), first.getClient(), &kmsg.OffsetFetchRequest{
			Group: testGroup, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: testTopic, Partitions: []int32{0, 1}}},
		})
		knownbug.ExpectFailure(t, "kafka-groups-3", func(t require.TestingT) {
			require.EqualValues(t, 5, response.Topics[0].Partitions[0].Offset)
		})
	})
}

func TestGroupDeletionRemovesACursorThatWasNeverFetched(t *testing.T) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		first.service.config.ListPartitions = func(topic string) []*catalog.Log { return []*catalog.Log{{Name: topic + "-0"}} }
		first.topic = "orders"
		require.NoError(t, first.commitOffset(5))
		first.topic = testTopic
		cluster.setCursor(5)
		require.NoError(t, first.sendLeave())
		require.NoError(t, first.deleteGroup())
		offset, err := first.fetchOffset()
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "unlisted-cursor", func(t require.TestingT) { require.EqualValues(t, noOffset, offset) })
	})
}
