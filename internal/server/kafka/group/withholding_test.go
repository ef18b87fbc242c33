package group

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

func encodeAssignment(partitions ...int32) []byte {
	assignment := kmsg.ConsumerMemberAssignment{Version: 3, UserData: []byte("user data")}
	if len(partitions) > 0 {
		assignment.Topics = []kmsg.ConsumerMemberAssignmentTopic{{Topic: testTopic, Partitions: partitions}}
	}
	return assignment.AppendTo(nil)
}

// addUnavailablePartition gives testTopic a partition 1 without a leader.
func addUnavailablePartition(cluster *fakeCluster, service *Service) {
	service.config.ListPartitions = func(topic string) []*catalog.Log {
		return []*catalog.Log{{Name: topic + "-0"}, {Name: topic + "-1"}}
	}
	service.config.Logs = partlyAvailableLogs{Logs: cluster, unavailableLog: testTopic + "-1"}
}

// requireAssignment completes a rebalance in which c assigns itself both partitions.
func (c *consumer) requireAssignment(expectedPartitions ...int32) {
	c.t.Helper()
	require.NoError(c.t, c.sendJoin())
	response := c.service.SyncGroup(c.t.Context(), c.getClient(), &kmsg.SyncGroupRequest{
		Group: c.group, MemberID: c.memberID, Generation: c.generation,
		GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: c.memberID, MemberAssignment: encodeAssignment(0, 1)}},
	})
	require.Equal(c.t, encodeAssignment(expectedPartitions...), response.MemberAssignment)
}

func (c *consumer) fetchBothOffsets(client Client) *kmsg.OffsetFetchResponse {
	return c.service.OffsetFetch(c.t.Context(), client, &kmsg.OffsetFetchRequest{
		Version: 7, Group: c.group, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: testTopic, Partitions: []int32{0, 1}}},
	})
}

// sendHeartbeatAfterProbe lets the probe of one heartbeat end, and sends another.
func (c *consumer) sendHeartbeatAfterProbe() (err error) {
	for range 2 {
		err = c.sendHeartbeat()
		synctest.Wait()
	}
	return err
}

func runWithUnavailablePartition(t *testing.T, test func(*testing.T, *fakeCluster, *consumer)) {
	runWithMember(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		require.NoError(t, first.commitOffset(5))
		addUnavailablePartition(cluster, first.service)
		first.requireAssignment(0, 1)
		test(t, cluster, first)
	})
}

func TestUnavailablePartitionIsWithheldUntilItsOffsetCanBeRead(t *testing.T) {
	runWithUnavailablePartition(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		replaceCoordinator := func() {
			first.service = cluster.startService()
			addUnavailablePartition(cluster, first.service)
		}
		first.fetchBothOffsets(first.getClient())
		replaceCoordinator()
		require.ErrorIs(t, first.sendHeartbeatAfterProbe(), kerr.RebalanceInProgress)
		first.requireAssignment(0)
		replaceCoordinator()
		require.NoError(t, first.sendHeartbeatAfterProbe())

		first.service.config.Logs = cluster
		require.ErrorIs(t, first.sendHeartbeatAfterProbe(), kerr.RebalanceInProgress)
		first.requireAssignment(0, 1)
		require.NoError(t, first.sendHeartbeatAfterProbe())
		require.Zero(t, first.fetchBothOffsets(first.getClient()).Topics[0].Partitions[1].ErrorCode)
	})
}

func TestMemberGetsARetriableErrorForOnlyTheUnavailablePartition(t *testing.T) {
	runWithUnavailablePartition(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
		// The first request loses its coordinator, the second withholds the partition, and the third finds it withheld.
		other := newConsumer(t, cluster.startService())
		other.group = "audit"
		cluster.beforeWrite = func() { addMember(t, other) }
		for range 3 {
			response := first.fetchBothOffsets(first.getClient())
			available, unavailable := response.Topics[0].Partitions[0], response.Topics[0].Partitions[1]
			require.Zero(t, response.ErrorCode)
			require.Zero(t, available.ErrorCode)
			require.EqualValues(t, 5, available.Offset)
			require.Equal(t, kerr.UnstableOffsetCommit.Code, unavailable.ErrorCode)
			require.EqualValues(t, -1000, unavailable.Offset, "librdkafka skips records after -1")
		}
	})
}

func TestPartitionIsNotWithheld(t *testing.T) {
	for name, prepare := range map[string]func(*fakeCluster, *consumer, *Client){
		"for a monitor":        func(_ *fakeCluster, _ *consumer, client *Client) { client.ID = "monitor" },
		"at cluster version 2": func(cluster *fakeCluster, _ *consumer, _ *Client) { cluster.setClusterVersion2() },
		"from another assignor": func(_ *fakeCluster, first *consumer, _ *Client) {
			require.NoError(first.t, first.service.updateGroup(testGroup, func(g *group, _ int) error {
				g.Protocol = "stream"
				return nil
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithUnavailablePartition(t, func(t *testing.T, cluster *fakeCluster, first *consumer) {
				client := first.getClient()
				prepare(cluster, first, &client)
				require.NotZero(t, first.fetchBothOffsets(client).Topics[0].Partitions[1].ErrorCode)
				require.NoError(t, first.sendHeartbeat())
			})
		})
	}
}

func TestEmptyGroupWithholdsNoPartition(t *testing.T) {
	runWithUnavailablePartition(t, func(t *testing.T, _ *fakeCluster, first *consumer) {
		first.fetchBothOffsets(first.getClient())
		first.requireAssignment(0)
		require.NoError(t, first.sendLeave())
		newConsumer(t, first.service).requireAssignment(0, 1)
	})
}

func TestRemovePartitionsDropsAnEmptyTopicAndKeepsAMalformedAssignment(t *testing.T) {
	excluded := []topicPartition{{testTopic, 0}, {testTopic, 1}}
	assignment := encodeAssignment(0, 1)
	remainder, removed := removePartitions(assignment, excluded)
	require.Equal(t, encodeAssignment(), remainder)
	require.Equal(t, excluded, removed)
	const userDataBytes = 4 + len("user data")
	for length := range len(assignment) - userDataBytes {
		remainder, removed = removePartitions(assignment[:length], excluded)
		require.Equal(t, assignment[:length], remainder)
		require.Empty(t, removed)
	}
}
