package group

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// testFirstOffset is the first offset of each partition of a fakeCluster.
const testFirstOffset = 3

func TestJoinCannotInterruptADeletion(t *testing.T) {
	deletions := map[string]func(*consumer) int16{
		"DeleteGroups": func(c *consumer) int16 {
			request := &kmsg.DeleteGroupsRequest{Groups: []string{testGroup}}
			return c.service.DeleteGroups(c.t.Context(), c.getClient(), request).Groups[0].ErrorCode
		},
		"OffsetDelete": func(c *consumer) int16 {
			request := &kmsg.OffsetDeleteRequest{Group: testGroup, Topics: []kmsg.OffsetDeleteRequestTopic{
				{Topic: testTopic, Partitions: make([]kmsg.OffsetDeleteRequestTopicPartition, 1)},
			}}
			return c.service.OffsetDelete(c.t.Context(), c.getClient(), request).Topics[0].Partitions[0].ErrorCode
		},
	}
	for name, deleteOffsets := range deletions {
		t.Run(name, func(t *testing.T) {
			runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
				require.NoError(t, first.commitOffset(5))
				require.NoError(t, first.sendLeave())
				var joinErr error
				cluster.beforeWrite = func() { joinErr = newConsumer(t, first.service).sendJoin() }
				require.NoError(t, kerr.ErrorForCode(deleteOffsets(first)))
				require.ErrorIs(t, joinErr, kerr.CoordinatorLoadInProgress)
				first.requireOffset(noOffset)
				addMember(t, newConsumer(t, first.service))
			})
		})
	}
}

func TestCommitOfTheEarliestOffsetStoresTheFirstOffset(t *testing.T) {
	runWithMember(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		require.NoError(t, first.commitOffset(-2))
		first.requireOffset(testFirstOffset)
		require.NoError(t, first.commitOffset(-1))
		first.requireOffset(noOffset)
	})
}
